#include "engine/shard/posting_stripe.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/probe.h"
#include "base/scheduling.h"
#include "engine/rows/radix_sort.h"

namespace snapknn::engine {
namespace {

constexpr int kStripeBits = PostingStripe::kStripeBits;
// The buckets are split when their mean size reaches this.
constexpr size_t kMaxPostingsPerBucket = 16;
// A search tests this many postings from the start of its bucket at once, whatever the bucket's size.
constexpr uint32_t kWindowSize = 32;

size_t GetBucket(uint32_t hash, int bucket_bits) {
  return uint64_t{hash << kStripeBits} >> (32 + kStripeBits - bucket_bits);
}

// Returns the index of the first member from `first` on whose bucket may have a posting with its hash, or the
// member count. The window test has no branch, so that it compiles to vector instructions.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] size_t FindCandidate(
    std::span<const uint64_t> members, size_t first, const uint32_t* bucket_offsets, const uint32_t* postings,
    int bucket_bits) {
  constexpr size_t kPrefetchDistance = 16;
  const auto get_bucket = [&](size_t index) {
    return &bucket_offsets[GetBucket(HashItemId(members[std::min(index, members.size() - 1)]), bucket_bits)];
  };
  for (size_t index = first; index < members.size(); ++index) {
    __builtin_prefetch(get_bucket(index + 2 * kPrefetchDistance));
    const uint32_t* next_window = postings + *get_bucket(index + kPrefetchDistance);
    __builtin_prefetch(next_window);
    __builtin_prefetch(next_window + kWindowSize / 2);
    __builtin_prefetch(next_window + kWindowSize - 1);
    const uint32_t* bucket = get_bucket(index);
    const uint32_t* window = postings + bucket[0];
    const uint32_t key = HashItemId(members[index]) << bucket_bits;
    bool has_match = false;
#pragma clang loop vectorize(enable) unroll(disable)
    for (uint32_t offset = 0; offset < kWindowSize; ++offset)
      has_match |= window[offset] - key < 1U << bucket_bits;
    if (has_match || bucket[1] - bucket[0] > kWindowSize) return index;
  }
  return members.size();
}

// Merges the sorted `log` into the postings, writes the result to `output`, and replaces
// `bucket_offsets` with those of the result. Most copies are shorter than a window, so each copies whole
// windows, and both arrays need a window of padding. `size_changes` is a buffer with one zero per bucket.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] void MergeLog(
    std::span<const uint64_t> log, std::span<uint32_t> bucket_offsets, int bucket_bits,
    const uint32_t* postings, uint32_t* output, std::span<uint32_t> size_changes) {
  uint32_t read_count = 0;
  uint32_t written_count = 0;
  const auto copy_postings = [&](uint32_t end) __attribute__((always_inline)) {
    uint32_t offset = 0;
    do {
      __builtin_memcpy(output + written_count + offset, postings + read_count + offset, 4 * kWindowSize);
      offset += kWindowSize;
    } while (read_count + offset < end);
    written_count += end - std::exchange(read_count, end);
  };
  for (size_t index = 0; index < log.size();) {
    const uint64_t pair = log[index] >> 1;
    int32_t size_change = 0;
    for (; index < log.size() && log[index] >> 1 == pair; ++index) size_change += log[index] % 2 ? -1 : 1;
    const auto hash = static_cast<uint32_t>(pair >> 31);
    const uint32_t posting = hash << bucket_bits | (pair & INT32_MAX);
    const size_t bucket = GetBucket(hash, bucket_bits);
    uint32_t position = bucket_offsets[bucket];
    const uint32_t bucket_size = bucket_offsets[bucket + 1] - position;
    const uint32_t* window = postings + position;
    if (bucket_size > kWindowSize) {
      position += std::lower_bound(window, window + bucket_size, posting) - window;
    } else {
#pragma clang loop vectorize(enable) unroll(disable)
      for (uint32_t offset = 0; offset < kWindowSize; ++offset)
        position += (offset < bucket_size) & (window[offset] < posting);
    }
    copy_postings(position);
    // The copy that follows overwrites this posting, unless it is an addition.
    output[written_count] = posting;
    if (size_change > 1) std::fill_n(output + written_count, size_change, posting);
    written_count += std::max(size_change, 0);
    read_count += std::max(-size_change, 0);
    SNAPKNN_CHECK(read_count <= bucket_offsets[bucket + 1] &&
                  (size_change >= 0) | (postings[read_count - (size_change < 0)] == posting));
    size_changes[bucket] += size_change;
  }
  copy_postings(bucket_offsets.back());
  for (uint32_t bucket = 0, shift = 0; bucket < size_changes.size(); ++bucket)
    bucket_offsets[bucket + 1] += shift += size_changes[bucket];
}

}  // namespace

std::vector<uint64_t> PostingStripe::TakeSortedLog() {
  std::vector<uint64_t> log(GetLogSize());
  std::ranges::transform(std::exchange(log_hashes_, {}), std::exchange(log_changes_, {}), log.begin(),
                         [](uint64_t hash, uint32_t change) { return hash << 32 | change; });
  // A radix sort by enough bits of the hash leaves few and short runs to sort by comparison.
  const int key_bits = log.size() < 32 ? 0 : log.size() < 16'384 ? 16 : 24;
  const auto get_key = [&](uint64_t element) {
    return GetBucket(static_cast<uint32_t>(element >> 32), kStripeBits + key_bits);
  };
  SortByKey(log, (1U << key_bits) - 1, get_key);
  for (auto next = log.begin(); (next = std::is_sorted_until(next, log.end())) != log.end();) {
    const auto is_in_other_run = [&](uint64_t element) { return get_key(element) != get_key(*next); };
    const auto first = std::find_if(std::reverse_iterator(next), log.rend(), is_in_other_run).base();
    next = std::find_if(next, log.end(), is_in_other_run);
    std::sort(first, next);
  }
  return log;
}

void PostingStripe::SplitBuckets(int bucket_bits) {
  if (bucket_bits <= bucket_bits_) return;
  const int added_bits = bucket_bits - bucket_bits_;
  const uint32_t slot_mask = (1U << bucket_bits_) - 1;
  std::vector<uint32_t> offsets((size_t{1} << (bucket_bits - kStripeBits)) + 1);
  for (size_t bucket = 0; bucket + 1 < bucket_offsets_.size(); ++bucket) {
    for (uint32_t index = bucket_offsets_[bucket]; index < bucket_offsets_[bucket + 1]; ++index) {
      uint32_t& posting = postings_[index];
      ++offsets[(bucket << added_bits | posting >> (32 - added_bits)) + 1];
      posting = (posting & ~slot_mask) << added_bits | (posting & slot_mask);
    }
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  if (offsets.back() > 0) CountProbe("reverse_table_buckets_split");
  bucket_offsets_ = std::move(offsets);
  bucket_bits_ = bucket_bits;
}

void PostingStripe::CompactLog() {
  if (log_hashes_.empty()) return;
  YieldIfDue();
  if (bucket_offsets_.empty()) {
    bucket_offsets_.resize(2);
    postings_.resize(kWindowSize);
  }
  size_t removal_count = 0;
  uint32_t slot_bits = 0;
  for (const uint32_t change : log_changes_) {
    removal_count += change & 1;
    slot_bits |= change >> 1;
  }
  SNAPKNN_CHECK(2 * removal_count <= GetPostingCount() + GetLogSize());
  if (removal_count > 0) CountProbe("reverse_table_postings_removed");
  const size_t posting_count = GetPostingCount() + GetLogSize() - 2 * removal_count;
  // There are at least as many buckets as slots, so that a posting has room for a slot.
  const size_t min_bucket_count =
      std::max<size_t>(slot_bits, kStripeCount * posting_count / kMaxPostingsPerBucket);
  SplitBuckets(std::min<int>(31, std::bit_width(min_bucket_count)));

  std::vector<uint32_t> output(posting_count + kWindowSize);
  std::vector<uint32_t> size_changes(bucket_offsets_.size() - 1);
  MergeLog(TakeSortedLog(), bucket_offsets_, bucket_bits_, postings_.data(), output.data(), size_changes);
  postings_ = std::move(output);
}

bool PostingStripe::ProbeBuckets(std::span<const uint64_t> members, size_t max_count,
                                 std::vector<Posting>& matches) const {
  for (size_t index = 0;; ++index) {
    CountIterationAndYield();
    index = FindCandidate(members, index, bucket_offsets_.data(), postings_.data(), bucket_bits_);
    if (index == members.size()) break;
    const uint64_t id = members[index];
    const uint32_t hash = HashItemId(id);
    const uint32_t* bucket = &bucket_offsets_[GetBucket(hash, bucket_bits_)];
    for (uint32_t offset = bucket[0]; offset < bucket[1]; ++offset) {
      const uint32_t slot = postings_[offset] ^ (hash << bucket_bits_);
      if (slot >> bucket_bits_ == 0) matches.push_back({slot, id});
    }
    if (matches.size() > max_count) return false;
  }
  return true;
}

bool PostingStripe::ScanPostings(const IdFilter& items, uint32_t stripe_index, size_t max_count,
                                 std::vector<Posting>& matches) const {
  for (uint32_t bucket = 0; bucket + 1 < bucket_offsets_.size(); ++bucket) {
    CountIterationAndYield();
    const uint32_t high_bits = stripe_index << (32 - kStripeBits) | bucket << (32 - bucket_bits_);
    for (uint32_t offset = bucket_offsets_[bucket]; offset < bucket_offsets_[bucket + 1]; ++offset) {
      for (const uint64_t id : items.GetMembers(high_bits | postings_[offset] >> bucket_bits_))
        matches.push_back({postings_[offset] & ((1U << bucket_bits_) - 1), id});
      if (matches.size() > max_count) return false;
    }
  }
  return true;
}

bool PostingStripe::FindPostings(const IdFilter& items, std::span<const uint64_t> members,
                                 std::vector<Posting>& matches) const {
  const size_t max_match_count = matches.size() + GetPostingCount() + GetLogSize();
  // Both sides are sorted by hash, and the smaller one drives the search.
  const bool is_within_limit =
      members.size() < GetPostingCount()
          ? ProbeBuckets(members, max_match_count, matches)
          : ScanPostings(items, GetStripeIndex(HashItemId(members.front())), max_match_count, matches);
  if (!is_within_limit) return false;
  std::vector<uint32_t> log_indices;
  items.FindHashes(log_hashes_, log_indices);
  for (const uint32_t index : log_indices) {
    if (log_changes_[index] & 1) continue;
    for (const uint64_t id : items.GetMembers(log_hashes_[index]))
      matches.push_back({log_changes_[index] >> 1, id});
    if (matches.size() > max_match_count) return false;
  }
  return true;
}

}  // namespace snapknn::engine
