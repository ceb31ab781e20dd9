#include "cli/operator_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <charconv>
#include <memory>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/thread_pool.h"
#include "cli/connection_flags.h"
#include "cli/status_text.h"
#include "cli/text_table.h"
#include "tools/client/client.h"
#include "tools/verify/verify_cluster.h"

namespace snapknn::cli {
namespace {

constexpr auto kDrainPollPeriod = std::chrono::milliseconds(250);

struct Flags {
  client::ClientOptions connection;
  bool prints_json = false;
  std::vector<std::string> user_ids;
  std::optional<uint64_t> snapshot;
  uint32_t count = 0;
  verify::VerifyOptions verify{.seed = std::random_device()()};
  uint32_t thread_count = std::min(CountUsableCores(), 8U);
  std::string node_name;
};

// CLI11 would read a leading zero as octal, and accept a negative number.
uint64_t ParseUserId(const std::string& text) {
  uint64_t user_id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), user_id);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw Error(ErrorCode::kInvalid, "USER_ID is \"{}\", but must be a decimal integer from 0 to {}", text,
                UINT64_MAX);
  }
  return user_id;
}

// IDs are strings, because JSON parsers round integers above 2^53.
std::string FormatListsAsJson(std::span<const uint64_t> user_ids, const client::NeighborLists& result) {
  boost::json::array users;
  for (size_t index = 0; index < user_ids.size(); ++index) {
    boost::json::object user{
        {"user_id", std::to_string(user_ids[index])}, {"item_ids", nullptr}, {"scores", nullptr}};
    if (const std::optional<client::UserList>& list = result.lists[index]) {
      boost::json::array& item_ids = user["item_ids"].emplace_array();
      for (const uint64_t item_id : list->item_ids) item_ids.emplace_back(std::to_string(item_id));
      user["scores"] = boost::json::value_from(list->scores);
    }
    users.push_back(std::move(user));
  }
  return boost::json::serialize(boost::json::object{{"snapshot", result.snapshot}, {"users", users}}) + '\n';
}

std::string FormatLists(std::span<const uint64_t> user_ids, const client::NeighborLists& result) {
  std::string text = fmt::format("snapshot {}\n", result.snapshot);
  for (size_t index = 0; index < user_ids.size(); ++index) {
    const std::optional<client::UserList>& list = result.lists[index];
    if (!list || list->item_ids.empty()) {
      text += fmt::format("user {}: {}\n", user_ids[index], list ? "no items" : "not in this snapshot");
      continue;
    }
    TableRows rows{{"RANK", "ITEM", "SCORE"}};
    for (size_t rank = 0; rank < list->item_ids.size(); ++rank) {
      rows.push_back({std::to_string(rank + 1), std::to_string(list->item_ids[rank]),
                      fmt::to_string(list->scores[rank])});
    }
    text += fmt::format("user {}:\n{}", user_ids[index], FormatTable(rows, 0));
  }
  return text;
}

void RunStatus(const Flags& flags) {
  client::Client client(flags.connection);
  fmt::print("{}", flags.prints_json ? client.GetStatusJson() + '\n' : FormatStatus(client.GetStatus()));
}

void RunLookup(const Flags& flags) {
  std::vector<uint64_t> user_ids(flags.user_ids.size());
  std::ranges::transform(flags.user_ids, user_ids.begin(), ParseUserId);
  const client::NeighborLists result =
      client::Client(flags.connection).GetLists(user_ids, flags.snapshot, flags.count);
  fmt::print("{}", flags.prints_json ? FormatListsAsJson(user_ids, result) : FormatLists(user_ids, result));
}

void RunVerify(const Flags& flags) {
  ThreadPool pool(flags.thread_count);
  fmt::print(stderr, "sampling with --seed {}\n", flags.verify.seed);
  const auto [record, verified_user_count] = verify::VerifyCluster(flags.connection, flags.verify, pool);
  fmt::print("snapshot {} is verified: the lists of {} of {} users equal brute force over {} items\n",
             record.snapshot(), verified_user_count, record.user_count(), record.item_count());
}

void RunDrain(const Flags& flags) {
  client::Client client(flags.connection);
  pb::AdminRequest request;
  request.set_drain_node(flags.node_name);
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
  while (std::ranges::count(observer.GetStatus().nodes(), flags.node_name, &pb::NodeStatus::name) > 0) {
    std::this_thread::sleep_for(kDrainPollPeriod);
  }
  fmt::print("{} has left the cluster, and its process can be stopped\n", flags.node_name);
}

void RunReplan(const Flags& flags) {
  pb::AdminRequest request;
  request.set_replan(true);
  client::Client(flags.connection).RunAdminAction(request);
  fmt::print("the replan is requested, and runs between rounds\n");
}

}  // namespace

void AddOperatorCommands(CLI::App& app) {
  // Each command has its own flags, because CLI11 also applies the environment to those that are not run.
  std::shared_ptr<Flags> flags;
  const auto add_command = [&](const char* name, const char* description, void (*run)(const Flags&)) {
    flags = std::make_shared<Flags>();
    CLI::App* const command = app.add_subcommand(name, description);
    AddConnectionFlags(*command, flags->connection);
    return command->callback([flags, run] { run(*flags); });
  };

  CLI::App* command =
      add_command("status", "Show the newest snapshot, the current work and the nodes", RunStatus);
  command->add_flag("--json", flags->prints_json, "Print JSON");

  command = add_command("lookup", "Print users' lists from one snapshot", RunLookup);
  command->add_option("USER_ID", flags->user_ids, "Decimal user IDs")->required();
  command->add_option("--snapshot", flags->snapshot, "The snapshot to read (default: the newest)");
  command->add_option("--count", flags->count, "Items per list (default: k)")->check(CLI::Range(1, 256));
  command->add_flag("--json", flags->prints_json, "Print JSON, with IDs as strings");

  command = add_command("verify", "Compare sampled lists of the newest snapshot with brute force", RunVerify);
  command->add_option("--sample-size", flags->verify.sample_size, "Users to verify")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000'000));
  command->add_option("--seed", flags->verify.seed, "Selects the users (default: random)");
  command->add_option("--threads", flags->thread_count, "Shards to scan at once")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));

  command = add_command("drain", "Move a node's data to the others, and wait until it has left", RunDrain);
  command->add_option("NODE", flags->node_name, "The node's name, as status shows it")->required();

  add_command("replan", "Request a new partition of the vector space", RunReplan);
}

}  // namespace snapknn::cli
