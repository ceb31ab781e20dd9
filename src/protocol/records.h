// Comparison and arithmetic for protocol messages.
#pragma once

#include "protocol/step.pb.h"

namespace snapknn {

namespace pb {

inline bool operator==(const RoundId& left, const RoundId& right) {
  return left.number() == right.number() && left.epoch() == right.epoch();
}

}  // namespace pb

// Adds every count and gauge of `part` to `total`. The snapshot number, the cutoffs and the lag are kept.
void AddRecord(pb::SnapshotRecord& total, const pb::SnapshotRecord& part);
// Copies the fields that are gauges rather than counts per snapshot.
void CopyGauges(pb::SnapshotRecord& target, const pb::SnapshotRecord& source);
void AddCounters(pb::Counters& total, const pb::Counters& part);

// Throws Error(kStorage) if `bytes` is malformed.
void ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message);

template <typename Message>
Message ParseMessage(std::string_view bytes) {
  Message message;
  ParseMessage(bytes, message);
  return message;
}

}  // namespace snapknn
