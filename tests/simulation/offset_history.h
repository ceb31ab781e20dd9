// What the client has been told about the offsets of SOURCE. Every Record and Check method throws Violation.
#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/api.pb.h"

namespace snapknn::simulation {

// Requires that every write with a source has a token, and expects an offset that was stored at some time.
class OffsetHistory {
 public:
  // Returns the largest offset of the source that any reply has shown.
  uint64_t GetKnownOffset(const std::string& name) const;

  void RecordAcknowledgment(const pb::WriteRequest::Source& source);
  // In these two, `known_offset` is the result of GetKnownOffset when the request was sent.
  void RecordOffset(const std::string& name, uint64_t offset, uint64_t known_offset);
  void RecordConflict(const pb::WriteRequest& request, uint64_t stored_offset, uint64_t known_offset);

  // Requires that each of the acknowledged `writes`, keyed by position, found its expected offset and had no
  // conflict, and that these writes stored every offset that a reply has shown.
  void CheckWrites(const std::map<uint64_t, pb::WriteRequest>& writes) const;

 private:
  std::map<std::string, std::set<uint64_t>> shown_offsets_;
  std::set<std::string> conflicting_tokens_;
};

}  // namespace snapknn::simulation
