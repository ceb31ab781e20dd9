// The data model of the API, computed by brute force. It shares no code with the engine.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/api.pb.h"
#include "protocol/cluster_config.h"

namespace snapknn::simulation {

constexpr int64_t kNeverExpires = -1;

struct NeighborList {
  std::vector<uint64_t> ids;
  std::vector<double> scores;
};

class Reference {
 public:
  struct Item {
    std::vector<float> vector;
    std::optional<int64_t> expire_time_ms;  // Unset until a snapshot starts the item's window.
    bool is_in_snapshot = false;
  };

  struct ItemChanges {
    uint64_t inserted_count = 0;
    uint64_t removed_count = 0;
  };

  explicit Reference(const ClusterConfig& config) : config_(config) {}

  void ApplyWrite(const pb::WriteRequest& request);
  // Returns the net changes since the previous call.
  ItemChanges ApplyCutoff(int64_t cutoff_time_ms);

  const std::map<uint64_t, Item>& GetItems() const { return items_; }
  const std::map<uint64_t, std::vector<float>>& GetUsers() const { return users_; }
  NeighborList ComputeList(const std::vector<float>& user, size_t count) const;

 private:
  double ComputeScore(const std::vector<float>& user, const std::vector<float>& item) const;

  ClusterConfig config_;
  std::map<uint64_t, Item> items_;
  std::map<uint64_t, std::vector<float>> users_;
  uint64_t snapshot_item_count_ = 0;
};

}  // namespace snapknn::simulation
