// A node's part of erasure: it finds the stored vectors of deleted users, and copies segments without them.
#pragma once

#include "protocol/write.pb.h"
#include "storage/segment_client.h"

namespace snapknn::engine {

// Serves kFindErasableVectors and kEraseVectors. It works on segments only, and touches no shard in memory.
class VectorEraser {
 public:
  VectorEraser(Runtime& runtime, rpc::Rpc& rpc, storage::SegmentClient& segments, uint32_t dimension);

 private:
  Task<pb::ErasableVectors> FindErasableVectors(pb::FindErasableRequest request);
  Task<pb::StoredSegment> EraseVectors(pb::EraseVectorsRequest request);

  Runtime& runtime_;
  storage::SegmentClient& segments_;
  const uint32_t dimension_;
};

}  // namespace snapknn::engine
