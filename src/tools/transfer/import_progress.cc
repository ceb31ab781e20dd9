#include "tools/transfer/import_progress.h"

#include <random>
#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::transfer {
namespace {

constexpr std::string_view kSignature = "snapknn-progress ";
constexpr int kFormatVersion = 3;

// Does not depend on the order of the batches.
std::string HashPlan(const ImportPlan& plan) {
  uint64_t hash = 0;
  for (const PlannedBatch& batch : plan.batches) hash += MixBits(batch.key);
  return fmt::format("{:016x}", hash);
}

std::string FormatEntry(uint64_t key, uint64_t position, uint64_t end_row) {
  return fmt::format("{} {} {}\n", key, position, end_row);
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
      batch_bytes_(plan.batch_bytes),
      token_prefix_(CreateTokenPrefix()) {
  if (exists(path_)) ReadFile(plan);
}

void ImportProgress::ReadFile(const ImportPlan& plan) {
  const formats::MappedFile file(path_);
  std::string_view text = file.GetBytes();
  was_empty_file_ = text.empty();
  if (was_empty_file_) return;
  if (!text.starts_with(kSignature)) {
    throw Error(ErrorCode::kInvalid, "--progress-file {} exists and does not start with '{}'", path_.string(),
                kSignature);
  }
  text.remove_prefix(kSignature.size());
  // An interrupted append leaves a partial last line.
  std::istringstream stream(std::string(text.substr(0, text.rfind('\n') + 1)));

  int version = 0;
  std::string cluster_id;
  std::string plan_hash;
  std::string token_prefix;
  stream >> version >> cluster_id >> plan_hash >> token_prefix;
  size_t batch_bytes = 0;
  if (version > 2) stream >> batch_bytes;
  if (version < 1 || version > kFormatVersion) {
    throw Error(ErrorCode::kInvalid,
                "--progress-file {} has version {}, but this program reads versions 1 to {}", path_.string(),
                version, kFormatVersion);
  }
  if (cluster_id != cluster_id_) {
    throw Error(
        ErrorCode::kInvalid,
        "--progress-file {} belongs to cluster {}, but this is cluster {}; delete it to send every row",
        path_.string(), cluster_id, cluster_id_);
  }

  is_resumed_ = plan_hash == plan_hash_;
  bool has_dropped_request = false;
  absl::flat_hash_map<uint64_t, uint64_t> row_counts;
  for (const PlannedBatch& batch : plan.batches) row_counts[batch.key] = batch.row_count;
  for (uint64_t key = 0, position = 0; stream >> key >> position;) {
    uint64_t end_row = UINT64_MAX;
    if (version > 1) stream >> end_row;
    if (row_counts.contains(key)) {
      AddEntry(key, position, std::min(end_row, row_counts[key]));
    } else if (position > 0) {
      ThrowChangedBatches(batch_bytes);
    } else {
      has_dropped_request = true;
    }
  }
  // This plan may overwrite the rows of a dropped request. If the input later changes back, that request's
  // token must not suppress them.
  if (!has_dropped_request) token_prefix_ = token_prefix;
}

void ImportProgress::ThrowChangedBatches(size_t recorded_batch_bytes) const {
  const bool has_other_size = recorded_batch_bytes != 0 && recorded_batch_bytes != batch_bytes_;
  throw Error(
      ErrorCode::kInvalid,
      "cannot resume from --progress-file {}: {}. Deleting the file instead sends every row again, "
      "which undoes the removals and updates since the first run",
      path_.string(),
      has_other_size
          ? fmt::format("it was written with another batch size; pass --batch-size {}", recorded_batch_bytes)
          : "the input no longer has the batches that were acknowledged; finish with the files and flags "
            "of the first run, and then import only the changed rows");
}

void ImportProgress::AddEntry(uint64_t key, uint64_t position, uint64_t end_row) {
  const MutexLock lock(mutex_);
  BatchProgress& batch = batches_by_key_[key];
  batch.pending_rows.end = end_row;
  if (position > 0) batch = {.pending_rows = {end_row, end_row}, .last_position = position};
  if (file_) file_->AppendBytes(FormatEntry(key, position, end_row));
}

void ImportProgress::StartRecording() {
  if (path_.empty()) return;
  const MutexLock lock(mutex_);
  std::string text = fmt::format("{}{} {} {} {} {}\n", kSignature, kFormatVersion, cluster_id_, plan_hash_,
                                 token_prefix_, batch_bytes_);
  for (const auto& [key, batch] : batches_by_key_) {
    text += FormatEntry(key, batch.last_position, batch.pending_rows.begin) +
            FormatEntry(key, 0, batch.pending_rows.end);
  }
  file_.emplace(path_).AppendBytes(text);
  file_->Commit();
}

void ImportProgress::RemoveFile() {
  if (was_empty_file_) {
    resize_file(path_, 0);
  } else if (!path_.empty()) {
    remove(path_);
  }
}

RowRange ImportProgress::GetPendingRange(const PlannedBatch& batch) const {
  const MutexLock lock(mutex_);
  const auto entry = batches_by_key_.find(batch.key);
  return entry == batches_by_key_.end() ? RowRange() : entry->second.pending_rows;
}

std::string ImportProgress::StartRequest(const PlannedBatch& batch, RowRange range) {
  AddEntry(batch.key, 0, range.end);
  const bool is_whole_batch = range.end - range.begin == batch.row_count;
  return fmt::format("{}-{:016x}{}", token_prefix_, batch.key,
                     is_whole_batch ? "" : fmt::format("-{}-{}", range.begin, range.end));
}

void ImportProgress::RecordAcknowledgment(const PlannedBatch& batch, RowRange range, uint64_t position) {
  AddEntry(batch.key, position, range.end);
  if (file_) file_->SyncContents();
}

uint64_t ImportProgress::GetLastPosition() const {
  const MutexLock lock(mutex_);
  uint64_t last_position = 0;
  for (const auto& [key, batch] : batches_by_key_)
    last_position = std::max(last_position, batch.last_position);
  return last_position;
}

}  // namespace snapknn::transfer
