// The parts that one benchmark run shares.
#pragma once

#include <optional>

#include "protocol/cluster_config.h"
#include "tools/benchmarking/change_writer.h"
#include "tools/benchmarking/local_cluster_control.h"
#include "tools/benchmarking/usage_meter.h"

namespace snapknn::benchmarking {

struct BenchContext {
  const BenchOptions& options;
  const WorkloadSize& size;
  const ClusterConfig& config;
  const client::ClientOptions& connection;
  const std::optional<LocalClusterControl>& local_cluster;
  const Dataset& dataset;
  client::Client& client;  // Only the thread that runs the benchmark may use it.
  WriteLedger& ledger;
  ChangeWriter& writer;
  UsageMeter& meter;
};

}  // namespace snapknn::benchmarking
