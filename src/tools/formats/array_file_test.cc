#include "tools/formats/array_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "tools/formats/npy_writer.h"
#include "tools/formats/temporary_directory.h"

namespace snapknn::formats::array_file_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

auto ThrowsError(const std::string& text) { return ::testing::ThrowsMessage<Error>(HasSubstr(text)); }

template <typename T>
std::string PackValues(std::initializer_list<T> values) {
  return std::string(ViewBytes(values));
}

class ArrayFileTest : public ::testing::Test {
 protected:
  ArrayFile OpenBytes(std::string_view name, std::string_view contents) {
    return ArrayFile(directory.WriteFile(name, contents));
  }

  ArrayFile OpenNpy(std::string_view descriptor, std::string_view shape, const std::string& data,
                    std::string_view fortran_order = "False", char version = 1) {
    const std::string header = fmt::format("{{'descr': '{}', 'fortran_order': {}, 'shape': {}, }}\n",
                                           descriptor, fortran_order, shape);
    std::string contents = std::string("\x93NUMPY") + version + '\0';
    version == 1 ? AppendValue<uint16_t>(contents, header.size())
                 : AppendValue<uint32_t>(contents, header.size());
    return OpenBytes("a.npy", contents + header + data);
  }

  TemporaryDirectory directory;
};

TEST_F(ArrayFileTest, ReadsEveryHeaderVersion) {
  for (const char version : {1, 2, 3}) {
    const ArrayFile file = OpenNpy("<f4", "(3, 2)", PackValues<float>({1, 2, 3, 4, 5, 6}), "False", version);
    EXPECT_EQ(file.GetRowCount(), 3);
    EXPECT_EQ(file.GetColumnCount(), 2);
    EXPECT_THAT(file.ReadVectors(1, 2), ElementsAre(3, 4, 5, 6));
  }
  EXPECT_THAT([&] { OpenNpy("<f4", "(0, 2)", "", "False", 4); }, ThrowsError("version 4"));
}

TEST_F(ArrayFileTest, AcceptsAnyWhitespaceInTheHeader) {
  EXPECT_THAT(OpenNpy("<f4", "\t(1,\n\t2\n)", PackValues<float>({1, 2}), "\nFalse").ReadVectors(0, 1),
              ElementsAre(1, 2));
}

TEST_F(ArrayFileTest, ReadsFortranOrder) {
  EXPECT_THAT(OpenNpy("<f8", "(3L, 2L)", PackValues<double>({1, 3, 5, 2, 4, 6}), "True").ReadVectors(1, 2),
              ElementsAre(3, 4, 5, 6));
}

TEST_F(ArrayFileTest, ReadsBigEndianHalfPrecision) {
  EXPECT_THAT(OpenNpy(">f2", "(1, 2)", PackValues<uint8_t>({0xc1, 0, 0, 1})).ReadVectors(0, 1),
              ElementsAre(-2.5F, 0x1p-24F));
}

TEST_F(ArrayFileTest, RefusesValuesOutsideFloat32) {
  const ArrayFile file = OpenNpy("<f8", "(2, 2)", PackValues<double>({0, 1e39, std::nan(""), 0}));
  EXPECT_THAT([&] { file.ReadVectors(0, 1); },
              ThrowsError("a.npy: row 0, column 1: 1e+39 overflows float32"));
  EXPECT_THAT([&] { file.ReadVectors(1, 1); }, ThrowsError("a.npy: row 1, column 0: nan is not finite"));
}

TEST_F(ArrayFileTest, ReadsIdsOfAnyIntegerType) {
  EXPECT_THAT(OpenNpy("|u1", "(2,)", PackValues<uint8_t>({0, 255})).ReadIds(0, 2), ElementsAre(0, 255));
  EXPECT_THAT(OpenNpy(">i4", "(1, 1)", PackValues<uint8_t>({0, 0, 1, 2})).ReadIds(0, 1), ElementsAre(258));
  EXPECT_THAT(OpenNpy("<u8", "(1,)", PackValues({UINT64_MAX})).ReadIds(0, 1), ElementsAre(UINT64_MAX));
}

TEST_F(ArrayFileTest, RefusesNegativeAndFloatingPointIds) {
  EXPECT_THAT([&] { OpenNpy("<i2", "(2,)", PackValues<int16_t>({1, -7})).ReadIds(0, 2); },
              ThrowsError("a.npy: row 1: ID -7 is negative"));
  EXPECT_THAT([&] { OpenNpy("<f8", "(1,)", PackValues({1.0})).ReadIds(0, 1); },
              ThrowsError("found float64 of shape (1,)"));
}

TEST_F(ArrayFileTest, ConvertsTimesToMilliseconds) {
  EXPECT_THAT(OpenNpy("<i8", "(2,)", PackValues<int64_t>({-1, 5})).ReadTimes(0, 2), ElementsAre(-1, 5));
  EXPECT_THAT(OpenNpy("<M8[s]", "(2,)", PackValues<int64_t>({INT64_MIN, 5})).ReadTimes(0, 2),
              ElementsAre(-1, 5000));
  EXPECT_THAT(OpenNpy("<M8[ns]", "(1,)", PackValues<int64_t>({7'900'000})).ReadTimes(0, 1), ElementsAre(7));
  EXPECT_THAT([&] { OpenNpy("<M8[ms]", "(1,)", PackValues<int64_t>({-1})).ReadTimes(0, 1); },
              ThrowsError("row 0: expire time -1 ms"));
  EXPECT_THAT([&] { OpenNpy("<u8", "(1,)", PackValues({UINT64_MAX})).ReadTimes(0, 1); },
              ThrowsError("row 0: expire time 18446744073709551615 ms"));
}

TEST_F(ArrayFileTest, RefusesMalformedFiles) {
  EXPECT_THAT([&] { ArrayFile(directory.GetPath() / "missing.npy"); },
              ThrowsError("missing.npy: No such file"));
  EXPECT_THAT([&] { OpenBytes("a.npy", ""); }, ThrowsError("a.npy: not a .npy file"));
  EXPECT_THAT([&] { OpenNpy("|O", "(1,)", ""); }, ThrowsError("the array holds Python objects"));
  EXPECT_THAT([&] { OpenNpy("<f4", "(1, 1, 1)", "1234"); }, ThrowsError("has 3 dimensions"));
  EXPECT_THAT([&] { OpenNpy("<f4", "(2, 1)", "1234"); }, ThrowsError("2 x 1 float32 values, but 4 bytes"));
  EXPECT_THAT([&] { OpenNpy("<f4", "(4294967296, 4294967296)", ""); }, ThrowsError("but 0 bytes"));
}

TEST_F(ArrayFileTest, ReadsFvecsAndFbin) {
  const std::string two = PackValues<int32_t>({2});
  const std::string row = PackValues<float>({1, 2});
  EXPECT_THAT(OpenBytes("a.fvecs", two + row + two + row).ReadVectors(0, 2), ElementsAre(1, 2, 1, 2));
  EXPECT_THAT(OpenBytes("a.fbin", two + two + row + row).ReadVectors(1, 1), ElementsAre(1, 2));
  EXPECT_THAT([&] { OpenBytes("a.fvecs", two + row + two); }, ThrowsError("row 1 is incomplete"));
  EXPECT_THAT([&] { OpenBytes("a.fvecs", two + row + PackValues<int32_t>({3}) + row).ReadVectors(0, 2); },
              ThrowsError("row 1: dimension 3"));
}

TEST_F(ArrayFileTest, ReadsWhatNpyWriterCommits) {
  const auto path = directory.GetPath() / "written.npy";
  NpyWriter<float> writer(path, 2);
  writer.AppendRows(1, std::vector<float>{1, 2});
  writer.AppendRows(1, std::vector<float>{3, 4});
  EXPECT_FALSE(exists(path));
  writer.Commit();
  EXPECT_THAT(ArrayFile(path).ReadVectors(0, 2), ElementsAre(1, 2, 3, 4));
}

TEST_F(ArrayFileTest, NpyWriterLeavesNoFileWithoutCommit) {
  NpyWriter<uint64_t>(directory.GetPath() / "ids.npy").AppendRows(1, std::vector<uint64_t>{1});
  EXPECT_TRUE(is_empty(directory.GetPath()));
}

}  // namespace
}  // namespace snapknn::formats::array_file_test
