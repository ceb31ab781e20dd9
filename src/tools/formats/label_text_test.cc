#include "tools/formats/label_text.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "protocol/labels.h"

namespace snapknn::formats::label_text_test {
namespace {

using enum LabelKind;

TEST(LabelTextTest, ReadsTheListsOfEachWriter) {
  const std::string expected = EncodeLabels({"a b", "it's", "\"q\\x", "NULL", "é\u00a0"});
  for (const char* text :
       {R"(["a b", "it's", "\"q\\x", "NULL", "\u00e9\u00a0"])",
        R"(['a b', "it's", '"q\\x', 'NULL', 'é\xa0'])", "['a b' \"it's\" '\"q\\\\x'\n 'NULL' 'é\\xa0']",
        "{\"a b\",it's,\"\\\"q\\\\x\",\"NULL\",é\u00a0}"}) {
    EXPECT_EQ(ParseLabelText(kLabels, text), expected) << text;
  }
  for (const char* text : {"", " ", "null", "\\N", "[]", "{}"})
    EXPECT_EQ(ParseLabelText(kLabels, text), "") << text;
}

TEST(LabelTextTest, ANullKeyOfAFilterIsAbsent) {
  for (const char* text :
       {R"({"any_of": [["None"]], "none_of": null})", "{'any_of': [['None']], 'none_of': None}"})
    EXPECT_EQ(ParseLabelText(kFilter, text), EncodeFilter({{"None"}})) << text;
}

TEST(LabelTextTest, RefusesTextWhoseLabelsAreUncertain) {
  for (const char* text : {"a", "a,b", "[a, b]", "['a' ... 'z']", "['a', None]", "{a,NULL}", "{a,}",
                           "{'a', 'b'}", "{{a},{b}}", R"({"a": true})", "['a", "[1]"}) {
    EXPECT_THROW(ParseLabelText(kLabels, text), Error) << text;
  }
}

}  // namespace
}  // namespace snapknn::formats::label_text_test
