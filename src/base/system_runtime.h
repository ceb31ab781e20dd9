// The Runtime of a real process.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <random>
#include <unordered_map>

#include "base/runtime.h"
#include "base/thread_pool.h"

namespace snapknn {

class SystemRuntime : public Runtime {
 public:
  // One thread runs `context`, which must outlive this object.
  SystemRuntime(boost::asio::io_context& context, size_t compute_thread_count);

  // Makes GetResourceUsage report the limit, and the result of `get_required_bytes`.
  void SetMemoryLimit(uint64_t limit_bytes, std::function<uint64_t()> get_required_bytes);

  boost::asio::any_io_executor GetExecutor() override { return context_.get_executor(); }
  Duration GetMonotonicTime() override;
  int64_t GetUnixTimeMs() override;
  uint64_t GetRandom() override { return generator_(); }
  ResourceUsage GetResourceUsage() override;
  TimerId StartTimer(Duration delay, std::function<void()> callback) override;
  void CancelTimer(TimerId timer) override { timers_.erase(timer); }
  void StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) override;
  ParallelRunner& GetParallelRunner() override { return compute_pool_; }

 private:
  ThreadPool& GetPool(Pool pool);

  boost::asio::io_context& context_;
  std::mt19937_64 generator_;
  TimerId last_timer_ = 0;
  std::unordered_map<TimerId, boost::asio::steady_timer> timers_;
  uint64_t memory_limit_bytes_ = 0;
  std::function<uint64_t()> get_required_bytes_ = [] { return 0; };
  std::atomic<size_t> compute_job_count_ = 0;
  ThreadPool compute_pool_;
  ThreadPool storage_pool_;
  ThreadPool background_pool_;
  ThreadPool lookup_pool_;
  ThreadPool speed_test_pool_;
};

}  // namespace snapknn
