#include "engine/shard/reverse_table.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/rows/radix_sort.h"

namespace snapknn::engine {
namespace {

// Scanning one logged change costs about as much as copying this many postings.
constexpr int64_t kCreditPerScannedChange = 1;
// This is the fixed cost of a compaction.
constexpr int64_t kCreditPerCompaction = 256;

}  // namespace

void ReverseTable::BuildTable(ListScanner scan_lists, ParallelRunner& runner) {
  constexpr size_t kMinBatchSize = 65'536;
  if (IsBuilt()) return;
  // The table stays unbuilt if `scan_lists` throws.
  std::vector<PostingStripe> stripes(PostingStripe::kStripeCount);
  size_t entry_count = 0;
  size_t compacted_count = 0;
  const auto compact_stripes = [&] {
    runner.RunTasks(stripes.size(), [&](size_t index) { stripes[index].CompactLog(); });
    compacted_count = entry_count;
  };
  scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
    for (const uint64_t id : ids) {
      const uint32_t hash = HashItemId(id);
      stripes[PostingStripe::GetStripeIndex(hash)].LogChange(hash, slot, /*is_removal=*/false);
    }
    entry_count += ids.size();
    if (entry_count - compacted_count > kMinBatchSize + compacted_count / kCreditPerChange) compact_stripes();
  });
  compact_stripes();
  if (entry_count > 0) CountProbe("reverse_table_built_from_lists");
  stripes_ = std::move(stripes);
}

void ReverseTable::CompactStripes() {
  for (; credit_ > 0; next_stripe_ = (next_stripe_ + 1) % stripes_.size()) {
    PostingStripe& stripe = stripes_[next_stripe_];
    credit_ -= kCreditPerCompaction + static_cast<int64_t>(stripe.GetPostingCount());
    stripe.CompactLog();
  }
}

std::optional<std::vector<Posting>> ReverseTable::FindPostings(const IdFilter& items, uint32_t slot_count,
                                                               ListScanner scan_lists, size_t max_count) {
  if (items.GetMembers().empty()) return std::vector<Posting>();
  ParallelRunner serial_runner;
  BuildTable(scan_lists, serial_runner);
  const auto get_stripe_index = [](uint64_t id) { return PostingStripe::GetStripeIndex(HashItemId(id)); };
  std::vector<Posting> matches;
  for (std::span<const uint64_t> members = items.GetMembers(); !members.empty();) {
    const size_t index = get_stripe_index(members.front());
    const size_t count = std::ranges::upper_bound(members, index, {}, get_stripe_index) - members.begin();
    if (!stripes_[index].FindPostings(items, members.first(count), matches) || matches.size() > max_count)
      return std::nullopt;
    credit_ += kCreditPerScannedChange * static_cast<int64_t>(stripes_[index].GetLogSize());
    members = members.subspan(count);
  }
  CompactStripes();
  SortByKey(matches, slot_count, &Posting::slot);
  return matches;
}

}  // namespace snapknn::engine
