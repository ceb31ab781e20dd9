#include "node/search/search_query.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"

namespace snapknn::node::search_query_test {
namespace {

std::vector<Neighbor> AnswerMessage(const SearchQuery::Message& message, std::span<const Neighbor> items) {
  std::vector<Neighbor> answer;
  for (const Neighbor& item : items) {
    if (!message.after().empty() && item <= LoadValue<Neighbor>(message.after())) continue;
    if (!message.bound().empty() && item > LoadValue<Neighbor>(message.bound())) continue;
    if (answer.size() < message.limit()) answer.push_back(item);
  }
  return answer;
}

TEST(SearchQueryTest, IsExactForAnySampleNodeAndSkew) {
  constexpr rpc::NodeId kNodeCount = 8;
  std::mt19937 generator(1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<Neighbor> expected;
    std::vector<std::vector<Neighbor>> items_by_node(kNodeCount);
    const uint32_t used_node_count = 1 + generator() % kNodeCount;
    for (uint64_t item_id = 0, item_count = generator() % 300; item_id < item_count; ++item_id) {
      expected.push_back({std::floor(item_id / 7.0), item_id});
      items_by_node[generator() % used_node_count].push_back(expected.back());
    }
    SearchQuery::Message message;
    message.set_limit(1 + generator() % 100);
    SearchQuery query(message, trial % kNodeCount, 1 + generator() % kNodeCount);
    for (const auto pass : SearchQuery::kPasses) {
      for (rpc::NodeId node = 0; node < kNodeCount; ++node) {
        if (const auto sent = query.CreateMessage(pass, node))
          query.AddAnswer(pass, AnswerMessage(*sent, items_by_node[node]));
      }
    }
    expected.resize(std::min<size_t>(expected.size(), message.limit()));
    ASSERT_EQ(query.GetNeighbors(), expected) << trial;
  }
}

// A search that filters pages of results asks for that many.
TEST(SearchQueryTest, SampleLimitExceeds16Bits) {
  for (const uint32_t limit : {65'535, 65'536, 131'072, 1'000'000}) {
    SearchQuery::Message message;
    message.set_limit(limit);
    const SearchQuery query(message, /*sample_node=*/0, /*group_size=*/1);
    EXPECT_EQ(query.CreateMessage(SearchQuery::Pass::kSample, 0)->limit(), limit);
  }
}

}  // namespace
}  // namespace snapknn::node::search_query_test
