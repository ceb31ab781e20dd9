// The user and item vectors of a benchmark, addressed by row index.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace snapknn::workload {

// Every method is thread-safe and a pure function of its arguments, so a verifier can regenerate any row.
// `vector` has GetDimension() elements.
class VectorSource {
 public:
  virtual ~VectorSource() = default;

  virtual uint32_t GetDimension() const = 0;

  // Items arrive in the order of their rows.
  virtual void ReadItem(uint64_t row, std::span<float> vector) const = 0;

  // `version` is 0 for a new user, and increases with each update.
  virtual void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const = 0;

  // Returns a label below 1,024 that nearby items share, for an expiry concentrated in a few topics. The
  // default is the signs of the first 10 components, which suits any source.
  virtual uint32_t GetItemTopic(uint64_t row) const;
};

// Throws Error(kInvalid) unless minimum <= value <= maximum.
void CheckOptionRange(std::string_view name, double value, double minimum, double maximum);

}  // namespace snapknn::workload
