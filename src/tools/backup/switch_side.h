// One of the two clusters of `snapknn switch`.
#pragma once

#include <thread>

#include "tools/client/client.h"

namespace snapknn::transfer {

class SwitchSide {
 public:
  SwitchSide(client::ClientOptions options, std::string switch_id);

  const client::ClientOptions& GetOptions() const { return options_; }
  client::Client& GetClient() { return client_; }
  // These three are as of the last RefreshStatus.
  const pb::ClusterStatus& GetStatus() const { return status_; }
  const pb::SwitchStatus& GetState() const { return status_.switch_state(); }
  pb::ReadSetting GetReads() const;
  void RefreshStatus() { status_ = client_.GetStatus(); }

  // Returns the advertised endpoints of up to `max_count` live nodes. Those of the options come first.
  std::vector<std::string> ListLiveEndpoints(size_t max_count) const;
  // Returns whether `setting` redirects to this cluster.
  bool IsDestinationOf(const pb::ReadSetting& setting) const;

  // `step` needs a switch_id only if it belongs to another run.
  void RunStep(pb::SwitchStep::Action action, pb::SwitchStep step = {});
  // Until this object is destroyed, a thread keeps the cluster from ending the switch.
  void StartRenewals();

 private:
  const client::ClientOptions options_;
  const std::string switch_id_;
  client::Client client_{options_};
  pb::ClusterStatus status_;
  std::jthread renewal_thread_;
};

}  // namespace snapknn::transfer
