#include "segments/revision_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/records.h"
#include "segments/segment_format.h"

namespace snapknn::segments {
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
  const std::optional<Error> error = co_await CatchError(RunJob(runtime_, Pool::kStorage, read_file));
  bool is_missing = false;
  const auto find_file = [&] { is_missing = std::ranges::count(file_system_.ListFiles(), kFileName) == 0; };
  if (error) co_await CatchError(RunJob(runtime_, Pool::kStorage, find_file));
  if (!error && revision.sequence() > revision_.sequence()) {
    revision_ = revision;
    stored_sequence_ = revision.sequence();
  }
  if (!error || is_missing) {
    load_error_.clear();
  } else if (std::exchange(load_error_, error->what()).empty()) {
    spdlog::error("cannot read the file '{}' in --data-directory: {}", kFileName, load_error_);
  }
}

Task<> RevisionFile::RequireKnownRevision() {
  if (load_error_.empty() || revision_.sequence() > 0) co_return;
  const std::string cause = load_error_;
  co_await LoadRevision();
  throw Error(
      ErrorCode::kStorage,
      "this node cannot detect a rollback of the metadata, because the file '{}' in --data-directory is "
      "unreadable ({}): start another node, or delete the file if the metadata "
      "members have their newest data directories",
      kFileName, cause);
}

void RevisionFile::UpdateRevision(const pb::Revision& revision) {
  if (revision.sequence() <= revision_.sequence()) return;
  revision_ = revision;
  if (!std::exchange(is_writing_, true)) SpawnTask(runtime_, [this] { return WriteRevisions(); });
}

Task<bool> RevisionFile::PersistRevision(const pb::Revision& revision, Duration timeout) {
  if (revision.sequence() <= revision_.sequence()) co_return stored_sequence_ >= revision.sequence();
  urgent_sequence_ = revision.sequence();
  UpdateRevision(revision);
  changed_.NotifyAll();
  co_await changed_.WaitUntil([&] { return attempted_sequence_ >= revision.sequence(); }, timeout);
  co_return stored_sequence_ >= revision.sequence();
}

Task<> RevisionFile::PersistForCoordinator(const pb::Revision& revision, Duration timeout) {
  if (revision.term_nonce() != revision_.term_nonce())
    throw Error(ErrorCode::kTryAgain, "this node has not joined term {:x}", revision.term_nonce());
  if (!co_await PersistRevision(revision, timeout))
    throw Error(ErrorCode::kStorage, "cannot store transaction {} in the file '{}'", revision.sequence(),
                kFileName);
}

Task<> RevisionFile::WriteRevisions() {
  while (stored_sequence_ < revision_.sequence()) {
    const uint64_t sequence = revision_.sequence();
    const std::string bytes = EncodeSegment({}, std::array{Section{0, revision_.SerializeAsString()}});
    const std::optional<Error> error = co_await CatchError(
        RunJob(runtime_, Pool::kStorage, [&] { file_system_.WriteFile(kFileName, bytes); }));
    if (!error) stored_sequence_ = sequence;
    if (!std::exchange(has_write_failed_, error.has_value()) && error)
      spdlog::warn("cannot store transaction {} in the file '{}': {}", sequence, kFileName, error->what());
    attempted_sequence_ = sequence;
    changed_.NotifyAll();
    co_await changed_.WaitUntil([&] { return urgent_sequence_ > attempted_sequence_; }, 1s);
  }
  is_writing_ = false;
}

}  // namespace snapknn::segments
