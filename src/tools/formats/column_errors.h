// The errors that all table formats share when a flag does not select a usable column.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "tools/formats/table.h"

namespace snapknn::formats {

constexpr std::string_view kComponentRemedy =
    "combine the components into one list column, in pandas with df[columns].values.tolist()";

enum class ColumnRole : uint8_t { kId, kVector, kExpireTime };

const std::string& GetColumnName(const TableOptions& options, ColumnRole role);
std::string GetColumnFlag(const TableOptions& options, ColumnRole role);

// `subject` starts the message, as in "the CSV header has no column". `names` are the columns that exist.
[[noreturn]] void ThrowMissingColumn(std::string_view subject, const TableOptions& options, ColumnRole role,
                                     std::span<const std::string_view> names);

// The column is an object or a struct with the fields `field_names`.
[[noreturn]] void ThrowNestedColumn(const TableOptions& options, ColumnRole role,
                                    std::span<const std::string_view> field_names);

}  // namespace snapknn::formats
