// Answers the requests that read a shard's vectors. Each function needs exclusive access to the shard, and
// may wait for the disk.
#pragma once

#include "engine/shard/shard.h"
#include "protocol/api.pb.h"
#include "protocol/search.pb.h"

namespace snapknn::engine {

// Describes an ID after `round`, the newest committed round of the primary `shard`.
pb::InspectReply InspectShard(const Shard& shard, const pb::InspectRequest& request, Metric metric,
                              uint64_t round);

// Returns a user or an item of the newest snapshot, which `published_round` has published. See
// pb::SearchSubjectsRequest for `max_exclusion_bytes`.
pb::SearchSubjectsReply::Subject ReadSearchSubject(const Shard& shard,
                                                   const pb::SearchSubjectsRequest::Subject& subject,
                                                   uint64_t published_round, size_t max_exclusion_bytes);

}  // namespace snapknn::engine
