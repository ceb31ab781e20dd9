#include "node/node.h"

#include "base/probe.h"
#include "engine/history/shard_compactor.h"
#include "engine/history/shard_exporter.h"
#include "engine/shard/change_encoder.h"
#include "node/call_limiter.h"
#include "node/election.h"
#include "node/evacuation.h"
#include "node/lookup/lookup_service.h"
#include "node/lookup/member_surveyor.h"
#include "node/lookup/redirect.h"
#include "node/metadata_monitor.h"
#include "node/readiness_checker.h"
#include "node/record_waiter.h"
#include "node/search/search_executor.h"
#include "node/search/searchable_cluster.h"
#include "node/write/write_batcher.h"
#include "protocol/read_setting.h"
#include "protocol/write.pb.h"
#include "protocol/write_request.h"
#include "rpc/step_forwarder.h"

namespace snapknn::node {
namespace {

Duration ConvertTimeout(uint64_t timeout_ms) {
  constexpr uint64_t kMaxTimeoutMs = uint64_t{1} << 40;
  return std::chrono::milliseconds(timeout_ms == 0 ? kMaxTimeoutMs : std::min(timeout_ms, kMaxTimeoutMs));
}

class ClusterNode : public Node {
 public:
  ClusterNode(NodeOptions options, NodeEnvironment environment)
      : options_(std::move(options)), environment_(environment) {
    rpc_.Serve<pb::StepRequest>(rpc::Method::kRunStep, [this](pb::StepRequest request) {
      // Checkpoints are stored beside rounds and searches, so they hold up neither.
      if (request.has_store_checkpoints()) return engine_.RunStep(std::move(request));
      return search_executor_.RunStep(engine_.RunStep(std::move(request)));
    });
    rpc_.Serve<pb::InspectRequest>(rpc::Method::kInspect,
                                   std::bind_front(&engine::Engine::InspectStoredId, &engine_));
    rpc_.Serve<pb::SearchSubjectsRequest>(rpc::Method::kReadSearchSubjects,
                                          std::bind_front(&engine::Engine::ReadSearchSubjects, &engine_));
    rpc_.Serve<pb::SearchItemsRequest>(rpc::Method::kSearchItems,
                                       std::bind_front(&SearchExecutor::SearchItems, &search_executor_));
    rpc_.ServeInline(rpc::Method::kObservePublication, [this](const std::string& request) {
      engine_.ObservePublication(ParseMessage<pb::Publication>(request));
      return std::string();
    });
    directory_.SetSpaceReleaser([this](uint64_t byte_count) { image_directory_.ReleaseSpace(byte_count); });
    link_.SetUsageReporter([this](pb::NodeStatus& usage) {
      usage.mutable_lookup_counts()->Assign(lookup_histogram_.counts.begin(), lookup_histogram_.counts.end());
      usage.set_moved_bytes(engine_.GetMovedBytes() + segments_.GetCopiedBytes());
      usage.set_version(SNAPKNN_VERSION);
      // Images yield their space to segments, so the coordinator may count it as free.
      const uint64_t image_bytes = image_directory_.GetImageBytes();
      usage.set_disk_bytes(std::max(usage.disk_bytes(), image_bytes + store_.GetDiskBytes()) - image_bytes);
      usage.set_required_memory_bytes(
          usage.required_memory_bytes() -
          std::min(usage.required_memory_bytes(), engine_.GetTemporaryMemoryBytes()));
      usage.set_image_bytes(image_bytes);
      usage.set_spilled_bytes(row_cache_.GetSpilledBytes());
    });
    SpawnTask(runtime_, [this]() -> Task<> {
      co_await revision_file_.LoadRevision();
      SpawnTask(runtime_, [this] { return election_.RunElections(); });
      SpawnTask(runtime_, [this] { return disk_tester_.RunTests(); });
      SpawnTask(runtime_, [this] { return writes_.RefuseStalledWrites(); });
      SpawnTask(runtime_, [this] { return store_.RunScrubber(options_.tuning); });
      co_await link_.RunHeartbeats();
    });
  }

  const std::string& GetName() const override { return options_.name; }
  const ClusterConfig& GetConfig() const override { return options_.config; }
  uint64_t GetClusterId() const override {
    const uint64_t stored_id = revision_file_.GetRevision().cluster_id();
    return stored_id != 0 ? stored_id : engine_.GetPublication().revision().cluster_id();
  }
  const pb::ReadSetting& GetReadSetting() const override { return engine_.GetPublication().reads(); }
  Task<Readiness> GetReadiness() override {
    Readiness readiness = co_await readiness_.GetReadiness();
    readiness.is_fenced = IsFenced(GetReadSetting());
    co_return readiness;
  }

  void StartWrite(pb::WriteRequest request, Callback<uint64_t> callback, RequestOrigin origin) override {
    if (const auto error = FindModelError(request, options_.config.model)) return callback(*error);
    request.clear_model();
    if (auto requirement = rpc_.GetVersionGate().FindInactiveField(request)) {
      return SpawnTask(runtime_, [this, requirement, callback = std::move(callback)]() -> Task<> {
        callback((co_await CatchError(RefuseRequest(*requirement))).value());
      });
    }
    writes_.StartWrite(std::move(request), std::move(callback), DateOrigin(std::move(origin)));
  }

  bool StartLookup(const LookupRequest& request, Callback<LookupReply> callback) override {
    return lookups_.StartLookup(request, std::move(callback));
  }

  LookupHistogram& GetLookupHistogram() override { return lookup_histogram_; }

  void StartSearch(SearchRequest request, Callback<LookupReply> callback) override {
    searches_.StartSearch(std::move(request), std::move(callback));
  }

  Task<std::string> GetChanges(uint64_t snapshot, uint32_t shard) override {
    std::string section = co_await ReadChangeSection(snapshot, shard);
    const std::optional<uint64_t> table_snapshot = engine::FindTableSnapshot(section);
    if (!table_snapshot) co_return section;
    if (*table_snapshot == snapshot) co_return engine::DecodeBitmapSection(section, section);
    const std::string table_section = co_await ReadChangeSection(*table_snapshot, shard);
    CountProbe("earlier_id_table_read");
    co_return engine::DecodeBitmapSection(section, table_section);
  }

  Task<std::string> ReadChangeSection(uint64_t snapshot, uint32_t shard) {
    pb::ChangesRequest request;
    request.set_snapshot(snapshot);
    request.set_shard(shard);
    const auto location = co_await CallCoordinator<pb::SegmentLocation>(rpc::Method::kLocateChanges, request);
    co_await ObserveSnapshot(snapshot);
    if (!location.has_segment()) co_return "";
    co_return co_await TranslateErrors(
        disk_tester_.RunUnlessDiskHangs(segments_.ReadSegment(location, shard), failure_timeout_));
  }

  Task<uint64_t> GetOffset(std::string source_name) override {
    if (source_name.empty() || source_name.size() > kMaxSourceNameBytes) {
      throw Error(ErrorCode::kInvalid, "the source name has {} bytes, but must have 1 to {}",
                  source_name.size(), kMaxSourceNameBytes);
    }
    pb::OffsetsRequest request;
    request.set_name(source_name);
    co_return (co_await CallCoordinator<pb::Offsets>(rpc::Method::kGetOffsets, request)).entries(0).offset();
  }

  Task<> ExportOffsets(pb::PinRequest pin,
                       std::function<void(const std::vector<SourceOffset>&)> handle_page) override {
    pb::OffsetsRequest request;
    request.set_snapshot(pin.snapshot());
    while (true) {
      const auto reply = co_await CallCoordinator<pb::Offsets>(rpc::Method::kGetOffsets, request);
      if (!request.has_cursor()) co_await PinSnapshot(pin);
      std::vector<SourceOffset> offsets;
      for (const pb::Offsets::Entry& entry : reply.entries())
        offsets.push_back({entry.name(), entry.offset()});
      handle_page(offsets);
      if (!reply.has_next_cursor()) break;
      *request.mutable_cursor() = reply.next_cursor();
    }
  }

  Task<pb::SnapshotRecord> TakeSnapshot(pb::SnapshotRequest request, std::stop_token stop,
                                        RequestOrigin origin) override {
    const Duration deadline = runtime_.GetMonotonicTime() + ConvertTimeout(request.timeout_ms());
    origin = DateOrigin(std::move(origin));
    // The client has allowed for a wait as long as its timeout.
    const RequestAgeLimits limits{.max_age = std::max(kMaxRequestAge, ConvertTimeout(request.timeout_ms()))};
    const pb::SnapshotRecord cutoff = co_await RetryCall<pb::SnapshotRecord>(deadline, stop, [&] {
      RequireRecentRequest(origin, limits);
      return ForwardCall<pb::SnapshotRecord>(
          rpc::Method::kTakeSnapshot, GetCallTimeout(deadline), [&](Duration timeout) {
            return link_.CallWithFence<pb::SnapshotRecord>(rpc::Method::kTakeSnapshot, request,
                                                           RequireRecentRequest(origin, limits), timeout);
          });
    });
    pb::RecordRequest record_request;
    record_request.set_snapshot(cutoff.snapshot());
    co_return co_await record_waiter_.WaitForRecord(record_request, deadline, stop);
  }

  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request, std::stop_token stop) override {
    if (request.has_position()) {
      const Duration deadline = runtime_.GetMonotonicTime() + ConvertTimeout(request.timeout_ms());
      co_return co_await record_waiter_.WaitForRecord(request, deadline, stop);
    }
    request.clear_timeout_ms();
    co_return co_await FetchRecord(request, failure_timeout_);
  }

  Task<pb::SnapshotHistory> GetHistory(pb::HistoryRequest request) override {
    auto history = co_await CallCoordinator<pb::SnapshotHistory>(rpc::Method::kGetHistory, request);
    if (!history.snapshots().empty())
      co_await ObserveSnapshot(history.snapshots().rbegin()->record().snapshot());
    co_return history;
  }

  Task<pb::ClusterStatus> GetCoordinatorStatus() override {
    co_return co_await CallCoordinator<pb::ClusterStatus>(rpc::Method::kGetStatus, pb::Empty());
  }

  Task<pb::ClusterStatus> GetStatus() override {
    // The coordinator is asked after the probes, so that its part is current, unless a member hangs.
    constexpr Duration kMaxProbeWait = 50ms;
    pb::ClusterStatus status;
    pb::ClusterStatus members;
    std::stop_source probes_finished;
    co_await RunConcurrently(runtime_, 2, [&](size_t task) -> Task<> {
      if (task == 0) {
        co_await metadata_monitor_.DescribeMembers(members);
        probes_finished.request_stop();
      } else {
        co_await SleepFor(runtime_, kMaxProbeWait, probes_finished.get_token());
        status = co_await GetCoordinatorStatus();
      }
    });
    status.MergeFrom(members);
    co_return status;
  }

  pb::RoutingTable GetRoutingTable() const override {
    pb::RoutingTable table;
    const rpc::Topology* topology = engine_.GetTopology().get();
    if (topology == nullptr) return table;
    table.set_epoch(topology->GetEpoch());
    table.set_own_endpoint(options_.endpoint);
    table.set_shard_hash(topology->GetPlacement().schema().shard_hash());
    const std::vector<rpc::NodeId>& nodes = topology->GetLiveNodes();
    for (const rpc::NodeId node : nodes) table.add_endpoints(topology->GetMember(node).endpoint());
    for (uint32_t shard = 0; shard < topology->GetShardCount(); ++shard) {
      pb::RoutingTable::Shard* entry = table.add_shards();
      const auto add_node = [&](rpc::NodeId node) {
        entry->add_endpoint_indices(std::ranges::lower_bound(nodes, node) - nodes.begin());
      };
      add_node(topology->GetPrimary(shard));
      if (topology->GetBackup(shard) != topology->GetPrimary(shard)) add_node(topology->GetBackup(shard));
    }
    return table;
  }

  std::optional<ShardHash> GetShardHash() const override {
    return engine_.GetTopology() ? std::optional(engine_.GetTopology()->GetShardMap().GetHash())
                                 : std::nullopt;
  }

  Task<MemberSurvey> SurveyMembers() override { return member_surveyor_.SurveyMembers(); }

  bool IsCutOff() const override { return lookups_.IsCutOff(); }

  std::string_view FindRedirect(const LookupRequest& request) const override {
    const rpc::Topology* topology = engine_.GetTopology().get();
    if (topology == nullptr) return {};
    const uint64_t user_id = request.user_ids[0];
    if (IsCutOff() && (request.mode == LookupRequest::Mode::kLatest || !lookups_.IsSnapshotKnown(request))) {
      const std::string_view backup = FindFallbackRedirect(*topology, options_.endpoint, user_id);
      if (!backup.empty()) return backup;
    } else if (IsFenced(GetReadSetting())) {
      return {};
    }
    return node::FindRedirect(*topology, options_.endpoint, user_id);
  }

  Task<pb::InspectReply> InspectId(pb::InspectRequest request) override {
    const auto inspect = [&]() -> Task<pb::InspectReply> {
      const std::shared_ptr<const rpc::Topology> topology = engine_.GetTopology();
      if (!topology) throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
      const rpc::NodeId primary =
          topology->GetPrimary(topology->GetShard(request.item_id() | request.user_id()));
      co_return co_await rpc_.Call<pb::InspectReply>(topology->GetDestination(primary), rpc::Method::kInspect,
                                                     request, {failure_timeout_});
    };
    // The primary must have applied every round that was committed before this call.
    co_await RefreshPublication();
    request.set_min_round(engine_.GetPublication().round().number());
    const uint64_t snapshot = engine_.GetPublication().snapshots().rbegin()->snapshot();
    pb::InspectReply reply =
        co_await RetryCall<pb::InspectReply>(runtime_.GetMonotonicTime() + failure_timeout_, {}, inspect);
    reply.set_snapshot(snapshot);
    co_return reply;
  }

  Task<> PinSnapshot(pb::PinRequest request) override {
    co_await CallCoordinator<pb::Empty>(rpc::Method::kPinSnapshot, request);
  }

  Task<pb::ExportReply> ExportShard(pb::ExportRequest request) override {
    pb::PinRequest pin;
    pin.set_snapshot(request.snapshot());
    pin.set_lease(request.lease());
    co_await PinSnapshot(std::move(pin));
    // The tools of release 0.7 read the labels without saying so.
    const bool reads_labels =
        request.with_labels() || rpc_.GetVersionGate().GetActiveVersion() < kClusterVersion9;
    pb::ExportReply page = co_await TranslateErrors(
        disk_tester_.RunUnlessDiskHangs(exporter_.ExportShard(std::move(request)), failure_timeout_));
    if (!reads_labels && !(page.item_labels().empty() && page.user_filters().empty())) {
      throw Error(ErrorCode::kInvalid,
                  "the rows have labels or filters, which a caller without WITHLABELS may drop: use snapknn "
                  "0.8.0 or later, or add WITHLABELS and read item_labels and user_filters");
    }
    co_return page;
  }

  Task<> RunAdminAction(pb::AdminRequest request, RequestOrigin origin) override {
    origin = DateOrigin(std::move(origin));
    if (auto requirement = rpc_.GetVersionGate().FindInactiveField(request))
      co_await RefuseRequest(*requirement);
    // If the client still waits after this heartbeat, any later action of that client has a later heartbeat.
    co_await RefreshPublication();
    co_await ForwardCall<pb::Empty>(rpc::Method::kAdminister, failure_timeout_, [&](Duration timeout) {
      const Duration now = RequireRecentRequest(origin, {.grace_period = 0s});
      return link_.CallWithFence<pb::Empty>(rpc::Method::kAdminister, request, now, timeout);
    });
  }

  Task<> EvacuateNode(Duration timeout, std::stop_token stop) override {
    readiness_.RecordShutdown();
    return evacuation_.EvacuateNode(timeout, std::move(stop));
  }

  Task<> StopGracefully() override {
    readiness_.RecordShutdown();
    co_await writes_.DrainWrites(failure_timeout_);
    co_await election_.LeaveCluster();
  }

 private:
  RequestOrigin DateOrigin(RequestOrigin origin) const {
    if (!origin.arrival_time) origin.arrival_time = runtime_.GetMonotonicTime();
    return origin;
  }

  // Always throws. The request is invalid unless a finalization has yet to reach this node.
  Task<> RefuseRequest(rpc::VersionGate::Requirement requirement) {
    co_await RefreshPublication();
    const uint32_t version = engine_.GetPublication().cluster_version();
    if (version >= requirement.version) throw rpc_.GetVersionGate().CreateError(requirement);
    throw Error(ErrorCode::kInvalid,
                "{} needs cluster version {}, but the cluster has version {}: upgrade every node, and run "
                "`snapknn upgrade finalize`",
                requirement.name, requirement.version, version);
  }

  // Returns the time of the check.
  Duration RequireRecentRequest(const RequestOrigin& origin, RequestAgeLimits limits) const {
    const Duration now = runtime_.GetMonotonicTime();
    if (const auto staleness = origin.DescribeStaleness(now, limits))
      throw Error(ErrorCode::kTryAgain, "{}", *staleness);
    return now;
  }

  // Replaces the internal error codes with kTryAgain.
  template <typename Reply>
  static Task<Reply> TranslateErrors(Task<Reply> call) {
    Result<Reply> result = co_await CatchError(std::move(call));
    if (!result.IsOk() && result.GetError().GetCode() >= ErrorCode::kUnreachable) {
      throw Error(ErrorCode::kTryAgain, "{}", result.GetError().what());
    }
    co_return std::move(result.GetValue());
  }

  // Runs a call to the coordinator on behalf of a client, within the limit of its method. `call` gets what
  // remains of `timeout`.
  template <typename Reply>
  Task<Reply> ForwardCall(rpc::Method method, Duration timeout, std::function<Task<Reply>(Duration)> call) {
    const Duration deadline = runtime_.GetMonotonicTime() + timeout;
    CallLimiter& limiter =
        call_limiters_
            .try_emplace(method, runtime_, std::bind_front(&CoordinatorLink::GetLiveNodeCount, &link_))
            .first->second;
    // A call that started just before its deadline would leave the coordinator with work for nobody.
    const CallLimiter::Slot slot = co_await limiter.AcquireSlot(timeout * 3 / 4);
    if (!slot) {
      throw Error(ErrorCode::kTryAgain, "the request has waited {} ms behind others for the coordinator",
                  timeout * 3 / 4 / 1ms);
    }
    co_return co_await TranslateErrors(call(deadline - runtime_.GetMonotonicTime()));
  }

  template <typename Reply>
  Task<Reply> CallCoordinator(rpc::Method method, const google::protobuf::MessageLite& request) {
    return ForwardCall<Reply>(method, failure_timeout_, [this, method, &request](Duration timeout) {
      return link_.Call<Reply>(method, request, {timeout});
    });
  }

  Task<pb::RecoveryManifest> FetchManifest(pb::ManifestRequest request, std::stop_token stop) {
    co_return co_await link_.Call<pb::RecoveryManifest>(rpc::Method::kGetManifest, request,
                                                        {3 * failure_timeout_, stop});
  }

  // An Error that `call` throws before it returns its task is not retried.
  template <typename Reply>
  Task<Reply> RetryCall(Duration deadline, std::stop_token stop, std::function<Task<Reply>()> call) {
    for (Duration delay = 1ms;; delay = std::min(2 * delay, failure_timeout_ / 30)) {
      Result<Reply> result = co_await CatchError(TranslateErrors(call()));
      if (result.IsOk() || result.GetError().GetCode() != ErrorCode::kTryAgain || stop.stop_requested() ||
          runtime_.GetMonotonicTime() + delay >= deadline) {
        co_return std::move(result.GetValue());
      }
      co_await SleepFor(runtime_, delay);
    }
  }

  Duration GetCallTimeout(Duration deadline) const {
    return std::clamp(deadline - runtime_.GetMonotonicTime(), failure_timeout_ / 3, 3 * failure_timeout_);
  }

  Task<> RefreshPublication() {
    const bool is_refreshed = co_await AwaitCallback<bool>(
        runtime_, [this](const Callback<bool>& callback) { link_.RefreshPublication(callback); });
    if (!is_refreshed) throw Error(ErrorCode::kTryAgain, "{}", link_.GetLastFailure());
  }

  // The coordinator's reply may name a snapshot before this node observes its publication. A MINSNAPSHOT
  // lookup that followed the reply would then read an older snapshot.
  Task<> ObserveSnapshot(uint64_t snapshot) {
    const auto& snapshots = engine_.GetPublication().snapshots();
    const bool is_observed = !snapshots.empty() && snapshots.rbegin()->snapshot() >= snapshot;
    if (!is_observed) co_await RefreshPublication();
  }

  // Only the record waiter's one poll waits at the coordinator, and no other call queues behind it.
  Task<pb::SnapshotRecord> FetchRecord(pb::RecordRequest request, Duration timeout) {
    const auto call = [&](Duration remaining_time) {
      return link_.Call<pb::SnapshotRecord>(rpc::Method::kGetRecord, request, {remaining_time});
    };
    pb::SnapshotRecord record;
    if (request.timeout_ms() > 0) {
      record = co_await TranslateErrors(call(timeout));
    } else {
      record = co_await ForwardCall<pb::SnapshotRecord>(rpc::Method::kGetRecord, timeout, call);
    }
    co_await ObserveSnapshot(record.snapshot());
    co_return record;
  }

  const NodeOptions options_;
  const NodeEnvironment environment_;
  Runtime& runtime_ = environment_.runtime;
  const Duration failure_timeout_ = options_.config.failure_timeout;

  row_store::RowCache& row_cache_ = *environment_.row_cache;
  rpc::Rpc rpc_{runtime_,
                environment_.transport,
                {options_.peer_address, options_.name, runtime_.GetRandom() | 1},
                failure_timeout_,
                options_.release};
  rpc::StepForwarder step_forwarder_{runtime_, rpc_};
  DataDirectory directory_{environment_.file_system};
  engine::ImageDirectory image_directory_{runtime_, directory_};
  segments::SegmentStore store_{runtime_, directory_, rpc_, options_.tuning};
  segments::SegmentClient segments_{runtime_, rpc_, store_, failure_timeout_};
  engine::ShardCompactor compactor_{runtime_, rpc_, segments_, row_cache_, options_.config, options_.tuning};
  engine::ShardExporter exporter_{runtime_,        segments_,
                                  row_cache_,      std::bind_front(&ClusterNode::FetchManifest, this),
                                  options_.config, options_.tuning};
  segments::RevisionFile revision_file_{runtime_, directory_};
  engine::Engine engine_{
      {runtime_, environment_.transport, rpc_, segments_, std::bind_front(&ClusterNode::FetchManifest, this),
       row_cache_, image_directory_, environment_.step_tracer},
      options_.name,
      options_.config,
      options_.tuning};
  DiskTester disk_tester_{runtime_, directory_};
  CoordinatorLink link_{options_, environment_, rpc_,           engine_,
                        store_,   segments_,    revision_file_, disk_tester_};
  std::map<rpc::Method, CallLimiter> call_limiters_;
  RecordWaiter record_waiter_{runtime_, failure_timeout_, std::bind_front(&ClusterNode::FetchRecord, this)};
  Election election_{{runtime_, rpc_, segments_, environment_.metadata, options_.config, options_.tuning,
                      revision_file_, environment_.switch_probe},
                     link_,
                     directory_};
  Evacuation evacuation_{runtime_, rpc_, engine_, link_, election_, failure_timeout_};
  WriteBatcher writes_{runtime_, options_.config, segments_, engine_, link_};
  ListFetcher fetcher_{runtime_,   environment_.transport, rpc_,           engine_, link_,
                       row_cache_, options_.config,        options_.tuning};
  LookupService lookups_{runtime_, options_.config, engine_, link_, environment_.metadata, fetcher_};
  LookupHistogram lookup_histogram_;
  MemberSurveyor member_surveyor_{runtime_, rpc_, engine_, link_};
  ReadinessChecker readiness_{runtime_, link_, lookups_};
  MetadataMonitor metadata_monitor_{runtime_, environment_.metadata};
  SearchExecutor search_executor_{{runtime_, std::bind_front(&engine::Engine::SearchItems, &engine_),
                                   std::bind_front(&engine::Engine::HasOpenRound, &engine_)}};
  SearchableCluster searchable_cluster_{runtime_, options_.config, options_.tuning, rpc_, engine_, link_};
  SearchService searches_{runtime_, options_.config, options_.tuning.client_buffer_bytes / 8,
                          searchable_cluster_};
};

}  // namespace

std::unique_ptr<Node> StartNode(NodeOptions options, NodeEnvironment environment) {
  ValidateConfig(options.config);
  return std::make_unique<ClusterNode>(std::move(options), environment);
}

}  // namespace snapknn::node
