#include "simulation/history.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/hash.h"
#include "protocol/label_column.h"

namespace snapknn::simulation {
namespace {

using Mode = node::LookupRequest::Mode;

// docs/manual/guarantees.md allows a window to start 500 ms, plus the delay of a heartbeat, before its write
// was sent.
constexpr int64_t kWindowToleranceMs = 1000;

void RequireEqual(std::string_view name, uint64_t actual, uint64_t expected) {
  RequireThat(actual == expected, "{} is {}, expected {}", name, actual, expected);
}

void CheckList(std::string_view subject, const NeighborList& expected, const node::LookupEntry& entry,
               bool has_scores) {
  if (entry.ids == ViewBytes(expected.ids) && (!has_scores || entry.scores == ViewBytes(expected.scores)))
    return;
  throw Violation("{} has items {} with scores {}, expected {} with scores {}", subject,
                  CopyArray<uint64_t>(entry.ids), CopyArray<double>(entry.scores), expected.ids,
                  expected.scores);
}

void CheckPresence(std::string_view subject, bool is_expected, const node::LookupEntry& entry) {
  RequireThat(entry.is_present == is_expected, "{} is wrongly {}", subject,
              entry.is_present ? "present" : "absent");
}

void CheckExportedExclusions(const Reference& reference, const pb::ExportReply& reply) {
  RequireEqual("the size of the excluded item IDs", reply.excluded_item_ids().size(),
               reply.excluded_user_ids().size());
  std::map<uint64_t, std::vector<uint64_t>> actual;
  size_t row = 0;
  for (const uint64_t user_id : CopyArray<uint64_t>(reply.excluded_user_ids()))
    actual[user_id].push_back(LoadValue<uint64_t>(reply.excluded_item_ids(), row++));
  std::map<uint64_t, std::vector<uint64_t>> expected;
  for (const uint64_t user_id : CopyArray<uint64_t>(reply.user_ids())) {
    const auto user = reference.GetUsers().find(user_id);
    if (user != reference.GetUsers().end() && !user->second.excluded_ids.empty())
      expected[user_id] = user->second.excluded_ids;
  }
  RequireThat(actual == expected, "the exported exclusions are {}, expected {}", actual, expected);
}

}  // namespace

Knowledge History::GetKnowledge() const {
  Knowledge knowledge = knowledge_;
  knowledge.unix_time_ms = scheduler_.GetUnixTimeMs();
  return knowledge;
}

void History::RecordWrite(const pb::WriteRequest& request, uint64_t position, const Knowledge& before,
                          const CallOrder* order) {
  if (request.has_token()) {
    const auto [original, is_new] = token_positions_.emplace(request.token(), position);
    RequireThat(original->second == position, "token '{}' has positions {} and {}", request.token(),
                original->second, position);
    if (!is_new) return;
  }
  RequireThat(position > std::max(before.acknowledged_position, before.cutoff_position),
              "a write has position {}, but was sent after the acknowledgment of {} and the cutoff at {}",
              position, before.acknowledged_position, before.cutoff_position);
  RequireThat(position < uint64_t{1} << 53, "position {} is not below 2^53", position);
  RequireThat(writes_.emplace(position, request).second, "two writes have position {}", position);
  if (request.has_source()) offsets_.RecordAcknowledgment(request.source());
  send_times_[position] = before.unix_time_ms;
  acknowledgment_times_[position] = scheduler_.GetUnixTimeMs();
  knowledge_.acknowledged_position = std::max(knowledge_.acknowledged_position, position);
  if (!order) return;
  for (const auto& [start_index, other_position] : ordered_positions_[order->incarnation]) {
    RequireThat((start_index < order->start_index) == (other_position < position),
                "positions {} and {} contradict the order of the calls to one node", other_position,
                position);
  }
  ordered_positions_[order->incarnation][order->start_index] = position;
}

void History::RecordUncertainWrite(const pb::WriteRequest& request) {
  uncertain_users_[LoadValue<uint64_t>(request.user_ids())] = CopyArray<float>(request.user_vectors());
}

void History::RecordSnapshot(const pb::SnapshotRecord& record) {
  const pb::SnapshotRecord& first = records_.emplace(record.snapshot(), record).first->second;
  RequireThat(first.SerializeAsString() == record.SerializeAsString(),
              "one snapshot has two records: [{}] and [{}]", first.ShortDebugString(),
              record.ShortDebugString());
  RequireThat(record.cutoff_time_ms() <= scheduler_.GetUnixTimeMs(),
              "snapshot {} has a cutoff {} ms in the future", record.snapshot(),
              record.cutoff_time_ms() - scheduler_.GetUnixTimeMs());
  // Only a wrong clock can start a window in the future.
  const int64_t max_start_ms = scenario_.has_explicit_cutoff_times ? record.cutoff_time_ms()
                               : scenario_.faults.contains(Fault::kWrongWallClock)
                                   ? INT64_MAX
                                   : scheduler_.GetUnixTimeMs();
  RequireThat(record.window_start_ms() >= record.cutoff_time_ms() && record.window_start_ms() <= max_start_ms,
              "snapshot {} has window_start_ms {}, expected {} to {}", record.snapshot(),
              record.window_start_ms(), record.cutoff_time_ms(), max_start_ms);
  knowledge_.snapshot = std::max(knowledge_.snapshot, record.snapshot());
  knowledge_.cutoff_position = std::max(knowledge_.cutoff_position, record.cutoff_position());
}

void History::RecordReportedSnapshot(const CallOrder& order, uint64_t snapshot) {
  CheckLookupOrder({Mode::kExactSnapshot, order, snapshot});
}

void History::RecordFirstSnapshot(uint64_t position, const pb::SnapshotRecord& record) {
  RecordSnapshot(record);
  RequireThat(record.cutoff_position() >= position, "snapshot {} does not contain position {}",
              record.snapshot(), position);
  AddObservation(record.snapshot() - 1, [position](const Reference&, const pb::SnapshotRecord& previous) {
    RequireThat(previous.cutoff_position() < position, "it already contains position {}", position);
  });
}

void History::RecordLookup(const node::LookupRequest& request, const Knowledge& before,
                           Reply<node::LookupReply> reply) {
  if (!reply.result.IsOk()) {
    const Error& error = reply.result.GetError();
    if (error.GetCode() == ErrorCode::kGone && request.mode == Mode::kExactSnapshot) {
      // The two newest snapshots are readable, so GONE reports a snapshot.
      knowledge_.snapshot = std::max(knowledge_.snapshot, request.snapshot + 2);
      return;
    }
    // FenceWorkload checks when that is right.
    if (error.GetCode() == ErrorCode::kMoved && scenario_.has_read_fences &&
        request.mode != Mode::kExactSnapshot)
      return;
    RequireThat(error.GetCode() == ErrorCode::kTryAgain || error.GetCode() == ErrorCode::kUnreachable,
                "a lookup fails with {}: {}", GetErrorCodeName(error.GetCode()), error.what());
    return;
  }
  node::LookupReply& answer = reply.result.GetValue();
  const uint64_t snapshot = answer.snapshot;
  if (request.mode == Mode::kExactSnapshot) {
    RequireEqual("the snapshot of a SNAPSHOT lookup", snapshot, request.snapshot);
  } else {
    const uint64_t minimum = request.mode == Mode::kLatest ? before.snapshot : request.snapshot;
    RequireThat(snapshot >= minimum, "a lookup in mode {} returns snapshot {}, expected at least {}",
                static_cast<int>(request.mode), snapshot, minimum);
  }
  CheckLookupOrder({request.mode, reply.order, snapshot});
  RequireEqual("the entry count of a lookup", answer.entries.size(), request.user_ids.size());
  knowledge_.snapshot = std::max(knowledge_.snapshot, snapshot);
  AddObservation(snapshot, [this, request, answer = std::move(answer)](const Reference& reference,
                                                                       const pb::SnapshotRecord& record) {
    RequireEqual("cutoff_time_ms of a lookup", answer.cutoff_time_ms, record.cutoff_time_ms());
    for (size_t index = 0; index < answer.entries.size(); ++index) {
      CheckUserList(reference, request.user_ids[index],
                    {.count = request.count == 0 ? scenario_.config.k : request.count}, answer.entries[index],
                    request.with_scores);
    }
  });
}

void History::CheckLookupOrder(const OrderedLookup& lookup) {
  const auto check_pair = [](const OrderedLookup& first, const OrderedLookup& second) {
    if (second.mode == Mode::kExactSnapshot) return;
    const uint64_t first_index = first.mode == second.mode ? first.order.start_index : first.order.end_index;
    RequireThat(first_index > second.order.start_index || first.snapshot <= second.snapshot,
                "a node reports snapshot {}, and then answers a lookup from snapshot {}", first.snapshot,
                second.snapshot);
  };
  std::vector<OrderedLookup>& others = ordered_lookups_[lookup.order.incarnation];
  for (const OrderedLookup& other : others) {
    check_pair(other, lookup);
    check_pair(lookup, other);
  }
  others.push_back(lookup);
}

void History::RecordSearch(const node::SearchRequest& request, const Knowledge& before,
                           node::LookupReply reply) {
  const uint64_t snapshot = reply.snapshot;
  const uint64_t minimum = request.min_snapshot.value_or(before.snapshot);
  RequireThat(snapshot >= minimum, "a search returns snapshot {}, expected at least {}", snapshot, minimum);
  RequireEqual("the entry count of a search", reply.entries.size(), 1);
  knowledge_.snapshot = std::max(knowledge_.snapshot, snapshot);
  AddObservation(snapshot, [this, request, reply = std::move(reply)](const Reference& reference,
                                                                     const pb::SnapshotRecord& record) {
    RequireEqual("cutoff_time_ms of a search", reply.cutoff_time_ms, record.cutoff_time_ms());
    CheckSearch(reference, request, reply.entries.front());
  });
}

void History::RecordExportedOffsets(uint64_t snapshot, std::map<std::string, uint64_t> offsets) {
  AddObservation(snapshot,
                 [offsets = std::move(offsets)](const Reference& reference, const pb::SnapshotRecord&) {
                   RequireThat(offsets == reference.GetOffsets(), "the exported offsets are {}, expected {}",
                               offsets, reference.GetOffsets());
                 });
}

// The first observation saves the lists of the previous snapshot for the second one.
void History::RecordChanges(uint64_t snapshot, uint32_t shard, const ShardMap& shard_map,
                            std::vector<uint64_t> user_ids) {
  knowledge_.snapshot = std::max(knowledge_.snapshot, snapshot);
  std::ranges::sort(user_ids);
  const auto previous_lists = std::make_shared<std::optional<std::map<uint64_t, NeighborList>>>();
  AddObservation(snapshot - 1, [=, this](const Reference& reference, const pb::SnapshotRecord&) {
    *previous_lists = ComputeShardLists(reference, shard, shard_map);
  });
  AddObservation(snapshot, [=, this](const Reference& reference, const pb::SnapshotRecord&) {
    if (!*previous_lists) return;  // A record can be missing after a metadata rollback.
    std::map<uint64_t, NeighborList> differences = **previous_lists;
    for (const auto& [user_id, list] : ComputeShardLists(reference, shard, shard_map)) {
      const auto [previous, is_new] = differences.emplace(user_id, list);
      if (!is_new && previous->second == list) differences.erase(previous);
    }
    std::vector<uint64_t> actual = user_ids;
    std::erase_if(actual, [this](uint64_t user_id) { return uncertain_users_.contains(user_id); });
    const auto keys = std::views::keys(differences);
    const std::vector<uint64_t> expected(keys.begin(), keys.end());
    RequireThat(actual == expected, "the changed users of shard {} are {}, expected {}", shard, actual,
                expected);
  });
}

void History::RecordExport(const pb::ExportRequest& request, const ShardMap& shard_map,
                           pb::ExportReply reply) {
  knowledge_.snapshot = std::max(knowledge_.snapshot, request.snapshot());
  AddObservation(request.snapshot(),
                 [=, this, reply = std::move(reply)](const Reference& reference, const pb::SnapshotRecord&) {
                   CheckExport(reference, request, shard_map, reply);
                 });
}

void History::RecordInspection(uint64_t snapshot, const pb::InspectRequest& request, pb::InspectReply reply) {
  AddObservation(snapshot, [request, reply = std::move(reply)](const Reference& reference,
                                                               const pb::SnapshotRecord&) {
    std::vector<float> expected;
    if (request.has_user_id()) {
      if (reference.GetUsers().contains(request.user_id())) {
        const Reference::User& user = reference.GetUsers().at(request.user_id());
        expected = user.vector;
        RequireThat(reply.filter() == user.filter, "user {} is inspected with another filter",
                    request.user_id());
      }
    } else if (reference.GetItems().contains(request.item_id())) {
      const Reference::Item& item = reference.GetItems().at(request.item_id());
      expected = item.vector;
      RequireThat(reply.labels() == item.labels, "item {} is inspected with other labels", request.item_id());
      RequireEqual("expire_time_ms of an inspected item", reply.expire_time_ms(), *item.expire_time_ms);
    }
    RequireThat(reply.is_present() == !expected.empty() && reply.vector() == ViewBytes(expected),
                "inspecting [{}] gives {}, expected {}", request.ShortDebugString(),
                CopyArray<float>(reply.vector()), expected);
  });
}

void History::AddObservation(uint64_t snapshot,
                             std::function<void(const Reference&, const pb::SnapshotRecord&)> check) {
  observations_.emplace(snapshot, Observation{scheduler_.GetTime(), std::move(check)});
}

void History::CheckUserList(const Reference& reference, uint64_t user_id, Query query,
                            const node::LookupEntry& entry, bool has_scores) const {
  const std::string subject = fmt::format("user {} of {}", user_id, reference.GetUsers().size());
  const bool is_uncertain = uncertain_users_.contains(user_id);
  if (!is_uncertain) CheckPresence(subject, reference.GetUsers().contains(user_id), entry);
  if (!entry.is_present) return;
  const Reference::User user =
      is_uncertain ? Reference::User{uncertain_users_.at(user_id)} : reference.GetUsers().at(user_id);
  query.vector = user.vector;
  query.filters.push_back(user.filter);
  query.excluded_ids.insert(query.excluded_ids.end(), user.excluded_ids.begin(), user.excluded_ids.end());
  CheckList(fmt::format("{} with {} exclusions", subject, user.excluded_ids.size()),
            reference.ComputeList(query), entry, has_scores);
}

std::map<uint64_t, NeighborList> History::ComputeShardLists(const Reference& reference, uint32_t shard,
                                                            const ShardMap& shard_map) const {
  std::map<uint64_t, NeighborList> lists;
  for (const auto& [user_id, user] : reference.GetUsers()) {
    if (shard_map.GetShard(user_id) == shard)
      lists[user_id] =
          reference.ComputeList({user.vector, scenario_.config.k, user.excluded_ids, {}, {user.filter}});
  }
  return lists;
}

void History::CheckSearch(const Reference& reference, const node::SearchRequest& request,
                          const node::LookupEntry& entry) const {
  Query query{CopyArray<float>(request.vector), request.count == 0 ? scenario_.config.k : request.count,
              CopyArray<uint64_t>(request.excluded_ids)};
  if (request.after) query.after = {request.after->score, request.after->item_id};
  query.filters.push_back(request.filter);
  const uint64_t id = request.subject_id;
  try {
    if (request.subject == node::SearchRequest::Subject::kUser)
      return CheckUserList(reference, id, std::move(query), entry, request.with_scores);
    if (request.subject == node::SearchRequest::Subject::kItem) {
      CheckPresence(fmt::format("item {}", id), reference.GetItems().contains(id), entry);
      if (!entry.is_present) return;
      query.vector = reference.GetItems().at(id).vector;
      query.excluded_ids.push_back(id);
    }
    CheckPresence("the entry", true, entry);
    CheckList("the entry", reference.ComputeList(query), entry, request.with_scores);
  } catch (const Violation& violation) {
    throw Violation("in a search, {}", violation.what());
  }
}

void History::CheckExport(const Reference& reference, const pb::ExportRequest& request,
                          const ShardMap& shard_map, const pb::ExportReply& reply) const {
  const auto get_row = [](std::string_view rows, size_t row, size_t row_bytes) {
    return std::string(rows.substr(std::min(row * row_bytes, rows.size()), row_bytes));
  };
  const auto check_ids = [&](std::string_view name, std::vector<uint64_t> ids, const auto& all_rows) {
    std::erase_if(ids, [&](uint64_t id) { return uncertain_users_.contains(id) && name == "users"; });
    std::ranges::sort(ids);
    std::vector<uint64_t> expected;
    for (const auto& [id, row] : all_rows) {
      if (shard_map.GetShard(id) == request.shard()) expected.push_back(id);
    }
    RequireThat(ids == expected, "shard {} exports {} {}, expected {}", request.shard(), name, ids, expected);
  };
  const size_t vector_bytes = scenario_.config.space.dimension * sizeof(float);

  const std::vector<uint64_t> user_ids = CopyArray<uint64_t>(reply.user_ids());
  if (request.with_users() || request.with_lists()) check_ids("users", user_ids, reference.GetUsers());
  if (request.with_users()) CheckExportedExclusions(reference, reply);
  size_t list_offset = 0;
  for (size_t row = 0; row < user_ids.size(); ++row) {
    const uint64_t id = user_ids[row];
    const std::vector<float>& vector =
        uncertain_users_.contains(id) ? uncertain_users_.at(id) : reference.GetUsers().at(id).vector;
    RequireThat(
        !request.with_users() || get_row(reply.user_vectors(), row, vector_bytes) == ViewBytes(vector),
        "user {} is exported with another vector", id);
    RequireThat(!request.with_users() ||
                    GetUserFilters(reply).GetRow(row) ==
                        (uncertain_users_.contains(id) ? "" : reference.GetUsers().at(id).filter),
                "user {} is exported with another filter", id);
    if (!request.with_lists()) continue;
    const size_t list_bytes = sizeof(uint64_t) * LoadValue<uint32_t>(reply.list_lengths(), row);
    const node::LookupEntry entry{true, reply.neighbor_ids().substr(list_offset, list_bytes),
                                  reply.neighbor_scores().substr(list_offset, list_bytes)};
    CheckUserList(reference, id, {.count = scenario_.config.k}, entry, true);
    list_offset += entry.ids.size();
  }
  RequireEqual("the size of the exported lists", reply.neighbor_ids().size(), list_offset);

  if (!request.with_items()) return;
  const std::vector<uint64_t> item_ids = CopyArray<uint64_t>(reply.item_ids());
  check_ids("items", item_ids, reference.GetItems());
  RequireEqual("the size of the exported expire times", reply.expire_times().size(), reply.item_ids().size());
  for (size_t row = 0; row < item_ids.size(); ++row) {
    const Reference::Item& item = reference.GetItems().at(item_ids[row]);
    RequireThat(get_row(reply.item_vectors(), row, vector_bytes) == ViewBytes(item.vector),
                "item {} is exported with another vector", item_ids[row]);
    RequireThat(GetItemLabels(reply).GetRow(row) == item.labels, "item {} is exported with other labels",
                item_ids[row]);
    RequireEqual("an exported expire time", LoadValue<int64_t>(reply.expire_times(), row),
                 *item.expire_time_ms);
  }
}

void History::CheckWindow(uint64_t position, const pb::SnapshotRecord& record) const {
  const pb::WriteRequest& write = writes_.at(position);
  if (scenario_.config.window == 0ms || scenario_.has_explicit_cutoff_times || write.item_ids().empty() ||
      write.has_expire_times())
    return;
  const int64_t lead_ms = send_times_.at(position) - record.window_start_ms();
  RequireThat(lead_ms <= kWindowToleranceMs,
              "snapshot {} starts the window of position {} at {} ms before that write was sent",
              record.snapshot(), position, lead_ms);
}

void History::CheckRecord(const Reference& reference, const Reference::ItemChanges& changes,
                          const pb::SnapshotRecord& record) const {
  RequireEqual("item_count", record.item_count(), reference.GetItems().size());
  uint64_t label_bytes = 0;
  for (const auto& [id, item] : reference.GetItems()) label_bytes += item.labels.size();
  RequireEqual("label_bytes", record.label_bytes(), label_bytes);
  uint64_t filter_bytes = 0;
  for (const auto& [id, user] : reference.GetUsers()) filter_bytes += user.filter.size();
  RequireEqual("filter_bytes", record.filter_bytes(), filter_bytes);
  const size_t user_count = reference.GetUsers().size();
  RequireThat(
      record.user_count() >= user_count && record.user_count() <= user_count + uncertain_users_.size(),
      "user_count is {}, expected {} and up to {} uncertain users", record.user_count(), user_count,
      uncertain_users_.size());
  if (record.snapshot() == 0) {
    RequireThat(record.cutoff_position() == 0 && record.cutoff_time_ms() == 0, "a cutoff is not 0");
    return;
  }
  for (auto write = acknowledgment_times_.upper_bound(record.cutoff_position());
       write != acknowledgment_times_.end(); ++write) {
    RequireThat(write->second >= record.cutoff_time_ms(),
                "position {} is missing, but was acknowledged {} ms before the cutoff time", write->first,
                record.cutoff_time_ms() - write->second);
  }
  if (!HasRecord(record.snapshot() - 1)) return;
  const pb::SnapshotRecord& previous = records_.at(record.snapshot() - 1);
  RequireThat(record.cutoff_position() >= previous.cutoff_position() &&
                  record.cutoff_time_ms() >= previous.cutoff_time_ms(),
              "a cutoff has decreased");
  RequireEqual("inserted_item_count", record.inserted_item_count(), changes.inserted_count);
  RequireEqual("removed_item_count", record.removed_item_count(), changes.removed_count);
}

void History::CheckContents() const {
  offsets_.CheckWrites(writes_);
  Reference reference(scenario_.config);
  auto next_write = writes_.begin();
  for (const auto& [snapshot, record] : records_) {
    for (; next_write != writes_.end() && next_write->first <= record.cutoff_position(); ++next_write) {
      reference.ApplyWrite(next_write->second);
      CheckWindow(next_write->first, record);
    }
    std::string subject = "the record";
    try {
      CheckRecord(reference, reference.ApplyCutoff(record.cutoff_time_ms(), record.window_start_ms()),
                  record);
      for (auto [entry, end] = observations_.equal_range(snapshot); entry != end; ++entry) {
        subject = fmt::format("the reply at {:.6f} s", ConvertToSeconds(entry->second.time));
        entry->second.check(reference, record);
      }
    } catch (const Violation& violation) {
      throw Violation("snapshot {}, {}: {}", snapshot, subject, violation.what());
    }
  }
}

}  // namespace snapknn::simulation
