#include "simulation/releases.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/records.h"
#include "rpc/destination.h"
#include "simulation/violation.h"

namespace snapknn::simulation {

Release CreateRelease(uint32_t version) {
  Release release = GetCurrentRelease();
  release.cluster_versions = {std::max(version - 1, release.cluster_versions.min), version};
  return release;
}

Releases::Releases(MetadataServer& metadata, bool starts_with_previous_release)
    : initial_release_(starts_with_previous_release ? CreateRelease(GetCurrentRelease().cluster_versions.min)
                                                    : GetCurrentRelease()) {
  metadata.AddCommitObserver(std::bind_front(&Releases::CheckTransaction, this));
}

const Release& Releases::GetRelease(size_t machine) const {
  const auto entry = releases_.find(machine);
  return entry == releases_.end() ? initial_release_ : entry->second;
}

bool Releases::ReplaceRefusedRelease(size_t machine, uint32_t max_version, const Error& error) {
  if (max_version >= highest_version_ || !std::string_view(error.what()).ends_with("start a newer release"))
    return false;
  CountProbe("fault.old_release_refused");
  if (GetRelease(machine).cluster_versions.max < highest_version_)
    InstallRelease(machine, CreateRelease(highest_version_));
  return true;
}

void Releases::CheckTransaction(const metadata::MetadataTransaction& transaction) {
  const uint32_t version = ParseMessage<pb::Head>(transaction.new_head).format_version();
  const uint32_t previous_version = ParseMessage<pb::Head>(transaction.expected_head).format_version();
  RequireThat(version >= previous_version, "the cluster version falls from {} to {}", previous_version,
              version);
  highest_version_ = std::max(highest_version_, version);
  for (const auto& [key, value] : transaction.puts) {
    if (!key.starts_with("placement/")) continue;
    const auto placement = ParseMessage<pb::Placement>(value);
    RequireThat(placement.cluster_version() <= version, "a placement has version {}, but the head has {}",
                placement.cluster_version(), version);
    for (const pb::Member& member : placement.members()) {
      RequireThat(member.incarnation() == 0 ||
                      rpc::GetSupportedVersions(member).Contains(placement.cluster_version()),
                  "{} is live in epoch {}, but does not support its version {}", member.name(),
                  placement.epoch(), placement.cluster_version());
    }
  }
}

}  // namespace snapknn::simulation
