#include "metadata/checksums.h"

#include <gtest/gtest.h>

namespace snapknn::metadata::checksums_test {
namespace {

TEST(ChecksumsTest, TransactionsKeepTheChecksumOfTheRemainingRows) {
  RowChecksums checksums;
  for (const char* key : {"a", "b", "c", "d"}) checksums.PutRow({key, "old"});
  const MetadataTransaction transaction{.puts = {{"a", "new"}, {"e", "new"}},
                                        .deleted_ranges = {{"b", "d"}, {"c", "d"}, {"z", "a"}}};
  const uint64_t expected = HashKeyValue("a", "new") ^ HashKeyValue("d", "old") ^ HashKeyValue("e", "new");
  EXPECT_EQ(checksums.ComputeChecksumAfter(transaction), expected);
  checksums.ApplyTransaction(transaction);
  EXPECT_EQ(checksums.GetChecksum(), expected);
}

void VerifyRow(const pb::Head& head, const std::string& key, const std::string& value) {
  ContentVerifier verifier;
  verifier.AddPair(GetDefaultHeadKey(), AppendChecksum(GetDefaultHeadKey(), head.SerializeAsString()));
  verifier.AddPair(GetDefaultDataPrefix() + key, AppendChecksum(GetDefaultDataPrefix() + key, value));
  verifier.VerifyRows();
}

TEST(ChecksumsTest, EarlierValueIsRefusedUnlessAnOlderReleaseHasWrittenTheHead) {
  pb::Head head;
  head.mutable_revision()->set_sequence(7);
  head.set_key_checksum(HashKey("source/0"));
  EXPECT_NO_THROW(VerifyRow(head, "source/0", "100"));
  EXPECT_THROW(VerifyRow(head, "source/1", "100"), Error);

  head.mutable_value_checksum()->set_sequence(7);
  head.mutable_value_checksum()->set_checksum(HashKeyValue("source/0", "200"));
  EXPECT_NO_THROW(VerifyRow(head, "source/0", "200"));
  EXPECT_THROW(VerifyRow(head, "source/0", "100"), Error);

  head.mutable_revision()->set_sequence(8);
  EXPECT_NO_THROW(VerifyRow(head, "source/0", "300"));
}

}  // namespace
}  // namespace snapknn::metadata::checksums_test
