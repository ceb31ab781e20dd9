#include "tools/import/backup_columns.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "tools/formats/label_text.h"

namespace snapknn::transfer {

BackupColumns::BackupColumns(RowKind kind, const InputFiles& files) : kind_(kind), ids_(files.ids.at(0)) {
  if (!files.expire_times.empty()) expire_times_.emplace(files.expire_times[0]);
  if (files.labels.empty()) return;
  labels_.emplace(files.labels[0]);
  IndexLines();
}

void BackupColumns::IndexLines() {
  const std::string_view text = labels_->GetBytes();
  size_t offset = 0;
  for (uint64_t row = 0; row < ids_.GetRowCount(); ++row) {
    const size_t end = text.find('\n', offset);
    if (end == std::string_view::npos) {
      throw Error(ErrorCode::kInvalid, "{} has fewer lines than the {} rows of {}",
                  labels_->GetPath().string(), ids_.GetRowCount(), ids_.GetPath().string());
    }
    if (row % kLinesPerOffset == 0) line_offsets_.push_back(offset);
    max_line_bytes_ = std::max(max_line_bytes_, end - offset);
    offset = end + 1;
  }
  if (max_line_bytes_ <= std::string_view("[]").size()) line_offsets_ = std::vector<uint64_t>();
}

BackupColumns::Match BackupColumns::MatchRows(std::span<ChunkDigest> chunks, uint64_t rows_per_pass) const {
  constexpr uint64_t kRowsPerRead = 1 << 16;
  const uint64_t row_count = ids_.GetRowCount();
  const uint64_t pass_count = row_count / rows_per_pass + 1;
  // A later pass must not take a row index for an ID.
  std::vector<std::vector<bool>> is_done;
  for (const ChunkDigest& chunk : chunks) is_done.push_back(chunk.is_superseded);
  Match match;
  uint64_t first_missing_row = row_count;
  for (uint64_t pass = 0; pass < pass_count; ++pass) {
    const auto is_in_pass = [&](uint64_t id) { return (MixBits(id) >> 32) * pass_count >> 32 == pass; };
    absl::flat_hash_map<uint64_t, uint64_t> rows_by_id(row_count / pass_count * 8 / 7);
    for (uint64_t row = 0; row < row_count;) {
      for (const uint64_t id :
           ids_.ReadIds(row, std::min(kRowsPerRead, row_count - row), /*has_signed_ids=*/true)) {
        if (is_in_pass(id)) rows_by_id.emplace(id, row);
        ++row;
      }
    }
    for (size_t index = 0; index < chunks.size(); ++index) {
      ChunkDigest& chunk = chunks[index];
      for (size_t row = 0; row < chunk.ids.size(); ++row) {
        if (!is_in_pass(chunk.ids[row]) || is_done[index][row]) continue;
        is_done[index][row] = true;
        if (const auto entry = rows_by_id.find(chunk.ids[row]); entry != rows_by_id.end()) {
          chunk.ids[row] = std::exchange(entry->second, row_count);
        } else {
          chunk.is_superseded[row] = true;
          ++match.unknown_row_count;
        }
      }
    }
    for (const auto& [id, row] : rows_by_id) {
      match.missing_id_count += row != row_count;
      if (row >= first_missing_row) continue;
      first_missing_row = row;
      match.first_missing_id = id;
    }
  }
  return match;
}

RowBatch BackupColumns::ReadColumns(std::span<const uint64_t> rows, const RowRules& rules) const {
  RowBatch batch;
  if (expire_times_) {
    batch.expire_times.reserve(rows.size());
    for (const uint64_t row : rows)
      batch.expire_times.push_back(ConvertRestoredTime(rules, expire_times_->ReadTimes(row, 1)[0]));
  }
  if (line_offsets_.empty()) return batch;
  const std::string_view text = labels_->GetBytes();
  uint64_t next_row = 0;
  size_t offset = 0;
  for (size_t index = 0; const uint64_t row : rows) {
    if (row != next_row) {
      next_row = row - row % kLinesPerOffset;
      offset = line_offsets_[row / kLinesPerOffset];
    }
    for (; next_row < row; ++next_row) offset = text.find('\n', offset) + 1;
    const std::string_view line = text.substr(offset, text.find('\n', offset) - offset);
    SetColumnRow(batch.label_ends, batch.labels, index++, formats::ParseLabelText(GetLabelKind(kind_), line));
    offset += line.size() + 1;
    ++next_row;
  }
  return batch;
}

}  // namespace snapknn::transfer
