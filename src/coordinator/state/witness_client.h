// Records each of the coordinator's commits in the memory of a few live nodes before anyone learns of it.
// With their reports, a majority of the metadata members can recover without the others
// (docs/internals/metadata.md).
#pragma once

#include <set>

#include "metadata/commit_witness.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

// Makes this process the witness that placements list under `incarnation`.
void ServeWitness(rpc::Rpc& rpc, metadata::CommitWitness& witness, uint64_t incarnation);

// Returns the live processes of `placement`, and how many of them a proof needs.
metadata::WitnessSet CreateWitnessSet(const pb::Placement& placement);

// Returns how many witnesses must record a commit so that every quorum of `set` includes one of them.
size_t GetRecordCount(const metadata::WitnessSet& set);

// Calls must not overlap. They return false if too few witnesses have answered within `timeout`.
class WitnessClient {
 public:
  WitnessClient(Runtime& runtime, rpc::Rpc& rpc) : runtime_(runtime), rpc_(rpc) {}

  // `placement` is the one after the commit.
  Task<bool> RecordCommit(metadata::CommitReceipt receipt, const pb::Placement& placement, Duration timeout);

  // Must succeed before `next` is committed. Otherwise the witnesses of `current` would not know that others
  // may have seen later commits.
  Task<bool> AnnouncePlacement(const pb::Placement& current, const pb::Placement& next, Duration timeout);

  // Asks a few other live nodes of `placement` to store `revision`, and waits until one has it on its disk.
  // After a failure, the next call asks the next few.
  Task<bool> PersistRevision(const pb::Revision& revision, const pb::Placement& placement, Duration timeout);

 private:
  Task<bool> SendRecord(std::vector<const pb::Member*> witnesses, size_t required_count, Duration timeout);

  Runtime& runtime_;
  rpc::Rpc& rpc_;
  metadata::CommitRecord record_;
  std::set<uint64_t> preferred_ids_;  // The witnesses that answered first last time.
  size_t first_revision_peer_index_ = 0;
};

}  // namespace snapknn::coordinator
