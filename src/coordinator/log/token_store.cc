#include "coordinator/log/token_store.h"

#include <ranges>

#include "base/byte_size.h"
#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

// A recent token is in a row of the metadata and in a hash table, beside which is the newest run's table.
constexpr double kRecentTokenBytes = 180;
constexpr double kRunTokenBytes = 16.0 / 3;
constexpr size_t kReadConcurrency = 4;

}  // namespace

uint64_t TokenStore::GetLastRunPosition() const {
  const auto& runs = state_.token_runs.rows;
  return runs.empty() ? 0 : runs.rbegin()->first;
}

void TokenStore::AddRecord(const pb::LogRecord& record) {
  for (const TokenRecord& token : CopyArray<TokenRecord>(record.tokens())) {
    if (token.position <= GetLastRunPosition()) continue;
    // A token can be used again once it has expired, and the later record then applies.
    recent_.erase(token);
    recent_.insert(token);
  }
}

Task<std::string> TokenStore::ReadRunSection(uint64_t run_key, uint64_t section) {
  const auto run = state_.token_runs.rows.find(run_key);
  if (run == state_.token_runs.rows.end()) co_return std::string();
  Result<std::string> contents = co_await CatchError(segments_.ReadSegment(
      state_.segments.LocateSegment(run->second.segment()), section, term_.GetStopToken()));
  if (!contents.IsOk())
    throw Error(ErrorCode::kBusy, "cannot read the request tokens: {}", contents.GetError().what());
  co_return std::move(contents.GetValue());
}

// Only the runs of earlier terms lack their filters.
Task<> TokenStore::LoadFilters() {
  const auto& runs = state_.token_runs.rows;
  if (is_loading_filters_) {
    co_await filters_loaded_.WaitUntil([&] { return !is_loading_filters_; });
    if (filters_.size() < runs.size()) throw Error(ErrorCode::kBusy, "cannot read the request tokens yet");
  }
  if (filters_.size() == runs.size()) co_return;

  std::vector<uint64_t> keys;
  for (const auto& [key, run] : runs) {
    if (!filters_.contains(key)) keys.push_back(key);
  }
  const auto load_filter = [&](size_t index) -> Task<> {
    std::string slots = co_await ReadRunSection(keys[index], kTokenFilterSection);
    if (!runs.contains(keys[index])) co_return;
    filters_.emplace(keys[index], std::move(slots));
    run_token_count_ += runs.at(keys[index]).token_count();
  };
  is_loading_filters_ = true;
  const std::optional<Error> error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), keys.size(), load_filter, kReadConcurrency));
  is_loading_filters_ = false;
  filters_loaded_.NotifyAll();
  if (error) throw Error(*error);
}

Task<TokenStore::RunMatches> TokenStore::SearchRuns(std::vector<TokenRecord> tokens) {
  if (tokens.empty()) co_return RunMatches();
  has_new_request_ = true;
  co_await LoadFilters();
  RunMatches matches{.searched_position = GetLastRunPosition()};
  // The key is a run and one of its sections.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<TokenRecord>> candidates;
  for (const TokenRecord& token : tokens) {
    for (const auto& [key, filter] : filters_) filter.PrefetchToken(token);
    for (const auto& [key, filter] : filters_) {
      if (filter.MayContainToken(token)) candidates[{key, GetTokenSection(token)}].push_back(token);
    }
  }
  const auto search_next_section = [&](size_t) -> Task<> {
    const auto entry = candidates.extract(candidates.begin());
    const std::string records = co_await ReadRunSection(entry.key().first, entry.key().second);
    CountProbe("token_run_read");
    for (const TokenRecord& token : entry.mapped()) {
      if (const auto record = FindTokenRecord(records, token)) matches.records.insert(*record);
    }
  };
  co_await RunConcurrently(term_.GetRuntime(), candidates.size(), search_next_section, kReadConcurrency);
  co_return matches;
}

const TokenRecord* TokenStore::FindToken(const TokenRecord& token, const RunMatches& matches) const {
  for (const TokenSet* records : {&recent_, &frozen_, &matches.records}) {
    if (const auto record = records->find(token); record != records->end()) return &*record;
  }
  for (auto run = filters_.upper_bound(matches.searched_position); run != filters_.end(); ++run) {
    if (run->second.MayContainToken(token))
      throw Error(ErrorCode::kBusy, "the record of the REQUEST token has just moved to a segment");
  }
  return nullptr;
}

void TokenStore::RequireRoom() const {
  const uint64_t limit_bytes = term_.GetTuning().token_memory_bytes;
  if (recent_.size() * kRecentTokenBytes + run_token_count_ * kRunTokenBytes < limit_bytes) return;
  throw Error(
      ErrorCode::kBusy,
      "{} request tokens, of which {} wait to be written to a segment, fill the {} that the coordinator "
      "has for them. Send fewer and larger requests, or raise --memory-limit up to 4GB",
      run_token_count_ + recent_.size(), recent_.size(), FormatByteSize(limit_bytes));
}

// A run is written only after a new request, because no request reaches this store while the nodes lack the
// committed segments. Nodes that run on wrong directories would otherwise take the tokens out of the
// metadata.
bool TokenStore::IsRunDue() const {
  return has_new_request_ && recent_.size() >= term_.GetTuning().token_run_size;
}

Task<> TokenStore::WriteRun() {
  has_new_request_ = false;
  frozen_ = std::exchange(recent_, {});
  // Growing the table would stall the event loop.
  recent_.reserve(term_.GetTuning().token_run_size);
  const std::optional<Error> error = co_await CatchError(StoreFrozenTokens(state_.head.last_position()));
  if (!error) co_return;
  recent_.merge(frozen_);
  throw Error(*error);
}

Task<> TokenStore::StoreFrozenTokens(uint64_t last_position) {
  std::vector<segments::Section> sections;
  std::string slots;
  co_await RunJob(term_.GetRuntime(), Pool::kStorage, [&] {
    sections = EncodeTokenRun({frozen_.begin(), frozen_.end()});
    slots = sections.front().contents;
  });
  const pb::StoredSegment stored =
      co_await segments_.WriteSegment(state_.head.gc_generation(), std::move(sections), term_.GetStopToken());
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::TokenRun run;
    *run.mutable_segment() = transaction.AdoptSegment(stored);
    run.set_token_count(frozen_.size());
    run.set_uptime_ns(transaction.head.uptime_ns());
    transaction.PutRow(state_.token_runs, last_position, std::move(run));
    transaction.DeleteRows(state_.tokens, 0, last_position + 1);
    transaction.RunAfterCommit([&] {
      filters_.emplace(last_position, std::move(slots));
      run_token_count_ += frozen_.size();
    });
  });
  CountProbe("token_run_written");
}

// A token has a hash of its write, which may have deleted a user.
Duration TokenStore::GetRetention() const {
  return std::max(kRetentionPeriod, std::min<Duration>(term_.GetTuning().max_token_retention,
                                                       term_.GetConfig().erase_timeout / 2));
}

uint64_t TokenStore::FindObsoleteRunsEnd() const {
  // The recent tokens take up to an eighth. The rest is for those that arrive until the next call.
  constexpr double kMaxMemoryFraction = 0.625;
  constexpr double kMaxDiskFraction = 0.01;
  const auto& runs = state_.token_runs.rows;
  double memory_bytes = recent_.size() * kRecentTokenBytes;
  double segment_bytes = 0;
  for (const auto& [key, run] : runs | std::views::reverse) {
    memory_bytes += run.token_count() * kRunTokenBytes;
    segment_bytes += run.segment().size();
    if (memory_bytes > kMaxMemoryFraction * term_.GetTuning().token_memory_bytes ||
        capacity_.GetDiskFraction(segment_bytes) > kMaxDiskFraction) {
      return std::clamp(key + 1, state_.FindExpiredEnd(state_.token_runs, GetRetention()),
                        state_.FindExpiredEnd(state_.token_runs));
    }
  }
  return state_.FindExpiredEnd(state_.token_runs, GetRetention());
}

Task<> TokenStore::DeleteExpiredTokens() {
  frozen_ = TokenSet();
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    const uint64_t rows_end = state_.FindExpiredEnd(state_.tokens, GetRetention());
    const uint64_t runs_end = FindObsoleteRunsEnd();
    // This effect is registered first, so it still sees the rows.
    transaction.RunAfterCommit([this, rows_end, runs_end] {
      for (auto row = state_.tokens.rows.begin(); row != state_.tokens.rows.lower_bound(rows_end); ++row) {
        for (const TokenRecord& token : CopyArray<TokenRecord>(row->second.tokens())) {
          const auto record = recent_.find(token);
          if (record != recent_.end() && record->position == token.position) recent_.erase(record);
        }
      }
      for (auto run = filters_.begin(); run != filters_.lower_bound(runs_end); run = filters_.erase(run))
        run_token_count_ -= state_.token_runs.rows.at(run->first).token_count();
    });
    transaction.DeleteRows(state_.tokens, 0, rows_end);
    transaction.DeleteRows(state_.token_runs, 0, runs_end);
  });
}

}  // namespace snapknn::coordinator
