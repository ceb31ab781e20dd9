#include "protocol/label_json.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "protocol/labels.h"
#include "protocol/write_request.h"

namespace snapknn::label_json_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using namespace std::string_literals;

std::string ParseFilter(std::string_view json) { return ParseLabelJson(LabelKind::kFilter, json); }

// Returns an array of `count` labels, of which `distinct_count` are distinct.
std::string CreateLabelArray(size_t count, size_t distinct_count) {
  std::string json = "[";
  for (size_t index = 0; index < count; ++index) json += fmt::format(R"("{}",)", index % distinct_count);
  json.back() = ']';
  return json;
}

pb::WriteRequest CreateItemWrite(const std::string& labels_json) {
  pb::WriteRequest request;
  request.set_item_ids(std::string(ViewBytes(std::vector<uint64_t>{5, 6})));
  request.set_item_vectors(std::string(2 * sizeof(float), 0));
  request.set_item_labels_json(labels_json);
  PrepareWrite({.dimension = 1}, request);
  return request;
}

TEST(LabelJsonTest, TheEncodingsAreThoseOfTheStoredFormat) {
  EXPECT_EQ(ParseLabelJson(LabelKind::kLabels, R"(["b", "\u00e9", "ab", "b"])"), "\2ab\1b\2é");
  EXPECT_EQ(ParseFilter(R"({"any_of": [["c", "b"], ["a"], ["b", "c", "b"]], "none_of": ["z"]})"),
            "\1z\0\1a\0\1b\1c"s);
  EXPECT_EQ(ParseFilter(R"({"none_of": [], "any_of": []})"), "");
}

TEST(LabelJsonTest, LabelsKeepTheirBytes) {
  const std::vector<std::string> labels = {"\0"s,  "\0\0\1"s, "\"", "\\u0041",
                                           "a\nb", "\x7f",    "😀", std::string(128, 'x')};
  const std::string filter = EncodeFilter({labels, {labels[0]}}, labels);
  EXPECT_EQ(ParseFilter(FormatLabelJson(LabelKind::kFilter, filter)), filter);
  EXPECT_TRUE(PassesFilter(EncodeLabels({labels[0]}), EncodeFilter({labels, {labels[0]}}, {labels[1]})));
  EXPECT_FALSE(PassesFilter(EncodeLabels({labels[1]}), EncodeFilter({labels, {labels[0]}})));
}

TEST(LabelJsonTest, TheLimitsCountDistinctLabels) {
  const auto parse_labels = [](size_t count, size_t distinct_count) {
    return ParseLabelJson(LabelKind::kLabels, CreateLabelArray(count, distinct_count));
  };
  EXPECT_EQ(parse_labels(10'000, 256), parse_labels(256, 256));
  EXPECT_THAT([&] { parse_labels(257, 257); }, ThrowsMessage<Error>(HasSubstr("the limit is 256")));
  EXPECT_THAT([&] { parse_labels(1'000'000, 1'000'000); }, ThrowsMessage<Error>(HasSubstr("at least 513 ")));
}

TEST(LabelJsonTest, ACombinedFilterPassesWhatBothPass) {
  const std::vector<std::string> filters = {"", EncodeFilter({{"a", "b"}}), EncodeFilter({{"a"}, {"c"}}),
                                            EncodeFilter({}, {"b", "c"}), EncodeFilter({{"c"}}, {"a"})};
  for (const std::string& labels : {""s, "\1a"s, "\1b"s, "\1c"s, "\1a\1c"s, "\1a\1b\1c"s}) {
    for (const std::string& first : filters) {
      for (const std::string& second : filters) {
        EXPECT_EQ(PassesFilter(labels, CombineFilters(first, second)),
                  PassesFilter(labels, first) && PassesFilter(labels, second));
      }
    }
  }
}

TEST(LabelJsonTest, ATokenCoversTheLabelsButNotTheirOrder) {
  const auto hash_contents = [](const std::string& json) {
    return CreateTokenRecord(CreateItemWrite(json), 0).content_hash;
  };
  EXPECT_EQ(hash_contents(R"([["a","b"],[]])"), hash_contents(R"([["b", "a", "a"], [ ]])"));
  EXPECT_NE(hash_contents(R"([["a","b"],[]])"), hash_contents(R"([["a"],["b"]])"));
  pb::WriteRequest unlabeled = CreateItemWrite(R"([["a"],[]])");
  unlabeled.clear_item_label_ends();
  unlabeled.clear_item_labels();
  EXPECT_EQ(hash_contents("[[],[]]"), CreateTokenRecord(unlabeled, 0).content_hash);
}

TEST(LabelJsonTest, AColumnFillsTheRowsAroundItsFirstLabel) {
  EXPECT_EQ(GetItemLabels(CreateItemWrite("[[],[]]")).GetRowCount(), 0);
  const pb::WriteRequest request = CreateItemWrite(R"([[],["a"]])");
  EXPECT_EQ(FormatColumnJson(LabelKind::kLabels, GetItemLabels(request), request.item_ids()),
            R"([[],["a"]])");
}

}  // namespace
}  // namespace snapknn::label_json_test
