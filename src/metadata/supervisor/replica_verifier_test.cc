#include "metadata/supervisor/replica_verifier.h"

#include <gtest/gtest.h>

namespace snapknn::metadata::replica_verifier_test {
namespace {

TEST(ReplicaVerifierTest, RecognizesOnlyTheComparisonReads) {
  for (const char* body :
       {R"({"key":"AA==","serializable":false})",
        R"({"key":"YQ==","range_end":"Yg==","limit":"0","revision":"7","serializable":true})"}) {
    EXPECT_TRUE(IsComparisonRead("/v3/kv/range", body)) << body;
    EXPECT_FALSE(IsComparisonRead("/v3/kv/deleterange", body)) << body;
  }
  for (const char* body : {R"({"key":"YQ=="})", R"({"key":"AA==","range_end":"AA=="})",
                           R"({"key":"YQ==","range_end":"Yg==","limit":"9","revision":"7"})",
                           R"({"key":"YQ==","serializable":true})", "[]", ""}) {
    EXPECT_FALSE(IsComparisonRead("/v3/kv/range", body)) << body;
  }
}

}  // namespace
}  // namespace snapknn::metadata::replica_verifier_test
