// Read-only access to a whole file through its memory mapping.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace snapknn::formats {

// Copies share the mapping. A read from a part that was truncated since ends the process with an error
// message.
class MappedFile {
 public:
  // Throws Error(kInvalid) unless `path` is a readable regular file.
  explicit MappedFile(std::filesystem::path path);

  const std::filesystem::path& GetPath() const { return path_; }
  std::string_view GetBytes() const { return {data_.get(), size_}; }

 private:
  std::filesystem::path path_;
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

// Returns the extension in lower case, such as ".npy".
std::string GetExtension(const std::filesystem::path& path);

}  // namespace snapknn::formats
