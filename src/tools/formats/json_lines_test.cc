#include "tools/formats/json_lines.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "tools/formats/temporary_directory.h"

namespace snapknn::formats::json_lines_test {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

struct JsonRow {
  uint64_t id;
  std::vector<float> vector;
  std::optional<int64_t> expire_time_ms;
  std::vector<std::string> unread_columns;
};

std::vector<JsonRow> ReadRows(std::string_view contents, size_t chunk_bytes = 1) {
  const TemporaryDirectory directory;
  const auto reader =
      OpenJsonLines(directory.WriteFile("a.jsonl", contents), {}, {.text_bytes = chunk_bytes});
  std::vector<JsonRow> rows;
  while (const TableChunk chunk = reader->ReadChunk()) {
    chunk([&](const TableRow& row) {
      rows.push_back({row.id,
                      {row.vector.begin(), row.vector.end()},
                      row.expire_time_ms,
                      {row.unread_columns.begin(), row.unread_columns.end()}});
    });
  }
  return rows;
}

TEST(JsonLinesTest, AcceptsByteOrderMarkCrlfAndBlankLinesAtAnyChunkSize) {
  const std::string contents =
      "\xef\xbb\xbf{\"id\": 18446744073709551615, \"vector\": [1, -2.5e0], \"expire_time_ms\": 9}\r\n \r\n\n"
      R"({"tags": {"id": [null, {}]}, "expire_time_ms": null, "vector": [1e-999], "id": "9007199254740993"})";
  for (size_t chunk_bytes = 0; chunk_bytes <= contents.size(); ++chunk_bytes) {
    EXPECT_THAT(
        ReadRows(contents, chunk_bytes),
        ElementsAre(FieldsAre(UINT64_MAX, ElementsAre(1, -2.5), 9, IsEmpty()),
                    FieldsAre(9007199254740993, ElementsAre(0), std::nullopt, ElementsAre("tags.id"))));
  }
}

TEST(JsonLinesTest, ReadsAnArrayOfObjectsAtAnyChunkSize) {
  const std::string contents =
      "\xef\xbb\xbf\n[\r\n"
      R"({"id": 1, "a": {"b": "}\"\\"},)"
      "\n"
      R"("vector": [2]} , {"id": 3, "vector": [4]}] [] [{"id": 5, "vector": [6]}])";
  for (size_t chunk_bytes = 0; chunk_bytes <= contents.size(); ++chunk_bytes) {
    EXPECT_THAT(ReadRows(contents, chunk_bytes),
                ElementsAre(FieldsAre(1, ElementsAre(2), std::nullopt, ElementsAre("a.b")),
                            FieldsAre(3, ElementsAre(4), std::nullopt, IsEmpty()),
                            FieldsAre(5, ElementsAre(6), std::nullopt, IsEmpty())));
  }
}

TEST(JsonLinesTest, NamesTheRowOfAnInvalidArray) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "invalid JSON array: the file ends within the array"},
      {R"(, {"id": 1)", "invalid JSON array: the file ends within the array"},
      {R"( {"id": 1}])", R"(invalid JSON array: expected one of ",]")"},
      {", [1]]", R"(invalid JSON array: expected one of "{]")"},
      {R"(, {"id": 1}])", R"(the object has no field "vector")"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT([&] { ReadRows(R"([{"id": 0, "vector": [1]})" + text); },
                ThrowsMessage<Error>(HasSubstr("a.jsonl: row 1: " + message)));
  }
}

TEST(JsonLinesTest, AcceptsAnExpireTimeFromAFloatingPointColumn) {
  EXPECT_EQ(ReadRows(R"({"id": 0, "vector": [], "expire_time_ms": 1900000000000.0})")[0].expire_time_ms,
            1'900'000'000'000);
}

TEST(JsonLinesTest, AcceptsNanInAnUnreadField) {
  EXPECT_THAT(ReadRows(R"({"a": NaN, "id": 1, "b": [-Infinity], "vector": [2]})"),
              ElementsAre(FieldsAre(1, ElementsAre(2), std::nullopt, ElementsAre("a", "b"))));
}

TEST(JsonLinesTest, ReadsTheVectorsOfSparkAndPgvector) {
  for (const char* vector : {R"("[0,2.5,0]")", R"({"type": 1, "size": null, "values": [0, 2.5, 0]})",
                             R"({"type": 0, "size": 3, "indices": [1], "values": [2.5]})"}) {
    EXPECT_THAT(ReadRows(fmt::format(R"({{"id": 0, "vector": {}}})", vector))[0].vector,
                ElementsAre(0, 2.5, 0));
  }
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
      {R"({"id": -1, "vector": []})", "ID -1 is negative; pass --signed-ids"},
      {R"({"id": 18446744073709551616})", R"(ID "18446744073709551616" is not an integer of up to 64 bits)"},
      {R"({"id": 1.0})", R"(ID "1.0" is not an integer of up to 64 bits; a floating-point ID)"},
      {R"({"id": "a\nb"})", R"(ID "a\nb" is not an integer)"},
      {R"({"id": 1, "id": 2})", R"(the field "id" occurs twice)"},
      {R"({"id": 1, "v": [1]})",
       R"(the object has no field "vector"; add it, or pass --vector-column with one of "v")"},
      {R"({"vector": [1]})", R"(the object has no field "id")"},
      {R"({"vector": null})", R"("vector" is "null", but must be an array of numbers)"},
      {R"({"vector": [[1]]})", R"(vector[0]: "[" is not a number)"},
      {R"({"vector": [null]})", R"(vector[0]: "null" is not a number)"},
      {R"({"vector": [0, 1e39]})", R"(vector[1]: "1e39" overflows float32)"},
      {R"({"vector": [1e999]})", R"(vector[0]: "1e999" overflows float32)"},
      {R"({"vector": [NaN]})", R"(vector[0]: "NaN" is not finite)"},
      {R"({"vector": {"size": 2, "indices": [2], "values": [1]}})", "a sparse vector needs"},
      {R"({"expire_time_ms": -2})", R"(the expire time "-2" must be Unix milliseconds)"},
      {R"({"id": 1, "vector": []} {})", "invalid JSON: text follows the object"},
      {R"({"id": 1, "vector": [1)", "invalid JSON"},
      {R"({"id": 1, "vector": [1 2]})", "invalid JSON"},
      {R"({"id": 1, "vector": [1], "a": {"id": 2, "vector": [1]})", "invalid JSON"},
      {R"({"vector": {"image": [1]}})",
       R"("vector" is an object; pass --vector-column with one of "vector.image")"},
      {R"({"id": {"0": 7, "1": 8}})",
       R"("id" is an object whose keys are numbers; write one object per row)"},
      {R"({"id": 1, "v0": 1, "v1": 2, "v2": 3})",
       R"(the object has no field "vector"; "v0" to "v2" look like one column per component)"},
      {"[1]", R"(invalid JSON in "[1]"; each line must be one JSON object)"}};
  for (const auto& [line, message] : cases) {
    EXPECT_THAT([&] { ReadRows("{\"id\": 0, \"vector\": []}\n\n" + line); },
                ThrowsMessage<Error>(HasSubstr("a.jsonl: line 3: " + message)));
  }
}

}  // namespace
}  // namespace snapknn::formats::json_lines_test
