// Records which batches of an import are acknowledged, so that an interrupted import can resume.
//
// The file is text. Its first line is "snapknn-progress 4 CLUSTER_ID PLAN_HASH TOKEN_PREFIX BATCH_BYTES",
// where 4 is the format version. Every other line is "CONTENT_HASH POSITION END_ROW SEND_TIME_MS TOKEN MASK":
// the batch's rows before END_ROW are acknowledged, or if POSITION is 0, were first sent at SEND_TIME_MS with
// TOKEN. In the first line of a batch, MASK has a 1 for each superseded row and a 0 for each other row up to
// the last 1. An empty TOKEN or MASK is "-". Batches are identified by their contents, so a changed file is
// noticed whatever its size and modification time.
//
// The lines of version 3 are "BATCH_KEY POSITION END_ROW". Version 2 has no BATCH_BYTES. Version 1 also has
// no END_ROW, and records only whole batches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "tools/formats/output_file.h"
#include "tools/import/import_plan.h"

namespace snapknn::transfer {

// A half-open range of the rows of a batch that are not superseded.
struct RowRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

class ImportProgress {
 public:
  // Reads `path` if it exists. With an empty `path`, nothing is stored. Throws Error(kInvalid) if the file is
  // not a progress file of this cluster, or if `plan` lacks an acknowledged batch, whose rows it might send
  // again. Without `may_resend`, it also throws if a pending request might be applied twice.
  ImportProgress(std::filesystem::path path, const std::string& cluster_id, const ImportPlan& plan,
                 bool may_resend = false);

  // Discards what was read, and reads the file again. Throws like the constructor.
  void Reload(const ImportPlan& plan);
  // Returns up to four names, of which two runs share one if they have the same plan or the same file.
  std::vector<std::string> ListLoadNames() const;

  // Returns whether an earlier run started to send exactly this plan.
  bool IsResumed() const { return is_resumed_; }

  // Creates or rewrites the file. Call it before the first batch is sent.
  void StartRecording();
  // A file that existed and was empty is emptied again instead.
  void RemoveFile();

  // The remaining methods are thread-safe.

  // The rows before the range are acknowledged. Those within it were sent in one request, whose outcome is
  // unknown.
  RowRange GetPendingRange(const PlannedBatch& batch) const;
  // Returns how much longer the batch's pending request can be sent without being applied twice. Throws
  // Error(kInvalid) if that time has passed. With `may_resend`, the time is unlimited.
  std::chrono::milliseconds GetResendTimeout(const PlannedBatch& batch) const;
  // Returns the request's token. A resumed run gets the same one, so its pending request is not applied
  // twice.
  std::string StartRequest(const PlannedBatch& batch, RowRange range);
  void RecordAcknowledgment(const PlannedBatch& batch, RowRange range, uint64_t position);
  uint64_t GetLastPosition() const;  // Returns 0 if no batch is acknowledged.

 private:
  struct BatchProgress {
    RowRange pending_rows;
    uint64_t last_position = 0;
    uint64_t content_hash = 0;
    std::string unwritten_mask;
    // These describe the pending request. Its time is 0 if an earlier format version recorded it.
    int64_t send_time_ms = 0;
    std::string token;
  };

  void ReadFile(const ImportPlan& plan);
  [[noreturn]] void ThrowChangedBatches(size_t recorded_batch_bytes) const;
  [[noreturn]] void ThrowUnknownOutcome(std::string_view cause, int64_t send_time_ms) const;
  BatchProgress& AddEntry(const PlannedBatch& batch, uint64_t position, uint64_t end_row)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static std::string FormatEntry(BatchProgress& batch, uint64_t position, uint64_t end_row);

  const std::filesystem::path path_;
  const std::string cluster_id_;
  const std::string plan_hash_;
  const size_t batch_bytes_;
  const bool may_resend_;
  const std::string new_token_prefix_;
  std::string recorded_token_prefix_;
  std::string token_prefix_;  // One of those two.
  bool is_resumed_ = false;
  bool was_empty_file_ = false;

  mutable Mutex mutex_;
  absl::flat_hash_map<uint64_t, BatchProgress> batches_by_key_ ABSL_GUARDED_BY(mutex_);
  std::optional<formats::OutputFile> file_;
};

}  // namespace snapknn::transfer
