// Records which batches of an import are acknowledged, so that an interrupted import can resume.
//
// The file is text. Its first line is "snapknn-progress 1 CLUSTER_ID PLAN_HASH TOKEN_PREFIX", where 1 is the
// format version. Every other line is "BATCH_KEY POSITION". Batches are identified by their contents, so the
// rows of a changed file are never skipped, whatever its size and modification time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

#include "tools/formats/output_file.h"
#include "tools/transfer/import_plan.h"

namespace snapknn::transfer {

class ImportProgress {
 public:
  // Reads `path` if it exists. With an empty `path`, nothing is stored. Throws Error(kInvalid) if the file is
  // not a progress file of this cluster.
  ImportProgress(std::filesystem::path path, const std::string& cluster_id, const ImportPlan& plan);

  // Returns whether an earlier run started to send exactly this plan.
  bool IsResumed() const { return is_resumed_; }

  // Creates or rewrites the file. Call it before the first batch is sent.
  void StartRecording();
  void RemoveFile();

  // A resumed run uses the same tokens, so a batch whose acknowledgment was lost is not applied again.
  std::string GetToken(const PlannedBatch& batch) const;

  // These methods are thread-safe.
  bool IsAcknowledged(const PlannedBatch& batch) const;
  void RecordAcknowledgment(const PlannedBatch& batch, uint64_t position);
  uint64_t GetLastPosition() const;  // 0 if no batch is acknowledged.

 private:
  void ReadFile(const ImportPlan& plan);

  const std::filesystem::path path_;
  const std::string cluster_id_;
  const std::string plan_hash_;
  std::string token_prefix_;
  bool is_resumed_ = false;

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, uint64_t> positions_;  // By batch key.
  std::optional<formats::OutputFile> file_;
};

}  // namespace snapknn::transfer
