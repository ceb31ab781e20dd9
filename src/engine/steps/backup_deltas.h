// Keeps a shard's backup equal to its primary, with the deltas that the primary also stores.
#pragma once

#include "engine/steps/node_round.h"

namespace snapknn::engine {

// Does nothing if `shard` has no backup, and omits the user deltas if they have a reader.
void SendBackupDeltas(StepContext& context, uint32_t shard, const ShardDeltas& deltas);

// Edits the users of the backups, as part of the open round.
void ApplyUserDeltas(StepContext& context, Shards& shards);
// Edits the exclusions of the standbys in the same way. Returns their item changes by shard, which the commit
// must apply in order. A backup that is no standby yet ignores its deltas.
std::map<uint32_t, std::vector<ItemChanges>> StageItemDeltas(StepContext& context, Shards& shards);

}  // namespace snapknn::engine
