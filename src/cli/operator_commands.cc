#include "cli/operator_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <random>
#include <thread>

#include "base/thread_pool.h"
#include "cli/config_flags.h"
#include "cli/connection_flags.h"
#include "cli/feed_commands.h"
#include "cli/status_text.h"
#include "protocol/read_setting.h"
#include "tools/client/client.h"
#include "tools/verify/verify_cluster.h"

namespace snapknn::cli {
namespace {

constexpr auto kDrainPollPeriod = std::chrono::milliseconds(250);

struct OperatorFlags {
  client::ClientOptions connection;
  bool prints_json = false;
  verify::VerifyOptions verify{.seed = std::random_device()()};
  uint32_t thread_count = std::min(CountUsableCores(), 8U);
  std::string node_name;
  uint32_t copy_count = 0;
  bool forces_reads = false;
  pb::AdminRequest setting;
};

void RunStatus(client::Client& client, const OperatorFlags& flags) {
  fmt::print("{}", flags.prints_json ? client.GetStatusJson(/*probes_members=*/true) + '\n'
                                     : FormatStatus(client.GetStatus(/*probes_members=*/true)));
}

void RunVerify(client::Client&, const OperatorFlags& flags) {
  ThreadPool pool(flags.thread_count);
  fmt::print(stderr, "sampling with --seed {}\n", flags.verify.seed);
  const auto [record, verified_user_count] = verify::VerifyCluster(flags.connection, flags.verify, pool);
  fmt::print("snapshot {} is verified: the lists of {} of {} users equal brute force over {} items\n",
             record.snapshot(), verified_user_count, record.user_count(), record.item_count());
}

void RunDrain(client::Client& client, const OperatorFlags& flags) {
  pb::AdminRequest request;
  request.set_drain_node(flags.node_name);
  request.set_drain_copy_count(flags.copy_count);
  client::ClientOptions remaining_nodes = flags.connection;
  remaining_nodes.endpoints.clear();
  const pb::ClusterStatus initial_status = client.GetStatus();
  for (const pb::NodeStatus& node : initial_status.nodes()) {
    if (node.name() != flags.node_name) remaining_nodes.endpoints.push_back(node.endpoint());
  }
  client.RunAdminAction(request);
  fmt::print(stderr, "draining {}; it continues if this command is interrupted\n", flags.node_name);

  // The given endpoint may be the drained node. It stays the last resort, for a cluster behind a load
  // balancer.
  std::ranges::copy(flags.connection.endpoints, std::back_inserter(remaining_nodes.endpoints));
  client::Client observer(remaining_nodes);
  // The status names no coordinator in the first moments of a term.
  const auto has_left = [&](const pb::ClusterStatus& status) {
    return std::ranges::count(status.drained_nodes(), flags.node_name) > 0 && !status.coordinator().empty() &&
           status.coordinator() != flags.node_name;
  };
  const auto is_undrained = [&](const pb::NodeStatus& node) {
    return node.name() == flags.node_name && node.state() == "live";
  };
  for (pb::ClusterStatus status = observer.GetStatus(); !has_left(status); status = observer.GetStatus()) {
    if (std::ranges::any_of(status.nodes(), is_undrained)) {
      throw Error(ErrorCode::kConflict, "'{}' is still a member, because `undrain` has cancelled its drain",
                  flags.node_name);
    }
    std::this_thread::sleep_for(kDrainPollPeriod);
  }
  fmt::print("{} has left the cluster, and its process can be stopped\n", flags.node_name);
}

void RunUndrain(client::Client& client, const OperatorFlags& flags) {
  pb::AdminRequest request;
  request.set_undrain_node(flags.node_name);
  client.RunAdminAction(request);
  fmt::print("{} is a member, and will hold data until it is drained again\n", flags.node_name);
}

void RunReplan(client::Client& client, const OperatorFlags&) {
  pb::AdminRequest request;
  request.set_replan(true);
  client.RunAdminAction(request);
  fmt::print("the replan is requested, and runs between rounds\n");
}

void RunFinalize(client::Client& client, const OperatorFlags&) {
  const uint32_t old_version = client.GetStatus().cluster_version();
  pb::AdminRequest request;
  request.set_finalize_upgrade(true);
  client.RunAdminAction(request);
  const uint32_t version = client.GetStatus().cluster_version();
  version == old_version
      ? fmt::print("the cluster version stays {}: no node supports a higher one\n", version)
      : fmt::print("the cluster version is now {}\n", version);
}

void RunSet(client::Client& client, const OperatorFlags& flags) {
  pb::AdminRequest request = flags.setting;
  request.set_forces_reads(flags.forces_reads);
  client.RunAdminAction(request);
  flags.setting.has_reads()
      ? fmt::print("the reads are now {}\n", FormatReadSetting(flags.setting.reads()))
      : fmt::print("the snapshot interval is now {}\n",
                   FormatDuration(std::chrono::milliseconds(flags.setting.snapshot_interval_ms())));
}

pb::AdminRequest ParseIntervalFlag(std::string_view text) {
  pb::AdminRequest request;
  request.set_snapshot_interval_ms(ParseDuration(text).count());
  return request;
}

pb::AdminRequest ParseReadsFlag(std::string_view text) {
  pb::AdminRequest request;
  *request.mutable_reads() = ParseReadSetting(text);
  return request;
}

}  // namespace

void AddOperatorCommands(CLI::App& app) {
  AddFeedCommands(app);
  std::shared_ptr<OperatorFlags> flags;
  const auto add_command = [&](const char* name, const char* description, auto run) {
    return AddClientCommand(app, name, description, flags, run);
  };

  CLI::App* command =
      add_command("status", "Show the newest snapshot, the current work and the nodes", RunStatus);
  command->add_flag("--json", flags->prints_json, "Print JSON");

  command = add_command(
      "verify", "Wait for the acknowledged writes, and compare sampled lists with brute force", RunVerify);
  command->add_option("--sample-size", flags->verify.sample_size, "Users to verify")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000'000));
  command->add_option("--seed", flags->verify.seed, "Selects the users (default: random)");
  command->add_option("--threads", flags->thread_count, "Shards to scan at once")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));

  command = add_command("drain", "Move a node's data to the others, and wait until it has left", RunDrain);
  command->add_option("NODE", flags->node_name, "The node's name, as status shows it")->required();
  command
      ->add_option("--copies", flags->copy_count,
                   "Accept as few copies of the data as this, if fewer than 3 nodes remain")
      ->check(CLI::Range(1, 3));

  command = add_command("undrain", "Cancel the drain of a running node, or let it join again", RunUndrain);
  command->add_option("NODE", flags->node_name, "The node's name")->required();

  add_command("replan", "Request a new partition of the vector space", RunReplan);

  CLI::App& upgrade = *app.add_subcommand("upgrade", "Complete a rolling upgrade")->require_subcommand(1);
  AddClientCommand(
      upgrade, "finalize",
      "Raise the cluster version once every node runs the new release. No node can then roll back", flags,
      RunFinalize);

  command = add_command("set", "Change a setting of the running cluster, durably", RunSet);
  CLI::App& settings = *command->add_option_group("Setting")->require_option(1);
  AddParsedFlag(settings, "--snapshot-interval", flags->setting, ParseIntervalFlag,
                "Time between snapshots; 0: only on request")
      ->type_name("DURATION");
  AddParsedFlag(settings, "--reads", flags->setting, ParseReadsFlag,
                "Whether lookups and searches are answered: on, off or 'moved HOST:PORT,...'");
  command
      ->add_flag(
          "--force", flags->forces_reads,
          "Forget the cluster's switches, although readers that followed one may then see older snapshots")
      ->needs(settings.get_option("--reads"));
}

}  // namespace snapknn::cli
