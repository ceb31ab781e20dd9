#include "tools/transfer/import_progress.h"

#include <absl/container/flat_hash_set.h>

#include <random>
#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::transfer {
namespace {

constexpr std::string_view kSignature = "snapknn-progress 1 ";

// Does not depend on the order of the batches.
std::string HashPlan(const ImportPlan& plan) {
  uint64_t hash = 0;
  for (const PlannedBatch& batch : plan.batches) hash += MixBits(batch.key);
  return fmt::format("{:016x}", hash);
}

std::string CreateTokenPrefix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

}  // namespace

ImportProgress::ImportProgress(std::filesystem::path path, const std::string& cluster_id,
                               const ImportPlan& plan)
    : path_(std::move(path)),
      cluster_id_(cluster_id),
      plan_hash_(HashPlan(plan)),
      token_prefix_(CreateTokenPrefix()) {
  if (exists(path_)) ReadFile(plan);
}

void ImportProgress::ReadFile(const ImportPlan& plan) {
  const formats::MappedFile file(path_);
  std::string_view text = file.GetBytes();
  if (text.empty()) return;
  if (!text.starts_with(kSignature)) {
    throw Error(ErrorCode::kInvalid, "--progress-file {} exists and does not start with '{}'", path_.string(),
                kSignature);
  }
  text.remove_prefix(kSignature.size());
  // An interrupted append leaves a partial last line.
  std::istringstream stream(std::string(text.substr(0, text.rfind('\n') + 1)));

  std::string cluster_id;
  std::string plan_hash;
  std::string token_prefix;
  stream >> cluster_id >> plan_hash >> token_prefix;
  if (cluster_id != cluster_id_) {
    throw Error(
        ErrorCode::kInvalid,
        "--progress-file {} belongs to cluster {}, but this is cluster {}; delete it to send every row",
        path_.string(), cluster_id, cluster_id_);
  }

  // The batches of another plan may overwrite those of this one. If the input later changes back, neither an
  // old acknowledgment nor an old token may suppress the batch, so both are discarded here.
  is_resumed_ = plan_hash == plan_hash_;
  if (is_resumed_) token_prefix_ = token_prefix;
  absl::flat_hash_set<uint64_t> planned_keys;
  for (const PlannedBatch& batch : plan.batches) planned_keys.insert(batch.key);
  for (uint64_t key = 0, position = 0; stream >> key >> position;) {
    if (planned_keys.contains(key)) positions_[key] = position;
  }
}

void ImportProgress::StartRecording() {
  if (path_.empty()) return;
  std::string text = fmt::format("{}{} {} {}\n", kSignature, cluster_id_, plan_hash_, token_prefix_);
  for (const auto& [key, position] : positions_) text += fmt::format("{} {}\n", key, position);
  file_.emplace(path_).AppendBytes(text);
  file_->Commit();
}

void ImportProgress::RemoveFile() {
  if (!path_.empty()) remove(path_);
}

std::string ImportProgress::GetToken(const PlannedBatch& batch) const {
  return fmt::format("{}-{:016x}", token_prefix_, batch.key);
}

bool ImportProgress::IsAcknowledged(const PlannedBatch& batch) const {
  const std::lock_guard lock(mutex_);
  return positions_.contains(batch.key);
}

void ImportProgress::RecordAcknowledgment(const PlannedBatch& batch, uint64_t position) {
  std::unique_lock lock(mutex_);
  positions_[batch.key] = position;
  if (!file_) return;
  file_->AppendBytes(fmt::format("{} {}\n", batch.key, position));
  lock.unlock();
  file_->SyncContents();
}

uint64_t ImportProgress::GetLastPosition() const {
  const std::lock_guard lock(mutex_);
  uint64_t last_position = 0;
  for (const auto& [key, position] : positions_) last_position = std::max(last_position, position);
  return last_position;
}

}  // namespace snapknn::transfer
