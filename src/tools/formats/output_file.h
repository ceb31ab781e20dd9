// A file that is written incrementally and appears atomically.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace snapknn::formats {

// Writes to a temporary file beside `path`, which the destructor removes unless Commit has returned. Methods
// throw Error(kStorage).
class OutputFile {
 public:
  explicit OutputFile(std::filesystem::path path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  uint64_t GetSize() const { return size_; }
  void AppendBytes(std::string_view bytes) { WriteBytes(size_, bytes); }
  void WriteBytes(uint64_t offset, std::string_view bytes);

  // Creates or replaces `path`, and returns once the contents and the name are durable. Later writes go to
  // `path`, and are durable after SyncContents.
  void Commit();
  void SyncContents();

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  int descriptor_ = -1;
  uint64_t size_ = 0;
};

}  // namespace snapknn::formats
