#include "engine/rows/row_batch.h"

#include "base/error.h"

namespace snapknn::engine {
namespace {

struct BatchHeader {
  BatchTarget target;
  uint8_t kind;
  DeliveryCounter counter;
  uint16_t destination_count;
  std::array<uint32_t, 3> column_sizes;
};
static_assert(std::has_unique_object_representations_v<BatchHeader> && sizeof(BatchHeader) % 8 == 0);

// This destination count marks a broadcast.
constexpr uint16_t kAllNodes = UINT16_MAX;

size_t PadSize(size_t size) { return (size + 7) / 8 * 8; }

}  // namespace

RawBatch RawBatch::SliceRows(size_t first_row, size_t row_count) const {
  RawBatch slice = *this;
  for (std::string_view& column : slice.columns) {
    const size_t row_bytes = column.size() / GetRowCount();
    column = column.substr(first_row * row_bytes, row_count * row_bytes);
  }
  return slice;
}

void RawBatch::AppendTo(std::string& message) const {
  BatchHeader header{target, kind, counter,
                     is_broadcast ? kAllNodes : static_cast<uint16_t>(destinations.size())};
  std::ranges::transform(columns, header.column_sizes.begin(), &std::string_view::size);
  const std::array parts{ViewBytes(destinations), columns[0], columns[1], columns[2]};
  size_t size = message.size() + sizeof(header);
  for (const std::string_view part : parts) size += PadSize(part.size());
  message.reserve(size);
  AppendValue(message, header);
  for (const std::string_view part : parts) {
    message.append(part);
    message.resize(PadSize(message.size()));
  }
}

RawBatch RawBatch::ParseBatch(std::string_view& message) {
  const auto take_bytes = [&](size_t size) {
    if (PadSize(size) > message.size())
      throw Error(ErrorCode::kInvalid, "a row batch needs {} bytes, but {} remain", size, message.size());
    return std::exchange(message, message.substr(PadSize(size))).substr(0, size);
  };
  const auto header = LoadValue<BatchHeader>(take_bytes(sizeof(BatchHeader)));
  if (header.kind >= kBatchKindCount)
    throw Error(ErrorCode::kInvalid, "batch kind {} is unknown", header.kind);
  RawBatch batch{header.kind, header.counter, header.target};
  batch.is_broadcast = header.destination_count == kAllNodes;
  if (!batch.is_broadcast)
    batch.destinations = ViewArray<rpc::NodeId>(take_bytes(header.destination_count * sizeof(rpc::NodeId)));
  for (size_t index = 0; index < batch.columns.size(); ++index)
    batch.columns[index] = take_bytes(header.column_sizes[index]);
  return batch;
}

}  // namespace snapknn::engine
