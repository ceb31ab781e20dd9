#include "coordinator/log/source_offsets.h"

#include <xxhash.h>

#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxSourceCount = 100'000;
constexpr uint32_t kSourcesPerPage = 64;

uint64_t HashName(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

uint64_t GetOffsetAt(const pb::StoredSource& source, uint64_t snapshot) {
  const auto version =
      std::find_if(source.versions().rbegin(), source.versions().rend(),
                   [&](const auto& candidate) { return candidate.first_snapshot() <= snapshot; });
  return version == source.versions().rend() ? 0 : version->offset();
}

}  // namespace

void SourceOffsets::LoadPages() {
  for (const auto& [page_number, page] : state_.sources.rows) {
    end_index_ = page_number * kSourcesPerPage;
    for (const std::string& source : page.sources())
      IndexSource(ParseMessage<pb::StoredSource>(source).name(), end_index_++);
  }
}

const std::string* SourceOffsets::FindEncodedSource(SourceIndex index) const {
  if (const auto unsaved = unsaved_sources_.find(index); unsaved != unsaved_sources_.end())
    return &unsaved->second;
  const auto page = state_.sources.rows.find(index / kSourcesPerPage);
  const int position = static_cast<int>(index % kSourcesPerPage);
  if (page == state_.sources.rows.end() || position >= page->second.sources_size()) return nullptr;
  return &page->second.sources(position);
}

pb::StoredSource SourceOffsets::ReadSource(SourceIndex index) const {
  const std::string* source = FindEncodedSource(index);
  return source == nullptr ? pb::StoredSource() : ParseMessage<pb::StoredSource>(*source);
}

std::optional<SourceOffsets::SourceIndex> SourceOffsets::FindSource(const std::string& name) const {
  return indices_.FindValueIf(HashName(name),
                              [&](SourceIndex index) { return ReadSource(index).name() == name; });
}

void SourceOffsets::IndexSource(const std::string& name, SourceIndex index) {
  indices_.InsertValue(HashName(name), index,
                       [&](SourceIndex other) { return HashName(ReadSource(other).name()); });
}

void SourceOffsets::AddRecord(const pb::LogRecord& record) {
  for (const pb::StoredSource& update : record.sources()) {
    const SourceIndex index = FindSource(update.name()).value_or(end_index_);
    pb::StoredSource source = ReadSource(index);
    const pb::StoredSource::Version& version = update.versions(0);
    // The page may have been saved after the record was written.
    if (version.offset() <= GetOffsetAt(source, UINT64_MAX)) continue;
    if (index == end_index_) IndexSource(*source.mutable_name() = update.name(), end_index_++);
    auto& versions = *source.mutable_versions();
    if (!versions.empty() && versions.rbegin()->first_snapshot() == version.first_snapshot())
      versions.RemoveLast();
    *versions.Add() = version;
    const uint64_t oldest_snapshot = state_.GetOldestReadableSnapshot().record().snapshot();
    while (versions.size() > 1 && versions[1].first_snapshot() <= oldest_snapshot)
      versions.erase(versions.begin());
    unsaved_sources_[index] = source.SerializeAsString();
  }
}

uint64_t SourceOffsets::GetOffset(const std::string& name) const {
  const std::optional<SourceIndex> index = FindSource(name);
  return index ? GetOffsetAt(ReadSource(*index), UINT64_MAX) : 0;
}

uint64_t SourceOffsets::GetPageNumber(const std::string& name) const {
  const std::optional<SourceIndex> index = FindSource(name);
  SNAPKNN_CHECK(index.has_value());
  return *index / kSourcesPerPage;
}

void SourceOffsets::CheckOffset(const pb::WriteRequest::Source& source, const Updates& updates) const {
  const auto update = updates.offsets.find(source.name());
  const uint64_t offset = update == updates.offsets.end() ? GetOffset(source.name()) : update->second;
  if (offset != source.expected_offset()) {
    CountProbe("source_conflict");
    throw Error(ErrorCode::kConflict, "{} is the stored offset of the SOURCE, but expected_offset is {}",
                offset, source.expected_offset());
  }
  if (offset == 0 && indices_.GetSize() + updates.new_name_count >= kMaxSourceCount) {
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

const std::vector<uint64_t>& SourceOffsets::CaptureOffsets(uint64_t snapshot, bool is_first_page) {
  constexpr size_t kMaxCaptureCount = 3;
  const auto capture =
      std::ranges::find(captured_offsets_, snapshot, [](const auto& entry) { return entry.first; });
  const bool is_captured = capture != captured_offsets_.end();
  state_.RequirePublished(snapshot);
  const uint64_t oldest_snapshot = state_.GetOldestReadableSnapshot().record().snapshot();
  if ((is_first_page || !is_captured) && snapshot != oldest_snapshot &&
      snapshot != state_.head.published_snapshot()) {
    throw Error(ErrorCode::kGone,
                "the offsets of snapshot {} are not retained; the oldest are of snapshot {}", snapshot,
                oldest_snapshot);
  }
  if (is_captured) return capture->second;
  if (captured_offsets_.size() == kMaxCaptureCount) captured_offsets_.pop_front();
  std::vector<uint64_t> offsets(end_index_);
  for (SourceIndex index = 0; index < end_index_; ++index)
    offsets[index] = GetOffsetAt(ReadSource(index), snapshot);
  return captured_offsets_.emplace_back(snapshot, std::move(offsets)).second;
}

pb::Offsets SourceOffsets::GetOffsets(const pb::OffsetsRequest& request) {
  constexpr int kMaxEntryCount = 1024;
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
  const uint64_t term_nonce = state_.head.revision().term_nonce();
  if (request.has_cursor() && request.cursor().term_nonce() != term_nonce)
    throw Error(ErrorCode::kTryAgain, "the coordinator changed during the export of the offsets");
  const std::vector<uint64_t>& values = CaptureOffsets(request.snapshot(), !request.has_cursor());
  SourceIndex index = request.cursor().source_index();
  for (; index < values.size() && offsets.entries_size() < kMaxEntryCount; ++index) {
    if (values[index] > 0) add_entry(ReadSource(index).name(), values[index]);
  }
  if (index < values.size()) {
    offsets.mutable_next_cursor()->set_term_nonce(term_nonce);
    offsets.mutable_next_cursor()->set_source_index(index);
  }
  return offsets;
}

void SourceOffsets::SavePage(Transaction& transaction, uint64_t page_number) {
  const SourceIndex first_index = page_number * kSourcesPerPage;
  pb::SourcePage page;
  for (SourceIndex index = first_index; index < first_index + kSourcesPerPage && FindEncodedSource(index);
       ++index) {
    pb::StoredSource source = ReadSource(index);
    // The log still holds the writes after a pending cutoff. Omitting them bounds the size of the page.
    auto& versions = *source.mutable_versions();
    while (!versions.empty() && versions.rbegin()->first_snapshot() > state_.head.published_snapshot() + 1)
      versions.RemoveLast();
    page.add_sources(source.SerializeAsString());
  }
  transaction.PutRow(state_.sources, page_number, std::move(page));
  transaction.RunAfterCommit([this, page_number, first_index] {
    for (SourceIndex index = first_index;
         const std::string& saved : state_.sources.rows.at(page_number).sources()) {
      if (*FindEncodedSource(index) == saved) unsaved_sources_.erase(index);
      ++index;
    }
  });
}

}  // namespace snapknn::coordinator
