// The files of an image: a base with the sections of index::IndexImageWriter, and logs of frames. Only the
// build that wrote them reads them. docs/internals/index-images.md describes the format.
#pragma once

#include <map>
#include <optional>

#include "base/index_tuning.h"
#include "base/runtime.h"
#include "base/space.h"
#include "engine/rows/row_digest.h"

namespace snapknn::engine {

// Returns a hash of all that the contents of an image depend on, apart from its rows: the build, the kernel,
// the space and the categories. It seeds every checksum, so a foreign image fails them.
uint64_t ComputeImageFingerprint(Space space, const IndexTuning& tuning);
uint64_t ComputeImageChecksum(std::string_view bytes, uint64_t seed);

struct ImageFileName {
  // Returns nothing for a name that Format cannot return.
  static std::optional<ImageFileName> Parse(const std::string& name);
  std::string Format() const;

  uint64_t image_id;
  uint32_t sequence;  // A base has that of the first log that follows it.
  bool is_base;
};

struct LoggedRound {
  static LoggedRound FromMessage(const pb::RoundId& id) { return {id.number(), id.epoch()}; }
  friend bool operator==(LoggedRound, LoggedRound) = default;

  uint64_t number = 0;
  uint64_t epoch = 0;
};

// A frame's payload is an ImageDescriptor, or else row batches.
struct FrameHeader {
  enum Flag : uint32_t {
    kDescriptor = 1,
    kPage = 2,  // The frame is between two rounds. Its digests follow its rows.
    // The other frames belong to `open_round`. The first one starts with the digests before that round.
    kRoundStart = 4,
    kRoundEnd = 8,
    kPublishes = 16,
    kOutdatesUsers = 32,  // From this frame on, the files may have data of deleted users.
  };

  bool HasFlag(Flag flag) const { return (flags & flag) != 0; }
  // Covers the other fields.
  uint64_t ComputeChecksum(uint64_t seed) const;

  uint64_t checksum = 0;
  uint64_t payload_checksum = 0;
  uint64_t payload_bytes = 0;
  uint64_t number = 0;  // The frames of an image are numbered consecutively, over all of its logs.
  LoggedRound committed_round;
  LoggedRound open_round;
  int64_t unix_time_ms = 0;
  uint32_t flags = 0;
  uint32_t cost = 0;  // The replay takes about as long as indexing this many rows.
};
static_assert(std::has_unique_object_representations_v<FrameHeader> && sizeof(FrameHeader) % 8 == 0);

struct ImageBase {
  struct Section {
    uint64_t offset;
    uint64_t size;
    uint64_t checksum;
  };

  uint64_t GetBytes() const { return sections.empty() ? 0 : sections.back().offset + sections.back().size; }
  // Returns the offset of the new section.
  uint64_t AddSection(std::string_view bytes, uint64_t checksum_seed);

  uint32_t sequence = 0;
  uint64_t first_frame = 1;  // The base contains the changes of all earlier frames.
  uint64_t row_count = 0;
  std::vector<Section> sections;          // There are none before the first merge.
  std::map<uint32_t, RowDigest> digests;  // By shard.
};

// The newest descriptor in the logs is the valid one.
struct ImageDescriptor {
  struct Partition {
    uint64_t first_frame = 0;  // The shard's rows in earlier frames, or in a base of those, are obsolete.
    bool is_complete = false;
  };

  // Throws Error(kStorage).
  static ImageDescriptor Parse(std::string_view bytes);
  std::string Serialize() const;

  uint64_t plan = 0;
  uint32_t region = 0;
  // An own image has partitions that the node owns. A standby image has some that `owner` had when they were
  // added.
  bool is_own = false;
  uint32_t owner = 0;
  std::map<uint32_t, Partition> partitions;  // By shard.
  ImageBase base;
};

}  // namespace snapknn::engine
