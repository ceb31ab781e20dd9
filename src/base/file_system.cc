#include "base/file_system.h"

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

}  // namespace snapknn
