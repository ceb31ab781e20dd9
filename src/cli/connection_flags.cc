#include "cli/connection_flags.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <mutex>

#include "cli/config_flags.h"
#include "net/tls.h"
#include "tools/formats/field_text.h"
#include "tools/launcher/cluster_file.h"

namespace snapknn::cli {
namespace {

constexpr const char* kConnectionGroup = "Connection";

// Editors and secret stores add a byte order mark or a final newline, which are never part of a password.
std::string StripPassword(std::string_view text) {
  if (text.starts_with(formats::kByteOrderMark)) text.remove_prefix(formats::kByteOrderMark.size());
  return std::string(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

// All threads of a load retry together while the backlog is at its limit, so they share one line per period.
void PrintRetryWarning(const std::string& message) {
  constexpr std::chrono::seconds kPeriod{10};
  static std::mutex mutex;
  static std::chrono::steady_clock::time_point next_time;
  const std::lock_guard lock(mutex);
  const auto now = std::chrono::steady_clock::now();
  if (now < next_time) return;
  next_time = now + kPeriod;
  fmt::print(stderr, "warning: {}\n", message);
}

std::vector<std::string> ExpandClusterDirectories(std::string_view flag,
                                                  const std::vector<std::string>& values) {
  std::vector<std::string> endpoints;
  for (const std::string& value : values) {
    std::error_code error;
    if (value.empty() || !std::filesystem::is_directory(value, error)) {
      endpoints.push_back(value);
      continue;
    }
    const std::optional<launcher::ClusterFile> cluster = launcher::ReadClusterFile(value);
    if (!cluster)
      throw Error(ErrorCode::kInvalid, "{} {} is a directory without a cluster.json", flag, value);
    std::ranges::copy(cluster->ListEndpoints(), std::back_inserter(endpoints));
  }
  return endpoints;
}

}  // namespace

CLI::Option* AddEndpointFlag(CLI::App& app, const char* flag, std::vector<std::string>& endpoints,
                             const char* description) {
  const auto set_endpoints = [flag, &endpoints](const std::vector<std::string>& values) {
    endpoints = ExpandClusterDirectories(flag, values);
  };
  return app.add_option_function<std::vector<std::string>>(flag, set_endpoints, description)
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required()
      ->group(kConnectionGroup);
}

CLI::Option* AddPasswordFileFlag(CLI::App& app, const char* flag, std::string& password,
                                 const char* description) {
  const auto read_password = [&password](const std::string& path) {
    password = StripPassword(net::ReadSecretFile(path));
  };
  return app.add_option_function<std::string>(flag, read_password, description)
      ->type_name("FILE")
      ->group(kConnectionGroup);
}

CLI::Option* AddConnectionFlags(CLI::App& app, client::ClientOptions& options) {
  CLI::Option* const endpoint =
      AddEndpointFlag(
          app, "--endpoint", options.endpoints,
          "Any node; several, separated by commas, for failover; or the directory of a local cluster")
          ->envname("SNAPKNN_ENDPOINT");
  AddModelFlag(app, options.model)->group(kConnectionGroup);
  AddSessionFlags(app, options);
  return endpoint;
}

void AddSessionFlags(CLI::App& app, client::ClientOptions& options) {
  if (const char* password = std::getenv("SNAPKNN_PASSWORD")) options.password = StripPassword(password);
  options.report_retries = PrintRetryWarning;
  app.add_option("--tls-ca-file", options.tls_ca_file, "Use TLS, and trust only this certificate authority")
      ->type_name("FILE")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; })
      ->envname("SNAPKNN_TLS_CA_FILE")
      ->group(kConnectionGroup);
  AddPasswordFileFlag(app, "--password-file", options.password,
                      "File with the password (default: $SNAPKNN_PASSWORD)");
  AddDurationFlag(app, "--request-timeout", options.request_timeout, "Limit on one attempt of a request")
      ->group(kConnectionGroup);
  AddDurationFlag(app, "--retry-timeout", options.retry_timeout, "How long a failing request is retried")
      ->group(kConnectionGroup);
}

void AddSignedIdsFlag(CLI::App& app, bool& has_signed_ids) {
  app.add_flag("--signed-ids", has_signed_ids,
               "IDs are signed 64-bit integers, which stand for the unsigned IDs with the same bits");
}

}  // namespace snapknn::cli
