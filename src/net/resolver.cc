#include "net/resolver.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "net/address.h"

namespace snapknn::net {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// Every node resolves the names of all others, so these limit the load on the DNS servers: a process starts
// at most 8 prefetches per second, and refreshes one name per 10 s.
constexpr auto kPrefetchInterval = 125ms;
constexpr auto kRefreshIntervalPerHost = 10s;

// Asio's asynchronous resolver runs all queries on one thread, where each waits for the earlier ones.
IpAddresses QuerySystemResolver(const std::string& host) {
  asio::io_context context;
  boost::system::error_code error;
  const auto entries =
      asio::ip::tcp::resolver(context).resolve(host, "0", asio::ip::tcp::resolver::numeric_service, error);
  if (error) throw Error(ErrorCode::kUnreachable, "cannot resolve {}: {}", host, error.message());
  IpAddresses addresses;
  for (const auto& entry : entries) addresses.push_back(entry.endpoint().address());
  return addresses;
}

Result<IpAddresses> RunQuery(const Resolver::QueryFunction& function, const std::string& host) {
  try {
    return function(host);
  } catch (const Error& error) {
    return error;
  }
}

}  // namespace

Resolver& Resolver::GetInstance(const asio::any_io_executor& executor) {
  auto& resolver = asio::use_service<Resolver>(asio::query(executor, asio::execution::context));
  if (!resolver.executor_) {
    const MutexLock lock(resolver.event_loop_->mutex);
    resolver.event_loop_->executor = resolver.executor_ = executor;
  }
  return resolver;
}

Resolver::Resolver(asio::execution_context& context)
    : service(context), query_function_(QuerySystemResolver) {}

void Resolver::shutdown() {
  hosts_.clear();
  prefetch_timer_.reset();
  const MutexLock lock(event_loop_->mutex);
  event_loop_->executor = nullptr;
}

Resolver::Clock::time_point Resolver::ResolveHost(const std::string& host, Callback<IpAddresses> callback) {
  if (const std::optional<asio::ip::address> address = ParseIpAddress(host)) {
    asio::post(executor_, [callback = std::move(callback), address] { callback(IpAddresses{*address}); });
    return Clock::now();
  }
  Host& entry = hosts_[host];
  entry.callbacks.push_back(std::move(callback));
  if (entry.callbacks.size() > 1) return entry.query_time;
  std::thread([this, event_loop = event_loop_, function = query_function_, host] {
    const Result<IpAddresses> result = RunQuery(function, host);
    const MutexLock lock(event_loop->mutex);
    if (event_loop->executor)
      asio::post(event_loop->executor, [this, host, result] { CompleteQuery(host, result); });
  }).detach();
  return entry.query_time = Clock::now();
}

void Resolver::CompleteQuery(const std::string& host, const Result<IpAddresses>& result) {
  Host& entry = hosts_.at(host);
  const Clock::duration refresh_interval = kRefreshIntervalPerHost * std::ssize(hosts_);
  if (result.IsOk()) entry.addresses = Result(result).GetValue();
  entry.retry_delay =
      result.IsOk() ? 0s : std::clamp<Clock::duration>(2 * entry.retry_delay, 1s, refresh_interval);
  if (entry.prefetch_time)
    entry.prefetch_time = Clock::now() + (result.IsOk() ? refresh_interval : entry.retry_delay);
  for (const Callback<IpAddresses>& callback : std::exchange(entry.callbacks, {})) callback(result);
}

IpAddresses Resolver::GetCachedAddresses(const std::string& host) const {
  const auto entry = hosts_.find(host);
  return entry == hosts_.end() ? IpAddresses() : entry->second.addresses;
}

void Resolver::PrefetchHost(const std::string& host) {
  if (ParseIpAddress(host)) return;
  Host& entry = hosts_[host];
  entry.prefetch_time = Clock::now();
  entry.retry_delay = 0s;
  if (prefetch_timer_) return;
  prefetch_timer_ = std::make_unique<asio::steady_timer>(executor_);
  RunPrefetches();
}

void Resolver::RunPrefetches() {
  const auto get_due_time = [](const auto& entry) {
    const Host& host = entry.second;
    return host.prefetch_time && host.callbacks.empty() ? *host.prefetch_time : Clock::time_point::max();
  };
  const auto next = std::ranges::min_element(hosts_, {}, get_due_time);
  if (get_due_time(*next) <= Clock::now()) ResolveHost(next->first, [](const Result<IpAddresses>&) {});
  prefetch_timer_->expires_after(kPrefetchInterval);
  prefetch_timer_->async_wait([this](boost::system::error_code error) {
    if (!error) RunPrefetches();
  });
}

}  // namespace snapknn::net
