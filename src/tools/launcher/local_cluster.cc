#include "tools/launcher/local_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/directory_lock.h"
#include "base/error.h"
#include "net/tls.h"
#include "tools/launcher/certificates.h"
#include "tools/launcher/cluster_layout.h"
#include "tools/launcher/port_allocator.h"
#include "tools/launcher/readiness.h"

namespace snapknn::launcher {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kPollIntervalPerProcess = 250us;
constexpr Duration kProgressInterval = 10s;
constexpr Duration kPortReleaseTimeout = 5s;
constexpr Duration kStopGracePeriod = 10s;

// Serializes the commands on one directory until the result is destroyed.
auto LockDirectory(const fs::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 || flock(descriptor, LOCK_EX) != 0) {
    throw Error(ErrorCode::kInvalid, "cannot open --directory {}: {}", directory.string(),
                std::system_category().message(errno));
  }
  return absl::Cleanup([descriptor] { close(descriptor); });
}

// Keeps Ctrl-C from leaving processes that cluster.json does not list, until the result is destroyed.
auto DeferInterrupts() {
  sigset_t signals;
  sigset_t old_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, &old_signals);
  return absl::Cleanup([old_signals] { pthread_sigmask(SIG_SETMASK, &old_signals, nullptr); });
}

void WaitForFreePorts(const ProcessEntry& entry) {
  // A killed process may take minutes to exit, and releases its ports at about the same time as its lock.
  if (fs::exists(entry.data_directory)) const DirectoryLock lock(entry.data_directory);
  const Clock::time_point deadline = Clock::now() + kPortReleaseTimeout;
  for (const std::string& endpoint : {entry.endpoint, entry.peer_endpoint, entry.http_endpoint}) {
    for (; !IsEndpointFree(endpoint); std::this_thread::sleep_for(kPollInterval)) {
      if (Clock::now() < deadline) continue;
      throw Error(ErrorCode::kBusy, "cannot start {}: another process listens on {}", entry.name, endpoint);
    }
  }
}

// The nodes stop first, so that they can still reach the metadata members while they shut down. On SIGINT,
// they hand over no shards.
void StopProcesses(const ClusterFile& cluster) {
  for (const std::string_view role : {kNodeRole, kMetadataRole}) {
    std::vector<ProcessId> leaders;
    for (const ProcessEntry& entry : cluster.processes) {
      if (entry.role == role) leaders.push_back(entry.id);
    }
    StopProcessGroups(leaders, role == kNodeRole ? SIGINT : SIGTERM, kStopGracePeriod);
  }
}

// One run of `cluster up`.
class Launch {
 public:
  Launch(fs::path directory, ClusterFile cluster)
      : directory_(std::move(directory)), cluster_(std::move(cluster)) {}

  const ClusterFile& GetCluster() const { return cluster_; }

  // Starts each process at most once. Throws if one that it has started has exited.
  void StartExitedProcesses() {
    std::vector<ProcessEntry*> exited_entries;
    for (ProcessEntry* entry : ListInStartOrder()) {
      if (GetProcessState(entry->id) != ProcessState::kExited) continue;
      if (log_offsets_.contains(entry->name)) {
        throw Error(ErrorCode::kInvalid, "{} exited during startup. The end of {}:\n{}", entry->name,
                    entry->log_file, ReadLogTail(*entry, log_offsets_[entry->name]));
      }
      WaitForFreePorts(*entry);
      exited_entries.push_back(entry);
    }
    if (exited_entries.empty()) return;
    const auto restore_interrupts = DeferInterrupts();
    try {
      for (ProcessEntry* entry : exited_entries) StartProcess(*entry);
    } catch (const Error&) {
      WriteClusterFile(directory_, cluster_);
      throw;
    }
    WriteClusterFile(directory_, cluster_);
  }

  void WaitForAnswers(const LaunchOptions& options) {
    const Clock::time_point deadline = Clock::now() + options.timeout;
    Clock::time_point progress_time = Clock::now() + kProgressInterval;
    for (const ProcessEntry* entry : ListInStartOrder()) {
      while (GetProcessState(entry->id) != ProcessState::kPaused) {
        const std::optional<std::string> reason = ProbeProcess(cluster_, *entry);
        if (!reason || IsNodeDrained(cluster_, *entry)) break;
        StartExitedProcesses();
        if (Clock::now() >= deadline) {
          throw Error(
              ErrorCode::kUnreachable,
              "{} did not answer within the --timeout of {}ms: {}. The processes keep running. The end "
              "of {}:\n{}",
              entry->name, options.timeout.count(), *reason, entry->log_file, ReadLogTail(*entry, 0));
        }
        if (options.report_progress && Clock::now() >= progress_time) {
          options.report_progress(fmt::format("waiting for {}: {}", entry->name, *reason));
          progress_time = Clock::now() + kProgressInterval;
        }
        std::this_thread::sleep_for(kPollInterval + kPollIntervalPerProcess * cluster_.processes.size());
      }
    }
  }

 private:
  std::vector<ProcessEntry*> ListInStartOrder() {
    std::vector<ProcessEntry*> entries;
    for (const std::string_view role : {kMetadataRole, kNodeRole}) {
      for (ProcessEntry& entry : cluster_.processes) {
        if (entry.role == role) entries.push_back(&entry);
      }
    }
    return entries;
  }

  void StartProcess(ProcessEntry& entry) {
    fs::create_directories(fs::path(entry.log_file).parent_path());
    log_offsets_[entry.name] = fs::exists(entry.log_file) ? fs::file_size(entry.log_file) : 0;
    std::vector<std::string> arguments = CreateProcessArguments(cluster_, entry);
    arguments.insert(arguments.begin(), executable_);
    entry.id = SpawnProcess(std::move(arguments), entry.log_file);
  }

  const fs::path executable_ = fs::read_symlink("/proc/self/exe");
  fs::path directory_;
  ClusterFile cluster_;
  std::map<std::string, uint64_t> log_offsets_;  // By name, for the processes that this run has started.
};

}  // namespace

ClusterFile StartLocalCluster(const LaunchOptions& options) {
  fs::create_directories(options.directory);
  const fs::path directory = fs::canonical(options.directory);
  const auto unlock = LockDirectory(directory);
  RaiseOpenFileLimit();
  const std::optional<ClusterFile> existing = ReadClusterFile(directory);
  Launch launch(directory, PlanCluster(directory, options, existing));
  if (!existing && options.is_secure) {
    GenerateCertificates({.directory = GetSecurityDirectory(launch.GetCluster()), .hosts = {kLocalHost}});
  }
  try {
    launch.StartExitedProcesses();
    if (options.waits_for_answers) launch.WaitForAnswers(options);
  } catch (const Error& error) {
    // A new cluster that lacks a process would wait for it forever.
    if (!existing && error.GetCode() != ErrorCode::kUnreachable) StopProcesses(launch.GetCluster());
    throw;
  }
  return launch.GetCluster();
}

void StopLocalCluster(const fs::path& directory) {
  const auto unlock = LockDirectory(directory);
  const std::optional<ClusterFile> cluster = ReadClusterFile(directory);
  if (!cluster) throw Error(ErrorCode::kInvalid, "--directory {} holds no cluster.json", directory.string());
  StopProcesses(*cluster);
}

client::ClientOptions GetClientOptions(const ClusterFile& cluster) {
  client::ClientOptions options{.endpoints = cluster.ListEndpoints(), .tls_ca_file = cluster.tls_ca_file};
  if (cluster.settings.contains("--model")) options.model = cluster.settings.at("--model");
  if (!cluster.password_file.empty()) {
    options.password = net::ReadSecretFile(cluster.password_file);
    absl::StripAsciiWhitespace(&options.password);
  }
  return options;
}

}  // namespace snapknn::launcher
