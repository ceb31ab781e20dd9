// The contents of the workload's writes.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "protocol/api.pb.h"
#include "simulation/label_generator.h"
#include "simulation/scenario.h"

namespace snapknn::simulation {

// Returns the ID with this index. Index 0 gives 0 and index 1 gives 2^64 - 1.
uint64_t ConvertIndexToId(uint64_t index);

// Requests have no token. `time_ms` is the present on the clock that sets the cutoff times.
class WriteGenerator {
 public:
  WriteGenerator(Random& random, const Scenario& scenario);

  // Returns a share of the initial users and items, an ordinary mix of changes, or a part of a storm.
  pb::WriteRequest DrawWrite(int64_t time_ms);
  // Returns a write that only inserts or replaces up to `item_count` items.
  pb::WriteRequest DrawItems(int64_t time_ms, size_t item_count);
  // Returns a write of one user whose ID no other write has.
  pb::WriteRequest DrawNewUser();
  // Returns a write of every user that DrawWrite may use.
  pb::WriteRequest DrawAllUsers();
  // Gives each user a vector, an excluded item ID and any filter, whose bytes occur in no other write.
  pb::WriteRequest DrawUniqueUsers(std::span<const uint64_t> user_ids);
  // Returns a request that is invalid in one row, and would change some lists if its other rows were applied.
  pb::WriteRequest DrawInvalidWrite();
  // Returns a write that removes every user and item so far.
  pb::WriteRequest CreateFullDeletion() const;

  std::vector<float> DrawVector();
  // Returns an encoded filter, which is empty in a scenario without labels.
  std::string DrawFilter() { return labels_ ? labels_->DrawFilter() : std::string(); }
  // These two return an ID that DrawWrite may use.
  uint64_t DrawUserId() { return DrawId(scenario_.user_id_count); }
  uint64_t DrawItemId() { return DrawId(next_burst_index_); }
  std::string DrawSourceName() { return random_.DrawBool() ? "clips" : "takedowns"; }

  // Returns the IDs of DrawWrite and DrawNewUser so far, and some that neither has used.
  std::vector<uint64_t> GetUserIds() const;

 private:
  using VectorsById = std::map<uint64_t, std::vector<float>>;

  uint64_t DrawId(size_t id_count);
  // Returns up to `count` distinct IDs with an index below `id_count`, and adds them to `used_ids`.
  std::vector<uint64_t> DrawIds(size_t count, size_t id_count, std::set<uint64_t>& used_ids);
  // Some of the IDs keep their vector in `previous_vectors`, or move very little. Updates that map.
  std::string DrawVectors(const std::vector<uint64_t>& ids, VectorsById& previous_vectors);
  void AddItems(pb::WriteRequest& request, const std::vector<uint64_t>& ids, int64_t time_ms);
  void AddUsers(pb::WriteRequest& request, const std::vector<uint64_t>& ids);
  void AddExclusions(pb::WriteRequest& request);
  void AddFilters(pb::WriteRequest& request);
  pb::WriteRequest DrawMixedWrite(int64_t time_ms, size_t item_count, size_t user_count);
  void ScheduleBurst(int64_t time_ms);

  Random& random_;
  const Scenario& scenario_;
  std::vector<std::vector<float>> topics_;
  std::vector<float> previous_vector_;
  VectorsById item_vectors_;
  VectorsById user_vectors_;
  int remaining_load_count_;
  size_t new_user_count_ = 0;
  size_t next_burst_index_;
  std::optional<LabelGenerator> labels_;
  std::multimap<int64_t, pb::WriteRequest> scheduled_writes_;  // By time.
};

}  // namespace snapknn::simulation
