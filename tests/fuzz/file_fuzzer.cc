// Reads the input as each import format. A reader must return valid rows or throw Error.
#include <algorithm>
#include <cmath>
#include <utility>

#include "tools/formats/array_file.h"
#include "tools/formats/json_lines.h"
#include "tools/formats/temporary_directory.h"

namespace snapknn {
namespace {

void CheckFinite(std::span<const float> values) {
  SNAPKNN_CHECK(std::ranges::all_of(values, [](float value) { return std::isfinite(value); }));
}

void CatchInvalid(auto read) {
  try {
    read();
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kInvalid);
  }
}

void ReadArray(const formats::ArrayFile& file) {
  const uint64_t row_count = file.GetRowCount();
  CatchInvalid([&] { CheckFinite(file.ReadVectors(0, row_count)); });
  CatchInvalid([&] { SNAPKNN_CHECK(file.ReadIds(0, row_count).size() == row_count); });
  CatchInvalid([&] {
    for (const int64_t time_ms : file.ReadTimes(0, row_count)) SNAPKNN_CHECK(time_ms >= -1);
  });
}

void ReadJsonLines(const std::filesystem::path& path) {
  const auto reader = formats::OpenJsonLines(path, {}, {.text_bytes = 64});
  // A small compressed file can hold gigabytes of text.
  for (int chunk_count = 0; chunk_count < 1000; ++chunk_count) {
    const formats::TableChunk chunk = reader->ReadChunk();
    if (!chunk) return;
    CatchInvalid([&] {
      chunk([](const formats::TableRow& row) {
        CheckFinite(row.vector);
        SNAPKNN_CHECK(row.expire_time_ms.value_or(0) >= -1);
      });
    });
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static const formats::TemporaryDirectory directory;
  std::filesystem::path path = directory.WriteFile("input.jsonl", {data, size});
  CatchInvalid([&] { ReadJsonLines(path); });
  for (const char* name : {"input.npy", "input.fvecs", "input.fbin"}) {
    rename(std::exchange(path, directory.GetPath() / name), directory.GetPath() / name);
    CatchInvalid([&] { ReadArray(formats::ArrayFile(path)); });
  }
  remove(path);
  return 0;
}

}  // namespace snapknn
