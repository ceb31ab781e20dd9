#include "coordinator/source_offsets.h"

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxSourceCount = 100'000;
constexpr int kSourcesPerPage = 64;

uint64_t GetOffsetAt(const pb::StoredSource& source, uint64_t snapshot) {
  const auto version =
      std::find_if(source.versions().rbegin(), source.versions().rend(),
                   [&](const auto& candidate) { return candidate.first_snapshot() <= snapshot; });
  return version == source.versions().rend() ? 0 : version->offset();
}

}  // namespace

void SourceOffsets::LoadPages() {
  pages_ = state_.sources.rows;
  for (auto& [page_number, page] : pages_) {
    for (pb::StoredSource& source : *page.mutable_sources()) sources_[source.name()] = {page_number, &source};
  }
}

pb::StoredSource& SourceOffsets::FindOrAddSource(const std::string& name) {
  if (const auto found = sources_.find(name); found != sources_.end()) return *found->second.source;
  uint64_t page_number = pages_.empty() ? 0 : pages_.rbegin()->first;
  if (pages_[page_number].sources_size() == kSourcesPerPage) ++page_number;
  pb::StoredSource* source = pages_[page_number].add_sources();
  source->set_name(name);
  sources_[name] = {page_number, source};
  return *source;
}

void SourceOffsets::AddRecord(const pb::LogRecord& record) {
  for (const pb::StoredSource& update : record.sources()) {
    const pb::StoredSource::Version& version = update.versions(0);
    // The page may have been saved after the record was written.
    if (version.offset() <= GetOffset(update.name())) continue;
    auto& versions = *FindOrAddSource(update.name()).mutable_versions();
    if (!versions.empty() && versions.rbegin()->first_snapshot() == version.first_snapshot())
      versions.RemoveLast();
    *versions.Add() = version;
    const uint64_t oldest_snapshot = state_.GetOldestReadableSnapshot().record().snapshot();
    while (versions.size() > 1 && versions[1].first_snapshot() <= oldest_snapshot)
      versions.erase(versions.begin());
  }
}

uint64_t SourceOffsets::GetOffset(const std::string& name) const {
  const auto found = sources_.find(name);
  return found == sources_.end() ? 0 : GetOffsetAt(*found->second.source, UINT64_MAX);
}

void SourceOffsets::CheckOffset(const pb::WriteRequest::Source& source, const Updates& updates) const {
  const auto update = updates.offsets.find(source.name());
  const uint64_t offset = update == updates.offsets.end() ? GetOffset(source.name()) : update->second;
  if (offset != source.expected_offset()) {
    CountProbe("source_conflict");
    throw Error(ErrorCode::kConflict, "{} is the stored offset of the SOURCE, but expected_offset is {}",
                offset, source.expected_offset());
  }
  if (offset == 0 && sources_.size() + updates.new_name_count >= kMaxSourceCount) {
    throw Error(ErrorCode::kInvalid,
                "the SOURCE name is new, but the cluster has {} names, which is the limit", kMaxSourceCount);
  }
}

void SourceOffsets::AdvanceOffset(const pb::WriteRequest::Source& source, Updates& updates) {
  updates.offsets[source.name()] = source.next_offset();
  if (source.expected_offset() == 0) ++updates.new_name_count;
}

void SourceOffsets::AppendUpdates(const Updates& updates, pb::LogRecord& record) const {
  for (const auto& [name, offset] : updates.offsets) {
    pb::StoredSource& source = *record.add_sources();
    source.set_name(name);
    pb::StoredSource::Version& version = *source.add_versions();
    version.set_first_snapshot(state_.snapshots.rows.rbegin()->first + 1);
    version.set_offset(offset);
  }
}

pb::Offsets SourceOffsets::GetOffsets(const pb::OffsetsRequest& request) const {
  pb::Offsets offsets;
  const auto add_entry = [&](const std::string& name, uint64_t offset) {
    pb::Offsets::Entry& entry = *offsets.add_entries();
    entry.set_name(name);
    entry.set_offset(offset);
  };
  if (request.has_name()) {
    add_entry(request.name(), GetOffset(request.name()));
    return offsets;
  }
  state_.RequirePublished(request.snapshot());
  const uint64_t oldest_snapshot = state_.GetOldestReadableSnapshot().record().snapshot();
  if (request.snapshot() != oldest_snapshot && request.snapshot() != state_.head.published_snapshot()) {
    throw Error(ErrorCode::kGone,
                "the offsets of snapshot {} are not retained; the oldest are of snapshot {}",
                request.snapshot(), oldest_snapshot);
  }
  for (const auto& [page_number, page] : pages_) {
    for (const pb::StoredSource& source : page.sources()) {
      if (const uint64_t offset = GetOffsetAt(source, request.snapshot())) add_entry(source.name(), offset);
    }
  }
  return offsets;
}

void SourceOffsets::SavePage(Transaction& transaction, uint64_t page_number) const {
  pb::SourcePage page = pages_.at(page_number);
  // The log still holds the writes after a pending cutoff. Omitting them bounds the size of the page.
  for (pb::StoredSource& source : *page.mutable_sources()) {
    auto& versions = *source.mutable_versions();
    while (!versions.empty() && versions.rbegin()->first_snapshot() > state_.head.published_snapshot() + 1)
      versions.RemoveLast();
  }
  transaction.PutRow(state_.sources, page_number, std::move(page));
}

}  // namespace snapknn::coordinator
