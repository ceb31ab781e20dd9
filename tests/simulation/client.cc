#include "simulation/client.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/probe.h"
#include "protocol/label_column.h"

namespace snapknn::simulation {
namespace {

void AppendPage(pb::ExportReply& shard, pb::ExportReply page) {
  const auto append_column = [](std::string& ends, std::string& data, std::string_view ids,
                                LabelColumn column, std::string_view page_ids) {
    const size_t row_count = page_ids.size() / sizeof(uint64_t);
    RequireThat(column.ends.empty() || column.GetRowCount() == row_count,
                "an exported column has {} rows, expected {}", column.GetRowCount(), row_count);
    for (size_t row = 0; row < row_count; ++row)
      SetColumnRow(ends, data, ids.size() / sizeof(uint64_t) + row, column.GetRow(row));
  };
  append_column(*shard.mutable_item_label_ends(), *shard.mutable_item_labels(), shard.item_ids(),
                GetItemLabels(page), page.item_ids());
  append_column(*shard.mutable_user_filter_ends(), *shard.mutable_user_filters(), shard.user_ids(),
                GetUserFilters(page), page.user_ids());
  page.clear_item_label_ends();
  page.clear_item_labels();
  page.clear_user_filter_ends();
  page.clear_user_filters();
  const google::protobuf::Reflection& reflection = *pb::ExportReply::GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(page, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->type() == google::protobuf::FieldDescriptor::TYPE_BYTES)
      reflection.SetString(&shard, field,
                           reflection.GetString(shard, field) + reflection.GetString(page, field));
  }
}

}  // namespace
namespace {

constexpr uint64_t kRequestTimeoutMs = 10'000;

// Stands for the front end's view of one call. The client closes the connection when this object ends.
class CallConnection {
 public:
  explicit CallConnection(Cluster& cluster, size_t machine) {
    if (cluster.IsRunning(machine)) origin_.arrival_time = cluster.GetProcess(machine).GetMonotonicTime();
    origin_.may_be_abandoned = [lifetime = std::weak_ptr(lifetime_)] { return lifetime.expired(); };
  }

  const node::RequestOrigin& GetOrigin() const { return origin_; }

 private:
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  node::RequestOrigin origin_;
};

Task<Reply<uint64_t>> CallWrite(Cluster& cluster, size_t machine, const pb::WriteRequest& request,
                                bool is_ordered) {
  const CallConnection connection(cluster, machine);
  node::RequestOrigin origin = connection.GetOrigin();
  origin.connection_id = is_ordered ? 1 : 0;
  co_return co_await cluster.CallWithCallback<uint64_t>(
      machine, [=](node::Node& node, Callback<uint64_t> callback) {
        node.StartWrite(request, std::move(callback), origin);
      });
}

}  // namespace

int64_t Client::GetCutoffClockMs() const {
  return cluster_.GetScheduler().GetUnixTimeMs() -
         (cluster_.GetScenario().has_explicit_cutoff_times ? 24h / 1ms : 0);
}

Task<WriteOutcome> Client::SendWrite(size_t machine, pb::WriteRequest request, Knowledge before,
                                     bool is_only_attempt) {
  if (!cluster_.IsRunning(machine)) co_return WriteOutcome::kRefused;
  const uint64_t known_offset = history_.GetOffsets().GetKnownOffset(request.source().name());
  const bool is_ordered = cluster_.GetScheduler().GetRandom().DrawBool(0.7);
  const Reply<uint64_t> reply = co_await CallWrite(cluster_, machine, request, is_ordered);
  if (const std::optional<uint64_t> position = UnwrapReply("write", machine, reply)) {
    spdlog::debug("write '{}' on {} has position {}", request.token(), GetNodeName(machine), *position);
    history_.RecordWrite(request, *position, before, is_only_attempt && is_ordered ? &reply.order : nullptr);
    co_return WriteOutcome::kAcknowledged;
  }
  const Error& error = reply.result.GetError();
  if (error.GetCode() == ErrorCode::kConflict) {
    history_.GetOffsets().RecordConflict(request, std::stoull(error.what()), known_offset);
    CountProbe("client.write_conflict");
    co_return WriteOutcome::kConflict;
  }
  const bool is_refused = error.GetCode() == ErrorCode::kBusy;
  CountProbe(is_refused ? "client.write_refused" : "client.write_unknown");
  co_return is_refused ? WriteOutcome::kRefused : WriteOutcome::kUnknown;
}

Task<> Client::SendInvalidWrite(size_t machine, pb::WriteRequest request) {
  const Reply<uint64_t> reply = co_await CallWrite(cluster_, machine, request, true);
  RequireThat(!reply.result.IsOk(), "{} accepts an invalid write with token '{}'", GetNodeName(machine),
              request.token());
  if (reply.result.GetError().GetCode() == ErrorCode::kInvalid)
    CountProbe(request.has_token() ? "client.token_conflict" : "client.invalid_write");
}

Task<std::optional<node::LookupReply>> Client::SendLookup(size_t machine, node::LookupRequest request) {
  const Knowledge before = history_.GetKnowledge();
  Reply<node::LookupReply> reply = co_await cluster_.CallWithCallback<node::LookupReply>(
      machine, [request](node::Node& node, Callback<node::LookupReply> callback) {
        node.StartLookup(request, std::move(callback));
      });
  const bool is_answered = reply.result.IsOk();
  spdlog::trace(
      "lookup in mode {} of snapshot {} on {}: {}", static_cast<int>(request.mode), request.snapshot,
      GetNodeName(machine),
      is_answered ? std::to_string(reply.result.GetValue().snapshot) : reply.result.GetError().what());
  history_.RecordLookup(request, before, reply);
  if (!is_answered) co_return std::nullopt;
  co_return std::move(reply.result.GetValue());
}

Task<std::optional<pb::SnapshotRecord>> Client::TakeSnapshot(size_t machine) {
  const Knowledge before = history_.GetKnowledge();
  pb::SnapshotRequest request;
  request.set_timeout_ms(kRequestTimeoutMs);
  if (cluster_.GetScenario().has_explicit_cutoff_times) {
    request.set_cutoff_time_ms(GetCutoffClockMs());
  } else {
    request.set_keeps_replay_time(before.snapshot % 2 == 1);  // KEEPTIME has no effect outside a replay.
  }
  const Reply<pb::SnapshotRecord> reply = co_await cluster_.CallNode<pb::SnapshotRecord>(
      machine, [request](node::Node& node) { return node.TakeSnapshot(request, {}); });
  const std::optional<pb::SnapshotRecord> record = UnwrapReply("snapshot", machine, reply);
  if (!record) co_return record;
  history_.RecordReportedSnapshot(reply.order, record->snapshot());
  history_.RecordSnapshot(*record);
  RequireThat(
      record->snapshot() > before.snapshot && record->cutoff_position() >= before.acknowledged_position,
      "a request after snapshot {} and position {} returns [{}]", before.snapshot,
      before.acknowledged_position, record->ShortDebugString());
  RequireThat(!request.has_cutoff_time_ms() || record->cutoff_time_ms() == request.cutoff_time_ms(),
              "a request for time {} returns [{}]", request.cutoff_time_ms(), record->ShortDebugString());
  co_return record;
}

Task<std::optional<pb::SnapshotRecord>> Client::GetRecord(size_t machine, pb::RecordRequest request) {
  const Knowledge before = history_.GetKnowledge();
  request.set_timeout_ms(kRequestTimeoutMs);
  const Reply<pb::SnapshotRecord> reply = co_await cluster_.CallNode<pb::SnapshotRecord>(
      machine, [request](node::Node& node) { return node.GetRecord(request, {}); });
  const std::optional<pb::SnapshotRecord> record = UnwrapReply("info", machine, reply);
  if (!record) co_return record;
  history_.RecordReportedSnapshot(reply.order, record->snapshot());
  if (request.has_position()) {
    history_.RecordFirstSnapshot(request.position(), *record);
    co_return record;
  }
  RequireThat(request.has_snapshot() ? record->snapshot() == request.snapshot()
                                     : record->snapshot() >= before.snapshot,
              "info [{}] after snapshot {} returns snapshot {}", request.ShortDebugString(), before.snapshot,
              record->snapshot());
  history_.RecordSnapshot(*record);
  co_return record;
}

Task<std::optional<pb::ClusterStatus>> Client::GetStatus(size_t machine) {
  const std::optional<pb::ClusterStatus> status = UnwrapReply(
      "status", machine, co_await cluster_.CallNode<pb::ClusterStatus>(machine, [](node::Node& node) {
        return node.GetStatus();
      }));
  if (status) {
    last_status_ = *status;
    history_.RecordSnapshot(status->snapshot());
  }
  co_return status;
}

Task<std::optional<Error>> Client::ExportShard(size_t machine, pb::ExportRequest request) {
  const ShardMap shard_map = CreateShardMap(last_status_);
  pb::ExportReply shard;
  do {
    Reply<pb::ExportReply> reply = co_await cluster_.CallNode<pb::ExportReply>(
        machine, [request](node::Node& node) { return node.ExportShard(request); });
    if (!reply.result.IsOk()) {
      const Error& error = reply.result.GetError();
      spdlog::debug("export [{}] on {}: {}", request.ShortDebugString(), GetNodeName(machine), error.what());
      RequireThat(error.GetCode() != ErrorCode::kInvalid, "an export is refused: {}", error.what());
      co_return error;
    }
    const pb::ExportReply& page = reply.result.GetValue();
    AppendPage(shard, page);
    RequireThat(page.next_cursor() == 0 || (request.has_cursor() && page.next_cursor() > request.cursor()),
                "the export [{}] has next_cursor {}", request.ShortDebugString(), page.next_cursor());
    request.set_cursor(page.next_cursor());
    // Any node must be able to continue.
    if (request.cursor() != 0 && MixBits(request.cursor() + request.snapshot()) % 4 == 0)
      machine = cluster_.DrawMachine();
  } while (request.cursor() != 0);
  history_.RecordExport(request, shard_map, std::move(shard));
  co_return std::nullopt;
}

Task<std::optional<pb::InspectReply>> Client::InspectId(size_t machine, pb::InspectRequest request) {
  co_return UnwrapReply("inspect", machine,
                        co_await cluster_.CallNode<pb::InspectReply>(
                            machine, [request](node::Node& node) { return node.InspectId(request); }));
}

Task<bool> Client::RunAdminAction(size_t machine, pb::AdminRequest request, Duration timeout) {
  const CallConnection connection(cluster_, machine);
  const Reply<bool> reply = co_await cluster_.CallNode<bool>(
      machine,
      [request, origin = connection.GetOrigin()](node::Node& node) -> Task<bool> {
        co_await node.RunAdminAction(request, origin);
        co_return true;
      },
      timeout);
  if (!reply.result.IsOk())
    spdlog::info("admin [{}]: {}", request.ShortDebugString(), reply.result.GetError().what());
  co_return reply.result.IsOk();
}

}  // namespace snapknn::simulation
