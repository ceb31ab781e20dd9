#include "tools/client/switch_prober.h"

#include <boost/asio/post.hpp>

#include "tools/client/client.h"

namespace snapknn::client {
namespace {

template <typename Reply>
Result<Reply> CallWithoutCredentials(const PeerCluster& cluster, const std::function<Reply(Client&)>& call) {
  try {
    Client client({.endpoints = cluster.endpoints,
                   .tls_authority = cluster.tls_authority,
                   .checks_cluster_id = false,
                   .request_timeout = 1s,
                   .retry_timeout = 2s});
    return call(client);
  } catch (const Error& error) {
    return error;
  }
}

}  // namespace

template <typename Reply>
Task<Reply> SwitchProber::CallCluster(PeerCluster cluster, std::function<Reply(Client&)> call) {
  if (!thread_) thread_ = std::make_unique<ThreadPool>(1);
  co_return co_await AwaitCallback<Reply>(runtime_, [&](Callback<Reply> callback) {
    thread_->PostJob([this, cluster, call, callback = std::move(callback)]() mutable {
      boost::asio::post(runtime_.GetExecutor(),
                        [callback = std::move(callback), reply = CallWithoutCredentials(cluster, call)] {
                          callback(reply);
                        });
    });
  });
}

SwitchProbe SwitchProber::CreateProbe() {
  const auto get_outcome = [this](const pb::SwitchSource& source) {
    return CallCluster<SwitchOutcome>(
        {source.cluster_id(), {source.endpoints().begin(), source.endpoints().end()}, source.tls_authority()},
        [source](Client& client) { return client.GetSwitchOutcome(source); });
  };
  const auto get_target_nodes = [this](const PeerCluster& target) {
    return CallCluster<pb::RoutingTable>(
        target, [cluster_id = target.cluster_id](Client& client) { return client.GetLiveNodes(cluster_id); });
  };
  return {get_outcome, get_target_nodes};
}

}  // namespace snapknn::client
