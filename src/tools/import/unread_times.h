// Finds expire times that an import would drop or round.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "tools/formats/table.h"
#include "tools/import/row_source.h"

namespace snapknn::transfer {

// The names of unread columns are collected up to this count, since JSON rows can have any number of them.
constexpr size_t kMaxUnreadColumnCount = 1000;

// Facts about some rows, which can be judged only once all rows are read.
struct ExpireTimeSummary {
  void MergeFrom(ExpireTimeSummary other);

  bool has_column = false;
  NameSet dropping_names;        // These values of --ignore-column dropped a column with an expire time name.
  std::string abbreviated_time;  // It is an expire time such as 1.9e+12, which lacks digits.
  bool has_full_mantissa =
      false;  // An expire time in that notation has all digits, so the writer does not round.
};

using SummariesByPath = std::map<std::string, ExpireTimeSummary>;

// Returns the entry of `names` that is `column` or contains it as a nested column, or null.
const std::string* FindEnclosingName(const NameSet& names, std::string_view column);

// Checks the rows of one chunk.
class UnreadTimeChecker {
 public:
  // `ignored_columns` apply to both kinds of row.
  UnreadTimeChecker(const RowSource& source, const std::string& expire_column, const NameSet& ignored_columns,
                    ExpireTimeSummary& summary)
      : source_(source),
        expire_column_(expire_column),
        ignored_columns_(ignored_columns),
        summary_(summary) {}

  // Adds `row` to the summary. Throws Error(kInvalid) if it has an expire time that would be dropped.
  void CheckRow(const formats::TableRow& row);

 private:
  bool IsUnreadExpireColumn(std::string_view column);
  void CheckUnreadColumns(const formats::TableRow& row);
  void SummarizeRow(const formats::TableRow& row);
  [[noreturn]] void ThrowUnreadExpireTime(std::string_view column, std::string_view remedy = {}) const;

  const RowSource& source_;
  const std::string& expire_column_;
  const NameSet& ignored_columns_;
  ExpireTimeSummary& summary_;
  NameSet checked_columns_;
  bool has_checked_partition_columns_ = false;
};

// Throws Error(kInvalid) if the items may lose expire times. With `is_column_required`, each file must have
// `expire_column`.
void CheckExpireTimeSummaries(const SummariesByPath& item_files, const ExpireTimeSummary& users,
                              std::string_view expire_column, bool is_column_required);

}  // namespace snapknn::transfer
