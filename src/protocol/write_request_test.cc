#include "protocol/write_request.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/large_strings.h"
#include "protocol/records.h"

namespace snapknn::write_request_test {
namespace {

TEST(WriteRequestTest, NamesTheFirstRepeatedIdOfALargeRequest) {
  pb::WriteRequest request;
  for (uint64_t id = 0; id < 300'000; ++id) AppendValue(*request.mutable_expired_item_ids(), id);
  ValidateWrite({.dimension = 1}, request);
  for (uint64_t id = 100; id > 0; --id) AppendValue(*request.mutable_expired_item_ids(), id);
  EXPECT_THAT([&] { ValidateWrite({.dimension = 1}, request); },
              testing::ThrowsMessage<Error>(testing::StartsWith("EXPIRE row 300000 (ID 100)")));
}

TEST(WriteRequestTest, BatchKeepsEveryFieldOfSmallAndLargeRequests) {
  pb::WriteBatch expected;
  std::string batch;
  for (const size_t byte_count : {size_t{8}, 3 * kLargeStringBytes + 8, size_t{0}}) {
    pb::WriteRequest& request = *expected.add_requests();
    request.set_is_initial_load(true);
    request.mutable_source()->set_name("source");
    for (int index = 0; index < pb::WriteRequest::GetDescriptor()->field_count(); ++index) {
      const google::protobuf::FieldDescriptor* field = pb::WriteRequest::GetDescriptor()->field(index);
      if (field->type() != google::protobuf::FieldDescriptor::TYPE_BYTES || byte_count == 0) continue;
      std::string blob;
      while (blob.size() < byte_count) AppendValue<uint64_t>(blob, blob.size() * 16 + index);
      pb::WriteRequest::GetReflection()->SetString(&request, field, blob);
    }
    MoveIntoBatch(request, batch);
  }
  EXPECT_TRUE(ParseMessage<pb::WriteBatch>(batch).SerializeAsString() == expected.SerializeAsString());
}

}  // namespace
}  // namespace snapknn::write_request_test
