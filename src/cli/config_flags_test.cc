#include "cli/config_flags.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <CLI/CLI.hpp>

#include "base/error.h"

namespace snapknn::cli::config_flags_test {
namespace {

using namespace std::chrono_literals;

ClusterConfig ParseFlags(const std::string& command_line) {
  ClusterConfig config;
  CLI::App app;
  AddConfigFlags(app, config);
  app.parse(command_line);
  return config;
}

TEST(ConfigFlagsTest, DurationsRoundTrip) {
  for (const char* text : {"0", "500ms", "90s", "5m", "36h", "7d"}) {
    EXPECT_EQ(FormatDuration(ParseDuration(text)), text);
  }
  EXPECT_EQ(ParseDuration("7d"), 168h);
}

TEST(ConfigFlagsTest, RejectsMalformedDurations) {
  for (const char* text :
       {"", "30", "s", "-1s", "1.5s", "1w", "999999999999999999d", "99999999999999999999ms"}) {
    EXPECT_THROW(ParseDuration(text), Error) << text;
  }
}

TEST(ConfigFlagsTest, ArgumentsReproduceTheConfig) {
  const std::string command_line =
      "--dimension=3 --k=7 --metric=cosine --window=7d --exclusion-limit=5 --snapshot-interval=0 "
      "--failure-timeout=1500ms "
      "--erase-timeout=2h --shard-count=12 --shard-hash=splitmix64 --region-count=2 --hot-item-limit=9 "
      "--reserve=-1";
  const ClusterConfig config = ParseFlags(command_line);
  EXPECT_EQ(config.space.metric, Metric::kCosine);
  EXPECT_EQ(config.failure_timeout, 1500ms);
  EXPECT_EQ(absl::StrJoin(FormatConfigArguments(config), " "), command_line);
}

TEST(ConfigFlagsTest, ErrorNamesTheFlagAndValue) {
  EXPECT_THAT([] { ParseFlags("--window 7"); },
              testing::ThrowsMessage<CLI::ValidationError>(testing::HasSubstr("--window: duration is '7'")));
}

}  // namespace
}  // namespace snapknn::cli::config_flags_test
