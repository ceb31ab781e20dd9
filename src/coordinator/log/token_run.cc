#include "coordinator/log/token_run.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>

#include "base/bytes.h"

namespace snapknn::coordinator {
namespace {

constexpr int kSectionBitCount = 6;
constexpr uint32_t kEmptySlot = 0;

std::pair<uint64_t, uint64_t> GetSortKey(const TokenRecord& token) {
  return {token.token_hash_high, token.token_hash_low};
}

uint32_t GetFingerprint(const TokenRecord& token) {
  return std::max<uint32_t>(static_cast<uint32_t>(token.token_hash_low), kEmptySlot + 1);
}

// The slot grows with the sort key, so sorted tokens fill the table sequentially.
size_t GetFirstSlot(std::string_view slots, const TokenRecord& token) {
  return (token.token_hash_high >> 32) * (slots.size() / sizeof(uint32_t)) >> 32;
}

// Returns the slot that holds the fingerprint of `token`, or else the empty slot where it belongs.
size_t FindSlot(std::string_view slots, const TokenRecord& token) {
  for (size_t slot = GetFirstSlot(slots, token);; ++slot) {
    if (slot == slots.size() / sizeof(uint32_t)) slot = 0;
    const auto fingerprint = LoadValue<uint32_t>(slots, slot);
    if (fingerprint == kEmptySlot || fingerprint == GetFingerprint(token)) return slot;
  }
}

}  // namespace

std::vector<segments::Section> EncodeTokenRun(std::vector<TokenRecord> tokens) {
  std::ranges::sort(tokens, {}, GetSortKey);
  std::vector<uint32_t> slots(tokens.size() * 4 / 3 + 1, kEmptySlot);
  std::vector<segments::Section> sections{{kTokenFilterSection}};
  for (const TokenRecord& token : tokens) {
    slots[FindSlot(ViewBytes(slots), token)] = GetFingerprint(token);
    if (sections.back().key != GetTokenSection(token)) sections.push_back({GetTokenSection(token)});
    AppendValue(sections.back().contents, token);
  }
  sections.front().contents = ViewBytes(slots);
  return sections;
}

uint64_t GetTokenSection(const TokenRecord& token) {
  return kTokenFilterSection + 1 + (token.token_hash_high >> (64 - kSectionBitCount));
}

std::optional<TokenRecord> FindTokenRecord(std::string_view records, const TokenRecord& token) {
  const size_t record_count = records.size() / sizeof(TokenRecord);
  const auto get_key = [&](size_t index) { return GetSortKey(LoadValue<TokenRecord>(records, index)); };
  const size_t index = *std::partition_point(
      boost::counting_iterator<size_t>(0), boost::counting_iterator<size_t>(record_count),
      [&](size_t candidate) { return get_key(candidate) < GetSortKey(token); });
  if (index == record_count || get_key(index) != GetSortKey(token)) return std::nullopt;
  return LoadValue<TokenRecord>(records, index);
}

void TokenFilter::PrefetchToken(const TokenRecord& token) const {
  __builtin_prefetch(&slots_[GetFirstSlot(slots_, token) * sizeof(uint32_t)]);
}

bool TokenFilter::MayContainToken(const TokenRecord& token) const {
  return LoadValue<uint32_t>(slots_, FindSlot(slots_, token)) != kEmptySlot;
}

}  // namespace snapknn::coordinator
