#include "engine/scatter_step.h"

#include "engine/row_loads.h"
#include "protocol/write_request.h"

namespace snapknn::engine {
namespace {

class RequestScatterer {
 public:
  explicit RequestScatterer(StepContext& context) : context_(context) {}

  void AddInput(const pb::StepRequest::Scatter::Input& input, const pb::WriteBatch& batch) {
    const pb::LogEntry& entry = input.entry();
    SNAPKNN_CHECK(static_cast<uint64_t>(batch.requests_size()) == entry.request_count());
    slice_ = {input.slice().first_row(), input.has_slice() ? input.slice().max_bytes() : HUGE_VAL};
    for (int index = 0; index < batch.requests_size(); ++index) {
      if (!std::ranges::binary_search(entry.skipped_indices(), static_cast<uint32_t>(index)))
        AddRequest(batch.requests(index), entry.first_position() + index);
    }
    if (!input.has_slice()) return;
    pb::StepReply::ScatteredSlice& reply = *context_.reply.mutable_scattered_slice();
    if (slice_.next_row < slice_.visited_row_count) reply.set_next_row(slice_.next_row);
    reply.set_item_count(slice_.item_count);
  }

  void SendRows() {
    item_inserts_.SendRows();
    item_updates_.SendRows();
    item_expiries_.SendRows();
    user_writes_.SendRows();
    user_deletions_.SendRows();
    exclusions_.SendRows();
  }

 private:
  // The progress within the current input.
  struct Slice {
    uint64_t next_row = 0;
    double free_bytes = 0;
    uint64_t visited_row_count = 0;
    uint64_t item_count = 0;
  };

  // The order of the sections is that of their effects, and pb::RecordProgress relies on it.
  void AddRequest(const pb::WriteRequest& request, uint64_t position) {
    const bool has_window = context_.topology.GetPlacement().schema().window_ms() > 0;
    slice_.item_count +=
        AddRows(item_inserts_, loads_.item, request.item_ids(), request.item_vectors(), [&](size_t row) {
          if (request.has_expire_times())
            return ItemInsert{position, LoadValue<int64_t>(request.expire_times(), row)};
          return ItemInsert{position, has_window ? kWindowNotStarted : kNeverExpires};
        });
    const auto get_position = [&](size_t) { return Position{position}; };
    slice_.item_count += AddRows(item_updates_, loads_.item, request.updated_item_ids(),
                                 request.updated_item_vectors(), get_position);
    AddRows(item_expiries_, loads_.removal, request.expired_item_ids(), {}, get_position);
    AddRows(user_writes_, loads_.user, request.user_ids(), request.user_vectors(), get_position);
    AddRows(user_deletions_, loads_.removal, request.deleted_user_ids(), {}, get_position);
    AddRows(exclusions_, loads_.exclusion, request.excluded_user_ids(), {}, [&](size_t row) {
      return Exclusion{position, row, LoadValue<uint64_t>(request.excluded_item_ids(), row)};
    });
  }

  // Adds the rows that belong to the slice, and returns their number.
  size_t AddRows(auto& sender, double row_load, std::string_view ids, std::string_view vectors,
                 auto get_attribute) {
    const size_t row_bytes = vectors.empty() ? 0 : context_.space.dimension * sizeof(float);
    const size_t row_count = ids.size() / sizeof(uint64_t);
    const uint64_t section_start =
        std::exchange(slice_.visited_row_count, slice_.visited_row_count + row_count);
    const uint64_t first_added_row = slice_.next_row;
    for (; slice_.next_row < slice_.visited_row_count && slice_.free_bytes > 0;
         slice_.free_bytes -= row_load) {
      const size_t row = slice_.next_row++ - section_start;
      const auto id = LoadValue<uint64_t>(ids, row);
      auto& rows = sender.GetRows(id);
      rows.AddRow(id, {}, get_attribute(row));
      AppendArray(rows.vectors, vectors.substr(row * row_bytes, row_bytes));
    }
    return slice_.next_row - first_added_row;
  }

  StepContext& context_;
  const RowLoads loads_ = EstimateRowLoads(context_.space, context_.topology);
  Slice slice_;
  PrimarySender<ItemInserts> item_inserts_{context_};
  PrimarySender<ItemUpdates> item_updates_{context_};
  PrimarySender<ItemExpiries> item_expiries_{context_};
  PrimarySender<UserWrites> user_writes_{context_};
  PrimarySender<UserDeletions> user_deletions_{context_};
  PrimarySender<Exclusions> exclusions_{context_};
};

}  // namespace

void ScatterWrites(StepContext& context, const pb::StepRequest::Scatter& request,
                   std::span<std::string> write_batches) {
  std::atomic<size_t> next_input = 0;
  context.runner.RunTasks(std::min(write_batches.size(), context.runner.GetThreadCount()), [&](size_t) {
    RequestScatterer scatterer(context);
    for (size_t input = 0; (input = next_input++) < write_batches.size();) {
      const auto batch = ParseMessage<pb::WriteBatch>(std::exchange(write_batches[input], {}));
      scatterer.AddInput(request.inputs(static_cast<int>(input)), batch);
    }
    scatterer.SendRows();
  });
}

}  // namespace snapknn::engine
