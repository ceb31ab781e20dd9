#include "coordinator/state/delta_index.h"

namespace snapknn::coordinator {

void DeltaIndex::AddRound(uint64_t round, const pb::RoundRecord& record) {
  for (int index = 0; index < record.deltas_size(); ++index) {
    for (const uint32_t shard : record.deltas(index).shards()) {
      if (shard >= keys_by_shard_.size()) keys_by_shard_.resize(shard + 1);
      keys_by_shard_[shard].insert(keys_by_shard_[shard].end(), EncodeKey({round, index}));
    }
  }
}

void DeltaIndex::RemoveRound(uint64_t round, const pb::RoundRecord& record) {
  for (int index = 0; index < record.deltas_size(); ++index) {
    for (const uint32_t shard : record.deltas(index).shards())
      keys_by_shard_[shard].erase(EncodeKey({round, index}));
  }
}

}  // namespace snapknn::coordinator
