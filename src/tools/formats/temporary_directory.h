// A directory for the files of one unit test.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/error.h"

namespace snapknn::formats {

// The destructor removes the directory with its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { SNAPKNN_CHECK(mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path GetPath() const { return path_; }

  // Returns the file's path.
  std::filesystem::path WriteFile(std::string_view name, std::string_view contents) const {
    const std::filesystem::path path = GetPath() / name;
    std::ofstream(path, std::ios::binary) << contents;
    return path;
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "snapknn-XXXXXX";
};

}  // namespace snapknn::formats
