// The offset of each SOURCE name, now and as of the cutoffs of the two newest snapshots.
//
// A new offset becomes durable with its log record. Before that record is trimmed, the page of state.sources
// that holds the name must be saved.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coordinator/cluster_state.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class SourceOffsets {
 public:
  // The offsets that a transaction in progress has changed.
  struct Updates {
    std::map<std::string, uint64_t> offsets;
    size_t new_name_count = 0;
  };

  explicit SourceOffsets(ClusterState& state) : state_(state) {}

  // Must precede AddRecord, whose records must come in position order.
  void LoadPages();
  void AddRecord(const pb::LogRecord& record);

  // Throws Error(kConflict) unless the expected offset is the stored one, and Error(kInvalid) for a new name
  // beyond the limit.
  void CheckOffset(const pb::WriteRequest::Source& source, const Updates& updates) const;
  static void AdvanceOffset(const pb::WriteRequest::Source& source, Updates& updates);
  void AppendUpdates(const Updates& updates, pb::LogRecord& record) const;

  // Throws Error(kTryAgain) for an unpublished snapshot, and Error(kGone) for one before the two newest.
  pb::Offsets GetOffsets(const pb::OffsetsRequest& request) const;

  // `name` must be in a record that was added.
  uint64_t GetPageNumber(const std::string& name) const { return sources_.at(name).page_number; }
  void SavePage(Transaction& transaction, uint64_t page_number) const;

 private:
  struct Location {
    uint64_t page_number;
    pb::StoredSource* source;  // Points into pages_.
  };

  uint64_t GetOffset(const std::string& name) const;
  pb::StoredSource& FindOrAddSource(const std::string& name);

  ClusterState& state_;
  std::map<uint64_t, pb::SourcePage> pages_;  // state.sources, plus the log.
  absl::flat_hash_map<std::string, Location> sources_;
};

}  // namespace snapknn::coordinator
