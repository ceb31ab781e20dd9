#include "coordinator/log/log_trimmer.h"

#include <spdlog/spdlog.h>

namespace snapknn::coordinator {
namespace {

constexpr size_t kPagesPerTransaction = 16;
constexpr size_t kTokenBytesPerTransaction = 128 << 10;

}  // namespace

bool LogTrimmer::HasRecordUpTo(uint64_t position) const {
  const auto& records = state_.log.rows;
  return !records.empty() && records.begin()->first <= position;
}

Task<> LogTrimmer::RunTrimming() {
  while (!term_.IsStopped()) {
    if (const auto error = co_await CatchError(TrimLog()); error && !term_.IsStopped()) {
      spdlog::warn("cannot move request tokens to a segment: {}", error->what());
      co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout / 3, term_.GetStopToken());
    }
    co_await term_.GetChangeSignal().WaitUntil(
        [&] {
          return term_.IsStopped() || tokens_.IsRunDue() || HasRecordUpTo(state_.head.processed_position());
        },
        std::min<Duration>(term_.GetTuning().collection_interval, 10s));
  }
}

Task<> LogTrimmer::TrimLog() {
  const uint64_t last_position = state_.head.processed_position();
  co_await SaveOffsets(last_position);
  while (HasRecordUpTo(last_position)) {
    co_await term_.CommitTransaction(
        [&](Transaction& transaction) { DeleteOldestRecords(transaction, last_position); });
  }
  co_await tokens_.DeleteExpiredTokens();
  // This comes last because it needs disk space, which the steps above free.
  if (tokens_.IsRunDue()) co_await tokens_.WriteRun();
}

Task<> LogTrimmer::SaveOffsets(uint64_t last_position) {
  std::set<uint64_t> page_numbers;
  for (const auto& [position, record] : state_.log.rows) {
    if (position > last_position) break;
    for (const pb::StoredSource& source : record.sources())
      page_numbers.insert(offsets_.GetPageNumber(source.name()));
  }
  while (!page_numbers.empty()) {
    co_await term_.CommitTransaction([&](Transaction& transaction) {
      while (!page_numbers.empty() && transaction.GetOperationCount() < kPagesPerTransaction)
        offsets_.SavePage(transaction, page_numbers.extract(page_numbers.begin()).value());
    });
  }
}

void LogTrimmer::DeleteOldestRecords(Transaction& transaction, uint64_t last_position) {
  pb::LogRecord kept;
  uint64_t end_position = 0;
  for (const auto& [position, record] : state_.log.rows) {
    if (position > last_position || kept.tokens().size() >= kTokenBytesPerTransaction) break;
    if (position > tokens_.GetLastRunPosition()) kept.mutable_tokens()->append(record.tokens());
    end_position = position + 1;
  }
  if (!kept.tokens().empty()) {
    kept.set_uptime_ns(transaction.head.uptime_ns());
    transaction.PutRow(state_.tokens, state_.log.rows.begin()->first, std::move(kept));
  }
  transaction.DeleteRows(state_.log, 0, end_position);
}

}  // namespace snapknn::coordinator
