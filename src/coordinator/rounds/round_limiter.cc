#include "coordinator/rounds/round_limiter.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace snapknn::coordinator {

void RoundLimiter::RecordFailure(const pb::RoundSize& size, bool is_eviction) {
  // A quarantine discards no more time than the fault has cost. Short rounds would make further ones cheap
  // and frequent, and would wait for each stall in turn, where a long round overlaps them.
  const uint64_t divisor = is_eviction ? 8 : 2;
  complete_round_count_ = 0;
  const std::array sizes{size.log_bytes(), size.expiry_count(), size.search_count()};
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index] == 0) continue;
    CountProbe("round_limit_lowered");
    Limit& limit = limits_[index];
    const uint64_t failed_size = std::min(limit.max_size, sizes[index]);
    limit.max_size = std::max<uint64_t>(failed_size - (failed_size + divisor - 1) / divisor, 1);
    if (!std::exchange(limit.has_failed, true)) limit.max_doubled_size = limit.max_size;
  }
}

void RoundLimiter::RecordCommit(bool has_deferred_work) {
  // With this growth, the size settles where about a quarter of the rounds fail.
  constexpr uint64_t kGrowthDivisor = 4;
  // The first round without deferred work is only the remainder of the divided one.
  constexpr int kMinCompleteRoundCount = 2;
  complete_round_count_ = has_deferred_work ? 0 : std::min(complete_round_count_ + 1, kMinCompleteRoundCount);
  for (Limit& limit : limits_) {
    limit.has_failed = false;
    if (complete_round_count_ == kMinCompleteRoundCount || limit.max_size > kNoLimit / 2) {
      limit = {};
    } else {
      limit.max_size = std::max(limit.max_size + 1 + limit.max_size / kGrowthDivisor,
                                std::min(2 * limit.max_size, limit.max_doubled_size));
    }
  }
}

}  // namespace snapknn::coordinator
