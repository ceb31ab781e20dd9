#include "node/search/search_service.h"

#include <gmock/gmock.h>

#include "testing/manual_runtime.h"

namespace snapknn::node::search_service_test {
namespace {

using testing::ElementsAre;

class SearchServiceTest : public testing::Test, public SearchService::Cluster {
 protected:
  size_t CountLiveNodes() const override { return 10; }
  std::optional<uint64_t> GetKnownSnapshot() const override { return known_snapshot; }
  const pb::ReadSetting& GetReadSetting() const override { return read_setting; }

  Task<> ObserveNewestSnapshot() override {
    if (!has_coordinator) throw Error(ErrorCode::kTryAgain, "no coordinator");
    known_snapshot = 6;
    co_return;
  }

  Task<> SearchKnownSnapshot(std::span<const SearchRequest> requests,
                             std::vector<LookupReply>& replies) override {
    batch_sizes.push_back(requests.size());
    co_await SleepFor(runtime, time_per_search * requests.size());
    if (failure_count-- > 0) throw Error(ErrorCode::kUnreachable, "a node is silent");
    replies.resize(std::min(requests.size(), replies.size() + max_replies_per_snapshot),
                   {.snapshot = known_snapshot});
    if (replies.size() == requests.size()) co_return;
    ++known_snapshot;
    throw Error(interruption_code, "the search stopped after {} replies", replies.size());
  }

  // The search's outcome is its snapshot or its error code.
  void StartSearch(std::optional<uint64_t> min_snapshot = std::nullopt, uint32_t count = 1) {
    const size_t index = outcomes.size();
    outcomes.emplace_back();
    service.StartSearch(
        {.min_snapshot = min_snapshot, .count = count, .subject = SearchRequest::Subject::kUser},
        [this, index](Result<LookupReply> result) {
          outcomes[index] = result.IsOk() ? std::to_string(result.GetValue().snapshot)
                                          : std::string(GetErrorCodeName(result.GetError().GetCode()));
        });
  }

  ManualRuntime runtime;
  SearchService service{runtime, {}, /*max_batch_bytes=*/500'000, *this};
  uint64_t known_snapshot = 5;
  bool has_coordinator = true;
  pb::ReadSetting read_setting;
  int failure_count = 0;
  size_t max_replies_per_snapshot = SearchService::kMaxBatchSize;
  ErrorCode interruption_code = ErrorCode::kTryAgain;
  Duration time_per_search = 1ms;
  std::vector<size_t> batch_sizes;
  std::vector<std::string> outcomes;
};

TEST_F(SearchServiceTest, BatchesConcurrentSearchesWithinTheByteLimit) {
  for (int index = 0; index < 5; ++index) StartSearch(std::nullopt, kMaxSearchCount);
  StartSearch(std::nullopt, kMaxSearchCount + 1);
  runtime.RunUntilIdle();
  EXPECT_THAT(outcomes, ElementsAre("6", "6", "6", "6", "6", "INVALID"));
  EXPECT_THAT(batch_sizes, ElementsAre(3, 2));
}

TEST_F(SearchServiceTest, WithoutACoordinatorAnswersOnlyAKnownMinimumSnapshot) {
  has_coordinator = false;
  StartSearch();
  StartSearch(5);
  StartSearch(6);
  runtime.RunUntilIdle();
  has_coordinator = true;
  StartSearch(6);
  StartSearch(7);
  runtime.RunUntilIdle();
  EXPECT_THAT(outcomes, ElementsAre("TRYAGAIN", "5", "TRYAGAIN", "6", "TRYAGAIN"));
}

TEST_F(SearchServiceTest, RetriesForALimitedTime) {
  for (const int count : {3, 1000}) {
    failure_count = count;
    StartSearch();
    runtime.RunUntilIdle();
  }
  EXPECT_THAT(outcomes, ElementsAre("6", "TRYAGAIN"));
}

TEST_F(SearchServiceTest, RestartsTheRetryTimeoutAfterAFinishedPart) {
  max_replies_per_snapshot = 2;
  time_per_search = ClusterConfig().failure_timeout;
  for (int index = 0; index < 5; ++index) StartSearch();
  runtime.RunUntilIdle();
  EXPECT_THAT(outcomes, ElementsAre("6", "6", "7", "7", "8"));
}

TEST_F(SearchServiceTest, FailsOnlyTheSearchesOfUnfinishedParts) {
  max_replies_per_snapshot = 2;
  interruption_code = ErrorCode::kBusy;
  for (int index = 0; index < 3; ++index) StartSearch();
  runtime.RunUntilIdle();
  EXPECT_THAT(outcomes, ElementsAre("6", "6", "BUSY"));
}

TEST_F(SearchServiceTest, RefusesTheSearchesBehindABatchThatDoesNotEnd) {
  time_per_search = 1min;
  StartSearch();
  runtime.StartTimer(1s, [&] { StartSearch(); });
  runtime.StartTimer(2s + SearchService::kMaxQueueTime,
                     [&] { EXPECT_THAT(outcomes, ElementsAre("", "BUSY")); });
  runtime.RunUntilIdle();
  EXPECT_THAT(outcomes, ElementsAre("6", "BUSY"));
}

TEST_F(SearchServiceTest, ShrinksItsBatchesAndRefusesTheExcessUnderOverload) {
  time_per_search = 40ms;
  for (int index = 0; index < 1000; ++index) StartSearch();
  runtime.RunUntilIdle();
  EXPECT_EQ(outcomes.front(), "6");
  EXPECT_EQ(outcomes.back(), "BUSY");
  EXPECT_LE(time_per_search * batch_sizes.back(), SearchService::kBatchTime);
}

}  // namespace
}  // namespace snapknn::node::search_service_test
