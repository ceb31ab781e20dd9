// The text forms in which tables hold an item's labels or a user's filter.
#pragma once

#include <string>
#include <string_view>

#include "protocol/label_json.h"

namespace snapknn::formats {

// Returns the encoding of protocol/labels.h, which is empty for a missing value. `text` is JSON, the literal
// that pandas writes for a Python list or dict, or for labels a PostgreSQL array. Throws Error(kInvalid).
std::string ParseLabelText(LabelKind kind, std::string_view text);

}  // namespace snapknn::formats
