#include "tools/import/row_batch.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/error.h"
#include "protocol/time_limits.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {
namespace {

// Recognizes YYYYMMDDHHMMSS from the year 2000 to 2099, which as Unix milliseconds is after the year 2600.
bool IsCalendarNumber(int64_t number) {
  const int64_t month = number / 100'000'000 % 100;
  const int64_t day = number / 1'000'000 % 100;
  return number / 1'000'000'000'000 == 20 && month >= 1 && month <= 12 && day >= 1 && day <= 31 &&
         number / 10'000 % 100 <= 24 && number / 100 % 100 <= 59 && number % 100 <= 60;
}

class RowChecker {
 public:
  RowChecker(const RowSource& source, const RowRules& rules) : source_(source), rules_(rules) {}

  void CheckVector(std::span<const float> vector) const {
    if (vector.size() != rules_.space.dimension) {
      throw Error(ErrorCode::kInvalid, "the vector has dimension {}, but {} has dimension {}{}",
                  vector.size(), rules_.dimension_origin, rules_.space.dimension,
                  vector.size() == 1 && !source_.is_array
                      ? fmt::format("; if there is one column per component, {}", formats::kComponentRemedy)
                      : "");
    }
    if (rules_.space.metric == Metric::kCosine &&
        std::ranges::all_of(vector, [](float value) { return value == 0; })) {
      throw Error(ErrorCode::kInvalid, "a zero vector has no cosine score");
    }
  }

  // Returns the time to send for the row.
  int64_t ResolveExpireTime(const formats::TableRow& row) const {
    if (!row.expire_time_ms) {
      if (source_.kind == RowKind::kUser || !rules_.has_window) return kNeverExpires;
      throw Error(ErrorCode::kInvalid,
                  "the cluster has a --window, so items without expire times would all expire together; {}",
                  source_.is_array
                      ? "pass --expire-times"
                      : fmt::format("add {} (-1: never)", formats::QuoteText(rules_.expire_column)));
    }
    const int64_t time_ms = *row.expire_time_ms;
    if (rules_.is_restore) return ConvertRestoredTime(rules_, time_ms);
    if (const auto problem = DescribeInvalidExpireTime(time_ms, rules_.is_on_unix_time))
      throw Error(ErrorCode::kInvalid, "{}", *problem);
    if (!source_.has_exported_times && IsCalendarNumber(time_ms)) {
      throw Error(ErrorCode::kInvalid,
                  "the time is {}, which is probably YYYYMMDDHHMMSS; it must be in Unix milliseconds, or -1 "
                  "for never",
                  time_ms);
    }
    return time_ms;
  }

 private:
  const RowSource& source_;
  const RowRules& rules_;
};

// A writer that flattens objects leaves the column itself null, which would clear the labels or the filter.
void RequireNoPartOfLabelColumn(const RowSource& source, std::string_view column) {
  const std::string& name = source.label_column;
  if (name.empty() || !column.starts_with(name) || !column.substr(name.size()).starts_with('.')) return;
  throw Error(ErrorCode::kInvalid,
              "the column {} is a flattened part of {}, and cannot be read: write each value whole into that "
              "column, as pandas.json_normalize does with max_level=0, or drop the part with {}",
              formats::QuoteText(column), formats::QuoteText(name), source.ignore_flag);
}

}  // namespace

int64_t ConvertRestoredTime(const RowRules& rules, int64_t time_ms) {
  if (time_ms > kMaxExpireTimeMs) return kNeverExpires;
  // A cluster on Unix time refuses a replay's times below kMinUnixTimeMs, which expires the item as well.
  return rules.is_on_unix_time && time_ms >= 0 ? std::max(time_ms, kMinUnixTimeMs) : time_ms;
}

RowBatch ReadRowBatch(const RowSource& source, const formats::TableChunk& chunk, const RowRules& rules,
                      size_t row_count_hint) {
  const RowChecker checker(source, rules);
  RowBatch batch;
  UnreadTimeChecker time_checker(source, rules.expire_column, rules.ignored_columns, batch.time_summary);
  batch.vectors.reserve(row_count_hint * rules.space.dimension);
  const auto add_unread_column = [&](std::string_view column) {
    if (batch.unread_columns.contains(column) ||
        FindEnclosingName(rules.ignored_columns, column) != nullptr ||
        FindEnclosingName(source.ignored_columns, column) != nullptr)
      return;
    RequireNoPartOfLabelColumn(source, column);
    if (batch.unread_columns.size() < kMaxUnreadColumnCount) batch.unread_columns.emplace(column);
  };
  chunk([&](const formats::TableRow& row) {
    checker.CheckVector(row.vector);
    if (!rules.reads_only_vectors) time_checker.CheckRow(row);
    if (batch.path.empty()) batch.path = row.path;
    for (const std::string_view column : row.unread_columns) add_unread_column(column);
    const int64_t expire_time_ms = rules.reads_only_vectors ? kNeverExpires : checker.ResolveExpireTime(row);
    SetColumnRow(batch.label_ends, batch.labels, batch.ids.size(), row.labels);
    batch.has_label_column |= row.has_label_column;
    batch.ids.push_back(row.id);
    batch.lacks_expire_time.push_back(!row.expire_time_ms);
    batch.vectors.insert(batch.vectors.end(), row.vector.begin(), row.vector.end());
    if (source.is_array ? row.has_expire_column : source.kind == RowKind::kItem)
      batch.expire_times.push_back(expire_time_ms);
  });
  for (const auto& [column, value] : source.GetPartitionValues(batch.path)) {
    if (!absl::EqualsIgnoreCase(column, rules.expire_column)) add_unread_column(column);
  }
  return batch;
}

}  // namespace snapknn::transfer
