// The merge step of a burst and of its takedown.
#include <gtest/gtest.h>

#include <random>

#include "engine/steps/merge_step.h"
#include "testing/single_node.h"

namespace snapknn::engine::burst_merge_test {
namespace {

constexpr Space kSpace{64, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 50, .target_length = 82};
constexpr uint64_t kFanCount = 600;
constexpr uint64_t kFirstHotId = 1000;

class BurstMergeTest : public testing::Test {
 protected:
  // Every fan has the same ordinary entries, all of which are worse than the burst's items.
  BurstMergeTest() {
    for (uint64_t id = 0; id < kPolicy.target_length; ++id) ordinary_list_.entries.push_back({10.0 + id, id});
    ordinary_list_.ball = ordinary_list_.entries.back();
    users_.BeginRound(round_, 0);
    for (uint64_t id = 0; id < kFanCount; ++id) {
      users_.PutUser(id, DrawVector(0.05F));
      users_.SetList(*users_.FindSlot(id), ordinary_list_);
    }
    users_.BuildReverseTable(node_.runner);
    users_.TakeChanges();
  }

  std::vector<float> DrawVector(float deviation) {
    std::vector<float> vector(kSpace.dimension);
    for (float& value : vector) value = std::normal_distribution<float>(1, deviation)(generator_);
    return vector;
  }

  // Runs the merge step of a round that removes `removed_ids`, adds `item_count` hot items, and has the
  // `hits` of other items. Returns its delta.
  std::string MergeRound(std::vector<uint64_t> removed_ids, size_t item_count, Rows<Neighbor> hits = {}) {
    ++round_;
    users_.BeginRound(round_, round_ - 1);
    const size_t old_hot_count = hot_items_.GetSize();
    hot_items_.RemoveItems(removed_ids);
    const bool removes_hot_items = hot_items_.GetSize() < old_hot_count;
    for (const uint64_t id : removed_ids) hot_vectors_.erase(id);
    ItemRows burst;
    for (; burst.GetSize() < item_count; ++next_id_)
      burst.AddRow(next_id_, hot_vectors_[next_id_] = DrawVector(1e-4F));
    hot_items_.InsertItems(ViewItems(burst), node_.runner);
    for (uint64_t id = 0; item_count > 0 && id < kFanCount; ++id) hits.AddRow(id, {}, index::kBurstMarker);
    if (!hits.IsEmpty()) node_.DeliverRows<Hits>(hits);
    const MergeInput input{.changes = node_.changes,
                           .removed_ids = std::move(removed_ids),
                           .new_hot_items = burst,
                           .hot_items = hot_items_,
                           .removes_hot_items = removes_hot_items};
    EXPECT_TRUE(MergeChanges(node_.context, {}, input)[0].empty());
    hot_items_.CommitRound();
    std::string delta;
    for (const Buffer& part : users_.TakeChanges().deltas) delta += *part.ReadBytes();
    return delta;
  }

  void ExpectExactLists() const {
    for (Slot slot = 0; slot < kFanCount; ++slot) {
      const std::vector<float> vector = users_.ReadVectors({&slot, 1});
      std::vector<Neighbor> expected = ordinary_list_.entries;
      for (const auto& [id, item] : hot_vectors_)
        expected.push_back({ComputeDistance(kSpace, vector.data(), item.data()), id});
      std::ranges::sort(expected);
      std::vector<Neighbor> actual = users_.ReadList(slot).CopyList().entries;
      ASSERT_TRUE(
          std::ranges::equal(std::span(actual).first(kPolicy.k), std::span(expected).first(kPolicy.k)))
          << slot;
    }
  }

  static size_t CountEdits(std::string_view delta) {
    std::pmr::monotonic_buffer_resource arena;
    size_t edit_count = 0;
    for (UserDeltaReader reader(delta, kSpace.dimension); reader.HasEdit(); ++edit_count)
      reader.ReadEdit(arena);
    return edit_count;
  }

  static std::vector<uint64_t> ListIds(uint64_t first, uint64_t end) {
    std::vector<uint64_t> ids;
    for (uint64_t id = first; id < end; ++id) ids.push_back(kFirstHotId + id);
    return ids;
  }

  SingleNode node_{kSpace, kPolicy, 1};
  UserShard& users_ = *node_.shards[0].users;
  index::VersionedItemIndex hot_items_{kSpace, node_.cache};
  std::map<uint64_t, std::vector<float>> hot_vectors_;
  NeighborList ordinary_list_;
  std::mt19937 generator_{1};
  uint64_t round_ = 1;
  uint64_t next_id_ = kFirstHotId;
};

TEST_F(BurstMergeTest, BurstWritesUnder600BytesPerFanAndCopiesNoList) {
  const SizedRow list_row = users_.GetUsers()[7].list_row;
  EXPECT_LT(MergeRound({}, 2000).size(), 600 * kFanCount);
  ExpectExactLists();
  EXPECT_EQ(users_.FindChangedUsers().size(), kFanCount);
  EXPECT_TRUE(users_.GetUsers()[7].list_row == list_row);
}

TEST_F(BurstMergeTest, PartialAndWholeTakedownsEditEachFanOnce) {
  MergeRound({}, 2000);
  EXPECT_EQ(CountEdits(MergeRound(ListIds(0, 1500), 0)), kFanCount);
  ExpectExactLists();
  EXPECT_EQ(CountEdits(MergeRound(ListIds(1500, 2000), 0)), kFanCount);
  EXPECT_TRUE(users_.ReadList(7).CopyList() == ordinary_list_);
}

TEST_F(BurstMergeTest, TakedownAndAnotherBurstShareARound) {
  MergeRound({}, 2000);
  MergeRound(ListIds(0, 1900), 300);
  ExpectExactLists();
  MergeRound({}, 2000);
  ExpectExactLists();
}

TEST_F(BurstMergeTest, BurstAddsNoPostingsAndOneRemovalEditsOnlyItsFans) {
  MergeRound({}, 2000);
  EXPECT_TRUE(users_.FindPostings(IdFilter(ListIds(0, 2000))).value().empty());
  const uint64_t id = users_.ReadList(7).GetEntry(30).item_id;
  size_t holder_count = 0;
  for (Slot slot = 0; slot < kFanCount; ++slot)
    holder_count += std::ranges::count(users_.ReadList(slot).GetIds(), id);
  EXPECT_LT(holder_count, kFanCount / 4);
  EXPECT_EQ(users_.FindHotEntrySlots(IdFilter({id})).size(), holder_count);
  EXPECT_EQ(CountEdits(MergeRound({id}, 0)), holder_count);
  ExpectExactLists();
}

TEST_F(BurstMergeTest, FindsTheEntryOfADemotedItemWhenItIsRemoved) {
  MergeRound({}, 2000);
  const uint64_t id = users_.ReadList(7).GetEntry(0).item_id;
  const std::vector<float> vector = hot_vectors_.at(id);
  Rows<Neighbor> hits;
  for (Slot slot = 0; slot < kFanCount; ++slot) {
    hits.AddRow(users_.GetUsers()[slot].id, {},
                {ComputeDistance(kSpace, users_.ReadVectors({&slot, 1}).data(), vector.data()), id});
  }
  MergeRound({id}, 0, hits);
  EXPECT_EQ(users_.ReadList(7).GetEntry(0).item_id, id);
  MergeRound({id}, 0);
  ExpectExactLists();
}

TEST_F(BurstMergeTest, AbortedTakedownLeavesTheBurstsEntriesRemovable) {
  MergeRound({}, 2000);
  const NeighborList list = users_.ReadList(7).CopyList();
  MergeRound(ListIds(0, 2000), 0);
  users_.AbortRound(round_--);
  EXPECT_TRUE(users_.ReadList(7).CopyList() == list);
  MergeRound(ListIds(0, 2000), 0);
  ExpectExactLists();
}

}  // namespace
}  // namespace snapknn::engine::burst_merge_test
