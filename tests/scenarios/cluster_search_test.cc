#include "node/search/cluster_search.h"

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::cluster_search_test {
namespace {

TEST(ClusterSearchTest, CountsTheExclusionsOfAUserOncePerNode) {
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 1000), /*node_count=*/15, 20'000), 2);
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 1000), /*node_count=*/500, 20'000), 1);
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 0), /*node_count=*/500, 0), 20);
}

class SearchInPartsTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kUserCount = 12;

  // Searches for the users 1 to kUserCount in one batch.
  std::vector<LookupReply> SearchUsers() {
    using Replies = std::vector<LookupReply>;
    const auto start_searches = [](Node& node, const Callback<Replies>& callback) {
      const auto replies = std::make_shared<Replies>();
      for (uint64_t user_id = 1; user_id <= kUserCount; ++user_id) {
        node.StartSearch({.count = 1, .subject = SearchRequest::Subject::kUser, .subject_id = user_id},
                         [=](Result<LookupReply> reply) {
                           replies->push_back(reply.GetValue());
                           if (replies->size() == kUserCount) callback(*replies);
                         });
      }
    };
    return RunCall(cluster_->CallWithCallback<Replies>(0, start_searches)).GetValue();
  }
};

TEST_P(SearchInPartsTest, KeepsTheFinishedPartsWhenASnapshotIsPublished) {
  // Every third user is absent. Each other one excludes all items with an ID up to its own.
  const auto is_present = [](uint64_t user_id) { return user_id % 3 != 0; };
  for (uint64_t user_id = 1; user_id <= kUserCount; ++user_id) {
    pb::WriteRequest request;
    if (!is_present(user_id)) AppendValue(*request.mutable_deleted_user_ids(), user_id);
    for (uint64_t item_id = 1; is_present(user_id) && item_id <= scenario_.config.exclusion_limit;
         ++item_id) {
      AppendValue(*request.mutable_excluded_user_ids(), user_id);
      AppendValue(*request.mutable_excluded_item_ids(), item_id <= user_id ? item_id : 1000 + item_id);
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
  }
  ASSERT_TRUE(TakeSnapshot(0).IsOk());

  size_t resumed_batch_count = 0;
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(WriteRows(0).IsOk());
    bool is_published = false;
    SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
      co_await cluster_->CallNode<pb::SnapshotRecord>(1, [](Node& node) {
        pb::SnapshotRequest request;
        request.set_timeout_ms(12'000);
        return node.TakeSnapshot(request, {});
      });
      is_published = true;
    });
    while (!is_published) {
      const std::vector<LookupReply> replies = SearchUsers();
      EXPECT_TRUE(std::ranges::is_sorted(replies, {}, &LookupReply::snapshot));
      resumed_batch_count += replies.front().snapshot < replies.back().snapshot;
      for (uint64_t user_id = 1; user_id <= kUserCount; ++user_id) {
        EXPECT_EQ(CopyArray<uint64_t>(replies[user_id - 1].entries[0].ids),
                  std::vector<uint64_t>(is_present(user_id) ? 1 : 0, user_id + 1));
      }
    }
  }
  EXPECT_GT(resumed_batch_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SearchInPartsTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::cluster_search_test
