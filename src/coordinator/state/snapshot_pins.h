// Remembers which rounds the exports in progress read, so that their segments are kept.
#pragma once

#include <map>

#include "base/runtime.h"
#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

// A pin lasts from its newest renewal. It belongs to a lease, which its holder names, renews often and
// releases. All callers without a lease share the one with the empty name.
class SnapshotPins {
 public:
  static constexpr Duration kLeaseLifetime = 30s;
  static constexpr Duration kSharedLifetime = 10min;

  // Continues the pins of `head` for the time that they have left.
  void InheritPins(const pb::Head& head, Duration now);
  // Adds `extension` to the end of every pin. The head keeps its ends, so the extensions of several
  // coordinators do not add up.
  void ExtendPins(Duration extension);
  // Removes the expired pins, and records the others in `head`.
  void UpdateHead(pb::Head& head, Duration now);

  // The caller must commit a head that UpdateHead has updated afterwards.
  void AddPin(uint64_t round, const std::string& lease, Duration now);
  void RemovePin(uint64_t round, const std::string& lease) { deadlines_.erase({round, lease}); }
  // Returns whether there was such a pin.
  bool RemovePinsBefore(uint64_t round) {
    return std::erase_if(deadlines_, [&](const auto& entry) { return entry.first.first < round; }) > 0;
  }
  // Renews a pin that the committed `head` covers already. Returns false if there is none.
  bool TryRenewPin(uint64_t round, const std::string& lease, const pb::Head& head, Duration now);

 private:
  struct Deadline {
    Duration time;
    uint64_t expiry_uptime_ns = 0;  // For the head. It is 0 until UpdateHead has derived it.
  };

  std::map<std::pair<uint64_t, std::string>, Deadline> deadlines_;
};

}  // namespace snapknn::coordinator
