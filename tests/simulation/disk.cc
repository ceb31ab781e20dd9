#include "simulation/disk.h"

#include <utility>

#include "base/error.h"

namespace snapknn::simulation {

void Disk::WriteFile(const std::string& name, std::string_view contents) {
  scheduler_.TraceBytes(name);
  scheduler_.TraceBytes(contents);
  if (conditions_.is_full) throw Error(ErrorCode::kStorage, "cannot write '{}': no space left", name);
  if (DrawFailure()) {
    if (scheduler_.GetRandom().DrawBool()) SetFileWithoutSync(name, ShareBytes(std::string(contents)));
    throw Error(ErrorCode::kStorage, "cannot sync '{}': I/O error", name);
  }
  SetFile(name, ShareBytes(std::string(contents)));
  durable_states_.erase(name);
  scheduler_.PassFaultPoint(machine_);
}

std::string Disk::ReadFile(const std::string& name, uint64_t offset, uint64_t size) {
  const auto file = files_.find(name);
  if (file == files_.end()) throw Error(ErrorCode::kStorage, "cannot read '{}': no such file", name);
  if (DrawFailure()) throw Error(ErrorCode::kStorage, "cannot read '{}': I/O error", name);
  return file->second->substr(std::min(offset, file->second->size()), size);
}

void Disk::RemoveFile(const std::string& name) {
  if (DrawFailure()) throw Error(ErrorCode::kStorage, "cannot remove '{}': I/O error", name);
  SetFileWithoutSync(name, nullptr);
}

std::vector<std::string> Disk::ListFiles() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, contents] : files_) names.push_back(name);
  return names;
}

void Disk::RestoreImage(Image image) {
  files_ = std::move(image);
  durable_states_.clear();
  corrupt_names_.clear();
}

void Disk::LosePower() {
  Random& random = scheduler_.GetRandom();
  const double undo_probability = random.DrawOneOf({0.05, 0.5, 1.0});
  for (auto& [name, contents] : std::exchange(durable_states_, {})) {
    if (random.DrawBool(undo_probability)) SetFile(name, std::move(contents));
  }
}

std::string Disk::CorruptFile() {
  if (files_.empty()) return "";
  Random& random = scheduler_.GetRandom();
  const std::string name = random.DrawElement(files_).first;
  std::string contents = *files_[name];
  if (contents.empty()) return "";
  const size_t offset = random.DrawIndex(contents.size());
  if (random.DrawBool(0.2)) {
    contents.resize(offset);
  } else {
    contents[offset] = static_cast<char>(contents[offset] ^ (1 << random.DrawIndex(8)));
  }
  files_[name] = ShareBytes(std::move(contents));
  corrupt_names_.insert(name);
  return name;
}

void Disk::SetFile(const std::string& name, SharedBytes contents) {
  corrupt_names_.erase(name);
  if (contents) {
    files_[name] = std::move(contents);
  } else {
    files_.erase(name);
  }
}

// A corrupt version is not restored, since the fault limits no longer account for it.
void Disk::SetFileWithoutSync(const std::string& name, SharedBytes contents) {
  const auto file = files_.find(name);
  durable_states_.try_emplace(name,
                              file == files_.end() || corrupt_names_.contains(name) ? nullptr : file->second);
  SetFile(name, std::move(contents));
}

}  // namespace snapknn::simulation
