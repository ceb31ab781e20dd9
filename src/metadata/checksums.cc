#include "metadata/checksums.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"

namespace snapknn::metadata {

uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

uint64_t HashKeyValue(std::string_view key, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), HashKey(key));
}

std::string AppendChecksum(std::string_view key, std::string value) {
  AppendValue(value, HashKeyValue(key, value));
  return value;
}

std::string RemoveChecksum(std::string stored) {
  stored.resize(stored.size() - std::min(stored.size(), sizeof(uint64_t)));
  return stored;
}

bool HasValidChecksum(std::string_view key, std::string_view stored) {
  if (stored.size() < sizeof(uint64_t)) return false;
  const size_t value_size = stored.size() - sizeof(uint64_t);
  return HashKeyValue(key, stored.substr(0, value_size)) == LoadValue<uint64_t>(stored.substr(value_size));
}

uint64_t GetHeadClusterId(std::string stored_head) {
  pb::Head head;
  return head.ParseFromString(RemoveChecksum(std::move(stored_head))) ? head.revision().cluster_id() : 0;
}

uint64_t GetHeadPosition(std::string stored_head) {
  pb::Head head;
  if (!head.ParseFromString(RemoveChecksum(std::move(stored_head)))) return 0;
  return head.revision().sequence() + head.renewal_count();
}

bool MatchesValueChecksum(const pb::Head& head, uint64_t checksum) {
  return !head.has_value_checksum() || head.value_checksum().sequence() != head.revision().sequence() ||
         head.value_checksum().checksum() == checksum;
}

uint64_t RowChecksums::ComputeChecksumAfter(const MetadataTransaction& transaction) const {
  std::map<std::string_view, uint64_t> removed_hashes;  // Deleted ranges may overlap.
  for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
    if (first_key < end_key)
      removed_hashes.insert(hashes_.lower_bound(first_key), hashes_.lower_bound(end_key));
  }
  uint64_t checksum = checksum_;
  for (const KeyValue& put : transaction.puts) {
    if (const auto row = hashes_.find(put.key); row != hashes_.end()) removed_hashes.insert(*row);
    checksum ^= HashKeyValue(put.key, put.value);
  }
  for (const auto& [key, hash] : removed_hashes) checksum ^= hash;
  return checksum;
}

void RowChecksums::PutRow(const KeyValue& row) {
  const uint64_t hash = HashKeyValue(row.key, row.value);
  checksum_ ^= std::exchange(hashes_[row.key], hash) ^ hash;
}

void RowChecksums::ApplyTransaction(const MetadataTransaction& transaction) {
  for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
    for (auto row = hashes_.lower_bound(first_key); row != hashes_.end() && row->first < end_key;) {
      checksum_ ^= row->second;
      row = hashes_.erase(row);
    }
  }
  for (const KeyValue& put : transaction.puts) PutRow(put);
}

void ContentVerifier::AddPair(std::string_view key, std::string_view stored) {
  if (key != head_key_ && !key.starts_with(data_prefix_)) return;
  if (!HasValidChecksum(key, stored))
    throw Error(ErrorCode::kInvalid, "key '{:.100}' has a wrong checksum", absl::CEscape(std::string(key)));
  if (key == head_key_) {
    stored_head_ = stored;
    return;
  }
  key.remove_prefix(data_prefix_.size());
  stored.remove_suffix(sizeof(uint64_t));
  key_checksum_ ^= HashKey(key);
  value_checksum_ ^= HashKeyValue(key, stored);
}

void ContentVerifier::VerifyRows() const {
  pb::Head head;
  if (!head.ParseFromString(RemoveChecksum(stored_head_)))
    throw Error(ErrorCode::kInvalid, "the head is malformed");
  if (head.key_checksum() != key_checksum_)
    throw Error(ErrorCode::kInvalid, "the set of keys differs from the checksum in the head");
  if (!MatchesValueChecksum(head, value_checksum_))
    throw Error(ErrorCode::kInvalid, "the values differ from the checksum in the head");
}

}  // namespace snapknn::metadata
