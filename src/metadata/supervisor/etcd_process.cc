#include "metadata/supervisor/etcd_process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/runtime.h"
#include "metadata/http_connection.h"
#include "net/tls.h"

namespace snapknn::metadata {
namespace {

constexpr int kHeartbeatsPerElectionTimeout = 10;
// The default of 1.5 MiB is too small for the placement of 4,096 nodes with long host names. etcd cannot read
// a WAL record of 10 MiB.
constexpr uint64_t kMaxRequestBytes = 8 << 20;
constexpr Duration kExitTimeout = 300ms;
constexpr Duration kPauseTimeout = 10s;
constexpr Duration kExitPollInterval = 5ms;

std::vector<std::string> CreateArguments(const SupervisorConfig& config, const net::Address& client_address,
                                         const std::filesystem::path& replica_path) {
  const std::string client_scheme = config.tls_directory.empty() ? "http://" : "https://";
  std::vector<std::string> arguments{
      "etcd",
      "--name=" + GetAdvertisedAddress(config, config.supervisor_address),
      "--data-dir=" + replica_path.string(),
      "--listen-client-urls=" + client_scheme + net::FormatAddress(client_address),
      "--advertise-client-urls=" + client_scheme + GetAdvertisedAddress(config, config.client_address),
      "--listen-peer-urls=https://" + net::FormatAddress(config.peer_address),
      "--initial-advertise-peer-urls=" + GetPeerUrl(config),
      // The WAL defines the cluster. Should it vanish, etcd fails instead of creating a cluster of its own.
      "--initial-cluster-state=existing",
      fmt::format("--election-timeout={}", config.election_timeout.count()),
      fmt::format("--heartbeat-interval={}", config.election_timeout.count() / kHeartbeatsPerElectionTimeout),
      "--pre-vote",
      // The check refuses membership changes for 5 s after any member reconnects.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      fmt::format("--auto-compaction-retention={}ms", config.history_retention.count()),
      fmt::format("--snapshot-count={}", config.snapshot_entry_count),
      fmt::format("--quota-backend-bytes={}", kEtcdQuotaBytes),
      fmt::format("--max-request-bytes={}", kMaxRequestBytes),
      "--max-wals=2",
      "--enable-v2=false",
      "--logger=zap",
      "--log-level=warn",
  };
  if (config.tls_directory.empty()) {
    // These keep web pages out. The peer port has no host whitelist, so it gets a self-signed certificate,
    // which browsers refuse.
    arguments.push_back(fmt::format("--host-whitelist={}", kInternalHost));
    arguments.emplace_back("--peer-auto-tls");
    return arguments;
  }
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix +
                        "trusted-ca-file=" + (config.tls_directory / net::kAuthorityFileName).string());
    arguments.push_back(prefix + "cert-file=" + (config.tls_directory / net::kCertificateFileName).string());
    arguments.push_back(prefix + "key-file=" + (config.tls_directory / net::kPrivateKeyFileName).string());
  }
  // As between nodes, the authority's signature proves membership, whatever the source address is.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  return arguments;
}

std::vector<char*> ListPointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// Earlier patch releases can lose acknowledged writes.
bool IsSupportedVersion(const std::string& version_line) {
  const auto is_at_least = [&](const std::string& series, int min_patch) {
    const std::string prefix = "etcd Version: " + series + ".";
    int patch = 0;
    return version_line.starts_with(prefix) && absl::SimpleAtoi(version_line.substr(prefix.size()), &patch) &&
           patch >= min_patch;
  };
  return is_at_least("3.4", 21) || is_at_least("3.5", 6);
}

}  // namespace

void RequireSupportedEtcd() {
  std::array<char, 128> line{};
  FILE* output = popen("etcd --version 2>/dev/null", "re");
  const bool has_output = output != nullptr && fgets(line.data(), line.size(), output) != nullptr;
  if (output != nullptr) pclose(output);
  if (!has_output) {
    throw Error(ErrorCode::kInvalid, "cannot run etcd from the PATH: install Debian's etcd-server package");
  }
  const std::string version_line(line.data(), std::strcspn(line.data(), "\n"));
  if (!IsSupportedVersion(version_line)) {
    throw Error(ErrorCode::kInvalid,
                "etcd on the PATH reports '{}', but must be 3.4 from 3.4.21 or 3.5 from 3.5.6", version_line);
  }
}

EtcdProcess::EtcdProcess(const SupervisorConfig& config, const net::Address& client_address,
                         const std::filesystem::path& replica_path, int lock_descriptor) {
  std::vector<std::string> arguments = CreateArguments(config, client_address, replica_path);
  // No other variable is passed on, since etcd would read ETCD_* and the proxy settings. More Go threads only
  // add idle CPU time.
  std::vector<std::string> environment{
      fmt::format("GOMAXPROCS={}", std::min(std::thread::hardware_concurrency(), 4U))};
  const std::vector<char*> argument_pointers = ListPointers(arguments);
  const std::vector<char*> environment_pointers = ListPointers(environment);

  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ < 0) throw Error(ErrorCode::kBusy, "cannot start etcd: {}", std::system_category().message(errno));
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // After each wakeup, Go's monitor thread polls every 20 us. This makes it 1 ms
  // (journal/design/performance.md).
  prctl(PR_SET_TIMERSLACK, 1'000'000);
  if (getppid() == parent_pid) {
    constexpr int kLockDescriptor = STDERR_FILENO + 1;
    dup2(lock_descriptor, kLockDescriptor);
    fcntl(kLockDescriptor, F_SETFD, 0);
    closefrom(kLockDescriptor + 1);
    execvpe(argument_pointers[0], argument_pointers.data(), environment_pointers.data());
  }
  _exit(EXIT_FAILURE);
}

EtcdProcess::~EtcdProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

bool EtcdProcess::HasExited() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ == 0;
}

void EtcdProcess::PauseProcess() {
  if (HasExited()) return;
  kill(pid_, SIGSTOP);
  // Another process may resume the child first.
  for (Duration waited{}; waited < kPauseTimeout; waited += kExitPollInterval) {
    siginfo_t event{};
    waitid(P_PID, pid_, &event, WSTOPPED | WEXITED | WNOWAIT | WNOHANG);
    if (event.si_pid != 0) return;
    std::this_thread::sleep_for(kExitPollInterval);
    kill(pid_, SIGSTOP);
  }
  throw Error(ErrorCode::kStorage, "etcd has not stopped within {} s of SIGSTOP", kPauseTimeout / 1s);
}

void EtcdProcess::ResumeProcess() {
  if (!HasExited()) kill(pid_, SIGCONT);
}

void EtcdProcess::RequestExit() {
  if (!HasExited()) kill(pid_, SIGTERM);
  for (Duration waited{}; !HasExited() && waited < kExitTimeout; waited += kExitPollInterval) {
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

}  // namespace snapknn::metadata
