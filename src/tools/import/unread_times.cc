#include "tools/import/unread_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "tools/formats/field_text.h"
#include "tools/import/embedded_fields.h"

namespace snapknn::transfer {
namespace {

using formats::QuoteText;

constexpr std::string_view kPartitionRemedy =
    "it is stored only in directory names, so write the table without partitioning by it";

void MergeCounters(const FutureTimesByColumn& source, FutureTimesByColumn& destination) {
  for (const auto& [name, counter] : source) {
    if (const auto entry = destination.find(name); entry != destination.end()) {
      entry->second.MergeFrom(counter);
    } else if (destination.size() < kMaxUnreadColumnCount) {
      destination.emplace(name, counter);
    }
  }
}

// A file has one value of a partition column, so the share of future times is that of all files.
void CheckFuturePartitionTimes(const SummariesByPath& files) {
  FutureTimesByColumn totals;
  for (const auto& [path, file] : files) {
    if (!file.has_time) MergeCounters(file.future_partition_times, totals);
  }
  std::erase_if(totals, [](const auto& entry) { return !entry.second.SuggestsExpireTimes(); });
  for (const auto& [path, file] : files) {
    for (const auto& [column, counter] : file.future_partition_times) {
      if (file.has_time || !totals.contains(column) || !counter.SuggestsExpireTimes()) continue;
      throw Error(ErrorCode::kInvalid,
                  "{0}: {1} looks like an expire time, because it holds times in the future; {2}, or pass "
                  "--ignore-column {1} to drop it",
                  path, QuoteText(column), kPartitionRemedy);
    }
  }
}

void InsertName(NameSet& names, std::string_view name) {
  if (names.size() < kMaxUnreadColumnCount && !names.contains(name)) names.emplace(name);
}

// The items of a file without the column would never expire, although the column may only have been renamed.
void CheckEveryFileHasExpireColumn(const SummariesByPath& files, std::string_view column, bool is_required) {
  const auto has_column = [](const auto& entry) { return entry.second.has_column; };
  const auto file_without = std::ranges::find_if_not(files, has_column);
  if (file_without == files.end()) return;
  if (const auto file_with = std::ranges::find_if(files, has_column); file_with != files.end()) {
    throw Error(ErrorCode::kInvalid,
                "{}: no row has the column {}, but {} has it; add it (-1: never), or import the files "
                "without it in a separate command",
                file_without->first, QuoteText(column), file_with->first);
  }
  if (is_required) {
    throw Error(ErrorCode::kInvalid, "{}: no row has the column {}; correct or omit --expire-column",
                file_without->first, QuoteText(column));
  }
}

}  // namespace

void ExpireTimeSummary::MergeFrom(ExpireTimeSummary other) {
  has_column |= other.has_column;
  has_time |= other.has_time;
  dropping_names.merge(other.dropping_names);
  for (const std::string& name : other.columns_with_time) InsertName(columns_with_time, name);
  for (const std::string& name : other.columns_without_time) InsertName(columns_without_time, name);
  MergeCounters(other.future_times, future_times);
  MergeCounters(other.future_partition_times, future_partition_times);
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
  if (!row.has_expire_column) {
    for (const std::string_view column : row.unread_columns) {
      if (IsUnreadExpireColumn(column)) ThrowUnreadExpireTime(column);
    }
    CheckPartitionColumns();
  }
  if (!row.expire_time_ms) {
    for (const formats::UnreadValue& value : row.unread_values) {
      if (row.has_expire_column && HasDigit(value.text) && IsUnreadExpireColumn(value.column))
        ThrowUnreadExpireTime(value.column,
                              fmt::format("copy it into {}, which is null", QuoteText(expire_column_)));
      CheckEmbeddedFields(value);
    }
  } else if (source_.kind == RowKind::kUser) {
    ThrowUnreadExpireTime(expire_column_);
  }
  if (!row.is_sample) CheckPartitionValues(row);
  if (source_.kind == RowKind::kItem) SummarizeRow(row);
}

bool UnreadTimeChecker::IsUnreadExpireColumn(std::string_view column) {
  if (checked_columns_.contains(column)) return false;
  const bool is_expire_column =
      !column.empty() && absl::EqualsIgnoreCase(std::string(column), expire_column_);
  if (FindEnclosingName(source_.ignored_columns, column) == nullptr &&
      (is_expire_column || ResemblesExpireTime(column))) {
    const std::string* const name = FindEnclosingName(ignored_columns_, column);
    if (name == nullptr) return true;
    summary_.dropping_names.insert(*name);
  }
  InsertName(checked_columns_, column);
  return false;
}

void UnreadTimeChecker::CheckPartitionColumns() {
  if (std::exchange(has_checked_partition_columns_, true)) return;
  for (const std::string& column : source_.partition_columns) {
    if (IsUnreadExpireColumn(column)) ThrowUnreadExpireTime(column, kPartitionRemedy);
  }
}

void UnreadTimeChecker::CheckPartitionValues(const formats::TableRow& row) {
  if (++row_count_ == 1) {
    const auto entry = source_.partition_values_by_path.find(row.path);
    if (entry != source_.partition_values_by_path.end()) partition_values_ = entry->second;
  }
  if (row.expire_time_ms || ++row_count_without_time_ > 1) return;
  for (const auto& [column, text] : partition_values_) {
    if (HasDigit(text) && IsUnreadExpireColumn(column)) ThrowUnreadExpireTime(column, kPartitionRemedy);
  }
}

const PartitionValues& UnreadTimeChecker::SummarizePartitionValues() {
  for (const bool has_expire_time : {false, true}) {
    const uint64_t weight = has_expire_time ? row_count_ - row_count_without_time_ : row_count_without_time_;
    if (weight == 0) continue;
    for (const auto& [column, text] : partition_values_)
      SummarizeValue({column, text, weight}, has_expire_time, summary_.future_partition_times);
  }
  // A past date in a directory name, as in dt=2020-01-01, tells when the rows were written.
  for (const auto& [column, text] : partition_values_) {
    FutureTimeCounter counter(column);
    counter.AddValue(text, 1);
    if (!counter.SuggestsExpireTimes()) summary_.columns_without_time.erase(column);
  }
  return partition_values_;
}

void UnreadTimeChecker::CheckEmbeddedFields(const formats::UnreadValue& value) {
  std::string column;
  VisitTimeKeys(value.text, [&](std::string_view key) {
    column.assign(value.column).append(1, '.').append(key);
    if (IsUnreadExpireColumn(column))
      ThrowUnreadExpireTime(column, "it is within text or a list, so write it as a column of its own");
  });
}

bool UnreadTimeChecker::IsIgnored(std::string_view column) const {
  return FindEnclosingName(ignored_columns_, column) != nullptr ||
         FindEnclosingName(source_.ignored_columns, column) != nullptr;
}

void UnreadTimeChecker::SummarizeValue(const formats::UnreadValue& value, bool has_expire_time,
                                       FutureTimesByColumn& counters) {
  const std::string_view column = value.column;
  const std::string_view text = formats::StripWhitespace(value.text);
  // The keys of another object may be data, such as one user ID per timestamp.
  const bool is_sibling = expire_column_.starts_with(column.substr(0, column.rfind('.') + 1));
  if (((is_sibling && ResemblesTimeValue(text)) || IsTimeByNameAndValue(column, text)) && !IsIgnored(column))
    InsertName(has_expire_time ? summary_.columns_with_time : summary_.columns_without_time, column);
  if (has_expire_time || !HasDigit(text)) return;
  auto entry = counters.find(column);
  if (entry == counters.end()) {
    if (counters.size() >= kMaxUnreadColumnCount || IsIgnored(column)) return;
    entry = counters.try_emplace(std::string(column), column).first;
  }
  entry->second.AddValue(text, value.weight);
}

void UnreadTimeChecker::SummarizeRow(const formats::TableRow& row) {
  summary_.has_column |= row.has_expire_column;
  summary_.has_time |= row.expire_time_ms.has_value();
  for (const formats::UnreadValue& value : row.unread_values)
    SummarizeValue(value, row.expire_time_ms.has_value(), summary_.future_times);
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
  CheckEveryFileHasExpireColumn(item_files, expire_column, is_column_required);
  for (const auto& [path, file] : item_files) {
    if (!file.abbreviated_time.empty() && !file.has_full_mantissa) {
      throw Error(ErrorCode::kInvalid,
                  "{}: the expire time {} may be rounded; write the column as integers, with all digits",
                  path, file.abbreviated_time);
    }
    for (const std::string& column : file.columns_without_time) {
      if (!items.has_time || items.columns_with_time.contains(column)) continue;
      throw Error(
          ErrorCode::kInvalid,
          "{0}: {1} looks like an expire time, because it holds times only in rows without {2}; copy it "
          "into {2}, or pass --ignore-column {1} to drop it",
          path, QuoteText(column), QuoteText(expire_column));
    }
    for (const auto& [column, counter] : file.future_times) {
      if (file.has_time || !counter.SuggestsExpireTimes()) continue;
      throw Error(ErrorCode::kInvalid,
                  "{0}: {1} looks like an expire time, because it holds times in the future; pass "
                  "--expire-column {1} to read it, or --ignore-column {1} to drop it",
                  path, QuoteText(column));
    }
  }
  CheckFuturePartitionTimes(item_files);
}

}  // namespace snapknn::transfer
