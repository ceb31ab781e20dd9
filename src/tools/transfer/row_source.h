// The input files of an import, as validated batches of rows.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/space.h"

namespace snapknn::transfer {

enum class RowKind : uint8_t { kItem, kUser };

// The files of one kind of row. `ids` and `expire_times` are empty, or parallel to `vectors`.
struct InputFiles {
  std::vector<std::filesystem::path> vectors;
  std::vector<std::filesystem::path> ids;
  std::vector<std::filesystem::path> expire_times;
};

// What the cluster requires of each row.
struct RowRules {
  Space space;
  bool has_window = false;
};

struct RowBatch {
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<int64_t> expire_times;  // Empty, or one per row.
  std::set<std::string> ignored_fields;
};

// One vector file, with its ID and expire time files. Methods are thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual const std::filesystem::path& GetPath() const = 0;
  virtual bool IsText() const = 0;
  virtual size_t GetBatchCount() const = 0;
  // Throws Error(kInvalid) naming the file and the first invalid row.
  virtual RowBatch ReadBatch(size_t batch_index) const = 0;
};

// Returns one source per vector file. Files named *.jsonl, *.ndjson or *.json are JSON Lines. A single array
// file without an ID file has its row indices as IDs. A batch covers about `batch_bytes` of rows. Throws
// Error(kInvalid) if the files do not match each other or the rules.
std::vector<std::shared_ptr<const RowSource>> OpenRowSources(RowKind kind, const InputFiles& files,
                                                             RowRules rules, size_t batch_bytes);

}  // namespace snapknn::transfer
