#include "storage/segment_format.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::storage {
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
  for (const Section& section : sections)
    VisitChunks(section.contents, [&](std::string_view chunk) { bytes += chunk; });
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
  if (contents.size() != extent.size || ComputeChecksum(contents) != extent.checksum) {
    throw Error(ErrorCode::kStorage, "section {} of the segment fails its checksum", extent.key);
  }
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

}  // namespace snapknn::storage
