#include "simulation/metadata.h"

#include <set>
#include <span>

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

Task<std::optional<metadata::CommitReceipt>> SimulatedMetadataStore::TryCommit(
    metadata::MetadataTransaction transaction) {
  CheckTransactionLimits(transaction);
  server_.scheduler_.TraceBytes(transaction.new_head);
  auto [version, head] = co_await SendRequest<std::pair<size_t, std::string>>(
      [&server = server_, machine = machine_, transaction] {
        if (server.GetHead(server.GetVersion()) == transaction.expected_head) {
          server.transactions_.push_back(transaction);
          if (!transaction.puts.empty()) server.scheduler_.PassFaultPoint(machine);
        }
        return std::pair(server.GetVersion(), server.GetHead(server.GetVersion()));
      });
  seen_version_ = std::max(seen_version_, version);
  if (head != transaction.new_head) co_return std::nullopt;
  co_return metadata::CommitReceipt();
}

Task<std::vector<metadata::KeyValue>> SimulatedMetadataStore::ReadAll() {
  return SendRequest<std::vector<metadata::KeyValue>>([&server = server_, min_version = seen_version_] {
    return server.GetEntries(server.DrawReadVersion(min_version));
  });
}

}  // namespace snapknn::simulation
