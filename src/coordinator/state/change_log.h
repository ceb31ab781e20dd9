// The metadata of KNN.CHANGES: which segments list the users that each recent snapshot changed.
#pragma once

#include "coordinator/state/cluster_state.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

void AddIdTableUse(pb::IdTableUse& total, const pb::IdTableUse& part);

// A view of state.changes, without state of its own.
class ChangeLog {
 public:
  explicit ChangeLog(const ClusterState& state) : state_(state) {}

  // Returns the oldest snapshot whose ID tables the changes of `snapshot` may use. A result above `snapshot`
  // also forbids new tables.
  uint64_t GetMinTableSnapshot(uint64_t snapshot, Duration erase_timeout) const;

  // Adds the changes of the snapshot that `transaction` publishes. The transaction must have adopted the
  // segments, each of which has one section per shard that it lists, with the shard as its key.
  void AddSnapshot(Transaction& transaction, uint64_t snapshot, pb::RoundRecord segments,
                   const pb::IdTableUse& id_table_use);

  // If no user of the shard changed, the location has no segment, or one without that section. Throws
  // Error(kTryAgain) for an unpublished snapshot, and Error(kGone) if its changes are not retained.
  pb::SegmentLocation LocateChanges(const pb::ChangesRequest& request) const;

  // Deletes the changes that are older than kRetentionPeriod, unless newer ones may need their ID tables.
  void TrimChanges(Transaction& transaction);

 private:
  const ClusterState& state_;
};

}  // namespace snapknn::coordinator
