// Compares the metadata with the machines' disks, to find segments with too few copies before a further fault
// loses them. It shares no code with segments::CopyRule.
#pragma once

#include <map>
#include <set>

#include "protocol/metadata.pb.h"
#include "simulation/disk.h"
#include "simulation/metadata.h"

namespace snapknn::simulation {

// A machine holds a segment from the time at which its disk has the file until its node removes it. A fault
// of the disk does not end that, because the cluster cannot know of it at once.
class SegmentAudit {
 public:
  // Each commit of a segment, and each removal of a committed one, throws a Violation if too few copies
  // result.
  SegmentAudit(Scheduler& scheduler, MetadataServer& metadata);
  void AddDisk(const std::string& node_name, Disk& disk);

  // Throws a Violation unless each segment that was committed before `time` has all of its copies, in as many
  // failure domains as the members have.
  void CheckFullReplication(Duration time) const;

 private:
  struct Reference {
    size_t row_count = 0;
    size_t copy_count = 0;  // At the commit.
    Duration commit_time{};
  };

  struct Coverage {
    size_t copy_count = 0;
    size_t domain_count = 0;
  };

  void ApplyTransaction(const metadata::MetadataTransaction& transaction);
  // Returns the files that no row has referred to before.
  std::vector<std::string> PutRow(const metadata::KeyValue& row);
  void ReleaseFiles(const std::vector<std::string>& files);
  Coverage MeasureCoverage(const std::string& file,
                           const std::function<bool(const pb::Member&)>& is_counted) const;
  size_t CountMemberDomains() const;
  void CheckRemoval(const std::string& node_name, const std::string& file) const;

  Scheduler& scheduler_;
  const MetadataServer& metadata_;
  std::map<std::string, const Disk*> disks_;
  size_t version_ = 0;
  pb::Placement placement_;
  std::map<std::string, std::vector<std::string>> files_by_key_;
  std::map<std::string, Reference> references_;  // By file.
};

}  // namespace snapknn::simulation
