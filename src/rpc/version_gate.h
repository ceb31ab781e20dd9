// Keeps a node from sending what the nodes of the previous release would not understand.
#pragma once

#include <google/protobuf/message.h>

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "protocol/release.h"
#include "rpc/method.h"

namespace snapknn::rpc {

class VersionGate {
 public:
  explicit VersionGate(Release release) : release_(std::move(release)) {}

  VersionRange GetSupportedVersions() const { return release_.cluster_versions; }
  // Returns the cluster version of the newest placement, which all of its live nodes support.
  uint32_t GetActiveVersion() const { return active_version_; }
  void ObserveVersion(uint32_t version) { active_version_ = std::max(active_version_, version); }

  // Something that the active version lacks.
  struct Requirement {
    std::string name;
    uint32_t version;
  };
  // Returns a field that is set in `message` or below it, and that the active version lacks.
  std::optional<Requirement> FindInactiveField(const google::protobuf::Message& message) const;

  // These three throw Error(kTryAgain) unless the active version has their argument.
  void RequireMethod(Method method) const;
  void RequireFields(const google::protobuf::Message& message) const;
  // `kinds` has one bit per batch kind.
  void RequireBatchKinds(uint64_t kinds) const;
  // Returns the error that they throw.
  Error CreateError(const Requirement& requirement) const;

 private:
  const Release release_;
  uint32_t active_version_ = release_.cluster_versions.min;
};

}  // namespace snapknn::rpc
