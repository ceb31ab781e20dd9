#include "engine/steps/paged_exclusions.h"

#include <gmock/gmock.h>

#include "testing/single_node.h"

namespace snapknn::engine::paged_exclusions_test {
namespace {

TEST(PagedExclusionsTest, EachQueryHasAllItsIdsInOnePassOfBoundedSize) {
  const rpc::Topology topology(SingleNode::CreatePlacement(/*shard_count=*/1, /*backup=*/0));
  for (const size_t max_pass_bytes : {size_t{0}, size_t{100}, size_t{1000}, SIZE_MAX}) {
    Inbox inbox;
    Outbox outbox(topology, 0, /*uses_relays=*/false);
    PagedExclusions::IdsByQuery expected;
    // Each message has one ID of several users, and the IDs descend.
    for (uint64_t item_id = 40; item_id > 0; --item_id) {
      const BatchTarget target{.region = static_cast<uint32_t>(item_id % 2), .limit = 7};
      Rows<uint64_t> rows;
      for (uint64_t user_id = 0; user_id < item_id; user_id += 3) {
        rows.AddRow(user_id, {}, item_id);
        std::vector<uint64_t>& ids = expected[CreateQueryKey(target, user_id)];
        ids.insert(ids.begin(), item_id);
      }
      outbox.SendRows<QueryExclusions>(rows.GetSpan(), rpc::NodeId{0}, target);
      inbox.AddMessages(outbox.TakeLocalMessages());
    }
    const PagedExclusions exclusions(inbox.TakePages<QueryExclusions>(/*page_bytes=*/300), max_pass_bytes);
    PagedExclusions::IdsByQuery actual;
    for (size_t pass = 0; pass < exclusions.GetPassCount(); ++pass) {
      const PagedExclusions::IdsByQuery ids_by_query = exclusions.ReadSortedIds(pass);
      size_t pass_bytes = 0;
      for (const auto& [key, ids] : ids_by_query) {
        EXPECT_EQ(exclusions.GetPass(key), pass);
        pass_bytes += ids.size() * sizeof(uint64_t);
        actual.emplace(key, ids);
      }
      EXPECT_TRUE(ids_by_query.size() == 1 || pass_bytes <= max_pass_bytes);
    }
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(exclusions.GetPass(CreateQueryKey({}, /*user_id=*/1)), 0);
  }
}

TEST(PagedExclusionsTest, QueriesWithoutExclusionsHaveOnePass) {
  const PagedExclusions exclusions(Inbox().TakePages<QueryExclusions>(0), /*max_pass_bytes=*/0);
  ASSERT_EQ(exclusions.GetPassCount(), 1);
  EXPECT_TRUE(exclusions.ReadSortedIds(0).empty());
}

}  // namespace
}  // namespace snapknn::engine::paged_exclusions_test
