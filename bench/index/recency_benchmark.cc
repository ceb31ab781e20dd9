// Times both indexes while items expire and arrive whose last component is their creation time.
// journal/design/axis-conditioning.md has the results.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "testing/recency_feed.h"

namespace snapknn {
namespace {

int RunRecencyBenchmark(int argc, char** argv) {
  index::RecencyOptions options{.user_count = 10'000, .item_count = 100'000, .steps_per_week = 20};
  size_t week_count = 3;
  CLI::App app("Times the joins of vectors with a time component");
  app.option_defaults()->always_capture_default();
  app.add_option("--units-per-week", options.units_per_week, "168 for hours");
  app.add_option("--first-week", options.first_week, "2975 for a time since 1970");
  app.add_option("--score-per-week", options.score_per_week, "The users' mean weight of the time");
  app.add_option("--weight-spread", options.weight_spread, "The relative range of the users' weights");
  app.add_option("--users", options.user_count)->check(CLI::Range(1000, 10'000'000));
  app.add_option("--items", options.item_count, "Items per week")->check(CLI::Range(1000, 10'000'000));
  app.add_option("--weeks", week_count, "Turnovers of the items");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  index::RecencyFeed feed(options);
  const auto print_costs = [](std::string_view phase, const index::RecencyCosts& costs) {
    fmt::print("{}: search {:.2f}, match {:.2f}, indexing {:.2f} core-s; {} reads\n", phase,
               costs.search_seconds, costs.match_seconds, costs.indexing_seconds, costs.read_vector_count);
  };
  print_costs("initial", feed.TakeCosts());
  for (size_t step = 0; step < week_count * options.steps_per_week; ++step) feed.AdvanceTime();
  print_costs("steady", feed.TakeCosts());
  return 0;
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  try {
    return snapknn::RunRecencyBenchmark(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
