#include "metadata/etcd_files/wal_file.h"

#include <google/protobuf/io/coded_stream.h>

#include <boost/crc.hpp>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::metadata {
namespace {

using etcd::WalRecord;

// A frame is a little-endian uint64 header, the record, and padding to a multiple of 8 bytes. The header's
// low 56 bits are the record's size. Its high byte is 0, or 0x80 plus the size of the padding.
constexpr size_t kHeaderBytes = sizeof(uint64_t);
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
// A disk writes this many bytes atomically.
constexpr size_t kSectorBytes = 512;

uint64_t GetPadding(uint64_t record_size) { return -record_size % kHeaderBytes; }

uint64_t EncodeHeader(uint64_t record_size) {
  const uint64_t padding = GetPadding(record_size);
  return record_size | (padding == 0 ? 0 : (kPaddingFlag | padding) << kPaddingShift);
}

struct WalFrame {
  uint64_t record_size;     // According to the header.
  std::string_view record;  // Shorter than record_size if the file ends within it.
  size_t end_offset;
};

// Returns nothing if there is no well-formed header at `offset`.
std::optional<WalFrame> FindFrame(std::string_view contents, size_t offset) {
  if (offset + kHeaderBytes > contents.size()) return std::nullopt;
  const auto header = LoadValue<uint64_t>(contents.substr(offset, kHeaderBytes));
  const uint64_t size = header & ((uint64_t{1} << kPaddingShift) - 1);
  if (size == 0 || header != EncodeHeader(size)) return std::nullopt;
  return WalFrame{size, contents.substr(offset + kHeaderBytes, size),
                  offset + kHeaderBytes + size + GetPadding(size)};
}

bool ParseRecord(const WalFrame& frame, WalRecord& record) {
  return frame.record.size() == frame.record_size &&
         record.ParseFromArray(frame.record.data(), static_cast<int>(frame.record.size()));
}

bool IsAllZeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string_view::npos; }

// Returns the bytes from `offset` up to the first sector whose write is missing. etcd appends to zeros.
std::string_view GetWrittenBytes(std::string_view contents, size_t offset) {
  size_t end = offset;
  while (end < contents.size()) {
    const std::string_view sector = contents.substr(end, kSectorBytes - end % kSectorBytes);
    if (IsAllZeros(sector)) break;
    end += sector.size();
  }
  return contents.substr(offset, end - offset);
}

// Returns the size that a record states itself, unless `prefix` is too short. A record starts with six
// varints: the tags and the values of its type, its checksum and the size of its data.
std::optional<uint64_t> FindStatedSize(std::string_view prefix) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const uint8_t*>(prefix.data()),
                                                static_cast<int>(prefix.size()));
  uint64_t value = 0;
  for (int index = 0; index < 6; ++index) {
    if (!stream.ReadVarint64(&value)) return std::nullopt;
  }
  return stream.CurrentPosition() + value;
}

// etcd writes entries, then a hard state, and syncs before it writes more. So a record after a hard state
// proves that the entries before that hard state were synced.
bool HasSyncAfter(std::string_view contents, size_t offset) {
  WalRecord record;
  while (const std::optional<WalFrame> frame = FindFrame(contents, offset)) {
    if (record.type() == WalRecord::HARD_STATE) return true;
    if (!ParseRecord(*frame, record)) break;
    offset = frame->end_offset;
  }
  return false;
}

// Returns whether the invalid frame at `offset` merely lacks whole sectors, as after an interrupted write.
bool IsInterruptedWrite(std::string_view contents, size_t offset) {
  const std::string_view written = GetWrittenBytes(contents, offset);
  if (written.size() < kHeaderBytes) return true;
  const std::optional<WalFrame> frame = FindFrame(contents, offset);
  const std::string_view prefix = written.substr(kHeaderBytes);
  return frame && prefix.size() < frame->record_size &&
         FindStatedSize(prefix).value_or(frame->record_size) == frame->record_size &&
         !HasSyncAfter(contents, frame->end_offset);
}

}  // namespace

uint32_t ExtendChecksum(uint32_t checksum, std::string_view bytes) {
  boost::crc_optimal<32, 0x1EDC6F41, UINT32_MAX, UINT32_MAX, true, true> crc32c(
      __builtin_bitreverse32(~checksum));
  crc32c.process_bytes(bytes.data(), bytes.size());
  return crc32c.checksum();
}

void WalDecoder::DecodeFile(std::string_view contents, bool is_last_file,
                            const std::function<void(const WalRecord&)>& visit) {
  size_t offset = 0;
  WalRecord record;
  while (const std::optional<WalFrame> frame = FindFrame(contents, offset)) {
    if (!ParseRecord(*frame, record)) break;
    // The first record of the oldest file continues the checksum of the files that etcd has purged.
    checksum_ = ExtendChecksum(checksum_.value_or(record.checksum()), record.data());
    if (checksum_ != record.checksum()) break;
    visit(record);
    offset = std::min(frame->end_offset, contents.size());
  }
  if (is_last_file ? !IsInterruptedWrite(contents, offset) : !IsAllZeros(contents.substr(offset))) {
    throw Error(ErrorCode::kInvalid, "the WAL has a damaged record at offset {}", offset);
  }
}

void WalEncoder::AppendRecord(WalRecord::Type type, std::string data) {
  checksum_ = ExtendChecksum(checksum_, data);
  WalRecord record;
  record.set_type(type);
  record.set_checksum(checksum_);
  record.set_data(std::move(data));
  const uint64_t size = record.ByteSizeLong();
  AppendValue(contents_, EncodeHeader(size));
  record.AppendToString(&contents_);
  contents_.append(GetPadding(size), '\0');
}

}  // namespace snapknn::metadata
