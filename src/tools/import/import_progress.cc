#include "tools/import/import_progress.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <boost/asio/ip/host_name.hpp>
#include <random>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::transfer {
namespace {

constexpr std::string_view kSignature = "snapknn-progress ";
constexpr int kFormatVersion = 4;
// The cluster remembers a token for at least this long.
constexpr std::chrono::milliseconds kTokenRetention = std::chrono::minutes(10);

// Does not depend on the order of the batches.
std::string HashPlan(const ImportPlan& plan) {
  uint64_t hash = 0;
  for (const PlannedBatch& batch : plan.batches) hash += MixBits(batch.key);
  return fmt::format("{:016x}", hash);
}

std::vector<const PlannedBatch*> ListBatches(const ImportPlan& plan) {
  std::vector<const PlannedBatch*> batches;
  for (const auto* list : {&plan.batches, &plan.exclusion_batches}) {
    for (const PlannedBatch& batch : *list) batches.push_back(&batch);
  }
  return batches;
}

std::string FormatMask(const PlannedBatch& batch) {
  std::string mask;
  for (const bool is_superseded : batch.is_superseded) mask += is_superseded ? '1' : '0';
  return mask.substr(0, mask.rfind('1') + 1);
}

// Converts `end_row` from an index among the rows that `mask` keeps to one among those that `batch` keeps.
// Returns nullopt if `batch` keeps an earlier row that `mask` omits, since that row may never have been sent.
std::optional<uint64_t> ConvertEndRow(uint64_t end_row, std::string_view mask, const PlannedBatch& batch) {
  uint64_t converted_row = 0;
  for (size_t row = 0; row < batch.is_superseded.size(); ++row) {
    const bool was_superseded = row < mask.size() && mask[row] == '1';
    if (end_row == 0 && !was_superseded) break;
    if (was_superseded && !batch.is_superseded[row]) return std::nullopt;
    if (!was_superseded) --end_row;
    if (!batch.is_superseded[row]) ++converted_row;
  }
  return converted_row;
}

std::string FormatToken(std::string_view prefix, const PlannedBatch& batch, RowRange range) {
  const bool is_whole_batch = range.end - range.begin == batch.row_count;
  return fmt::format("{}-{:016x}{}", prefix, batch.key,
                     is_whole_batch ? "" : fmt::format("-{}-{}", range.begin, range.end));
}

std::string CreateTokenPrefix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

}  // namespace

ImportProgress::ImportProgress(std::filesystem::path path, const std::string& cluster_id,
                               const ImportPlan& plan, bool may_resend)
    : path_(std::move(path)),
      cluster_id_(cluster_id),
      plan_hash_(HashPlan(plan)),
      batch_bytes_(plan.batch_bytes),
      may_resend_(may_resend),
      new_token_prefix_(CreateTokenPrefix()) {
  Reload(plan);
}

std::vector<std::string> ImportProgress::ListLoadNames() const {
  std::vector names{plan_hash_, new_token_prefix_};
  if (!recorded_token_prefix_.empty()) names.push_back(recorded_token_prefix_);
  // A run that is suspended before it has written the file has nothing else in common with its rerun.
  if (!path_.empty())
    names.push_back(boost::asio::ip::host_name() + ':' + weakly_canonical(absolute(path_)).string());
  return names;
}

void ImportProgress::Reload(const ImportPlan& plan) {
  {
    const MutexLock lock(mutex_);
    batches_by_key_.clear();
  }
  is_resumed_ = false;
  token_prefix_ = new_token_prefix_;
  if (exists(path_)) ReadFile(plan);
  for (const PlannedBatch* batch : ListBatches(plan)) {
    if (const RowRange range = GetPendingRange(*batch); range.begin < range.end) GetResendTimeout(*batch);
  }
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
  recorded_token_prefix_ = token_prefix;
  std::optional<int64_t> dropped_send_time_ms;
  // Of several batches with the same contents, the last one supersedes the others.
  absl::flat_hash_map<uint64_t, const PlannedBatch*> batches;
  for (const PlannedBatch* batch : ListBatches(plan))
    batches[version > 3 ? batch->content_hash : batch->key] = batch;
  absl::flat_hash_map<uint64_t, std::string> masks;
  absl::flat_hash_map<uint64_t, RowRange> recorded_ranges;
  const MutexLock lock(mutex_);
  for (uint64_t key = 0, position = 0; stream >> key >> position;) {
    uint64_t recorded_end_row = UINT64_MAX;
    int64_t send_time_ms = 0;
    std::string token;
    std::string mask;
    if (version > 1) stream >> recorded_end_row;
    if (version > 3) stream >> send_time_ms >> token >> mask;
    const PlannedBatch* const batch = batches[key];
    std::optional<uint64_t> end_row;
    if (batch != nullptr) {
      end_row = version > 3
                    ? ConvertEndRow(recorded_end_row, masks.try_emplace(key, mask).first->second, *batch)
                    : std::min(recorded_end_row, batch->row_count);
    }
    if (end_row) {
      RowRange& recorded_range = recorded_ranges[batch->key];
      recorded_range.end = version > 3 ? recorded_end_row : *end_row;
      if (position > 0) recorded_range.begin = recorded_range.end;
      BatchProgress& progress = AddEntry(*batch, position, *end_row);
      if (progress.pending_rows.begin == progress.pending_rows.end) continue;
      progress.send_time_ms = send_time_ms;
      progress.token = version > 3 ? token : FormatToken(token_prefix, *batch, progress.pending_rows);
    } else if (position > 0) {
      ThrowChangedBatches(batch_bytes);
    } else {
      dropped_send_time_ms = std::min(send_time_ms, dropped_send_time_ms.value_or(INT64_MAX));
    }
  }
  // A pending request with newly superseded rows has other contents, so the cluster would refuse its token.
  for (auto& [key, progress] : batches_by_key_) {
    const RowRange recorded_range = recorded_ranges.at(key);
    const uint64_t row_count = progress.pending_rows.end - progress.pending_rows.begin;
    if (row_count == 0 || row_count == recorded_range.end - recorded_range.begin) continue;
    dropped_send_time_ms =
        std::min(std::exchange(progress.send_time_ms, 0), dropped_send_time_ms.value_or(INT64_MAX));
    progress.pending_rows.end = progress.pending_rows.begin;
    progress.token.clear();
  }
  if (dropped_send_time_ms && !may_resend_)
    ThrowUnknownOutcome("its rows or --batch-size have changed, or added rows repeat its IDs",
                        *dropped_send_time_ms);
  // This plan may overwrite the rows of a dropped request. If the input later changes back, that request's
  // token must not suppress them.
  if (!dropped_send_time_ms) token_prefix_ = token_prefix;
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

void ImportProgress::ThrowUnknownOutcome(std::string_view cause, int64_t send_time_ms) const {
  throw Error(
      ErrorCode::kInvalid,
      "cannot resume from --progress-file {}: a request without an acknowledgment may have been applied, "
      "and {}. Sending its rows again would undo their removals and updates since {}. Pass "
      "--resend-unacknowledged, and then repeat any such writes of other clients",
      path_.string(), cause,
      send_time_ms == 0
          ? "the first run"
          : absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(send_time_ms), absl::UTCTimeZone()));
}

ImportProgress::BatchProgress& ImportProgress::AddEntry(const PlannedBatch& batch, uint64_t position,
                                                        uint64_t end_row) {
  const auto [entry, is_new] = batches_by_key_.try_emplace(batch.key);
  BatchProgress& progress = entry->second;
  if (is_new && !path_.empty())
    progress = {.content_hash = batch.content_hash, .unwritten_mask = FormatMask(batch)};
  progress.pending_rows.end = end_row;
  if (position > 0) {
    progress.pending_rows.begin = end_row;
    progress.last_position = position;
    progress.send_time_ms = 0;
    progress.token.clear();
  }
  return progress;
}

std::string ImportProgress::FormatEntry(BatchProgress& batch, uint64_t position, uint64_t end_row) {
  const std::string mask = std::exchange(batch.unwritten_mask, {});
  return fmt::format("{} {} {} {} {} {}\n", batch.content_hash, position, end_row, batch.send_time_ms,
                     batch.token.empty() ? "-" : batch.token, mask.empty() ? "-" : mask);
}

void ImportProgress::StartRecording() {
  if (path_.empty()) return;
  const MutexLock lock(mutex_);
  std::string text = fmt::format("{}{} {} {} {} {}\n", kSignature, kFormatVersion, cluster_id_, plan_hash_,
                                 token_prefix_, batch_bytes_);
  for (auto& [key, batch] : batches_by_key_) {
    const RowRange range = batch.pending_rows;
    if (batch.last_position > 0) text += FormatEntry(batch, batch.last_position, range.begin);
    if (range.begin < range.end) text += FormatEntry(batch, 0, range.end);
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

std::chrono::milliseconds ImportProgress::GetResendTimeout(const PlannedBatch& batch) const {
  if (may_resend_) return std::chrono::milliseconds::max();
  const MutexLock lock(mutex_);
  const int64_t send_time_ms = batches_by_key_.at(batch.key).send_time_ms;
  const std::chrono::milliseconds age(absl::ToUnixMillis(absl::Now()) - send_time_ms);
  // A send time in the future shows that the clock has changed, so the age is unknown.
  if (age < -std::chrono::seconds(5) || age >= kTokenRetention)
    ThrowUnknownOutcome("the cluster recognizes a repeated request for only 10 minutes", send_time_ms);
  return kTokenRetention - age;
}

std::string ImportProgress::StartRequest(const PlannedBatch& batch, RowRange range) {
  std::string token;
  {
    const MutexLock lock(mutex_);
    BatchProgress& progress = AddEntry(batch, 0, range.end);
    if (progress.token.empty()) {
      progress.token = FormatToken(token_prefix_, batch, range);
      progress.send_time_ms = absl::ToUnixMillis(absl::Now());
    }
    if (file_) file_->AppendBytes(FormatEntry(progress, 0, range.end));
    token = progress.token;
  }
  if (file_) file_->SyncContents();  // After a power loss, an unrecorded request would count as never sent.
  return token;
}

void ImportProgress::RecordAcknowledgment(const PlannedBatch& batch, RowRange range, uint64_t position) {
  {
    const MutexLock lock(mutex_);
    BatchProgress& progress = AddEntry(batch, position, range.end);
    if (file_) file_->AppendBytes(FormatEntry(progress, position, range.end));
  }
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
