#include "tools/formats/parquet_table.h"

#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/expire_names.h"
#include "tools/formats/python_process.h"
#include "tools/formats/row_decoder.h"

namespace snapknn::formats {
namespace {

constexpr std::string_view kEncodingModule =
#include "encode_columns.py.inc"
    ;
constexpr std::string_view kExpireFieldsModule =
#include "expire_fields.py.inc"
    ;

// The script's first line defines the modules that it imports, whose sources are the last arguments.
constexpr std::string_view kScript =
    "for name in 'encode_columns', 'expire_fields': "
    "exec(sys.argv.pop(), vars(sys.modules.setdefault(name, type(sys)(name))))\n"
#include "read_parquet.py.inc"
    ;

// The buffers of one frame, in the order of their transmission. read_parquet.py describes them.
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
  kLabelSizes,
  kLabels,
  kFieldRows,
  kFieldNameSizes,
  kFieldNames,
  kBufferCount
};
using TableFrame = std::array<std::string, kBufferCount>;

// read_parquet.py describes these values.
enum class FrameKind : uint8_t { kFloatVectors, kTextVectors, kMissingId, kMissingVector, kNamedVectors };

struct FrameHeader {
  uint64_t first_row;
  FrameKind kind;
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

void VisitFrame(const std::shared_ptr<const TableFrame>& frame_owner, const TableOptions& options,
                RowVisitor visit) {
  const TableFrame& frame = *frame_owner;
  const auto header = LoadValue<FrameHeader>(frame[kHeader]);
  std::vector<std::string_view> unread_columns;
  for (ValueCursor names(frame[kNameSizes], frame[kNames]); names.HasValue();)
    unread_columns.push_back(names.TakeValue());
  try {
    if (header.kind == FrameKind::kNamedVectors)
      ThrowNestedColumn(options, ColumnRole::kVector, unread_columns);
    if (header.kind == FrameKind::kMissingId || header.kind == FrameKind::kMissingVector) {
      ThrowMissingColumn("the Parquet file has no column", options,
                         header.kind == FrameKind::kMissingId ? ColumnRole::kId : ColumnRole::kVector,
                         unread_columns);
    }
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalid, "{}: {}", frame[kPath], error.what());
  }
  ValueCursor ids(frame[kIdSizes], frame[kIds]);
  ValueCursor times(frame[kTimeSizes], frame[kTimes]);
  ValueCursor vectors(frame[kVectorSizes], frame[kVectors]);
  ValueCursor labels(frame[kLabelSizes], frame[kLabels]);
  ValueCursor field_names(frame[kFieldNameSizes], frame[kFieldNames]);
  const std::vector<uint64_t> field_rows = CopyArray<uint64_t>(frame[kFieldRows]);
  auto field_row = field_rows.begin();
  std::vector<std::string_view> filled_columns;

  RowDecoder decoder(options,
                     {.path = frame[kPath],
                      .has_expire_column = times.HasValue(),
                      .unread_columns = unread_columns,
                      .has_label_column = labels.HasValue()},
                     "row");
  for (uint64_t row_index = header.first_row; ids.HasValue(); ++row_index) {
    filled_columns.clear();
    for (; field_row != field_rows.end() && header.first_row + *field_row == row_index; ++field_row)
      filled_columns.push_back(field_names.TakeValue());
    decoder.VisitRow({ids.TakeValue(), times.TakeValue(), vectors.TakeValue(),
                      header.kind == FrameKind::kTextVectors, filled_columns, labels.TakeValue()},
                     row_index, visit);
  }
}

std::vector<std::string> BuildScriptArguments(const TableOptions& options, ChunkSize chunk_size) {
  std::vector<std::string> arguments = options.ignored_columns;
  arguments.insert(arguments.begin(), {options.id_column, options.vector_column, options.expire_column,
                                       options.label_column, std::to_string(chunk_size.row_count),
                                       options.may_infer_ids ? GetColumnFlag(options, ColumnRole::kId) : "",
                                       std::to_string(kMaxRowNumberDigitCount), kExpireNamePattern});
  arguments.emplace_back(kExpireFieldsModule);
  arguments.emplace_back(kEncodingModule);
  return arguments;
}

class ParquetTableReader : public TableReader {
 public:
  ParquetTableReader(const std::vector<std::filesystem::path>& paths, const TableOptions& options,
                     ChunkSize chunk_size)
      : options_(options),
        process_("reading the Parquet file " + paths.front().string(), kScript,
                 BuildScriptArguments(options, chunk_size)) {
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
    return std::bind_front(VisitFrame, frame, options_);
  }

 private:
  TableOptions options_;
  PythonProcess process_;
};

}  // namespace

std::unique_ptr<TableReader> OpenParquetTables(const std::vector<std::filesystem::path>& paths,
                                               const TableOptions& options, ChunkSize chunk_size) {
  return std::make_unique<ParquetTableReader>(paths, options, chunk_size);
}

}  // namespace snapknn::formats
