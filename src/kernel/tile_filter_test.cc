// The tile filter equals a scalar reference: on the model, on AMX, and as machine code that the model
// executes.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <numeric>
#include <random>

#include "testing/tile_model.h"

namespace snapknn::kernel::tile_filter_test {
namespace {

int GetCode(uint32_t word, size_t axis) { return static_cast<int8_t>(word >> 8 * (axis % kCodesPerWord)); }

std::vector<uint32_t> DrawCodes(size_t word_count, bool is_extreme, std::mt19937& generator) {
  std::vector<uint32_t> words(word_count);
  for (uint32_t& word : words) {
    for (size_t byte = 0; byte < kCodesPerWord; ++byte)
      word = word << 8 | static_cast<uint8_t>((is_extreme ? generator() % 2 * 254 : generator() % 255) - 127);
  }
  return words;
}

// Returns, for each strip, the largest sum of a dot product and a bias as CodeTest defines them.
std::array<int32_t, kStripCount> ComputeStripMaxima(const CodeTest& test, size_t query) {
  std::array<int32_t, kStripCount> maxima;
  maxima.fill(INT32_MIN);
  for (size_t row = 0; row < kBlockRowCount; ++row) {
    int32_t product = 0;
    int32_t squared_length = 0;
    for (size_t axis = 0; axis < test.word_count * kCodesPerWord; ++axis) {
      const int code = GetCode(test.row_codes[axis / kCodesPerWord * kBlockRowCount + row], axis);
      product += (code + kCodeOffset) *
                 GetCode(test.query_codes[query * test.query_stride + axis / kCodesPerWord], axis);
      squared_length += code * code;
    }
    const float bias = (test.tolerance_factor * test.row_tolerances[row] + test.tolerance_offset -
                        test.squared_row_scale * static_cast<float>(squared_length)) /
                       test.product_scale;
    int32_t& maximum = maxima[row / kStripRowCount];
    maximum = std::max(maximum, product + static_cast<int32_t>(
                                              std::clamp(bias, -1.0F * kMaxThreshold, 2.0F * kMaxThreshold)));
  }
  return maxima;
}

// The list is a shuffled subset of the queries. Each threshold is the maximum of one strip, or one less. The
// buffers have the smallest sizes that filter.h allows, so that AddressSanitizer checks them.
void CheckTileFilter(const FilterKernel& kernel, size_t word_count, size_t list_size,
                     std::mt19937& generator) {
  SCOPED_TRACE(testing::Message() << kernel.name << ", word_count " << word_count << ", list_size "
                                  << list_size);
  const size_t query_count = std::min(list_size + generator() % 20, kMaxListSize);
  const size_t stride = word_count + generator() % 3;
  const bool is_extreme = generator() % 3 == 0;
  const size_t padded_word_count = (word_count + kTileWordCount - 1) / kTileWordCount * kTileWordCount;
  const std::vector query_codes =
      DrawCodes((query_count - 1) * stride + padded_word_count, is_extreme, generator);
  const std::vector row_codes = DrawCodes(word_count * kBlockRowCount, is_extreme, generator);
  std::vector<float> tolerances(kBlockRowCount);
  for (float& tolerance : tolerances) tolerance = static_cast<float>(generator() % 100'000);
  tolerances[generator() % kBlockRowCount] = -1e30F;
  if (generator() % 4 == 0) tolerances[generator() % kBlockRowCount] = std::numeric_limits<float>::infinity();
  std::vector<int32_t> thresholds(query_count, -2 * kMaxThreshold);
  const CodeTest test{query_codes.data(),
                      stride,
                      thresholds.data(),
                      row_codes.data(),
                      tolerances.data(),
                      word_count,
                      0.7F,
                      -33.3F,
                      0.3F,
                      0.5F};

  std::vector<uint32_t> indices(query_count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, generator);
  indices.resize(list_size);
  // With a long period, whole groups of 16 queries fail.
  const size_t pass_period = generator() % 2 == 0 ? 2 : 25;
  std::vector<std::vector<uint32_t>> expected(kStripCount);
  for (const uint32_t query : indices) {
    const std::array maxima = ComputeStripMaxima(test, query);
    thresholds[query] = generator() % pass_period != 0
                            ? std::ranges::max(maxima)
                            : maxima[query % kStripCount] - static_cast<int32_t>(generator() % 2);
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      if (maxima[strip] > thresholds[query]) expected[strip].push_back(query);
    }
  }

  std::vector<uint32_t> padded_indices(list_size + kListPadding, UINT32_MAX);
  std::vector actual(kStripCount, padded_indices);
  std::ranges::copy(indices, padded_indices.begin());
  std::vector<QueryList> lists;
  for (std::vector<uint32_t>& buffer : actual) lists.push_back({buffer.data(), list_size});
  kernel.filter_block_by_tiles(test, {padded_indices.data(), list_size}, lists.data());
  for (size_t strip = 0; strip < kStripCount; ++strip) actual[strip].resize(lists[strip].size);
  EXPECT_EQ(actual, expected);
  padded_indices.resize(list_size);
  EXPECT_EQ(padded_indices, indices);
}

// The list sizes end the pipeline in each of its phases, and the word counts reach each of its instances.
void CheckAllShapes(const FilterKernel& kernel) {
  std::mt19937 generator(1);
  for (const size_t word_count : {1, 2, 7, 15, 16, 17, 32, 33, 80, 81, 256}) {
    for (const size_t list_size : {1, 15, 16, 17, 32, 33, 48, 49, 65, 81, 97, 113})
      CheckTileFilter(kernel, word_count, list_size, generator);
    kernel.release_tiles();
  }
  CheckTileFilter(kernel, 3, kMaxListSize, generator);
  kernel.release_tiles();
}

TEST(TileFilterTest, EqualsScalarReference) {
  for (const FilterKernel& kernel : ListTestedKernels()) {
    if (kernel.filter_block_by_tiles != nullptr) CheckAllShapes(kernel);
  }
  EXPECT_GT(TileModel::GetForThread().GetProductCount(), 0);
  EXPECT_FALSE(TileModel::GetForThread().IsConfigured());
}

#ifdef __x86_64__
// Decodes the tile instruction that raised SIGILL, and executes it on the model. Its bytes are a 3-byte VEX
// prefix, the opcode, ModRM, and optionally SIB and a displacement.
[[gnu::force_align_arg_pointer]] void EmulateInstruction(int /*signal*/, siginfo_t* /*info*/, void* context) {
  constexpr int kRegisterIndices[] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                                      REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* code = std::bit_cast<const uint8_t*>(registers[REG_RIP]);
  if (code[0] != 0xc4 || (code[1] & 0x9f) != 0x82 || (code[2] & 0x84) != 0) std::abort();
  const int mode = code[4] >> 6;
  const int first_operand = code[4] >> 3 & 7;
  const int second_operand = code[4] & 7;
  const bool has_sib = mode != 3 && second_operand == 4;
  const bool is_relative = mode == 0 && second_operand == 5;
  int length = has_sib ? 6 : 5;
  int32_t displacement = mode == 1 ? GetCode(code[length++], 0) : 0;
  if (mode == 2 || is_relative) std::memcpy(&displacement, code + std::exchange(length, length + 4), 4);
  registers[REG_RIP] += length;
  const greg_t base =
      registers[is_relative ? REG_RIP : kRegisterIndices[(code[has_sib ? 5 : 4] & 7) | (~code[1] >> 2 & 8)]];
  void* address = std::bit_cast<void*>(mode == 3 ? 0 : base + displacement);
  const greg_t stride =
      has_sib ? registers[kRegisterIndices[(code[5] >> 3 & 7) | (~code[1] >> 3 & 8)]] << (code[5] >> 6) : 0;
  TileModel& model = TileModel::GetForThread();
  // The last digit is the implied prefix: 0 for none, 2 for F3, and 3 for F2.
  switch (code[3] << 4 | (code[2] & 3)) {
    case 0x490:
      return mode == 3 ? model.ReleaseTiles() : model.LoadConfiguration(address);
    case 0x493:
      return model.ZeroTile(first_operand);
    case 0x4b2:
      return model.StoreTile(first_operand, address, stride);
    case 0x4b3:
      return model.LoadTile(first_operand, address, stride);
    case 0x5e2:
      return model.MultiplyTiles(first_operand, second_operand, ~code[2] >> 3 & 15);
    default:
      std::abort();
  }
}

TEST(TileFilterTest, EmulatedMachineCodeEqualsScalarReference) {
  if (!__builtin_cpu_supports("avx512vnni") || HasAmx())
    GTEST_SKIP() << "the emulation needs a CPU with AVX-512 VNNI and without AMX";
  struct sigaction action = {};
  action.sa_sigaction = EmulateInstruction;
  action.sa_flags = SA_SIGINFO;
  struct sigaction previous_action = {};
  ASSERT_EQ(sigaction(SIGILL, &action, &previous_action), 0);
  const uint64_t initial_count = TileModel::GetForThread().GetProductCount();
  CheckAllShapes(CreateAmxKernel());
  ASSERT_EQ(sigaction(SIGILL, &previous_action, nullptr), 0);
  EXPECT_GT(TileModel::GetForThread().GetProductCount(), initial_count);
  EXPECT_FALSE(TileModel::GetForThread().IsConfigured());
}
#endif

TEST(TileModelTest, RejectsInvalidConfigurations) {
  TileModel model;
  for (const auto [offset, value] :
       {std::pair{0, 2}, {2, 1}, {16, 65}, {17, 1}, {16, 0}, {32, 4}, {48, 17}, {48, 0}, {56, 1}}) {
    auto bytes = std::bit_cast<std::array<uint8_t, 64>>(kTileConfiguration);
    bytes[offset] = value;
    EXPECT_THROW(model.LoadConfiguration(bytes.data()), std::logic_error) << offset;
  }
}

TEST(TileModelTest, RejectsInvalidOperands) {
  TileModel model;
  Tile tile = {};
  EXPECT_THROW(model.ZeroTile(0), std::logic_error);
  const TileConfiguration configuration{.palette = 1,
                                        .start_row = 8,
                                        .row_bytes = {64, 64, 64, 64, 32, 6},
                                        .row_counts = {16, 16, 16, 8, 16, 16}};
  model.LoadConfiguration(&configuration);
  for (const size_t index : {3, 5, 6, 8}) {
    EXPECT_THROW(model.LoadTile(index, &tile, 64), std::logic_error) << index;
    EXPECT_THROW(model.StoreTile(index, &tile, 64), std::logic_error) << index;
  }
  model.MultiplyTiles(0, 1, 2);
  for (const auto [sums, left, right] :
       {std::array{0, 0, 1}, {0, 1, 0}, {0, 1, 1}, {0, 3, 1}, {0, 1, 3}, {0, 1, 4}})
    EXPECT_THROW(model.MultiplyTiles(sums, left, right), std::logic_error);
  model.ReleaseTiles();
  EXPECT_THROW(model.MultiplyTiles(0, 1, 2), std::logic_error);
}

#ifdef __x86_64__
// Exits with 0 if the kernels exclude AMX once a seccomp filter makes every arch_prctl call fail.
[[noreturn]] void DetectKernelsWithoutPermission() {
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_arch_prctl, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(instructions), instructions};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    std::_Exit(2);
  std::_Exit(DetectFilterKernels(/*has_amx=*/true).front().filter_block_by_tiles == nullptr ? 0 : 1);
}

TEST(KernelDetectionDeathTest, OmitsAmxIfTheSystemDeniesIt) {
  EXPECT_EXIT(DetectKernelsWithoutPermission(), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace snapknn::kernel::tile_filter_test
