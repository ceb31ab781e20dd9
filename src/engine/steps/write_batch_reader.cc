#include "engine/steps/write_batch_reader.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "base/error.h"

namespace snapknn::engine {
namespace {

namespace io = google::protobuf::io;
using google::protobuf::internal::WireFormatLite;

class BatchStream : public io::CopyingInputStream {
 public:
  explicit BatchStream(WriteBatchReader& reader) : reader_(reader) {}

  int Read(void* buffer, int size) override {
    const std::string bytes = reader_.ReadRange({offset_, static_cast<size_t>(size)});
    return Skip(static_cast<int>(bytes.copy(static_cast<char*>(buffer), size)));
  }
  int Skip(int count) override {
    offset_ += count;
    return count;
  }

 private:
  WriteBatchReader& reader_;
  size_t offset_ = 0;
};

// Reads the length of a field, and returns the range of its contents.
WriteBatchReader::Range ReadLength(io::CodedInputStream& input) {
  uint32_t size = 0;
  SNAPKNN_CHECK(input.ReadVarint32(&size));
  return {static_cast<size_t>(input.CurrentPosition()), size};
}

}  // namespace

WriteBatchReader::WriteBatchReader(WriteBatchParts parts) : parts_(std::move(parts)) {
  for (size_t offset = 0; const Buffer& part : parts_) end_offsets_.push_back(offset += part.GetSize());
}

// A node has serialized the batch, and its checksum is verified.
std::vector<WriteBatchReader::RequestFields> WriteBatchReader::ListRequests() {
  BatchStream stream(*this);
  io::CopyingInputStreamAdaptor adaptor(&stream);
  io::CodedInputStream input(&adaptor);
  std::vector<RequestFields> requests;
  while (input.ReadTag() != 0) {
    RequestFields& fields = requests.emplace_back();
    const io::CodedInputStream::Limit limit = input.PushLimit(static_cast<int>(ReadLength(input).size));
    while (const uint32_t tag = input.ReadTag()) {
      if (WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
        const Range range = fields[WireFormatLite::GetTagFieldNumber(tag)] = ReadLength(input);
        SNAPKNN_CHECK(input.Skip(static_cast<int>(range.size)));
      } else {
        SNAPKNN_CHECK(WireFormatLite::SkipField(&input, tag));
      }
    }
    input.PopLimit(limit);
  }
  return requests;
}

std::string WriteBatchReader::ReadRange(Range range) {
  constexpr size_t kMaxCachedPartCount = 5;
  std::string bytes;
  bytes.reserve(range.size);
  size_t index = std::ranges::upper_bound(end_offsets_, range.offset) - end_offsets_.begin();
  for (; index < parts_.size() && bytes.size() < range.size; ++index) {
    auto part = std::ranges::find(cached_parts_, index, &std::pair<size_t, SharedBytes>::first);
    if (part == cached_parts_.end()) {
      if (cached_parts_.size() == kMaxCachedPartCount) cached_parts_.pop_back();
      part = cached_parts_.emplace(cached_parts_.begin(), index, parts_[index].ReadBytes());
    }
    const size_t part_offset = end_offsets_[index] - parts_[index].GetSize();
    bytes.append(*part->second, range.offset + bytes.size() - part_offset, range.size - bytes.size());
  }
  return bytes;
}

}  // namespace snapknn::engine
