#include "rpc/version_gate.h"

#include <gtest/gtest.h>

#include "protocol/step.pb.h"

namespace snapknn::rpc::version_gate_test {
namespace {

const Release kRelease{.cluster_versions = {7, 8},
                       .method_versions = {{static_cast<uint8_t>(Method::kPing), 8}},
                       .batch_kind_versions = {{40, 8}},
                       .field_versions = {{"snapknn.pb.StepRequest.Scatter.Slice.first_row", 8}}};

TEST(VersionGateTest, RefusesMethodsAndBatchKindsUntilTheirVersionIsActive) {
  VersionGate gate(kRelease);
  EXPECT_NO_THROW(gate.RequireMethod(Method::kHeartbeat));
  EXPECT_NO_THROW(gate.RequireBatchKinds(~(uint64_t{1} << 40)));
  EXPECT_THROW(gate.RequireMethod(Method::kPing), Error);
  EXPECT_THROW(gate.RequireBatchKinds(uint64_t{1} << 40), Error);
  gate.ObserveVersion(8);
  gate.ObserveVersion(7);
  EXPECT_NO_THROW(gate.RequireMethod(Method::kPing));
  EXPECT_NO_THROW(gate.RequireBatchKinds(uint64_t{1} << 40));
}

TEST(VersionGateTest, FindsAFieldAtAnyDepth) {
  VersionGate gate(kRelease);
  pb::StepRequest request;
  request.mutable_scatter()->add_inputs()->mutable_slice()->set_max_bytes(1);
  EXPECT_FALSE(gate.FindInactiveField(request));
  request.mutable_scatter()->add_inputs()->mutable_slice()->set_first_row(1);
  EXPECT_EQ(gate.FindInactiveField(request).value_or(VersionGate::Requirement()).name, "first_row");
  EXPECT_THROW(gate.RequireFields(request), Error);
  gate.ObserveVersion(8);
  EXPECT_NO_THROW(gate.RequireFields(request));
}

}  // namespace
}  // namespace snapknn::rpc::version_gate_test
