#include "node/write/pipelined_write.h"

#include <gmock/gmock.h>

namespace snapknn::node::pipelined_write_test {
namespace {

TEST(PipelinedWriteTest, FindsTheDependentWritesOfABatch) {
  const PipelinedWrite first{.keys = {1}};
  const PipelinedWrite second{.keys = {2}};
  const PipelinedWrite large{.has_all_keys = true};
  const std::vector<std::pair<uint64_t, const PipelinedWrite*>> writes{
      {1, &first}, {1, &second}, {2, &first}, {0, nullptr}, {1, &first}, {2, &large}, {2, &second}};
  EXPECT_THAT(FindDependentWrites(writes),
              testing::ElementsAre(false, false, false, false, true, true, true));
}

}  // namespace
}  // namespace snapknn::node::pipelined_write_test
