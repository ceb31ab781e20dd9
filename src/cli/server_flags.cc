#include "cli/server_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "cli/config_flags.h"

namespace snapknn::cli {
namespace {

// CLI11 reads configuration files only for the top-level command, and ranks them above the environment.
void ApplyConfigFile(CLI::App& app, const std::string& path) {
  std::ifstream file(path);
  if (!file) throw CLI::FileError::Missing(path);
  std::string text(std::istreambuf_iterator<char>(file), {});
  std::istringstream lines(text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text);
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_config(lines)) {
    CLI::Option* option = app.get_option_no_throw("--" + item.fullname());
    if (option == nullptr)
      throw CLI::ConfigError(
          fmt::format("{}: '{}' is not a flag of '{}'", path, item.fullname(), app.get_name()));
    if (!option->empty()) continue;
    option->add_result(item.inputs);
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
         "A file of lines 'flag-name = value'")
      ->type_name("FILE");
}

}  // namespace snapknn::cli
