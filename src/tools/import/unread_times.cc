#include "tools/import/unread_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "tools/formats/expire_names.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {

using formats::QuoteText;

void ExpireTimeSummary::MergeFrom(ExpireTimeSummary other) {
  has_column |= other.has_column;
  dropping_names.merge(other.dropping_names);
  if (abbreviated_time.empty()) abbreviated_time = std::move(other.abbreviated_time);
  has_full_mantissa |= other.has_full_mantissa;
}

const std::string* FindEnclosingName(const NameSet& names, std::string_view column) {
  const auto match = std::ranges::find_if(names, [&](const std::string& name) {
    return absl::StartsWithIgnoreCase({column.data(), column.size()}, name) &&
           (column.size() == name.size() || column[name.size()] == '.');
  });
  return match == names.end() ? nullptr : &*match;
}

void UnreadTimeChecker::CheckRow(const formats::TableRow& row) {
  if (!row.expire_time_ms) {
    CheckUnreadColumns(row);
  } else if (source_.kind == RowKind::kUser) {
    ThrowUnreadExpireTime(expire_column_);
  }
  if (source_.kind == RowKind::kItem) SummarizeRow(row);
}

bool UnreadTimeChecker::IsUnreadExpireColumn(std::string_view column) {
  if (checked_columns_.contains(column)) return false;
  const bool is_expire_column =
      !column.empty() && absl::EqualsIgnoreCase(std::string(column), expire_column_);
  if (FindEnclosingName(source_.ignored_columns, column) == nullptr &&
      (is_expire_column || formats::HasExpireTimeName(column))) {
    const std::string* const name = FindEnclosingName(ignored_columns_, column);
    if (name == nullptr) return true;
    summary_.dropping_names.insert(*name);
  }
  if (checked_columns_.size() < kMaxUnreadColumnCount) checked_columns_.emplace(column);
  return false;
}

void UnreadTimeChecker::CheckUnreadColumns(const formats::TableRow& row) {
  for (const std::string_view column : row.filled_columns) {
    if (!IsUnreadExpireColumn(column)) continue;
    if (row.has_expire_column)
      ThrowUnreadExpireTime(column, fmt::format("copy it into {}, which is null", QuoteText(expire_column_)));
    ThrowUnreadExpireTime(
        column, column == expire_column_ ? "it is within a list, so write it as a column of its own" : "");
  }
  if (std::exchange(has_checked_partition_columns_, true)) return;
  for (const auto& [column, value] : source_.GetPartitionValues(row.path)) {
    if (value == "__HIVE_DEFAULT_PARTITION__" || formats::IsMissingValue(value) ||
        !IsUnreadExpireColumn(column))
      continue;
    ThrowUnreadExpireTime(
        column, "it is stored only in directory names, so write the table without partitioning by it");
  }
}

void UnreadTimeChecker::SummarizeRow(const formats::TableRow& row) {
  summary_.has_column |= row.has_expire_column;
  // printf's %g and %e round to this notation. Java's exact notation has no plus sign.
  const size_t mantissa_size = row.expire_text.find("e+");
  if (mantissa_size == std::string_view::npos || !row.expire_time_ms || *row.expire_time_ms <= 0) return;
  const size_t digit_count =
      std::ranges::count_if(row.expire_text.substr(0, mantissa_size), absl::ascii_isdigit);
  if (digit_count >= fmt::format_int(*row.expire_time_ms).size()) {
    summary_.has_full_mantissa = true;
  } else if (summary_.abbreviated_time.empty()) {
    summary_.abbreviated_time = fmt::format("{} of ID {}", QuoteText(row.expire_text), row.id);
  }
}

void UnreadTimeChecker::ThrowUnreadExpireTime(std::string_view column, std::string_view remedy) const {
  const std::string name = QuoteText(column);
  if (source_.kind == RowKind::kUser) {
    throw Error(ErrorCode::kInvalid,
                "a user cannot have {0}, because users do not expire; pass {1} {0} to drop it", name,
                source_.ignore_flag);
  }
  throw Error(ErrorCode::kInvalid, "{0} looks like an expire time; {1}, or pass {2} {0} to drop it", name,
              remedy.empty() ? fmt::format("pass --expire-column {} to read it", name) : std::string(remedy),
              source_.ignore_flag);
}

void CheckExpireTimeSummaries(const SummariesByPath& item_files, const ExpireTimeSummary& users,
                              std::string_view expire_column, bool is_column_required) {
  ExpireTimeSummary items;
  for (const auto& [path, file] : item_files) items.MergeFrom(file);
  for (const std::string& name : items.dropping_names) {
    if (!users.dropping_names.contains(name)) continue;
    throw Error(
        ErrorCode::kInvalid,
        "--ignore-column {0} would drop the expire times of the items as well as those of the users; "
        "replace it with --user-ignore-column {0}, and add --item-ignore-column {0} only if the items "
        "must not expire",
        QuoteText(name));
  }
  for (const auto& [path, file] : item_files) {
    if (is_column_required && !file.has_column) {
      const auto other =
          std::ranges::find_if(item_files, [](const auto& entry) { return entry.second.has_column; });
      throw Error(ErrorCode::kInvalid, "{}: no row has the column {}{}", path, QuoteText(expire_column),
                  other == item_files.end() ? "; correct or omit --expire-column"
                                            : fmt::format(", but {} has it; add it (-1: never), or import "
                                                          "the files without it in a separate command",
                                                          other->first));
    }
    if (!file.abbreviated_time.empty() && !file.has_full_mantissa) {
      throw Error(ErrorCode::kInvalid,
                  "{}: the expire time {} may be rounded; write the column as integers, with all digits",
                  path, file.abbreviated_time);
    }
  }
}

}  // namespace snapknn::transfer
