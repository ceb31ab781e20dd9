// A fast path for the numbers that embeddings consist of: one digit, a point and a fraction, such as
// -0.0156744.
//
// A general parser spends most of its time on mispredicted branches, because the sign and the digit count are
// random. This one has no such branch. It needs only 16 digits, since the result is a float32
// (journal/design/table-import.md).
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "base/lane_mask.h"

namespace snapknn::formats {

// Returns the number whose decimal digits are the bytes of `digits`. The lowest byte is the most significant
// digit.
constexpr uint64_t CombineEightDigits(uint64_t digits) {
  const uint64_t pairs = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
  const uint64_t quads = (pairs * 100 + (pairs >> 16)) & 0x0000ffff0000ffff;
  return (quads * 10'000 + (quads >> 32)) & 0xffffffff;
}

// Stores the number at the start of `text` in `value`, with the same bits as ParseVectorValue, and returns
// its length. An exponent is not part of the number, so the caller must check what follows. Returns 0 if the
// number has another form or is too close to a rounding boundary, or if `text` is too short for the vector
// loads.
inline size_t ParseSmallDecimal(std::string_view text, float& value) {
  constexpr int kLaneCount = 16;
  if (text.size() < 3 + 2 * kLaneCount) return 0;
  const uint32_t sign_size = text[0] == '-';
  const char* const start = text.data() + sign_size;
  const auto whole_digit = static_cast<uint8_t>(start[0] - '0');

  const auto load_digits = [](const char* characters) { return LoadLanes<ByteLanes>(characters) - '0'; };
  const auto get_digit_mask = [](ByteLanes lanes) { return GetLaneMask(lanes <= 9); };
  const ByteLanes lanes = load_digits(start + 2);
  const int digit_count = std::countr_one(get_digit_mask(lanes) |
                                          get_digit_mask(load_digits(start + 2 + kLaneCount)) << kLaneCount);
  if (whole_digit > 9 || start[1] != '.' || digit_count == 0 || digit_count == 2 * kLaneCount) return 0;

  const auto is_in_fraction = ByteLanes(ByteLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} <
                                        static_cast<uint8_t>(digit_count));
  const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(lanes & is_in_fraction);
  const auto scaled =
      static_cast<int64_t>((whole_digit * uint64_t{100'000'000} + CombineEightDigits(first)) * 100'000'000 +
                           CombineEightDigits(second));

  // The bounds allow for the dropped digits and for four roundings of float64. Rounding is monotonic, so if
  // both bounds give the same float32, the number does too.
  const auto lower = static_cast<float>(static_cast<double>(scaled) * (1e-16 * (1 - 1e-14)));
  const auto upper =
      static_cast<float>(static_cast<double>(scaled + (digit_count > kLaneCount)) * (1e-16 * (1 + 1e-14)));
  if (lower != upper) return 0;
  value = std::bit_cast<float>(std::bit_cast<uint32_t>(lower) | sign_size << 31);
  return sign_size + 2 + digit_count;
}

}  // namespace snapknn::formats
