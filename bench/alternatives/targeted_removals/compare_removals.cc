// Measures one way to find the list entries of removed items. All nodes run in this process, on one thread.
// journal/design/targeted-removals.md has the results.
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "engine/rows/radix_sort.h"
#include "engine/rows/vector_growth.h"
#include "removal_designs.h"

namespace snapknn::alternatives {
namespace {

using engine::Posting;

// An item is in 0 to 24 lists. With 0.15 users per item, as in the full load, a list then has 80 entries.
constexpr uint64_t kMaxListsPerItem = 24;
constexpr double kUsersPerItem = 0.15;

struct Cost {
  double cpu_seconds = 0;
  double byte_count = 0;
  double message_count = 0;
};

uint64_t CountDeallocatedBytes() {
  uint64_t byte_count = 0;
  size_t size = sizeof(byte_count);
  SNAPKNN_CHECK(mallctl("thread.deallocated", &byte_count, &size, nullptr, 0) == 0);
  return byte_count;
}

// Slides a window over consecutive item IDs, and keeps the lists up to date through the design.
class SlidingWindow {
 public:
  SlidingWindow(std::string_view design_name, uint32_t node_count, uint64_t user_count)
      : cluster_{LocalExchange(node_count)},
        shard_count_(cluster_.exchange.GetTopology().GetShardCount()),
        user_count_(user_count) {
    cluster_.lists.resize(shard_count_);
    for (auto& lists : cluster_.lists) {
      lists.resize((user_count + shard_count_ - 1) / shard_count_);
      cluster_.items.emplace_back(row_store::GetUnlimitedRowCache(), 1);
    }
    design_ = CreateDesign(design_name, cluster_);
  }

  void InsertItems(uint64_t count, Cost& cost) {
    std::vector<engine::ItemChanges> changes(shard_count_);
    ByShard<Posting> entries(shard_count_);
    for (const uint64_t end_id = next_id_ + count; next_id_ < end_id; ++next_id_) {
      changes[GetHashBucket(next_id_, shard_count_)].inserted.AddRow(next_id_, std::array{0.0F},
                                                                     {GetExpireTime(next_id_)});
      VisitLists(next_id_,
                 [&](uint32_t shard, uint32_t slot) { entries[shard].push_back({slot, next_id_}); });
    }
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      cluster_.items[shard].ApplyChanges(changes[shard]);
      // The merge step edits the lists in the order of their slots.
      engine::SortByKey(entries[shard], cluster_.lists[shard].size(), &Posting::slot);
      for (const auto& [slot, item_id] : entries[shard]) {
        std::vector<uint64_t>& list = cluster_.lists[shard][slot];
        engine::GrowVector(list, list.size() + 1, item_id);
      }
    }
    MeasureCost(cost, [&] { design_->AddEntries(entries); });
  }

  // Aborts unless the design removes exactly the entries of the oldest `count` items.
  void RemoveItems(uint64_t count, Cost& cost) {
    ByShard<uint64_t> removed_ids(shard_count_);
    std::vector<size_t> expected_counts(shard_count_);
    for (const uint64_t end_id = first_id_ + count; first_id_ < end_id; ++first_id_) {
      removed_ids[GetHashBucket(first_id_, shard_count_)].push_back(first_id_);
      VisitLists(first_id_, [&](uint32_t shard, uint32_t) { ++expected_counts[shard]; });
    }
    ByShard<Posting> entries;
    MeasureCost(cost, [&] { entries = design_->FindEntries(removed_ids, GetExpireTime(first_id_ - 1)); });
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      size_t removed_count = 0;
      for (const auto& [slot, item_id] : entries[shard]) {
        SNAPKNN_CHECK(item_id < first_id_);
        removed_count += std::erase(cluster_.lists[shard][slot], item_id);
      }
      SNAPKNN_CHECK(removed_count == expected_counts[shard]);
      cluster_.items[shard].ApplyChanges({removed_ids[shard]});
      cluster_.items[shard].ReclaimVersions();
    }
  }

  // Returns the heap bytes that the design held. No other method may follow.
  size_t DestroyDesign() {
    const uint64_t old_bytes = CountDeallocatedBytes();
    design_.reset();
    return CountDeallocatedBytes() - old_bytes;
  }

 private:
  // Calls visit(shard, slot) for each of the distinct, pseudorandom users that list the item.
  void VisitLists(uint64_t item_id, absl::FunctionRef<void(uint32_t, uint32_t)> visit) const {
    const uint64_t hash = MixBits(~item_id);
    const uint64_t first_user = MixBits(hash) % user_count_;
    const uint64_t stride = 1 + MixBits(hash + 1) % (user_count_ / kMaxListsPerItem);
    for (uint64_t index = 0; index < hash % (kMaxListsPerItem + 1); ++index) {
      const uint64_t user = (first_user + index * stride) % user_count_;
      // The offset keeps a stride that divides the shard count from selecting one shard repeatedly.
      const uint64_t slot = user / shard_count_;
      visit((user + MixBits(slot) % shard_count_) % shard_count_, slot);
    }
  }

  void MeasureCost(Cost& cost, absl::FunctionRef<void()> run) const {
    const uint64_t old_byte_count = cluster_.exchange.GetSentByteCount();
    const uint64_t old_message_count = cluster_.exchange.GetMessageCount();
    const std::clock_t start_time = std::clock();
    run();
    cost.cpu_seconds += static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    cost.byte_count += cluster_.exchange.GetSentByteCount() - old_byte_count;
    cost.message_count += cluster_.exchange.GetMessageCount() - old_message_count;
  }

  Cluster cluster_;
  const uint32_t shard_count_;
  const uint64_t user_count_;
  std::unique_ptr<RemovalDesign> design_;
  uint64_t first_id_ = 0;
  uint64_t next_id_ = 0;
};

// Runs rounds that each replace `change_count` items, and returns a table row with the means of a round.
std::string RunRounds(SlidingWindow& window, uint64_t change_count, size_t round_count) {
  Cost removal;
  Cost insertion;
  for (size_t round = 0; round < round_count; ++round) {
    window.RemoveItems(change_count, removal);
    window.InsertItems(change_count, insertion);
  }
  std::string row = fmt::format("| {} |", change_count);
  for (const Cost& cost : {removal, insertion}) {
    row += fmt::format(" {:.3f} | {:.0f} | {:.1f} |", cost.byte_count / 1e6 / round_count,
                       cost.message_count / round_count, cost.cpu_seconds * 1e3 / round_count);
  }
  return row;
}

// Replaces 30% of the items, which spreads the fill levels of the reverse tables' logs. A shard builds its
// table only in a round with few removals, so such a round follows each large one.
void WarmUpTables(SlidingWindow& window, uint64_t item_count) {
  RunRounds(window, item_count / 5000, 1);
  for (size_t part = 0; part < 6; ++part) {
    RunRounds(window, item_count / 20, 1);
    RunRounds(window, item_count / 5000, 1);
  }
}

}  // namespace
}  // namespace snapknn::alternatives

int main(int argc, char** argv) {
  using namespace snapknn::alternatives;
  std::string design_name = "broadcast";
  uint32_t node_count = 16;
  uint64_t item_count = 10'000'000;
  CLI::App app("Measures the bytes, the CPU time and the memory that finding removed list entries takes");
  app.option_defaults()->always_capture_default();
  app.add_option("--design", design_name, "How removals reach the lists")
      ->check(CLI::IsMember({"broadcast", "shards", "slots", "expire-times"}));
  app.add_option("--nodes", node_count, "Simulated nodes")->check(CLI::Range(2, 4096));
  app.add_option("--items", item_count, "Live items")->check(CLI::Range(2'000'000, 2'000'000'000));
  CLI11_PARSE(app, argc, argv);

  const auto user_count = static_cast<uint64_t>(item_count * kUsersPerItem);
  SlidingWindow window(design_name, node_count, user_count);
  Cost unmeasured;
  for (size_t part = 0; part < 10; ++part) window.InsertItems(item_count / 10, unmeasured);
  WarmUpTables(window, item_count);

  fmt::print("| Items per round | Removal MB | Messages | CPU ms | Insertion MB | Messages | CPU ms |\n");
  // These are a steady snapshot and a window edge, scaled to the item count and then at full size.
  fmt::print("{}\n", RunRounds(window, item_count / 20'000, 40));
  fmt::print("{}\n", RunRounds(window, item_count / 1000, 10));
  fmt::print("{}\n", RunRounds(window, 100'000, 3));
  fmt::print("{}\n", RunRounds(window, 2'000'000, 1));
  // This round rebuilds the reverse tables that the last one has discarded.
  RunRounds(window, item_count / 5000, 1);
  fmt::print("Heap bytes per user: {}\n", window.DestroyDesign() / user_count);
}
