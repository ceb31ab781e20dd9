// One engine node, independent of the operating system.
#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/runtime.h"
#include "engine/step_tracer.h"
#include "metadata/metadata_store.h"
#include "net/transport.h"
#include "node/service.h"
#include "protocol/release.h"
#include "protocol/switch_outcome.h"
#include "protocol/tuning.h"
#include "row_store/row_cache.h"

namespace snapknn::node {

struct NodeOptions {
  std::string name;          // Unique in the cluster and stable across restarts.
  std::string peer_address;  // As other nodes reach this one.
  std::string endpoint;      // As clients reach this one.
  std::string http_endpoint;
  std::string failure_domain;
  ClusterConfig config;
  Tuning tuning;
  Release release = GetCurrentRelease();
};

struct NodeEnvironment {
  Runtime& runtime;
  net::Transport& transport;
  FileSystem& file_system;
  metadata::MetadataStore& metadata;
  row_store::RowCache* row_cache;  // Never null.
  engine::StepTracer* step_tracer = nullptr;
  SwitchProbe switch_probe;  // If it is empty, the node reaches no other cluster.
};

class Node : public Service {
 public:
  // Has the cluster move this node's role, shards and partitions to other nodes, so that the stop delays no
  // snapshot. The node keeps serving. Returns early after `timeout` or `stop`, or if the nodes that are not
  // stopping cannot take over. StopGracefully must follow.
  virtual Task<> EvacuateNode(Duration timeout, std::stop_token stop) = 0;
  // Refuses new writes, completes the accepted ones and leaves the cluster, so that the process can exit
  // without a failure timeout. Returns within a few seconds.
  virtual Task<> StopGracefully() = 0;
};

// Starts the node's coroutines on the event loop. A fatal condition, such as a configuration that contradicts
// the cluster's, is thrown as an Error out of the event loop. Stop the loop and the runtime's threads before
// destroying the node; destroy the loop last.
std::unique_ptr<Node> StartNode(NodeOptions options, NodeEnvironment environment);

}  // namespace snapknn::node
