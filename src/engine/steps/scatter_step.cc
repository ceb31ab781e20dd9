#include "engine/steps/scatter_step.h"

#include "engine/rows/row_loads.h"
#include "protocol/write_request.h"

namespace snapknn::engine {
namespace {

// Reads some consecutive rows of a LabelColumn, in parts of a bounded size.
class TagReader {
 public:
  TagReader(WriteBatchReader& reader, WriteBatchReader::Range ends, WriteBatchReader::Range data,
            size_t first_row, size_t row_count)
      : reader_(reader), data_(data) {
    if (ends.size == 0) return;
    if (first_row == 0) offsets_.push_back(0);
    const size_t first_end = first_row == 0 ? 0 : first_row - 1;
    AppendArray(offsets_, reader.ReadRange({ends.offset + first_end * sizeof(uint32_t),
                                            (first_row + row_count - first_end) * sizeof(uint32_t)}));
  }

  // The result is valid until the next call.
  index::TagView ReadNextTag() {
    constexpr size_t kPartBytes = 64 << 10;
    if (offsets_.empty()) return {};
    const size_t start = offsets_[next_row_];
    const size_t end = offsets_[++next_row_];
    if (start == end) return {};
    if (end > part_start_ + part_.size()) {
      part_start_ = start;
      part_ = reader_.ReadRange(
          {data_.offset + start, std::clamp<size_t>(start + kPartBytes, end, offsets_.back()) - start});
    }
    const std::string_view bytes = std::string_view(part_).substr(start - part_start_, end - start);
    if (bytes != tag_.GetBytes()) tag_ = index::Tag(bytes);
    return tag_;
  }

 private:
  WriteBatchReader& reader_;
  const WriteBatchReader::Range data_;
  std::vector<uint32_t> offsets_;  // The start of the first row, and the end of each.
  size_t next_row_ = 0;
  size_t part_start_ = 0;
  std::string part_;
  index::Tag tag_;
};

class RequestScatterer {
 public:
  explicit RequestScatterer(StepContext& context) : context_(context) {}

  void AddInput(const pb::StepRequest::Scatter::Input& input, WriteBatchReader& reader) {
    std::vector<WriteBatchReader::RequestFields> requests = reader.ListRequests();
    const pb::LogEntry& entry = input.entry();
    SNAPKNN_CHECK(requests.size() == entry.request_count());
    update_load_ = EstimateRowLoads(context_.space, context_.topology, input.slice().mean_label_bytes()).item;
    slice_ = {input.slice().first_row(), input.has_slice() ? input.slice().max_bytes() : HUGE_VAL};
    for (uint32_t index = 0; index < requests.size(); ++index) {
      if (!std::ranges::binary_search(entry.skipped_indices(), index))
        AddRequest(reader, requests[index], entry.first_position() + index);
    }
    if (!input.has_slice()) return;
    pb::StepReply::ScatteredSlice& reply = *context_.reply.mutable_scattered_slice();
    if (slice_.next_row < slice_.visited_row_count) reply.set_next_row(slice_.next_row);
    reply.set_item_count(slice_.item_count);
    reply.set_load_bytes(input.slice().max_bytes() - slice_.free_bytes);
  }

  void SendRows() {
    item_inserts_.SendRows();
    item_updates_.SendRows();
    item_expiries_.SendRows();
    user_writes_.SendRows();
    user_deletions_.SendRows();
    exclusions_.SendRows();
    item_relabels_.SendRows();
    filter_writes_.SendRows();
  }

 private:
  // The progress within the current input.
  struct Slice {
    uint64_t next_row = 0;
    double free_bytes = 0;
    uint64_t visited_row_count = 0;
    uint64_t item_count = 0;
  };

  // The columns of one kind of rows. `values` has 8 bytes per row, and the last two form a LabelColumn. All
  // but `ids` may be empty.
  struct Columns {
    WriteBatchReader::Range ids;
    WriteBatchReader::Range vectors = {};
    WriteBatchReader::Range values = {};
    WriteBatchReader::Range tag_ends = {};
    WriteBatchReader::Range tags = {};
  };

  // The order of the sections is that of their effects, and pb::RecordProgress relies on it.
  void AddRequest(WriteBatchReader& reader, WriteBatchReader::RequestFields& fields, uint64_t position) {
    using Request = pb::WriteRequest;
    const Columns items{fields[Request::kItemIdsFieldNumber], fields[Request::kItemVectorsFieldNumber],
                        fields[Request::kExpireTimesFieldNumber], fields[Request::kItemLabelEndsFieldNumber],
                        fields[Request::kItemLabelsFieldNumber]};
    const Columns updates{fields[Request::kUpdatedItemIdsFieldNumber],
                          fields[Request::kUpdatedItemVectorsFieldNumber]};
    const Columns relabels{.ids = fields[Request::kRelabeledItemIdsFieldNumber],
                           .tag_ends = fields[Request::kRelabeledLabelEndsFieldNumber],
                           .tags = fields[Request::kRelabeledLabelsFieldNumber]};
    const Columns expiries{fields[Request::kExpiredItemIdsFieldNumber]};
    const Columns users{fields[Request::kUserIdsFieldNumber], fields[Request::kUserVectorsFieldNumber]};
    const Columns deletions{fields[Request::kDeletedUserIdsFieldNumber]};
    const Columns filters{.ids = fields[Request::kFilteredUserIdsFieldNumber],
                          .tag_ends = fields[Request::kUserFilterEndsFieldNumber],
                          .tags = fields[Request::kUserFiltersFieldNumber]};
    const Columns exclusions{.ids = fields[Request::kExcludedUserIdsFieldNumber],
                             .values = fields[Request::kExcludedItemIdsFieldNumber]};

    const bool has_window = context_.topology.GetPlacement().schema().window_ms() > 0;
    slice_.item_count +=
        AddRows(item_inserts_, loads_.item, reader, items, [&](size_t, std::string_view time) {
          if (!time.empty()) return ItemInsert{position, LoadValue<int64_t>(time)};
          return ItemInsert{position, has_window ? kWindowNotStarted : kNeverExpires};
        });
    const auto get_position = [&](size_t, std::string_view) { return Position{position}; };
    slice_.item_count += AddRows(item_updates_, update_load_, reader, updates, get_position);
    slice_.item_count += AddRows(item_relabels_, loads_.item, reader, relabels, get_position);
    AddRows(item_expiries_, loads_.removal, reader, expiries, get_position);
    AddRows(user_writes_, loads_.user, reader, users, get_position);
    AddRows(user_deletions_, loads_.removal, reader, deletions, get_position);
    AddRows(filter_writes_, loads_.user, reader, filters, get_position);
    AddRows(exclusions_, loads_.exclusion, reader, exclusions, [&](size_t row, std::string_view item_id) {
      return Exclusion{position, row, LoadValue<uint64_t>(item_id)};
    });
  }

  // Adds the rows that belong to the slice, and returns their number. `get_attribute` takes the index and the
  // value of a row.
  size_t AddRows(auto& sender, double row_load, WriteBatchReader& reader, const Columns& columns,
                 auto get_attribute) {
    constexpr size_t kPageBytes = 64 << 10;
    const size_t vector_bytes = columns.vectors.size == 0 ? 0 : context_.space.dimension * sizeof(float);
    const size_t value_bytes = columns.values.size == 0 ? 0 : sizeof(uint64_t);
    const size_t row_count = columns.ids.size / sizeof(uint64_t);
    const uint64_t section_start =
        std::exchange(slice_.visited_row_count, slice_.visited_row_count + row_count);
    const uint64_t first_added_row = slice_.next_row;
    while (slice_.next_row < slice_.visited_row_count && slice_.free_bytes > 0) {
      const size_t first_row = slice_.next_row - section_start;
      const size_t page_row_count =
          std::min(row_count - first_row, kPageBytes / (sizeof(uint64_t) + vector_bytes));
      const auto read_page = [&](WriteBatchReader::Range column, size_t row_bytes) {
        return reader.ReadRange({column.offset + first_row * row_bytes, page_row_count * row_bytes});
      };
      const std::string ids = read_page(columns.ids, sizeof(uint64_t));
      const std::string vectors = read_page(columns.vectors, vector_bytes);
      const std::string values = read_page(columns.values, value_bytes);
      TagReader tags(reader, columns.tag_ends, columns.tags, first_row, page_row_count);
      for (size_t row = 0; row < page_row_count && slice_.free_bytes > 0; ++row) {
        const auto id = LoadValue<uint64_t>(ids, row);
        auto& rows = sender.GetRows(id);
        rows.AddRow(id, {},
                    get_attribute(first_row + row, std::string_view(values).substr(row * value_bytes)));
        AppendArray(rows.vectors, std::string_view(vectors).substr(row * vector_bytes, vector_bytes));
        const index::TagView tag = tags.ReadNextTag();
        rows.SetLastTag(tag);
        ++slice_.next_row;
        slice_.free_bytes -= row_load + tag.GetBytes().size();
      }
    }
    return slice_.next_row - first_added_row;
  }

  StepContext& context_;
  const RowLoads loads_ = EstimateRowLoads(context_.space, context_.topology);
  double update_load_ = 0;
  Slice slice_;
  PrimarySender<ItemInserts> item_inserts_{context_};
  PrimarySender<ItemUpdates> item_updates_{context_};
  PrimarySender<ItemRelabels> item_relabels_{context_};
  PrimarySender<ItemExpiries> item_expiries_{context_};
  PrimarySender<UserWrites> user_writes_{context_};
  PrimarySender<UserDeletions> user_deletions_{context_};
  PrimarySender<FilterWrites> filter_writes_{context_};
  PrimarySender<Exclusions> exclusions_{context_};
};

}  // namespace

void ScatterWrites(StepContext& context, const pb::StepRequest::Scatter& request,
                   std::span<WriteBatchParts> write_batches) {
  std::atomic<size_t> next_input = 0;
  context.runner.RunTasks(std::min(write_batches.size(), context.runner.GetThreadCount()), [&](size_t) {
    RequestScatterer scatterer(context);
    for (size_t input = 0; (input = next_input++) < write_batches.size();) {
      WriteBatchReader reader(std::exchange(write_batches[input], {}));
      scatterer.AddInput(request.inputs(static_cast<int>(input)), reader);
    }
    scatterer.SendRows();
  });
}

}  // namespace snapknn::engine
