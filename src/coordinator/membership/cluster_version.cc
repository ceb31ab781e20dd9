#include "coordinator/membership/cluster_version.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/probe.h"

namespace snapknn::coordinator {

void RequireSupportedVersion(VersionRange supported, uint32_t cluster_version) {
  if (supported.Contains(cluster_version)) return;
  CountProbe("unsupported_version_refused");
  throw Error(ErrorCode::kInvalid,
              "the cluster has version {}, but this release supports versions {} to {}: {}", cluster_version,
              supported.min, supported.max,
              cluster_version > supported.max
                  ? "start a newer release"
                  : "upgrade by one minor release at a time, and run `snapknn upgrade finalize` after each");
}

void FinalizeUpgrade(const Membership& membership, VersionRange own_versions, pb::Head& head) {
  constexpr size_t kMaxNameCount = 5;
  // A member that is down counts with the release that it last ran.
  std::vector<const pb::Member*> processes;
  uint32_t version = head.format_version();
  for (const auto& [name, record] : membership.GetRecords()) {
    const bool is_joining = membership.IsSendingHeartbeats(record) && !membership.IsRetired(record.member);
    if (!membership.IsMember(record.member) && !is_joining) continue;
    processes.push_back(&record.member);
    version = std::max(version, record.member.max_cluster_version());
  }
  if (version == head.format_version()) return;

  std::set<std::string> names;
  if (!own_versions.Contains(version)) names.insert(head.coordinator_name());
  for (const pb::Member* process : processes) {
    if (!rpc::GetSupportedVersions(*process).Contains(version)) names.insert(process->name());
  }
  if (!names.empty()) {
    CountProbe("finalization_refused");
    const size_t name_count = std::min(names.size(), kMaxNameCount);
    throw Error(ErrorCode::kInvalid,
                "cluster version {} needs the new release on every node: start it on {}{}, or drain them",
                version, fmt::join(names.begin(), std::next(names.begin(), name_count), ", "),
                names.size() > name_count ? fmt::format(" and {} more", names.size() - name_count) : "");
  }
  CountProbe("upgrade_finalized");
  head.set_format_version(version);
}

}  // namespace snapknn::coordinator
