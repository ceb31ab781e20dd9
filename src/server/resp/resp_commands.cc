// The KNN.* commands of a RespConnection.
#include <boost/json/serialize.hpp>

#include "protocol/label_json.h"
#include "protocol/switch_outcome.h"
#include "protocol/write_request.h"
#include "server/http/json.h"
#include "server/resp/resp_connection.h"

namespace snapknn::server {
namespace {

// The sizes of these replies are unknown until they have been computed.
constexpr size_t kExpectedChangesBytes = kSmallRequestBytes;
constexpr size_t kExpectedExportBytes = 1 << 20;
// A larger lookup reply is encoded only as the client reads it, since text takes up to four times its lists.
constexpr size_t kMaxEncodedLookupBytes = 256 << 10;

uint64_t ParseOnlyId(std::string_view command, Arguments arguments) {
  if (arguments.size() != 1)
    throw Error(ErrorCode::kInvalid, "{} takes one ID, not {}", command, arguments.size());
  return ParseNumber("the ID", arguments[0]);
}

void WriteRecord(RespWriter& writer, const google::protobuf::Message& record) { writer.WriteRecord(record); }

void WriteExportPage(RespWriter& writer, pb::ExportReply& page) {
  FormatExportJson(page);
  writer.WriteRecord(page, {"user_ids", "user_vectors", "neighbor_ids", "neighbor_scores", "item_ids",
                            "item_vectors", "expire_times", "list_lengths", "excluded_user_ids",
                            "excluded_item_ids", "next_cursor", "item_labels", "user_filters"});
}

void WriteStoredItem(RespWriter& writer, pb::InspectReply& reply) {
  if (!reply.is_present()) return writer.WriteNil();
  reply.set_labels(FormatLabelJson(LabelKind::kLabels, reply.labels()));
  writer.WriteRecord(reply, {"vector", "shard", "expire_time_ms", "is_hot", "snapshot", "labels"});
}

void WriteStoredUser(RespWriter& writer, pb::InspectReply& reply) {
  if (!reply.is_present()) return writer.WriteNil();
  reply.set_filter(FormatLabelJson(LabelKind::kFilter, reply.filter()));
  writer.WriteRecord(reply, {"vector", "shard", "list_length", "ball_score", "snapshot", "filter"});
}

pb::RoutingTable RequireRoutingTable(const node::Service& service) {
  pb::RoutingTable table = service.GetRoutingTable();
  if (table.endpoints().empty())
    throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  return table;
}

// Writes two elements: the epoch and the endpoints.
void WriteLiveNodes(RespWriter& writer, const pb::RoutingTable& table) {
  writer.WriteInteger(static_cast<int64_t>(table.epoch()));
  writer.BeginArray(table.endpoints_size());
  for (const std::string& endpoint : table.endpoints()) writer.WriteBulk(endpoint);
}

std::string EncodeOffsets(const std::vector<node::SourceOffset>& offsets) {
  std::string bytes;
  RespWriter writer(bytes, /*is_resp3=*/false);
  for (const auto& [name, offset] : offsets) {
    writer.WriteBulk(name);
    writer.WriteInteger(static_cast<int64_t>(offset));
  }
  bytes.shrink_to_fit();
  return bytes;
}

}  // namespace

template <typename Call, typename Write>
void RespConnection::RunCall(Kind kind, size_t byte_count, Call call, Write write) {
  if (byte_count > 0) byte_count = std::max(byte_count, std::exchange(refused_reply_bytes_, 0));
  StartWithReply(kind, {.reply_bytes = byte_count}, [this, call, write](uint64_t number) {
    SpawnTask(front_end_.runtime, [self = GetSelf(), number, call, write]() -> Task<> {
      auto result = co_await CatchError(call(self->front_end_.service));
      self->CompleteReply(number, [&](RespWriter& writer) {
        result.IsOk() ? write(writer, result.GetValue()) : writer.WriteError(result.GetError());
      });
    });
  });
}

void RespConnection::RunGet(Arguments arguments) {
  LookupFormat format;
  node::LookupRequest request = ParseLookup(arguments, front_end_.service.GetConfig().k, format);
  StartLookup(std::move(request), format);
}

void RespConnection::StartLookup(node::LookupRequest request, LookupFormat format) {
  const uint32_t k = front_end_.service.GetConfig().k;
  request.receive_time = input_time_;
  // A large lookup chooses its snapshot late, so a later lookup beside it could read an older one.
  const bool is_unordered = request.IsLarge() && request.mode != node::LookupRequest::Mode::kExactSnapshot;
  const Kind lookup_kind = is_unordered ? Kind::kLargeLookup : static_cast<Kind>(request.mode);
  const size_t reply_bytes = format.EstimateEncodedBytes(request.EstimateReplyBytes(k));
  const size_t state_bytes = EstimateLookupStateBytes(request);
  // The connection's earlier replies may free the memory that this one needs.
  const bool has_room = charge_.HasRoom(GetMessageBytes(reply_bytes, state_bytes), reply_bytes + state_bytes);
  const Kind kind = has_room ? lookup_kind : Kind::kExclusive;
  const size_t id_bytes = request.user_ids.size() * sizeof(uint64_t);
  const CommandSize size{id_bytes, reply_bytes, state_bytes - id_bytes};
  StartWithReply(kind, size, [this, format, request = std::move(request)](uint64_t number) mutable {
    request.RaiseMinSnapshot(status_snapshot_);
    replies_.back().format = format;
    replies_.back().receive_time = *request.receive_time;
    replies_.back().user_count = request.user_ids.size();
    front_end_.running_user_count += request.user_ids.size();
    ++running_lookup_count_;
    const auto complete = [this, number](Result<node::LookupReply> result) {
      CompleteLookup(number, result);
    };
    if (front_end_.service.StartLookup(request, complete)) RecordSnapshotChoice(number);
  });
}

void RespConnection::CompleteLookup(uint64_t number, Result<node::LookupReply>& result) {
  --running_lookup_count_;
  const PendingReply& reply = replies_[number - first_reply_number_];
  front_end_.running_user_count -= reply.user_count;
  if (IsClosed()) {
    if (running_lookup_count_ == 0) closed_self_.reset();
    return;
  }
  if (answered_lookups_.empty() || answered_lookups_.back().first != reply.receive_time)
    answered_lookups_.emplace_back(reply.receive_time, 0);
  ++answered_lookups_.back().second;
  if (!result.IsOk())
    return CompleteReply(number, [&](RespWriter& writer) { WriteReadError(writer, result.GetError()); });
  front_end_.counters.CountUsers(result.GetValue());
  if (reply.byte_count <= kMaxEncodedLookupBytes)
    return CompleteReply(number,
                         [&](RespWriter& writer) { writer.WriteLookup(result.GetValue(), reply.format); });
  auto write_part = [lists = std::move(result.GetValue()), format = reply.format,
                     part_index = size_t{0}](RespWriter& writer) mutable {
    return writer.WriteLookupPart(lists, format, part_index++);
  };
  CompleteReplyInParts(number, std::move(write_part));
}

void RespConnection::RunSearch(Arguments arguments) {
  LookupFormat format;
  node::SearchRequest request = ParseSearch(arguments, format);
  const size_t result_bytes = request.GetCount(front_end_.service.GetConfig().k) * sizeof(Neighbor);
  const CommandSize size{request.vector.size() + request.excluded_ids.size() + request.filter.size(),
                         format.EstimateEncodedBytes(result_bytes)};
  StartWithReply(Kind::kSearch, size, [this, format, request = std::move(request)](uint64_t number) mutable {
    request.RaiseMinSnapshot(status_snapshot_);
    const auto complete = [self = GetSelf(), number, format](Result<node::LookupReply> result) {
      self->front_end_.counters.search_count += result.IsOk();
      self->CompleteReply(number, [&](RespWriter& writer) {
        result.IsOk() ? writer.WriteSearch(result.GetValue(), format)
                      : self->WriteReadError(writer, result.GetError());
      });
    };
    front_end_.service.StartSearch(std::move(request), complete);
  });
}

void RespConnection::RunChanges(Arguments arguments) {
  const ChangesArguments changes = ParseChanges(arguments);
  RunCall(
      Kind::kChanges, kExpectedChangesBytes,
      [changes](node::Service& service) { return service.GetChanges(changes.snapshot, changes.shard); },
      [changes](RespWriter& writer, const std::string& user_ids) {
        writer.BeginArray(2);
        writer.WriteInteger(static_cast<int64_t>(changes.snapshot));
        writer.WriteIds(user_ids, changes.is_text);
      });
}

void RespConnection::RunOffset(Arguments arguments) {
  if (arguments.size() != 1)
    throw Error(ErrorCode::kInvalid, "KNN.OFFSET takes one source name, not {}", arguments.size());
  RunExclusively(
      [name = std::move(arguments[0])](node::Service& service) { return service.GetOffset(name); },
      [](RespWriter& writer, uint64_t offset) { writer.WriteInteger(static_cast<int64_t>(offset)); });
}

void RespConnection::RunWrite(Arguments arguments) {
  pb::WriteRequest request = ParseWrite(arguments);
  waiting_write_ = write_pipeline_.AddWrite(&request, arrival_.GetArrivalTime(), has_more_input_);
  const CommandSize size{.request_bytes = GetPayloadBytes(request),
                         .state_bytes = waiting_write_->keys.size() * sizeof(uint64_t)};
  auto start = [this, request = std::move(request), origin = CreateOrigin()](uint64_t number) mutable {
    origin.pipelined_write = std::exchange(waiting_write_, nullptr);
    const auto complete = [self = GetSelf(), number,
                           write = origin.pipelined_write](Result<uint64_t> position) {
      const bool needs_retry = !position.IsOk() && position.GetError().GetCode() != ErrorCode::kInvalid &&
                               position.GetError().GetCode() != ErrorCode::kConflict;
      self->FinishPipelinedWrite(*write, needs_retry);
      self->front_end_.counters.write_count += position.IsOk();
      self->CompleteReply(number, [&](RespWriter& writer) {
        position.IsOk() ? writer.WriteInteger(static_cast<int64_t>(position.GetValue()))
                        : writer.WriteError(position.GetError());
      });
    };
    front_end_.service.StartWrite(std::move(request), complete, std::move(origin));
  };
  StartWithReply(Kind::kWrite, size, std::move(start));
}

void RespConnection::RunSnapshot(Arguments arguments) {
  RunExclusively(
      [this, request = ParseSnapshot(arguments), origin = CreateOrigin()](node::Service& service) {
        return slot_.WaitWhileConnected(
            [&](std::stop_token stop) { return service.TakeSnapshot(request, std::move(stop), origin); });
      },
      WriteRecord);
}

void RespConnection::RunRecord(Arguments arguments) {
  RunExclusively(
      [this, request = ParseInfo(arguments)](node::Service& service) {
        return slot_.WaitWhileConnected(
            [&](std::stop_token stop) { return service.GetRecord(request, std::move(stop)); });
      },
      WriteRecord);
}

void RespConnection::RunExport(Arguments arguments) {
  const ExportArguments parsed = ParseExport(arguments);
  if (parsed.shard_request) {
    const auto export_shard = [request = *parsed.shard_request](node::Service& service) {
      return service.ExportShard(request);
    };
    RunCall(Kind::kExclusive, kExpectedExportBytes, export_shard, WriteExportPage);
  } else if (parsed.is_for_offsets) {
    // A refusal may have preceded the last page.
    const CommandSize size{.reply_bytes =
                               std::max(kExpectedExportBytes, 2 * std::exchange(refused_reply_bytes_, 0))};
    StartWithReply(Kind::kExclusive, size,
                   [this, pin = parsed.pin](uint64_t number) { ExportOffsets(pin, number); });
  } else {
    const auto pin_snapshot = [pin = parsed.pin](node::Service& service) -> Task<bool> {
      co_await service.PinSnapshot(pin);
      co_return true;
    };
    RunExclusively(pin_snapshot, [](RespWriter& writer, bool) { writer.WriteStatus("OK"); });
  }
}

// The reply starts with its length, so the encoded pages wait for the last one.
void RespConnection::ExportOffsets(const pb::PinRequest& pin, uint64_t number) {
  SpawnTask(front_end_.runtime, [this, self = GetSelf(), number, pin]() -> Task<> {
    std::deque<std::string> pages;
    size_t source_count = 0;
    size_t byte_count = 0;
    const auto add_page = [&](const std::vector<node::SourceOffset>& offsets) {
      source_count += offsets.size();
      byte_count += pages.emplace_back(EncodeOffsets(offsets)).size();
      if (!ExtendReservation(replies_[number - first_reply_number_], byte_count))
        throw charge_.CreateShortageError();
    };
    if (const auto error = co_await CatchError(front_end_.service.ExportOffsets(pin, add_page)))
      co_return CompleteReply(number, [&](RespWriter& writer) { writer.WriteError(*error); });
    RespWriter(pages.emplace_front(), is_resp3_).BeginArray(2 * source_count);
    CompleteReplyInParts(number, [pages = std::move(pages)](RespWriter& writer) mutable {
      writer.WriteEncodedBytes(pages.front());
      pages.pop_front();
      return !pages.empty();
    });
  });
}

void RespConnection::RunHistory(Arguments arguments) {
  RunExclusively(
      [request = ParseHistory(arguments)](node::Service& service) { return service.GetHistory(request); },
      [](RespWriter& writer, const pb::SnapshotHistory& history) {
        writer.WriteBulk(boost::json::serialize(ConvertToJson(history)));
      });
}

void RespConnection::RunStatus(Arguments arguments) {
  const bool skips_probes = !arguments.empty() && IsKeyword(arguments[0], "NOPROBE");
  RunExclusively(
      [skips_probes](node::Service& service) {
        return skips_probes ? service.GetCoordinatorStatus() : service.GetStatus();
      },
      [this](RespWriter& writer, const pb::ClusterStatus& status) {
        status_snapshot_ = std::max(status_snapshot_, status.snapshot().snapshot());
        writer.WriteBulk(boost::json::serialize(ConvertToJson(status)));
      });
}

void RespConnection::RunNodes(Arguments arguments) {
  if (!arguments.empty() && IsKeyword(arguments[0], "SURVEY")) {
    return RunExclusively([](node::Service& service) { return service.SurveyMembers(); },
                          [](RespWriter& writer, const node::MemberSurvey& survey) {
                            writer.BeginArray(2);
                            writer.WriteInteger(survey.member_count);
                            writer.BeginArray(survey.members.size());
                            for (const node::MemberSurvey::Member& member : survey.members) {
                              writer.BeginArray(4);
                              writer.WriteBulk(member.endpoint);
                              writer.WriteInteger(member.has_coordinator ? 1 : 0);
                              writer.WriteInteger(member.is_fenced ? 1 : 0);
                              writer.WriteInteger(member.snapshot);
                            }
                          });
  }
  const bool with_hash = !arguments.empty() && IsKeyword(arguments[0], "WITHHASH");
  const pb::RoutingTable table = RequireRoutingTable(front_end_.service);
  Reply([&](RespWriter& writer) {
    writer.BeginArray(3 + with_hash);
    WriteLiveNodes(writer, table);
    writer.BeginArray(table.shards_size());
    for (const pb::RoutingTable::Shard& shard : table.shards()) {
      writer.BeginArray(shard.endpoint_indices_size());
      for (const uint32_t index : shard.endpoint_indices()) writer.WriteInteger(index);
    }
    if (with_hash) writer.WriteBulk(GetShardHashName(static_cast<ShardHash>(table.shard_hash())));
  });
}

void RespConnection::RunItem(Arguments arguments) {
  pb::InspectRequest request;
  request.set_item_id(ParseOnlyId("KNN.ITEM", arguments));
  RunExclusively([request](node::Service& service) { return service.InspectId(request); }, WriteStoredItem);
}

void RespConnection::RunUser(Arguments arguments) {
  pb::InspectRequest request;
  request.set_user_id(ParseOnlyId("KNN.USER", arguments));
  RunExclusively([request](node::Service& service) { return service.InspectId(request); }, WriteStoredUser);
}

void RespConnection::RunLoad(Arguments arguments) { RunAction(ParseLoad(arguments)); }

void RespConnection::RunAdmin(Arguments arguments) { RunAction(ParseAdmin(arguments)); }

void RespConnection::RunAction(pb::AdminRequest request) {
  const auto run_action = [request = std::move(request),
                           origin = CreateOrigin()](node::Service& service) -> Task<bool> {
    co_await service.RunAdminAction(request, origin);
    co_return true;
  };
  RunExclusively(run_action, [](RespWriter& writer, bool) { writer.WriteStatus("OK"); });
}

// The clusters of a switch have no passwords of each other. The replies come from this node's memory, and
// tell nothing to a caller who lacks the cluster's random ID.
void RespConnection::RunSwitchQuery(Arguments arguments) {
  const node::Service& service = front_end_.service;
  if (arguments.size() == 2 && IsKeyword(arguments[0], "NODES")) {
    RequireClusterId(arguments[1], service.GetClusterId());
    const pb::RoutingTable table = RequireRoutingTable(service);
    return Reply([&](RespWriter& writer) {
      writer.BeginArray(2);
      WriteLiveNodes(writer, table);
    });
  }
  if (arguments.size() == 2 && IsKeyword(arguments[0], "PORT")) {
    RequireClusterId(arguments[1], service.GetClusterId());
    front_end_.check_read_only_port();
    return ReplyOk();
  }
  if (arguments.size() != 4 || !IsKeyword(arguments[0], "OUTCOME")) {
    throw Error(
        ErrorCode::kInvalid,
        "KNN.SWITCH needs NODES cluster_id, PORT cluster_id, or OUTCOME cluster_id switch_id change_count");
  }
  pb::SwitchSource source;
  source.set_cluster_id(std::move(arguments[1]));
  source.set_switch_id(std::move(arguments[2]));
  source.set_change_count(ParseNumber("change_count", arguments[3]));
  const SwitchOutcome outcome = GetSwitchOutcome(source, service.GetClusterId(), service.GetReadSetting());
  Reply([&](RespWriter& writer) { writer.WriteBulk(GetSwitchOutcomeName(outcome)); });
}

}  // namespace snapknn::server
