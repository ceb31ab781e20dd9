#include "cli/bench_cluster.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/error.h"

namespace snapknn::cli {

namespace fs = std::filesystem;

BenchCluster::BenchCluster(launcher::LaunchOptions options)
    : options_(std::move(options)), is_temporary_(options_.directory.empty()) {
  if (is_temporary_) {
    std::string path = fs::temp_directory_path() / "snapknn-bench-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) {
      throw Error(ErrorCode::kStorage, "cannot create {}: {}", path, std::generic_category().message(errno));
    }
    options_.directory = path;
  } else if (launcher::ReadClusterFile(options_.directory)) {
    throw Error(ErrorCode::kInvalid, "--directory {} already holds a cluster", options_.directory.string());
  }
  options_.report_progress = [](const std::string& message) { spdlog::info(message); };
  signals_.async_wait([this](const boost::system::error_code& error, int signal_number) {
    if (error) return;
    StopProcesses(false);
    std::_Exit(128 + signal_number);
  });
}

BenchCluster::~BenchCluster() {
  signals_.cancel();
  signal_thread_.join();
  StopProcesses(std::uncaught_exceptions() > 0);
}

client::ClientOptions BenchCluster::StartProcesses() {
  return launcher::GetClientOptions(launcher::StartLocalCluster(options_));
}

benchmarking::LocalClusterControl BenchCluster::GetControl() {
  const auto list_process_groups = [this] {
    std::vector<benchmarking::ProcessGroup> groups;
    const launcher::ClusterFile cluster = launcher::ReadClusterFile(options_.directory).value();
    for (const launcher::ProcessEntry& entry : cluster.processes) {
      groups.push_back({entry.name, entry.role == launcher::kNodeRole, entry.id.pid, entry.data_directory});
    }
    return groups;
  };
  const auto add_node = [this] {
    options_.node_count = launcher::ReadClusterFile(options_.directory).value().node_count + 1;
    StartProcesses();
  };
  return {list_process_groups, [this] { StartProcesses(); }, add_node};
}

void BenchCluster::StopProcesses(bool keeps_logs) const {
  try {
    const std::optional<launcher::ClusterFile> cluster = launcher::ReadClusterFile(options_.directory);
    if (cluster) launcher::StopLocalCluster(options_.directory);
    if (!is_temporary_) return;
    if (cluster && keeps_logs) {
      for (const launcher::ProcessEntry& entry : cluster->processes) fs::remove_all(entry.data_directory);
      spdlog::info("the cluster's logs are in {}", options_.directory.string());
    } else {
      fs::remove_all(options_.directory);
    }
  } catch (const std::exception& error) {
    spdlog::error("cannot stop the cluster in {}: {}", options_.directory.string(), error.what());
  }
}

}  // namespace snapknn::cli
