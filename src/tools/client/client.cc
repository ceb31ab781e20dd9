#include "tools/client/client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "protocol/cluster_config.h"
#include "protocol/label_json.h"
#include "tools/client/channel.h"

namespace snapknn::client {
namespace {

// The arguments of a command. Strings are borrowed; numbers and JSON are formatted and owned.
class Command {
 public:
  explicit Command(std::string_view name) : arguments_{name} {}

  template <typename... Values>
  Command& AddArguments(const Values&... values) {
    (arguments_.push_back(ConvertArgument(values)), ...);
    return *this;
  }

  void AddText(std::string text) { arguments_.push_back(texts_.emplace_back(std::move(text))); }

  const std::vector<std::string_view>& GetArguments() const { return arguments_; }

 private:
  std::string_view ConvertArgument(std::string_view text) { return text; }
  template <typename Number>
    requires std::is_arithmetic_v<Number>
  std::string_view ConvertArgument(Number number) {
    return texts_.emplace_back(fmt::format("{}", number));
  }

  std::vector<std::string_view> arguments_;
  std::deque<std::string> texts_;
};

// Integers from 2^53 on arrive as decimal strings.
template <typename Integer>
Integer ConvertInteger(RespReply& reply) {
  Integer value = 0;
  if (reply.type == RespReply::Type::kString && absl::SimpleAtoi(reply.text, &value)) return value;
  return reply.GetInteger();
}

// Fills a message of integers and blobs from a flat array of field names and values. Ignores other names.
template <typename Message>
Message ConvertRecord(RespReply reply) {
  using Field = google::protobuf::FieldDescriptor;
  Message message;
  const google::protobuf::Reflection* const reflection = Message::GetReflection();
  std::vector<RespReply>& elements = reply.GetElements();
  for (size_t index = 0; index + 1 < elements.size(); index += 2) {
    const Field* const field = Message::GetDescriptor()->FindFieldByName(elements[index].GetString());
    if (field == nullptr) continue;
    RespReply& value = elements[index + 1];
    if (field->cpp_type() == Field::CPPTYPE_STRING) {
      reflection->SetString(&message, field, std::move(value.GetString()));
    } else if (field->cpp_type() == Field::CPPTYPE_INT64) {
      reflection->SetInt64(&message, field, ConvertInteger<int64_t>(value));
    } else {
      reflection->SetUInt64(&message, field, ConvertInteger<uint64_t>(value));
    }
  }
  return message;
}

std::optional<UserList> ConvertEntry(RespReply& entry) {
  if (entry.type == RespReply::Type::kNil) return std::nullopt;
  std::vector<RespReply>& blobs = entry.GetElements(2);
  return UserList{CopyArray<uint64_t>(blobs[0].GetString()), CopyArray<double>(blobs[1].GetString())};
}

template <typename Message>
Message ParseJsonReply(std::string_view command, const std::string& json) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  Message message;
  const auto result = google::protobuf::util::JsonStringToMessage(json, &message, options);
  if (!result.ok()) throw Error(ErrorCode::kInvalid, "cannot parse {}: {}", command, result.ToString());
  return message;
}

pb::ClusterStatus ParseStatus(const std::string& json) {
  return ParseJsonReply<pb::ClusterStatus>("KNN.STATUS", json);
}

// Returns a number that changes while a join or a replan advances, or 0 if none runs or no node answers.
uint64_t CountCompletedWork(ClientChannel& channel) {
  uint64_t completed_count = 0;
  try {
    const pb::ClusterStatus status =
        ParseStatus(channel.RunCommand({"KNN.STATUS", "NOPROBE"}, {.retry_timeout = 0ms}).GetString());
    for (const pb::ClusterStatus::Progress& progress : status.progress()) {
      // A cluster that is full still processes the removals of other clients.
      if (progress.task() != "load") completed_count += progress.completed_count();
    }
  } catch (const Error&) {
    return 0;
  }
  return completed_count;
}

pb::SnapshotRecord WaitForRecord(ClientChannel& channel, const Command& command) {
  while (true) {
    RespReply reply = channel.RunCommand(command.GetArguments(), {.returns_unpublished = true});
    if (!ParseUnpublishedNumber(reply)) return ConvertRecord<pb::SnapshotRecord>(std::move(reply));
    std::this_thread::sleep_for(50ms);
  }
}

NeighborLists RequestLists(ClientChannel& channel, std::span<const uint64_t> user_ids,
                           std::optional<uint64_t> snapshot, uint32_t count) {
  Command command("KNN.GET");
  if (snapshot) command.AddArguments("SNAPSHOT", *snapshot);
  if (count > 0) command.AddArguments("COUNT", count);
  command.AddArguments("WITHSCORES", "USERS");
  for (const uint64_t user_id : user_ids) command.AddArguments(user_id);

  RespReply reply = channel.RunCommand(command.GetArguments());
  NeighborLists result{.snapshot = ConvertInteger<uint64_t>(reply.GetElements(2)[0])};
  for (RespReply& entry : reply.elements[1].GetElements(user_ids.size())) {
    result.lists.push_back(ConvertEntry(entry));
  }
  return result;
}

NeighborLists RequestListsInBatches(ClientChannel& channel, std::span<const uint64_t> user_ids,
                                    std::optional<uint64_t> snapshot, uint32_t count) {
  const size_t max_list_bytes =
      (count > 0 ? std::min(count, kMaxK) : kMaxK) * (sizeof(uint64_t) + sizeof(double));
  const size_t batch_size = std::min(kMaxLookupUsers, kMaxLookupReplyBytes / max_list_bytes);
  const auto get_batch = [&](size_t start) {
    return user_ids.subspan(start, std::min(batch_size, user_ids.size() - start));
  };
  NeighborLists result = RequestLists(channel, get_batch(0), snapshot, count);
  for (size_t start = batch_size; start < user_ids.size(); start += batch_size) {
    NeighborLists batch = RequestLists(channel, get_batch(start), result.snapshot, count);
    std::ranges::move(batch.lists, std::back_inserter(result.lists));
  }
  return result;
}

}  // namespace

std::string CreateToken() {
  thread_local std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

Client::Client(ClientOptions options) : channel_(std::make_unique<ClientChannel>(std::move(options))) {}
Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

void Client::SetRequestTimeout(std::chrono::milliseconds timeout) { channel_->SetRequestTimeout(timeout); }

void Client::CheckEndpoints() { channel_->CheckEndpoints(); }

uint64_t Client::SendWrite(const pb::WriteRequest& request) {
  const std::string token = request.has_token() ? request.token() : CreateToken();
  Command command("KNN.WRITE");
  command.AddArguments("FORMAT", "BLOB", "REQUEST", token);
  if (!request.item_ids().empty()) {
    command.AddArguments("ITEMS", request.item_ids(), request.item_vectors());
    if (request.has_expire_times()) command.AddArguments("EXPIREAT", request.expire_times());
    if (!request.item_labels().empty())
      command.AddArguments("LABELS").AddText(
          FormatColumnJson(LabelKind::kLabels, GetItemLabels(request), request.item_ids()));
  }
  if (!request.expired_item_ids().empty()) command.AddArguments("EXPIRE", request.expired_item_ids());
  if (!request.user_ids().empty()) command.AddArguments("USERS", request.user_ids(), request.user_vectors());
  if (!request.deleted_user_ids().empty()) command.AddArguments("DELUSERS", request.deleted_user_ids());
  if (!request.excluded_user_ids().empty()) {
    command.AddArguments("EXCLUDE", request.excluded_user_ids(), request.excluded_item_ids());
  }
  if (!request.updated_item_ids().empty()) {
    command.AddArguments("UPDATEITEMS", request.updated_item_ids(), request.updated_item_vectors());
  }
  if (const std::string& ids = request.relabeled_item_ids(); !ids.empty())
    command.AddArguments("RELABEL", ids)
        .AddText(FormatColumnJson(LabelKind::kLabels, GetRelabeledLabels(request), ids));
  if (const std::string& ids = request.filtered_user_ids(); !ids.empty())
    command.AddArguments("FILTERS", ids)
        .AddText(FormatColumnJson(LabelKind::kFilter, GetUserFilters(request), ids));
  if (request.has_source()) {
    const pb::WriteRequest::Source& source = request.source();
    command.AddArguments("SOURCE", source.name(), source.expected_offset(), source.next_offset());
  }
  if (const std::string& model = channel_->GetOptions().model; !model.empty())
    command.AddArguments("MODEL", model);
  if (request.is_initial_load()) command.AddArguments("INITIALLOAD");
  if (const std::optional<pb::WriteRequest::Load>& load = channel_->GetOptions().load) {
    command.AddArguments("LOAD", load->run_id());
    if (load->restore_stage() != pb::WriteRequest::Load::NONE)
      command.AddArguments(pb::WriteRequest::Load::RestoreStage_Name(load->restore_stage()));
  }
  for (uint64_t completed_count = 0;;) {
    try {
      return channel_->RunCommand(command.GetArguments()).GetInteger();
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kBusy || !channel_->GetOptions().waits_for_join) throw;
      const uint64_t previous_count = std::exchange(completed_count, CountCompletedWork(*channel_));
      if (completed_count == 0 || completed_count == previous_count) throw;
    }
  }
}

void Client::StartLoad(const pb::AdminRequest::StartLoad& request) {
  Command command("KNN.LOAD");
  command.AddArguments(request.run_id(), request.known_run_count());
  for (const uint64_t key : request.keys()) command.AddArguments(key);
  channel_->RunCommand(command.GetArguments());
}

RequestLimits Client::GetRequestLimits() {
  if (std::chrono::steady_clock::now() < request_limits_expiry_) return request_limits_;
  const pb::ClusterStatus status = GetStatus();
  request_limits_ = {};
  if (status.paced_item_count() > 0) request_limits_.item_count = status.paced_item_count();
  if (status.paced_user_count() > 0) request_limits_.user_count = status.paced_user_count();
  request_limits_expiry_ = std::chrono::steady_clock::now() + 500ms;
  return request_limits_;
}

NeighborLists Client::GetLists(std::span<const uint64_t> user_ids, std::optional<uint64_t> snapshot,
                               uint32_t count) {
  const auto deadline = std::chrono::steady_clock::now() + channel_->GetOptions().retry_timeout;
  while (true) {
    try {
      return RequestListsInBatches(*channel_, user_ids, snapshot, count);
    } catch (const Error& error) {
      // Newer snapshots have replaced the one that the first batch chose.
      if (error.GetCode() != ErrorCode::kGone || snapshot || std::chrono::steady_clock::now() >= deadline)
        throw;
    }
  }
}

SearchResult Client::SearchItems(const SearchQuery& query) {
  Command command("KNN.SEARCH");
  if (query.min_snapshot) command.AddArguments("MINSNAPSHOT", *query.min_snapshot);
  if (query.count > 0) command.AddArguments("COUNT", query.count);
  command.AddArguments("WITHSCORES", "FORMAT", "BLOB");
  if (query.after) command.AddArguments("AFTER", query.after->score, query.after->item_id);
  if (!query.excluded_item_ids.empty()) command.AddArguments("EXCLUDE", ViewBytes(query.excluded_item_ids));
  if (!query.filter.empty())
    command.AddArguments("FILTER").AddText(FormatLabelJson(LabelKind::kFilter, query.filter));
  if (!query.vector.empty()) command.AddArguments("VECTOR", ViewBytes(query.vector));
  if (const std::string& model = channel_->GetOptions().model; !model.empty())
    command.AddArguments("MODEL", model);
  if (query.user_id) command.AddArguments("USER", *query.user_id);
  if (query.item_id) command.AddArguments("ITEM", *query.item_id);
  RespReply reply = channel_->RunCommand(command.GetArguments());
  return {ConvertInteger<uint64_t>(reply.GetElements(2)[0]), ConvertEntry(reply.elements[1])};
}

std::vector<uint64_t> Client::GetChangedUsers(uint64_t snapshot, uint32_t shard) {
  Command command("KNN.CHANGES");
  command.AddArguments("SNAPSHOT", snapshot, "SHARD", shard);
  return CopyArray<uint64_t>(channel_->RunCommand(command.GetArguments()).GetElements(2)[1].GetString());
}

uint64_t Client::GetOffset(std::string_view source_name) {
  return channel_->RunCommand({"KNN.OFFSET", source_name}).GetInteger();
}

pb::SnapshotRecord Client::TakeSnapshot(const pb::SnapshotRequest& request) {
  Command command("KNN.SNAPSHOT");
  if (request.has_cutoff_time_ms()) command.AddArguments("TIME", request.cutoff_time_ms());
  if (request.is_unix_time()) command.AddArguments("NOREPLAY");
  if (request.keeps_replay_time()) command.AddArguments("KEEPTIME");
  command.AddArguments("TIMEOUT", channel_->GetWaitTimeoutMs());
  RespReply reply = channel_->RunCommand(command.GetArguments(), {.returns_unpublished = true});
  if (const std::optional<uint64_t> snapshot = ParseUnpublishedNumber(reply))
    return WaitForRecord(*channel_, Command("KNN.INFO").AddArguments("SNAPSHOT", *snapshot));
  return ConvertRecord<pb::SnapshotRecord>(std::move(reply));
}

uint64_t Client::RequestSnapshot(std::chrono::milliseconds timeout) {
  Command command("KNN.SNAPSHOT");
  command.AddArguments("KEEPTIME", "TIMEOUT",
                       std::clamp<int64_t>(timeout.count(), 1, channel_->GetWaitTimeoutMs()));
  RespReply reply = channel_->RunCommand(command.GetArguments(), {.returns_unpublished = true});
  if (const std::optional<uint64_t> snapshot = ParseUnpublishedNumber(reply)) return *snapshot;
  return ConvertRecord<pb::SnapshotRecord>(std::move(reply)).snapshot();
}

pb::SnapshotRecord Client::GetRecord(const pb::RecordRequest& request) {
  Command command("KNN.INFO");
  if (request.has_position()) {
    command.AddArguments("POSITION", request.position(), "TIMEOUT", channel_->GetWaitTimeoutMs());
    return WaitForRecord(*channel_, command);
  }
  if (request.has_snapshot()) command.AddArguments("SNAPSHOT", request.snapshot());
  return ConvertRecord<pb::SnapshotRecord>(channel_->RunCommand(command.GetArguments()));
}

pb::SnapshotHistory Client::GetHistory(const pb::HistoryRequest& request) {
  const std::string count = std::to_string(request.count());
  const std::string before_snapshot = std::to_string(request.before_snapshot());
  std::vector<std::string_view> command{"KNN.HISTORY", "COUNT", count};
  if (request.has_before_snapshot()) command.insert(command.end(), {"BEFORE", before_snapshot});
  if (request.lists_only_late()) command.emplace_back("LATE");
  return ParseJsonReply<pb::SnapshotHistory>("KNN.HISTORY", channel_->RunCommand(command).GetString());
}

std::string Client::GetStatusJson(bool probes_members) {
  std::vector<std::string_view> command{"KNN.STATUS"};
  if (!probes_members) command.emplace_back("NOPROBE");
  return std::move(channel_->RunCommand(command).GetString());
}

pb::ClusterStatus Client::GetStatus(bool probes_members) {
  return ParseStatus(GetStatusJson(probes_members));
}

pb::RoutingTable Client::GetRoutingTable() {
  RespReply reply = channel_->RunCommand({"KNN.NODES", "WITHHASH"});
  std::vector<RespReply>& parts = reply.GetElements(4);
  pb::RoutingTable table;
  table.set_epoch(ConvertInteger<uint64_t>(parts[0]));
  table.set_shard_hash(static_cast<uint32_t>(ParseShardHash(parts[3].GetString())));
  for (RespReply& endpoint : parts[1].GetElements()) table.add_endpoints(endpoint.GetString());
  for (RespReply& owners : parts[2].GetElements()) {
    pb::RoutingTable::Shard* const shard = table.add_shards();
    for (const RespReply& owner : owners.GetElements()) shard->add_endpoint_indices(owner.GetInteger());
  }
  return table;
}

void Client::PinSnapshot(const pb::PinRequest& request) {
  Command command("KNN.EXPORT");
  command.AddArguments("SNAPSHOT", request.snapshot(), "LEASE", request.lease());
  if (request.releases()) command.AddArguments("RELEASE");
  channel_->RunCommand(command.GetArguments());
}

pb::ExportReply Client::ExportShard(const pb::ExportRequest& request) {
  Command command("KNN.EXPORT");
  command.AddArguments("SNAPSHOT", request.snapshot(), "LEASE", request.lease(), "SHARD", request.shard(),
                       "CURSOR", request.cursor());
  if (request.with_users()) command.AddArguments("USERS");
  if (request.with_lists()) command.AddArguments("LISTS");
  if (request.with_items()) command.AddArguments("ITEMS");
  if (request.with_labels()) command.AddArguments("WITHLABELS");
  auto page = ConvertRecord<pb::ExportReply>(
      channel_->RunCommand(command.GetArguments(), {.doubles_request_timeout = true}));
  ParseExportJson(page);
  return page;
}

SourceOffsets Client::ExportOffsets(const pb::PinRequest& pin) {
  Command command("KNN.EXPORT");
  command.AddArguments("SNAPSHOT", pin.snapshot(), "LEASE", pin.lease(), "OFFSETS");
  RespReply reply = channel_->RunCommand(command.GetArguments());
  std::vector<RespReply>& elements = reply.GetElements();
  SourceOffsets offsets;
  for (size_t index = 0; index + 1 < elements.size(); index += 2) {
    offsets[elements[index].GetString()] = elements[index + 1].GetInteger();
  }
  return offsets;
}

void Client::RunAdminAction(const pb::AdminRequest& request) {
  Command command("KNN.ADMIN");
  if (request.has_drain_node()) command.AddArguments("DRAIN", request.drain_node());
  if (request.drain_copy_count() > 0) command.AddArguments("COPIES", request.drain_copy_count());
  if (request.has_undrain_node()) command.AddArguments("UNDRAIN", request.undrain_node());
  if (request.has_replan()) command.AddArguments("REPLAN");
  if (request.has_finalize_upgrade()) command.AddArguments("FINALIZE");
  if (request.has_snapshot_interval_ms())
    command.AddArguments("SET", "SNAPSHOT-INTERVAL", request.snapshot_interval_ms());
  if (request.has_reads()) {
    command.AddArguments("SET", "READS", pb::ReadSetting::Mode_Name(request.reads().mode()));
    if (!request.reads().destinations().empty())
      command.AddText(absl::StrJoin(request.reads().destinations(), ","));
    if (request.forces_reads()) command.AddArguments("FORCE");
  }
  if (request.has_switch_step()) {
    std::string json;
    SNAPKNN_CHECK(google::protobuf::util::MessageToJsonString(request.switch_step(), &json).ok());
    command.AddArguments("SWITCH").AddText(std::move(json));
  }
  if (request.has_advance()) {
    const pb::AdminRequest::Advance& advance = request.advance();
    command.AddArguments("ADVANCE", "POSITION", advance.position(), "SNAPSHOT", advance.snapshot(), "TIME",
                         advance.cutoff_time_ms());
  }
  channel_->RunCommand(command.GetArguments());
}

pb::RoutingTable Client::GetLiveNodes(const std::string& cluster_id) {
  RespReply reply = channel_->RunCommand({"KNN.SWITCH", "NODES", cluster_id});
  pb::RoutingTable table;
  table.set_epoch(ConvertInteger<uint64_t>(reply.GetElements(2)[0]));
  for (RespReply& endpoint : reply.elements[1].GetElements()) table.add_endpoints(endpoint.GetString());
  return table;
}

SwitchOutcome Client::GetSwitchOutcome(const pb::SwitchSource& source) {
  Command command("KNN.SWITCH");
  command.AddArguments("OUTCOME", source.cluster_id(), source.switch_id(), source.change_count());
  return ParseSwitchOutcome(channel_->RunCommand(command.GetArguments()).GetString());
}

ClientOptions RotateEndpoints(ClientOptions options, size_t index) {
  std::vector<std::string>& endpoints = options.endpoints;
  if (!endpoints.empty()) std::ranges::rotate(endpoints, endpoints.begin() + index % endpoints.size());
  return options;
}

std::vector<Client> CreateClients(const ClientOptions& options, size_t client_count) {
  std::vector<Client> clients;
  for (size_t index = 0; index < client_count; ++index) clients.emplace_back(RotateEndpoints(options, index));
  return clients;
}

void RequireModel(const ClientOptions& options, const pb::ClusterStatus& cluster) {
  const auto model = options.model.empty() ? std::nullopt : std::optional(options.model);
  if (const auto error = FindModelError("--model", model, cluster.model())) throw Error(*error);
}

}  // namespace snapknn::client
