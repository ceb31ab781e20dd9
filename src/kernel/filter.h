// The filters that test a list of probes against one block of rows. docs/kernel.md shows why no hit fails.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace snapknn::kernel {

constexpr size_t kBlockRowCount = 64;
constexpr size_t kGroupWidth = 4;  // The consecutive codes of one point that share a word.
constexpr size_t kBoxWidth = 8;    // The leading coordinates that a block's bounding box covers.
constexpr uint8_t kProbeCodeOffset = 128;
constexpr size_t kMaxListSize = 2048;
// A kernel may read and write this many entries after the end of a list, or of an array of probes.
constexpr size_t kListPadding = 16;

using ProbeIndex = uint16_t;

struct BoundingBox {
  float lower[kBoxWidth];
  float upper[kBoxWidth];
};

// A probe passes if its squared distance to the box is at most its tolerance plus the largest row tolerance.
// It is known only to be within half a code of center + scale * codes, so a farther probe may pass too.
struct BoxTest {
  const uint32_t* probe_codes;  // As in CodeTest.
  const float* probe_tolerances;
  size_t probe_stride;
  const float* center;
  float scale;
  const BoundingBox* box;
  const float* row_tolerances;
};

// A pair passes if
//   (dot(probe codes, row codes) + margin) * scale + row tolerance - row squared length >= probe threshold,
// and may pass if it fails by less than `scale`, or if another row of the block passes by 2^30 * scale.
struct CodeTest {
  const uint32_t* probe_codes;  // [group][probe_stride], plus kProbeCodeOffset.
  const float* probe_thresholds;
  size_t probe_stride;
  const uint32_t* row_codes;  // [group][kBlockRowCount]
  const float* row_tolerances;
  const float* row_squared_lengths;
  size_t group_count;
  float scale;
  float margin;
};

struct CodeLimits {
  float max_code;    // Of each code's magnitude.
  float max_length;  // Of the vector of codes.
};

struct FilterKernel {
  const char* name;
  CodeLimits row_limits;
  CodeLimits probe_limits;
  // Lists the probes below `probe_count` that pass, and returns their number.
  size_t (*select_probes)(const BoxTest& test, size_t probe_count, ProbeIndex* list);
  // Keeps the listed probes for which a row passes, and returns their number.
  size_t (*filter_probes)(const CodeTest& test, ProbeIndex* list, size_t count);
  // Writes for each listed probe a mask of the rows that pass.
  void (*find_rows)(const CodeTest& test, ProbeIndex* list, size_t count, uint64_t* masks);
};

// Returns the kernels that this CPU can run, fastest first.
std::span<const FilterKernel> ListFilterKernels();

// Returns the kernel that $SNAPKNN_KERNEL names, or else the fastest. Throws Error(kInvalid).
const FilterKernel& GetDefaultFilterKernel();

}  // namespace snapknn::kernel
