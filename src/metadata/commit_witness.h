// A node's memory of the newest metadata commit, and the proof that the members build from such memories.
//
// Nothing here is stored on disk, because a disk may be old. A restarted node is a new witness.
#pragma once

#include <optional>
#include <set>

#include "metadata/witness.pb.h"

namespace snapknn::metadata {

class CommitWitness {
 public:
  // `id` is the incarnation of this process, as the placement lists it.
  void SetId(uint64_t id) { report_.set_witness_id(id); }
  // The ID is that of the head, and 0 until the node has joined a cluster.
  void SetClusterId(uint64_t cluster_id) { directory_cluster_id_ = cluster_id_ = cluster_id; }
  uint64_t GetClusterId() const { return cluster_id_; }
  // The same ID as the node's data directory has it, which is known before the metadata answers.
  void SetDirectoryClusterId(uint64_t cluster_id) { directory_cluster_id_ = cluster_id; }
  uint64_t GetDirectoryClusterId() const { return directory_cluster_id_; }

  // Throws Error(kTryAgain) if the request is for another process, or its term is below the promised one.
  void RecordCommit(const RecordCommitRequest& request);

  uint64_t GetPromisedTerm() const { return report_.promise().term(); }

  // Returns an empty report to the members of another cluster, and promises them nothing.
  const WitnessReport& AnswerQuery(const WitnessQuery& query);

 private:
  WitnessReport report_;
  uint64_t cluster_id_ = 0;
  uint64_t directory_cluster_id_ = 0;
};

bool IsSameQuery(const WitnessQuery& left, const WitnessQuery& right);

// Collects the answers to one query.
class WitnessTally {
 public:
  explicit WitnessTally(WitnessQuery query) : query_(std::move(query)) {}

  const WitnessQuery& GetQuery() const { return query_; }
  void AddReport(const WitnessReport& report);

  // Carry the reports from one member's tally to another's. A summary for a different query is ignored.
  WitnessSummary CreateSummary() const;
  void AddSummary(const WitnessSummary& summary);

  // Returns the highest term that a witness has promised to another query, or 0. The query must exceed it.
  uint64_t GetConflictingTerm() const { return conflicting_term_; }

  // Once enough witnesses have answered, returns a commit after which none was or will be acknowledged in a
  // term below the query's.
  std::optional<CommitReceipt> FindLastCommit() const;

 private:
  WitnessQuery query_;
  std::set<uint64_t> witness_ids_;
  CommitRecord newest_record_;
  uint64_t conflicting_term_ = 0;
};

}  // namespace snapknn::metadata
