// Aligned text output.
#pragma once

#include <string>
#include <vector>

namespace snapknn::cli {

using TableRows = std::vector<std::vector<std::string>>;

// Aligns the first `left_column_count` columns left and the others right.
std::string FormatTable(const TableRows& rows, size_t left_column_count = 1);

// Returns three significant digits and a binary unit, such as "1.25 MiB".
std::string FormatByteCount(double byte_count);

// Returns all integer digits, and decimals up to three significant digits, such as "1234" or "0.0123".
std::string FormatNumber(double value);

}  // namespace snapknn::cli
