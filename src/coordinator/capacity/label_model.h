// Bounds the labels and filters that writes will store. Every rule that converts rows into bytes takes them
// from here (journal/design/label-admission.md).
#pragma once

#include "coordinator/state/backlog.h"
#include "protocol/step.pb.h"

namespace snapknn::coordinator {

struct LabelBytes {
  double labels = 0;  // These two are the encoded sizes.
  double filters = 0;
  double memory = 0;  // Of all nodes.
};

// Returns the most bytes of stored labels that `updated_item_count` rows of UPDATEITEMS store again.
double ComputeMaxKeptLabelBytes(const pb::Head& head, uint64_t updated_item_count);
// Returns what the writes of `backlog` add. Each row counts at least as the mean of the stored ones.
LabelBytes EstimateAddedLabelBytes(const pb::Head& head, const Backlog& backlog);
// Stores the bounds that a round has reported in `counters`.
void SetLabelBounds(pb::Head& head, const pb::Counters& counters);

// Returns how much the memory of the stored filters changes once each ball has `ball_copies` copies, on
// `holder_count` nodes. A node stores a filter once, for the user's shard and its ball together.
double EstimateBallFilterGrowth(const pb::SnapshotRecord& totals, double ball_copies, double holder_count);

}  // namespace snapknn::coordinator
