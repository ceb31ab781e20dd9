#include "engine/steps/scatter_step.h"

#include <gmock/gmock.h>

#include "protocol/label_column.h"
#include "protocol/labels.h"
#include "testing/single_node.h"

namespace snapknn::engine::scatter_step_test {
namespace {

// The position, the kind, the ID, the vector and the tag of an operation. Its order is that of the log here.
using Operation = std::tuple<uint64_t, int, uint64_t, std::vector<float>, std::string>;

template <typename... Types>
void TakeOperations(Inbox& inbox, std::vector<Operation>& operations) {
  const auto add_rows = [&](int kind, const auto& rows) {
    for (size_t row = 0; row < rows.GetSize(); ++row) {
      const std::span vector = rows.GetVector(row);
      operations.emplace_back(rows.attributes[row].position, kind, rows.ids[row],
                              std::vector(vector.begin(), vector.end()), rows.GetTag(row).GetBytes());
    }
  };
  const size_t old_size = operations.size();
  int kind = 0;
  (add_rows(kind++, inbox.TakeRows<Types>()), ...);
  std::sort(operations.begin() + old_size, operations.end());
}

TEST(ScatterStepTest, SlicesOfAnySizeSendEachOperationOnceAndInOrder) {
  const std::string ids(ViewBytes(std::vector<uint64_t>{1, 2, 3}));
  const std::string vectors(ViewBytes(std::vector<float>{4, 5, 6}));
  pb::WriteBatch batch;
  for (int index = 0; index < 3; ++index) {
    pb::WriteRequest& write = *batch.add_requests();
    for (std::string* field :
         {write.mutable_item_ids(), write.mutable_updated_item_ids(), write.mutable_expired_item_ids(),
          write.mutable_user_ids(), write.mutable_deleted_user_ids(), write.mutable_excluded_user_ids(),
          write.mutable_excluded_item_ids()})
      *field = ids;
    for (std::string* field :
         {write.mutable_item_vectors(), write.mutable_updated_item_vectors(), write.mutable_user_vectors()})
      *field = vectors;
    for (uint64_t row = 0; row < 3; ++row) {
      const std::string labels = row == 1 ? "" : EncodeLabels({std::to_string(row + index)});
      SetColumnRow(*write.mutable_item_label_ends(), *write.mutable_item_labels(), row, labels);
      AddRelabelRow(write, row, labels);
      AddFilterRow(write, row, labels);
    }
  }
  // Returns the operations and the number of slices.
  const auto scatter_entry = [&](std::optional<double> max_bytes) {
    SingleNode node({1, Metric::kL2}, {1, 2}, 1);
    pb::StepRequest::Scatter request;
    pb::StepRequest::Scatter::Input& input = *request.add_inputs();
    input.mutable_entry()->set_request_count(3);
    input.mutable_entry()->add_skipped_indices(1);
    if (max_bytes) input.mutable_slice()->set_max_bytes(*max_bytes);
    std::vector<Operation> operations;
    for (size_t slice_count = 1;; ++slice_count) {
      const std::string bytes = batch.SerializeAsString();
      const size_t part_bytes = max_bytes ? 1 + static_cast<size_t>(*max_bytes) % 100 : bytes.size();
      WriteBatchParts parts;
      for (size_t offset = 0; offset < bytes.size(); offset += part_bytes)
        parts.emplace_back(ShareBytes(bytes.substr(offset, part_bytes)));
      node.reply.Clear();
      ScatterWrites(node.context, request, {&parts, 1});
      node.inbox.AddMessages(node.outbox.TakeLocalMessages());
      TakeOperations<ItemInserts, ItemUpdates, ItemRelabels, ItemExpiries, UserWrites, UserDeletions,
                     FilterWrites, Exclusions>(node.inbox, operations);
      if (!node.reply.scattered_slice().has_next_row()) return std::pair(operations, slice_count);
      input.mutable_slice()->set_first_row(node.reply.scattered_slice().next_row());
    }
  };
  const std::vector<Operation> expected = scatter_entry(std::nullopt).first;
  ASSERT_EQ(expected.size(), 2 * 8 * 3);
  EXPECT_EQ(std::get<std::string>(expected[2]), EncodeLabels({"2"}));
  EXPECT_EQ(scatter_entry(1).second, expected.size());
  for (int max_bytes = 1; max_bytes < 2500; max_bytes += 37)
    EXPECT_EQ(scatter_entry(max_bytes).first, expected) << max_bytes;
}

}  // namespace
}  // namespace snapknn::engine::scatter_step_test
