// Error handling: expected failures throw Error, violated invariants abort.
#pragma once

#include <fmt/core.h>

#include <exception>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace snapknn {

// The values are part of the peer protocol.
enum class ErrorCode : uint8_t {
  kInvalid = 1,   // Bad request; nothing was applied.
  kBusy = 2,      // Backpressure or too few nodes; nothing was applied.
  kUnknown = 3,   // The write may or may not be applied.
  kTryAgain = 4,  // This node cannot give a right answer now.
  kGone = 5,      // The snapshot is no longer retained.
  kConflict = 6,  // The stored offset of a SOURCE differs; nothing was applied. The message starts with it.
  kMoved = 9,     // The message is "SLOT HOST:PORT", and names where to ask. It never passes between nodes.
  // The remaining codes are internal. Service translates them to one of the codes above.
  kUnreachable = 7,  // Timeout, cancellation or connection loss; the peer may have run the call.
  kStorage = 8,      // A file is missing, corrupt or not writable.
};

// Returns the first word of the RESP error reply, such as "INVALID".
std::string_view GetErrorCodeName(ErrorCode code);

// Errors are copied between threads. std::runtime_error shares its message by a reference count inside
// libstdc++, which the thread sanitizer cannot observe, so the message has a shared_ptr instead.
class Error : public std::exception {
 public:
  template <typename... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : code_(code),
        message_(std::make_shared<std::string>(fmt::format(format, std::forward<Arguments>(arguments)...))) {}
  // There is no move, so that the source keeps its message.
  Error(const Error&) = default;
  Error& operator=(const Error&) = default;

  const char* what() const noexcept override { return message_->c_str(); }
  ErrorCode GetCode() const { return code_; }

 private:
  ErrorCode code_;
  std::shared_ptr<const std::string> message_;
};

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace snapknn

// Aborts the process if an invariant is violated. Active in every build type.
#define SNAPKNN_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::snapknn::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
