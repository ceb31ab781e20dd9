// The data model of the API, computed by brute force. It shares no code with the engine.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/api.pb.h"
#include "protocol/cluster_config.h"

namespace snapknn::simulation {

constexpr int64_t kNeverExpires = -1;

struct NeighborList {
  std::vector<uint64_t> ids;
  std::vector<double> scores;

  friend bool operator==(const NeighborList&, const NeighborList&) = default;
};

struct Query {
  std::vector<float> vector;
  size_t count = 0;
  std::vector<uint64_t> excluded_ids;
  std::optional<std::pair<double, uint64_t>> after;  // Only the items after this score and ID qualify.
  std::vector<std::string> filters = {};             // An item must pass all of these encoded filters.
};

class Reference {
 public:
  struct Item {
    std::vector<float> vector;
    std::optional<int64_t> expire_time_ms;  // Unset until a snapshot starts the item's window.
    bool is_in_snapshot = false;
    std::string labels = {};  // Encoded.
  };

  struct User {
    std::vector<float> vector;
    std::vector<uint64_t> excluded_ids;  // The oldest exclusion is first.
    std::string filter = {};             // Encoded.
  };

  struct ItemChanges {
    uint64_t inserted_count = 0;
    uint64_t removed_count = 0;
  };

  explicit Reference(const ClusterConfig& config) : config_(config) {}

  void ApplyWrite(const pb::WriteRequest& request);
  // Returns the net changes since the previous call.
  ItemChanges ApplyCutoff(int64_t cutoff_time_ms, int64_t window_start_ms);

  const std::map<uint64_t, Item>& GetItems() const { return items_; }
  const std::map<uint64_t, User>& GetUsers() const { return users_; }
  const std::map<std::string, uint64_t>& GetOffsets() const { return offsets_; }
  NeighborList ComputeList(const Query& query) const;

 private:
  void ExcludeItem(uint64_t user_id, uint64_t item_id);
  double ComputeScore(const std::vector<float>& user, const std::vector<float>& item) const;

  ClusterConfig config_;
  std::map<uint64_t, Item> items_;
  std::map<uint64_t, User> users_;
  std::map<std::string, uint64_t> offsets_;
  uint64_t snapshot_item_count_ = 0;
};

}  // namespace snapknn::simulation
