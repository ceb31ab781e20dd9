// A node's connection to whichever node is the coordinator: heartbeats, the read lease, and calls.
#pragma once

#include "engine/engine.h"
#include "node/disk_tester.h"
#include "node/garbage_collector.h"
#include "node/load_meter.h"
#include "node/node.h"
#include "rpc/speed_test_service.h"
#include "segments/revision_file.h"

namespace snapknn::node {

class CoordinatorLink {
 public:
  CoordinatorLink(const NodeOptions& options, NodeEnvironment environment, rpc::Rpc& rpc,
                  engine::Engine& engine, segments::SegmentStore& store, segments::SegmentClient& segments,
                  segments::RevisionFile& revision_file, const DiskTester& disk_tester);

  // Never returns. Throws Error(kInvalid) if the coordinator rejects this node for good.
  Task<> RunHeartbeats();
  // Gives up the lease and asks the coordinator to continue without this node.
  Task<> LeaveCluster();
  // Gives up the lease for good, so that no snapshot waits for its end, and asks to be evacuated.
  void AnnounceStop() {
    heartbeat_.set_is_stopping(true);
    lease_end_ = Duration::min();
  }
  bool IsStopping() const { return heartbeat_.is_stopping() || heartbeat_.is_leaving(); }
  // Returns why the last reply refused that, or an empty string.
  const std::string& GetEvacuationRefusal() const { return evacuation_refusal_; }

  const net::Destination& GetCoordinator() const { return coordinator_; }
  // Cancels the calls to any other process, and sends a heartbeat at once.
  void ConnectTo(const net::Destination& coordinator);
  // Holds new calls and refreshes until another process than `coordinator` answers, or a short timeout
  // passes.
  void BeginHandover(const net::Destination& coordinator);
  bool IsInHandover() const { return runtime_.GetMonotonicTime() < handover_end_; }

  // Returns whether the last heartbeat was answered.
  bool IsConnected() const { return is_connected_; }
  // Returns when the newest heartbeat that a coordinator has accepted was sent.
  Duration GetAcceptedHeartbeatTime() const { return accepted_heartbeat_time_; }
  bool WasEverConnected() const { return engine_.GetPublication().has_revision(); }
  // Returns 0 before the first placement.
  size_t GetLiveNodeCount() const {
    return engine_.GetTopology() ? engine_.GetTopology()->GetLiveNodes().size() : 0;
  }
  // Returns whether the cluster may need an election. That includes a heartbeat that is late but has not
  // failed.
  bool IsCoordinatorSuspected() const { return !is_connected_ || is_heartbeat_late_ || IsInHandover(); }
  // Returns whether this node is quarantined for a fault, or its disk hangs.
  bool IsImpaired() const {
    return !heartbeat_.fault().cause().empty() ||
           disk_tester_.GetResult().seconds() > failure_timeout_ / 1.0s;
  }
  const pb::NodeLoad& GetLoad() const { return heartbeat_.load(); }
  // Asks the next coordinator to quarantine this node.
  void SetFault(const pb::NodeFault& fault) { *heartbeat_.mutable_fault() = fault; }
  // Returns the cause of this node's quarantine if its disk is slow too, or else an empty string.
  std::string GetDiskQuarantineCause() const;
  // Returns whether the last answer of a coordinator was that another node has this peer address.
  bool HasAddressConflict() const { return has_address_conflict_; }
  // Returns whether the last reply said that the placement does not list this process.
  bool IsExcluded() const { return is_excluded_; }
  // Returns whether the last placement in a reply says that a drain has removed this node.
  bool IsDrained() const { return is_excluded_ && is_drained_; }
  // Returns whether any reply has said that this process holds its share of the shards.
  bool HasHeldShare() const { return has_held_share_; }
  // The signal is notified when IsConnected changes, when IsCoordinatorSuspected becomes true, and after each
  // heartbeat while IsDrained holds or there is a GetDiskQuarantineCause.
  Signal& GetChangeSignal() { return changed_; }
  // Returns why this node has no coordinator.
  const std::string& GetLastFailure() const {
    return election_failure_.empty() ? heartbeat_failure_ : election_failure_;
  }
  // Records why no coordinator can be elected or found, which explains more than a failed call does. An empty
  // `message` clears it.
  void SetElectionFailure(std::string message);
  // Describes the segments without which shards cannot be loaded. It is empty if there are none, or if the
  // report is old, as after a pause: it may advise a restore.
  std::string_view GetMissingData() const {
    const bool is_recent = runtime_.GetMonotonicTime() < accepted_heartbeat_time_ + failure_timeout_ * 2 / 3;
    return is_recent ? missing_data_ : std::string_view();
  }
  // `reporter` adds its own fields to the usage that each heartbeat reports.
  void SetUsageReporter(std::function<void(pb::NodeStatus&)> reporter) {
    usage_reporter_ = std::move(reporter);
  }

  // `time` is in the past, and defaults to now.
  bool HasLease(std::optional<Duration> time = std::nullopt) const {
    return (time ? *time : runtime_.GetMonotonicTime()) < lease_end_;
  }
  // Returns whether no snapshot newer than the engine's can have been published by `time`.
  bool IsPublicationCurrent(std::optional<Duration> time = std::nullopt) const {
    return HasLease(time) && !engine_.HasPreparedSnapshot();
  }

  // Calls back with true once the engine has observed every publication that preceded this call, or with
  // false if the coordinator does not answer. Callbacks run in order, and concurrent calls share a heartbeat.
  void RefreshPublication(std::function<void(bool)> callback);

  // Error(kTryAgain) means that the coordinator did not act; Error(kUnreachable) that it may have.
  template <typename Reply>
  Task<Reply> Call(rpc::Method method, const google::protobuf::MessageLite& request,
                   rpc::CallOptions options) {
    const auto encode_request = [&] { return request.SerializeAsString(); };
    co_return ParseMessage<Reply>(co_await CallBytes(method, encode_request, std::move(options)));
  }

  // Like Call, for a request that changes the cluster. The coordinator refuses it once `timeout` has passed
  // since `start_time`, at which the caller has checked that it is not stale.
  template <typename Reply, typename Request>
  Task<Reply> CallWithFence(rpc::Method method, Request request, Duration start_time, Duration timeout) {
    const Duration deadline = start_time + std::min(timeout, kMaxFencedCallDelay);
    const auto encode_request = [&] {
      *request.mutable_fence() = CreateFence(deadline);
      return request.SerializeAsString();
    };
    co_return ParseMessage<Reply>(co_await CallBytes(method, encode_request, {timeout}));
  }

 private:
  Task<std::string> CallBytes(rpc::Method method, std::function<std::string()> encode_request,
                              rpc::CallOptions options);
  pb::CallFence CreateFence(Duration deadline) const;
  Task<std::string> SendCall(rpc::Method method, SharedBytes request, rpc::CallOptions options);
  Task<> WaitForHandover();
  void MeasureUsage();
  pb::HeartbeatRequest CreateHeartbeat();
  Task<> SendHeartbeat();
  // Sends a heartbeat, and completes the refreshes that wait for it. Returns whether it was answered.
  Task<bool> RunHeartbeat();

  Runtime& runtime_;
  const ClusterConfig& config_;
  net::Transport& transport_;
  const FileSystem& file_system_;
  rpc::Rpc& rpc_;
  engine::Engine& engine_;
  segments::SegmentStore& store_;
  segments::SegmentClient& segments_;
  segments::RevisionFile& revision_file_;
  const DiskTester& disk_tester_;
  rpc::SpeedTestService speed_tests_;
  GarbageCollector garbage_collector_;
  const Duration failure_timeout_;
  pb::HeartbeatRequest heartbeat_;
  Duration usage_time_ = -1h;
  LoadMeter load_meter_{runtime_.GetParallelRunner().GetThreadCount()};
  std::function<void(pb::NodeStatus&)> usage_reporter_;

  net::Destination coordinator_;
  std::stop_source coordinator_stop_;  // Cancels the calls to a former coordinator.
  bool is_connected_ = false;
  bool is_excluded_ = false;
  bool is_drained_ = false;
  bool has_held_share_ = false;
  bool has_address_conflict_ = false;
  bool is_heartbeat_late_ = false;
  bool is_heartbeat_requested_ = false;
  net::Destination resigning_coordinator_;
  Duration handover_end_{};
  std::string heartbeat_failure_ = "no coordinator is known yet";
  std::string election_failure_;
  std::string missing_data_;
  std::string evacuation_refusal_;
  Duration last_reply_time_;
  Duration accepted_heartbeat_time_ = Duration::min();
  Duration interval_;
  // The last heartbeat reply of the present coordinator: the time on its clock, and when it arrived here.
  std::optional<std::pair<Duration, Duration>> coordinator_clock_reading_;
  Duration lease_end_ = Duration::min();
  std::vector<std::function<void(bool)>> refresh_callbacks_;
  Signal heartbeat_due_;
  Signal changed_;
};

}  // namespace snapknn::node
