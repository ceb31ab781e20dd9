#include "base/byte_size.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace snapknn::byte_size_test {
namespace {

TEST(ByteSizeTest, ParsesDecimalAndBinaryUnits) {
  EXPECT_EQ(ParseByteSize("850MB"), 850'000'000);
  EXPECT_EQ(ParseByteSize("100GiB"), uint64_t{100} << 30);
  EXPECT_EQ(ParseByteSize("13.6 gb"), 13'600'000'000);
  EXPECT_EQ(ParseByteSize("010B"), 10);
}

TEST(ByteSizeTest, RejectsAmbiguousAndMalformedSizes) {
  for (const char* text : {"", "850", "850M", "MB", "0MB", "-1GB", "0x10MB", "nanMB", "infMB", "9999999TB"}) {
    EXPECT_THROW(ParseByteSize(text), Error) << text;
  }
}

TEST(ByteSizeTest, FormatsInTheLargestUnit) {
  EXPECT_EQ(FormatByteSize(850e6), "850 MB");
  EXPECT_EQ(FormatByteSize(-1.23e9), "-1.23 GB");
}

}  // namespace
}  // namespace snapknn::byte_size_test
