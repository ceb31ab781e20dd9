#include "tools/formats/csv_table.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "tools/formats/temporary_directory.h"

namespace snapknn::formats::csv_table_test {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

using Rows = std::vector<std::pair<uint64_t, std::vector<float>>>;

Rows ReadRows(std::string_view contents, const TableOptions& options = {}, size_t chunk_bytes = 1) {
  const TemporaryDirectory directory;
  const auto reader =
      OpenCsvTable(directory.WriteFile("a.csv", contents), options, {.text_bytes = chunk_bytes});
  Rows rows;
  while (const TableChunk chunk = reader->ReadChunk()) {
    chunk([&](const TableRow& row) { rows.push_back({row.id, {row.vector.begin(), row.vector.end()}}); });
  }
  return rows;
}

// Returns the rows with the IDs from 0 and the vectors [ID, 0.5].
Rows CreateRows(size_t row_count) {
  Rows rows;
  for (uint64_t id = 0; id < row_count; ++id) rows.push_back({id, {static_cast<float>(id), 0.5}});
  return rows;
}

// Writes a value as Python's csv module, Spark or PostgreSQL's text format does.
std::string FormatField(const std::string& value, char separator, CsvQuoting quoting) {
  if (quoting == CsvQuoting::kNone)
    return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}, {"\t", "\\t"}});
  if (value.find_first_of(std::string("\"\r\n") + separator) == std::string::npos) return value;
  return fmt::format("\"{}\"", quoting == CsvQuoting::kRfc4180
                                   ? absl::StrReplaceAll(value, {{"\"", "\"\""}})
                                   : absl::StrReplaceAll(value, {{"\"", "\\\""}, {"\\", "\\\\"}}));
}

// Returns a file with the rows of CreateRows, and with two columns of random text at random positions.
std::string GenerateFile(size_t row_count, CsvQuoting quoting) {
  const char separator = quoting == CsvQuoting::kNone ? '\t' : *rc::gen::element(',', '\t', ';', '|');
  const char* const line_break = *rc::gen::element<const char*>("\n", "\r\n");
  std::vector<std::string> names = {"author", "id", "title", "vector"};
  for (int step = *rc::gen::inRange(0, 24); step > 0; --step) std::ranges::next_permutation(names);
  const auto text_generator = rc::gen::resize(4, rc::gen::container<std::string>(rc::gen::element(
                                                     '"', '"', '"', '\\', '\n', '\r', ' ', 'a', separator)));
  std::string text = fmt::format("{}{}", fmt::join(names, std::string(1, separator)), line_break);
  for (size_t id = 0; id < row_count; ++id) {
    const std::map<std::string, std::string> values = {{"author", *text_generator},
                                                       {"id", std::to_string(id)},
                                                       {"title", *text_generator},
                                                       {"vector", fmt::format("[{},0.5]", id)}};
    for (const std::string& name : names) {
      text += FormatField(values.at(name), separator, quoting);
      text += name == names.back() ? std::string(line_break) : std::string(1, separator);
    }
  }
  return text;
}

RC_GTEST_PROP(CsvTableTest, ReadsEveryRfc4180File, (uint8_t chunk_bytes)) {
  RC_ASSERT(ReadRows(GenerateFile(8, CsvQuoting::kRfc4180), {}, chunk_bytes) == CreateRows(8));
}

RC_GTEST_PROP(CsvTableTest, ReadsOtherQuotingCorrectlyOrRefusesIt, (uint8_t chunk_bytes)) {
  const CsvQuoting quoting = *rc::gen::element(CsvQuoting::kNone, CsvQuoting::kBackslash);
  const size_t row_count = *rc::gen::inRange(2, 6);
  const std::string text = GenerateFile(row_count, quoting);
  RC_LOG() << text;
  RC_ASSERT(ReadRows(text, {.quoting = quoting}, chunk_bytes) == CreateRows(row_count));
  try {
    RC_ASSERT(ReadRows(text, {}, chunk_bytes) == CreateRows(row_count));
  } catch (const Error& error) {
    RC_ASSERT(testing::Value(error.what(), HasSubstr("a.csv: line ")));
  }
}

TEST(CsvTableTest, NamesTheLineOfAQuoteThatMergesRows) {
  const std::vector<std::tuple<std::string, CsvQuoting, std::string>> cases = {
      {"id\ttitle\tvector\n0\ta\t[0,0.5]\n1\t\"Night\t[1,0.5]\n2\t7\" edit\t[2,0.5]\n", CsvQuoting::kNone,
       "text follows a closing quote in the row that ends on line 4"},
      {"id\ttitle\tvector\n0\ta\t[0,0.5]\n1\t\"Night\t[1,0.5]\n2\t7\"\t[2,0.5]\n", CsvQuoting::kNone,
       "continues to line 4, but these lines are also rows"},
      {"id\tvector\ttitle\n0\t[0,0.5]\ta\n1\t[1,0.5]\t\"Night\n2\t[2,0.5]\tb\n", CsvQuoting::kNone,
       "a quote is not closed"},
      {"id,title,vector\n0,a,0 0.5\n1,\"7\\\"\",1 0.5\n2,\"12\\\"\",2 0.5\n", CsvQuoting::kBackslash,
       "text follows a closing quote in the row that ends on line 4"},
      {"id,title,vector\n0,a,0 0.5\n1,\"\\\"a\\\", b\",1 0.5\n2,b,2 0.5\n", CsvQuoting::kBackslash,
       "expected 3 columns, found 4"},
      {"author;title;id;vector\n;;0;0 0.5\n\"\n;\\\"\";;1;1 0.5\n;\";\\\\\";2;2 0.5\n",
       CsvQuoting::kBackslash, "continues to line 5, but these lines are also rows"}};
  for (const auto& [text, quoting, message] : cases) {
    for (size_t chunk_bytes = 0; chunk_bytes <= text.size(); ++chunk_bytes) {
      EXPECT_THAT([&] { ReadRows(text, {}, chunk_bytes); },
                  ThrowsMessage<Error>(
                      AllOf(HasSubstr("a.csv: line 3: "), HasSubstr(message), HasSubstr("--quoting"))));
      EXPECT_EQ(ReadRows(text, {.quoting = quoting}, chunk_bytes), CreateRows(3));
    }
  }
}

TEST(CsvTableTest, DoesNotGiveARowWithoutAVectorThatOfTheNextRow) {
  EXPECT_THAT([] { ReadRows("id\ttitle\tvector\n0\t\"a\t\\N\n1\t7\"\t[1,0.5]\n"); },
              ThrowsMessage<Error>(HasSubstr("line 2: a quoted value continues to line 3")));
}

TEST(CsvTableTest, DoesNotSkipTheEndOfAMergedRow) {
  const std::string text = "id|vector|author|title\n0|0 0.5||\"\\\"\"\n1|1 0.5|\"\n||a\"|\n";
  EXPECT_THAT([&] { ReadRows(text); }, ThrowsMessage<Error>(HasSubstr("line 4")));
  EXPECT_EQ(ReadRows(text, {.quoting = CsvQuoting::kBackslash}), CreateRows(2));
}

TEST(CsvTableTest, DoesNotMergeRowsIntoTheHeader) {
  EXPECT_THAT([] { ReadRows("id\tvector\t\"title\n0\t[0,0.5]\t7\"\n"); },
              ThrowsMessage<Error>(HasSubstr("line 1: a quote is not closed")));
}

TEST(CsvTableTest, ReadsQuotedRowsAsTextOnRequest) {
  EXPECT_EQ(
      ReadRows("id\tvector\ttitle\n0\t[0,0.5]\t\"a\n1\t[1,0.5]\tb\"\n", {.quoting = CsvQuoting::kRfc4180}),
      CreateRows(1));
}

TEST(CsvTableTest, ReadsEveryLayoutAtAnyChunkSize) {
  for (const std::string_view text : {
           "\xef\xbb\xbf\r\n \r\nID;Vector\r\n0;0,0.5\r\n;\r\n\r\n1;1,0.5",
           "id,vector\r0,\"0\n0.5\"\r1,1 0.5\r",
           "id,vector\r\r\n0,0 0.5\r\r\n1,1 0.5\r\r\n",
           "\"id\", \"vector\"\n\"0\", \"[0,\n0.5]\" \n1, \"[1,0.5]\"\n",
           "id,vector\n0,0 0.5\n\xef\xbb\xbfid,vector\n1,1 0.5\n",
           "id,vector,title\n0,0 0.5,\"Paris\n2019,12,France\n2020,1,\"\n1,1 0.5,\"a \\\"b\\\" c\"\n",
           "id\ttitle\tvector\n0\t\"Night\" train\t[0,0.5]\n1\t7\" edit\t[1,0.5]\n",
       }) {
    for (size_t chunk_bytes = 0; chunk_bytes <= text.size(); ++chunk_bytes)
      EXPECT_EQ(ReadRows(text, {}, chunk_bytes), CreateRows(2)) << text;
  }
}

TEST(CsvTableTest, ReadsARowOfSeveralMegabytes) {
  std::string title;
  while (title.size() < 5'000'000) title += "a, \"\"b\"\"\n";
  EXPECT_EQ(ReadRows(fmt::format("id,title,vector\n0,\"{}\",0 0.5\n1,,1 0.5\n", title)), CreateRows(2));
}

TEST(CsvTableTest, FindsTheSeparatorWithoutAHeader) {
  const TableOptions options{.id_column = "2", .vector_column = "3", .has_header = false};
  for (const char* text : {"\"a\nb\",0,0 0.5\ne,1,1 0.5\n", "a,b,c,d\t0\t[0,0.5]\ne\t1\t[1,0.5]\n",
                           "a;b;c;d,0,\"[0,0.5]\"\ne,1,1 0.5\n"}) {
    EXPECT_EQ(ReadRows(text, options), CreateRows(2));
    EXPECT_THAT([&] { ReadRows(text); }, ThrowsMessage<Error>(HasSubstr("--no-header")));
  }
  EXPECT_THAT(
      [] { ReadRows("0\t\"a\t{0,1,2}\n", {.id_column = "1", .vector_column = "2", .has_header = false}); },
      ThrowsMessage<Error>(HasSubstr("line 1: a quote is not closed")));
}

TEST(CsvTableTest, NamesTheLineAndTheProblem) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"1,a,[1,0.5]", ": expected 3 columns, found 4"},
      {"1,a", ": expected 3 columns, found 2"},
      {"x,a,1 0.5", R"(, column "id": ID "x" is not an integer)"},
      {"1,a,", R"(, column "vector": the vector of ID 1 is null)"},
      {"vector,title,id", ": this header has other columns than the first"}};
  for (const auto& [line, message] : cases) {
    EXPECT_THAT([&] { ReadRows("\nid,title,vector\n0,\"a\nb\",0 0.5\n" + line); },
                ThrowsMessage<Error>(HasSubstr("a.csv: line 5" + message)));
  }
}

}  // namespace
}  // namespace snapknn::formats::csv_table_test
