#include "engine/scatter_step.h"

#include "protocol/write_request.h"

namespace snapknn::engine {
namespace {

class RequestScatterer {
 public:
  explicit RequestScatterer(StepContext& context) : context_(context) {}

  void AddRequest(const pb::WriteRequest& request, uint64_t position) {
    const bool has_window = context_.topology.GetPlacement().schema().window_ms() > 0;
    AddRows(item_inserts_, request.item_ids(), request.item_vectors(), [&](size_t row) {
      if (request.has_expire_times())
        return ItemInsert{position, LoadValue<int64_t>(request.expire_times(), row)};
      return ItemInsert{position, has_window ? kWindowNotStarted : kNeverExpires};
    });
    const auto get_position = [&](size_t) { return Position{position}; };
    AddRows(item_updates_, request.updated_item_ids(), request.updated_item_vectors(), get_position);
    AddRows(item_expiries_, request.expired_item_ids(), {}, get_position);
    AddRows(user_writes_, request.user_ids(), request.user_vectors(), get_position);
    AddRows(user_deletions_, request.deleted_user_ids(), {}, get_position);
    AddRows(exclusions_, request.excluded_user_ids(), {}, [&](size_t row) {
      return Exclusion{position, row, LoadValue<uint64_t>(request.excluded_item_ids(), row)};
    });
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
  void AddRows(auto& sender, std::string_view ids, std::string_view vectors, auto get_attribute) {
    const size_t row_bytes = vectors.empty() ? 0 : context_.space.dimension * sizeof(float);
    for (size_t row = 0; row < ids.size() / sizeof(uint64_t); ++row) {
      const auto id = LoadValue<uint64_t>(ids, row);
      auto& rows = sender.GetRows(id);
      rows.AddRow(id, {}, get_attribute(row));
      AppendArray(rows.vectors, vectors.substr(row * row_bytes, row_bytes));
    }
  }

  StepContext& context_;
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
      const pb::LogEntry& entry = request.inputs(static_cast<int>(input)).entry();
      const auto batch = ParseMessage<pb::WriteBatch>(std::exchange(write_batches[input], {}));
      SNAPKNN_CHECK(static_cast<uint64_t>(batch.requests_size()) == entry.request_count());
      for (int index = 0; index < batch.requests_size(); ++index) {
        if (!std::ranges::binary_search(entry.skipped_indices(), static_cast<uint32_t>(index)))
          scatterer.AddRequest(batch.requests(index), entry.first_position() + index);
      }
    }
    scatterer.SendRows();
  });
}

}  // namespace snapknn::engine
