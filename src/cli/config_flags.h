// Command-line flags for ClusterConfig, and the syntax of durations.
#pragma once

#include <CLI/App.hpp>
#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "protocol/cluster_config.h"

namespace snapknn::cli {

// Parses "0", or a non-negative integer followed by ms, s, m, h or d. Throws Error(kInvalid).
std::chrono::milliseconds ParseDuration(std::string_view text);

// The inverse of ParseDuration. Uses the largest unit that divides `duration`.
std::string FormatDuration(std::chrono::milliseconds duration);

// Adds a flag whose text is converted by `parse`. An Error is reported with the flag's name.
template <typename T>
CLI::Option* AddParsedFlag(CLI::App& app, const std::string& name, T& value, T (*parse)(std::string_view),
                           const std::string& description) {
  const auto store_value = [name, &value, parse](const std::string& text) {
    try {
      value = parse(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(name, store_value, description);
}

// Adds a flag that stores into `duration`, whose current value is the default.
CLI::Option* AddDurationFlag(CLI::App& app, const std::string& name, std::chrono::milliseconds& duration,
                             const std::string& description);

// Adds --memory-limit and --disk-limit. A variable keeps its value if its flag is not given.
void AddLimitFlags(CLI::App& app, uint64_t& memory_limit_bytes, uint64_t& disk_limit_bytes);

// Adds a flag for every field of `config` except node_count and model. Call ValidateConfig after parsing.
void AddConfigFlags(CLI::App& app, ClusterConfig& config);

// Adds --model, which names the model of a new cluster, or that of a client's vectors.
CLI::Option* AddModelFlag(CLI::App& app, std::string& model);

// Returns one "--name=value" argument per flag of AddConfigFlags and one for any model, which together
// reproduce `config`.
std::vector<std::string> FormatConfigArguments(const ClusterConfig& config);

}  // namespace snapknn::cli
