#include "simulation/cluster.h"

#include <spdlog/spdlog.h>

namespace snapknn::simulation {

std::string GetNodeName(size_t machine) { return fmt::format("node-{}", machine); }

Cluster::Cluster(Scheduler& scheduler, const Scenario& scenario)
    : scheduler_(scheduler),
      scenario_(scenario),
      network_(scheduler),
      metadata_(scheduler),
      client_(std::make_shared<Process>(scheduler, "client", client_conditions_, [](const Error& error) {
        throw Violation("unexpected error: {}", error.what());
      })) {
  network_.GetConditions().max_latency = scenario.max_network_latency;
  metadata_.GetConditions().max_latency = scenario.max_network_latency + 1ms;
  for (size_t index = 0; index < scenario.config.node_count; ++index) AddMachine();
}

// The nodes hold callbacks that refer to the client's event loop.
Cluster::~Cluster() {
  client_->HaltProcess();
  for (size_t machine = 0; machine < machines_.size(); ++machine) KillProcess(machine);
}

void Cluster::AddMachine() {
  const size_t machine = machines_.size();
  const MachineConditions conditions{.clock_rate = scheduler_.GetRandom().DrawOneOf({0.995, 1.0, 1.005}),
                                     .max_job_duration = scenario_.max_job_duration,
                                     .background_job_delay = scenario_.background_job_delay};
  machines_.push_back({conditions, Disk(scheduler_, machine), nullptr, machine});
  segment_audit_.AddDisk(GetNodeName(machine), GetDisk(machine));
  active_machines_.insert(machine);
  StartProcess(machine);
}

void Cluster::RetireMachine(size_t machine) {
  KillProcess(machine);
  active_machines_.erase(machine);
}

void Cluster::StartProcess(size_t machine) {
  if (IsRunning(machine) || !active_machines_.contains(machine)) return;
  spdlog::info("starting {}", GetNodeName(machine));
  Incarnation& incarnation = *(machines_[machine].incarnation = std::make_unique<Incarnation>());
  incarnation.id = ++last_incarnation_;
  auto scratch_file =
      std::make_unique<SimulatedScratchFile>(scheduler_.GetRandom(), GetDisk(machine).GetConditions());
  incarnation.scratch_file = scratch_file.get();
  incarnation.row_cache =
      std::make_shared<row_store::RowCache>(std::move(scratch_file), scenario_.cache_chunk_bytes);
  // The process's suspended coroutines own row stores, so its error handler keeps the cache alive as long.
  incarnation.process =
      std::make_shared<Process>(scheduler_, GetNodeName(machine), GetConditions(machine),
                                [this, machine, cache = incarnation.row_cache](const Error& error) {
                                  HandleFatalError(machine, error);
                                });
  incarnation.transport = std::make_unique<SimulatedTransport>(network_, machine, *incarnation.process);
  incarnation.metadata = std::make_unique<SimulatedMetadataStore>(metadata_, machine, *incarnation.process);
  if (scenario_.max_cache_bytes != UINT64_MAX) MaintainCache(incarnation);
  const node::NodeOptions options{
      .name = GetNodeName(machine),
      .peer_address = GetMachineAddress(machines_[machine].address_owner),
      .endpoint = fmt::format("endpoint:{}", machine),
      .failure_domain = fmt::format("domain-{}", machine % scenario_.failure_domain_count),
      .config = scenario_.config,
      .tuning = scenario_.tuning,
      .release = releases_.GetRelease(machine)};
  machines_[machine].max_cluster_version = releases_.GetRelease(machine).cluster_versions.max;
  const auto probe_source = [this, &process = *incarnation.process](pb::SwitchSource source) {
    return switch_probe_(process, std::move(source));
  };
  try {
    incarnation.node = node::StartNode(options, {*incarnation.process,
                                                 *incarnation.transport,
                                                 GetDisk(machine),
                                                 *incarnation.metadata,
                                                 incarnation.row_cache.get(),
                                                 nullptr,
                                                 {probe_source}});
    incarnation.process->ResumeProcess();
  } catch (const Error& error) {
    HandleFatalError(machine, error);
  }
}

void Cluster::KillProcess(size_t machine) {
  const std::unique_ptr<Incarnation> incarnation = std::move(machines_[machine].incarnation);
  if (!incarnation) return;
  spdlog::info("killing {}", GetNodeName(machine));
  // An interrupted job completes only some of its file operations.
  DiskConditions& disk_conditions = GetDisk(machine).GetConditions();
  const double failure_probability = std::exchange(disk_conditions.failure_probability, 0.3);
  if (incarnation->node) incarnation->process->RunInterruptedStorageJobs();
  disk_conditions.failure_probability = failure_probability;
  incarnation->process->HaltProcess();
  incarnation->transport->Disconnect();
}

void Cluster::SetPaused(size_t machine, bool is_paused) {
  GetConditions(machine).is_paused = is_paused;
  if (!is_paused && IsRunning(machine)) machines_[machine].incarnation->process->ResumeProcess();
}

std::vector<std::string> Cluster::FindBytes(std::string_view bytes) const {
  std::vector<std::string> paths;
  for (const size_t machine : active_machines_) {
    for (const auto& [name, contents] : machines_[machine].disk.GetImage()) {
      if (contents->find(bytes) != std::string::npos) paths.push_back(GetNodeName(machine) + '/' + name);
    }
    if (IsRunning(machine) &&
        ViewBytes(machines_[machine].incarnation->scratch_file->contents).find(bytes) != std::string::npos)
      paths.push_back(GetNodeName(machine) + "/scratch");
  }
  return paths;
}

void Cluster::MaintainCache(Incarnation& incarnation) {
  Random& random = scheduler_.GetRandom();
  const uint64_t budget_bytes = random.DrawIndex(scenario_.max_cache_bytes + 1);
  incarnation.row_cache->SetBudget(budget_bytes, /*max_resident_bytes=*/budget_bytes);
  incarnation.row_cache->RebalanceChunks();
  incarnation.process->StartTimer(random.DrawDuration(300ms, 2s),
                                  [this, &incarnation] { MaintainCache(incarnation); });
}

void Cluster::HandleFatalError(size_t machine, const Error& error) {
  spdlog::info("{} exits: {}", GetNodeName(machine), error.what());
  RequireThat(releases_.ReplaceRefusedRelease(machine, machines_[machine].max_cluster_version, error) ||
                  allows_fatal_errors_ || GetDisk(machine).IsDetached(),
              "{} exits: {}", GetNodeName(machine), error.what());
  KillProcess(machine);
  scheduler_.ScheduleEvent(1s, [this, machine] { StartProcess(machine); });
}

void Cluster::DeliverCall(size_t machine, bool is_read,
                          std::function<void(Incarnation&, std::function<CallOrder(const Error*)>)> start) {
  Incarnation& incarnation = *machines_[machine].incarnation;
  incarnation.process->PostCallback([this, machine, is_read, &incarnation, start = std::move(start)] {
    const uint64_t start_index = ++incarnation.last_call_index;
    incarnation.open_calls.emplace(start_index, scheduler_.GetTime());
    start(incarnation, [this, machine, is_read, &incarnation, start_index](const Error* error) {
      RequireThat(incarnation.open_calls.erase(start_index) == 1, "{} answers a call twice",
                  GetNodeName(machine));
      if (error && error->GetCode() == ErrorCode::kMoved) {
        RequireThat(is_read && scenario_.has_read_fences,
                    "{} returns MOVED for a call that no read fence covers: {}", GetNodeName(machine),
                    error->what());
      } else if (error) {
        RequireThat(error->GetCode() < ErrorCode::kUnreachable, "{} returns an internal error: {}",
                    GetNodeName(machine), error->what());
      }
      if (error) CheckAdvice(machine, error->what());
      return CallOrder{incarnation.id, start_index, ++incarnation.last_call_index};
    });
  });
}

void Cluster::CheckAdvice(size_t machine, std::string_view message) const {
  if (message.find("restore a backup") == std::string_view::npos || metadata_.WasRolledBack()) return;
  // A node repeats the last coordinator's advice until its next heartbeat has succeeded or failed.
  const Duration time = scheduler_.GetTime() - scenario_.config.failure_timeout;
  RequireThat(
      std::ranges::any_of(machines_, [&](const Machine& other) { return other.disk.WasDetachedSince(time); }),
      "no data is lost, but {} answers: {}", GetNodeName(machine), message);
}

void Cluster::CheckCallsAnswered(Duration max_age) const {
  for (const size_t machine : active_machines_) {
    if (!IsRunning(machine)) continue;
    for (const auto& [index, start_time] : machines_[machine].incarnation->open_calls) {
      RequireThat(scheduler_.GetTime() - start_time <= max_age,
                  "{} has not answered the call that started at {:.6f} s", GetNodeName(machine),
                  ConvertToSeconds(start_time));
    }
  }
}

}  // namespace snapknn::simulation
