// The offset of each SOURCE name, now and as of the cutoffs of the two newest snapshots.
//
// A new offset becomes durable with its log record. Before that record is trimmed, the page of state.sources
// that holds the name must be saved. Each source is held once, serialized, which takes about 70 bytes beside
// its name.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "coordinator/state/cluster_state.h"
#include "protocol/write.pb.h"
#include "row_store/id_table.h"

namespace snapknn::coordinator {

class SourceOffsets {
 public:
  // The offsets that a transaction in progress has changed.
  struct Updates {
    std::map<std::string, uint64_t> offsets;
    size_t new_name_count = 0;
  };

  explicit SourceOffsets(const ClusterState& state) : state_(state) {}

  // Must precede AddRecord, whose records must come in position order.
  void LoadPages();
  void AddRecord(const pb::LogRecord& record);

  bool HasSources(const Updates& updates) const { return end_index_ > 0 || !updates.offsets.empty(); }

  // Throws Error(kConflict) unless the expected offset is the stored one, and Error(kInvalid) for a new name
  // beyond the limit.
  void CheckOffset(const pb::WriteRequest::Source& source, const Updates& updates) const;
  static void AdvanceOffset(const pb::WriteRequest::Source& source, Updates& updates);
  void AppendUpdates(const Updates& updates, pb::LogRecord& record) const;

  // Throws Error(kTryAgain) for an unpublished snapshot, and Error(kGone) for one before the two newest.
  pb::Offsets GetOffsets(const pb::OffsetsRequest& request);

  // `name` must be in a record that was added.
  uint64_t GetPageNumber(const std::string& name) const;
  void SavePage(Transaction& transaction, uint64_t page_number);

 private:
  // A source's index is its page number times the page size, plus its position in the page.
  using SourceIndex = uint32_t;

  // Returns null if no source has `index`.
  const std::string* FindEncodedSource(SourceIndex index) const;
  pb::StoredSource ReadSource(SourceIndex index) const;
  std::optional<SourceIndex> FindSource(const std::string& name) const;
  void IndexSource(const std::string& name, SourceIndex index);
  uint64_t GetOffset(const std::string& name) const;
  // Returns each source's offset as of `snapshot`, by its index. The result is valid until the next call.
  const std::vector<uint64_t>& CaptureOffsets(uint64_t snapshot, bool is_first_page);

  const ClusterState& state_;
  row_store::IdTable indices_;  // By the hash of the name.
  SourceIndex end_index_ = 0;
  // The sources that the log has changed since their page was saved.
  absl::btree_map<SourceIndex, std::string> unsaved_sources_;
  // The offsets of the snapshots that were exported last, since new snapshots may follow between two pages.
  std::deque<std::pair<uint64_t, std::vector<uint64_t>>> captured_offsets_;
};

}  // namespace snapknn::coordinator
