// The filters that test a list of queries against one block of rows. docs/internals/kernel.md shows why no
// hit fails.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace snapknn::kernel {

constexpr size_t kBlockRowCount = 64;
// A strip is a quarter of a block. A query continues only with the strips in which a row has passed.
constexpr size_t kStripRowCount = 16;
constexpr size_t kStripCount = kBlockRowCount / kStripRowCount;
// A 32-bit word holds this many consecutive codes of one point.
constexpr size_t kCodesPerWord = 4;
// A bounding box covers this many leading coordinates.
constexpr size_t kBoxWidth = 8;
constexpr size_t kBoxWordCount = kBoxWidth / kCodesPerWord;
// A point has two coordinates relative to a cone: its position along the axis, and its distance from it.
constexpr size_t kConeWidth = 2;
// The codes of a cone's axis have this length before their rounding, which is within any kernel's row limits.
constexpr float kAxisLength = 90;
constexpr size_t kMaxAxisCount = 4096;
// One factor of the 8-bit product is unsigned, so either the rows' or the queries' codes get this offset.
constexpr uint8_t kCodeOffset = 128;
constexpr uint32_t kWordOffset = kCodeOffset * 0x01010101U;
constexpr size_t kMaxPointWidth = 1024;
// One product of matrix tiles covers this many words.
constexpr size_t kTileWordCount = 16;
constexpr size_t kMaxListSize = 4096;
// A kernel may read and write this many entries after the end of a list or of a column.
constexpr size_t kListPadding = 16;
// A query whose threshold is -2 * kMaxThreshold passes with every row.
constexpr int32_t kMaxThreshold = 1 << 28;

// The indices of some queries, in a buffer with kListPadding spare entries.
struct QueryList {
  uint32_t* indices;
  size_t size;
};

// Addresses that a kernel prefetches between its products.
struct PrefetchList {
  const void* const* addresses;
  size_t size;
};

// The extent of a set of rows in their leading coordinates, and their largest tolerance.
struct BoundingBox {
  float lower[kBoxWidth];
  float upper[kBoxWidth];
  float max_tolerance;
  // If the rows belong to one cone, this is their extent in its coordinates.
  float cone_lower[kConeWidth];
  float cone_upper[kConeWidth];
};

// A query passes if its squared distance to the box is at most its tolerance plus tolerance_factor times the
// box's. A query is known only to within half a code, so a slightly farther one may pass too.
struct BoxTest {
  // Each of these columns has `query_count` entries. The codes have kCodeOffset.
  const uint32_t* query_indices;
  const float* query_tolerances;
  const uint32_t* query_codes[kBoxWordCount];
  size_t query_count;
  float query_scale;
  float tolerance_factor;
  // Unless these columns are null, a query must also pass with its squared distance in the cone's
  // coordinates, which is first multiplied by cone_factor.
  const float* cone_coordinates[kConeWidth] = {};
  float cone_factor = 1;
};

// The codes of at most kMaxAxisCount axes, in whole blocks. Their layout is [block][word][kBlockRowCount].
struct AxisSearch {
  const uint32_t* axis_codes;
  size_t axis_count;
  size_t word_count;  // This is at most 64.
};

// A pair passes if dot(query codes, row codes) + row bias > query threshold over the first `word_count`
// words. A row's bias is
//   (tolerance_factor * its tolerance + tolerance_offset - squared_row_scale * |its codes|^2) /
//   product_scale,
// truncated to an integer between -kMaxThreshold and 2 * kMaxThreshold.
struct CodeTest {
  // A block's list has most queries, and needs the layout [word][query]. A strip's list has few of them, and
  // needs the layout [query][word]. Either way, `query_stride` is the size of the second dimension.
  const uint32_t* query_codes;
  size_t query_stride;
  const int32_t* query_thresholds;
  const uint32_t* row_codes;  // The layout is [word][kBlockRowCount].
  const float* row_tolerances;
  size_t word_count;
  float tolerance_factor;
  float tolerance_offset;
  float squared_row_scale;
  float product_scale;
  // filter_block multiplies a query's index by this. With a query_stride of 1, it thus takes the layout
  // [query][word], which has fewer cache misses if a list has few of the queries.
  size_t block_query_step = 1;
};

// The fine codes of a query are the rounding errors of its codes, divided by `scale` and rounded again. Their
// layout is that of CodeTest::query_codes.
struct FineCodes {
  const uint32_t* codes;
  float scale;
  // Each query has two entries: the offset products of its codes and of its fine codes.
  const int32_t* offset_products;
};

// Each array needs kStripRowCount entries per tested query, plus kListPadding.
struct PairEstimates {
  uint32_t* pairs;  // A pair is query * kBlockRowCount + row.
  // A value is squared_row_scale * |row codes|^2 - product_scale * dot(codes + scaled fine codes, row codes).
  float* values;
};

struct CodeLimits {
  float max_code;            // No code has a larger magnitude.
  float max_length;          // No vector of codes is longer.
  float max_pair_sum = 255;  // The magnitudes of codes 2i and 2i + 1 have no larger sum.
};

// No list that is passed may be empty.
struct FilterKernel {
  const char* name;
  CodeLimits row_limits;
  CodeLimits query_limits;
  // If this flag is set, the kernel adds kCodeOffset to the rows' codes. That adds a query's offset product,
  // kCodeOffset times the sum of its codes, to each dot product, so its threshold must include this product.
  // Otherwise the caller adds kCodeOffset to the queries' codes, and the offset products are 0.
  bool has_unsigned_rows;
  // Writes the indices of the queries that pass, and returns their number.
  size_t (*filter_by_box)(const BoxTest& test, const BoundingBox& box, uint32_t* indices);
  // Writes to each of the kStripCount `strip_lists` the queries for which a row of that strip passes.
  void (*filter_block)(const CodeTest& test, QueryList list, QueryList* strip_lists);
  // Keeps the queries for which a row of `strip` passes.
  void (*filter_strip)(const CodeTest& test, size_t strip, QueryList& list);
  // Writes the passing pairs of `strip`, and returns their number.
  size_t (*estimate_pairs)(const CodeTest& test, const FineCodes& fine_codes, size_t strip, QueryList list,
                           PairEstimates output);
  // Writes each passing pair of the block as query * kBlockRowCount + row, and returns their number. It needs
  // the layout [query][word]. A row's bias is only tolerance_factor times its tolerance, and must not exceed
  // kMaxThreshold.
  size_t (*collect_pairs)(const CodeTest& test, QueryList list, PrefetchList prefetches, uint32_t* pairs);
  // Works like filter_by_box for a test with cone coordinates, but divides the queries by their slack: their
  // tolerance plus the box's, less their squared distance in the cone. A query goes to the last list whose
  // minimum it reaches. `min_slacks` ascends from 0.
  void (*classify_by_box)(const BoxTest& test, const BoundingBox& box, const float* min_slacks,
                          size_t list_count, QueryList* lists);
  // Writes for each row the last of the axes with the largest dot product. `row_codes` has the layout
  // [row][word], and no offset.
  void (*find_nearest_axes)(const AxisSearch& search, const uint32_t* row_codes, size_t row_count,
                            uint32_t* axes);
  // These are null unless the CPU multiplies matrix tiles. The first works like filter_block, but needs the
  // layout [query][word]. It reads word_count words per query, rounded up to kTileWordCount, and ignores the
  // excess. A thread calls the second after a scan.
  void (*filter_block_by_tiles)(const CodeTest& test, QueryList list, QueryList* strip_lists) = nullptr;
  void (*release_tiles)() = nullptr;
};

// Returns whether CPUID reports AMX-INT8. The operating system may still deny its use.
bool HasAmx();
// Returns the kernels that this process may run, fastest first. Outside tests, `has_amx` is HasAmx().
std::vector<FilterKernel> DetectFilterKernels(bool has_amx);
// Returns the cached result of DetectFilterKernels for this CPU.
std::span<const FilterKernel> ListFilterKernels();

// Returns the kernel that $SNAPKNN_KERNEL names, or else the fastest. Throws Error(kInvalid).
const FilterKernel& GetDefaultFilterKernel();

}  // namespace snapknn::kernel
