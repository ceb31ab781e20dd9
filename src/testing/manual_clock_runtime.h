// A runtime for tests, whose monotonic time advances only when the test sets it.
#pragma once

#include "base/system_runtime.h"

namespace snapknn::coordinator {

struct ManualClockRuntime : SystemRuntime {
  using SystemRuntime::SystemRuntime;
  Duration GetMonotonicTime() override { return time; }

  Duration time{};
};

}  // namespace snapknn::coordinator
