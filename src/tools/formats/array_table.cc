#include "tools/formats/array_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "tools/formats/array_file.h"
#include "tools/formats/field_text.h"
#include "tools/formats/label_text.h"
#include "tools/formats/line_reader.h"

namespace snapknn::formats {
namespace {

// Removes the first line from `text`, and returns it.
std::string_view TakeLabelLine(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

class ArrayTable {
 public:
  ArrayTable(const ArrayPaths& paths, const TableOptions& options)
      : vectors_(paths.vectors),
        ids_(OpenColumn(paths.ids)),
        expire_times_(OpenColumn(paths.expire_times)),
        label_path_(paths.labels),
        label_kind_(options.label_kind),
        has_signed_ids_(options.has_signed_ids) {
    vectors_.ReadVectors(0, 0);  // Checks the shape and the type.
  }

  uint64_t GetRowCount() const { return vectors_.GetRowCount(); }

  [[noreturn]] void ThrowWrongLineCount(std::string_view comparison) const {
    throw Error(ErrorCode::kInvalid, "{} has {} lines than the {} rows of {}", label_path_.string(),
                comparison, GetRowCount(), vectors_.GetPath().string());
  }

  void VisitRows(uint64_t first_row, uint64_t row_count, LineBlock label_lines, RowVisitor visit) const {
    std::vector<uint64_t> ids =
        ids_ ? ids_->ReadIds(first_row, row_count, has_signed_ids_) : std::vector<uint64_t>(row_count);
    if (!ids_) std::iota(ids.begin(), ids.end(), first_row);
    const std::vector<float> vectors = vectors_.ReadVectors(first_row, row_count, ids);
    const std::vector<int64_t> expire_times =
        expire_times_ ? expire_times_->ReadTimes(first_row, row_count) : std::vector<int64_t>();
    const uint64_t dimension = vectors_.GetColumnCount();
    for (uint64_t index = 0; index < row_count; ++index) {
      TableRow row{.path = vectors_.GetPath().native(),
                   .id = ids[index],
                   .vector = std::span(vectors).subspan(index * dimension, dimension),
                   .has_expire_column = expire_times_.has_value()};
      if (expire_times_) row.expire_time_ms = expire_times[index];
      row.has_label_column = !label_path_.empty();
      const std::string labels =
          row.has_label_column ? ParseLabelLine(TakeLabelLine(label_lines.text), first_row + index, row.id)
                               : "";
      row.labels = labels;
      try {
        visit(row);
      } catch (const Error& error) {
        throw Error(ErrorCode::kInvalid, "{}{}: row {} (ID {}): {}", vectors_.GetPath().string(),
                    expire_times_ ? " with " + expire_times_->GetPath().string() : "", first_row + index,
                    row.id, error.what());
      }
    }
  }

 private:
  std::string ParseLabelLine(std::string_view line, uint64_t row, uint64_t id) const {
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    try {
      return ParseLabelText(label_kind_, line);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: line {} (ID {}): {}", label_path_.string(), row + 1, id,
                  error.what());
    }
  }

  std::optional<ArrayFile> OpenColumn(const std::filesystem::path& path) const {
    if (path.empty()) return std::nullopt;
    ArrayFile column(path);
    if (column.GetRowCount() != vectors_.GetRowCount()) {
      throw Error(ErrorCode::kInvalid, "{} has {} rows, but {} has {}", path.string(), column.GetRowCount(),
                  vectors_.GetPath().string(), vectors_.GetRowCount());
    }
    return column;
  }

  ArrayFile vectors_;
  std::optional<ArrayFile> ids_;
  std::optional<ArrayFile> expire_times_;
  std::filesystem::path label_path_;
  LabelKind label_kind_;
  bool has_signed_ids_;
};

class ArrayTableReader : public TableReader {
 public:
  ArrayTableReader(const ArrayPaths& paths, const TableOptions& options, ChunkSize chunk_size)
      : table_(std::make_shared<ArrayTable>(paths, options)), chunk_size_(chunk_size) {
    if (!paths.labels.empty()) label_reader_.emplace(paths.labels);
  }

  TableChunk ReadChunk() override {
    uint64_t row_count = std::min(chunk_size_.row_count, table_->GetRowCount() - next_row_);
    const LineBlock label_lines = label_reader_ ? TakeLabelLines(*label_reader_, row_count) : LineBlock();
    if (row_count == 0) return {};
    return std::bind_front(&ArrayTable::VisitRows, table_, std::exchange(next_row_, next_row_ + row_count),
                           row_count, label_lines);
  }

 private:
  // Lowers `row_count` to the lines of one block, so that long lines do not make a chunk large.
  LineBlock TakeLabelLines(LineReader& reader, uint64_t& row_count) {
    std::string_view& text = unread_lines_.text;
    // Blank lines may follow the last row.
    while (row_count == 0 ? StripWhitespace(text).empty() : text.empty()) {
      unread_lines_ = reader.ReadBlock(chunk_size_.text_bytes);
      if (text.empty()) break;
    }
    if (text.empty() != (row_count == 0)) table_->ThrowWrongLineCount(text.empty() ? "fewer" : "more");
    LineBlock lines = unread_lines_;
    uint64_t line_count = 0;
    for (; line_count < row_count && !text.empty(); ++line_count) TakeLabelLine(text);
    row_count = line_count;
    return lines;
  }

  std::shared_ptr<const ArrayTable> table_;
  ChunkSize chunk_size_;
  uint64_t next_row_ = 0;
  std::optional<LineReader> label_reader_;
  LineBlock unread_lines_;
};

}  // namespace

std::unique_ptr<TableReader> OpenArrayTable(const ArrayPaths& paths, const TableOptions& options,
                                            ChunkSize chunk_size) {
  return std::make_unique<ArrayTableReader>(paths, options, chunk_size);
}

}  // namespace snapknn::formats
