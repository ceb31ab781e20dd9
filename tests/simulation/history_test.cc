#include "simulation/history.h"

#include <gtest/gtest.h>

namespace snapknn::simulation::history_test {
namespace {

using Mode = node::LookupRequest::Mode;

template <typename T>
std::string PackValues(std::initializer_list<T> values) {
  return std::string(ViewBytes(values));
}

// Snapshot 1 holds user 7 at 0, and items 1, 2 and 3 at 5, -1 and 1. Its top 2 are the tied items 2 and 3.
class HistoryTest : public ::testing::Test {
 protected:
  HistoryTest() {
    write_.set_token("first");
    write_.set_user_ids(PackValues<uint64_t>({7}));
    write_.set_user_vectors(PackValues<float>({0}));
    write_.set_item_ids(PackValues<uint64_t>({1, 2, 3}));
    write_.set_item_vectors(PackValues<float>({5, -1, 1}));
    history_.RecordWrite(write_, 10, {}, nullptr);
    record_.set_snapshot(1);
    record_.set_cutoff_position(10);
    record_.set_user_count(1);
    record_.set_item_count(3);
    history_.RecordSnapshot(record_);
  }

  void RecordList(Mode mode, uint64_t snapshot, std::initializer_list<uint64_t> item_ids) {
    const node::LookupReply reply{.snapshot = snapshot, .entries = {{true, PackValues(item_ids)}}};
    const CallOrder order{1, ++call_index_, ++call_index_};
    history_.RecordLookup({.mode = mode, .user_ids = {7}}, history_.GetKnowledge(), {reply, order});
  }

  Scheduler scheduler_{0};
  Scenario scenario_{.config = {.space = {.dimension = 1}, .k = 2}};
  History history_{scheduler_, scenario_};
  pb::WriteRequest write_;
  pb::SnapshotRecord record_;
  uint64_t call_index_ = 0;
};

TEST_F(HistoryTest, AcceptsTheExactList) {
  RecordList(Mode::kLatest, 1, {2, 3});
  EXPECT_NO_THROW(history_.CheckContents());
}

TEST_F(HistoryTest, RejectsATieInTheWrongOrder) {
  RecordList(Mode::kLatest, 1, {3, 2});
  EXPECT_THROW(history_.CheckContents(), Violation);
}

TEST_F(HistoryTest, RejectsAStaleDefaultLookup) { EXPECT_THROW(RecordList(Mode::kLatest, 0, {}), Violation); }

TEST_F(HistoryTest, RejectsDecreasingSnapshotsOnOneNode) {
  RecordList(Mode::kLatest, 1, {2, 3});
  EXPECT_THROW(RecordList(Mode::kMinSnapshot, 0, {}), Violation);
}

TEST_F(HistoryTest, RejectsALookupOlderThanARecordFromTheSameNode) {
  history_.RecordReportedSnapshot({1, ++call_index_, ++call_index_}, 1);
  EXPECT_THROW(RecordList(Mode::kMinSnapshot, 0, {}), Violation);
}

TEST_F(HistoryTest, RejectsARetryWithAnotherPosition) {
  EXPECT_NO_THROW(history_.RecordWrite(write_, 10, {}, nullptr));
  EXPECT_THROW(history_.RecordWrite(write_, 11, {}, nullptr), Violation);
}

TEST_F(HistoryTest, RejectsAPositionBeforeAnEarlierAcknowledgment) {
  write_.set_token("second");
  EXPECT_THROW(history_.RecordWrite(write_, 9, history_.GetKnowledge(), nullptr), Violation);
}

TEST_F(HistoryTest, RejectsASnapshotWithTwoCutoffs) {
  record_.set_cutoff_position(11);
  EXPECT_THROW(history_.RecordSnapshot(record_), Violation);
}

TEST_F(HistoryTest, RejectsAListWithAnExcludedItem) {
  pb::WriteRequest exclusion;
  exclusion.set_excluded_user_ids(PackValues<uint64_t>({7}));
  exclusion.set_excluded_item_ids(PackValues<uint64_t>({2}));
  history_.RecordWrite(exclusion, 11, {}, nullptr);
  record_.set_snapshot(2);
  record_.set_cutoff_position(11);
  history_.RecordSnapshot(record_);
  RecordList(Mode::kLatest, 2, {3, 1});
  EXPECT_NO_THROW(history_.CheckContents());
  RecordList(Mode::kLatest, 2, {2, 3});
  EXPECT_THROW(history_.CheckContents(), Violation);
}

TEST_F(HistoryTest, RejectsChangesThatListAnUnchangedUser) {
  record_.set_snapshot(2);
  history_.RecordSnapshot(record_);
  history_.RecordChanges(2, 0, ShardMap(), {});
  EXPECT_NO_THROW(history_.CheckContents());
  history_.RecordChanges(2, 0, ShardMap(), {7});
  EXPECT_THROW(history_.CheckContents(), Violation);
}

TEST_F(HistoryTest, RejectsTwoWritesAtOneOffset) {
  pb::WriteRequest request;
  request.mutable_source()->set_name("topic");
  request.mutable_source()->set_next_offset(5);
  history_.RecordWrite(request, 11, {}, nullptr);
  EXPECT_NO_THROW(history_.CheckContents());
  history_.RecordWrite(request, 12, {}, nullptr);
  EXPECT_THROW(history_.CheckContents(), Violation);
}

TEST_F(HistoryTest, RejectsAnOffsetThatNoWriteStored) {
  history_.GetOffsets().RecordOffset("topic", 5, 0);
  EXPECT_THROW(history_.CheckContents(), Violation);
}

TEST_F(HistoryTest, RejectsAWindowThatStartsBeforeItsWriteWasSent) {
  scenario_.config.window = 1h;
  write_.set_token("second");
  history_.RecordWrite(write_, 11, history_.GetKnowledge(), nullptr);
  record_.set_snapshot(2);
  record_.set_cutoff_position(11);
  record_.set_inserted_item_count(3);
  record_.set_removed_item_count(3);
  History late_history = history_;
  history_.RecordSnapshot(record_);
  EXPECT_THROW(history_.CheckContents(), Violation);

  record_.set_window_start_ms(scheduler_.GetUnixTimeMs());
  late_history.RecordSnapshot(record_);
  EXPECT_NO_THROW(late_history.CheckContents());
}

TEST_F(HistoryTest, RejectsALostExpiry) {
  pb::WriteRequest expiry;
  expiry.set_expired_item_ids(PackValues<uint64_t>({1}));
  history_.RecordWrite(expiry, 11, {}, nullptr);
  record_.set_snapshot(2);
  record_.set_cutoff_position(11);
  history_.RecordSnapshot(record_);
  EXPECT_THROW(history_.CheckContents(), Violation);
}

}  // namespace
}  // namespace snapknn::simulation::history_test
