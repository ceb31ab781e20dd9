#include "metadata/etcd_files/bolt_file.h"

#include <unistd.h>

#include <optional>

#include "base/bytes.h"
#include "base/directories.h"
#include "base/error.h"

namespace snapknn::metadata {
namespace {

// The layouts are those of bbolt's page.go, db.go and bucket.go.
struct PageHeader {
  static constexpr uint16_t kBranch = 1;
  static constexpr uint16_t kLeaf = 2;

  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

struct BucketHeader {
  uint64_t root_page_id;  // 0: the only page follows this header.
  uint64_t sequence;
};

struct MetaPage {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t freelist_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;  // FNV-1a of the fields above.
};

// Each key_offset counts from the start of its element.
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};

struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

void RequireStructure(bool condition, std::string_view damage) {
  if (!condition) throw Error(ErrorCode::kInvalid, "the database file has {}", damage);
}

std::string_view SliceBytes(std::string_view bytes, uint64_t offset, uint64_t size) {
  RequireStructure(offset + size <= bytes.size(), "an element that exceeds its page");
  return bytes.substr(offset, size);
}

template <typename Value>
Value LoadAt(std::string_view bytes, uint64_t offset) {
  return LoadValue<Value>(SliceBytes(bytes, offset, sizeof(Value)));
}

std::optional<MetaPage> ParseMetaPage(std::string_view bytes) {
  uint64_t checksum = 0xcbf29ce484222325;
  for (const char byte : bytes.substr(0, offsetof(MetaPage, checksum)))
    checksum = (checksum ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  const auto meta = LoadAt<MetaPage>(bytes, 0);
  return meta.checksum == checksum && meta.page_size > 0 ? std::optional(meta) : std::nullopt;
}

}  // namespace

// Like bbolt, this uses the newer of the two meta pages that is intact.
BoltFile::BoltFile(const std::filesystem::path& path)
    : path_(path),
      stream_(path, std::ios::binary),
      file_size_(std::filesystem::file_size(path)),
      page_size_(getpagesize()) {
  std::optional<MetaPage> newest;
  for (const uint64_t page_id : {0, 1}) {
    const std::optional<MetaPage> meta =
        ParseMetaPage(ReadBytes(page_id * page_size_ + sizeof(PageHeader), sizeof(MetaPage)));
    if (!meta) continue;
    page_size_ = meta->page_size;
    if (!newest || meta->transaction_id > newest->transaction_id) newest = meta;
  }
  if (!newest) throw Error(ErrorCode::kInvalid, "the database file has no intact meta page");
  root_page_id_ = newest->root.root_page_id;
}

std::string BoltFile::ReadBytes(uint64_t offset, uint64_t size) {
  RequireStructure(offset + size <= file_size_, "a page beyond its end");
  std::string bytes(size, '\0');
  if (!stream_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes)))
    ThrowSystemError("read", path_);
  return bytes;
}

bool BoltFile::HasBucket(std::string_view name) {
  bool is_found = false;
  const Visitor compare_name = [&](std::string_view key, std::string_view) { is_found |= key == name; };
  Traversal traversal{compare_name};
  VisitTree(root_page_id_, traversal);
  return is_found;
}

void BoltFile::VisitBucket(std::string_view name, const Visitor& visit) {
  const Visitor visit_bucket = [&](std::string_view key, std::string_view value) {
    if (key != name) return;
    Traversal traversal{visit};
    if (const uint64_t page_id = LoadAt<BucketHeader>(value, 0).root_page_id; page_id != 0) {
      VisitTree(page_id, traversal);
    } else {
      VisitPage(value.substr(sizeof(BucketHeader)), traversal);
    }
  };
  Traversal traversal{visit_bucket};
  VisitTree(root_page_id_, traversal);
}

void BoltFile::VisitTree(uint64_t page_id, Traversal& traversal) {
  RequireStructure(page_id < file_size_ / page_size_, "a page beyond its end");
  RequireStructure(traversal.page_ids.insert(page_id).second, "two references to one page");
  const auto header = LoadAt<PageHeader>(ReadBytes(page_id * page_size_, sizeof(PageHeader)), 0);
  RequireStructure(header.id == page_id, "a page with a wrong ID");
  VisitPage(ReadBytes(page_id * page_size_, (uint64_t{header.overflow_page_count} + 1) * page_size_),
            traversal);
}

void BoltFile::VisitPage(std::string_view page, Traversal& traversal) {
  const auto header = LoadAt<PageHeader>(page, 0);
  RequireStructure(header.flags == PageHeader::kBranch || header.flags == PageHeader::kLeaf,
                   "a page of a wrong type");
  for (uint64_t index = 0; index < header.element_count; ++index) {
    const uint64_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
    if (header.flags == PageHeader::kBranch) {
      const auto element = LoadAt<BranchElement>(page, offset);
      const std::string_view first_key = SliceBytes(page, offset + element.key_offset, element.key_size);
      RequireStructure(traversal.last_key < first_key, "keys out of order");
      const std::string previous_key = traversal.last_key;
      VisitTree(element.page_id, traversal);
      RequireStructure(traversal.last_key == previous_key || first_key <= traversal.last_key,
                       "keys out of order");
      continue;
    }
    const auto element = LoadAt<LeafElement>(page, offset);
    const std::string_view key = SliceBytes(page, offset + element.key_offset, element.key_size);
    RequireStructure(traversal.last_key < key, "keys out of order");
    traversal.last_key = key;
    traversal.visit(key,
                    SliceBytes(page, offset + element.key_offset + element.key_size, element.value_size));
  }
}

}  // namespace snapknn::metadata
