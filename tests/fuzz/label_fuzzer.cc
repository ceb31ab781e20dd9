// Parses the input as labels and as a filter, in each text form. Every failure must be Error(kInvalid). An
// accepted value must survive formatting, and Boost.JSON must read accepted JSON as the same value.
#include <boost/json.hpp>

#include "base/error.h"
#include "protocol/label_json.h"
#include "protocol/labels.h"
#include "tools/formats/label_text.h"

namespace snapknn {
namespace {

std::optional<std::string> TryParser(auto parse) {
  try {
    return parse();
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kInvalid);
    return std::nullopt;
  }
}

std::string EncodeWithBoost(LabelKind kind, std::string_view json) {
  using Labels = std::vector<std::string>;
  const boost::json::value value = boost::json::parse(json);
  if (kind == LabelKind::kLabels) return EncodeLabels(value_to<Labels>(value));
  const boost::json::value* const any_of = value.as_object().if_contains("any_of");
  const boost::json::value* const none_of = value.as_object().if_contains("none_of");
  return EncodeFilter(any_of != nullptr ? value_to<std::vector<Labels>>(*any_of) : std::vector<Labels>(),
                      none_of != nullptr ? value_to<Labels>(*none_of) : Labels());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view text(data, size);
  for (const LabelKind kind : {LabelKind::kLabels, LabelKind::kFilter}) {
    const auto from_json = TryParser([&] { return ParseLabelJson(kind, text); });
    const auto from_table = TryParser([&] { return formats::ParseLabelText(kind, text); });
    SNAPKNN_CHECK(!from_json || (from_json == from_table && from_json == EncodeWithBoost(kind, text)));
    if (!from_table) continue;
    const std::string json = FormatLabelJson(kind, *from_table);
    SNAPKNN_CHECK(json.size() < EstimateLabelJsonBytes(*from_table) &&
                  ParseLabelJson(kind, json) == from_table);
  }
  return 0;
}

}  // namespace snapknn
