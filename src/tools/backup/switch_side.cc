#include "tools/backup/switch_side.h"

#include <algorithm>
#include <condition_variable>

#include "protocol/read_setting.h"

namespace snapknn::transfer {
namespace {

constexpr std::chrono::milliseconds kSwitchRenewalPeriod{250};

// Failures need no report: a switch that has ended fails its next step.
bool TrySendRenewal(client::Client& client, const std::string& switch_id) {
  pb::AdminRequest request;
  request.mutable_switch_step()->set_switch_id(switch_id);
  try {
    client.RunAdminAction(request);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void RenewSwitch(const std::stop_token& stop, client::ClientOptions options, const std::string& switch_id) {
  options.request_timeout = options.retry_timeout = 1s;
  options.report_retries = nullptr;
  client::Client client(std::move(options));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!std::condition_variable_any().wait_for(lock, stop, kSwitchRenewalPeriod,
                                                 [&] { return stop.stop_requested(); }))
    TrySendRenewal(client, switch_id);
}

}  // namespace

SwitchSide::SwitchSide(client::ClientOptions options, std::string switch_id)
    : options_(std::move(options)), switch_id_(std::move(switch_id)) {
  client_.CheckEndpoints();
  RefreshStatus();
}

pb::ReadSetting SwitchSide::GetReads() const { return GetReadSetting(status_); }

std::vector<std::string> SwitchSide::ListLiveEndpoints(size_t max_count) const {
  std::vector<std::string> endpoints;
  for (const pb::NodeStatus& node : status_.nodes()) {
    if (node.state() == "live") endpoints.push_back(node.endpoint());
  }
  if (endpoints.empty()) endpoints = options_.endpoints;
  std::ranges::stable_partition(endpoints, [&](const std::string& endpoint) {
    return std::ranges::count(options_.endpoints, endpoint) > 0;
  });
  endpoints.resize(std::min(endpoints.size(), max_count));
  return endpoints;
}

bool SwitchSide::IsDestinationOf(const pb::ReadSetting& setting) const {
  return std::ranges::any_of(setting.destinations(), [&](const std::string& endpoint) {
    return std::ranges::count(status_.nodes(), endpoint, &pb::NodeStatus::endpoint) > 0 ||
           std::ranges::count(options_.endpoints, endpoint) > 0;
  });
}

void SwitchSide::RunStep(pb::SwitchStep::Action action, pb::SwitchStep step) {
  step.set_action(action);
  if (step.switch_id().empty()) step.set_switch_id(switch_id_);
  pb::AdminRequest request;
  *request.mutable_switch_step() = std::move(step);
  client_.RunAdminAction(request);
}

void SwitchSide::StartRenewals() { renewal_thread_ = std::jthread(RenewSwitch, options_, switch_id_); }

}  // namespace snapknn::transfer
