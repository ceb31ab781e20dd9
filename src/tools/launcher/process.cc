#include "tools/launcher/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <optional>
#include <set>
#include <thread>

#include "base/error.h"

namespace snapknn::launcher {
namespace {

constexpr Duration kExitPollInterval = 10ms;
constexpr Duration kKillTimeout = 60s;

// The fields of /proc/<pid>/stat that the launcher uses. See proc(5).
struct ProcessStatus {
  char state;
  pid_t group_id;
  bool is_exiting;
  bool has_exited;  // All threads are gone, and with them the sockets and locks.
  std::string start_id;
};

std::string ReadFirstLine(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::optional<ProcessStatus> ReadProcessStatus(pid_t pid) {
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING
  static const std::string kBootId = ReadFirstLine("/proc/sys/kernel/random/boot_id");
  const std::string line = ReadFirstLine(fmt::format("/proc/{}/stat", pid));
  const size_t name_end = line.rfind(") ");  // The name, field 2, may contain anything.
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(line.substr(name_end + 2), ' ');
  const auto get_field = [&](size_t number) -> const std::string& { return fields.at(number - 3); };
  const char state = get_field(3).front();
  const bool has_pending_kill = (std::stoull(get_field(31)) >> (SIGKILL - 1) & 1) != 0;
  return ProcessStatus{.state = state,
                       .group_id = std::stoi(get_field(5)),
                       .is_exiting = has_pending_kill || (std::stoull(get_field(9)) & kExitingFlag) != 0,
                       .has_exited = (state == 'Z' || state == 'X') && std::stoi(get_field(20)) <= 1,
                       .start_id = kBootId + "/" + get_field(22)};
}

std::optional<ProcessStatus> FindProcess(const ProcessId& id) {
  std::optional<ProcessStatus> status = ReadProcessStatus(id.pid);
  if (!status || status->start_id != id.start_id) return std::nullopt;
  if (status->has_exited) waitpid(id.pid, nullptr, WNOHANG);  // It may be this process's child.
  return status;
}

// Removes the groups that have no live member.
void RetainLiveGroups(std::set<pid_t>& group_ids) {
  std::set<pid_t> live_ids;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(path.filename().c_str());
    if (pid <= 0 || !group_ids.contains(getpgid(pid))) continue;
    const std::optional<ProcessStatus> status = ReadProcessStatus(pid);
    if (status && !status->has_exited) live_ids.insert(status->group_id);
  }
  group_ids = std::move(live_ids);
}

void WaitForGroups(std::set<pid_t>& group_ids, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (RetainLiveGroups(group_ids); !group_ids.empty() && std::chrono::steady_clock::now() < deadline;
       RetainLiveGroups(group_ids)) {
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

}  // namespace

ProcessId SpawnProcess(std::vector<std::string> arguments, const std::filesystem::path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup release = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0666);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  if (const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ)) {
    throw Error(ErrorCode::kBusy, "cannot start {} with log file {}: {}", arguments[0], log_file.string(),
                std::system_category().message(error));
  }
  const std::optional<ProcessStatus> status = ReadProcessStatus(pid);
  return {pid, status ? status->start_id : ""};
}

ProcessState GetProcessState(const ProcessId& id) {
  const std::optional<ProcessStatus> status = FindProcess(id);
  if (!status || status->is_exiting || status->has_exited) return ProcessState::kExited;
  return status->state == 'T' ? ProcessState::kPaused : ProcessState::kRunning;
}

void StopProcessGroups(std::span<const ProcessId> leaders, int signal_number, Duration grace_period) {
  std::set<pid_t> group_ids;
  for (const ProcessId& leader : leaders) {
    if (!FindProcess(leader)) continue;
    group_ids.insert(leader.pid);
    killpg(leader.pid, signal_number);
    killpg(leader.pid, SIGCONT);
  }
  WaitForGroups(group_ids, grace_period);
  for (const pid_t group_id : group_ids) killpg(group_id, SIGKILL);
  WaitForGroups(group_ids, kKillTimeout);
  if (!group_ids.empty()) {
    throw Error(ErrorCode::kBusy, "process group {} is still running after SIGKILL", *group_ids.begin());
  }
  for (const ProcessId& leader : leaders) FindProcess(leader);  // Reaps this process's children.
}

size_t RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace snapknn::launcher
