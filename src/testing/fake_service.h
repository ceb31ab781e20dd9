// A Service for the unit tests of the front end.
#pragma once

#include "node/service.h"

namespace snapknn::server {

// Keeps the callbacks of writes and lookups, so that a test decides when they complete.
class FakeService : public node::Service {
 public:
  const std::string& GetName() const override { return name; }
  const ClusterConfig& GetConfig() const override { return config; }
  uint64_t GetClusterId() const override { return 1; }
  const pb::ReadSetting& GetReadSetting() const override { return read_setting; }
  Task<node::Readiness> GetReadiness() override { co_return node::Readiness(); }
  void StartWrite(pb::WriteRequest, Callback<uint64_t> callback, node::RequestOrigin origin) override {
    origins.push_back(std::move(origin));
    writes.push_back(std::move(callback));
  }
  bool StartLookup(const node::LookupRequest& request, Callback<node::LookupReply> callback) override {
    lookup_snapshots.push_back(request.snapshot);
    lookups.push_back(std::move(callback));
    return chooses_snapshots_at_once;
  }
  node::LookupHistogram& GetLookupHistogram() override { return histogram; }
  void StartSearch(node::SearchRequest, Callback<node::LookupReply> callback) override {
    lookups.push_back(std::move(callback));
  }
  Task<std::string> GetChanges(uint64_t, uint32_t) override { co_return std::string(1 << 20, 'x'); }
  Task<uint64_t> GetOffset(std::string) override { co_return 0; }
  Task<> PinSnapshot(pb::PinRequest) override { co_return; }
  Task<> ExportOffsets(pb::PinRequest, std::function<void(const std::vector<node::SourceOffset>&)>) override {
    co_return;
  }
  Task<pb::SnapshotRecord> TakeSnapshot(pb::SnapshotRequest, std::stop_token, node::RequestOrigin) override {
    co_return pb::SnapshotRecord();
  }
  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest, std::stop_token) override {
    co_return pb::SnapshotRecord();
  }
  Task<pb::SnapshotHistory> GetHistory(pb::HistoryRequest) override { co_return pb::SnapshotHistory(); }
  Task<pb::ClusterStatus> GetStatus() override {
    pb::ClusterStatus status;
    status.mutable_snapshot()->set_snapshot(7);
    co_return status;
  }
  Task<pb::ClusterStatus> GetCoordinatorStatus() override { return GetStatus(); }
  pb::RoutingTable GetRoutingTable() const override { return {}; }
  std::optional<ShardHash> GetShardHash() const override { return std::nullopt; }
  Task<node::MemberSurvey> SurveyMembers() override { co_return node::MemberSurvey(); }
  bool IsCutOff() const override { return false; }
  std::string_view FindRedirect(const node::LookupRequest&) const override { return {}; }
  Task<pb::InspectReply> InspectId(pb::InspectRequest) override { co_return pb::InspectReply(); }
  Task<pb::ExportReply> ExportShard(pb::ExportRequest) override { co_return pb::ExportReply(); }
  Task<> RunAdminAction(pb::AdminRequest, node::RequestOrigin) override { co_return; }

  std::string name;
  ClusterConfig config;
  pb::ReadSetting read_setting;
  bool chooses_snapshots_at_once = false;
  node::LookupHistogram histogram;
  std::vector<Callback<uint64_t>> writes;
  std::vector<node::RequestOrigin> origins;
  std::vector<uint64_t> lookup_snapshots;
  std::vector<Callback<node::LookupReply>> lookups;
};

}  // namespace snapknn::server
