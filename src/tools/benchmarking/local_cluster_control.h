// What the benchmark needs from the launcher of a cluster on this machine.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace snapknn::benchmarking {

struct ProcessGroup {
  std::string name;
  bool is_node = false;
  pid_t id = 0;
  std::filesystem::path data_directory;
};

struct LocalClusterControl {
  std::function<std::vector<ProcessGroup>()> list_process_groups;
  std::function<void()> restart_dead_processes;
  std::function<void()> add_node;
};

}  // namespace snapknn::benchmarking
