#include "simulation/history.h"

#include <fmt/ranges.h>

#include "base/hash.h"

namespace snapknn::simulation {
namespace {

using Mode = node::LookupRequest::Mode;

void RequireEqual(std::string_view name, uint64_t actual, uint64_t expected) {
  RequireThat(actual == expected, "{} is {}, expected {}", name, actual, expected);
}

}  // namespace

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
      CheckList(reference, request.user_ids[index], request.count == 0 ? scenario_.config.k : request.count,
                answer.entries[index], request.with_scores);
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

void History::RecordExport(const pb::ExportRequest& request, uint32_t shard_count, pb::ExportReply reply) {
  knowledge_.snapshot = std::max(knowledge_.snapshot, request.snapshot());
  AddObservation(request.snapshot(),
                 [=, this, reply = std::move(reply)](const Reference& reference, const pb::SnapshotRecord&) {
                   CheckExport(reference, request, shard_count, reply);
                 });
}

void History::RecordInspection(uint64_t snapshot, const pb::InspectRequest& request, pb::InspectReply reply) {
  AddObservation(
      snapshot, [request, reply = std::move(reply)](const Reference& reference, const pb::SnapshotRecord&) {
        std::vector<float> expected;
        if (request.has_user_id()) {
          if (reference.GetUsers().contains(request.user_id()))
            expected = reference.GetUsers().at(request.user_id());
        } else if (reference.GetItems().contains(request.item_id())) {
          const Reference::Item& item = reference.GetItems().at(request.item_id());
          expected = item.vector;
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

void History::CheckList(const Reference& reference, uint64_t user_id, size_t count,
                        const node::LookupEntry& entry, bool has_scores) const {
  const bool is_uncertain = uncertain_users_.contains(user_id);
  const auto& users = is_uncertain ? uncertain_users_ : reference.GetUsers();
  RequireThat(is_uncertain || entry.is_present == users.contains(user_id), "user {} is wrongly {}", user_id,
              entry.is_present ? "present" : "absent");
  if (!entry.is_present) return;
  const NeighborList expected = reference.ComputeList(users.at(user_id), count);
  if (entry.ids == ViewBytes(expected.ids) && (!has_scores || entry.scores == ViewBytes(expected.scores)))
    return;
  throw Violation("user {} of {} has items {} with scores {}, expected {} with scores {}", user_id,
                  reference.GetUsers().size(), CopyArray<uint64_t>(entry.ids),
                  CopyArray<double>(entry.scores), expected.ids, expected.scores);
}

void History::CheckExport(const Reference& reference, const pb::ExportRequest& request, uint32_t shard_count,
                          const pb::ExportReply& reply) const {
  const auto get_row = [](std::string_view rows, size_t row, size_t row_bytes) {
    return std::string(rows.substr(std::min(row * row_bytes, rows.size()), row_bytes));
  };
  const auto check_ids = [&](std::string_view name, std::vector<uint64_t> ids, const auto& all_rows) {
    std::erase_if(ids, [&](uint64_t id) { return uncertain_users_.contains(id) && name == "users"; });
    std::ranges::sort(ids);
    std::vector<uint64_t> expected;
    for (const auto& [id, row] : all_rows) {
      if (GetShardIndex(id, shard_count) == request.shard()) expected.push_back(id);
    }
    RequireThat(ids == expected, "shard {} exports {} {}, expected {}", request.shard(), name, ids, expected);
  };
  const size_t vector_bytes = scenario_.config.space.dimension * sizeof(float);
  const size_t list_bytes =
      std::min<size_t>(scenario_.config.k, reference.GetItems().size()) * sizeof(uint64_t);

  const std::vector<uint64_t> user_ids = CopyArray<uint64_t>(reply.user_ids());
  if (request.with_users() || request.with_lists()) check_ids("users", user_ids, reference.GetUsers());
  for (size_t row = 0; row < user_ids.size(); ++row) {
    const uint64_t id = user_ids[row];
    const std::vector<float>& vector =
        (uncertain_users_.contains(id) ? uncertain_users_ : reference.GetUsers()).at(id);
    RequireThat(
        !request.with_users() || get_row(reply.user_vectors(), row, vector_bytes) == ViewBytes(vector),
        "user {} is exported with another vector", id);
    if (!request.with_lists()) continue;
    CheckList(reference, id, scenario_.config.k,
              {true, get_row(reply.neighbor_ids(), row, list_bytes),
               get_row(reply.neighbor_scores(), row, list_bytes)},
              true);
  }

  if (!request.with_items()) return;
  const std::vector<uint64_t> item_ids = CopyArray<uint64_t>(reply.item_ids());
  check_ids("items", item_ids, reference.GetItems());
  RequireEqual("the size of the exported expire times", reply.expire_times().size(), reply.item_ids().size());
  for (size_t row = 0; row < item_ids.size(); ++row) {
    const Reference::Item& item = reference.GetItems().at(item_ids[row]);
    RequireThat(get_row(reply.item_vectors(), row, vector_bytes) == ViewBytes(item.vector),
                "item {} is exported with another vector", item_ids[row]);
    RequireEqual("an exported expire time", LoadValue<int64_t>(reply.expire_times(), row),
                 *item.expire_time_ms);
  }
}

void History::CheckRecord(const Reference& reference, const Reference::ItemChanges& changes,
                          const pb::SnapshotRecord& record) const {
  RequireEqual("item_count", record.item_count(), reference.GetItems().size());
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
  Reference reference(scenario_.config);
  auto next_write = writes_.begin();
  for (const auto& [snapshot, record] : records_) {
    for (; next_write != writes_.end() && next_write->first <= record.cutoff_position(); ++next_write) {
      reference.ApplyWrite(next_write->second);
    }
    std::string subject = "the record";
    try {
      CheckRecord(reference, reference.ApplyCutoff(record.cutoff_time_ms()), record);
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
