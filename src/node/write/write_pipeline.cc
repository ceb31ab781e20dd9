#include "node/write/write_pipeline.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "base/bytes.h"
#include "base/hash.h"
#include "node/request_origin.h"

namespace snapknn::node {
namespace {

// These two bound the failures of a connection to about 32 KB.
constexpr size_t kMaxKeyCount = 3584;
constexpr size_t kMaxFingerprintCount = 1024;
// A client that has all replies and then sends nothing for this long is not within a pipeline.
constexpr Duration kPipelineIdleTimeout = 1s;

// An exclusion does not depend on its item.
void CollectKeys(const pb::WriteRequest& request, PipelinedWrite& write) {
  const auto add_keys = [&](uint32_t kind, std::initializer_list<std::string_view> blobs) {
    for (const std::string_view ids : blobs) {
      const size_t id_count = ids.size() / sizeof(uint64_t);
      write.has_all_keys |= write.keys.size() + id_count > kMaxKeyCount;
      for (size_t row = 0; row < id_count && !write.has_all_keys; ++row)
        write.keys.push_back(static_cast<uint32_t>(MixBits(LoadValue<uint64_t>(ids, row))) << 1 | kind);
    }
  };
  add_keys(0, {request.item_ids(), request.expired_item_ids(), request.updated_item_ids(),
               request.relabeled_item_ids()});
  add_keys(1, {request.user_ids(), request.deleted_user_ids(), request.excluded_user_ids(),
               request.filtered_user_ids()});
}

uint64_t ComputeFingerprint(const pb::WriteRequest& request) {
  if (request.has_token()) return XXH3_64bits(request.token().data(), request.token().size());
  constexpr size_t kMaxHashedBytes = 4096;
  uint64_t hash = 0;
  for (const std::string* blob :
       {&request.item_ids(), &request.item_vectors(), &request.expire_times(), &request.item_labels_json(),
        &request.expired_item_ids(), &request.updated_item_ids(), &request.updated_item_vectors(),
        &request.relabeled_item_ids(), &request.relabeled_labels_json(), &request.user_ids(),
        &request.user_vectors(), &request.deleted_user_ids(), &request.excluded_user_ids(),
        &request.excluded_item_ids(), &request.filtered_user_ids(), &request.user_filters_json()}) {
    hash = XXH3_64bits_withSeed(blob->data(), std::min(blob->size(), kMaxHashedBytes), hash + blob->size());
  }
  return hash;
}

void AddFailure(const PipelinedWrite& write, Duration now, PipelineFailures& failures) {
  if (failures.first_sequence == UINT64_MAX) failures.first_time = now;
  failures.first_sequence = std::min(failures.first_sequence, write.sequence);
  failures.has_all_keys |= write.has_all_keys || failures.keys.size() + write.keys.size() > kMaxKeyCount;
  if (!failures.has_all_keys) failures.keys.insert(write.keys.begin(), write.keys.end());
  if (!write.fingerprint) return;
  const std::pair entry(write.sequence, *write.fingerprint);
  failures.first_sequence_and_fingerprint =
      std::min(failures.first_sequence_and_fingerprint.value_or(entry), entry);
  if (failures.fingerprints.size() == kMaxFingerprintCount) failures.fingerprints.pop_front();
  failures.fingerprints.push_back(*write.fingerprint);
}

}  // namespace

bool PipelinedWrite::FollowsFailure() const {
  if (!failures || failures->first_sequence >= sequence) return false;
  if (has_all_keys) return failures->has_all_keys || !failures->keys.empty();
  return std::ranges::any_of(
      keys, [&](uint32_t key) { return failures->has_all_keys || failures->keys.contains(key); });
}

bool WritePipeline::HasClientReadFailures(const PipelinedWrite& write, Duration arrival_time) const {
  if (failures_->first_sequence == UINT64_MAX) return false;
  if (!is_pipelined_ || arrival_time > failures_->first_time + kMaxRequestAge ||
      (running_write_count_ == 0 && arrival_time > last_reply_time_ + kPipelineIdleTimeout))
    return true;
  const auto& first = failures_->first_sequence_and_fingerprint;
  return first && (write.fingerprint == first->second ||
                   std::ranges::count(failures_->fingerprints, write.fingerprint) > 0);
}

std::shared_ptr<const PipelinedWrite> WritePipeline::AddWrite(const pb::WriteRequest* request,
                                                              Duration arrival_time, bool has_more_input) {
  is_pipelined_ |= has_more_input || running_write_count_ > 0;
  const auto write = std::make_shared<PipelinedWrite>();
  write->sequence = ++write_count_;
  write->has_all_keys = request == nullptr;
  if (request != nullptr) {
    write->fingerprint = ComputeFingerprint(*request);
    CollectKeys(*request, *write);
  }
  // The writes in progress keep the earlier failures.
  if (!failures_ || HasClientReadFailures(*write, arrival_time))
    failures_ = std::make_shared<PipelineFailures>();
  write->failures = failures_;
  ++running_write_count_;
  return write;
}

void WritePipeline::FinishWrite(const PipelinedWrite& write, bool needs_retry, Duration now) {
  --running_write_count_;
  last_reply_time_ = now;
  if (!needs_retry || !(is_pipelined_ || write.has_all_keys)) return;
  AddFailure(write, now, *write.failures);
  if (write.failures != failures_) AddFailure(write, now, *failures_);
}

std::vector<bool> FindDependentWrites(std::span<const std::pair<uint64_t, const PipelinedWrite*>> writes) {
  // A collision matters only in a batch with a refused write, where it refuses one more.
  constexpr size_t kBitsPerKey = 256;
  constexpr size_t kMaxBitCount = 1 << 21;
  size_t key_count = 1;
  for (const auto& [connection_id, write] : writes) key_count += write == nullptr ? 0 : write->keys.size();
  std::vector<bool> is_key_seen(std::min(std::bit_ceil(kBitsPerKey * key_count), kMaxBitCount));
  absl::flat_hash_map<uint64_t, bool> has_all_keys_by_connection;
  std::vector<bool> is_dependent(writes.size());
  for (size_t index = 0; index < writes.size(); ++index) {
    const auto [connection_id, write] = writes[index];
    if (write == nullptr) continue;
    const auto [has_all_keys, is_first] = has_all_keys_by_connection.try_emplace(connection_id, false);
    has_all_keys->second |= write->has_all_keys;
    const auto get_bit = [&](uint32_t key) {
      return is_key_seen[MixBits(connection_id << 32 | key) & (is_key_seen.size() - 1)];
    };
    is_dependent[index] = !is_first && (has_all_keys->second || std::ranges::any_of(write->keys, get_bit));
    for (const uint32_t key : write->keys) get_bit(key) = true;
  }
  return is_dependent;
}

}  // namespace snapknn::node
