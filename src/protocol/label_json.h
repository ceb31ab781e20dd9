// Reads and writes the JSON of label sets and filters, which docs/manual/filters.md describes. The parsers
// throw Error(kInvalid) with the cause, and return the encodings of protocol/labels.h.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/api.pb.h"
#include "protocol/label_column.h"

namespace snapknn {

// What the rows of a column hold.
enum class LabelKind : uint8_t { kLabels, kFilter };

// With `allows_null_keys`, a filter's key whose value is null counts as absent, as in the struct of a table.
std::string ParseLabelJson(LabelKind kind, std::string_view json, bool allows_null_keys = false);

// Appends compact JSON. A filter has only its nonempty keys.
void AppendLabelJson(std::string& json, LabelKind kind, std::string_view encoded);
std::string FormatLabelJson(LabelKind kind, std::string_view encoded);

// Returns an upper bound on the JSON of one row, with its separator.
constexpr size_t EstimateLabelJsonBytes(std::string_view encoded) { return 6 * encoded.size() + 32; }

// Returns an array with the row of each packed ID in `ids`.
std::string FormatColumnJson(LabelKind kind, LabelColumn column, std::string_view ids);

// Replaces the fields `*_json` of the request with their columns. A large text is freed meanwhile, and gets
// Error(kBusy) if the node lacks memory.
void ParseJsonClauses(pb::WriteRequest& request);

// Converts between the columns of a page and the JSON that KNN.EXPORT has in `item_labels` and
// `user_filters`.
void FormatExportJson(pb::ExportReply& page);
void ParseExportJson(pb::ExportReply& page);

}  // namespace snapknn
