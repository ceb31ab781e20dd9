#include "simulation/process.h"

#include <boost/asio/post.hpp>
#include <numeric>
#include <utility>

namespace snapknn::simulation {
namespace {

// A busy event loop yields after this many handlers, so that time advances.
constexpr int kMaxHandlersPerPoll = 1000;
constexpr Duration kMaxTimerDelay = 24h * 365;

std::string_view running_name;

}  // namespace

void ShuffledRunner::RunTasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
  std::vector<size_t> indices(task_count);
  std::iota(indices.begin(), indices.end(), 0);
  random_.ShuffleElements(indices);
  for (const size_t index : indices) task(index);
}

Process::Process(Scheduler& scheduler, std::string name, const MachineConditions& conditions,
                 std::function<void(const Error&)> on_fatal_error)
    : scheduler_(scheduler),
      name_(std::move(name)),
      conditions_(conditions),
      on_fatal_error_(std::move(on_fatal_error)),
      clock_origin_(scheduler.GetRandom().DrawDuration(1ms, 1000h) -
                    std::chrono::duration_cast<Duration>(scheduler.GetTime() * conditions.clock_rate)),
      runner_(scheduler.GetRandom()) {}

std::string_view Process::GetRunningName() { return running_name; }

Duration Process::GetMonotonicTime() {
  if (reads_until_jump_ > 0 && --reads_until_jump_ == 0) clock_origin_ += jump_duration_;
  const Duration time = scheduler_.GetTime();
  return clock_origin_ + std::chrono::duration_cast<Duration>(time * conditions_.clock_rate);
}

ResourceUsage Process::GetResourceUsage() {
  const double seconds = (scheduler_.GetTime() - std::exchange(usage_time_, scheduler_.GetTime())) / 1.0s;
  usage_.cpu_seconds += seconds * conditions_.cpu_share * static_cast<double>(runner_.GetThreadCount());
  if (usage_.compute_job_count > 0 && conditions_.compute_job_delay == 0s)
    usage_.compute_cpu_seconds += seconds;
  usage_.disk_transfer_bytes += static_cast<uint64_t>(seconds * conditions_.disk_bytes_per_second);
  usage_.memory_limit_bytes = conditions_.memory_limit_bytes;
  usage_.required_memory_bytes = conditions_.required_memory_bytes;
  usage_.loop_delay_time = GetLoopDelayTime();
  return usage_;
}

Runtime::TimerId Process::StartTimer(Duration delay, std::function<void()> callback) {
  const TimerId timer = ++last_id_;
  if (is_halted_) return timer;
  const Duration due_time = GetMonotonicTime() + std::clamp<Duration>(delay, 0s, kMaxTimerDelay);
  callbacks_.emplace(timer, [this, due_time, callback = std::move(callback)] {
    RecordTimerDelay(due_time);
    callback();
  });
  const auto true_delay =
      std::chrono::ceil<Duration>(std::min(delay, kMaxTimerDelay) / conditions_.clock_rate);
  scheduler_.ScheduleEvent(true_delay, [weak_process = weak_from_this(), timer, due_time] {
    const auto process = weak_process.lock();
    if (!process || !process->callbacks_.contains(timer)) return;
    if (!process->first_ready_due_time_) process->first_ready_due_time_ = due_time;
    process->MarkReady(timer);
  });
  return timer;
}

// The job runs atomically, at a random moment between its start and its callback.
void Process::StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) {
  const bool is_disk_job = pool == Pool::kStorage || pool == Pool::kLookup;
  const auto draw_delay = [this, is_disk_job] {
    const Duration min_duration =
        std::max(conditions_.min_job_duration, is_disk_job ? 0s : conditions_.min_busy_job_duration);
    return scheduler_.GetRandom().DrawDuration(min_duration,
                                               std::max(min_duration, conditions_.max_job_duration));
  };
  const TimerId job_id = ++last_id_;
  if (pool == Pool::kStorage) storage_jobs_.emplace(job_id, job);
  if (pool == Pool::kCompute) ++usage_.compute_job_count;
  auto run_job = [this, pool, draw_delay, job_id, job = std::move(job), callback = std::move(callback)] {
    storage_jobs_.erase(job_id);
    job();
    if (pool == Pool::kCompute) --usage_.compute_job_count;
    StartTimer(draw_delay(), callback);
  };
  StartTimer(draw_delay(), [this, pool, is_disk_job, run_job = std::move(run_job)]() mutable {
    if (pool == Pool::kSpeedTest) return run_job();
    if (pool == Pool::kBackground)
      return WaitForDisk(conditions_.background_job_delay, scheduler_.GetTime(), std::move(run_job));
    WaitForDisk(is_disk_job ? conditions_.storage_job_delay : conditions_.compute_job_delay,
                scheduler_.GetTime(), std::move(run_job));
  });
}

void Process::WaitForDisk(const Duration& delay, Duration start_time, std::function<void()> resume) {
  constexpr Duration kPollPeriod = 100ms;
  if (scheduler_.GetTime() - start_time >= delay) return resume();
  StartTimer(kPollPeriod, [this, &delay, start_time, resume = std::move(resume)]() mutable {
    WaitForDisk(delay, start_time, std::move(resume));
  });
}

void Process::PostCallback(std::function<void()> callback) {
  if (is_halted_) return;
  callbacks_.emplace(++last_id_, std::move(callback));
  MarkReady(last_id_);
}

void Process::RunInterruptedStorageJobs() {
  for (const auto& [id, job] : std::exchange(storage_jobs_, {})) {
    if (scheduler_.GetRandom().DrawBool()) job();
  }
}

void Process::HaltProcess() {
  is_halted_ = true;
  std::exchange(storage_jobs_, {});
  std::exchange(callbacks_, {});
}

void Process::MarkReady(TimerId callback) {
  ready_callbacks_.push_back(callback);
  SchedulePoll();
}

void Process::SchedulePoll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  const Duration delay = scheduler_.GetRandom().DrawDuration(1us, conditions_.max_loop_delay);
  scheduler_.ScheduleEvent(delay, [weak_process = weak_from_this()] {
    if (const auto process = weak_process.lock()) process->PollEventLoop();
  });
}

// As with epoll, all ready events are queued in any order before the coroutines that they wake. A poll may
// also end early, so that a pause, a kill or another event falls between any two handlers.
void Process::PollEventLoop() {
  is_poll_scheduled_ = false;
  if (is_halted_ || conditions_.is_paused) return;
  // A real event loop runs the timer with the longest delay first, which is what RecordTimerDelay assumes.
  if (const auto due_time = std::exchange(first_ready_due_time_, std::nullopt)) RecordTimerDelay(*due_time);
  Random& random = scheduler_.GetRandom();
  random.ShuffleElements(ready_callbacks_);
  for (const TimerId callback : ready_callbacks_) {
    boost::asio::post(context_, [this, callback] { RunCallback(callback); });
  }
  ready_callbacks_.clear();

  int64_t remaining_count = random.DrawBool(0.05) ? random.DrawInteger(1, 3) : kMaxHandlersPerPoll;
  running_name = name_;
  try {
    context_.restart();
    while (remaining_count > 0 && context_.poll_one() > 0) --remaining_count;
    if (remaining_count == 0) SchedulePoll();
  } catch (const Error& error) {
    HaltProcess();
    running_name = {};
    on_fatal_error_(error);
  } catch (...) {
    running_name = {};
    throw;
  }
  running_name = {};
}

void Process::RunCallback(TimerId callback) {
  if (const auto entry = callbacks_.extract(callback)) entry.mapped()();
}

}  // namespace snapknn::simulation
