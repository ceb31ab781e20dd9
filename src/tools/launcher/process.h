// Detached processes that a later invocation of the launcher can find again.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace snapknn::launcher {

struct ProcessId {
  pid_t pid = 0;
  std::string start_id;  // The boot ID and the start time, which tell the process from a reuse of its pid.
};

enum class ProcessState : uint8_t { kRunning, kPaused, kExited };

// Starts arguments[0] as the leader of a new session and process group, with its output appended to
// `log_file`. Throws Error.
ProcessId SpawnProcess(std::vector<std::string> arguments, const std::filesystem::path& log_file);

// A zombie, and a process that has been sent SIGKILL, count as exited.
ProcessState GetProcessState(const ProcessId& id);

// Sends `signal_number` to the groups that `leaders` lead, paused or not, and SIGKILL after `grace_period`.
// Returns once all their members have exited.
void StopProcessGroups(std::span<const ProcessId> leaders, int signal_number, Duration grace_period);

// Raises the soft limit on open files, which children inherit, to the hard limit. Returns the new soft limit.
size_t RaiseOpenFileLimit();

}  // namespace snapknn::launcher
