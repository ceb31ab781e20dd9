#include "simulation/user_traces.h"

#include "protocol/records.h"
#include "segments/segment_format.h"
#include "simulation/label_generator.h"

namespace snapknn::simulation {
namespace {

constexpr std::string_view kUserId = "an ID";

std::set<std::string> ListChangeFiles(std::span<const metadata::KeyValue> entries) {
  std::set<std::string> names;
  for (const auto& [key, value] : entries) {
    if (!key.starts_with("changes/")) continue;
    const auto record = ParseMessage<pb::ChangeRecord>(value);
    for (const pb::RoundRecord::Deltas& changes : record.segments().deltas())
      names.insert(segments::SegmentId::FromMessage(changes.segment().id()).GetFileName());
  }
  return names;
}

}  // namespace

void UserTraces::AddUsers(const pb::WriteRequest& request) {
  const auto add_patterns = [&](const std::string& column, size_t size, std::string_view kind) {
    for (size_t offset = 0; offset < column.size(); offset += size)
      kinds_by_pattern_[column.substr(offset, size)] = kind;
  };
  const size_t user_count = request.user_ids().size() / sizeof(uint64_t);
  add_patterns(request.user_ids(), sizeof(uint64_t), kUserId);
  add_patterns(request.user_vectors(), request.user_vectors().size() / user_count, "a vector");
  add_patterns(request.excluded_item_ids(), sizeof(uint64_t), "an exclusion");
  add_patterns(request.user_filters(), 1 + LabelGenerator::kUniqueLabelBytes, "a filter");
}

void UserTraces::ExemptChangeFiles(Cluster& cluster) {
  exempt_files_ = ListChangeFiles(cluster.GetMetadata().GetEntries(cluster.GetMetadata().GetVersion()));
}

std::vector<std::string> UserTraces::FindTraces(Cluster& cluster) const {
  const std::vector<metadata::KeyValue> entries =
      cluster.GetMetadata().GetEntries(cluster.GetMetadata().GetVersion());
  std::set<std::string> change_files = ListChangeFiles(entries);
  change_files.insert(exempt_files_.begin(), exempt_files_.end());
  std::vector<std::string> findings;
  for (const auto& [pattern, kind] : kinds_by_pattern_) {
    for (const std::string& path : cluster.FindBytes(pattern)) {
      if (kind != kUserId || !change_files.contains(path.substr(path.find('/') + 1)))
        findings.push_back(fmt::format("{} in {}", kind, path));
    }
    for (const auto& [key, value] : entries) {
      if (value.find(pattern) != std::string::npos) findings.push_back(fmt::format("{} in {}", kind, key));
    }
  }
  return findings;
}

}  // namespace snapknn::simulation
