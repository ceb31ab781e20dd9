#include "node/coordinator_link.h"

#include <spdlog/spdlog.h>

#include "coordinator/placement.h"

namespace snapknn::node {

CoordinatorLink::CoordinatorLink(const NodeOptions& options, NodeEnvironment environment, rpc::Rpc& rpc,
                                 engine::Engine& engine, storage::SegmentStore& store,
                                 storage::RevisionFile& revision_file)
    : runtime_(environment.runtime),
      transport_(environment.transport),
      rpc_(rpc),
      engine_(engine),
      store_(store),
      revision_file_(revision_file),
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
  member.set_incarnation(runtime_.GetRandom() | 1);
  *heartbeat_.mutable_schema() = coordinator::CreateSchema(options.config);
}

void CoordinatorLink::SetAddress(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  last_reply_time_ = runtime_.GetMonotonicTime();
  std::exchange(address_stop_, {}).request_stop();
  heartbeat_due_.NotifyAll();
}

void CoordinatorLink::SetElectionFailure(std::string message) {
  if (is_connected_ || message == election_failure_) return;
  election_failure_ = std::move(message);
  if (!election_failure_.empty()) spdlog::warn("{}", election_failure_);
}

void CoordinatorLink::RefreshPublication(std::function<void(bool)> callback) {
  if (!is_connected_) return callback(false);
  refresh_callbacks_.push_back(std::move(callback));
  if (refresh_callbacks_.size() == 1) heartbeat_due_.NotifyAll();
}

Task<std::string> CoordinatorLink::CallBytes(rpc::Method method, const google::protobuf::MessageLite& request,
                                             rpc::CallOptions options) {
  if (address_.empty()) throw Error(ErrorCode::kTryAgain, "{}", GetLastFailure());
  std::stop_source stop;
  const std::stop_callback on_address_change(address_stop_.get_token(), [&] { stop.request_stop(); });
  const std::stop_callback on_caller_stop(options.stop, [&] { stop.request_stop(); });
  Result<std::string> reply = co_await CatchError(rpc_.CallBytes(
      address_, method, ShareBytes(request.SerializeAsString()), {options.timeout, stop.get_token()}));
  if (!reply.IsOk() && !election_failure_.empty())
    throw Error(reply.GetError().GetCode(), "{}", election_failure_);
  co_return std::move(reply.GetValue());
}

pb::HeartbeatRequest CoordinatorLink::CreateHeartbeat() {
  const Duration now = runtime_.GetMonotonicTime();
  if (now - usage_time_ >= interval_ / 2) {
    usage_time_ = now;
    const ResourceUsage usage = runtime_.GetResourceUsage();
    heartbeat_.mutable_usage()->set_cpu_seconds(usage.cpu_seconds);
    heartbeat_.mutable_usage()->set_resident_bytes(usage.resident_bytes);
    heartbeat_.mutable_usage()->set_network_bytes(transport_.GetSentByteCount());
    heartbeat_.mutable_usage()->set_disk_bytes(store_.GetDiskBytes());
    heartbeat_.mutable_usage()->set_ball_copy_count(engine_.GetBallCount());
    if (usage_reporter_) usage_reporter_(*heartbeat_.mutable_usage());
  }
  revision_file_.UpdateRevision(engine_.GetPublication().revision());
  *heartbeat_.mutable_revision() = revision_file_.GetRevision();
  heartbeat_.set_unix_time_ms(runtime_.GetUnixTimeMs());
  heartbeat_.set_is_missing_replies(now - last_reply_time_ > failure_timeout_);
  heartbeat_.set_corrupt_segment_count(store_.GetCorruptSegmentCount());
  return heartbeat_;
}

Task<> CoordinatorLink::SendHeartbeat() {
  const Duration send_time = runtime_.GetMonotonicTime();
  const auto reply =
      co_await Call<pb::HeartbeatReply>(rpc::Method::kHeartbeat, CreateHeartbeat(), {failure_timeout_ / 3});
  engine_.ObservePublication(reply.publication());
  election_failure_.clear();
  missing_data_ = reply.missing_data();
  interval_ = std::chrono::milliseconds(reply.interval_ms());
  if (reply.lease_ms() > 0 && !heartbeat_.is_leaving())
    lease_end_ = send_time + std::chrono::milliseconds(reply.lease_ms());
  if (reply.garbage_ids().empty()) co_return;
  std::vector<storage::SegmentId> ids;
  std::ranges::transform(reply.garbage_ids(), std::back_inserter(ids), storage::SegmentId::FromMessage);
  SpawnTask(runtime_,
            [this, ids = std::move(ids)]() -> Task<> { co_await CatchError(store_.RemoveSegments(ids)); });
}

Task<> CoordinatorLink::RunHeartbeats() {
  while (true) {
    const std::string address = address_;
    const std::vector<std::function<void(bool)>> callbacks = std::exchange(refresh_callbacks_, {});
    const std::optional<Error> error = co_await CatchError(SendHeartbeat());
    if (error && error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
    if (!error || error->GetCode() != ErrorCode::kUnreachable) last_reply_time_ = runtime_.GetMonotonicTime();
    if (error && std::exchange(heartbeat_failure_, error->what()) != error->what())
      spdlog::info("no coordinator: {}", error->what());
    if (std::exchange(is_connected_, !error) != !error) changed_.NotifyAll();
    for (const auto& callback : callbacks) callback(!error);
    // Later refreshes fail at once, and must not overtake the queued ones.
    if (error) {
      for (const auto& callback : std::exchange(refresh_callbacks_, {})) callback(false);
    }
    // A node that waits to join asks more often.
    const Duration delay = HasLease() && !error ? interval_ : interval_ / 2;
    co_await heartbeat_due_.WaitUntil([&] { return !refresh_callbacks_.empty() || address_ != address; },
                                      delay);
  }
}

Task<> CoordinatorLink::LeaveCluster() {
  heartbeat_.set_is_leaving(true);
  lease_end_ = Duration::min();
  co_await CatchError(SendHeartbeat());
}

}  // namespace snapknn::node
