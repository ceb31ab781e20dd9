#include "cli/cluster_commands.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/config_flags.h"
#include "tools/client/client.h"
#include "tools/launcher/certificates.h"
#include "tools/launcher/local_cluster.h"

namespace snapknn::cli {
namespace {

constexpr size_t kPrintedEndpointCount = 3;
constexpr uint32_t kMaxLocalNodeCount = 4096;
constexpr uint32_t kMaxThreadsPerNode = 1024;

void PrintCluster(const launcher::LaunchOptions& options, const launcher::ClusterFile& cluster) {
  std::vector<std::string> endpoints = cluster.ListEndpoints();
  if (endpoints.size() > kPrintedEndpointCount) {
    endpoints.resize(kPrintedEndpointCount);
    endpoints.emplace_back("...");
  }
  fmt::print("The cluster is {} with {} node{}.\n", options.waits_for_answers ? "up" : "starting",
             cluster.node_count, cluster.node_count == 1 ? "" : "s");
  fmt::print("  Endpoints: {}\n", absl::StrJoin(endpoints, ", "));
  fmt::print("  Dashboard: {}://{}/dashboard\n", cluster.tls_ca_file.empty() ? "http" : "https",
             std::ranges::find(cluster.processes, launcher::kNodeRole, &launcher::ProcessEntry::role)
                 ->http_endpoint);
  fmt::print("  Processes: {}\n", (options.directory / "cluster.json").string());
  if (!cluster.tls_ca_file.empty()) {
    fmt::print("  Connect with --tls-ca-file {} --password-file {}\n", cluster.tls_ca_file,
               cluster.password_file);
  }
  for (const launcher::ProcessEntry& entry : cluster.processes) {
    if (launcher::GetProcessState(entry.id) == launcher::ProcessState::kPaused)
      fmt::print("  {} is paused.\n", entry.name);
  }
}

// An interval that `snapknn set` has stored overrides the nodes' flag.
void ApplySnapshotInterval(const launcher::LaunchOptions& options, const launcher::ClusterFile& cluster,
                           uint64_t interval_ms) {
  if (!options.waits_for_answers) {
    fmt::print(stderr,
               "warning: with --no-wait, an interval of `snapknn set` overrides --snapshot-interval\n");
    return;
  }
  client::Client client(launcher::GetClientOptions(cluster));
  if (client.GetStatus().snapshot_interval_ms() == interval_ms) return;
  pb::AdminRequest request;
  request.set_snapshot_interval_ms(interval_ms);
  try {
    client.RunAdminAction(request);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kInvalid) throw;
    fmt::print(stderr, "warning: --snapshot-interval is not in effect: {}\n", error.what());
  }
}

void AddUpCommand(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "up", "Start the nodes and three metadata members, or whichever of them are not running");
  const auto options = std::make_shared<launcher::LaunchOptions>();
  const auto config = std::make_shared<ClusterConfig>();
  command->add_option("--directory", options->directory, "Holds the data, the logs and cluster.json")
      ->type_name("DIR")
      ->required();
  command->add_option("--nodes", options->node_count, "Default: 3. A larger count adds nodes to a cluster")
      ->check(CLI::Range(1U, kMaxLocalNodeCount));
  command->add_option("--threads-per-node", options->threads_per_node, "Default: cores / nodes, at least 1")
      ->check(CLI::Range(1U, kMaxThreadsPerNode));
  AddLimitFlags(*command, options->memory_limit_bytes, options->disk_limit_bytes);
  command->add_flag("--secure", options->is_secure, "Generate certificates and passwords, and require them");
  command->add_flag("!--no-wait", options->waits_for_answers, "Return before the cluster answers");
  AddDurationFlag(*command, "--timeout", options->timeout, "How long to wait for the cluster to answer");
  AddConfigFlags(*command, *config);
  AddModelFlag(*command, config->model)->group("Cluster settings");

  command->callback([command, options, config] {
    ValidateConfig(*config);
    for (std::string& argument : FormatConfigArguments(*config)) {
      const bool is_given = command->count(argument.substr(0, argument.find('='))) > 0;
      (is_given ? options->config_arguments : options->default_config_arguments)
          .push_back(std::move(argument));
    }
    options->report_progress = [](const std::string& message) { fmt::print(stderr, "{}\n", message); };
    const bool is_new = !launcher::ReadClusterFile(options->directory);
    const launcher::ClusterFile cluster = launcher::StartLocalCluster(*options);
    if (!is_new && command->count("--snapshot-interval") > 0)
      ApplySnapshotInterval(*options, cluster, config->snapshot_interval.count());
    PrintCluster(*options, cluster);
  });
}

void AddDownCommand(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("down", "Stop the processes and keep the data");
  const auto directory = std::make_shared<std::filesystem::path>();
  command->add_option("--directory", *directory, "The directory of `cluster up`")
      ->type_name("DIR")
      ->required();
  command->callback([directory] {
    launcher::StopLocalCluster(*directory);
    fmt::print("The cluster is down. Its data remains in {}.\n", directory->string());
  });
}

void AddCertificatesCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "certificates", "Generate a cluster's certificate authority, certificates and passwords");
  const auto options = std::make_shared<launcher::CertificateOptions>();
  command
      ->add_option("--directory", options->directory, "Output; an existing authority and passwords are kept")
      ->type_name("DIR")
      ->required();
  command->add_option("--host", options->hosts, "Each machine's DNS name or IP address, separated by commas")
      ->type_name("HOST")
      ->delimiter(',')
      ->required();
  command
      ->add_option("--alias", options->aliases,
                   "Further names in every certificate, such as a load balancer's")
      ->type_name("HOST")
      ->delimiter(',');
  AddDurationFlag(*command, "--validity", options->validity, "Lifetime of the machines' certificates");
  command->callback([options] {
    const launcher::CertificateResult result = launcher::GenerateCertificates(*options);
    const std::string host_directory = launcher::GetHostDirectory(options->directory, "HOST").string();
    if (result.renewed_hosts.size() < options->hosts.size())
      fmt::print("Copy {}/ to each {}machine, as its --tls-directory.\n", host_directory,
                 result.renewed_hosts.empty() ? "" : "new ");
    if (!result.renewed_hosts.empty()) {
      fmt::print("Copy only node.pem and node-key.pem from {}/ to {}, whose credentials stay as they are.\n",
                 host_directory, absl::StrJoin(result.renewed_hosts, ", "));
    }
    if (!result.credentials_difference.empty())
      fmt::print(stderr, "warning: {}; both are unchanged\n", result.credentials_difference);
    fmt::print("Give clients {} and one of {}.\n", (options->directory / "ca.pem").string(),
               launcher::GetPasswordFile(options->directory, "{read,write,admin}").string());
    fmt::print("Keep {} off the cluster's machines.\n", (options->directory / "ca-key.pem").string());
  });
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  CLI::App* cluster = app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster->require_subcommand(1);
  AddUpCommand(*cluster);
  AddDownCommand(*cluster);
  AddCertificatesCommand(app);
}

}  // namespace snapknn::cli
