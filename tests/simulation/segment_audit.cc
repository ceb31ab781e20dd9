#include "simulation/segment_audit.h"

#include "base/probe.h"
#include "protocol/records.h"
#include "segments/segment_format.h"
#include "simulation/violation.h"

namespace snapknn::simulation {
namespace {

void CollectFiles(const google::protobuf::Message& message, std::vector<std::string>& files) {
  if (const auto* segment = dynamic_cast<const pb::Segment*>(&message))
    return files.push_back(segments::SegmentId::FromMessage(segment->id()).GetFileName());
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      CollectFiles(reflection.GetMessage(message, field), files);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index)
      CollectFiles(reflection.GetRepeatedMessage(message, field, index), files);
  }
}

std::vector<std::string> ListFiles(const metadata::KeyValue& row) {
  std::vector<std::string> files;
  const auto collect_files = [&]<typename Message>(std::string_view prefix, const Message&) {
    if (row.key.starts_with(prefix)) CollectFiles(ParseMessage<Message>(row.value), files);
  };
  collect_files("placement/", pb::Placement());
  collect_files("log/", pb::LogRecord());
  collect_files("token_run/", pb::TokenRun());
  collect_files("round/", pb::RoundRecord());
  collect_files("delta_run/", pb::DeltaRun());
  collect_files("checkpoint/", pb::Checkpoint());
  collect_files("changes/", pb::ChangeRecord());
  return files;
}

}  // namespace

SegmentAudit::SegmentAudit(Scheduler& scheduler, MetadataServer& metadata)
    : scheduler_(scheduler), metadata_(metadata) {
  metadata.AddCommitObserver(std::bind_front(&SegmentAudit::ApplyTransaction, this));
}

void SegmentAudit::AddDisk(const std::string& node_name, Disk& disk) {
  disks_[node_name] = &disk;
  disk.SetRemovalObserver(std::bind_front(&SegmentAudit::CheckRemoval, this, node_name));
}

std::vector<std::string> SegmentAudit::PutRow(const metadata::KeyValue& row) {
  if (row.key.starts_with("placement/")) placement_ = ParseMessage<pb::Placement>(row.value);
  std::vector<std::string> files = ListFiles(row);
  std::vector<std::string> new_files;
  for (const std::string& file : files) {
    const auto [entry, is_new] =
        references_.try_emplace(file, Reference{0, placement_.schema().copy_count(), scheduler_.GetTime()});
    ++entry->second.row_count;
    if (is_new) new_files.push_back(file);
  }
  ReleaseFiles(std::exchange(files_by_key_[row.key], std::move(files)));
  return new_files;
}

void SegmentAudit::ReleaseFiles(const std::vector<std::string>& files) {
  for (const std::string& file : files) {
    if (--references_.at(file).row_count == 0) references_.erase(file);
  }
}

void SegmentAudit::ApplyTransaction(const metadata::MetadataTransaction& transaction) {
  if (metadata_.WasRolledBack()) return;
  // A recovery of the store may have dropped unwitnessed transactions.
  if (std::exchange(version_, metadata_.GetVersion()) + 1 != metadata_.GetVersion()) {
    std::set<std::string> keys;
    for (const metadata::KeyValue& row : metadata_.GetEntries(version_ - 1)) {
      PutRow(row);
      keys.insert(row.key);
    }
    for (auto& [key, files] : files_by_key_) {
      if (!keys.contains(key)) ReleaseFiles(std::exchange(files, {}));
    }
  }
  std::vector<std::string> new_files;
  for (const metadata::KeyValue& row : transaction.puts)
    std::ranges::move(PutRow(row), std::back_inserter(new_files));
  for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
    for (auto row = files_by_key_.lower_bound(first_key); row != files_by_key_.end() && row->first < end_key;
         row = files_by_key_.erase(row))
      ReleaseFiles(row->second);
  }
  for (const std::string& file : new_files) {
    const Coverage coverage =
        MeasureCoverage(file, [](const pb::Member& member) { return member.incarnation() != 0; });
    RequireThat(coverage.copy_count >= placement_.schema().copy_count(),
                "{} is committed with {} copies on live members", file, coverage.copy_count);
    RequireThat(coverage.domain_count >= 2 || CountMemberDomains() < 3,
                "{} is committed with all copies in one of {} failure domains", file, CountMemberDomains());
  }
}

SegmentAudit::Coverage SegmentAudit::MeasureCoverage(
    const std::string& file, const std::function<bool(const pb::Member&)>& is_counted) const {
  size_t copy_count = 0;
  std::set<std::string_view> domains;
  for (const pb::Member& member : placement_.members()) {
    if (!is_counted(member) || !disks_.at(member.name())->GetUnremovedNames().contains(file)) continue;
    ++copy_count;
    domains.insert(member.failure_domain());
  }
  return {copy_count, domains.size()};
}

size_t SegmentAudit::CountMemberDomains() const {
  std::set<std::string_view> domains;
  for (const pb::Member& member : placement_.members()) {
    if (!member.is_draining()) domains.insert(member.failure_domain());
  }
  return domains.size();
}

void SegmentAudit::CheckRemoval(const std::string& node_name, const std::string& file) const {
  const auto reference = references_.find(file);
  if (reference == references_.end() || metadata_.WasRolledBack()) return;
  CountProbe("client.removal_of_committed_copy_checked");
  const Coverage coverage = MeasureCoverage(
      file, [&](const pb::Member& member) { return !member.is_retired() && member.name() != node_name; });
  RequireThat(
      coverage.copy_count >= std::min<size_t>(reference->second.copy_count, placement_.schema().copy_count()),
      "{} removes {}, which leaves {} copies on members", node_name, file, coverage.copy_count);
}

void SegmentAudit::CheckFullReplication(Duration time) const {
  const size_t copy_count = placement_.schema().copy_count();
  const size_t domain_count = std::min(copy_count, CountMemberDomains());
  for (const auto& [file, reference] : references_) {
    if (reference.commit_time >= time) continue;
    const Coverage coverage =
        MeasureCoverage(file, [](const pb::Member& member) { return !member.is_retired(); });
    RequireThat(
        coverage.copy_count >= copy_count && coverage.domain_count >= domain_count,
        "no segment is reported as under-replicated, but {} has {} copies in {} of {} failure domains", file,
        coverage.copy_count, coverage.domain_count, domain_count);
  }
}

}  // namespace snapknn::simulation
