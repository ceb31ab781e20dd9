#include "engine/reverse_table.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/radix_sort.h"

namespace snapknn::engine {
namespace {

// Reading one list costs about as much as this many lookups in the table (journal/removals.md).
constexpr size_t kLookupsPerList = 24;
// Scanning one logged change costs about as much as copying this many postings.
constexpr int64_t kCreditPerScannedChange = 1;
// This is the fixed cost of a compaction.
constexpr int64_t kCreditPerCompaction = 256;

std::vector<Posting> ScanLists(const IdFilter& items, ReverseTable::ListScanner scan_lists) {
  CountProbe("list_scan");
  std::vector<Posting> matches;
  std::vector<uint16_t> indices;
  scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
    items.FindMembers(ids, indices);
    for (const uint16_t index : indices) matches.push_back({slot, ids[index]});
  });
  return matches;
}

}  // namespace

void ReverseTable::BuildTable(ListScanner scan_lists) {
  if (IsBuilt()) return;
  ReverseTable table;  // This table stays unbuilt if `scan_lists` throws.
  table.stripes_.resize(PostingStripe::kStripeCount);
  scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
    for (const uint64_t id : ids) table.AddEntry(slot, id);
  });
  for (PostingStripe& stripe : table.stripes_) stripe.CompactLog();
  if (std::ranges::any_of(table.stripes_, &PostingStripe::GetPostingCount))
    CountProbe("reverse_table_built_from_lists");
  *this = std::move(table);
}

void ReverseTable::CompactStripes() {
  for (; credit_ > 0; next_stripe_ = (next_stripe_ + 1) % stripes_.size()) {
    PostingStripe& stripe = stripes_[next_stripe_];
    credit_ -= kCreditPerCompaction + static_cast<int64_t>(stripe.GetPostingCount());
    stripe.CompactLog();
  }
}

std::vector<Posting> ReverseTable::FindPostings(const IdFilter& items, uint32_t slot_count,
                                                ListScanner scan_lists) {
  if (items.GetMembers().empty()) return {};
  if (items.GetMembers().size() > kLookupsPerList * slot_count) return ScanLists(items, scan_lists);
  BuildTable(scan_lists);
  const auto get_stripe_index = [](uint64_t id) { return PostingStripe::GetStripeIndex(HashItemId(id)); };
  std::vector<Posting> matches;
  for (std::span<const uint64_t> members = items.GetMembers(); !members.empty();) {
    const size_t index = get_stripe_index(members.front());
    const size_t count = std::ranges::upper_bound(members, index, {}, get_stripe_index) - members.begin();
    if (!stripes_[index].FindPostings(items, members.first(count), matches))
      return ScanLists(items, scan_lists);
    credit_ += kCreditPerScannedChange * static_cast<int64_t>(stripes_[index].GetLogSize());
    members = members.subspan(count);
  }
  CompactStripes();
  SortByKey(matches, slot_count, &Posting::slot);
  return matches;
}

}  // namespace snapknn::engine
