#include "node/coordinator_link.h"

#include <spdlog/spdlog.h>

#include "coordinator/health/speed_comparison.h"
#include "coordinator/placement/placement.h"
#include "coordinator/state/witness_client.h"

namespace snapknn::node {

CoordinatorLink::CoordinatorLink(const NodeOptions& options, NodeEnvironment environment, rpc::Rpc& rpc,
                                 engine::Engine& engine, segments::SegmentStore& store,
                                 segments::SegmentClient& segments, segments::RevisionFile& revision_file,
                                 const DiskTester& disk_tester)
    : runtime_(environment.runtime),
      config_(options.config),
      transport_(environment.transport),
      file_system_(environment.file_system),
      rpc_(rpc),
      engine_(engine),
      store_(store),
      segments_(segments),
      revision_file_(revision_file),
      disk_tester_(disk_tester),
      speed_tests_(runtime_, rpc, options.tuning),
      garbage_collector_(runtime_, options.config, store),
      failure_timeout_(options.config.failure_timeout),
      last_reply_time_(runtime_.GetMonotonicTime()),
      interval_(failure_timeout_ / (options.config.node_count > 128 ? 10 : 30)),
      heartbeat_due_(runtime_),
      changed_(runtime_) {
  pb::Member& member = *heartbeat_.mutable_member();
  member.set_name(options.name);
  member.set_peer_address(options.peer_address);
  member.set_endpoint(options.endpoint);
  member.set_http_endpoint(options.http_endpoint);
  member.set_failure_domain(options.failure_domain);
  member.set_incarnation(rpc_.GetSelf().incarnation);
  member.set_min_cluster_version(options.release.cluster_versions.min);
  member.set_max_cluster_version(options.release.cluster_versions.max);
  coordinator::ServeWitness(rpc_, environment.metadata.GetWitness(), member.incarnation());
  *heartbeat_.mutable_schema() = coordinator::CreateSchema(options.config);
}

void CoordinatorLink::ConnectTo(const net::Destination& coordinator) {
  if (std::exchange(coordinator_, coordinator) != coordinator) {
    last_reply_time_ = runtime_.GetMonotonicTime();
    coordinator_clock_reading_.reset();
    std::exchange(coordinator_stop_, {}).request_stop();
  }
  is_heartbeat_requested_ = true;
  heartbeat_due_.NotifyAll();
}

void CoordinatorLink::BeginHandover(const net::Destination& coordinator) {
  if (coordinator != coordinator_) return;
  resigning_coordinator_ = coordinator;
  handover_end_ = runtime_.GetMonotonicTime() + failure_timeout_ / 3;
  changed_.NotifyAll();
}

Task<> CoordinatorLink::WaitForHandover() {
  co_await changed_.WaitUntil([&] { return !IsInHandover(); }, handover_end_ - runtime_.GetMonotonicTime());
}

void CoordinatorLink::SetElectionFailure(std::string message) {
  if (is_connected_ || message == election_failure_) return;
  election_failure_ = std::move(message);
  if (!election_failure_.empty()) spdlog::warn("{}", election_failure_);
}

std::string CoordinatorLink::GetDiskQuarantineCause() const {
  const bool is_disk_slow = heartbeat_.load().disk_test().seconds() > coordinator::kMaxNormalDiskSeconds;
  return is_disk_slow ? heartbeat_.fault().cause() : "";
}

void CoordinatorLink::RefreshPublication(std::function<void(bool)> callback) {
  if (!is_connected_) return callback(false);
  refresh_callbacks_.push_back(std::move(callback));
  if (refresh_callbacks_.size() == 1) heartbeat_due_.NotifyAll();
}

Task<std::string> CoordinatorLink::CallBytes(rpc::Method method, std::function<std::string()> encode_request,
                                             rpc::CallOptions options) {
  // The successor may be stopping too, and then hands over again at once.
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    if (IsInHandover()) co_await WaitForHandover();
    Result<std::string> reply = co_await CatchError(SendCall(method, ShareBytes(encode_request()), options));
    // A call that the resigning coordinator refused goes to its successor.
    if (reply.IsOk() || reply.GetError().GetCode() != ErrorCode::kTryAgain || !IsInHandover() ||
        attempt == kMaxAttemptCount)
      co_return std::move(reply.GetValue());
  }
}

pb::CallFence CoordinatorLink::CreateFence(Duration deadline) const {
  if (!coordinator_clock_reading_) throw Error(ErrorCode::kTryAgain, "{}", GetLastFailure());
  const auto [coordinator_time, receive_time] = *coordinator_clock_reading_;
  pb::CallFence fence;
  fence.set_heartbeat_time_ns(coordinator_time.count());
  // The coordinator's clock may run up to 10% slower.
  fence.set_deadline_ns((coordinator_time + (deadline - receive_time) * 9 / 10).count());
  return fence;
}

Task<std::string> CoordinatorLink::SendCall(rpc::Method method, SharedBytes request,
                                            rpc::CallOptions options) {
  if (coordinator_.address.empty()) throw Error(ErrorCode::kTryAgain, "{}", GetLastFailure());
  std::stop_source stop;
  const std::stop_callback on_coordinator_change(coordinator_stop_.get_token(), [&] { stop.request_stop(); });
  const std::stop_callback on_caller_stop(options.stop, [&] { stop.request_stop(); });
  Result<std::string> reply = co_await CatchError(
      rpc_.CallBytes(coordinator_, method, std::move(request), {options.timeout, stop.get_token()}));
  // A refusal by the coordinator has a cause of its own.
  if (!reply.IsOk() && reply.GetError().GetCode() != ErrorCode::kInvalid && !election_failure_.empty())
    throw Error(reply.GetError().GetCode(), "{}", election_failure_);
  co_return std::move(reply.GetValue());
}

void CoordinatorLink::MeasureUsage() {
  usage_time_ = runtime_.GetMonotonicTime();
  const ResourceUsage resources = runtime_.GetResourceUsage();
  pb::NodeStatus& usage = *heartbeat_.mutable_usage();
  usage.set_cpu_seconds(resources.cpu_seconds);
  usage.set_resident_bytes(resources.resident_bytes);
  usage.set_network_bytes(transport_.GetSentByteCount());
  usage.set_memory_limit_bytes(resources.memory_limit_bytes);
  usage.set_required_memory_bytes(resources.required_memory_bytes);
  const DiskUsage disk = file_system_.GetDiskUsage();
  usage.set_disk_bytes(std::max(disk.used_bytes, store_.GetDiskBytes()));
  usage.set_disk_limit_bytes(disk.limit_bytes);
  usage.set_ball_copy_count(engine_.GetBallCount());
  if (usage_reporter_) usage_reporter_(usage);
  load_meter_.RecordCounters(usage_time_, resources, transport_.GetTransferredByteCount());
  *heartbeat_.mutable_load() = load_meter_.GetLoad();
  *heartbeat_.mutable_load()->mutable_disk_test() = disk_tester_.GetResult();
}

pb::HeartbeatRequest CoordinatorLink::CreateHeartbeat() {
  const Duration now = runtime_.GetMonotonicTime();
  if (now - usage_time_ >= interval_ / 2) MeasureUsage();
  revision_file_.UpdateRevision(engine_.GetPublication().revision());
  *heartbeat_.mutable_revision() = revision_file_.GetRevision();
  heartbeat_.set_sequence(heartbeat_.sequence() + 1);
  heartbeat_.set_unix_time_ms(runtime_.GetUnixTimeMs());
  heartbeat_.clear_min_send_time_ns();
  if (coordinator_clock_reading_) heartbeat_.set_min_send_time_ns(CreateFence(now).deadline_ns());
  // The interval follows the coordinator's failure timeout, which may be far longer than this node's.
  heartbeat_.set_is_missing_replies(now - last_reply_time_ > std::max(failure_timeout_, 5 * interval_));
  heartbeat_.set_corrupt_segment_count(store_.GetCorruptSegmentCount());
  *heartbeat_.mutable_copies() = engine_.ReportCopies();
  heartbeat_.set_epoch(engine_.GetEpoch());
  pb::HeartbeatRequest request = heartbeat_;
  garbage_collector_.FillHeartbeat(request);
  return request;
}

Task<> CoordinatorLink::SendHeartbeat() {
  const Duration send_time = runtime_.GetMonotonicTime();
  const uint64_t coordinator_incarnation = coordinator_.incarnation;
  const pb::HeartbeatRequest heartbeat = CreateHeartbeat();
  const SharedBytes request = ShareBytes(heartbeat.SerializeAsString());
  Result<std::string> bytes =
      co_await CatchError(SendCall(rpc::Method::kHeartbeat, request, {failure_timeout_ / 3}));
  load_meter_.RecordRoundTrip(runtime_.GetMonotonicTime() - send_time);
  const auto reply = ParseMessage<pb::HeartbeatReply>(bytes.GetValue());
  engine_.ObservePublication(reply.publication());
  if (reply.has_suspected_node()) engine_.SuspectNode(reply.suspected_node());
  election_failure_.clear();
  missing_data_ = reply.missing_data();
  segments_.SetFullNodes({reply.full_nodes().begin(), reply.full_nodes().end()},
                         {reply.reserved_nodes().begin(), reply.reserved_nodes().end()});
  is_excluded_ = reply.is_excluded();
  evacuation_refusal_ = reply.evacuation_refusal();
  accepted_heartbeat_time_ = send_time;
  heartbeat_.set_is_restoring_copies(reply.is_restoring_copies());
  *heartbeat_.mutable_memory_overhead() = reply.memory_overhead();
  has_held_share_ |= reply.holds_share();
  *heartbeat_.mutable_fault() = reply.fault();
  if (!GetDiskQuarantineCause().empty()) changed_.NotifyAll();
  interval_ = std::chrono::milliseconds(reply.interval_ms());
  if (coordinator_.incarnation == coordinator_incarnation)
    coordinator_clock_reading_.emplace(reply.monotonic_time_ns(), runtime_.GetMonotonicTime());
  if (reply.lease_ms() > 0 && !IsStopping())
    lease_end_ = send_time + std::chrono::milliseconds(reply.lease_ms());
  garbage_collector_.HandleReply(heartbeat, reply);
  if (!reply.has_placement()) co_return;
  const bool is_drained = std::ranges::any_of(reply.placement().members(), [&](const pb::Member& member) {
    return member.is_retired() && member.name() == heartbeat.member().name();
  });
  if (!std::exchange(is_drained_, is_drained) && is_drained)
    spdlog::warn("this node is drained, and joins only after `snapknn undrain {}`",
                 heartbeat.member().name());
  pb::StepRequest::Configure configuration;
  *configuration.mutable_placement() = reply.placement();
  *configuration.mutable_region_maps() = reply.region_maps();
  engine_.FollowPlacement(std::move(configuration));
}

Task<bool> CoordinatorLink::RunHeartbeat() {
  const net::Destination coordinator = coordinator_;
  const size_t refresh_count = refresh_callbacks_.size();
  const Runtime::TimerId timer = runtime_.StartTimer(interval_ / 2, [this] {
    is_heartbeat_late_ = true;
    changed_.NotifyAll();
  });
  const std::optional<Error> error = co_await CatchError(SendHeartbeat());
  runtime_.CancelTimer(timer);
  is_heartbeat_late_ = false;
  if (error) missing_data_.clear();
  if (error && error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
  if (!error || error->GetCode() != ErrorCode::kUnreachable) last_reply_time_ = runtime_.GetMonotonicTime();
  if (engine_.GetTopology() && runtime_.GetMonotonicTime() - last_reply_time_ >= failure_timeout_ / 3)
    engine_.SuspectNode(engine_.GetTopology()->FindNode(coordinator_.name));
  if (!error || error->GetCode() == ErrorCode::kConflict) has_address_conflict_ = error.has_value();
  if (IsInHandover()) {
    if (error) co_return false;
    if (coordinator != resigning_coordinator_) handover_end_ = {};
    changed_.NotifyAll();
  }
  if (error && std::exchange(heartbeat_failure_, error->what()) != error->what())
    spdlog::log(has_address_conflict_ ? spdlog::level::warn : spdlog::level::info, "no coordinator: {}",
                error->what());
  if (std::exchange(is_connected_, !error) != !error || IsDrained()) changed_.NotifyAll();

  // A reply serves only the refreshes from before its request. A failure fails all of them, since later ones
  // fail at once and must not overtake these.
  const auto end = error ? refresh_callbacks_.end() : refresh_callbacks_.begin() + refresh_count;
  const std::vector callbacks(std::make_move_iterator(refresh_callbacks_.begin()),
                              std::make_move_iterator(end));
  refresh_callbacks_.erase(refresh_callbacks_.begin(), end);
  for (const auto& callback : callbacks) callback(!error);
  co_return !error;
}

Task<> CoordinatorLink::RunHeartbeats() {
  Duration retry_delay = interval_ / 2;
  while (true) {
    // A new coordinator refuses heartbeats until it has heard a majority, so the first retries come quickly.
    if (std::exchange(is_heartbeat_requested_, false)) retry_delay = interval_ / 128;
    const bool is_answered = co_await RunHeartbeat();
    retry_delay = std::min(2 * retry_delay, interval_ / 2);
    co_await heartbeat_due_.WaitUntil(
        [&] { return is_heartbeat_requested_ || (is_answered && !refresh_callbacks_.empty()); },
        is_answered && HasLease() ? interval_ : retry_delay);
  }
}

Task<> CoordinatorLink::LeaveCluster() {
  co_await WaitForHandover();
  heartbeat_.set_is_leaving(true);
  lease_end_ = Duration::min();
  co_await CatchError(SendHeartbeat());
}

}  // namespace snapknn::node
