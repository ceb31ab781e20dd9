#include "engine/vector_eraser.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/pending_segment.h"
#include "engine/user_edit.h"

namespace snapknn::engine {
namespace {

// Adds `field`, which is a part of the section's `contents`, unless it is erased already.
void AddRange(pb::ErasableSection& section, std::string_view contents, std::string_view field) {
  if (field.find_first_not_of('\0') == std::string_view::npos) return;
  section.add_offsets(field.data() - contents.data());
  section.add_sizes(field.size());
}

}  // namespace

VectorEraser::VectorEraser(Runtime& runtime, rpc::Rpc& rpc, storage::SegmentClient& segments,
                           uint32_t dimension)
    : runtime_(runtime), segments_(segments), dimension_(dimension) {
  rpc.Serve<pb::FindErasableRequest>(rpc::Method::kFindErasableVectors,
                                     std::bind_front(&VectorEraser::FindErasableVectors, this));
  rpc.Serve<pb::EraseVectorsRequest>(rpc::Method::kEraseVectors,
                                     std::bind_front(&VectorEraser::EraseVectors, this));
}

// A vector that was stored in some round is erasable if its user was deleted before the next readable round,
// or in it.
Task<pb::ErasableVectors> VectorEraser::FindErasableVectors(pb::FindErasableRequest request) {
  const uint64_t section_key = GetUserSection(request.shard());
  pb::ErasableVectors vectors;
  // The links are read newest first, so this maps each user to its next deletion.
  absl::flat_hash_map<uint64_t, uint64_t> deletion_rounds;
  for (auto link = request.entries().rbegin(); link != request.entries().rend(); ++link) {
    const std::string edits =
        co_await segments_.ReadSegment(link->location(), section_key, {}, storage::Priority::kBackground);
    const auto next_readable = std::ranges::lower_bound(request.readable_rounds(), link->round());
    const uint64_t readable_round =
        next_readable == request.readable_rounds().end() ? UINT64_MAX : *next_readable;
    pb::ErasableSection& section = *vectors.add_sections();
    section.set_key(section_key);
    co_await RunJob(runtime_, Pool::kStorage, [&] {
      for (const char* input = edits.data(); input < edits.data() + edits.size();) {
        const UserEdit edit = UserEdit::DecodeEdit(input, dimension_);
        if (edit.state == UserState::kAbsent) deletion_rounds[edit.user_id] = link->round();
        const auto deletion = deletion_rounds.find(edit.user_id);
        if (deletion == deletion_rounds.end() || deletion->second > readable_round) continue;
        AddRange(section, edits, edit.vector);
        // The scores of a list determine the vector. Zeros break the list's order, so no readable snapshot
        // may contain any version of it.
        if (deletion->second > request.readable_rounds(0)) continue;
        AddRange(section, edits, edit.added_entries);
      }
    });
  }
  std::reverse(vectors.mutable_sections()->pointer_begin(), vectors.mutable_sections()->pointer_end());
  co_return vectors;
}

Task<pb::StoredSegment> VectorEraser::EraseVectors(pb::EraseVectorsRequest request) {
  std::string file =
      co_await segments_.ReadSegment(request.location(), std::nullopt, {}, storage::Priority::kBackground);
  std::vector<storage::Section> sections;
  co_await RunJob(runtime_, Pool::kStorage, [&] {
    sections = storage::DecodeSegment(std::exchange(file, {}));
    for (const pb::ErasableSection& erasable : request.sections()) {
      const auto section = std::ranges::find(sections, erasable.key(), &storage::Section::key);
      for (int index = 0; index < erasable.offsets_size(); ++index) {
        SNAPKNN_CHECK(section != sections.end() &&
                      erasable.offsets(index) + erasable.sizes(index) <= section->contents.size());
        std::fill_n(section->contents.data() + erasable.offsets(index), erasable.sizes(index), '\0');
      }
    }
  });
  co_return co_await segments_.WriteSegment(request.gc_generation(), std::move(sections), {},
                                            storage::Priority::kBackground);
}

}  // namespace snapknn::engine
