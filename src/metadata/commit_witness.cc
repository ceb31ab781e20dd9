#include "metadata/commit_witness.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"

namespace snapknn::metadata {
namespace {

void KeepNewerRecord(CommitRecord& kept, const CommitRecord& candidate) {
  const auto get_order = [](const CommitRecord& record) {
    return std::tuple(record.receipt().term(), record.receipt().head_position(), record.receipt().revision(),
                      record.index());
  };
  if (get_order(kept) < get_order(candidate)) kept = candidate;
}

}  // namespace

void CommitWitness::RecordCommit(const RecordCommitRequest& request) {
  if (request.witness_id() != report_.witness_id()) {
    throw Error(ErrorCode::kTryAgain, "the process of witness {:x} has ended", request.witness_id());
  }
  if (const uint64_t term = request.record().receipt().term(); term < report_.promise().term()) {
    throw Error(ErrorCode::kTryAgain, "the commit has term {}, but the metadata members recover at term {}",
                term, report_.promise().term());
  }
  KeepNewerRecord(*report_.mutable_newest_record(), request.record());
}

const WitnessReport& CommitWitness::AnswerQuery(const WitnessQuery& query) {
  if (query.cluster_id() != 0 && query.cluster_id() != cluster_id_) return WitnessReport::default_instance();
  if (query.term() > report_.promise().term()) *report_.mutable_promise() = query;
  return report_;
}

bool IsSameQuery(const WitnessQuery& left, const WitnessQuery& right) {
  return left.term() == right.term() && left.session_id() == right.session_id();
}

void WitnessTally::AddReport(const WitnessReport& report) {
  const WitnessQuery& promise = report.promise();
  if (IsSameQuery(promise, query_)) {
    witness_ids_.insert(report.witness_id());
    KeepNewerRecord(newest_record_, report.newest_record());
  } else if (promise.term() >= query_.term()) {
    conflicting_term_ = std::max(conflicting_term_, promise.term());
  }
}

WitnessSummary WitnessTally::CreateSummary() const {
  WitnessSummary summary;
  *summary.mutable_query() = query_;
  summary.mutable_witness_ids()->Assign(witness_ids_.begin(), witness_ids_.end());
  *summary.mutable_newest_record() = newest_record_;
  summary.set_conflicting_term(conflicting_term_);
  return summary;
}

void WitnessTally::AddSummary(const WitnessSummary& summary) {
  if (!IsSameQuery(summary.query(), query_)) return;
  witness_ids_.insert(summary.witness_ids().begin(), summary.witness_ids().end());
  KeepNewerRecord(newest_record_, summary.newest_record());
  conflicting_term_ = std::max(conflicting_term_, summary.conflicting_term());
}

std::optional<CommitReceipt> WitnessTally::FindLastCommit() const {
  const auto has_quorum = [&](const WitnessSet& set) {
    return std::ranges::count_if(set.ids(), [&](uint64_t id) { return witness_ids_.contains(id); }) >=
           set.quorum_size();
  };
  const auto& sets = newest_record_.witness_sets();
  if (sets.empty() || !std::ranges::all_of(sets, has_quorum)) return std::nullopt;
  return newest_record_.receipt();
}

}  // namespace snapknn::metadata
