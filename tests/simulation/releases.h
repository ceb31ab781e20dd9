// The releases that the machines run, and the checks of the cluster version.
#pragma once

#include <map>

#include "base/error.h"
#include "protocol/release.h"
#include "simulation/metadata.h"

namespace snapknn::simulation {

// Returns the release that adds `version`, which is the previous release, the current one or a successor.
// All of them run this build's code, so the previous one is the current one that cannot be finalized.
Release CreateRelease(uint32_t version);

class Releases {
 public:
  // Checks each commit of `metadata` from now on.
  Releases(MetadataServer& metadata, bool starts_with_previous_release);

  const Release& GetRelease(size_t machine) const;
  // The later processes of `machine` run `release`.
  void InstallRelease(size_t machine, Release release) { releases_[machine] = std::move(release); }

  // Returns whether `error` rightly says that a process of `machine`, which supports cluster versions up to
  // `max_version`, is too old for the cluster. If so, it installs the cluster's release as an operator would,
  // unless an upgrade has done so since that process started.
  bool ReplaceRefusedRelease(size_t machine, uint32_t max_version, const Error& error);

 private:
  void CheckTransaction(const metadata::MetadataTransaction& transaction);

  const Release initial_release_;
  std::map<size_t, Release> releases_;
  uint32_t highest_version_ = 0;  // Of all commits.
};

}  // namespace snapknn::simulation
