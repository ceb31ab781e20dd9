// Asks the other members whether they have a coordinator.
//
// A node without one cannot tell by itself whether the cluster has stopped publishing. It has if at least
// half of all members lack one, because a coordinator needs a majority of them.
#pragma once

#include "node/coordinator_link.h"
#include "node/service.h"

namespace snapknn::node {

class MemberSurveyor {
 public:
  MemberSurveyor(Runtime& runtime, rpc::Rpc& rpc, const engine::Engine& engine, const CoordinatorLink& link);

  // Implements Service::SurveyMembers.
  Task<MemberSurvey> SurveyMembers();

 private:
  // The reply to Method::kGetMemberReport, as packed uint64 values.
  struct Report {
    uint64_t has_coordinator = 0;
    uint64_t is_fenced = 0;
    uint64_t snapshot = 0;
    uint64_t member_count = 0;
  };

  Report CreateReport() const;
  Task<Report> FetchReport(net::Destination destination);

  Runtime& runtime_;
  rpc::Rpc& rpc_;
  const engine::Engine& engine_;
  const CoordinatorLink& link_;
};

}  // namespace snapknn::node
