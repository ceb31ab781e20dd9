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
  enum class Mode : uint8_t {
    kReplace,        // An existing regular file is replaced. The permissions are 0666, less the umask.
    kCreatePrivate,  // An existing path is refused. The permissions are 0600, as for a node's data files.
  };

  explicit OutputFile(std::filesystem::path path, Mode mode = Mode::kReplace);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  int GetDescriptor() const { return descriptor_; }
  uint64_t GetSize() const { return size_; }
  void AppendBytes(std::string_view bytes) { WriteBytes(size_, bytes); }
  void WriteBytes(uint64_t offset, std::string_view bytes);

  // Creates or replaces `path`, and returns once the contents and the name are durable. Later writes go to
  // `path`, and are durable after SyncContents.
  void Commit();
  void SyncContents();

 private:
  Mode mode_;
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  int descriptor_ = -1;
  uint64_t size_ = 0;
};

// Returns whether `path` is `output_path`, or a temporary file that an OutputFile has left for it.
bool IsFileOfOutput(const std::filesystem::path& path, const std::filesystem::path& output_path);

}  // namespace snapknn::formats
