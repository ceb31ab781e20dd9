#include "simulation/metadata.h"

#include <set>
#include <span>

#include "base/probe.h"
#include "simulation/violation.h"

namespace snapknn::simulation {
namespace {

void CheckTransactionLimits(const metadata::MetadataTransaction& transaction) {
  const size_t operation_count = transaction.puts.size() + transaction.deleted_ranges.size();
  RequireThat(operation_count <= metadata::MetadataTransaction::kMaxOperationCount,
              "a transaction has {} operations", operation_count);
  size_t byte_count = transaction.new_head.size();
  std::set<std::string_view> keys;
  for (const auto& [key, value] : transaction.puts) {
    byte_count += key.size() + value.size();
    RequireThat(keys.insert(key).second, "a transaction puts key '{}' twice", key);
    for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
      RequireThat(key < first_key || key >= end_key, "a transaction puts and deletes key '{}'", key);
    }
  }
  RequireThat(byte_count <= metadata::MetadataTransaction::kMaxBytes, "a transaction has {} bytes",
              byte_count);
}

}  // namespace

std::vector<metadata::KeyValue> MetadataServer::GetEntries(size_t version) const {
  std::map<std::string_view, std::string_view> state;
  for (const metadata::MetadataTransaction& transaction : std::span(transactions_).first(version)) {
    for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
      if (first_key < end_key) state.erase(state.lower_bound(first_key), state.lower_bound(end_key));
    }
    for (const auto& [key, value] : transaction.puts) state[key] = value;
  }
  std::vector<metadata::KeyValue> entries;
  entries.reserve(state.size());
  for (const auto& [key, value] : state) entries.push_back({std::string(key), std::string(value)});
  return entries;
}

size_t MetadataServer::DrawReadVersion(size_t min_version) {
  Random& random = scheduler_.GetRandom();
  if (!random.DrawBool(conditions_.stale_read_probability)) return GetVersion();
  const size_t max_lag = GetVersion() - std::min(min_version, GetVersion());
  return GetVersion() - random.DrawInteger(0, random.DrawBool() ? max_lag : std::min<size_t>(max_lag, 3));
}

std::optional<metadata::CommitReceipt> MetadataServer::ApplyTransaction(
    const metadata::MetadataTransaction& transaction, size_t machine) {
  if (GetHead(GetVersion()) == transaction.expected_head) {
    transactions_.push_back(transaction);
    for (const auto& observer : commit_observers_) observer(transaction);
    if (!transaction.puts.empty()) scheduler_.PassFaultPoint(machine);
    // Recoveries belong to the faults that make the store unreliable.
    if (Random& random = scheduler_.GetRandom();
        random.DrawBool(std::max(conditions_.failure_probability, conditions_.stale_read_probability))) {
      scheduler_.ScheduleEvent(random.DrawDuration(10us, 2 * conditions_.max_latency),
                               [this] { RecoverFromMajority(); });
    }
  }
  if (GetHead(GetVersion()) != transaction.new_head) return std::nullopt;
  metadata::CommitReceipt receipt;
  receipt.set_term(term_);
  receipt.set_revision(GetVersion());
  receipt.set_fingerprint(transaction.new_head);
  return receipt;
}

void MetadataServer::RecoverFromMajority() {
  Random& random = scheduler_.GetRandom();
  metadata::WitnessQuery query;
  query.set_term(term_ + 1);
  metadata::WitnessTally tally(query);
  for (const auto& [machine, store] : stores_) {
    if (random.DrawBool(0.8)) tally.AddReport(store->GetWitness().AnswerQuery(query));
  }
  const size_t version = GetVersion() - std::min<size_t>(GetVersion(), random.DrawInteger(1, 2));
  const std::optional<metadata::CommitReceipt> last_commit = tally.FindLastCommit();
  // A log that has reached a term holds all commits of the earlier terms.
  const bool is_proved = last_commit && (last_commit->term() < term_ ? version >= term_start_version_
                                                                     : version >= last_commit->revision());
  if (is_proved) {
    CountProbe("unwitnessed_commit_lost");
    transactions_.resize(version);
  }
  term_ = query.term();
  term_start_version_ = GetVersion();
}

SimulatedMetadataStore::SimulatedMetadataStore(MetadataServer& server, size_t machine, Runtime& runtime)
    : server_(server), machine_(machine), runtime_(runtime) {
  server_.stores_[machine_] = this;
}

SimulatedMetadataStore::~SimulatedMetadataStore() {
  std::erase_if(server_.stores_, [this](const auto& entry) { return entry.second == this; });
}

template <typename T>
Task<T> SimulatedMetadataStore::SendRequest(std::function<T()> operation) {
  Scheduler& scheduler = server_.scheduler_;
  Random& random = scheduler.GetRandom();
  MetadataConditions& conditions = server_.conditions_;
  if (conditions.outage_count > 0 || conditions.cut_counts[machine_] > 0 ||
      random.DrawBool(conditions.failure_probability)) {
    if (random.DrawBool()) scheduler.ScheduleEvent(random.DrawDuration(100us, 30s), operation);
    co_await SleepFor(runtime_, random.DrawDuration(1ms, 3s));
    throw Error(ErrorCode::kUnreachable, "the metadata store does not answer");
  }
  const auto result = std::make_shared<std::optional<T>>();
  const Duration request_latency = random.DrawDuration(50us, conditions.max_latency);
  scheduler.ScheduleEvent(request_latency, [operation, result] { *result = operation(); });
  while (!*result)
    co_await SleepFor(runtime_, request_latency + random.DrawDuration(50us, conditions.max_latency));
  co_return std::move(**result);
}

Task<std::string> SimulatedMetadataStore::ReadHead() {
  return SendRequest<std::string>([&server = server_] { return server.GetHead(server.DrawReadVersion(0)); });
}

Task<std::string> SimulatedMetadataStore::ReadCurrentHead() {
  return SendRequest<std::string>([&server = server_] { return server.GetNewestHead(); });
}

Task<std::optional<metadata::CommitReceipt>> SimulatedMetadataStore::TryCommit(
    metadata::MetadataTransaction transaction) {
  CheckTransactionLimits(transaction);
  server_.scheduler_.TraceBytes(transaction.new_head);
  auto [version, receipt] = co_await SendRequest<std::pair<size_t, std::optional<metadata::CommitReceipt>>>(
      [&server = server_, machine = machine_, transaction = std::move(transaction)] {
        auto receipt = server.ApplyTransaction(transaction, machine);
        return std::pair(server.GetVersion(), std::move(receipt));
      });
  seen_version_ = std::max(seen_version_, version);
  co_return std::move(receipt);
}

Task<std::vector<metadata::KeyValue>> SimulatedMetadataStore::ReadAll() {
  return SendRequest<std::vector<metadata::KeyValue>>([&server = server_, min_version = seen_version_] {
    return server.GetEntries(server.DrawReadVersion(min_version));
  });
}

}  // namespace snapknn::simulation
