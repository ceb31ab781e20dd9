// Reads a bbolt file, which is the B+ tree in which etcd 3.4 and 3.5 store their database.
#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <set>
#include <string>
#include <string_view>

namespace snapknn::metadata {

// No process may be writing the file. The constructor and the methods throw Error(kInvalid) if its structure
// is damaged, and Error(kStorage) if it cannot be read.
class BoltFile {
 public:
  using Visitor = std::function<void(std::string_view key, std::string_view value)>;

  explicit BoltFile(const std::filesystem::path& path);

  bool HasBucket(std::string_view name);
  // Visits the pairs of the top-level bucket `name` in ascending order of key. A missing bucket has none.
  void VisitBucket(std::string_view name, const Visitor& visit);

 private:
  struct Traversal {
    const Visitor& visit;
    std::set<uint64_t> page_ids = {};
    std::string last_key = {};
  };

  std::string ReadBytes(uint64_t offset, uint64_t size);
  void VisitTree(uint64_t page_id, Traversal& traversal);
  void VisitPage(std::string_view page, Traversal& traversal);

  std::filesystem::path path_;
  std::ifstream stream_;
  uint64_t file_size_;
  uint64_t page_size_;
  uint64_t root_page_id_ = 0;
};

}  // namespace snapknn::metadata
