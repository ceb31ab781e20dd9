// A software model of AMX, so that every CPU tests the tile filter.
#pragma once

#include <array>
#include <cstring>
#include <stdexcept>
#include <vector>

#include "kernel/filter_portable.h"

// No 512-bit vector is passed to a function that is compiled with AVX-512.
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wpsabi"
#include "kernel/tile_filter.h"

namespace snapknn::kernel {

// One thread's tile registers with palette 1. A method throws std::logic_error where its instruction raises
// #GP or #UD according to the Intel 64 and IA-32 Architectures Software Developer's Manual.
class TileModel {
 public:
  static TileModel& GetForThread() {
    static thread_local TileModel model;
    return model;
  }

  bool IsConfigured() const { return is_configured_; }
  uint64_t GetProductCount() const { return product_count_; }

  // ldtilecfg. The byte offsets are independent of TileConfiguration, whose layout they check.
  void LoadConfiguration(const void* configuration) {
    const auto* bytes = static_cast<const uint8_t*>(configuration);
    if (bytes[0] == 0) return ReleaseTiles();
    RequireCondition(bytes[0] == 1, "#GP: the palette is above 1");
    for (size_t offset = 2; offset < 64; ++offset) {
      const bool is_reserved = offset < 16 || (offset >= 32 && offset < 48) || offset >= 56;
      RequireCondition(!is_reserved || bytes[offset] == 0, "#GP: a reserved byte is not 0");
    }
    Registers registers = {};
    for (size_t index = 0; index < registers.size(); ++index) {
      Register& tile = registers[index];
      tile.row_bytes = bytes[16 + 2 * index] + size_t{256} * bytes[17 + 2 * index];
      tile.row_count = bytes[48 + index];
      RequireCondition(tile.row_bytes <= 64 && tile.row_count <= 16,
                       "#GP: a tile exceeds 16 rows of 64 bytes");
      RequireCondition((tile.row_bytes == 0) == (tile.row_count == 0), "#GP: only one extent of a tile is 0");
    }
    registers_ = registers;
    start_row_ = bytes[1];
    is_configured_ = true;
  }
  // tilerelease
  void ReleaseTiles() {
    registers_ = {};
    is_configured_ = false;
  }
  // tileloadd
  void LoadTile(size_t index, const void* source, int64_t stride) {
    Register& tile = GetTransferRegister(index);
    for (size_t row = std::exchange(start_row_, 0); row < tile.row_count; ++row)
      std::memcpy(tile.rows[row], static_cast<const char*>(source) + row * stride, tile.row_bytes);
  }
  // tilestored
  void StoreTile(size_t index, void* destination, int64_t stride) {
    const Register& tile = GetTransferRegister(index);
    for (size_t row = std::exchange(start_row_, 0); row < tile.row_count; ++row)
      std::memcpy(static_cast<char*>(destination) + row * stride, tile.rows[row], tile.row_bytes);
  }
  // tilezero
  void ZeroTile(size_t index) {
    std::memset(GetRegister(index).rows, 0, sizeof(Register::rows));
    start_row_ = 0;
  }
  // tdpbsud
  void MultiplyTiles(size_t sum_index, size_t signed_index, size_t unsigned_index) {
    RequireCondition(
        sum_index != signed_index && sum_index != unsigned_index && signed_index != unsigned_index,
        "#UD: two operands are the same register");
    Register& sums = GetWordRegister(sum_index);
    const Register& left = GetWordRegister(signed_index);
    const Register& right = GetWordRegister(unsigned_index);
    RequireCondition(sums.row_count == left.row_count && sums.row_bytes == right.row_bytes &&
                         left.row_bytes == 4 * right.row_count,
                     "#UD: the operands' shapes do not match");
    AddProduct(left, right, sums);
    start_row_ = 0;
    ++product_count_;
  }

 private:
  struct Register {
    size_t row_bytes;
    size_t row_count;
    uint32_t rows[16][16];
  };
  using Registers = std::array<Register, 8>;

  static void RequireCondition(bool condition, const char* fault) {
    if (!condition) throw std::logic_error(fault);
  }

  // The sums wrap around. Instrumenting this loop, which accesses only the model, would dominate the tests.
  [[clang::no_sanitize("address", "thread", "undefined")]] static void AddProduct(
      const Register& __restrict left, const Register& __restrict right, Register& __restrict sums) {
    for (size_t row = 0; row < sums.row_count; ++row) {
      for (size_t byte = 0; byte < left.row_bytes; ++byte) {
        const uint32_t shift = 8 * (byte % 4);
        const auto factor = static_cast<int8_t>(left.rows[row][byte / 4] >> shift);
        for (size_t column = 0; column < sums.row_bytes / 4; ++column)
          sums.rows[row][column] += factor * static_cast<uint8_t>(right.rows[byte / 4][column] >> shift);
      }
    }
  }

  Register& GetRegister(size_t index) {
    RequireCondition(is_configured_, "#UD: the tiles are not configured");
    RequireCondition(index < registers_.size() && registers_[index].row_count > 0,
                     "#UD: the register is not configured");
    return registers_[index];
  }
  Register& GetWordRegister(size_t index) {
    RequireCondition(GetRegister(index).row_bytes % 4 == 0, "#UD: row_bytes is not a multiple of 4");
    return registers_[index];
  }
  Register& GetTransferRegister(size_t index) {
    RequireCondition(start_row_ < GetWordRegister(index).row_count, "#UD: start_row is not below row_count");
    return registers_[index];
  }

  Registers registers_ = {};
  size_t start_row_ = 0;
  bool is_configured_ = false;
  uint64_t product_count_ = 0;
};

// The counterpart of Amx in kernel/filter_amx.cc.
struct ModelAmx {
  template <size_t kRegister>
  static void LoadTile(const Tile& tile) {
    TileModel::GetForThread().LoadTile(kRegister, &tile, sizeof(TileRow));
  }
  template <size_t kRegister>
  static void StoreTile(Tile& tile) {
    TileModel::GetForThread().StoreTile(kRegister, &tile, sizeof(TileRow));
  }
  template <size_t kRegister>
  static void ZeroTile() {
    TileModel::GetForThread().ZeroTile(kRegister);
  }
  template <size_t kSums, size_t kSignedQueries, size_t kUnsignedRows>
  static void MultiplyTiles() {
    TileModel::GetForThread().MultiplyTiles(kSums, kSignedQueries, kUnsignedRows);
  }
  static void ConfigureTiles(const TileConfiguration& configuration) {
    TileModel::GetForThread().LoadConfiguration(&configuration);
  }
  static void ReleaseTiles() { TileModel::GetForThread().ReleaseTiles(); }

  static TileRow AddSquares(TileRow sums, TileRow codes) {
    for (size_t byte = 0; byte < sizeof(codes); ++byte) {
      const auto code = static_cast<int8_t>(codes[byte / 4] >> 8 * (byte % 4));
      sums[byte / 4] += code * code;
    }
    return sums;
  }
  static uint16_t CompareGreater(TileRow left, TileRow right) {
    uint16_t lanes = 0;
    for (size_t lane = 0; lane < 16; ++lane) lanes |= left[lane] > right[lane] ? 1 << lane : 0;
    return lanes;
  }
  static uint16_t CompareAtMost(uint16_t lanes, TileRow left, TileRow right) {
    return lanes & ~CompareGreater(left, right);
  }
  static uint16_t FindNonzeroMasks(uint16_t lanes, const uint16_t* masks) {
    for (size_t lane = 0; lane < 16; ++lane) lanes &= masks[lane] == 0 ? ~(1 << lane) : UINT16_MAX;
    return lanes;
  }
  static TileRow CompressLanes(TileRow values, uint16_t mask) {
    TileRow selected{};
    for (size_t lane = 0; mask != 0; mask &= mask - 1) selected[lane++] = values[__builtin_ctz(mask)];
    return selected;
  }
};

struct PortableWithUnsignedRows : Portable {
  static constexpr bool kHasUnsignedRows = true;
};

// Returns a kernel that computes the same values as `amx`, on any CPU.
inline const FilterKernel& GetModelKernel() {
  static const FilterKernel kernel = TileFilter<ModelAmx>::CreateKernel(
      "amx_model", FilterLoops<PortableWithUnsignedRows>::CreateKernel(""));
  return kernel;
}

// Returns this CPU's kernels and the model.
inline std::span<const FilterKernel> ListTestedKernels() {
  static const std::vector<FilterKernel> kernels = [] {
    std::vector<FilterKernel> result(ListFilterKernels().begin(), ListFilterKernels().end());
    result.push_back(GetModelKernel());
    return result;
  }();
  return kernels;
}

}  // namespace snapknn::kernel

#pragma clang diagnostic pop
