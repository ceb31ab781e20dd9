#include "tools/formats/array_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "tools/formats/array_file.h"

namespace snapknn::formats {
namespace {

class ArrayTable {
 public:
  ArrayTable(const ArrayPaths& paths, bool has_signed_ids)
      : vectors_(paths.vectors),
        ids_(OpenColumn(paths.ids)),
        expire_times_(OpenColumn(paths.expire_times)),
        has_signed_ids_(has_signed_ids) {
    vectors_.ReadVectors(0, 0);  // Checks the shape and the type.
  }

  uint64_t GetRowCount() const { return vectors_.GetRowCount(); }

  void VisitRows(uint64_t first_row, uint64_t row_count, RowVisitor visit) const {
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
  bool has_signed_ids_;
};

class ArrayTableReader : public TableReader {
 public:
  ArrayTableReader(std::shared_ptr<const ArrayTable> table, ChunkSize chunk_size)
      : table_(std::move(table)), chunk_size_(chunk_size) {}

  TableChunk ReadChunk() override {
    const uint64_t row_count = std::min(chunk_size_.row_count, table_->GetRowCount() - next_row_);
    if (row_count == 0) return {};
    return std::bind_front(&ArrayTable::VisitRows, table_, std::exchange(next_row_, next_row_ + row_count),
                           row_count);
  }

 private:
  std::shared_ptr<const ArrayTable> table_;
  ChunkSize chunk_size_;
  uint64_t next_row_ = 0;
};

}  // namespace

std::unique_ptr<TableReader> OpenArrayTable(const ArrayPaths& paths, const TableOptions& options,
                                            ChunkSize chunk_size) {
  return std::make_unique<ArrayTableReader>(std::make_shared<ArrayTable>(paths, options.has_signed_ids),
                                            chunk_size);
}

}  // namespace snapknn::formats
