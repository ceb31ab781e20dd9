// A ScratchFile in memory, which lets tests inspect and damage the contents.
#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "row_store/scratch_file.h"

namespace snapknn::row_store {

// The public fields may be accessed only while no method runs.
class MemoryScratchFile : public ScratchFile {
 public:
  void WriteBytes(uint64_t offset, std::span<const std::byte> bytes) override {
    const std::lock_guard lock(mutex_);
    if (fails_writes) throw Error(ErrorCode::kStorage, "injected write failure at offset {}", offset);
    contents.resize(std::max(contents.size(), offset + bytes.size()));
    std::ranges::copy(bytes, &contents[offset]);
  }

  void ReadRanges(std::span<const FileRange> ranges, std::byte* output) override {
    const std::lock_guard lock(mutex_);
    for (const FileRange& range : ranges) {
      if (range.offset + range.size > contents.size())
        throw Error(ErrorCode::kStorage, "the read at offset {} passes the end of the file", range.offset);
      output = std::copy_n(&contents[range.offset], range.size, output);
      ++read_range_count;
    }
  }

  void DiscardRange(FileRange range) override {
    MemoryScratchFile::WriteBytes(range.offset, std::vector<std::byte>(range.size));
  }

  std::vector<std::byte> contents;
  size_t read_range_count = 0;
  bool fails_writes = false;

 private:
  std::mutex mutex_;
};

}  // namespace snapknn::row_store
