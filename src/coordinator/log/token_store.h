// Remembers each request token for Tuning::max_token_retention, or for at least kRetentionPeriod if the erase
// timeout is shorter or the tokens lack room.
//
// A token becomes durable with its log record, and moves to state.tokens when that record is trimmed. Such
// recent tokens are also held in memory. Once there are tuning.token_run_size of them, they move into a run
// (token_run.h), of which only the filter stays in memory. The metadata, and with it the duration of a
// failover, therefore does not grow with the write rate (journal/design/request-tokens.md).
#pragma once

#include <absl/container/flat_hash_set.h>

#include "coordinator/capacity/capacity.h"
#include "coordinator/log/token_run.h"
#include "coordinator/state/term.h"
#include "segments/segment_client.h"

namespace snapknn::coordinator {

struct TokenHasher {
  size_t operator()(const TokenRecord& token) const { return token.token_hash_low; }
};

struct TokenEquality {
  bool operator()(const TokenRecord& left, const TokenRecord& right) const {
    return left.token_hash_low == right.token_hash_low && left.token_hash_high == right.token_hash_high;
  }
};

// Records by their token hash.
using TokenSet = absl::flat_hash_set<TokenRecord, TokenHasher, TokenEquality>;

class TokenStore {
 public:
  // The records that the runs up to `searched_position` hold for some tokens.
  struct RunMatches {
    TokenSet records;
    uint64_t searched_position = 0;
  };

  TokenStore(Term& term, const ClusterState& state, const Capacity& capacity,
             segments::SegmentClient& segments)
      : term_(term),
        state_(state),
        capacity_(capacity),
        segments_(segments),
        filters_loaded_(term.GetRuntime()) {}

  // Indexes the tokens of a row of state.tokens or state.log. Rows must be added in position order.
  void AddRecord(const pb::LogRecord& record);

  // Throws Error(kBusy) if a run cannot be read.
  Task<RunMatches> SearchRuns(std::vector<TokenRecord> tokens);
  // Returns the stored record of a token that was passed to SearchRuns, or null. Throws Error(kBusy) if the
  // record has moved into a run since.
  const TokenRecord* FindToken(const TokenRecord& token, const RunMatches& matches) const;
  // Throws Error(kBusy) if the tokens have used up tuning.token_memory_bytes.
  void RequireRoom() const;

  // Returns the position up to which runs hold the tokens, so that the metadata need not.
  uint64_t GetLastRunPosition() const;

  bool IsRunDue() const;
  // Calls of WriteRun and DeleteExpiredTokens must not overlap.
  Task<> WriteRun();
  Task<> DeleteExpiredTokens();

 private:
  Duration GetRetention() const;
  // Returns the end of the runs that have expired, or that must yield their room to newer tokens.
  uint64_t FindObsoleteRunsEnd() const;
  Task<> LoadFilters();
  Task<std::string> ReadRunSection(uint64_t run_key, uint64_t section);
  Task<> StoreFrozenTokens(uint64_t last_position);

  Term& term_;
  const ClusterState& state_;
  const Capacity& capacity_;
  segments::SegmentClient& segments_;
  TokenSet recent_;
  // The tokens of the newest run. They stay until the next DeleteExpiredTokens, for the batches that searched
  // the runs just before it was committed.
  TokenSet frozen_;
  std::map<uint64_t, TokenFilter> filters_;  // By the keys of state_.token_runs.
  uint64_t run_token_count_ = 0;             // In the runs whose filters are loaded.
  bool is_loading_filters_ = false;
  bool has_new_request_ = false;  // A token has arrived since the term, or the last WriteRun, began.
  Signal filters_loaded_;
};

}  // namespace snapknn::coordinator
