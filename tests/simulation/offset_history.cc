#include "simulation/offset_history.h"

#include "simulation/violation.h"

namespace snapknn::simulation {

uint64_t OffsetHistory::GetKnownOffset(const std::string& name) const {
  const auto offsets = shown_offsets_.find(name);
  return offsets == shown_offsets_.end() ? 0 : *offsets->second.rbegin();
}

void OffsetHistory::RecordAcknowledgment(const pb::WriteRequest::Source& source) {
  shown_offsets_[source.name()].insert(source.next_offset());
}

void OffsetHistory::RecordOffset(const std::string& name, uint64_t offset, uint64_t known_offset) {
  RequireThat(offset >= known_offset, "source '{}' has offset {} after a reply showed {}", name, offset,
              known_offset);
  shown_offsets_[name].insert(offset);
}

void OffsetHistory::RecordConflict(const pb::WriteRequest& request, uint64_t stored_offset,
                                   uint64_t known_offset) {
  RequireThat(request.has_source() && stored_offset > request.source().expected_offset(),
              "write '{}' with source [{}] conflicts with offset {}", request.token(),
              request.source().ShortDebugString(), stored_offset);
  RecordOffset(request.source().name(), stored_offset, known_offset);
  conflicting_tokens_.insert(request.token());
}

void OffsetHistory::CheckWrites(const std::map<uint64_t, pb::WriteRequest>& writes) const {
  std::map<std::string, uint64_t> offsets;
  std::map<std::string, std::set<uint64_t>> unexplained_offsets = shown_offsets_;
  for (const auto& [position, request] : writes) {
    if (!request.has_source()) continue;
    const pb::WriteRequest::Source& source = request.source();
    RequireThat(!conflicting_tokens_.contains(request.token()), "write '{}' has position {} and a conflict",
                request.token(), position);
    RequireThat(offsets[source.name()] == source.expected_offset(),
                "write '{}' with source [{}] was applied at offset {}", request.token(),
                source.ShortDebugString(), offsets[source.name()]);
    offsets[source.name()] = source.next_offset();
    unexplained_offsets[source.name()].erase(source.next_offset());
  }
  for (const auto& [name, values] : unexplained_offsets) {
    for (const uint64_t offset : values)
      RequireThat(offset == 0, "no acknowledged write stored offset {} of source '{}'", offset, name);
  }
}

}  // namespace snapknn::simulation
