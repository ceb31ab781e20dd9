#include "tools/formats/row_decoder.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/formats/field_text.h"
#include "tools/formats/label_text.h"

namespace snapknn::formats {
namespace {

void CopyFiniteValues(std::string_view bytes, std::vector<float>& vector) {
  vector.clear();
  AppendArray(vector, bytes);
  const auto is_invalid = [](float value) { return !std::isfinite(value); };
  if (std::ranges::count_if(vector, is_invalid) == 0) return;  // Unlike a search, this loop is vectorized.
  const auto value = std::ranges::find_if(vector, is_invalid);
  throw Error(ErrorCode::kInvalid, "vector[{}] is {}; fill or drop the row", value - vector.begin(),
              std::isnan(*value) ? "null or NaN, which is not finite" : "infinite or overflows float32");
}

}  // namespace

void RowDecoder::VisitRow(const RowFields& fields, uint64_t number, RowVisitor visit) {
  const std::string* column = &options_.id_column;
  try {
    row_.id = ParseId(fields.id, options_.has_signed_ids);
    column = &options_.expire_column;
    if (row_.has_expire_column) row_.expire_time_ms = ParseExpireTime(fields.expire_time);
    column = &options_.label_column;
    if (row_.has_label_column) row_.labels = labels_ = ParseLabelText(options_.label_kind, fields.labels);
    column = &options_.vector_column;
    fields.is_vector_text ? ParseVector(fields.vector, values_) : CopyFiniteValues(fields.vector, values_);
    if (values_.empty()) {
      throw Error(ErrorCode::kInvalid, "the vector of ID {} is null or empty; fill or drop the row",
                  fields.id);
    }
    row_.vector = values_;
    row_.filled_columns = fields.filled_columns;
    row_.expire_text = fields.expire_time;
    column = nullptr;
    visit(row_);
    row_.unread_columns = {};
  } catch (const Error& error) {
    throw Error(
        ErrorCode::kInvalid, "{}: {} {}{}{}: {}", row_.path, unit_, number,
        column == nullptr || column == &options_.label_column ? fmt::format(" (ID {})", fields.id) : "",
        column == nullptr ? "" : ", column " + QuoteText(*column), error.what());
  }
}

}  // namespace snapknn::formats
