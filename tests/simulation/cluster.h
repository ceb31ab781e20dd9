// The simulated machines, the nodes that run on them, and the client's calls to those nodes.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <type_traits>

#include "node/node.h"
#include "row_store/row_cache.h"
#include "simulation/disk.h"
#include "simulation/metadata.h"
#include "simulation/network.h"
#include "simulation/releases.h"
#include "simulation/scenario.h"
#include "simulation/scratch_file.h"
#include "simulation/segment_audit.h"
#include "simulation/violation.h"

namespace snapknn::simulation {

constexpr Duration kClientTimeout = 15s;

std::string GetNodeName(size_t machine);

// The order in which calls reached one incarnation of a node.
struct CallOrder {
  uint64_t incarnation = 0;
  uint64_t start_index = 0;
  uint64_t end_index = 0;  // On the same counter as start_index.
};

template <typename T>
struct Reply {
  Result<T> result;  // Error(kUnreachable) after a timeout or if the node does not run.
  CallOrder order;
};

class Cluster {
 public:
  // Starts scenario.config.node_count machines.
  Cluster(Scheduler& scheduler, const Scenario& scenario);
  ~Cluster();

  Scheduler& GetScheduler() { return scheduler_; }
  const Scenario& GetScenario() const { return scenario_; }
  Network& GetNetwork() { return network_; }
  MetadataServer& GetMetadata() { return metadata_; }
  Releases& GetReleases() { return releases_; }
  const SegmentAudit& GetSegmentAudit() const { return segment_audit_; }
  // Returns the process of the workload and the faults, which never fails and has true clocks.
  Process& GetClient() { return *client_; }

  // Returns the machines that have not been retired.
  const std::set<size_t>& GetMachines() const { return active_machines_; }
  size_t DrawMachine() { return scheduler_.GetRandom().DrawElement(active_machines_); }
  MachineConditions& GetConditions(size_t machine) { return machines_[machine].conditions; }
  Disk& GetDisk(size_t machine) { return machines_[machine].disk; }
  bool IsRunning(size_t machine) const { return machines_[machine].incarnation != nullptr; }
  // `machine` must be running.
  Process& GetProcess(size_t machine) { return *machines_[machine].incarnation->process; }
  node::Node& GetNode(size_t machine) { return *machines_[machine].incarnation->node; }

  // Connects the nodes to other clusters. `probe` gets the process of the node that calls it.
  void SetSwitchProbe(std::function<Task<SwitchOutcome>(Runtime&, pb::SwitchSource)> probe) {
    switch_probe_ = std::move(probe);
  }

  void AddMachine();
  // The later processes of `machine` advertise the peer address of `owner`.
  void SetAdvertisedAddress(size_t machine, size_t owner) { machines_[machine].address_owner = owner; }
  void RetireMachine(size_t machine);
  // These two ignore a machine that is already in the requested state.
  void StartProcess(size_t machine);
  void KillProcess(size_t machine);
  void SetPaused(size_t machine, bool is_paused);
  // An Error out of a node's event loop is a violation, unless the node's disk is detached or its release is
  // too old. After this call the node is restarted instead, as by a service manager.
  void AllowFatalErrors() { allows_fatal_errors_ = true; }

  // Returns the names of the files, on all machines, that contain `bytes`.
  std::vector<std::string> FindBytes(std::string_view bytes) const;

  // Runs `start` on the node's event loop and returns what it passes to its callback.
  template <typename T>
  Task<Reply<T>> CallWithCallback(size_t machine, std::function<void(node::Node&, Callback<T>)> start);
  // The same for a coroutine.
  template <typename T>
  Task<Reply<T>> CallNode(size_t machine, std::function<Task<T>(node::Node&)> function,
                          Duration timeout = kClientTimeout);

  // Throws if a running node has left a call unanswered for `max_age`.
  void CheckCallsAnswered(Duration max_age) const;

 private:
  struct Incarnation {
    uint64_t id = 0;
    std::shared_ptr<Process> process;
    std::unique_ptr<SimulatedTransport> transport;
    std::unique_ptr<SimulatedMetadataStore> metadata;
    const SimulatedScratchFile* scratch_file = nullptr;  // The cache owns it.
    std::shared_ptr<row_store::RowCache> row_cache;
    std::unique_ptr<node::Node> node;
    uint64_t last_call_index = 0;
    std::map<uint64_t, Duration> open_calls;  // Start times by start_index.
  };

  struct Machine {
    MachineConditions conditions;
    Disk disk;
    std::unique_ptr<Incarnation> incarnation;
    size_t address_owner = 0;
    uint32_t max_cluster_version = 0;  // Of the release that the newest process runs.
  };

  // Stands for the memory monitor: it changes the cache's budget now and about once per second.
  void MaintainCache(Incarnation& incarnation);
  void HandleFatalError(size_t machine, const Error& error);
  // Throws if the error `message` advises a backup although the cluster has all of its data.
  void CheckAdvice(size_t machine, std::string_view message) const;
  // Calls `start` on the node's event loop with a function that ends the call. `is_read` is true for a
  // lookup or a search, the only calls that a read fence may redirect.
  void DeliverCall(size_t machine, bool is_read,
                   std::function<void(Incarnation&, std::function<CallOrder(const Error*)>)> start);
  template <typename T>
  Task<Reply<T>> AwaitReply(size_t machine, std::function<void(Incarnation&, Callback<T>)> start,
                            Duration timeout = kClientTimeout);

  Scheduler& scheduler_;
  const Scenario& scenario_;
  Network network_;
  MetadataServer metadata_;
  SegmentAudit segment_audit_{scheduler_, metadata_};
  Releases releases_{metadata_, scenario_.starts_with_previous_release};
  MachineConditions client_conditions_;
  std::deque<Machine> machines_;
  std::set<size_t> active_machines_;
  std::shared_ptr<Process> client_;
  std::function<Task<SwitchOutcome>(Runtime&, pb::SwitchSource)> switch_probe_;
  uint64_t last_incarnation_ = 0;
  bool allows_fatal_errors_ = false;
};

template <typename T>
Task<Reply<T>> Cluster::AwaitReply(size_t machine, std::function<void(Incarnation&, Callback<T>)> start,
                                   Duration timeout) {
  struct State {
    Signal replied;
    std::optional<Reply<T>> reply;
  };
  const auto state = std::make_shared<State>(State{Signal(*client_), std::nullopt});
  if (IsRunning(machine)) {
    constexpr bool kIsRead = std::is_same_v<T, node::LookupReply>;
    DeliverCall(machine, kIsRead, [this, state, start](Incarnation& incarnation, auto end_call) {
      start(incarnation, [this, state, end_call](Result<T> result) {
        const CallOrder order = end_call(result.IsOk() ? nullptr : &result.GetError());
        state->reply.emplace(Reply<T>{std::move(result), order});
        client_->PostCallback([state] { state->replied.NotifyAll(); });
      });
    });
    // A kill closes the connection, which the client notices within a second.
    const uint64_t incarnation = machines_[machine].incarnation->id;
    for (Duration waited{}; waited < timeout; waited += 1s) {
      if (co_await state->replied.WaitUntil([&] { return state->reply.has_value(); }, 1s))
        co_return std::move(*state->reply);
      if (!IsRunning(machine) || machines_[machine].incarnation->id != incarnation) break;
    }
  }
  co_return Reply<T>{Error(ErrorCode::kUnreachable, "{} does not answer", GetNodeName(machine))};
}

template <typename T>
Task<Reply<T>> Cluster::CallWithCallback(size_t machine,
                                         std::function<void(node::Node&, Callback<T>)> start) {
  return AwaitReply<T>(machine, [start](Incarnation& incarnation, Callback<T> callback) {
    start(*incarnation.node, std::move(callback));
  });
}

template <typename T>
Task<Reply<T>> Cluster::CallNode(size_t machine, std::function<Task<T>(node::Node&)> function,
                                 Duration timeout) {
  return AwaitReply<T>(
      machine,
      [function](Incarnation& incarnation, Callback<T> callback) {
        SpawnTask(*incarnation.process, [function, callback, &node = *incarnation.node]() -> Task<> {
          callback(co_await CatchError(function(node)));
        });
      },
      timeout);
}

}  // namespace snapknn::simulation
