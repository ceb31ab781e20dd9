#include "segments/segment_format.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/large_strings.h"
#include "base/scheduling.h"

namespace snapknn::segments {
namespace {

constexpr uint64_t kMagic = 0x67736e6e6b706e73;  // "snpknnsg"
constexpr uint32_t kFormatVersion = 2;

struct Prefix {
  uint64_t magic;
  uint32_t format_version;
  uint32_t section_count;
  SegmentId id;
};
static_assert(sizeof(Prefix) == kSegmentPrefixBytes);

constexpr size_t kBytesBetweenYields = 256 << 10;

// A large segment takes milliseconds to hash or copy, for which the thread must not keep an event loop
// waiting.
template <typename Visitor>
void VisitChunks(std::string_view bytes, Visitor visit) {
  for (size_t offset = 0; offset < bytes.size(); offset += kBytesBetweenYields) {
    YieldIfDue();
    visit(bytes.substr(offset, kBytesBetweenYields));
  }
}

uint64_t ComputeChecksum(std::string_view bytes) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  SNAPKNN_CHECK(XXH3_64bits_reset(state.get()) == XXH_OK);
  VisitChunks(bytes,
              [&](std::string_view chunk) { XXH3_64bits_update(state.get(), chunk.data(), chunk.size()); });
  return XXH3_64bits_digest(state.get());
}

size_t ComputeHeaderBytes(size_t section_count) {
  return sizeof(Prefix) + section_count * sizeof(SectionExtent) + sizeof(uint64_t);
}

void RequireChecksum(const SectionExtent& extent, bool is_correct) {
  if (!is_correct)
    throw Error(ErrorCode::kStorage, "section {} of the segment fails its checksum", extent.key);
}

}  // namespace

std::optional<SegmentId> SegmentId::FromFileName(std::string_view name) {
  SegmentId id;
  const bool is_parsed = name.size() > 33 && absl::SimpleHexAtoi({name.data(), 16}, &id.gc_generation) &&
                         absl::SimpleHexAtoi({name.data() + 17, 16}, &id.nonce);
  if (!is_parsed || id.GetFileName() != name) return std::nullopt;
  return id;
}

pb::SegmentId SegmentId::ToMessage() const {
  pb::SegmentId id;
  id.set_gc_generation(gc_generation);
  id.set_nonce(nonce);
  return id;
}

std::string SegmentId::GetFileName() const {
  return fmt::format("{:016x}-{:016x}.segment", gc_generation, nonce);
}

std::string EncodeSegment(SegmentId id, std::span<const Section> sections) {
  return MoveIntoSegment(id, {sections.begin(), sections.end()});
}

std::string MoveIntoSegment(SegmentId id, std::vector<Section> sections) {
  std::string bytes;
  AppendValue(bytes, Prefix{kMagic, kFormatVersion, static_cast<uint32_t>(sections.size()), id});
  uint64_t offset = ComputeHeaderBytes(sections.size());
  for (const Section& section : sections) {
    AppendValue(bytes, SectionExtent{section.key, offset, section.contents.size(),
                                     ComputeChecksum(section.contents)});
    offset += section.contents.size();
  }
  AppendValue(bytes, ComputeChecksum(bytes));
  bytes.reserve(offset);
  for (Section& section : sections) MoveBytes(std::move(section.contents), bytes);
  return bytes;
}

size_t GetSegmentHeaderBytes(std::string_view prefix_bytes) {
  constexpr uint32_t kMaxSectionCount = 1 << 20;
  if (prefix_bytes.size() < sizeof(Prefix)) throw Error(ErrorCode::kStorage, "the segment is truncated");
  const auto prefix = LoadValue<Prefix>(prefix_bytes);
  if (prefix.magic != kMagic || prefix.section_count > kMaxSectionCount) {
    throw Error(ErrorCode::kStorage, "the segment header is corrupt");
  }
  if (prefix.format_version == 0 || prefix.format_version > kFormatVersion) {
    throw Error(ErrorCode::kStorage,
                "the segment has format version {}, but this release reads versions 1 to {}",
                prefix.format_version, kFormatVersion);
  }
  return ComputeHeaderBytes(prefix.section_count);
}

SegmentHeader ParseSegmentHeader(std::string_view bytes) {
  const size_t checksum_offset = GetSegmentHeaderBytes(bytes) - sizeof(uint64_t);
  if (bytes.size() < checksum_offset + sizeof(uint64_t) ||
      LoadValue<uint64_t>(bytes.substr(checksum_offset)) !=
          ComputeChecksum(bytes.substr(0, checksum_offset))) {
    throw Error(ErrorCode::kStorage, "the segment header fails its checksum");
  }
  return {LoadValue<Prefix>(bytes).id,
          CopyArray<SectionExtent>(bytes.substr(sizeof(Prefix), checksum_offset - sizeof(Prefix)))};
}

void VerifySection(const SectionExtent& extent, std::string_view contents) {
  RequireChecksum(extent, contents.size() == extent.size && ComputeChecksum(contents) == extent.checksum);
}

SegmentHeader VerifySegment(std::string_view bytes) {
  SegmentHeader header = ParseSegmentHeader(bytes);
  for (const SectionExtent& extent : header.extents) {
    VerifySection(extent, bytes.substr(std::min<uint64_t>(extent.offset, bytes.size()), extent.size));
  }
  return header;
}

std::vector<Section> DecodeSegment(std::string_view bytes) {
  std::vector<Section> sections;
  for (const SectionExtent& extent : VerifySegment(bytes).extents)
    sections.push_back({extent.key, std::string(bytes.substr(extent.offset, extent.size))});
  return sections;
}

SegmentVerifier::SegmentVerifier(SegmentId expected_id)
    : expected_id_(expected_id), hash_state_(XXH3_createState(), XXH3_freeState) {
  SNAPKNN_CHECK(XXH3_64bits_reset(hash_state_.get()) == XXH_OK);
}

void SegmentVerifier::ReadHeader(std::string_view& part) {
  const auto fill_header = [&](size_t size) {
    const std::string_view bytes = part.substr(0, size - std::min(size, header_bytes_.size()));
    header_bytes_ += bytes;
    part.remove_prefix(bytes.size());
    return header_bytes_.size() >= size;
  };
  if (!fill_header(kSegmentPrefixBytes) || !fill_header(GetSegmentHeaderBytes(header_bytes_))) return;
  header_ = ParseSegmentHeader(header_bytes_);
  if (header_->id != expected_id_)
    throw Error(ErrorCode::kStorage, "the file holds segment {}", header_->id.GetFileName());
}

// The sections follow the header without gaps, in the order of their extents.
std::string_view SegmentVerifier::AddPart(std::string_view part) {
  if (!header_) ReadHeader(part);
  for (std::string_view rest = part; header_ && !IsComplete(); ++extent_index_) {
    const SectionExtent& extent = header_->extents[extent_index_];
    const std::string_view bytes = rest.substr(0, extent.size - hashed_bytes_);
    rest.remove_prefix(bytes.size());
    VisitChunks(bytes, [&](std::string_view chunk) {
      XXH3_64bits_update(hash_state_.get(), chunk.data(), chunk.size());
    });
    hashed_bytes_ += bytes.size();
    if (hashed_bytes_ < extent.size) break;
    RequireChecksum(extent, XXH3_64bits_digest(hash_state_.get()) == extent.checksum);
    XXH3_64bits_reset(hash_state_.get());
    hashed_bytes_ = 0;
  }
  return part;
}

void SegmentVerifier::RequireCompleteFile() const {
  if (!IsComplete()) throw Error(ErrorCode::kStorage, "the segment is truncated");
}

}  // namespace snapknn::segments
