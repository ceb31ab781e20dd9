// Deletes the log records that rounds have processed, after saving their tokens and offsets elsewhere.
#pragma once

#include "coordinator/log/source_offsets.h"
#include "coordinator/log/token_store.h"

namespace snapknn::coordinator {

class LogTrimmer {
 public:
  LogTrimmer(Term& term, const ClusterState& state, TokenStore& tokens, SourceOffsets& offsets)
      : term_(term), state_(state), tokens_(tokens), offsets_(offsets) {}

  // Runs beside the rounds until the term ends, in transactions that are small enough not to delay writes.
  Task<> RunTrimming();

 private:
  bool HasRecordUpTo(uint64_t position) const;
  Task<> TrimLog();
  Task<> SaveOffsets(uint64_t last_position);
  void DeleteOldestRecords(Transaction& transaction, uint64_t last_position);

  Term& term_;
  const ClusterState& state_;
  TokenStore& tokens_;
  SourceOffsets& offsets_;
};

}  // namespace snapknn::coordinator
