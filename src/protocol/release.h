// What a binary can exchange with other releases. docs/internals/compatibility.md has the rules.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace snapknn {

// The cluster version of release 0.8. Code that tests for it goes when the support for version 8 does.
constexpr uint32_t kClusterVersion9 = 9;

// Both ends are inclusive.
struct VersionRange {
  bool Contains(uint32_t version) const { return min <= version && version <= max; }
  bool Overlaps(VersionRange other) const { return min <= other.max && other.min <= max; }

  uint32_t min = 0;
  uint32_t max = 0;
};

struct Release {
  // The values of Head.format_version under which a node works. A minor release that changes a stored format
  // or a message adds one version, and keeps the newest one of the previous minor release.
  VersionRange cluster_versions;
  // The protocol versions that a supervisor of a metadata member speaks.
  VersionRange supervisor_versions;

  // The gates. Each maps something that cluster_versions.min lacks to the cluster version that adds it.
  std::map<uint8_t, uint32_t> method_versions;      // By rpc::Method.
  std::map<uint8_t, uint32_t> batch_kind_versions;  // By BatchType::kKind.
  // By the full name of a field of a step, a write or an administrative request, at any depth, such as
  // "snapknn.pb.StepRequest.relay".
  std::map<std::string, uint32_t> field_versions;
};

const Release& GetCurrentRelease();

}  // namespace snapknn
