#include "base/file_system.h"

#include "base/error.h"

namespace snapknn {
namespace {

class BufferedFileWriter : public FileWriter {
 public:
  BufferedFileWriter(FileSystem& files, std::string name) : files_(files), name_(std::move(name)) {}

  void AppendBytes(std::string_view bytes) override { contents_ += bytes; }
  void CommitFile() override { files_.WriteFile(name_, contents_); }

 private:
  FileSystem& files_;
  const std::string name_;
  std::string contents_;
};

}  // namespace

std::unique_ptr<FileWriter> FileSystem::CreateWriter(const std::string& name, uint64_t /*size*/) {
  return std::make_unique<BufferedFileWriter>(*this, name);
}

void FileSystem::AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes,
                              bool /*syncs*/) {
  std::string contents = offset == 0 ? "" : ReadFile(name, 0, UINT64_MAX);
  RequireFileSize(name, contents.size(), offset);
  WriteFile(name, contents.append(bytes));
}

void FileSystem::RequireFileSize(const std::string& name, uint64_t size, uint64_t offset) {
  if (size != offset)
    throw Error(ErrorCode::kStorage, "cannot append to '{}' at offset {}: it has {} bytes", name, offset,
                size);
}

}  // namespace snapknn
