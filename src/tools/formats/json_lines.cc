#include "tools/formats/json_lines.h"

#include <simdjson.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/error.h"
#include "protocol/cluster_config.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/field_text.h"
#include "tools/formats/json_array.h"
#include "tools/formats/label_text.h"
#include "tools/formats/line_reader.h"
#include "tools/formats/small_decimal.h"

namespace snapknn::formats {
namespace {

namespace json = simdjson::ondemand;

constexpr std::string_view kWhitespace = " \t\r\n";

// Returns the contents of a string, or the first token of any other value.
std::string_view GetText(json::value value) {
  const std::string_view token = value.raw_json_token();
  return token.starts_with('"') ? value.get_string().value()
                                : token.substr(0, token.find_first_of(kWhitespace));
}

// Returns the first token of a value without validating it. A string loses its quotes, but keeps its escapes.
std::string_view GetRawText(json::value value) {
  std::string_view token = value.raw_json_token();
  token = token.substr(0, token.find_last_not_of(kWhitespace) + 1);
  return token.starts_with('"') ? token.substr(1, token.size() - 2) : token;
}

// Parses one object at a time, and reuses its buffers.
class RowParser {
 public:
  RowParser(std::string_view path, const TableOptions& options) : path_(path), options_(options) {}

  // The row is valid until the next call.
  TableRow ParseRow(std::string_view text) {
    padded_text_.assign(text).append(simdjson::SIMDJSON_PADDING, ' ');
    try {
      json::document document = parser_.iterate(padded_text_.data(), text.size(), padded_text_.size());
      const TableRow row = ParseObject(document.get_object());
      if (document.current_location().error() != simdjson::OUT_OF_BOUNDS) {
        throw Error(ErrorCode::kInvalid,
                    "invalid JSON: text follows the object; each line must be one JSON object");
      }
      return row;
    } catch (const simdjson::simdjson_error& error) {
      throw Error(ErrorCode::kInvalid,
                  "invalid JSON in {}; each line must be one JSON object, or the file one array of them ({})",
                  QuoteText(text), error.what());
    }
  }

 private:
  static constexpr size_t kMaxDepth = 16;

  TableRow ParseObject(json::object object) {
    row_ = {.path = path_};
    has_id_ = has_vector_ = false;
    unread_fields_.clear();
    filled_fields_.clear();
    nested_name_count_ = 0;
    ParseFields(object, /*parent=*/{}, /*depth=*/0);
    constexpr std::string_view kSubject = "the object has no field";
    if (!has_id_) ThrowMissingColumn(kSubject, options_, ColumnRole::kId, unread_fields_);
    if (!has_vector_) ThrowMissingColumn(kSubject, options_, ColumnRole::kVector, unread_fields_);
    if (row_.has_label_column) ParseLabels();
    row_.vector = vector_;
    row_.unread_columns = unread_fields_;
    row_.filled_columns = filled_fields_;
    return row_;
  }

  void ParseLabels() {
    try {
      row_.labels = labels_ = ParseLabelText(options_.label_kind, label_text_);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{} of ID {}: {}", QuoteText(options_.label_column),
                  FormatId(row_.id, options_.has_signed_ids).c_str(), error.what());
    }
  }

  // NOLINTBEGIN(misc-no-recursion): kMaxDepth bounds the recursion.
  void ParseFields(json::object object, std::string_view parent, size_t depth) {
    for (json::field field : object) {
      const std::string_view key = field.unescaped_key();
      ParseField(depth > 0 ? JoinNames(parent, key) : key, field.value(), depth);
    }
  }

  void ParseField(std::string_view name, json::value value, size_t depth) {
    const auto match_name = [name](std::string_view column, bool& has_column) {
      if (column.empty() || name != column) return false;
      if (!std::exchange(has_column, true)) return true;
      throw Error(ErrorCode::kInvalid, "the field {} occurs twice", QuoteText(name));
    };
    if (match_name(options_.id_column, has_id_)) {
      row_.id = ParseId(GetScalarText(value, ColumnRole::kId), options_.has_signed_ids);
    } else if (match_name(options_.vector_column, has_vector_)) {
      ParseVectorField(value, depth);
    } else if (match_name(options_.expire_column, row_.has_expire_column)) {
      row_.expire_text = GetScalarText(value, ColumnRole::kExpireTime);
      row_.expire_time_ms = ParseExpireTime(row_.expire_text);
    } else if (match_name(options_.label_column, row_.has_label_column)) {
      label_text_ = value.raw_json_token().starts_with('"') ? value.get_string().value()
                                                            : simdjson::to_json_string(value).value();
    } else if (depth < kMaxDepth && value.raw_json_token().starts_with('{')) {
      ParseFields(value.get_object(), name, depth + 1);
    } else {
      unread_fields_.push_back(name);
      CollectFilledFields(name, value, depth);
    }
  }

  // The fields within a list have names, although no flag can select them.
  void CollectFilledFields(std::string_view name, json::value value, size_t depth) {
    const std::string_view token = value.raw_json_token();
    if (depth < kMaxDepth && token.starts_with('[')) {
      for (const json::value element : value.get_array()) CollectFilledFields(name, element, depth + 1);
    } else if (depth < kMaxDepth && token.starts_with('{')) {
      for (json::field field : value.get_object()) {
        const std::string_view field_name = JoinNames(name, field.unescaped_key());
        CollectFilledFields(field_name, field.value(), depth + 1);
      }
    } else if ((filled_fields_.empty() || filled_fields_.back() != name) &&
               !IsMissingValue(GetRawText(value))) {
      filled_fields_.push_back(name);
    }
  }

  // The result is valid until the next row.
  std::string_view JoinNames(std::string_view parent, std::string_view name) {
    if (nested_name_count_ == nested_names_.size()) nested_names_.emplace_back();
    return nested_names_[nested_name_count_++].assign(parent).append(1, '.').append(name);
  }

  std::string_view GetScalarText(json::value value, ColumnRole role) const {
    if (!value.raw_json_token().starts_with('{')) return GetText(value);
    std::vector<std::string_view> names;
    for (json::field field : value.get_object()) names.push_back(field.unescaped_key());
    ThrowNestedColumn(options_, role, names);
  }

  void ParseVectorField(json::value value, size_t depth) {
    const std::string_view token = value.raw_json_token();
    if (token.starts_with('[')) return ParseValues(value.get_array());
    if (token.starts_with('{')) return ParseVectorObject(value.get_object(), depth);
    if (token.starts_with('"')) return ParseVector(value.get_string(), vector_);
    throw Error(ErrorCode::kInvalid, "{} is {}, but must be an array of numbers; fill or drop the row",
                QuoteText(options_.vector_column), QuoteText(GetText(value)));
  }

  void ParseValues(json::array array) {
    vector_.clear();
    const char* const text_end = padded_text_.data() + padded_text_.size();
    for (json::value element : array) {
      const std::string_view token = element.raw_json_token();
      // get_double of simdjson 3.0 returns a wrong value for a number below 1 with more than 19 digits.
      float value = 0;
      if (token.empty() || ParseSmallDecimal({token.data(), text_end}, value) != token.size()) {
        value = ParseVectorValue(token, vector_.size());
      }
      vector_.push_back(value);
    }
  }

  // Spark's dense vector has only `values`. A sparse one also has `size` and `indices`.
  void ParseVectorObject(json::object object, size_t depth) {
    std::optional<uint64_t> size;
    std::vector<uint64_t> indices;
    std::vector<std::string_view> names;
    vector_.clear();
    for (json::field field : object) {
      const std::string_view name = names.emplace_back(field.unescaped_key());
      if (name != "type" && name != "values" && name != "size" && name != "indices") {
        ParseField(JoinNames(options_.vector_column, name), field.value(), depth + 1);
        continue;
      }
      if (field.value().is_null()) continue;
      if (name == "values") ParseValues(field.value().get_array());
      if (name == "size") size = field.value().get_uint64().value();
      if (name == "indices") {
        for (const uint64_t index : field.value().get_array()) indices.push_back(index);
      }
    }
    if (std::ranges::count(names, "values") == 0) ThrowNestedColumn(options_, ColumnRole::kVector, names);
    if (!size && indices.empty()) return;
    if (!size || *size > kMaxDimension || indices.size() != vector_.size() ||
        std::ranges::adjacent_find(indices, std::greater_equal()) != indices.end() ||
        (!indices.empty() && indices.back() >= *size)) {
      throw Error(ErrorCode::kInvalid,
                  "a sparse vector needs a size of at most {}, and one ascending index below it per value",
                  kMaxDimension);
    }
    const std::vector<float> values = std::exchange(vector_, std::vector<float>(*size));
    for (size_t entry = 0; entry < values.size(); ++entry) vector_[indices[entry]] = values[entry];
  }
  // NOLINTEND(misc-no-recursion)

  std::string_view path_;
  const TableOptions& options_;
  json::parser parser_;
  std::string padded_text_;
  TableRow row_;
  bool has_id_ = false;
  bool has_vector_ = false;
  std::vector<float> vector_;
  std::string_view label_text_;
  std::string labels_;
  std::deque<std::string> nested_names_;
  size_t nested_name_count_ = 0;
  std::vector<std::string_view> unread_fields_;
  std::vector<std::string_view> filled_fields_;
};

void VisitLines(const std::filesystem::path& path, const TableOptions& options, const LineBlock& block,
                RowVisitor visit) {
  RowParser parser(path.native(), options);
  for (std::string_view text = block.text; !text.empty();) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    // Concatenated files have the mark at the start of any line.
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (line.find_first_not_of(kWhitespace) == std::string_view::npos) continue;
    try {
      visit(parser.ParseRow(line));
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: line {}: {}", path.string(), block.ComputeLineNumber(line.data()),
                  error.what());
    }
  }
}

void VisitObjects(const std::filesystem::path& path, const TableOptions& options, const JsonObjects& block,
                  RowVisitor visit) {
  RowParser parser(path.native(), options);
  for (size_t index = 0; index < block.objects.size(); ++index) {
    try {
      visit(parser.ParseRow(block.objects[index]));
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: row {}: {}", path.string(), block.first_row + index,
                  error.what());
    }
  }
}

class JsonReader : public TableReader {
 public:
  JsonReader(const std::filesystem::path& path, TableOptions options, ChunkSize chunk_size)
      : path_(path), options_(std::move(options)), chunk_size_(chunk_size), lines_(path) {
    if (IsJsonArray(path)) array_.emplace(path);
  }

  TableChunk ReadChunk() override { return array_ ? ReadObjects(*array_) : ReadLines(); }

 private:
  TableChunk ReadObjects(JsonArrayReader& array) {
    if (unread_objects_.empty()) {
      objects_ = array.ReadObjects(chunk_size_.text_bytes);
      unread_objects_ = objects_.objects;
    }
    const auto objects = unread_objects_.first(std::min(unread_objects_.size(), chunk_size_.text_row_count));
    if (objects.empty()) return {};
    const uint64_t first_row = objects_.first_row + objects_.objects.size() - unread_objects_.size();
    unread_objects_ = unread_objects_.subspan(objects.size());
    return std::bind_front(VisitObjects, path_, options_,
                           JsonObjects{objects_.owner, {objects.begin(), objects.end()}, first_row});
  }

  TableChunk ReadLines() {
    std::string_view& text = unread_lines_.text;
    if (text.empty()) unread_lines_ = lines_.ReadBlock(chunk_size_.text_bytes);
    if (text.empty()) return {};
    size_t size = 0;
    for (size_t line_count = 0; line_count < chunk_size_.text_row_count && size < text.size(); ++line_count)
      size = std::min(text.find('\n', size), text.size() - 1) + 1;
    LineBlock block = unread_lines_;
    block.text = text.substr(0, size);
    text.remove_prefix(size);
    return std::bind_front(VisitLines, path_, options_, block);
  }

  std::filesystem::path path_;
  TableOptions options_;
  ChunkSize chunk_size_;
  LineReader lines_;
  std::optional<JsonArrayReader> array_;
  LineBlock unread_lines_;
  JsonObjects objects_;
  std::span<const std::string_view> unread_objects_;  // It is the end of `objects_`.
};

}  // namespace

std::unique_ptr<TableReader> OpenJsonLines(const std::filesystem::path& path, const TableOptions& options,
                                           ChunkSize chunk_size) {
  return std::make_unique<JsonReader>(path, options, chunk_size);
}

}  // namespace snapknn::formats
