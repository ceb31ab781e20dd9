#include "protocol/label_json.h"

#include <fmt/format.h>

#include <utility>

#include "base/error.h"
#include "protocol/json_scanner.h"
#include "protocol/labels.h"

namespace snapknn {
namespace {

constexpr size_t kMaxQuotedTokenBytes = 40;

// Reads one value after another. Methods also throw JsonScanner::SyntaxError.
class LabelJsonReader {
 public:
  LabelJsonReader(JsonScanner& scanner, bool allows_null_keys)
      : scanner_(scanner), allows_null_keys_(allows_null_keys) {}

  std::string ReadRow(LabelKind kind) {
    if (kind == LabelKind::kFilter) return ReadFilter();
    ReadLabels("labels", [&](std::string_view label) { labels_.AddLabel(label); });
    return labels_.FinishSet();
  }

  void ReadArray(std::string_view name, std::string_view expected, auto read_element) {
    if (!scanner_.AcceptToken('[')) RejectValue(name, expected);
    if (scanner_.AcceptToken(']')) return;
    do {
      read_element();
    } while (scanner_.AcceptToken(','));
    scanner_.RequireToken(']');
  }

  void RequireEnd() {
    if (!scanner_.PeekToken().empty()) throw JsonScanner::SyntaxError();
  }

 private:
  [[noreturn]] void RejectValue(std::string_view name, std::string_view expected) {
    const std::string_view token = scanner_.PeekValueToken();
    throw Error(
        ErrorCode::kInvalid, "{} must be {}, but is {}", name, expected,
        token == "{" ? "an object" : (token == "[" ? "an array" : token.substr(0, kMaxQuotedTokenBytes)));
  }

  // The result is valid until the next call.
  std::string_view TakeString() {
    const std::string_view text = DecodeJsonString(scanner_.PeekToken(), decoded_text_);
    scanner_.SkipToken();
    return text;
  }

  void ReadLabels(std::string_view name, auto add_label) {
    ReadArray(name, "an array of strings", [&] {
      if (!scanner_.PeekToken().starts_with('"'))
        RejectValue(fmt::format("each label in {}", name), "a string");
      add_label(TakeString());
    });
  }

  void ReadKeyValue(bool is_any_of) {
    if (allows_null_keys_ && scanner_.PeekToken() == "null") return scanner_.SkipToken();
    if (!is_any_of)
      return ReadLabels("none_of", [&](std::string_view label) { filter_.AddNoneOfLabel(label); });
    ReadArray("any_of", "an array of arrays of strings", [&] {
      ReadLabels("a clause of any_of", [&](std::string_view label) { filter_.AddClauseLabel(label); });
      filter_.FinishClause();
    });
  }

  std::string ReadFilter() {
    if (!scanner_.AcceptToken('{')) RejectValue("the filter", "an object");
    if (scanner_.AcceptToken('}')) return {};
    bool has_any_of = false;
    bool has_none_of = false;
    do {
      const std::string_view key = TakeString();
      scanner_.RequireToken(':');
      const bool is_any_of = key == "any_of";
      if (!is_any_of && key != "none_of") {
        throw Error(ErrorCode::kInvalid, "the filter has the key '{}', but takes only any_of and none_of",
                    key.substr(0, kMaxQuotedTokenBytes));
      }
      if (std::exchange(is_any_of ? has_any_of : has_none_of, true))
        throw Error(ErrorCode::kInvalid, "the filter has the key '{}' twice", key);
      ReadKeyValue(is_any_of);
    } while (scanner_.AcceptToken(','));
    scanner_.RequireToken('}');
    return filter_.FinishFilter();
  }

  JsonScanner& scanner_;
  bool allows_null_keys_;
  LabelSetEncoder labels_;
  FilterEncoder filter_;
  std::string decoded_text_;
};

// Calls `read`, and converts its syntax errors.
auto ReportSyntaxErrors(const JsonScanner& scanner, auto read) {
  try {
    return read();
  } catch (const JsonScanner::SyntaxError&) {
    throw Error(ErrorCode::kInvalid, "the text is not JSON in UTF-8: there is a syntax error {}",
                scanner.DescribeLocation());
  }
}

// Replaces `ends` and `data` with the column of the array `json`, which has one row per packed ID in `ids`.
void ParseColumnJson(std::string_view keyword, LabelKind kind, std::string json, std::string_view ids,
                     std::string& ends, std::string& data) {
  const size_t id_count = ids.size() / sizeof(uint64_t);
  ends.clear();
  data.clear();
  JsonScanner scanner(json);
  LabelJsonReader reader(scanner, /*allows_null_keys=*/false);
  size_t row = 0;
  bool is_in_row = false;
  try {
    ReportSyntaxErrors(scanner, [&] {
      reader.ReadArray("the text", "an array with one row per ID", [&] {
        if (row == id_count)
          throw Error(ErrorCode::kInvalid, "there are {} IDs, but the array also has row {}", id_count, row);
        is_in_row = true;
        SetColumnRow(ends, data, row, reader.ReadRow(kind));
        is_in_row = false;
        ++row;
        scanner.ReleaseSkippedText();
      });
      reader.RequireEnd();
    });
    is_in_row = row < id_count;
    if (is_in_row)
      throw Error(ErrorCode::kInvalid, "the array has only {} rows, but there are {} IDs", row, id_count);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kInvalid) throw;
    throw Error(ErrorCode::kInvalid, "{}{}: {}", keyword,
                is_in_row ? fmt::format(" row {} (ID {})", row, LoadValue<uint64_t>(ids, row)) : "",
                error.what());
  }
}

void AppendLabelArray(std::string& json, std::string_view labels) {
  json += '[';
  while (!labels.empty()) {
    AppendJsonString(json, TakeLabel(labels));
    if (!labels.empty()) json += ',';
  }
  json += ']';
}

void AppendFilterObject(std::string& json, std::string_view filter) {
  const std::string_view none_of = TakeLabelSet(filter);
  json += '{';
  if (!filter.empty()) {
    json += R"("any_of":[)";
    while (!filter.empty()) {
      AppendLabelArray(json, TakeLabelSet(filter));
      json += filter.empty() ? ']' : ',';
    }
    if (!none_of.empty()) json += ',';
  }
  if (!none_of.empty()) {
    json += R"("none_of":)";
    AppendLabelArray(json, none_of);
  }
  json += '}';
}

}  // namespace

std::string ParseLabelJson(LabelKind kind, std::string_view json, bool allows_null_keys) {
  JsonScanner scanner(json);
  LabelJsonReader reader(scanner, allows_null_keys);
  return ReportSyntaxErrors(scanner, [&] {
    std::string encoded = reader.ReadRow(kind);
    reader.RequireEnd();
    return encoded;
  });
}

void AppendLabelJson(std::string& json, LabelKind kind, std::string_view encoded) {
  kind == LabelKind::kFilter ? AppendFilterObject(json, encoded) : AppendLabelArray(json, encoded);
}

std::string FormatLabelJson(LabelKind kind, std::string_view encoded) {
  std::string json;
  AppendLabelJson(json, kind, encoded);
  return json;
}

std::string FormatColumnJson(LabelKind kind, LabelColumn column, std::string_view ids) {
  std::string json = "[";
  for (size_t row = 0; row < ids.size() / sizeof(uint64_t); ++row) {
    if (row > 0) json += ',';
    AppendLabelJson(json, kind, column.GetRow(row));
  }
  return json += ']';
}

void ParseJsonClauses(pb::WriteRequest& request) {
  using enum LabelKind;
  if (request.has_item_labels_json()) {
    ParseColumnJson("LABELS", kLabels, std::move(*request.mutable_item_labels_json()), request.item_ids(),
                    *request.mutable_item_label_ends(), *request.mutable_item_labels());
    request.clear_item_labels_json();
  }
  if (request.has_relabeled_labels_json()) {
    ParseColumnJson("RELABEL", kLabels, std::move(*request.mutable_relabeled_labels_json()),
                    request.relabeled_item_ids(), *request.mutable_relabeled_label_ends(),
                    *request.mutable_relabeled_labels());
    request.clear_relabeled_labels_json();
  }
  if (request.has_user_filters_json()) {
    ParseColumnJson("FILTERS", kFilter, std::move(*request.mutable_user_filters_json()),
                    request.filtered_user_ids(), *request.mutable_user_filter_ends(),
                    *request.mutable_user_filters());
    request.clear_user_filters_json();
  }
}

void FormatExportJson(pb::ExportReply& page) {
  page.set_item_labels(FormatColumnJson(LabelKind::kLabels, GetItemLabels(page), page.item_ids()));
  // A page of lists alone has user IDs, but no filters.
  page.set_user_filters(FormatColumnJson(LabelKind::kFilter, GetUserFilters(page),
                                         page.user_vectors().empty() ? std::string_view() : page.user_ids()));
  page.clear_item_label_ends();
  page.clear_user_filter_ends();
}

// A node of a release before 0.6.0 sends neither field.
void ParseExportJson(pb::ExportReply& page) {
  if (!page.item_labels().empty()) {
    ParseColumnJson("the exported item_labels", LabelKind::kLabels, std::move(*page.mutable_item_labels()),
                    page.item_ids(), *page.mutable_item_label_ends(), *page.mutable_item_labels());
  }
  if (!page.user_filters().empty()) {
    ParseColumnJson("the exported user_filters", LabelKind::kFilter, std::move(*page.mutable_user_filters()),
                    page.user_vectors().empty() ? std::string_view() : page.user_ids(),
                    *page.mutable_user_filter_ends(), *page.mutable_user_filters());
  }
}

}  // namespace snapknn
