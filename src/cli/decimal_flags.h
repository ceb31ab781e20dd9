// CLI11 reads "020" as octal, "0x20" as hexadecimal, and "-1" as the largest unsigned value.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

// Makes every numeric flag of `app` and of its subcommands accept only decimal numbers.
void RequireDecimalNumbers(CLI::App& app);

}  // namespace snapknn::cli
