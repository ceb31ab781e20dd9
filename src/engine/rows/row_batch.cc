#include "engine/rows/row_batch.h"

#include <absl/container/flat_hash_map.h>

#include "base/error.h"

namespace snapknn::engine {
namespace {

struct BatchHeader {
  BatchTarget target;
  uint8_t kind;
  DeliveryCounter counter;
  uint16_t destination_count;
  std::array<uint32_t, 3> column_sizes;
  uint64_t tag_bytes;
};
static_assert(std::has_unique_object_representations_v<BatchHeader> && sizeof(BatchHeader) % 8 == 0);

// This destination count marks a broadcast.
constexpr uint16_t kAllNodes = UINT16_MAX;
constexpr uint32_t kRepeatedTag = 1U << 31;

size_t PadSize(size_t size) { return (size + 7) / 8 * 8; }

}  // namespace

RawBatch RawBatch::SliceRows(size_t first_row, size_t row_count) const {
  SNAPKNN_CHECK(tags.empty());
  RawBatch slice = *this;
  for (std::string_view& column : slice.columns) {
    const size_t row_bytes = column.size() / GetRowCount();
    column = column.substr(first_row * row_bytes, row_count * row_bytes);
  }
  return slice;
}

void RawBatch::AttachTags(std::span<const index::Tag> row_tags,
                          absl::FunctionRef<void(const RawBatch&)> send) const {
  constexpr size_t kMaxPartBytes = 1 << 20;
  if (row_tags.empty()) return send(*this);
  const size_t row_bytes = GetColumnBytes() / GetRowCount();
  for (size_t first = 0, count = 0; first < GetRowCount(); first += count) {
    absl::flat_hash_map<index::TagView, uint32_t> first_rows;
    std::string encoded;
    for (count = 0; first + count < GetRowCount() && count * row_bytes + encoded.size() < kMaxPartBytes;
         ++count) {
      const index::TagView tag = index::GetRowTag(row_tags, first + count);
      const auto [entry, is_new] = first_rows.try_emplace(tag, count);
      AppendValue<uint32_t>(encoded,
                            is_new ? tag.GetBytes().size() : kRepeatedTag + (count - 1 - entry->second));
      if (is_new) encoded += tag.GetBytes();
    }
    RawBatch part = SliceRows(first, count);
    part.tags = encoded;
    send(part);
  }
}

std::shared_ptr<const std::vector<index::Tag>> RawBatch::DecodeTags() const {
  if (tags.empty()) return nullptr;
  std::vector<index::Tag> row_tags;
  row_tags.reserve(GetRowCount());
  for (std::string_view rest = tags; row_tags.size() < GetRowCount();) {
    CountIterationAndYield();
    const uint32_t code = rest.size() < sizeof(code) ? UINT32_MAX : LoadValue<uint32_t>(rest);
    if (code >= kRepeatedTag ? code - kRepeatedTag >= row_tags.size() : code > rest.size() - sizeof(code))
      throw Error(ErrorCode::kInvalid, "the tag of row {} of a batch is malformed", row_tags.size());
    rest.remove_prefix(sizeof(code));
    row_tags.push_back(code >= kRepeatedTag ? row_tags.rbegin()[code - kRepeatedTag]
                                            : index::Tag(rest.substr(0, code)));
    if (code < kRepeatedTag) rest.remove_prefix(code);
  }
  return std::make_shared<const std::vector<index::Tag>>(std::move(row_tags));
}

void RawBatch::AppendTo(std::string& message) const {
  BatchHeader header{target, kind, counter,
                     is_broadcast ? kAllNodes : static_cast<uint16_t>(destinations.size())};
  std::ranges::transform(columns, header.column_sizes.begin(), &std::string_view::size);
  header.tag_bytes = tags.size();
  const std::array parts{ViewBytes(destinations), columns[0], columns[1], columns[2], tags};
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
    if (size > message.size() || PadSize(size) > message.size())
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
  batch.tags = take_bytes(header.tag_bytes);
  return batch;
}

}  // namespace snapknn::engine
