// Resolves host names so that an outage of the DNS servers delays nothing: each name is resolved on a thread
// of its own, and its last answer stays usable (journal/design/peer-identity.md).
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"

namespace snapknn::net {

using IpAddresses = std::vector<boost::asio::ip::address>;

// Each event loop has one Resolver. Its methods are called on that loop.
class Resolver : public boost::asio::execution_context::service {
 public:
  using Clock = std::chrono::steady_clock;
  // Blocks until it returns at least one address, or throws Error.
  using QueryFunction = std::function<IpAddresses(const std::string& host)>;

  static inline boost::asio::execution_context::id id;  // Asio identifies a service by this member.

  static Resolver& GetInstance(const boost::asio::any_io_executor& executor);
  explicit Resolver(boost::asio::execution_context& context);

  // Replaces the system's resolver, for tests.
  void SetQueryFunction(QueryFunction function) { query_function_ = std::move(function); }

  // Starts a query unless one for `host` is running, and returns when that query started. `callback` runs on
  // the event loop after this call. An IP address needs no query.
  Clock::time_point ResolveHost(const std::string& host, Callback<IpAddresses> callback);
  // Returns the last answer for `host`, however old, or no addresses.
  IpAddresses GetCachedAddresses(const std::string& host) const;

  // Resolves `host` soon and then periodically, so that an answer is cached before a connection needs it.
  // From then on, the event loop never runs out of work.
  void PrefetchHost(const std::string& host);

 private:
  struct Host {
    IpAddresses addresses;
    std::vector<Callback<IpAddresses>> callbacks;  // Not empty while a query runs.
    Clock::time_point query_time;
    std::optional<Clock::time_point> prefetch_time;
    Clock::duration retry_delay{};
  };
  // The threads share this, since a query cannot be cancelled and may outlive the event loop.
  struct EventLoop {
    Mutex mutex;
    boost::asio::any_io_executor executor ABSL_GUARDED_BY(mutex);
  };

  void shutdown() override;
  void CompleteQuery(const std::string& host, const Result<IpAddresses>& result);
  void RunPrefetches();

  boost::asio::any_io_executor executor_;
  const std::shared_ptr<EventLoop> event_loop_ = std::make_shared<EventLoop>();
  QueryFunction query_function_;
  std::map<std::string, Host> hosts_;
  std::unique_ptr<boost::asio::steady_timer> prefetch_timer_;
};

}  // namespace snapknn::net
