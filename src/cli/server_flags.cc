#include "cli/server_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "cli/config_flags.h"

namespace snapknn::cli {
namespace {

[[noreturn]] void ThrowConfigError(const std::string& path, const toml::source_region& source,
                                   std::string_view message) {
  throw CLI::ConfigError(fmt::format("{}:{}: {}", path, source.begin.line, message));
}

// Returns the text that a command-line argument would have for `value`.
std::string FormatScalar(const std::string& path, const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return std::to_string(value.as_integer()->get());
  if (value.is_boolean()) return value.as_boolean()->get() ? "true" : "false";
  ThrowConfigError(path, value.source(),
                   "the value must be a string, an integer, a boolean or an array of those");
}

toml::table ParseConfigFile(const std::string& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) throw CLI::FileError::Missing(path);
  try {
    return toml::parse(std::string(std::istreambuf_iterator<char>(file), {}));
  } catch (const toml::parse_error& error) {
    ThrowConfigError(path, error.source(), fmt::format("invalid TOML: {}", error.description()));
  }
}

// CLI11's own reader is not a TOML parser, and it ranks a file above the environment.
void ApplyConfigFile(CLI::App& app, const std::string& path) {
  for (const auto& [key, value] : ParseConfigFile(path)) {
    CLI::Option* option = app.get_option_no_throw(fmt::format("--{}", key.str()));
    if (option == nullptr || option->get_envname().empty())
      ThrowConfigError(path, key.source(),
                       fmt::format("'{}' is not a flag of '{}'", key.str(), app.get_name()));
    if (!option->empty()) continue;
    if (const toml::array* elements = value.as_array()) {
      for (const toml::node& element : *elements) option->add_result(FormatScalar(path, element));
    } else {
      option->add_result(FormatScalar(path, value));
    }
    if (option->empty()) ThrowConfigError(path, key.source(), fmt::format("'{}' is empty", key.str()));
    option->run_callback();
  }
}

}  // namespace

void AddAddressFlag(CLI::App& app, const std::string& name, net::Address& address,
                    const std::string& description) {
  AddParsedFlag(app, name, address, net::ParseAddress, description)
      ->type_name("HOST:PORT")
      ->default_str(net::FormatAddress(address));
}

void AddSettingsSources(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option == app.get_help_ptr()) continue;
    option->envname("SNAPKNN_" +
                    absl::StrReplaceAll(absl::AsciiStrToUpper(option->get_single_name()), {{"-", "_"}}));
  }
  app.add_option_function<std::string>(
         "--config", [&app](const std::string& path) { ApplyConfigFile(app, path); },
         "A TOML file whose keys are the names of flags")
      ->type_name("FILE");
}

}  // namespace snapknn::cli
