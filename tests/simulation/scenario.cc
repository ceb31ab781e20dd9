#include "simulation/scenario.h"

#include <fmt/format.h>

#include <array>

namespace snapknn::simulation {
namespace {

constexpr std::array<std::string_view, kFaultCount> kFaultNames = {"kill",
                                                                   "kill_at_fault_point",
                                                                   "power_loss",
                                                                   "power_loss_everywhere",
                                                                   "graceful_stop",
                                                                   "pause",
                                                                   "slow_machine",
                                                                   "steadily_slow_machine",
                                                                   "partition",
                                                                   "one_way_partition",
                                                                   "cut_links",
                                                                   "flaky_network",
                                                                   "redirected_address",
                                                                   "duplicate_address",
                                                                   "empty_disk",
                                                                   "old_disk",
                                                                   "corrupt_files",
                                                                   "full_disk",
                                                                   "failing_disk",
                                                                   "failing_scratch_file",
                                                                   "hung_disk",
                                                                   "slow_disk",
                                                                   "unreadable_disk",
                                                                   "unreachable_node",
                                                                   "foreign_directory",
                                                                   "empty_directories_everywhere",
                                                                   "wrong_wall_clock",
                                                                   "metadata_outage",
                                                                   "flaky_metadata",
                                                                   "upgrade",
                                                                   "add_node",
                                                                   "drain_node",
                                                                   "replan"};

ClusterConfig DrawConfig(Random& random) {
  ClusterConfig config;
  config.space = {
      .dimension = random.DrawOneOf({1U, 2U, 3U, 4U, 8U, 13U}),
      .metric = random.DrawOneOf({Metric::kL2, Metric::kL2, Metric::kInnerProduct, Metric::kCosine})};
  config.k = random.DrawOneOf({1, 2, 3, 5, 10});
  config.window = random.DrawOneOf({0ms, 0ms, 3000ms, 12'000ms});
  config.node_count = random.DrawOneOf({1, 2, 3, 3, 4, 4, 5, 5, 6, 7, 9, 12});
  config.shard_count = random.DrawOneOf({0, 1, 3, 7, 16});
  config.snapshot_interval = random.DrawOneOf({0ms, 0ms, 400ms, 1000ms, 3000ms});
  config.failure_timeout = random.DrawOneOf({1000ms, 3000ms});
  config.region_count = random.DrawBool() ? 0 : random.DrawInteger(1, config.node_count + 1);
  config.hot_item_limit = random.DrawOneOf({0, 100, 250'000, 250'000});
  config.reserve = random.DrawOneOf({-1, 0, 1, 4});
  config.exclusion_limit = random.DrawOneOf({1, 6, 40, 4096});
  config.erase_timeout = random.DrawOneOf<std::chrono::milliseconds>({60s, 24h});
  return config;
}

Tuning DrawTuning(Random& random) {
  Tuning tuning;
  const auto lower_value = [&]<typename T>(T& value, std::initializer_list<std::type_identity_t<T>> choices) {
    if (random.DrawBool(0.7)) value = random.DrawOneOf(choices);
  };
  lower_value(tuning.max_direct_node_count, {2, 4, 64});
  lower_value(tuning.round_bytes_per_node, {500, 5000});
  tuning.max_round_load_bytes = 20 * tuning.round_bytes_per_node;
  lower_value(tuning.backlog_bytes_per_node, {4000, 40'000});
  lower_value(tuning.searches_per_round, {8, 40});
  // Rounds that are sized beyond the quota of a region defer users. With 8 searches, that quota would be one
  // query per node, and a snapshot would take hundreds of rounds.
  if (tuning.searches_per_round == 40) {
    tuning.query_sender_count = 2;
    tuning.planned_quota_fraction = 4;
  }
  lower_value(tuning.delta_bytes, {500, 10'000});
  lower_value(tuning.round_buffer_bytes, {2000, 20'000});
  lower_value(tuning.partition_page_bytes, {500, 3000});
  // As on real nodes, the two page sizes give runs of different lengths.
  tuning.bulk_page_bytes = 3 * tuning.partition_page_bytes / 2;
  tuning.min_page_run_count = 4;
  lower_value(tuning.min_replan_count, {16, 128});
  lower_value(tuning.hot_item_factor, {1.5, 4});
  lower_value(tuning.min_recompute_hit_count, {0, 1000});
  lower_value(tuning.min_seeded_pair_count, {0});
  lower_value(tuning.token_run_size, {4, 32});
  tuning.index = {.min_rows_per_component = 1,
                  .max_turnover = 0.5,
                  .migrated_rows_per_thread = tuning.searches_per_round,
                  .min_queries_per_sphere = 4};
  // In these seeds, any index with 8 rows in its background cell gets cones, and most of their blocks use the
  // tail bound.
  if (tuning.token_run_size == 4) {
    tuning.index.rows_per_cone = 8;
    tuning.index.min_cone_count = 1;
    tuning.index.max_box_fraction_for_cones = 1;
    tuning.index.min_cone_cosine = -1;
    tuning.index.min_classified_query_count = 8;
    tuning.index.tail_bound_cost_factor = 0.1F;
  }
  tuning.peer_read_bytes = tuning.round_buffer_bytes / 20;
  tuning.min_search_call_bytes = 16;
  tuning.speed_test_hash_count = 1;
  tuning.max_checkpoint_age = random.DrawOneOf({3, 8, 24});
  lower_value(tuning.max_unpacked_segment_count, {16, 48});
  tuning.collection_interval = random.DrawOneOf({1000ms, 4000ms});
  tuning.repair_delay = random.DrawOneOf({500ms, 5000ms});
  tuning.min_disk_excess_bytes = 4 * tuning.delta_bytes;
  return tuning;
}

}  // namespace

std::string_view GetFaultName(Fault fault) { return kFaultNames.at(static_cast<size_t>(fault)); }

Scenario DrawScenario(Random& random) {
  Scenario scenario{.config = DrawConfig(random), .tuning = DrawTuning(random)};
  scenario.failure_domain_count = random.DrawOneOf({1, 2, 3, 100, 100});
  scenario.max_network_latency = random.DrawOneOf({200us, 3000us, 20'000us});
  scenario.max_job_duration = random.DrawOneOf({200us, 5000us, 50'000us});
  scenario.max_cache_bytes = random.DrawOneOf<uint64_t>({0, 2000, 30'000, UINT64_MAX, UINT64_MAX});
  scenario.cache_chunk_bytes = random.DrawOneOf({100, 1000, 4096});

  scenario.distribution = random.DrawOneOf(
      {Distribution::kClusters, Distribution::kClusters, Distribution::kIsotropic, Distribution::kLattice,
       Distribution::kUnevenNorms, Distribution::kLargeOffset, Distribution::kOneHot});
  scenario.user_id_count = random.DrawOneOf({5, 60, 300});
  scenario.item_id_count = random.DrawOneOf({12, 300, 1000, 3000});
  scenario.has_explicit_cutoff_times = scenario.config.snapshot_interval == 0ms && random.DrawBool();
  scenario.has_bursts = random.DrawBool();
  scenario.has_mass_expiry = random.DrawBool();
  scenario.has_exports = random.DrawBool(0.3);
  scenario.has_exclusions = random.DrawBool();
  scenario.has_item_updates = random.DrawBool();
  scenario.has_sources = random.DrawBool();
  scenario.has_searches = random.DrawBool();
  scenario.has_change_readers = random.DrawBool();
  scenario.has_interval_changes = scenario.config.snapshot_interval > 0ms && random.DrawBool(0.3);
  scenario.mean_write_gap = random.DrawOneOf({150ms, 600ms});

  const double fault_probability = random.DrawOneOf({0.0, 0.1, 0.1, 0.3, 0.3, 0.3, 0.6, 1.0});
  for (size_t index = 0; index < kFaultCount; ++index) {
    if (random.DrawBool(fault_probability)) scenario.faults.insert(static_cast<Fault>(index));
  }
  scenario.mean_fault_gap = random.DrawOneOf({1s, 3s, 6s});
  scenario.fault_phase_duration = random.DrawOneOf({10s, 25s, 45s});
  // The phase outlasts the pins of exports, which would take a thousand snapshots at a short interval.
  const bool has_short_interval = scenario.has_interval_changes || (scenario.config.snapshot_interval > 0s &&
                                                                    scenario.config.snapshot_interval < 3s);
  // The 4 bytes of a single dimension can occur by chance.
  scenario.has_erasure_phase = scenario.config.erase_timeout < 1h &&
                               !(scenario.has_exports && has_short_interval) &&
                               scenario.config.space.dimension > 1 && random.DrawBool();
  scenario.has_long_idle_phase =
      scenario.config.snapshot_interval == 0ms && scenario.config.node_count <= 4 && random.DrawBool(0.2);
  // Script::CheckStorageBounds waits until the tokens have expired.
  if (scenario.has_long_idle_phase) scenario.tuning.max_token_retention = 11min;
  scenario.has_metadata_rollback = random.DrawBool(0.1);
  scenario.has_slow_rounds_phase =
      scenario.config.snapshot_interval == 3s && !scenario.has_interval_changes && random.DrawBool();
  if (scenario.has_slow_rounds_phase) {
    // If every round wrote all items, their sizes would be equal, and would not reveal the fixed cost.
    scenario.item_id_count = std::max<size_t>(scenario.item_id_count, 1000);
    // A snapshot must fit into one round, and replans must be rare, or no schedule could carry the load.
    scenario.tuning.min_replan_count = Tuning().min_replan_count;
    scenario.tuning.round_bytes_per_node = Tuning().round_bytes_per_node;
    scenario.tuning.max_round_load_bytes = Tuning().max_round_load_bytes;
    scenario.tuning.backlog_bytes_per_node = Tuning().backlog_bytes_per_node;
    scenario.tuning.searches_per_round = Tuning().searches_per_round;
  }
  scenario.background_job_delay = random.DrawOneOf({0ms, 100ms});
  if (random.DrawBool()) scenario.tuning.load_buffer_bytes = 1;
  if (random.DrawBool(0.4))
    scenario.tuning.max_entry_budget = 3 * scenario.config.k + random.DrawOneOf({1, 4, 16});
  // The quota splits a snapshot into several rounds, as searches_per_round does.
  if (scenario.tuning.searches_per_round < Tuning().searches_per_round && random.DrawBool(0.4))
    scenario.tuning.max_delta_quota_bytes = random.DrawOneOf({48, 96, 300});
  scenario.has_labels = random.DrawBool();
  if (scenario.has_labels && random.DrawBool()) {
    scenario.tuning.index.category_prefix = random.DrawOneOf({"lang:", "lang:", "lang:1", "c"});
    scenario.tuning.index.min_category_item_count = random.DrawOneOf({1, 10});
  }
  scenario.starts_with_previous_release =
      random.DrawBool(scenario.faults.contains(Fault::kUpgrade) ? 0.5 : 0.05);
  if (random.DrawBool(0.3)) scenario.config.shard_hash = ShardHash::kSplitMix64;
  scenario.has_read_fences = random.DrawBool(0.3);
  // With slow rounds, each tiny slice of an image would delay the rounds for as long as a step.
  if (!scenario.has_slow_rounds_phase) {
    scenario.tuning.min_image_row_count = random.DrawOneOf({1, 30, 30, 32'768});
    scenario.tuning.image_section_bytes = random.DrawOneOf({400, 4000});
    scenario.tuning.min_image_lifetime = random.DrawOneOf({0ms, 0ms, 10'000ms});
  }
  return scenario;
}

std::string DescribeScenario(const Scenario& scenario) {
  const ClusterConfig& config = scenario.config;
  const Tuning& tuning = scenario.tuning;
  std::string text = fmt::format(
      "nodes={} domains={} shards={} regions={} metric={} dimension={} k={} reserve={} window_ms={} "
      "interval_ms={} "
      "failure_timeout_ms={} hot_item_limit={} distribution={} user_ids={} item_ids={} "
      "max_direct_node_count={} "
      "round_bytes={} searches_per_round={} max_checkpoint_age={} max_cache_bytes={} exclusion_limit={} "
      "faults:",
      config.node_count, scenario.failure_domain_count, config.shard_count, config.region_count,
      GetMetricName(config.space.metric), config.space.dimension, config.k, config.reserve,
      config.window.count(), config.snapshot_interval.count(), config.failure_timeout.count(),
      config.hot_item_limit, static_cast<int>(scenario.distribution), scenario.user_id_count,
      scenario.item_id_count, tuning.max_direct_node_count, tuning.round_bytes_per_node,
      tuning.searches_per_round, tuning.max_checkpoint_age, scenario.max_cache_bytes, config.exclusion_limit);
  if (scenario.has_labels) text.insert(0, "labels ");
  if (config.shard_hash) text.insert(0, fmt::format("{} ", GetShardHashName(*config.shard_hash)));
  if (scenario.starts_with_previous_release) text.insert(0, "previous_release ");
  for (const Fault fault : scenario.faults) text += fmt::format(" {}", GetFaultName(fault));
  return text;
}

}  // namespace snapknn::simulation
