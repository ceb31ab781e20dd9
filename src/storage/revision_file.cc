#include "storage/revision_file.h"

#include "protocol/records.h"
#include "storage/segment_format.h"

namespace snapknn::storage {
namespace {

// The file has the segment format, for its version and checksums.
constexpr char kFileName[] = "revision";
constexpr size_t kMaxFileBytes = 4096;

}  // namespace

Task<> RevisionFile::LoadRevision() {
  pb::Revision revision;
  const auto read_file = [&] {
    const std::string bytes = file_system_.ReadFile(kFileName, 0, kMaxFileBytes);
    const SectionExtent extent = VerifySegment(bytes).extents.at(0);
    ParseMessage(std::string_view(bytes).substr(extent.offset, extent.size), revision);
  };
  if (!co_await CatchError(RunJob(runtime_, Pool::kStorage, read_file))) revision_ = revision;
}

void RevisionFile::UpdateRevision(const pb::Revision& revision) {
  if (revision.sequence() <= revision_.sequence()) return;
  revision_ = revision;
  if (!std::exchange(is_writing_, true)) SpawnTask(runtime_, [this] { return WriteRevisions(); });
}

Task<> RevisionFile::PersistRevision(const pb::Revision& revision, Duration timeout) {
  if (revision.sequence() <= revision_.sequence()) co_return;
  urgent_sequence_ = revision.sequence();
  UpdateRevision(revision);
  changed_.NotifyAll();
  co_await changed_.WaitUntil([&] { return attempted_sequence_ >= revision.sequence(); }, timeout);
}

Task<> RevisionFile::WriteRevisions() {
  for (uint64_t written_sequence = 0; written_sequence < revision_.sequence();) {
    const uint64_t sequence = revision_.sequence();
    const std::string bytes = EncodeSegment({}, std::array{Section{0, revision_.SerializeAsString()}});
    if (!co_await CatchError(
            RunJob(runtime_, Pool::kStorage, [&] { file_system_.WriteFile(kFileName, bytes); }))) {
      written_sequence = sequence;
    }
    attempted_sequence_ = sequence;
    changed_.NotifyAll();
    co_await changed_.WaitUntil([&] { return urgent_sequence_ > attempted_sequence_; }, 1s);
  }
  is_writing_ = false;
}

}  // namespace snapknn::storage
