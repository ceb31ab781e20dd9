#include "node/lookup/member_surveyor.h"

#include <cstring>

#include "protocol/read_setting.h"

namespace snapknn::node {
namespace {

// It is below a client's timeout for a lookup, whatever the failure timeout is.
constexpr Duration kMemberReportTimeout = 500ms;

}  // namespace

MemberSurveyor::MemberSurveyor(Runtime& runtime, rpc::Rpc& rpc, const engine::Engine& engine,
                               const CoordinatorLink& link)
    : runtime_(runtime), rpc_(rpc), engine_(engine), link_(link) {
  rpc.ServeInline(rpc::Method::kGetMemberReport, [this](const std::string&) {
    const Report report = CreateReport();
    return std::string(reinterpret_cast<const char*>(&report), sizeof(report));
  });
}

Task<MemberSurvey> MemberSurveyor::SurveyMembers() {
  const Report own_report = CreateReport();
  const auto topology = engine_.GetTopology();  // The engine may replace it during the calls.
  MemberSurvey survey{.member_count = own_report.member_count};
  co_await RunConcurrently(runtime_, topology->GetLiveNodes().size(), [&](size_t index) -> Task<> {
    const rpc::NodeId node = topology->GetLiveNodes()[index];
    Report report = own_report;
    if (topology->GetMember(node).name() != rpc_.GetSelf().name) {
      Result<Report> reply = co_await CatchError(FetchReport(topology->GetDestination(node)));
      if (!reply.IsOk()) co_return;
      report = reply.GetValue();
    }
    survey.member_count = std::max(survey.member_count, report.member_count);
    survey.members.push_back({.endpoint = topology->GetMember(node).endpoint(),
                              .has_coordinator = report.has_coordinator != 0,
                              .is_fenced = report.is_fenced != 0,
                              .snapshot = report.snapshot});
  });
  co_return survey;
}

MemberSurveyor::Report MemberSurveyor::CreateReport() const {
  const pb::Publication& publication = engine_.GetPublication();
  if (!engine_.GetTopology() || publication.snapshots().empty())
    throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  const auto& members = engine_.GetTopology()->GetPlacement().members();
  return {.has_coordinator = link_.IsConnected(),
          .is_fenced = IsFenced(publication.reads()),
          .snapshot = publication.snapshots().rbegin()->snapshot(),
          .member_count = static_cast<uint64_t>(std::ranges::count(members, false, &pb::Member::is_retired))};
}

Task<MemberSurveyor::Report> MemberSurveyor::FetchReport(net::Destination destination) {
  const std::string bytes = co_await rpc_.CallBytes(destination, rpc::Method::kGetMemberReport,
                                                    ShareBytes(""), {kMemberReportTimeout});
  Report report;
  if (bytes.size() < sizeof(report)) {
    throw Error(ErrorCode::kTryAgain, "the report of {} has {} bytes, but needs {}", destination.address,
                bytes.size(), sizeof(report));
  }
  std::memcpy(&report, bytes.data(), sizeof(report));
  co_return report;
}

}  // namespace snapknn::node
