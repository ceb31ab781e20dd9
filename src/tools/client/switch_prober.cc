#include "tools/client/switch_prober.h"

#include <boost/asio/post.hpp>

#include "tools/client/client.h"

namespace snapknn::client {
namespace {

Result<SwitchOutcome> RequestSwitchOutcome(const pb::SwitchSource& source) {
  try {
    return Client({.endpoints = {source.endpoints().begin(), source.endpoints().end()},
                   .tls_authority = source.tls_authority(),
                   .checks_cluster_id = false,
                   .request_timeout = 1s,
                   .retry_timeout = 2s})
        .GetSwitchOutcome(source);
  } catch (const Error& error) {
    return error;
  }
}

}  // namespace

Task<SwitchOutcome> SwitchProber::ProbeSource(pb::SwitchSource source) {
  if (!thread_) thread_ = std::make_unique<ThreadPool>(1);
  co_return co_await AwaitCallback<SwitchOutcome>(runtime_, [&](Callback<SwitchOutcome> callback) {
    thread_->PostJob([this, source, callback = std::move(callback)]() mutable {
      boost::asio::post(
          runtime_.GetExecutor(),
          [callback = std::move(callback), outcome = RequestSwitchOutcome(source)] { callback(outcome); });
    });
  });
}

}  // namespace snapknn::client
