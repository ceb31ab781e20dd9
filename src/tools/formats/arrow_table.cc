#include "tools/formats/arrow_table.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/formats/field_text.h"
#include "tools/formats/python_process.h"

namespace snapknn::formats {
namespace {

constexpr std::string_view kScript =
#include "read_tables.py.inc"
    ;

// The buffers of one frame, in the order of their transmission. read_tables.py describes them.
enum BufferIndex : uint8_t {
  kPath,
  kHeader,
  kNameSizes,
  kNames,
  kIdSizes,
  kIds,
  kTimeSizes,
  kTimes,
  kVectorSizes,
  kVectors,
  kBufferCount
};
using TableFrame = std::array<std::string, kBufferCount>;

struct FrameHeader {
  uint64_t first_row;
  uint64_t has_text_vectors;
};

// Iterates over concatenated values, whose sizes in bytes are a separate array of int32.
class ValueCursor {
 public:
  ValueCursor(std::string_view sizes, std::string_view values) : sizes_(sizes), values_(values) {}

  bool HasValue() const { return sizes_.size() >= sizeof(int32_t); }

  // Returns an empty value after the last one.
  std::string_view TakeValue() {
    if (!HasValue()) return {};
    const std::string_view value = values_.substr(0, LoadValue<int32_t>(sizes_));
    sizes_.remove_prefix(sizeof(int32_t));
    values_.remove_prefix(value.size());
    return value;
  }

 private:
  std::string_view sizes_;
  std::string_view values_;
};

void CopyFiniteValues(std::string_view bytes, std::vector<float>& vector) {
  vector.clear();
  AppendArray(vector, bytes);
  const auto is_invalid = [](float value) { return !std::isfinite(value); };
  if (std::ranges::count_if(vector, is_invalid) == 0) return;  // Unlike a search, this loop is vectorized.
  const auto value = std::ranges::find_if(vector, is_invalid);
  throw Error(ErrorCode::kInvalid, "vector[{}] is {}; fill or drop the row", value - vector.begin(),
              std::isnan(*value) ? "null or NaN, which is not finite" : "infinite or overflows float32");
}

void VisitFrame(const std::shared_ptr<const TableFrame>& frame_owner, FileFormat format,
                const TableOptions& options, RowVisitor visit) {
  const TableFrame& frame = *frame_owner;
  const auto header = LoadValue<FrameHeader>(frame[kHeader]);
  std::vector<std::string_view> unread_columns;
  for (ValueCursor names(frame[kNameSizes], frame[kNames]); names.HasValue();)
    unread_columns.push_back(names.TakeValue());
  ValueCursor ids(frame[kIdSizes], frame[kIds]);
  ValueCursor times(frame[kTimeSizes], frame[kTimes]);
  ValueCursor vectors(frame[kVectorSizes], frame[kVectors]);

  TableRow row{.has_expire_column = times.HasValue(), .unread_columns = unread_columns};
  std::vector<float> values;
  for (uint64_t row_index = header.first_row; ids.HasValue(); ++row_index) {
    const std::string_view id = ids.TakeValue();
    const std::string_view time = times.TakeValue();
    const std::string_view vector = vectors.TakeValue();
    // A spreadsheet writes a blank row as a line of separators.
    if (format == FileFormat::kCsv && id.empty() && time.empty() && vector.empty()) continue;
    std::string_view column = options.id_column;
    try {
      row.id = ParseId(id, options.has_signed_ids);
      column = options.expire_column;
      if (row.has_expire_column) row.expire_time_ms = ParseExpireTime(time);
      column = options.vector_column;
      if (vector.empty())
        throw Error(ErrorCode::kInvalid, "the vector of ID {} is null or empty; fill or drop the row", id);
      header.has_text_vectors != 0 ? ParseVector(vector, values) : CopyFiniteValues(vector, values);
      row.vector = values;
      column = {};
      visit(row);
      row.unread_columns = {};
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: row {}{}: {}", frame[kPath], row_index,
                  column.empty() ? fmt::format(" (ID {})", id) : ", column " + QuoteText(column),
                  error.what());
    }
  }
}

class ArrowTableReader : public TableReader {
 public:
  ArrowTableReader(FileFormat format, const std::vector<std::filesystem::path>& paths,
                   const TableOptions& options, ChunkSize chunk_size)
      : format_(format),
        options_(options),
        process_(
            fmt::format("reading the {} file {}", GetFormatName(), paths.front().string()), kScript,
            {GetFormatName(), options.id_column, options.vector_column, options.expire_column,
             std::to_string(format == FileFormat::kCsv ? chunk_size.text_bytes : chunk_size.row_count)}) {
    // A directory can have more paths than a command line may hold. Each path is sent with its final NUL.
    for (const std::filesystem::path& path : paths)
      process_.WriteInput({path.c_str(), path.native().size() + 1});
    process_.CloseInput();
  }

  TableChunk ReadChunk() override {
    const auto frame = std::make_shared<TableFrame>();
    std::array<uint64_t, kBufferCount> sizes{};
    if (!process_.ReadOutput({reinterpret_cast<char*>(sizes.data()), sizeof(sizes)})) return {};
    bool is_valid = sizes[kHeader] == sizeof(FrameHeader);
    for (size_t index = 0; is_valid && index < kBufferCount; ++index) {
      (*frame)[index].resize(sizes[index]);
      is_valid = process_.ReadOutput((*frame)[index]);
    }
    if (!is_valid)
      throw Error(ErrorCode::kInvalid, "the first python3 on PATH writes other text to its standard output");
    return std::bind_front(VisitFrame, frame, format_, options_);
  }

 private:
  const char* GetFormatName() const { return format_ == FileFormat::kCsv ? "CSV" : "Parquet"; }

  FileFormat format_;
  TableOptions options_;
  PythonProcess process_;
};

}  // namespace

std::unique_ptr<TableReader> OpenArrowTables(FileFormat format,
                                             const std::vector<std::filesystem::path>& paths,
                                             const TableOptions& options, ChunkSize chunk_size) {
  return std::make_unique<ArrowTableReader>(format, paths, options, chunk_size);
}

}  // namespace snapknn::formats
