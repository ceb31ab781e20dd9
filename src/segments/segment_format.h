// A segment is an immutable file of separately checksummed sections. docs/internals/formats.md gives the
// layout.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/metadata.pb.h"

struct XXH3_state_s;

namespace snapknn::segments {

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
// The same, but frees each section while it copies it.
std::string MoveIntoSegment(SegmentId id, std::vector<Section> sections);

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

// Checks a file that arrives in consecutive parts of any size.
class SegmentVerifier {
 public:
  explicit SegmentVerifier(SegmentId expected_id);

  // Returns the suffix of `part` that follows the header.
  std::string_view AddPart(std::string_view part);
  bool IsComplete() const { return header_ && extent_index_ == header_->extents.size(); }
  void RequireCompleteFile() const;

 private:
  // Removes the bytes of the header from `part`.
  void ReadHeader(std::string_view& part);

  SegmentId expected_id_;
  std::string header_bytes_;
  std::optional<SegmentHeader> header_;
  size_t extent_index_ = 0;
  uint64_t hashed_bytes_ = 0;  // Of that extent.
  std::shared_ptr<XXH3_state_s> hash_state_;
};

}  // namespace snapknn::segments
