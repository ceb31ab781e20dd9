// The newest metadata revision that this node has seen, kept on its disk. Metadata that lacks this revision
// was rolled back, and must not be used.
#pragma once

#include "base/async.h"
#include "base/file_system.h"
#include "protocol/metadata.pb.h"

namespace snapknn::segments {

class RevisionFile {
 public:
  RevisionFile(Runtime& runtime, FileSystem& file_system)
      : runtime_(runtime), file_system_(file_system), changed_(runtime) {}

  // A missing file counts as an empty disk.
  Task<> LoadRevision();
  // Throws Error(kStorage) if the file was damaged or unreadable, until a coordinator has sent a revision.
  // Such a node could not detect a rollback, so it must not become the coordinator. Reads the file again for
  // the next call.
  Task<> RequireKnownRevision();
  const pb::Revision& GetRevision() const { return revision_; }
  // Returns the sequence number of the revision that is on the disk.
  uint64_t GetStoredSequence() const { return stored_sequence_; }
  // Keeps the newer revision and writes it in the background, at most once per second.
  void UpdateRevision(const pb::Revision& revision);
  // Writes at once, and waits until the write has succeeded or failed, or `timeout` has passed. Returns
  // whether the revision is on the disk.
  Task<bool> PersistRevision(const pb::Revision& revision, Duration timeout);
  // Does the same for a coordinator whose own disk has failed, or throws Error. The revision must be of the
  // term of the stored one, since another coordinator may not have checked that one for a rollback.
  Task<> PersistForCoordinator(const pb::Revision& revision, Duration timeout);

 private:
  Task<> WriteRevisions();

  Runtime& runtime_;
  FileSystem& file_system_;
  pb::Revision revision_;
  std::string load_error_;
  bool has_write_failed_ = false;
  bool is_writing_ = false;
  uint64_t stored_sequence_ = 0;
  uint64_t urgent_sequence_ = 0;
  uint64_t attempted_sequence_ = 0;
  Signal changed_;
};

}  // namespace snapknn::segments
