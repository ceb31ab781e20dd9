// The checksums of the metadata, which etcd itself stores without any. docs/internals/formats.md defines
// them.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "metadata/metadata_store.h"
#include "protocol/metadata.pb.h"

namespace snapknn::metadata {

constexpr std::string_view kDefaultKeyPrefix = "snapknn";
// These follow the prefix. The 1 is the version of the key layout.
constexpr char kHeadSuffix[] = "/1/head";
constexpr char kDataSuffix[] = "/1/data/";

// The keys in the members of `snapknn metadata`.
inline std::string GetDefaultHeadKey() { return std::string(kDefaultKeyPrefix) + kHeadSuffix; }
inline std::string GetDefaultDataPrefix() { return std::string(kDefaultKeyPrefix) + kDataSuffix; }

uint64_t HashKey(std::string_view key);
uint64_t HashKeyValue(std::string_view key, std::string_view value);

// Each stored value ends in a checksum of itself and its key.
std::string AppendChecksum(std::string_view key, std::string value);
std::string RemoveChecksum(std::string stored);
bool HasValidChecksum(std::string_view key, std::string_view stored);

// Returns the cluster ID in a head with its checksum, or 0 if that is empty or malformed.
uint64_t GetHeadClusterId(std::string stored_head);

// The same for CommitReceipt.head_position.
uint64_t GetHeadPosition(std::string stored_head);

// Returns false only if `head` has a current value_checksum, and that differs from `checksum`.
bool MatchesValueChecksum(const pb::Head& head, uint64_t checksum);

// Maintains Head.value_checksum. It keeps a hash per row, since a parsed row may serialize to other bytes.
class RowChecksums {
 public:
  uint64_t GetChecksum() const { return checksum_; }
  uint64_t ComputeChecksumAfter(const MetadataTransaction& transaction) const;

  void PutRow(const KeyValue& row);
  void ApplyTransaction(const MetadataTransaction& transaction);

 private:
  std::map<std::string, uint64_t> hashes_;
  uint64_t checksum_ = 0;
};

// Verifies all keys of one revision of a member's database. Both methods throw Error(kInvalid).
class ContentVerifier {
 public:
  // Ignores the keys of other programs.
  void AddPair(std::string_view key, std::string_view stored);
  // Compares the rows with the checksums in the head.
  void VerifyRows() const;

  // Returns the head with its checksum, or an empty string.
  const std::string& GetStoredHead() const { return stored_head_; }

 private:
  const std::string head_key_ = GetDefaultHeadKey();
  const std::string data_prefix_ = GetDefaultDataPrefix();
  std::string stored_head_;
  uint64_t key_checksum_ = 0;
  uint64_t value_checksum_ = 0;
};

}  // namespace snapknn::metadata
