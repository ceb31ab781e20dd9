// Lets standby owners verify their images against the partitions of the owners.
#pragma once

#include "engine/steps/step_context.h"

namespace snapknn::engine {

// Sends the digests of one node's partitions to their standby owners, during one epoch. A round sends those
// of the state before it: the first round all of them, and a later one those that have changed.
class OwnerDigestSender {
 public:
  OwnerDigestSender() = default;
  OwnerDigestSender(const rpc::Topology& topology, rpc::NodeId self);

  // Records the digests of the committed round. No item may be staged.
  void RecordDigests(absl::FunctionRef<RowDigest(uint32_t region, uint32_t shard)> get_digest);
  // Sends those that have changed since the previous call.
  void SendDigests(StepContext& context);

 private:
  struct Partition {
    uint32_t region;
    uint32_t shard;
    rpc::NodeId standby_owner;
    RowDigest digest = {};
    std::optional<RowDigest> sent_digest = {};
  };

  std::vector<Partition> partitions_;
};

}  // namespace snapknn::engine
