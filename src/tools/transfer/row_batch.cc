#include "tools/transfer/row_batch.h"

#include <algorithm>
#include <regex>
#include <utility>

#include "base/error.h"
#include "protocol/time_limits.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {
namespace {

bool ResemblesExpireTime(std::string_view column) {
  constexpr size_t kMaxMatchedBytes = 200;
  static const std::regex kCaseChange("([a-z])([A-Z])");
  static const std::regex kPattern(
      "expir|deadline|time.?to.?live|not.?after|(valid|available|visible|live).?(until|till|to|thru|through)("
      "[^a-z]|$)|"
      "(^|[^a-z])ttl([^a-z]|$)|(^|[.])exp([^a-z]?(at|date|time|ts|ms)([^a-z]|$)|$)",
      std::regex::icase);
  return std::regex_search(
      std::regex_replace(std::string(column.substr(0, kMaxMatchedBytes)), kCaseChange, "$1_$2"), kPattern);
}

// Ignoring a column also ignores the columns that are nested in it.
bool IsIgnored(std::string_view column, const RowRules& rules) {
  return std::ranges::any_of(rules.ignored_columns, [&](const std::string& ignored) {
    return column.starts_with(ignored) && (column.size() == ignored.size() || column[ignored.size()] == '.');
  });
}

class RowChecker {
 public:
  RowChecker(const RowSource& source, const RowRules& rules) : source_(source), rules_(rules) {}

  void CheckVector(std::span<const float> vector) const {
    if (vector.size() != rules_.space.dimension) {
      throw Error(ErrorCode::kInvalid, "the vector has dimension {}, but the cluster has dimension {}{}",
                  vector.size(), rules_.space.dimension,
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
  int64_t ResolveExpireTime(const formats::TableRow& row) {
    if (!row.has_expire_column) {
      CheckUnreadColumns(row.unread_columns);
      CheckPartitionColumns();
    }
    if (!row.expire_time_ms) {
      if (source_.kind == RowKind::kUser || !rules_.has_window) return kNeverExpires;
      throw Error(ErrorCode::kInvalid,
                  "the cluster has a --window, so items without expire times would all expire together; {}",
                  source_.is_array
                      ? "pass --expire-times"
                      : fmt::format("add {} (-1: never)", formats::QuoteText(rules_.expire_column)));
    }
    if (source_.kind == RowKind::kUser) ThrowUnreadExpireTime(rules_.expire_column);
    const int64_t time_ms = *row.expire_time_ms;
    if (rules_.is_restore && time_ms > kMaxExpireTimeMs) return kNeverExpires;
    if (const auto problem = DescribeInvalidExpireTime(time_ms, rules_.is_on_unix_time))
      throw Error(ErrorCode::kInvalid, "{}", *problem);
    return time_ms;
  }

 private:
  void CheckUnreadColumns(std::span<const std::string_view> columns) {
    for (const std::string_view column : columns) {
      if (checked_columns_.contains(column)) continue;
      if (!IsIgnored(column, rules_) && ResemblesExpireTime(column)) ThrowUnreadExpireTime(column);
      checked_columns_.emplace(column);
    }
  }

  void CheckPartitionColumns() {
    if (std::exchange(has_checked_partition_columns_, true)) return;
    for (const std::string& column : source_.partition_columns) {
      if (rules_.ignored_columns.contains(column) ||
          (column != rules_.expire_column && !ResemblesExpireTime(column)))
        continue;
      throw Error(
          ErrorCode::kInvalid,
          "{0} looks like an expire time, but is stored only in directory names; write the table without "
          "partitioning by it, or pass --ignore-column {0} to drop it",
          formats::QuoteText(column));
    }
  }

  [[noreturn]] void ThrowUnreadExpireTime(std::string_view column) const {
    const std::string name = formats::QuoteText(column);
    if (source_.kind == RowKind::kUser) {
      throw Error(ErrorCode::kInvalid,
                  "a user cannot have {0}, because users do not expire; pass --ignore-column {0} to drop it",
                  name);
    }
    throw Error(ErrorCode::kInvalid,
                "{0} looks like an expire time; pass --expire-column {0} to read it, or --ignore-column {0} "
                "to drop it",
                name);
  }

  const RowSource& source_;
  const RowRules& rules_;
  NameSet checked_columns_;
  bool has_checked_partition_columns_ = false;
};

}  // namespace

RowBatch ReadRowBatch(const RowSource& source, const formats::TableChunk& chunk, const RowRules& rules,
                      size_t row_count_hint) {
  RowChecker checker(source, rules);
  RowBatch batch;
  batch.vectors.reserve(row_count_hint * rules.space.dimension);
  chunk([&](const formats::TableRow& row) {
    checker.CheckVector(row.vector);
    const int64_t expire_time_ms = checker.ResolveExpireTime(row);
    if (batch.ids.empty()) batch.path = row.path;
    batch.ids.push_back(row.id);
    batch.vectors.insert(batch.vectors.end(), row.vector.begin(), row.vector.end());
    if (source.is_array ? row.has_expire_column : source.kind == RowKind::kItem)
      batch.expire_times.push_back(expire_time_ms);
    batch.has_expire_column |= row.has_expire_column;
    for (const std::string_view column : row.unread_columns) {
      if (batch.unread_columns.size() < kMaxUnreadColumnCount && !batch.unread_columns.contains(column) &&
          !IsIgnored(column, rules)) {
        batch.unread_columns.emplace(column);
      }
    }
  });
  return batch;
}

}  // namespace snapknn::transfer
