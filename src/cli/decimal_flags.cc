#include "cli/decimal_flags.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

namespace snapknn::cli {
namespace {

// Removes the leading zeros of `text`. `type` is INT, UINT or FLOAT. CLI11 validates the rest of the text.
std::string NormalizeNumber(std::string text, const std::string& type) {
  const size_t start = text.starts_with('+') || (text.starts_with('-') && type != "UINT") ? 1 : 0;
  while (text[start] == '0' && absl::ascii_isdigit(text[start + 1])) text.erase(start, 1);
  const bool has_base_prefix = text[start] == '0' && start + 1 < text.size() && text[start + 1] != '.';
  if (has_base_prefix || !(absl::ascii_isdigit(text[start]) || text[start] == '.')) {
    throw CLI::ValidationError(
        fmt::format("'{}' is not a {}decimal number", text, type == "UINT" ? "non-negative " : ""));
  }
  return text;
}

}  // namespace

void RequireDecimalNumbers(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    // The descriptions of the option's validators follow a colon.
    const std::string type = option->get_type_name().substr(0, option->get_type_name().find(':'));
    if (type != "INT" && type != "UINT" && type != "FLOAT") continue;
    option->transform([type](std::string text) { return NormalizeNumber(std::move(text), type); });
  }
  for (CLI::App* command : app.get_subcommands(/*filter=*/{})) RequireDecimalNumbers(*command);
}

}  // namespace snapknn::cli
