// A segment is an immutable file of separately checksummed sections. docs/formats.md gives the layout.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/metadata.pb.h"

namespace snapknn::storage {

struct SegmentId {
  uint64_t gc_generation = 0;
  uint64_t nonce = 0;

  static SegmentId FromMessage(const pb::SegmentId& id) { return {id.gc_generation(), id.nonce()}; }
  static std::optional<SegmentId> FromFileName(std::string_view name);
  pb::SegmentId ToMessage() const;
  std::string GetFileName() const;

  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;
};

struct Section {
  uint64_t key = 0;
  std::string contents;
};

struct SectionExtent {
  uint64_t key;
  uint64_t offset;
  uint64_t size;
  uint64_t checksum;
};

struct SegmentHeader {
  SegmentId id;
  std::vector<SectionExtent> extents;
};

constexpr size_t kSegmentPrefixBytes = 32;

std::string EncodeSegment(SegmentId id, std::span<const Section> sections);

// The functions below throw Error(kStorage) for truncated or corrupt input.

// Returns the size of the header, given the file's first kSegmentPrefixBytes or more.
size_t GetSegmentHeaderBytes(std::string_view prefix);
// `bytes` holds at least the header.
SegmentHeader ParseSegmentHeader(std::string_view bytes);
void VerifySection(const SectionExtent& extent, std::string_view contents);
// Checks a whole file.
SegmentHeader VerifySegment(std::string_view bytes);
// Checks a whole file and returns its sections.
std::vector<Section> DecodeSegment(std::string_view bytes);

}  // namespace snapknn::storage
