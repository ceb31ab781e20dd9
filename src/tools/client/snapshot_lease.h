// Keeps one snapshot exportable while a tool reads it.
#pragma once

#include <absl/functional/function_ref.h>

#include <thread>

#include "tools/client/client.h"

namespace snapknn::client {

// A thread renews the lease, and the destructor releases it. If the process is killed, the cluster ends the
// lease after 30 s.
class SnapshotLease {
 public:
  // Pins `snapshot`, or by default the newest one. Throws Error.
  explicit SnapshotLease(const ClientOptions& options, std::optional<uint64_t> snapshot = std::nullopt);

  const pb::SnapshotRecord& GetRecord() const { return record_; }
  // Returns the offsets as of the snapshot's cutoff.
  const SourceOffsets& GetOffsets() const { return offsets_; }

  // Passes each page of the shard and the parts that `request` selects to `handle_page`, until `stop`.
  // This method is thread-safe.
  void ReadPages(Client& client, pb::ExportRequest request,
                 absl::FunctionRef<void(pb::ExportReply)> handle_page,
                 const std::stop_token& stop = {}) const;

 private:
  const std::string name_ = CreateToken();
  pb::SnapshotRecord record_;
  SourceOffsets offsets_;
  bool accepts_label_keyword_ = false;  // A node of release 0.7 refuses WITHLABELS.
  std::jthread renewal_thread_;
};

}  // namespace snapknn::client
