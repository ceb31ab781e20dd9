#include "index/cone_set.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"

namespace snapknn::index {
namespace {

// The squared length of an axis is this much below 1. No radial coordinate is then near 0, where the square
// root would magnify the rounding errors.
constexpr double kAxisShortfall = 0x1p-9;

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] ConePoint ProjectRowCodes(const float* axis,
                                                                                      const int8_t* codes,
                                                                                      size_t width) {
  float axial = 0;
  float squared_length = 0;
#pragma clang loop vectorize_width(16) interleave_count(1)
  for (size_t index = 0; index < width; ++index) {
#pragma clang fp reassociate(on)
    const auto code = static_cast<float>(codes[index]);
    axial += axis[index] * code;
    squared_length += code * code;
  }
  return {axial, std::sqrt(std::max(squared_length - axial * axial, 0.0F))};
}

}  // namespace

ConeSet::ConeSet(size_t width, std::vector<float> axes) : width_(width), axes_(std::move(axes)) {
  using kernel::kBlockRowCount;
  SNAPKNN_CHECK(width <= kMaxWidth && GetCount() > 0 && GetCount() <= kernel::kMaxAxisCount);
  const size_t word_count = width / kernel::kCodesPerWord;
  axis_codes_.resize(RoundUp(GetCount(), kBlockRowCount) * word_count);
  uint32_t codes[kMaxWidth / kernel::kCodesPerWord];
  for (size_t cone = 0; cone < axis_codes_.size() / word_count; ++cone) {
    // Copies of the last axis fill the last block.
    const auto axis = GetAxis(std::min<size_t>(cone, GetCount() - 1));
    SNAPKNN_CHECK(std::inner_product(axis.begin(), axis.end(), axis.begin(), 0.0) <
                  1 - 0.99 * kAxisShortfall);
    EncodeAxis(axis, codes);
    for (size_t word = 0; word < word_count; ++word)
      axis_codes_[(cone / kBlockRowCount * word_count + word) * kBlockRowCount + cone % kBlockRowCount] =
          codes[word];
  }
}

void ConeSet::NormalizeAxis(std::span<float> direction) {
  double squared_length = 0;
  for (const double value : direction) squared_length += value * value;
  if (squared_length == 0) return;
  const double factor = std::sqrt((1 - kAxisShortfall) / squared_length);
  for (float& value : direction) value = static_cast<float>(value * factor);
}

void ConeSet::EncodeAxis(std::span<const float> axis, uint32_t* codes) {
  std::ranges::transform(axis, reinterpret_cast<int8_t*>(codes), [](float value) {
    return static_cast<int8_t>(value * kernel::kAxisLength + std::copysign(0.5F, value));
  });
}

float ConeSet::GetRoundingBound() const { return 0x1p-18F * static_cast<float>(width_ + 8); }

std::vector<uint32_t> ConeSet::AssignRows(const kernel::FilterKernel& kernel,
                                          std::span<const uint32_t> codes) const {
  const size_t word_count = width_ / kernel::kCodesPerWord;
  std::vector<uint32_t> cones(codes.size() / word_count);
  if (cones.empty()) return cones;
  kernel.find_nearest_axes({axis_codes_.data(), axis_codes_.size() / word_count, word_count}, codes.data(),
                           cones.size(), cones.data());
  for (uint32_t& cone : cones) cone = std::min(cone, GetCount() - 1);
  return cones;
}

ConePoint ConeSet::ProjectCodes(uint32_t cone, const uint32_t* codes) const {
  return ProjectRowCodes(&axes_[cone * width_], reinterpret_cast<const int8_t*>(codes), width_);
}

}  // namespace snapknn::index
