#include "tools/transfer/row_source.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "base/error.h"
#include "tools/formats/array_file.h"
#include "tools/formats/json_lines.h"

namespace snapknn::transfer {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kZeroVectorProblem = "a zero vector has no cosine score";
constexpr std::string_view kWindowProblem =
    "the cluster has a --window, so items without expire times would all expire together";
constexpr size_t kMaxIgnoredFieldCount = 8;
// A float32 typically takes 12 to 20 bytes of JSON. At worst it takes 2, and the request is still below 64
// MiB.
constexpr size_t kTextBytesPerByte = 4;
constexpr size_t kMaxTextBytes = 16 << 20;

bool IsScorable(Metric metric, std::span<const float> vector) {
  return metric != Metric::kCosine || std::ranges::any_of(vector, [](float value) { return value != 0; });
}

class ArraySource : public RowSource {
 public:
  // An empty path is an absent file.
  ArraySource(const Path& vectors, const Path& ids, const Path& expire_times, Space space, size_t batch_bytes)
      : vectors_(vectors),
        ids_(OpenColumn(ids)),
        expire_times_(OpenColumn(expire_times)),
        space_(space),
        batch_row_count_(std::max<size_t>(batch_bytes / (space.dimension * sizeof(float) + 16), 1)) {
    vectors_.ReadVectors(0, 0);  // Checks the shape and the type.
    if (vectors_.GetRowCount() > 0 && vectors_.GetColumnCount() != space.dimension) {
      throw Error(ErrorCode::kInvalid, "{}: the vectors have dimension {}, but the cluster has dimension {}",
                  vectors.string(), vectors_.GetColumnCount(), space.dimension);
    }
  }

  const Path& GetPath() const override { return vectors_.GetPath(); }
  bool IsText() const override { return false; }

  size_t GetBatchCount() const override {
    return (vectors_.GetRowCount() + batch_row_count_ - 1) / batch_row_count_;
  }

  RowBatch ReadBatch(size_t batch_index) const override {
    const uint64_t first_row = batch_index * batch_row_count_;
    const uint64_t row_count = std::min(batch_row_count_, vectors_.GetRowCount() - first_row);
    RowBatch batch;
    if (ids_) {
      batch.ids = ids_->ReadIds(first_row, row_count);
    } else {
      batch.ids.resize(row_count);
      std::iota(batch.ids.begin(), batch.ids.end(), first_row);
    }
    batch.vectors = vectors_.ReadVectors(first_row, row_count, batch.ids);
    if (expire_times_) batch.expire_times = expire_times_->ReadTimes(first_row, row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
      if (!IsScorable(space_.metric,
                      std::span(batch.vectors).subspan(row * space_.dimension, space_.dimension))) {
        throw Error(ErrorCode::kInvalid, "{}: row {} (ID {}): {}", vectors_.GetPath().string(),
                    first_row + row, batch.ids[row], kZeroVectorProblem);
      }
    }
    return batch;
  }

 private:
  std::optional<formats::ArrayFile> OpenColumn(const Path& path) const {
    if (path.empty()) return std::nullopt;
    formats::ArrayFile column(path);
    if (column.GetRowCount() != vectors_.GetRowCount()) {
      throw Error(ErrorCode::kInvalid, "{} has {} rows, but {} has {}", path.string(), column.GetRowCount(),
                  vectors_.GetPath().string(), vectors_.GetRowCount());
    }
    return column;
  }

  formats::ArrayFile vectors_;
  std::optional<formats::ArrayFile> ids_;
  std::optional<formats::ArrayFile> expire_times_;
  Space space_;
  uint64_t batch_row_count_;
};

class JsonLinesSource : public RowSource {
 public:
  JsonLinesSource(const Path& path, RowKind kind, RowRules rules, size_t batch_bytes)
      : file_(path, std::min(kTextBytesPerByte * batch_bytes, kMaxTextBytes)), kind_(kind), rules_(rules) {}

  const Path& GetPath() const override { return file_.GetPath(); }
  bool IsText() const override { return true; }
  size_t GetBatchCount() const override { return file_.GetChunkCount(); }

  RowBatch ReadBatch(size_t batch_index) const override {
    RowBatch batch;
    file_.VisitRows(batch_index, [&](const formats::JsonRow& row) {
      CheckRow(row);
      batch.ids.push_back(row.id);
      batch.vectors.insert(batch.vectors.end(), row.vector.begin(), row.vector.end());
      if (kind_ == RowKind::kItem) batch.expire_times.push_back(row.expire_time_ms.value_or(-1));
      for (const std::string& field : row.ignored_fields) {
        if (batch.ignored_fields.size() < kMaxIgnoredFieldCount) batch.ignored_fields.insert(field);
      }
    });
    return batch;
  }

 private:
  void CheckRow(const formats::JsonRow& row) const {
    const auto refuse_row = [&](std::string_view problem) {
      throw Error(ErrorCode::kInvalid, "ID {}: {}", row.id, problem);
    };
    if (row.vector.size() != rules_.space.dimension) {
      refuse_row(fmt::format("the vector has dimension {}, but the cluster has dimension {}",
                             row.vector.size(), rules_.space.dimension));
    }
    if (!IsScorable(rules_.space.metric, row.vector)) refuse_row(kZeroVectorProblem);
    if (kind_ == RowKind::kUser && row.expire_time_ms) refuse_row(R"(a user cannot have "expire_time_ms")");
    if (kind_ == RowKind::kItem && rules_.has_window && !row.expire_time_ms) {
      refuse_row(fmt::format(R"({}; add "expire_time_ms")", kWindowProblem));
    }
  }

  formats::JsonLinesFile file_;
  RowKind kind_;
  RowRules rules_;
};

bool IsJsonLines(const Path& path) {
  const std::string extension = formats::GetExtension(path);
  return extension == ".jsonl" || extension == ".ndjson" || extension == ".json";
}

void CheckFileLists(RowKind kind, const InputFiles& files, RowRules rules) {
  const std::string_view noun = kind == RowKind::kItem ? "item" : "user";
  const auto check_companions = [&](const std::vector<Path>& paths, const std::string& flag) {
    if (paths.empty()) return;
    if (paths.size() != files.vectors.size()) {
      throw Error(ErrorCode::kInvalid, "{} names {} files, but --{}s names {}", flag, paths.size(), noun,
                  files.vectors.size());
    }
    if (const auto path = std::ranges::find_if(files.vectors, IsJsonLines); path != files.vectors.end()) {
      throw Error(ErrorCode::kInvalid, "{} does not apply to {}: JSON Lines rows hold their own fields", flag,
                  path->string());
    }
  };
  check_companions(files.ids, fmt::format("--{}-ids", noun));
  check_companions(files.expire_times, "--expire-times");

  if (std::ranges::all_of(files.vectors, IsJsonLines)) return;
  if (files.vectors.size() > 1 && files.ids.empty()) {
    throw Error(ErrorCode::kInvalid,
                "--{0}s names {1} files without --{0}-ids, so their row indices would collide", noun,
                files.vectors.size());
  }
  if (kind == RowKind::kItem && rules.has_window && files.expire_times.empty()) {
    throw Error(ErrorCode::kInvalid, "{}; pass --expire-times", kWindowProblem);
  }
}

}  // namespace

std::vector<std::shared_ptr<const RowSource>> OpenRowSources(RowKind kind, const InputFiles& files,
                                                             RowRules rules, size_t batch_bytes) {
  CheckFileLists(kind, files, rules);
  std::vector<std::shared_ptr<const RowSource>> sources;
  for (size_t index = 0; index < files.vectors.size(); ++index) {
    const Path& path = files.vectors[index];
    if (IsJsonLines(path)) {
      sources.push_back(std::make_shared<JsonLinesSource>(path, kind, rules, batch_bytes));
    } else {
      const auto get_companion = [&](const std::vector<Path>& paths) {
        return paths.empty() ? Path() : paths[index];
      };
      sources.push_back(std::make_shared<ArraySource>(
          path, get_companion(files.ids), get_companion(files.expire_times), rules.space, batch_bytes));
    }
  }
  return sources;
}

}  // namespace snapknn::transfer
