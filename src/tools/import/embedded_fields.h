// Finds the fields within a text value, such as JSON, XML or YAML.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

namespace snapknn::transfer {

// Visits each key in `text` whose value may be a time or a duration.
void VisitTimeKeys(std::string_view text, absl::FunctionRef<void(std::string_view)> visit_key);

}  // namespace snapknn::transfer
