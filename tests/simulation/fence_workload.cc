#include "simulation/fence_workload.h"

#include <span>

#include "base/probe.h"
#include "protocol/read_setting.h"
#include "protocol/records.h"

namespace snapknn::simulation {
namespace {

// Returns the setting that `result` reveals, if any.
std::optional<std::string> InferReadSetting(const Result<node::LookupReply>& result) {
  if (result.IsOk()) return "ON";
  const std::string_view message = result.GetError().what();
  if (result.GetError().GetCode() == ErrorCode::kMoved)
    return fmt::format("MOVED{}", message.substr(message.find(' ')));
  return message.ends_with("reads are OFF") ? std::optional("OFF") : std::nullopt;
}

}  // namespace

void FenceWorkload::StartTraffic(TaskGroup& tasks) {
  tasks.StartTask([this, &tasks] { return ChangeSettings(tasks); });
  tasks.StartPeriodicTask(100ms, [this] { return ProbeNode(cluster_.DrawMachine()); });
}

pb::Head FenceWorkload::ReadHead() const {
  return ParseMessage<pb::Head>(cluster_.GetMetadata().GetNewestHead());
}

void FenceWorkload::ChangeCutCounts(size_t machine, const std::set<size_t>& peers, int change) {
  for (const size_t peer : peers) {
    if (peer == machine) continue;
    cluster_.GetNetwork().ChangeCutCount(machine, peer, change);
    cluster_.GetNetwork().ChangeCutCount(peer, machine, change);
  }
}

Task<> FenceWorkload::ChangeSettings(TaskGroup& tasks) {
  while (!tasks.IsStopping()) {
    co_await tasks.SleepUnlessStopping(random_.DrawDuration(100ms, 5s));
    // This node keeps its lease and the metadata store, but cannot learn the setting from the coordinator.
    const size_t machine = cluster_.DrawMachine();
    const bool cuts_off_node = !tasks.IsStopping() && !cluster_.GetScenario().faults.empty() &&
                               random_.DrawBool(0.3) && !are_cuts_stopped_;
    const std::set<size_t> peers = cuts_off_node ? cluster_.GetMachines() : std::set<size_t>();
    ChangeCutCounts(machine, peers, 1);
    co_await SetReads(tasks,
                      random_.DrawBool(0.3) ? "OFF" : fmt::format("MOVED standby:{}", settings_.size()));
    co_await tasks.SleepUnlessStopping(random_.DrawDuration(10ms, 2s));
    ChangeCutCounts(machine, peers, -1);
    while (!co_await SetReads(tasks, "ON")) co_await SleepFor(cluster_.GetClient(), 200ms);
  }
}

Task<bool> FenceWorkload::SetReads(TaskGroup& tasks, const std::string& setting) {
  pb::AdminRequest request;
  *request.mutable_reads() = ParseReadSetting(setting);
  settings_.push_back(setting);
  const bool is_acknowledged = co_await client_.RunAdminAction(cluster_.DrawMachine(), request);
  const pb::Head head = ReadHead();
  if (!is_acknowledged) co_return false;
  acknowledged_index_ = settings_.size() - 1;
  acknowledged_snapshot_ = head.published_snapshot();
  // A stale node is likeliest now.
  for (const size_t machine : cluster_.GetMachines())
    tasks.StartTask([this, machine] { return ProbeNode(machine); });
  co_return true;
}

Task<> FenceWorkload::ProbeNode(size_t machine) {
  const size_t first_index = acknowledged_index_;
  const uint64_t fenced_snapshot = acknowledged_snapshot_;
  const bool is_default = random_.DrawBool(0.8);
  const bool is_search = cluster_.GetScenario().has_searches && random_.DrawBool(0.2);
  Reply<node::LookupReply> reply = co_await cluster_.CallWithCallback<node::LookupReply>(
      machine, [=](node::Node& node, Callback<node::LookupReply> callback) {
        using Mode = node::LookupRequest::Mode;
        if (is_search) {
          node.StartSearch({.min_snapshot = is_default ? std::nullopt : std::optional<uint64_t>(0),
                            .subject = node::SearchRequest::Subject::kUser},
                           std::move(callback));
        } else {
          // Without users, even a node that is cut off can answer.
          node.StartLookup({.mode = is_default ? Mode::kLatest : Mode::kMinSnapshot}, std::move(callback));
        }
      });
  const std::optional<std::string> setting = InferReadSetting(reply.result);
  if (!setting) co_return;
  if (*setting != "ON") CountProbe("client.read_fenced");
  if (std::ranges::count(std::span(settings_).subspan(first_index), *setting) > 0) co_return;
  RequireThat(!is_default, "{} answers a default read under {}, after SET READS {} has returned",
              GetNodeName(machine), *setting, settings_[first_index]);
  if (!reply.result.IsOk()) co_return;
  RequireThat(reply.result.GetValue().snapshot <= fenced_snapshot,
              "{} answers from snapshot {}, but the fence followed snapshot {}", GetNodeName(machine),
              reply.result.GetValue().snapshot, fenced_snapshot);
}

}  // namespace snapknn::simulation
