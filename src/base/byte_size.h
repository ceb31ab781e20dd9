// The syntax of sizes such as 850MB and 100GiB.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace snapknn {

// Parses a positive decimal number followed by B, kB, MB, GB, TB, KiB, MiB, GiB or TiB, in any case. Throws
// Error(kInvalid).
uint64_t ParseByteSize(std::string_view text);

// Rounds `byte_count` for a message, as in "850 MB" and "-1.23 GB".
std::string FormatByteSize(double byte_count);

}  // namespace snapknn
