// How a simulation fails.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace snapknn::simulation {

// A broken promise. It is no Error, so no handler in the engine catches it.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

template <typename... Arguments>
void RequireThat(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(format, std::forward<Arguments>(arguments)...);
}

}  // namespace snapknn::simulation
