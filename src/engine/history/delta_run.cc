#include "engine/history/delta_run.h"

#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::engine {

void DeltaRunEncoder::AddDelta(LoadedDelta delta) {
  byte_count_ += delta.user_section.size() + delta.primary_section.size();
  users_.add_rounds(delta.round);
  users_.add_sections(std::move(delta.user_section));
  primary_.add_rounds(delta.round);
  primary_.add_sections(std::move(delta.primary_section));
}

void DeltaRunEncoder::AddSegment(PendingSegment segment, uint32_t shard, uint64_t round) {
  LoadedDelta delta{nullptr, round};
  for (segments::Section& section : segment.sections)
    (section.key == GetUserSection(shard) ? delta.user_section : delta.primary_section) =
        std::move(section.contents);
  AddDelta(std::move(delta));
}

PendingSegment DeltaRunEncoder::EncodeSegment(uint32_t shard) const {
  PendingSegment segment;
  segment.AddSection(shard, GetUserSection(shard), users_.SerializeAsString());
  segment.AddSection(shard, GetPrimarySection(shard), primary_.SerializeAsString());
  return segment;
}

void UnpackDeltaRuns(std::vector<LoadedDelta>& batch) {
  for (LoadedDelta& loaded : std::exchange(batch, {})) {
    if (!loaded.entry->has_after_round()) {
      batch.push_back(std::move(loaded));
      continue;
    }
    CountProbe("delta_run_read");
    // A section that was not read has no rounds.
    auto users = ParseMessage<pb::DeltaRunSection>(std::exchange(loaded.user_section, {}));
    auto primary = ParseMessage<pb::DeltaRunSection>(std::exchange(loaded.primary_section, {}));
    const auto& rounds = users.rounds().empty() ? primary.rounds() : users.rounds();
    for (int index = 0; index < rounds.size(); ++index) {
      if (rounds[index] <= loaded.entry->after_round() || rounds[index] > loaded.entry->round()) {
        CountProbe("delta_run_read_partly");
        continue;
      }
      const auto take_section = [&](pb::DeltaRunSection& run) {
        return run.sections().empty() ? std::string() : std::move(*run.mutable_sections(index));
      };
      batch.push_back({loaded.entry, rounds[index], take_section(users), take_section(primary)});
    }
    if (batch.empty() || batch.back().entry != loaded.entry) batch.push_back(std::move(loaded));
  }
}

}  // namespace snapknn::engine
