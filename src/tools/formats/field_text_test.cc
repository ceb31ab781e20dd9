#include "tools/formats/field_text.h"

#include <gmock/gmock.h>

#include <bit>
#include <cmath>
#include <random>

#include "base/error.h"
#include "protocol/time_limits.h"

namespace snapknn::formats::field_text_test {
namespace {

auto ThrowsError(const std::string& text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); }

std::vector<float> ReadVector(std::string_view text) {
  std::vector<float> vector;
  ParseVector(text, vector);
  return vector;
}

TEST(FieldTextTest, ConvertsSignedIdsToTheSameBits) {
  EXPECT_EQ(ParseId("-1", true), UINT64_MAX);
  EXPECT_EQ(ParseId(" 010 ", false), 10);
  EXPECT_EQ(FormatId(uint64_t{1} << 63, true).str(), "-9223372036854775808");
  EXPECT_THAT([] { ParseId("-9223372036854775809", true); }, ThrowsError("up to 64 bits"));
}

TEST(FieldTextTest, AcceptsDecimalIdsThatCannotBeRounded) {
  EXPECT_EQ(ParseId("300.000000000000000000", false), 300);
  EXPECT_EQ(ParseId("0E-18", false), 0);
  for (const char* text : {"3.0", "3.500", ".00", "9007199254740992.00"})
    EXPECT_THROW(ParseId(text, false), Error) << text;
}

TEST(FieldTextTest, EqualsStrtodNextToTheMidpointsOfFloat32) {
  std::mt19937_64 generator(1);
  std::vector<std::string> numbers = {"-0.0", "0.0", "9.99999999999999999999", "1.5e3",
                                      "0.00000000000000001"};
  while (numbers.size() < 300'000) {
    const float lower = std::ldexp(std::uniform_real_distribution<float>(-10, 10)(generator),
                                   -static_cast<int>(generator() % 30));
    const double midpoint = (double{lower} + std::nextafter(lower, INFINITY)) / 2;
    for (const double value : {std::nextafter(midpoint, -10), midpoint, std::nextafter(midpoint, 10)}) {
      numbers.push_back(fmt::format("{:.{}f}", value, generator() % 36));
    }
  }
  const std::vector<float> vector = ReadVector(fmt::format("[{}]", fmt::join(numbers, ",")));
  for (size_t index = 0; index < numbers.size(); ++index) {
    const auto expected = static_cast<float>(std::strtod(numbers[index].c_str(), nullptr));
    ASSERT_EQ(std::bit_cast<uint32_t>(vector.at(index)), std::bit_cast<uint32_t>(expected)) << numbers[index];
  }
}

TEST(FieldTextTest, ParsesEverySpellingOfOneTime) {
  for (const char* text :
       {"1900000020000", "1900000020000.0", "1900000020000.9", "1.90000002e+12", "1.90000002E12",
        "1.900000020000E+12", "2030-03-17T17:47:00Z", "2030-03-17 17:47:00+00",
        "2030-03-17T23:17:00.000999+05:30", "2030-03-17 09:47:00.000 -0800", "2030-03-17 17:47:00 UTC",
        "2030-03-17T17:47Z", "20300317T174700Z", "2030-03-17T18:47:00,000123456+01:00"}) {
    EXPECT_EQ(ParseExpireTime(text), 1'900'000'020'000) << text;
  }
}

TEST(FieldTextTest, KeepsTheEndOfTheYear9999ValidInEveryZone) {
  EXPECT_EQ(ParseExpireTime("9999-12-31 23:59:59.999999Z"), kMaxExpireTimeMs);
  EXPECT_EQ(ParseExpireTime("9999-12-31 23:59:59-08"), kMaxExpireTimeMs);
}

TEST(FieldTextTest, RefusesAmbiguousTimes) {
  EXPECT_THAT([] { ParseExpireTime("2030-03-17T17:47:00"); }, ThrowsError("has no time zone"));
  EXPECT_THAT([] { ParseExpireTime("2030-03-17"); }, ThrowsError("has no time zone"));
  EXPECT_THAT([] { ParseExpireTime("1.9E+12"); }, ThrowsError("spreadsheet"));
  for (const char* text :
       {"01/02/2030", "2030-02-30T00:00:00Z", "1969-12-31T23:59:59.999Z", "1e30", "-0.5"}) {
    EXPECT_THAT([&] { ParseExpireTime(text); }, ThrowsError("must be Unix milliseconds")) << text;
  }
}

TEST(FieldTextTest, ParsesEverySpellingOfOneVector) {
  for (const char* text : {"[1,-0.5]", "[1.0, -5e-1]", "{1,-0.5}", "(1, -.5)", "[ 1.\n -0.5 ]", "1,-0.5"}) {
    EXPECT_THAT(ReadVector(text), testing::ElementsAre(1, -0.5)) << text;
  }
}

TEST(FieldTextTest, RefusesAmbiguousVectors) {
  EXPECT_THAT([] { ReadVector("[0,5 1,5]"); }, ThrowsError("both commas and spaces"));
  EXPECT_THAT([] { ReadVector("[1,,2]"); }, ThrowsError(R"(vector[1]: "" is not a number)"));
  EXPECT_THAT([] { ReadVector("[1. ... 2.]"); }, ThrowsError("tolist()"));
  EXPECT_THAT([] { ReadVector("[1, 2"); }, ThrowsError(R"("[1" is not a number)"));
}

}  // namespace
}  // namespace snapknn::formats::field_text_test
