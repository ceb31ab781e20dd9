#include "server/resp/write_pipeline.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "node/request_origin.h"

namespace snapknn::server {
namespace {

constexpr size_t kMaxFingerprintCount = 1024;

// An exclusion does not depend on its item.
void CollectKeys(const pb::WriteRequest& request, node::PipelinedWrite& write) {
  const std::array item_blobs{&request.item_ids(), &request.expired_item_ids(), &request.updated_item_ids(),
                              &request.relabeled_item_ids()};
  const std::array user_blobs{&request.user_ids(), &request.deleted_user_ids(), &request.excluded_user_ids(),
                              &request.filtered_user_ids()};
  size_t id_count = 0;
  for (const auto& blobs : {item_blobs, user_blobs}) {
    for (const std::string* ids : blobs) id_count += ids->size() / sizeof(uint64_t);
  }
  write.has_all_keys = id_count > node::kMaxPipelineKeyCount;
  if (write.has_all_keys) return;
  write.keys.reserve(id_count + (request.has_source() ? 1 : 0));
  for (const auto& [blobs, salt] : {std::pair(item_blobs, MixBits(1)), std::pair(user_blobs, MixBits(2))}) {
    for (const std::string* ids : blobs) {
      for (size_t row = 0; row < ids->size() / sizeof(uint64_t); ++row)
        write.keys.push_back(MixBits(LoadValue<uint64_t>(*ids, row)) ^ salt);
    }
  }
  // The later writes of a source would get CONFLICT, and the client would retry those too.
  if (request.has_source())
    write.keys.push_back(XXH3_64bits(request.source().name().data(), request.source().name().size()));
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

void AddFailure(const node::PipelinedWrite& write, Duration now, node::PipelineFailures& failures) {
  if (failures.IsEmpty()) failures.first_time = now;
  failures.first_sequence = std::min(failures.first_sequence, write.sequence);
  failures.has_all_keys |=
      write.has_all_keys || failures.keys.size() + write.keys.size() > node::kMaxPipelineKeyCount;
  if (!failures.has_all_keys) failures.keys.insert(write.keys.begin(), write.keys.end());
  if (!write.fingerprint) return;
  const std::pair entry(write.sequence, *write.fingerprint);
  failures.first_sequence_and_fingerprint =
      std::min(failures.first_sequence_and_fingerprint.value_or(entry), entry);
  if (failures.fingerprints.size() == kMaxFingerprintCount) failures.fingerprints.pop_front();
  failures.fingerprints.push_back(*write.fingerprint);
}

// `later` keeps its fingerprints, since the client retries its newest pipeline.
void MergeFailures(const node::PipelineFailures& earlier, node::PipelineFailures& later) {
  later.first_time = earlier.first_time;
  later.has_all_keys |=
      earlier.has_all_keys || earlier.keys.size() + later.keys.size() > node::kMaxPipelineKeyCount;
  if (!later.has_all_keys) later.keys.insert(earlier.keys.begin(), earlier.keys.end());
  const size_t count =
      std::min(earlier.fingerprints.size(), kMaxFingerprintCount - later.fingerprints.size());
  later.fingerprints.insert(later.fingerprints.begin(),
                            earlier.fingerprints.end() - static_cast<ptrdiff_t>(count),
                            earlier.fingerprints.end());
}

bool IsRetryOrLate(const node::PipelinedWrite& write, Duration arrival_time,
                   const node::PipelineFailures& failures) {
  const auto& first = failures.first_sequence_and_fingerprint;
  return arrival_time > failures.first_time + node::kMaxRequestAge ||
         (first && (write.fingerprint == first->second ||
                    std::ranges::count(failures.fingerprints, write.fingerprint) > 0));
}

size_t CountFailureBytes(const node::PipelineFailures* failures) {
  if (failures == nullptr) return 0;
  return failures->keys.capacity() * (sizeof(uint64_t) + 1) +
         failures->fingerprints.size() * sizeof(uint64_t);
}

}  // namespace

// The writes in progress keep the failures that are dropped here.
void WritePipeline::DropReadFailures(const node::PipelinedWrite& write, Duration arrival_time) {
  if (!is_pipelined_ || IsIdle(arrival_time)) earlier_failures_.reset();
  if (failures_ && !failures_->IsEmpty()) {
    if (!is_pipelined_ || IsIdle(arrival_time)) {
      failures_.reset();
    } else if (running_write_count_ == 0 && !had_more_input_) {
      if (earlier_failures_) MergeFailures(*earlier_failures_, *failures_);
      earlier_failures_ = std::exchange(failures_, nullptr);
    } else if (arrival_time >= failures_->first_time + kPipelineIdleTimeout &&
               IsRetryOrLate(write, arrival_time, *failures_)) {
      // A shared connection may never pause. An earlier match may be a duplicate within one pipeline.
      failures_.reset();
      earlier_failures_.reset();
    }
  }
  if (earlier_failures_ && IsRetryOrLate(write, arrival_time, *earlier_failures_)) earlier_failures_.reset();
}

std::shared_ptr<const node::PipelinedWrite> WritePipeline::AddWrite(const pb::WriteRequest* request,
                                                                    Duration arrival_time,
                                                                    bool has_more_input) {
  is_pipelined_ |= has_more_input || running_write_count_ > 0;
  const auto write = std::make_shared<node::PipelinedWrite>();
  write->sequence = ++write_count_;
  write->has_all_keys = request == nullptr;
  if (request != nullptr) {
    write->fingerprint = ComputeFingerprint(*request);
    CollectKeys(*request, *write);
  }
  DropReadFailures(*write, arrival_time);
  had_more_input_ = has_more_input;
  if (!failures_) failures_ = std::make_shared<node::PipelineFailures>();
  write->failures = failures_;
  write->earlier_failures = earlier_failures_;
  ++running_write_count_;
  return write;
}

size_t WritePipeline::GetByteCount() const {
  return CountFailureBytes(failures_.get()) + CountFailureBytes(earlier_failures_.get());
}

void WritePipeline::DropFailuresIfIdle(Duration now) {
  if (!IsIdle(now)) return;
  failures_.reset();
  earlier_failures_.reset();
}

void WritePipeline::FinishWrite(const node::PipelinedWrite& write, bool needs_retry, Duration now) {
  --running_write_count_;
  last_reply_time_ = now;
  if (!needs_retry || !(is_pipelined_ || write.has_all_keys)) return;
  AddFailure(write, now, *write.failures);
  if (write.failures != failures_) AddFailure(write, now, *failures_);
}

}  // namespace snapknn::server
