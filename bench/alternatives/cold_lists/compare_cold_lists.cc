// Measures one layout of the lists under a memory budget, on one node's share of scaled 0.01 on 16 nodes.
// journal/design/cold-lists.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>
#include <random>

#include "measured_file.h"
#include "split_lists.h"

namespace snapknn::alternatives {
namespace {

constexpr uint32_t kK = 50;
constexpr size_t kListLength = 82;
constexpr uint32_t kUserCount = 187'500;
// A steady snapshot replaces one entry in 20,000, and a window edge removes one in 1,000.
constexpr size_t kSteadyEntryCount = kUserCount * kListLength / 20'000;
constexpr size_t kEdgeEntryCount = kUserCount * kListLength / 1000;
constexpr size_t kSecondsPerSnapshot = 30;
constexpr size_t kLookupsPerSecond = 250;

struct Cost {
  double cpu_seconds = 0;
  double read_count = 0;
  double written_bytes = 0;
};

struct Measurement {
  Cost edits;
  Cost lookups;  // This cost includes the cache's rebalancing.
  std::vector<double> latencies_us;
  size_t blocked_count = 0;
};

// Drives the lists, and compares them with a plain copy.
class ListWorkload {
 public:
  ListWorkload(WholeLists& lists, row_store::RowCache& cache, MeasuredFile& file)
      : lists_(lists), cache_(cache), file_(file), expected_lists_(kUserCount) {
    for (engine::Slot slot = 0; slot < kUserCount; ++slot) {
      std::generate_n(std::back_inserter(expected_lists_[slot]), kListLength, [&] { return DrawEntry(); });
      std::ranges::sort(expected_lists_[slot]);
      lists.AddUser(slot, expected_lists_[slot]);
    }
    lists.PublishRound();
  }

  void RunRound(size_t removed_count, size_t added_count, Measurement& measurement) {
    const std::vector<ListChange> changes = DrawChanges(removed_count, added_count);
    MeasureCost(measurement.edits, [&] {
      lists_.ApplyChanges(changes);
      lists_.PublishRound();
    });
  }

  // Runs the lookups of one snapshot interval. With `is_skewed`, the users follow Zipf's law.
  void RunLookups(bool is_skewed, Measurement& measurement) {
    for (size_t second = 0; second < kSecondsPerSnapshot; ++second) {
      MeasureCost(measurement.lookups, [&] {
        cache_.RebalanceChunks();
        for (size_t index = 0; index < kLookupsPerSecond; ++index) {
          const auto rank = static_cast<uint64_t>(std::pow(kUserCount, DrawFraction()));
          LookUpUser((is_skewed ? MixBits(rank) : generator_()) % kUserCount, measurement);
        }
      });
    }
  }

  void VerifyWholeLists() const {
    for (engine::Slot slot = 0; slot < kUserCount; ++slot)
      SNAPKNN_CHECK(lists_.ReadEntries(slot) == expected_lists_[slot]);
  }

 private:
  double DrawFraction() { return std::uniform_real_distribution()(generator_); }
  Neighbor DrawEntry() { return {DrawFraction(), next_item_id_++}; }

  // No list falls below k entries, since the engine would search for such a user.
  std::vector<ListChange> DrawChanges(size_t removed_count, size_t added_count) {
    std::vector<ListChange> changes(kUserCount);
    for (size_t index = 0; index < removed_count; ++index) {
      const engine::Slot slot = generator_() % kUserCount;
      std::vector<Neighbor>& entries = expected_lists_[slot];
      if (entries.size() == kK) continue;
      const auto entry = entries.begin() + generator_() % entries.size();
      changes[slot].removed_ids.push_back(entry->item_id);
      entries.erase(entry);
    }
    for (size_t index = 0; index < added_count; ++index) {
      const engine::Slot slot = generator_() % kUserCount;
      const Neighbor entry = DrawEntry();
      for (std::vector<Neighbor>* entries : {&changes[slot].added_entries, &expected_lists_[slot]})
        entries->insert(std::ranges::upper_bound(*entries, entry), entry);
    }
    for (engine::Slot slot = 0; slot < kUserCount; ++slot) changes[slot].slot = slot;
    std::erase_if(changes, [](const ListChange& change) {
      return change.removed_ids.empty() && change.added_entries.empty();
    });
    return changes;
  }

  void LookUpUser(engine::Slot slot, Measurement& measurement) const {
    std::array<Neighbor, kK> answer{};
    const auto copy_answer = [&](const engine::UserView& user) {
      SNAPKNN_CHECK(user.list.GetSize() >= kK);
      for (size_t rank = 0; rank < kK; ++rank) answer[rank] = user.list.GetEntry(rank);
    };
    const engine::UserShard::Query query{&lists_.GetUsers(), slot, lists_.GetPublishedRound(), kK};
    const auto start_time = std::chrono::steady_clock::now();
    bool is_blocked = false;
    engine::UserShard::ReadResidentUsers({&query, 1},
                                         [&](size_t, engine::ReadStatus status, const auto& user) {
                                           is_blocked = status != engine::ReadStatus::kOk;
                                           if (!is_blocked) copy_answer(user);
                                         });
    if (is_blocked) query.shard->ReadUser(slot, query.round, copy_answer);
    const std::chrono::duration<double, std::micro> latency = std::chrono::steady_clock::now() - start_time;
    measurement.latencies_us.push_back(latency.count());
    measurement.blocked_count += is_blocked;
    SNAPKNN_CHECK(std::ranges::equal(answer, std::span(expected_lists_[slot]).first(kK)));
  }

  void MeasureCost(Cost& cost, absl::FunctionRef<void()> run) {
    file_.DropPageCache();
    const uint64_t old_read_count = file_.GetReadCount();
    const uint64_t old_written_bytes = file_.GetWrittenBytes();
    const std::clock_t start_time = std::clock();
    run();
    cost.cpu_seconds += static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    cost.read_count += file_.GetReadCount() - old_read_count;
    cost.written_bytes += file_.GetWrittenBytes() - old_written_bytes;
  }

  WholeLists& lists_;
  row_store::RowCache& cache_;
  MeasuredFile& file_;
  std::vector<std::vector<Neighbor>> expected_lists_;
  std::mt19937_64 generator_{1};
  uint64_t next_item_id_ = 0;
};

// Prints a table row with the means of a snapshot.
void MeasureStage(ListWorkload& workload, std::string_view name, size_t snapshot_count, size_t removed_count,
                  bool is_skewed) {
  Measurement measurement;
  for (size_t snapshot = 0; snapshot < snapshot_count; ++snapshot) {
    workload.RunRound(removed_count, kSteadyEntryCount, measurement);
    workload.RunLookups(is_skewed, measurement);
  }
  fmt::print("| {} |", name);
  for (const Cost& cost : {measurement.edits, measurement.lookups}) {
    fmt::print(" {:.0f} | {:.2f} | {:.1f} |", cost.read_count / snapshot_count,
               cost.written_bytes / 1e6 / snapshot_count, cost.cpu_seconds * 1e3 / snapshot_count);
  }
  std::vector<double>& latencies_us = measurement.latencies_us;
  std::ranges::sort(latencies_us);
  fmt::print(" {:.1f} | {:.1f} | {:.1f} |\n", 100.0 * measurement.blocked_count / latencies_us.size(),
             latencies_us[latencies_us.size() / 2], latencies_us[latencies_us.size() * 99 / 100]);
}

}  // namespace
}  // namespace snapknn::alternatives

int main(int argc, char** argv) {
  using namespace snapknn;
  using namespace snapknn::alternatives;
  std::string directory = ".";
  std::optional<uint32_t> margin;
  uint64_t budget_bytes = 10'000;
  CLI::App app("Measures the edits and the lookups of lists under a memory budget");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", directory, "Directory of the temporary file")->check(CLI::ExistingDirectory);
  app.add_option("--margin", margin, "Split each list after k plus this many entries")
      ->check(CLI::Range(0, 32));
  app.add_option("--budget", budget_bytes, "Bytes of memory per user")->check(CLI::Range(100, 10'000));
  CLI11_PARSE(app, argc, argv);

  auto owned_file = std::make_unique<MeasuredFile>(directory);
  MeasuredFile& file = *owned_file;
  row_store::RowCache cache(std::move(owned_file));
  const size_t heap_bytes = margin ? SplitLists::GetHeapBytesPerUser() : 0;
  cache.SetBudget((budget_bytes - heap_bytes) * kUserCount);
  const std::unique_ptr<WholeLists> lists =
      margin ? std::make_unique<SplitLists>(cache, kK, *margin) : std::make_unique<WholeLists>(cache, kK);
  ListWorkload workload(*lists, cache, file);

  // Ten edits per user spread the lengths of the lists and the fill levels of the patches.
  Measurement unmeasured;
  for (size_t round = 0; round < 40; ++round) {
    workload.RunRound(kUserCount / 8, kUserCount / 8, unmeasured);
    for (size_t second = 0; second < kSecondsPerSnapshot; ++second) cache.RebalanceChunks();
  }
  workload.RunRound(kSteadyEntryCount, kSteadyEntryCount, unmeasured);

  fmt::print(
      "| Stage | Edits: reads | Written MB | CPU ms | Lookups: reads | Written MB | CPU ms | Blocked % | "
      "p50 us | p99 us |\n");
  MeasureStage(workload, "Steady, uniform", 5, kSteadyEntryCount, /*is_skewed=*/false);
  const uint64_t resident_bytes = cache.GetResidentBytes() / kUserCount + heap_bytes;
  MeasureStage(workload, "Steady, Zipf", 5, kSteadyEntryCount, /*is_skewed=*/true);
  MeasureStage(workload, "Window edge, uniform", 1, kEdgeEntryCount, /*is_skewed=*/false);
  workload.VerifyWholeLists();
  fmt::print("Resident bytes per user: {}\n", resident_bytes);
}
