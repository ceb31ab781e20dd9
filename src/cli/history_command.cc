#include "cli/history_command.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <map>
#include <sstream>

#include "cli/connection_flags.h"
#include "cli/text_table.h"
#include "protocol/history_limits.h"
#include "server/http/json.h"

namespace snapknn::cli {
namespace {

struct HistoryFlags {
  client::ClientOptions connection;
  uint32_t count = kDefaultHistoryCount;
  bool lists_only_late = false;
  bool prints_json = false;
};

pb::SnapshotHistory ReadHistory(client::Client& client, const HistoryFlags& flags) {
  pb::SnapshotHistory history;
  pb::HistoryRequest request;
  request.set_lists_only_late(flags.lists_only_late);
  for (uint32_t remaining_count = flags.count; remaining_count > 0; remaining_count -= request.count()) {
    request.set_count(std::min(remaining_count, kMaxHistoryCount));
    const pb::SnapshotHistory page = client.GetHistory(request);
    history.mutable_snapshots()->Add(page.snapshots().rbegin(), page.snapshots().rend());
    if (std::cmp_less(page.snapshots_size(), request.count())) break;
    request.set_before_snapshot(page.snapshots(0).record().snapshot());
  }
  std::ranges::reverse(*history.mutable_snapshots());
  return history;
}

// Returns the sum of all phases but `idle`, and the names and times of the longest ones.
std::pair<uint64_t, std::string> SummarizePhases(const pb::PhaseTimes& times) {
  constexpr size_t kMaxPhaseCount = 3;
  std::multimap<uint64_t, std::string, std::greater<>> phases;
  uint64_t total_ms = 0;
  for (const auto& [name, value] : server::ConvertToJson(times)) {
    if (name == "idle" || value.as_uint64() == 0) continue;
    phases.emplace(value.as_uint64(), fmt::format("{} {}", std::string(name), value.as_uint64()));
    total_ms += value.as_uint64();
  }
  std::vector<std::string> texts;
  for (const auto& [duration_ms, text] : phases) texts.push_back(text);
  texts.resize(std::min(texts.size(), kMaxPhaseCount));
  return {total_ms, fmt::format("{}", fmt::join(texts, ", "))};
}

std::string FormatHistory(const pb::SnapshotHistory& history) {
  TableRows rows{{"SNAPSHOT", "PUBLISHED (UTC)", "LAG MS", "USERS", "ITEMS", "INSERTED", "REMOVED",
                  "SEARCHES", "ROUNDS", "BUSY MS"}};
  std::vector<std::string> line_ends{"LONGEST PHASES (MS)"};
  for (const pb::SnapshotHistory::Entry& entry : history.snapshots()) {
    const pb::SnapshotRecord& record = entry.record();
    const auto [busy_ms, phases] = SummarizePhases(entry.phase_ms());
    std::vector<std::string>& row = rows.emplace_back();
    row = {
        std::to_string(record.snapshot()),
        fmt::format("{:%F %T}", fmt::gmtime(static_cast<std::time_t>(entry.publication_time_ms() / 1000)))};
    for (const uint64_t value :
         {record.lag_ms(), record.user_count(), record.item_count(), record.inserted_item_count(),
          record.removed_item_count(), record.search_count(), record.round_count(), busy_ms})
      row.push_back(std::to_string(value));
    line_ends.push_back(entry.late_cause().empty() ? phases : phases + "\n  late: " + entry.late_cause());
  }
  std::string text;
  std::istringstream table(FormatTable(rows, /*left_column_count=*/2));
  for (std::string line; const std::string& line_end : line_ends) {
    std::getline(table, line);
    text += fmt::format("{}{}{}\n", line, line_end.empty() ? "" : "  ", line_end);
  }
  return text;
}

void RunHistory(client::Client& client, const HistoryFlags& flags) {
  const pb::SnapshotHistory history = ReadHistory(client, flags);
  fmt::print("{}", flags.prints_json ? boost::json::serialize(server::ConvertToJson(history)) + '\n'
                                     : FormatHistory(history));
}

}  // namespace

void AddHistoryCommand(CLI::App& app) {
  std::shared_ptr<HistoryFlags> flags;
  CLI::App* const command =
      AddClientCommand(app, "history", "Show the recent snapshots, their phase times, and why any was late",
                       flags, RunHistory);
  command->add_option("--count", flags->count, "Snapshots to show; at least the last 10,000 are kept")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000));
  command->add_flag("--late", flags->lists_only_late, "Only the snapshots with a lag above 1 s");
  command->add_flag("--json", flags->prints_json, "Print JSON");
}

}  // namespace snapknn::cli
