// One incarnation of a process: its event loop, clocks and thread pools.
#pragma once

#include <boost/asio/io_context.hpp>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/runtime.h"
#include "simulation/scheduler.h"

namespace snapknn::simulation {

// The properties of a machine that outlast its processes. Faults change them at any time.
struct MachineConditions {
  double clock_rate = 1;  // Of the monotonic clock.
  int64_t wall_clock_error_ms = 0;
  Duration max_loop_delay = 50us;  // From an event until the event loop handles it.
  Duration min_job_duration = 1us;
  Duration max_job_duration = 1ms;
  bool is_paused = false;
  uint64_t memory_limit_bytes = 0;     // It is only reported. With 0, the coordinator computes no capacity.
  uint64_t required_memory_bytes = 0;  // It is only reported too.
  // A slow disk adds these delays to the jobs that wait for it, without any use of the CPU. The compute jobs
  // wait for the scratch file. A hung disk has Duration::max().
  Duration storage_job_delay{};
  Duration compute_job_delay{};
  Duration background_job_delay{};  // Stands for a large shard, or for a CPU without spare time.
  // The load that the process reports. A busy machine has both long jobs and a high load.
  Duration min_busy_job_duration{};  // Applies to the pools that share the CPU, and not to the storage pool.
  double cpu_share = 0;
  double disk_bytes_per_second = 0;
};

// Runs the tasks in a random order.
class ShuffledRunner : public ParallelRunner {
 public:
  explicit ShuffledRunner(Random& random) : random_(random), thread_count_(random.DrawInteger(1, 4)) {}

  size_t GetThreadCount() const override { return thread_count_; }
  void RunTasks(size_t task_count, absl::FunctionRef<void(size_t)> task) override;

 private:
  Random& random_;
  size_t thread_count_;
};

// Owned by a std::shared_ptr. Events that refer to a destroyed process are ignored.
class Process : public Runtime, public std::enable_shared_from_this<Process> {
 public:
  // `on_fatal_error` receives an Error that escapes the event loop. The process has halted by then.
  Process(Scheduler& scheduler, std::string name, const MachineConditions& conditions,
          std::function<void(const Error&)> on_fatal_error);
  ~Process() override { HaltProcess(); }

  // Returns the name of the process whose code is running, or an empty string.
  static std::string_view GetRunningName();

  boost::asio::any_io_executor GetExecutor() override { return context_.get_executor(); }
  Duration GetMonotonicTime() override;
  int64_t GetUnixTimeMs() override { return scheduler_.GetUnixTimeMs() + conditions_.wall_clock_error_ms; }
  uint64_t GetRandom() override { return scheduler_.GetRandom().DrawBits(); }
  ResourceUsage GetResourceUsage() override;
  TimerId StartTimer(Duration delay, std::function<void()> callback) override;
  void CancelTimer(TimerId timer) override { callbacks_.erase(timer); }
  void StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) override;
  ParallelRunner& GetParallelRunner() override { return runner_; }

  // Runs `callback` on the event loop, unless the process halts first.
  void PostCallback(std::function<void()> callback);
  // Handles the events that arrived during a pause. Call it after clearing `is_paused`.
  void ResumeProcess() { SchedulePoll(); }
  // Advances the monotonic clock by `duration` at its `read_count`-th read from now. To the process, that is
  // a pause in the middle of an event.
  void ScheduleClockJump(uint64_t read_count, Duration duration) {
    reads_until_jump_ = read_count;
    jump_duration_ = duration;
  }
  // Runs each pending storage job with probability 1/2: those that a crash interrupts.
  void RunInterruptedStorageJobs();
  // Drops every pending callback and job. No code of this process runs afterwards, except destructors.
  void HaltProcess();

 private:
  // Runs `resume` once `delay`, which may change meanwhile, has passed since `start_time`.
  void WaitForDisk(const Duration& delay, Duration start_time, std::function<void()> resume);
  void MarkReady(TimerId callback);
  void SchedulePoll();
  void PollEventLoop();
  void RunCallback(TimerId callback);

  Scheduler& scheduler_;
  std::string name_;
  const MachineConditions& conditions_;
  std::function<void(const Error&)> on_fatal_error_;
  Duration clock_origin_;
  uint64_t reads_until_jump_ = 0;
  Duration jump_duration_{};
  ShuffledRunner runner_;
  boost::asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  TimerId last_id_ = 0;
  std::map<TimerId, std::function<void()>> callbacks_;
  std::map<TimerId, std::function<void()>> storage_jobs_;
  std::vector<TimerId> ready_callbacks_;
  std::optional<Duration> first_ready_due_time_;  // Of the timers among those.
  ResourceUsage usage_;
  Duration usage_time_ = scheduler_.GetTime();
  bool is_poll_scheduled_ = false;
  bool is_halted_ = false;
};

}  // namespace snapknn::simulation
