// etcd as a child process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "metadata/supervisor/supervisor_config.h"

namespace snapknn::metadata {

constexpr uint64_t kEtcdQuotaBytes = uint64_t{8} << 30;

// Throws Error(kInvalid) unless `etcd` on the PATH is a safe release whose files raft_log.h reads and writes.
void RequireSupportedEtcd();

// The child stays in the parent's process group, writes to its standard error, and dies with it.
class EtcdProcess {
 public:
  // Starts etcd on a replica that already has a WAL. It listens on `client_address` instead of
  // config.client_address. The child inherits `lock_descriptor`.
  EtcdProcess(const SupervisorConfig& config, const net::Address& client_address,
              const std::filesystem::path& replica_path, int lock_descriptor);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Kills the child and waits for its exit.
  ~EtcdProcess();

  bool HasExited();

  // Returns once the child has stopped or exited. Its files are then as after a crash.
  void PauseProcess();
  void ResumeProcess();

  // Sends SIGTERM, on which a leader hands over its leadership, and blocks briefly for the exit.
  void RequestExit();

 private:
  pid_t pid_ = 0;  // 0 once the child has been reaped.
};

}  // namespace snapknn::metadata
