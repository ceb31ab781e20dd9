// The canonical score, transcribed from its definition. It must share no code with src/kernel.
#pragma once

#include <span>

#include "base/space.h"

namespace snapknn::verify {

double ComputeReferenceScore(Metric metric, std::span<const float> user, std::span<const float> item);

// Returns a value that orders scores best first.
inline double GetRankKey(Metric metric, double score) { return metric == Metric::kL2 ? score : -score; }

}  // namespace snapknn::verify
