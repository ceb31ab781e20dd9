#include "engine/images/image_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <link.h>
#include <xxhash.h>

#include <bit>

#include "engine/images/image_directory.h"
#include "index/image_bytes.h"
#include "kernel/filter.h"

namespace snapknn::engine {
namespace {

// Returns the notes of the executable, which include the linker's hash of its contents.
std::string ReadBuildNotes() {
  std::string notes;
  const auto read_notes = [](dl_phdr_info* object, size_t, void* output) {
    for (const ElfW(Phdr) & header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (header.p_type != PT_NOTE) continue;
      static_cast<std::string*>(output)->append(
          std::bit_cast<const char*>(object->dlpi_addr + header.p_vaddr), header.p_memsz);
    }
    return 1;  // The executable is the first object.
  };
  dl_iterate_phdr(read_notes, &notes);
  return notes;
}

void TransferShardMap(auto& stream, auto& values, const auto& transfer_value) {
  std::vector<uint32_t> shards;
  for (const auto& [shard, value] : values) shards.push_back(shard);
  stream.TransferVector(shards);
  for (const uint32_t shard : shards) transfer_value(values[shard]);
}

void TransferDescriptor(auto& stream, ImageDescriptor& descriptor) {
  auto& [plan, region, is_own, owner, partitions, base] = descriptor;
  stream.TransferValues(plan, region, is_own, owner, base.sequence, base.first_frame, base.row_count);
  TransferShardMap(stream, partitions, [&](auto& partition) {
    stream.TransferValues(partition.first_frame, partition.is_complete);
  });
  stream.TransferVector(base.sections);
  TransferShardMap(stream, base.digests, [&](RowDigest& digest) { stream.TransferValues(digest); });
}

}  // namespace

uint64_t ComputeImageChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t ComputeImageFingerprint(Space space, const IndexTuning& tuning) {
  const std::string settings =
      fmt::format("{} {} {} {}", kernel::GetDefaultFilterKernel().name, space.dimension,
                  GetMetricName(space.metric), tuning.category_prefix);
  return ComputeImageChecksum(settings + ReadBuildNotes(), 0);
}

std::optional<ImageFileName> ImageFileName::Parse(const std::string& name) {
  ImageFileName parsed{.is_base = name.ends_with(".base")};
  const std::vector<std::string> parts = absl::StrSplit(name, absl::ByAnyChar("-."));
  const bool is_valid = parts.size() == 4 && absl::SimpleHexAtoi(parts[1], &parsed.image_id) &&
                        absl::SimpleHexAtoi(parts[2], &parsed.sequence) && parsed.Format() == name;
  return is_valid ? std::optional(parsed) : std::nullopt;
}

std::string ImageFileName::Format() const {
  return fmt::format("{}{:016x}-{:08x}.{}", ImageDirectory::kFilePrefix, image_id, sequence,
                     is_base ? "base" : "log");
}

uint64_t FrameHeader::ComputeChecksum(uint64_t seed) const {
  return ComputeImageChecksum(ViewBytes(std::span(this, 1)).substr(sizeof(checksum)), seed);
}

uint64_t ImageBase::AddSection(std::string_view bytes, uint64_t checksum_seed) {
  sections.push_back({GetBytes(), bytes.size(), ComputeImageChecksum(bytes, checksum_seed)});
  return sections.back().offset;
}

ImageDescriptor ImageDescriptor::Parse(std::string_view bytes) {
  ImageDescriptor descriptor;
  index::ImageInput input(bytes);
  TransferDescriptor(input, descriptor);
  return descriptor;
}

std::string ImageDescriptor::Serialize() const {
  ImageDescriptor descriptor = *this;
  index::ImageOutput output;
  TransferDescriptor(output, descriptor);
  // The batches of later frames are read in place.
  output.GetBytes().resize((output.GetBytes().size() + 7) / 8 * 8);
  return std::move(output.GetBytes());
}

}  // namespace snapknn::engine
