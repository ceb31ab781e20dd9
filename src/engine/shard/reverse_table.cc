#include "engine/shard/reverse_table.h"

#include <algorithm>

#include "base/probe.h"
#include "base/scheduling.h"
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

void ReverseTable::AddHotEntries(uint32_t slot, std::span<const uint64_t> item_ids) {
  // Fewer entries take under half of the memory as postings.
  constexpr size_t kMinEntryCount = 8;
  if (!IsBuilt()) return;
  if (item_ids.size() < kMinEntryCount && !hot_hashes_.contains(slot)) {
    for (const uint64_t id : item_ids) AddEntry(slot, id);
    return;
  }
  std::vector<uint32_t>& hashes = hot_hashes_[slot];
  hashes.reserve(hashes.size() + item_ids.size());
  hashes.resize(hashes.size() + item_ids.size());
  std::ranges::transform(item_ids, hashes.end() - item_ids.size(), HashItemId);
}

void ReverseTable::PostHotEntries(uint32_t slot) {
  const auto entry = hot_hashes_.extract(slot);
  if (!entry) return;
  CountProbe("hot_entries_posted");
  for (const uint32_t hash : entry.mapped()) LogChange(slot, hash, /*is_removal=*/false);
}

// If two entries of a list have the same hash, the one that remains keeps the posting, which is always
// searched.
void ReverseTable::RemoveEntries(uint32_t slot, std::span<const uint64_t> item_ids) {
  const auto entry = hot_hashes_.find(slot);
  std::span<uint32_t> hashes;
  if (entry != hot_hashes_.end()) hashes = entry->second;
  for (const uint64_t id : item_ids) {
    // A takedown removes the entries in their order, so each search ends at once.
    if (const auto found = std::ranges::find(hashes, HashItemId(id)); found != hashes.end()) {
      *found = hashes.front();
      hashes = hashes.subspan(1);
    } else {
      LogChange(slot, HashItemId(id), /*is_removal=*/true);
    }
  }
  if (entry == hot_hashes_.end()) return;
  entry->second.erase(entry->second.begin(), entry->second.end() - hashes.size());
  if (hashes.empty()) hot_hashes_.erase(entry);
  if (hot_hashes_.empty()) hot_hashes_.rehash(0);
}

std::vector<uint32_t> ReverseTable::FindHotEntrySlots(const IdFilter& items) const {
  std::vector<uint32_t> slots;
  std::vector<uint32_t> indices;
  for (const auto& [slot, hashes] : hot_hashes_) {
    CountIterationAndYield();
    // The first entry decides in a takedown.
    items.FindHashes(std::span(hashes).first(1), indices);
    if (indices.empty()) items.FindHashes(hashes, indices);
    if (!indices.empty()) slots.push_back(slot);
  }
  return slots;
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
