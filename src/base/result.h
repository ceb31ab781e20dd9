// The outcome of an operation that completes through a callback.
#pragma once

#include <functional>
#include <utility>
#include <variant>

#include "base/error.h"

namespace snapknn {

template <typename T>
class Result {
 public:
  Result(T value) : outcome_(std::move(value)) {}
  Result(Error error) : outcome_(std::move(error)) {}

  bool IsOk() const { return outcome_.index() == 0; }
  const Error& GetError() const { return std::get<1>(outcome_); }

  // Throws the error if there is no value.
  T& GetValue() {
    if (!IsOk()) throw Error(GetError());
    return std::get<0>(outcome_);
  }

 private:
  std::variant<T, Error> outcome_;
};

template <typename T>
using Callback = std::function<void(Result<T>)>;

}  // namespace snapknn
