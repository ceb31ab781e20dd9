#include "tools/formats/column_errors.h"

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/error.h"
#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

std::string FormatNames(std::span<const std::string_view> names, std::string_view prefix) {
  constexpr size_t kMaxNameCount = 30;
  std::vector<std::string> quoted_names;
  for (const std::string_view name : names.first(std::min(names.size(), kMaxNameCount)))
    quoted_names.push_back(QuoteText(fmt::format("{}{}", prefix, name)));
  return fmt::format("{}{}", fmt::join(quoted_names, ", "), names.size() > kMaxNameCount ? ", ..." : "");
}

// Returns the most names that differ only in a final number, such as v0, v1 and v2.
std::vector<std::string_view> ListNumberedNames(std::span<const std::string_view> names) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_prefix;
  std::vector<std::string_view> longest;
  for (const std::string_view name : names) {
    const size_t prefix_size = name.find_last_not_of("0123456789") + 1;
    if (prefix_size < name.size()) names_by_prefix[name.substr(0, prefix_size)].push_back(name);
  }
  for (auto& [prefix, group] : names_by_prefix) {
    if (group.size() > longest.size()) longest = std::move(group);
  }
  return longest;
}

}  // namespace

const std::string& GetColumnName(const TableOptions& options, ColumnRole role) {
  if (role == ColumnRole::kExpireTime) return options.expire_column;
  return role == ColumnRole::kId ? options.id_column : options.vector_column;
}

std::string GetColumnFlag(const TableOptions& options, ColumnRole role) {
  if (role == ColumnRole::kExpireTime) return "--expire-column";
  return options.flag_prefix + (role == ColumnRole::kId ? "id-column" : "vector-column");
}

void ThrowMissingColumn(std::string_view subject, const TableOptions& options, ColumnRole role,
                        std::span<const std::string_view> names) {
  constexpr size_t kMinComponentCount = 3;
  const std::string column = QuoteText(GetColumnName(options, role));
  if (names.empty()) throw Error(ErrorCode::kInvalid, "{} {}; fill or drop the row", subject, column);
  const std::vector<std::string_view> components = ListNumberedNames(names);
  throw Error(ErrorCode::kInvalid, "{} {}; {}, or pass {} with one of {}", subject, column,
              role == ColumnRole::kVector && components.size() >= kMinComponentCount
                  ? fmt::format("{} to {} look like one column per component, so {}",
                                QuoteText(components.front()), QuoteText(components.back()), kComponentRemedy)
                  : "add it",
              GetColumnFlag(options, role), FormatNames(names, ""));
}

void ThrowNestedColumn(const TableOptions& options, ColumnRole role,
                       std::span<const std::string_view> field_names) {
  const std::string& column = GetColumnName(options, role);
  if (field_names.empty())
    throw Error(ErrorCode::kInvalid, "{} is an empty object; fill or drop the row", QuoteText(column));
  if (std::ranges::all_of(field_names, ResemblesId)) {
    throw Error(ErrorCode::kInvalid,
                "{} is an object whose keys are numbers; write one object per row, in pandas with "
                "orient=\"records\", and each vector as an array",
                QuoteText(column));
  }
  throw Error(ErrorCode::kInvalid, "{} is an object; pass {} with one of {}", QuoteText(column),
              GetColumnFlag(options, role), FormatNames(field_names, column + "."));
}

}  // namespace snapknn::formats
