#include "simulation/fault_injector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::simulation {
namespace {

constexpr std::array kStallingFaults{Fault::kHungDisk, Fault::kSlowDisk, Fault::kUnreadableDisk,
                                     Fault::kUnreachableNode};

size_t GetCopyCount(const Scenario& scenario) { return std::min(3U, scenario.config.node_count); }

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, const History& history, Client& client)
    : cluster_(cluster),
      history_(history),
      client_(client),
      scenario_(cluster.GetScenario()),
      random_(cluster.GetScheduler().GetRandom()),
      tasks_(cluster.GetClient(), random_) {}

void FaultInjector::StartFaults() {
  if (scenario_.faults.empty()) return;
  tasks_.StartPeriodicTask(scenario_.mean_fault_gap, [this] {
    const Fault fault = random_.DrawElement(scenario_.faults);
    const bool starts_move =
        fault == Fault::kReplan || fault == Fault::kAddNode || fault == Fault::kDrainNode;
    if (starts_move && random_.DrawBool())
      tasks_.StartTask([this] { return InterruptMove(cluster_.DrawMachine()); });
    return InjectFault(fault, DrawTarget());
  });
  tasks_.StartPeriodicTask(2s, [this] { return TrackRepairs(); });
}

// The status omits corruption that no read has found, so up to two disks may still be damaged.
size_t FaultInjector::DrawLastingTarget() {
  std::vector<size_t> machines;
  std::ranges::copy_if(cluster_.GetMachines(), std::back_inserter(machines),
                       [this](size_t machine) { return cluster_.GetDisk(machine).HasCorruptFiles(); });
  if (!machines.empty()) CountProbe("fault.lasting_beside_corruption");
  return machines.size() < 2 ? DrawTarget() : random_.DrawElement(machines);
}

void FaultInjector::StartLastingFault() {
  const Fault fault = random_.DrawOneOf(
      {Fault::kKill, Fault::kPause, Fault::kPartition, Fault::kOneWayPartition, Fault::kCutLinks,
       Fault::kFullDisk, Fault::kMetadataOutage, Fault::kSteadilySlowMachine,
       random_.DrawElement(kStallingFaults), random_.DrawElement(kStallingFaults)});
  StartLastingFault(fault, DrawLastingTarget());
}

size_t FaultInjector::StartStallingFault() {
  const size_t target = DrawLastingTarget();
  StartLastingFault(random_.DrawElement(kStallingFaults), target);
  return target;
}

void FaultInjector::StartNoise() {
  cluster_.GetScheduler().ArmFaultPoint(0, nullptr);
  tasks_.StartTask([this]() -> Task<> {
    while (!tasks_.IsStopping()) {
      const Fault fault = random_.DrawOneOf({Fault::kHungDisk, Fault::kSlowDisk, Fault::kSteadilySlowMachine,
                                             Fault::kSlowMachine, Fault::kPause, Fault::kKill});
      co_await InjectFault(fault, DrawLastingTarget());
      co_await tasks_.SleepUnlessStopping(random_.DrawDuration(1s, scenario_.config.failure_timeout));
    }
  });
}

void FaultInjector::StartLastingFault(Fault fault, size_t target) {
  is_fault_lasting_ = true;
  CountProbe(fmt::format("fault.lasting_{}", GetFaultName(fault)));
  cluster_.GetScheduler().ArmFaultPoint(0, nullptr);
  tasks_.StartTask([this, fault, target]() -> Task<> {
    co_await InjectFault(fault, target);
    is_fault_lasting_ = false;
  });
}

bool FaultInjector::IsHealthy(const pb::ClusterStatus& status) const {
  return status.under_replicated_segment_count() == 0 &&
         std::cmp_equal(status.nodes_size(), cluster_.GetMachines().size()) &&
         std::ranges::all_of(status.nodes(),
                             [](const pb::NodeStatus& node) { return node.state() == "live"; });
}

Task<> FaultInjector::WaitFaultDuration() {
  if (is_fault_lasting_) return tasks_.SleepUnlessStopping(kNoTimeout);
  const Duration timeout = scenario_.config.failure_timeout;
  return tasks_.SleepUnlessStopping(random_.DrawBool() ? random_.DrawDuration(1ms, timeout)
                                                       : random_.DrawDuration(timeout / 2, 4 * timeout));
}

size_t FaultInjector::DrawTarget() {
  for (const size_t machine : cluster_.GetMachines()) {
    if (GetNodeName(machine) == client_.GetLastStatus().coordinator() && random_.DrawBool(1.0 / 3))
      return machine;
  }
  return cluster_.DrawMachine();
}

template <typename T>
Task<> FaultInjector::ChangeCondition(T& condition, T value) {
  if (!changed_conditions_.insert(&condition).second) co_return;
  const T original = std::exchange(condition, value);
  co_await WaitFaultDuration();
  condition = original;
  changed_conditions_.erase(&condition);
}

Task<> FaultInjector::InjectFault(Fault fault, size_t target) {
  MachineConditions& machine = cluster_.GetConditions(target);
  DiskConditions& disk = cluster_.GetDisk(target).GetConditions();
  NetworkConditions& network = cluster_.GetNetwork().GetConditions();
  MetadataConditions& metadata = cluster_.GetMetadata().GetConditions();
  const bool is_first_variant = random_.DrawBool();
  spdlog::info("fault {} with target {}", GetFaultName(fault), GetNodeName(target));
  switch (fault) {
    case Fault::kKill:
    case Fault::kPowerLoss:
    case Fault::kGracefulStop:
    case Fault::kPause:
    case Fault::kEmptyDisk:
    case Fault::kOldDisk:
      co_await StopProcess(target, fault);
      break;
    case Fault::kKillAtFaultPoint:
      cluster_.GetScheduler().ArmFaultPoint(
          random_.DrawInteger(1, random_.DrawOneOf({5, 200})), [this](size_t machine_index) {
            cluster_.GetClient().PostCallback([this, machine_index] {
              if (tasks_.GetRunningCount() == 0 || tasks_.IsStopping()) return;
              const Fault kind = random_.DrawOneOf({Fault::kKill, Fault::kPowerLoss, Fault::kPause});
              tasks_.StartTask([this, machine_index, kind] { return StopProcess(machine_index, kind); });
            });
          });
      break;
    case Fault::kPowerLossEverywhere:
      if (random_.DrawBool(0.3)) co_await CutPowerEverywhere();
      break;
    case Fault::kSlowMachine:
      co_await (is_first_variant ? ChangeCondition<Duration>(machine.max_loop_delay, 1s)
                                 : ChangeCondition<Duration>(machine.max_job_duration, 5s));
      break;
    case Fault::kSteadilySlowMachine:
      co_await ChangeCondition<Duration>(machine.min_job_duration, 300ms);
      break;
    case Fault::kPartition:
    case Fault::kOneWayPartition:
    case Fault::kCutLinks:
      co_await CutLinks(fault, target);
      break;
    case Fault::kFlakyNetwork:
      co_await ChangeCondition(is_first_variant ? network.reset_probability : network.straggler_probability,
                               random_.DrawOneOf({0.002, 0.02, 0.2}));
      break;
    case Fault::kRedirectedAddress:
      co_await RedirectAddress(target);
      break;
    case Fault::kDuplicateAddress:
      co_await StartWithDuplicateAddress(target);
      break;
    case Fault::kCorruptFiles:
      if (!ReserveDiskLoss(target)) break;
      for (int count = random_.DrawOneOf({1, 3, 30}); count > 0; --count)
        spdlog::info("corrupted '{}'", cluster_.GetDisk(target).CorruptFile());
      break;
    case Fault::kFullDisk:
      co_await ChangeCondition(disk.is_full, true);
      break;
    case Fault::kFailingDisk:
      co_await ChangeCondition(disk.failure_probability, random_.DrawOneOf({0.05, 0.5}));
      break;
    case Fault::kFailingScratchFile:
      co_await ChangeCondition(disk.scratch_failure_probability, random_.DrawOneOf({0.001, 0.03, 0.5}));
      break;
    case Fault::kHungDisk:
      co_await ChangeCondition(is_first_variant ? machine.storage_job_delay : machine.compute_job_delay,
                               Duration::max());
      break;
    case Fault::kSlowDisk:
      co_await ChangeCondition(machine.storage_job_delay, random_.DrawDuration(1500ms, 8s));
      break;
    case Fault::kUnreadableDisk:
      co_await ChangeCondition(disk.is_unreadable, true);
      break;
    case Fault::kUnreachableNode:
      co_await BlockCalls(target);
      break;
    case Fault::kForeignDirectory:
      co_await StartOnForeignDirectory(target);
      break;
    case Fault::kEmptyDirectoriesEverywhere:
      co_await StartOnEmptyDirectories();
      break;
    case Fault::kWrongWallClock:
      co_await SetWrongClocks(target);
      break;
    case Fault::kMetadataOutage: {
      int& count =
          is_first_variant && !is_fault_lasting_ ? metadata.outage_count : metadata.cut_counts[target];
      ++count;
      co_await WaitFaultDuration();
      --count;
      break;
    }
    case Fault::kFlakyMetadata:
      co_await ChangeCondition(
          is_first_variant ? metadata.failure_probability : metadata.stale_read_probability,
          random_.DrawOneOf({0.1, 0.5}));
      break;
    case Fault::kUpgrade:
      co_await UpgradeCluster();
      break;
    case Fault::kAddNode:
      if (cluster_.GetMachines().size() < kMaxMachineCount && client_.GetLastStatus().nodes_size() > 0)
        cluster_.AddMachine();
      break;
    case Fault::kDrainNode:
      co_await DrainNode(target);
      break;
    case Fault::kReplan: {
      pb::AdminRequest request;
      request.set_replan(true);
      co_await client_.RunAdminAction(target, request);
      break;
    }
  }
}

// The slow jobs of `observer` make the move last for many rounds.
Task<> FaultInjector::InterruptMove(size_t observer) {
  constexpr int kMaxPollCount = 40;
  tasks_.StartTask([this, observer] {
    return ChangeCondition<Duration>(cluster_.GetConditions(observer).min_job_duration, 10ms);
  });
  for (int poll = 0; poll < kMaxPollCount && !tasks_.IsStopping(); ++poll) {
    co_await tasks_.SleepUnlessStopping(random_.DrawDuration(5ms, 100ms));
    const std::optional<pb::ClusterStatus> status = co_await client_.GetStatus(observer);
    if (tasks_.IsStopping()) co_return;
    const std::string work = status ? status->waiting_for() : "";
    if (!work.starts_with("partitions to move") && !work.starts_with("moved partitions")) continue;
    CountProbe("fault.during_move");
    const Fault fault = random_.DrawBool() ? Fault::kKill : random_.DrawElement(scenario_.faults);
    co_return co_await InjectFault(fault, DrawTarget());
  }
}

Task<> FaultInjector::StopProcess(size_t machine, Fault fault, std::optional<Duration> duration) {
  if (!cluster_.IsRunning(machine) || !stopped_machines_.insert(machine).second) co_return;
  CountProbe(fmt::format("fault.{}", GetFaultName(fault)));
  Disk& disk = cluster_.GetDisk(machine);
  if (fault == Fault::kGracefulStop) co_await StopGracefully(machine);
  if (fault == Fault::kPause) {
    spdlog::info("pausing {}", GetNodeName(machine));
    cluster_.SetPaused(machine, true);
  } else {
    cluster_.KillProcess(machine);
  }
  if (fault == Fault::kPowerLoss) disk.LosePower();
  if ((fault == Fault::kEmptyDisk || fault == Fault::kOldDisk) && ReserveDiskLoss(machine)) {
    spdlog::info("replacing the disk of {}", GetNodeName(machine));
    CountProbe("fault.disk_replaced");
    disk.RestoreImage(fault == Fault::kOldDisk ? old_images_[machine] : Disk::Image());
  }
  co_await (duration ? tasks_.SleepUnlessStopping(*duration) : WaitFaultDuration());
  if (fault == Fault::kPause) spdlog::info("resuming {}", GetNodeName(machine));
  cluster_.SetPaused(machine, false);
  cluster_.StartProcess(machine);
  if (damaged_machines_.contains(machine)) last_damage_time_ = cluster_.GetScheduler().GetTime();
  stopped_machines_.erase(machine);
}

// The evacuation may be skipped or time out. Another fault may overlap it, or a kill may follow it at once.
Task<> FaultInjector::StopGracefully(size_t machine) {
  const Duration timeout = random_.DrawOneOf<Duration>({0s, 0s, random_.DrawDuration(1ms, 1s), 20s, 20s});
  const bool is_killed = timeout > 0s && timeout <= 1s && random_.DrawBool();
  if (timeout == 0s) CountProbe("fault.stop_without_evacuation");
  if (timeout > 0s && random_.DrawBool() && !tasks_.IsStopping()) {
    tasks_.StartTask([this, machine]() -> Task<> {
      co_await tasks_.SleepUnlessStopping(random_.DrawDuration(1ms, random_.DrawOneOf<Duration>({20ms, 1s})));
      if (tasks_.IsStopping() || !cluster_.IsRunning(machine)) co_return;
      CountProbe("fault.during_evacuation");
      const Fault fault =
          random_.DrawOneOf({Fault::kGracefulStop, Fault::kKill, random_.DrawElement(scenario_.faults)});
      co_await InjectFault(fault, DrawTarget());
    });
  }
  const auto stop_node = [timeout, is_killed](node::Node& node) -> Task<bool> {
    co_await node.EvacuateNode(timeout, {});
    if (!is_killed) co_await node.StopGracefully();
    co_return true;
  };
  co_await cluster_.CallNode<bool>(machine, stop_node, timeout + kClientTimeout);
}

Task<> FaultInjector::CutPowerEverywhere() {
  const std::vector<size_t> machines(cluster_.GetMachines().begin(), cluster_.GetMachines().end());
  co_await RunConcurrently(cluster_.GetClient(), machines.size(),
                           [&](size_t index) { return StopProcess(machines[index], Fault::kPowerLoss); });
}

// The node must not change a directory that names another cluster.
Task<> FaultInjector::StartOnForeignDirectory(size_t machine) {
  Disk& disk = cluster_.GetDisk(machine);
  Disk::Image foreign_image = disk.GetImage();
  const auto marker = std::ranges::find_if(
      foreign_image, [](const auto& file) { return file.first.starts_with("cluster-"); });
  if (marker == foreign_image.end() || !cluster_.IsRunning(machine) ||
      !stopped_machines_.insert(machine).second)
    co_return;
  CountProbe("fault.foreign_directory");
  foreign_image["cluster-0123456789abcdef"] = foreign_image.extract(marker).mapped();
  cluster_.KillProcess(machine);
  disk.DetachDirectory(foreign_image);
  cluster_.StartProcess(machine);
  co_await WaitFaultDuration();
  cluster_.KillProcess(machine);
  RequireThat(disk.GetImage() == foreign_image, "{} changed the directory of another cluster",
              GetNodeName(machine));
  disk.ReattachDirectory();
  cluster_.StartProcess(machine);
  stopped_machines_.erase(machine);
}

// No node then holds the committed segments, so a write that is accepted could never be published.
Task<> FaultInjector::StartOnEmptyDirectories() {
  // A write without a token is never a retry, and adds a user that no other write deletes.
  const auto count_writes_without_token = [this] {
    return std::ranges::count_if(history_.GetWrites(),
                                 [](const auto& write) { return !write.second.has_token(); });
  };
  if (!stopped_machines_.empty() || is_draining_ || count_writes_without_token() == 0) co_return;
  CountProbe("fault.empty_directories_everywhere");
  const std::set<size_t> machines = stopped_machines_ = cluster_.GetMachines();
  for (const size_t machine : machines) cluster_.KillProcess(machine);
  for (const size_t machine : machines) cluster_.GetDisk(machine).DetachDirectory({});
  co_await SleepFor(cluster_.GetClient(), 10ms);  // The client receives the replies that preceded the kill.
  const auto write_count = count_writes_without_token();
  for (const size_t machine : machines) cluster_.StartProcess(machine);
  co_await tasks_.SleepUnlessStopping(6 * scenario_.config.failure_timeout);
  RequireThat(count_writes_without_token() == write_count,
              "a write was acknowledged while every node had an empty directory");
  for (const size_t machine : machines) cluster_.KillProcess(machine);
  for (const size_t machine : machines) {
    cluster_.GetDisk(machine).ReattachDirectory();
    cluster_.StartProcess(machine);
    stopped_machines_.erase(machine);
  }
}

// A power loss may follow, after which the machines with wrong clocks are among the few that start early.
Task<> FaultInjector::SetWrongClocks(size_t target) {
  const int64_t error_ms = random_.DrawOneOf({-1, 1, 1}) * (random_.DrawDuration(1s, 24h * 365) / 1ms);
  for (size_t machine = target; HasClockMajority(wrong_clock_machines_.size() + 1, is_draining_);
       machine = cluster_.DrawMachine()) {
    wrong_clock_machines_.insert(machine);
    if (random_.DrawBool(0.2)) break;
  }
  spdlog::info("the clocks of machines {} are wrong by {} ms", wrong_clock_machines_, error_ms);
  if (wrong_clock_machines_.size() > 1) CountProbe("fault.several_wrong_clocks");
  for (const size_t machine : wrong_clock_machines_)
    cluster_.GetConditions(machine).wall_clock_error_ms = error_ms;
  if (random_.DrawBool(0.3)) co_return;

  std::vector<size_t> machines(cluster_.GetMachines().begin(), cluster_.GetMachines().end());
  std::ranges::stable_partition(machines,
                                [this](size_t machine) { return wrong_clock_machines_.contains(machine); });
  co_await RunConcurrently(cluster_.GetClient(), machines.size(), [&](size_t index) {
    const Duration delay = index < GetCopyCount(scenario_) ? 1ms : 5 * scenario_.config.failure_timeout;
    return StopProcess(machines[index], Fault::kPowerLoss, delay);
  });
}

// An added machine counts only once a status has shown that it is a member.
bool FaultInjector::HasClockMajority(size_t wrong_clock_count, bool is_draining) const {
  const auto is_member = [this](size_t machine) {
    return machine < scenario_.config.node_count ||
           std::ranges::any_of(
               client_.GetLastStatus().nodes(),
               [machine](const pb::NodeStatus& node) {
                 return node.name() == GetNodeName(machine) && node.state() == "live";
               });
  };
  return std::cmp_greater(std::ranges::count_if(cluster_.GetMachines(), is_member),
                          2 * wrong_clock_count + (is_draining ? 1 : 0));
}

Task<> FaultInjector::CutLinks(Fault fault, size_t target) {
  std::set<size_t> side = {target};
  const double side_probability = is_fault_lasting_ ? 0 : random_.DrawOneOf({0.0, 0.3});
  const bool cuts_domain = !is_fault_lasting_ && scenario_.failure_domain_count > 1 && random_.DrawBool();
  for (const size_t machine : cluster_.GetMachines()) {
    const bool shares_domain =
        machine % scenario_.failure_domain_count == target % scenario_.failure_domain_count;
    if (random_.DrawBool(side_probability) || (cuts_domain && shares_domain)) side.insert(machine);
  }
  const bool cuts_outgoing = fault != Fault::kOneWayPartition || random_.DrawBool();
  const bool cuts_incoming = fault != Fault::kOneWayPartition || !cuts_outgoing;
  std::vector<std::pair<size_t, size_t>> links;
  for (const size_t inside : side) {
    for (const size_t outside : cluster_.GetMachines()) {
      if (side.contains(outside) || (fault == Fault::kCutLinks && random_.DrawBool(0.7))) continue;
      if (cuts_outgoing) links.emplace_back(inside, outside);
      if (cuts_incoming) links.emplace_back(outside, inside);
    }
  }
  const int metadata_cut_count = random_.DrawBool(0.3) ? 1 : 0;
  const auto change_cuts = [&](int change) {
    spdlog::info("{} links {}, metadata cut: {}", change > 0 ? "cutting" : "healing", links,
                 metadata_cut_count);
    for (const auto& [source, destination] : links)
      cluster_.GetNetwork().ChangeCutCount(source, destination, change);
    for (const size_t machine : side)
      cluster_.GetMetadata().GetConditions().cut_counts[machine] += change * metadata_cut_count;
  };
  change_cuts(1);
  co_await WaitFaultDuration();
  change_cuts(-1);
}

// For some or all callers, the address of `machine` leads to another machine, which may be the caller itself.
Task<> FaultInjector::RedirectAddress(size_t machine) {
  const size_t other_machine = cluster_.DrawMachine();
  const double source_probability = random_.DrawOneOf({0.5, 1.0});
  std::vector<size_t> sources;
  std::ranges::copy_if(cluster_.GetMachines(), std::back_inserter(sources),
                       [&](size_t) { return random_.DrawBool(source_probability); });
  spdlog::info("the calls of machines {} to {} reach {}", sources, GetNodeName(machine),
               GetNodeName(other_machine));
  for (const size_t source : sources) cluster_.GetNetwork().RedirectAddress(source, machine, other_machine);
  co_await WaitFaultDuration();
  for (const size_t source : sources) cluster_.GetNetwork().RestoreAddress(source, machine);
}

// The node runs with a configuration that was copied from another machine, until an operator corrects it.
Task<> FaultInjector::StartWithDuplicateAddress(size_t machine) {
  if (!cluster_.IsRunning(machine) || !stopped_machines_.insert(machine).second) co_return;
  const auto restart_process = [&](size_t address_owner) {
    cluster_.KillProcess(machine);
    spdlog::info("{} advertises the address of {}", GetNodeName(machine), GetNodeName(address_owner));
    cluster_.SetAdvertisedAddress(machine, address_owner);
    cluster_.StartProcess(machine);
  };
  restart_process(cluster_.DrawMachine());
  co_await WaitFaultDuration();
  restart_process(machine);
  if (damaged_machines_.contains(machine)) last_damage_time_ = cluster_.GetScheduler().GetTime();
  stopped_machines_.erase(machine);
}

// The process may restart, so that it joins while no other node can reach it.
Task<> FaultInjector::BlockCalls(size_t machine) {
  const Duration failure_delay = random_.DrawOneOf<Duration>({1ms, 3s, 30s});
  spdlog::info("calls to {} fail after {} ms", GetNodeName(machine), failure_delay / 1ms);
  cluster_.GetNetwork().BlockCalls(machine, failure_delay);
  if (random_.DrawBool(0.3)) co_await StopProcess(machine, Fault::kKill, random_.DrawDuration(1ms, 5s));
  co_await WaitFaultDuration();
  cluster_.GetNetwork().UnblockCalls(machine);
}

Task<> FaultInjector::RollMachines(uint32_t version, bool rolls_all) {
  std::vector<size_t> machines(cluster_.GetMachines().begin(), cluster_.GetMachines().end());
  random_.ShuffleElements(machines);
  if (!rolls_all) machines.resize(1 + random_.DrawIndex(machines.size()));
  for (const size_t machine : machines) {
    const uint32_t old_version = cluster_.GetReleases().GetRelease(machine).cluster_versions.max;
    if (tasks_.IsStopping() || old_version == version) continue;
    if (version < old_version) CountProbe("fault.release_rolled_back");
    cluster_.GetReleases().InstallRelease(machine, CreateRelease(version));
    co_await StopProcess(machine, random_.DrawOneOf({Fault::kKill, Fault::kGracefulStop}), 10ms);
    co_await tasks_.SleepUnlessStopping(random_.DrawDuration(1ms, scenario_.config.failure_timeout / 2));
  }
}

// The attempts to finalize may overlap a rollback, so that an old release starts during one or after it.
Task<> FaultInjector::UpgradeCluster() {
  const uint32_t version = client_.GetLastStatus().cluster_version();
  if (version == 0) co_return;
  co_await RollMachines(version + 1, random_.DrawBool(0.8));
  co_await RunConcurrently(cluster_.GetClient(), random_.DrawInteger(1, 2), [&](size_t task) -> Task<> {
    co_await tasks_.SleepUnlessStopping(random_.DrawDuration(1ms, scenario_.config.failure_timeout));
    if (task == 1) co_return co_await RollMachines(version, random_.DrawBool());
    pb::AdminRequest request;
    request.set_finalize_upgrade(true);
    for (int attempt = 0; attempt < 5 && !tasks_.IsStopping(); ++attempt) {
      if (co_await client_.RunAdminAction(cluster_.DrawMachine(), request)) co_return;
      co_await tasks_.SleepUnlessStopping(scenario_.config.failure_timeout / 2);
    }
  });
}

// As an operator would: request the drain, wait until the status calls the node drained, then discard the
// machine. Before that, clients may use the node, and it may restart, or be undrained and drained again.
Task<> FaultInjector::DrainNode(size_t machine) {
  const auto is_listed = [&](const pb::ClusterStatus& status) {
    return std::ranges::any_of(
        status.nodes(), [&](const pb::NodeStatus& node) { return node.name() == GetNodeName(machine); });
  };
  const bool keeps_clock_majority =
      wrong_clock_machines_.empty() || HasClockMajority(wrong_clock_machines_.size(), true);
  if (is_draining_ || cluster_.GetMachines().size() <= GetCopyCount(scenario_) || !keeps_clock_majority ||
      cluster_.GetDisk(machine).IsDetached() || !is_listed(client_.GetLastStatus()))
    co_return;
  is_draining_ = true;
  pb::AdminRequest request;
  request.set_drain_node(GetNodeName(machine));
  request.set_drain_copy_count(GetCopyCount(scenario_));
  const auto is_drained = [&](const pb::ClusterStatus& status) {
    return std::ranges::count(status.drained_nodes(), GetNodeName(machine)) > 0;
  };
  co_await CompleteAdminAction(request, is_drained);
  if (random_.DrawBool()) {
    CountProbe("fault.drained_node_keeps_running");
    if (random_.DrawBool()) co_await StopProcess(machine, Fault::kKill, 1s);
    co_await WaitFaultDuration();
  }
  if (random_.DrawBool(0.2) && !tasks_.IsStopping()) {
    pb::AdminRequest undrain;
    undrain.set_undrain_node(GetNodeName(machine));
    co_await CompleteAdminAction(undrain, is_listed);
    CountProbe("fault.node_undrained");
    co_await WaitFaultDuration();
    co_await CompleteAdminAction(request, is_drained);
  }
  spdlog::info("retiring {}", GetNodeName(machine));
  CountProbe("fault.node_retired");
  cluster_.RetireMachine(machine);
  is_draining_ = false;
}

Task<> FaultInjector::CompleteAdminAction(pb::AdminRequest request,
                                          std::function<bool(const pb::ClusterStatus&)> is_done) {
  for (bool is_accepted = false;;) {
    if (!is_accepted) is_accepted = co_await client_.RunAdminAction(cluster_.DrawMachine(), request);
    co_await SleepFor(cluster_.GetClient(), 500ms);
    const std::optional<pb::ClusterStatus> status = co_await client_.GetStatus(cluster_.DrawMachine());
    if (is_accepted && status && is_done(*status)) co_return;
  }
}

bool FaultInjector::ReserveDiskLoss(size_t machine) {
  if (cluster_.GetDisk(machine).IsDetached()) return false;
  if (!damaged_machines_.contains(machine) && damaged_machines_.size() + 1 >= GetCopyCount(scenario_))
    return false;
  damaged_machines_.insert(machine);
  last_damage_time_ = cluster_.GetScheduler().GetTime();
  return true;
}

// Allows further disk losses once the cluster reports that it has repaired the earlier ones. The status can
// only reflect damage that the nodes have had time to report. Also takes the images of old disks.
Task<> FaultInjector::TrackRepairs() {
  if (const size_t machine = cluster_.DrawMachine();
      !cluster_.GetDisk(machine).HasCorruptFiles() && !cluster_.GetDisk(machine).IsDetached())
    old_images_[machine] = cluster_.GetDisk(machine).GetImage();
  const auto is_damage_known = [&](size_t machine) {
    return !cluster_.GetMachines().contains(machine) ||
           (!stopped_machines_.contains(machine) && !cluster_.GetDisk(machine).HasCorruptFiles());
  };
  const Duration damage_time = last_damage_time_;
  if (damaged_machines_.empty() || !std::ranges::all_of(damaged_machines_, is_damage_known) ||
      cluster_.GetScheduler().GetTime() < damage_time + 2 * scenario_.config.failure_timeout) {
    co_return;
  }
  const std::optional<pb::ClusterStatus> status = co_await client_.GetStatus(cluster_.DrawMachine());
  if (!status || !IsHealthy(*status) || damage_time != last_damage_time_) co_return;
  spdlog::info("the disks of machines {} are repaired", damaged_machines_);
  CountProbe("fault.disks_repaired");
  damaged_machines_.clear();
}

}  // namespace snapknn::simulation
