// The local cluster of one benchmark run.
#pragma once

#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>

#include "tools/benchmarking/local_cluster_control.h"
#include "tools/launcher/local_cluster.h"

namespace snapknn::cli {

// The cluster's processes are detached, so it stops them when it is destroyed, and also when SIGINT, SIGTERM
// or SIGHUP ends this process.
class BenchCluster {
 public:
  // An empty `options.directory` selects a temporary one, which is removed; after a failure its logs remain.
  // Throws Error(kInvalid) if the directory already holds a cluster.
  explicit BenchCluster(launcher::LaunchOptions options);
  ~BenchCluster();

  client::ClientOptions StartProcesses();
  benchmarking::LocalClusterControl GetControl();

 private:
  void StopProcesses(bool keeps_logs) const;

  launcher::LaunchOptions options_;
  bool is_temporary_;
  boost::asio::thread_pool signal_thread_{1};
  boost::asio::signal_set signals_{signal_thread_, SIGINT, SIGTERM, SIGHUP};
};

}  // namespace snapknn::cli
