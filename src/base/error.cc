#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace snapknn {

std::string_view GetErrorCodeName(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalid:
      return "INVALID";
    case ErrorCode::kBusy:
      return "BUSY";
    case ErrorCode::kUnknown:
      return "UNKNOWN";
    case ErrorCode::kGone:
      return "GONE";
    case ErrorCode::kConflict:
      return "CONFLICT";
    case ErrorCode::kMoved:
      return "MOVED";
    default:
      return "TRYAGAIN";
  }
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace snapknn
