#include "tools/formats/json_lines.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "tools/formats/temporary_directory.h"

namespace snapknn::formats {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

std::vector<JsonRow> ReadRows(std::string_view contents, size_t chunk_bytes = 1) {
  const TemporaryDirectory directory;
  const JsonLinesFile file(directory.WriteFile("a.jsonl", contents), chunk_bytes);
  std::vector<JsonRow> rows;
  for (size_t index = 0; index < file.GetChunkCount(); ++index) {
    file.VisitRows(index, [&](const JsonRow& row) { rows.push_back(row); });
  }
  return rows;
}

TEST(JsonLinesTest, AcceptsByteOrderMarkCrlfAndBlankLinesAtAnyChunkSize) {
  const std::string contents =
      "\xef\xbb\xbf{\"id\": 18446744073709551615, \"vector\": [1, -2.5e0], \"expire_time_ms\": 9}\r\n \r\n\n"
      R"({"tags": {"id": [null, {}]}, "expire_time_ms": null, "vector": [1e-999], "id": "9007199254740993"})";
  for (size_t chunk_bytes = 0; chunk_bytes <= contents.size(); ++chunk_bytes) {
    EXPECT_THAT(ReadRows(contents, chunk_bytes),
                ElementsAre(FieldsAre(UINT64_MAX, ElementsAre(1, -2.5), 9, IsEmpty()),
                            FieldsAre(9007199254740993, ElementsAre(0), std::nullopt, ElementsAre("tags"))));
  }
}

TEST(JsonLinesTest, AcceptsAnExpireTimeFromAFloatingPointColumn) {
  EXPECT_EQ(ReadRows(R"({"id": 0, "vector": [], "expire_time_ms": 1900000000000.0})")[0].expire_time_ms,
            1'900'000'000'000);
}

TEST(JsonLinesTest, RoundsLikeACastFromFloat64) {
  // Each value is the float64 just above the midpoint of two float32 values.
  for (float lower = 0.001F; lower < 1000; lower *= 1.1F) {
    const float upper = std::nextafter(lower, INFINITY);
    const double value = std::nextafter((double{lower} + upper) / 2, INFINITY);
    EXPECT_THAT(ReadRows(fmt::format(R"({{"id": 0, "vector": [{}]}})", value))[0].vector, ElementsAre(upper));
  }
}

TEST(JsonLinesTest, EqualsStrtodInEveryNotation) {
  std::mt19937_64 generator(1);
  std::vector<std::string> numbers = {"-0.0", "0", "18446744073709551615", "-9223372036854775808", "1e-45"};
  while (numbers.size() < 200'000) {
    const double value = std::ldexp(static_cast<double>(static_cast<int64_t>(generator())),
                                    static_cast<int>(generator() % 280) - 220);
    const int precision = static_cast<int>(generator() % 30);
    numbers.insert(numbers.end(), {fmt::format("{}", value), fmt::format("{:.{}e}", value, precision),
                                   fmt::format("{:.{}f}", value, precision)});
  }
  const JsonRow row = ReadRows(fmt::format(R"({{"id": 0, "vector": [{}]}})", fmt::join(numbers, ","))).at(0);
  for (size_t index = 0; index < numbers.size(); ++index) {
    ASSERT_EQ(row.vector.at(index), static_cast<float>(std::strtod(numbers[index].c_str(), nullptr)))
        << numbers[index];
  }
}

TEST(JsonLinesTest, NamesTheLineAndTheProblem) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"id": -1, "vector": []})", R"("id" must be an integer from 0 to 2^64-1, found -1)"},
      {R"({"id": 18446744073709551616})",
       R"("id" must be an integer from 0 to 2^64-1, found 18446744073709551616)"},
      {R"({"id": 1.0})", R"("id" must be an integer from 0 to 2^64-1, found 1.0)"},
      {R"({"id": "a\n"})", "\"id\" must be an integer from 0 to 2^64-1, found \"a\n\""},
      {R"({"id": 1, "id": 2})", R"(the field "id" occurs twice)"},
      {R"({"id": 1})", R"(the object has no field "vector")"},
      {R"({"vector": [1]})", R"(the object has no field "id")"},
      {R"({"vector": 1})", R"("vector" must be an array of numbers, found 1)"},
      {R"({"vector": [[1]]})", R"("vector" must be an array of numbers, found an array)"},
      {R"({"vector": [null]})", R"("vector" must be an array of numbers, found null)"},
      {R"({"vector": [0, 1e39]})", "vector[1]: 1e39 overflows float32"},
      {R"({"vector": [1e999]})", "vector[0]: 1e999 overflows float32"},
      {R"({"vector": [NaN]})", "invalid JSON at byte 13 (syntax error): NaN]}"},
      {R"({"expire_time_ms": -2})", R"("expire_time_ms" must be -1 (never) or Unix milliseconds, found -2)"},
      {R"({"id": 1, "vector": []} {})", "invalid JSON at byte 25 (text after the object): {}"},
      {R"({"id": 1, "vector": [1)", "invalid JSON"},
      {"[1]", "each line must be one JSON object, found an array"}};
  for (const auto& [line, message] : cases) {
    EXPECT_THAT([&] { ReadRows("{\"id\": 0, \"vector\": []}\n\n" + line); },
                ThrowsMessage<Error>(HasSubstr("a.jsonl: line 3: " + message)));
  }
}

}  // namespace
}  // namespace snapknn::formats
