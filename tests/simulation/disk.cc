#include "simulation/disk.h"

#include <utility>

#include "base/error.h"

namespace snapknn::simulation {

void Disk::RequireSpace(const std::string& name, size_t size) {
  if (conditions_.is_full) throw Error(ErrorCode::kStorage, "cannot write '{}': no space left", name);
  if (conditions_.limit_bytes > 0 && GetDiskUsage().used_bytes + size > conditions_.limit_bytes) {
    ++refused_file_count_;
    throw Error(ErrorCode::kStorage, "cannot write '{}': it exceeds the disk's limit", name);
  }
}

// The bytes are not traced, because their checksums depend on the build.
void Disk::AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool /*syncs*/) {
  scheduler_.TraceBytes(name);
  RequireSpace(name, bytes.size());
  const auto file = directory_.files.find(name);
  std::string contents = file == directory_.files.end() ? "" : *file->second;
  RequireFileSize(name, contents.size(), offset);
  const bool fails = DrawFailure();
  contents += bytes.substr(0, fails ? scheduler_.GetRandom().DrawIndex(bytes.size()) : bytes.size());
  SetFileWithoutSync(name, ShareBytes(std::move(contents)));
  if (fails) throw Error(ErrorCode::kStorage, "cannot append to '{}': I/O error", name);
  scheduler_.PassFaultPoint(machine_);
}

void Disk::WriteFile(const std::string& name, std::string_view contents) {
  scheduler_.TraceBytes(name);
  scheduler_.TraceBytes(contents);
  RequireSpace(name, contents.size());
  if (DrawFailure()) {
    if (scheduler_.GetRandom().DrawBool()) SetFileWithoutSync(name, ShareBytes(std::string(contents)));
    throw Error(ErrorCode::kStorage, "cannot sync '{}': I/O error", name);
  }
  SetFile(name, ShareBytes(std::string(contents)));
  directory_.durable_states.erase(name);
  // This write has synced the directory. Only corrupt files rely on that, since they count as a lost disk.
  for (const auto& [corrupt_name, size] : std::exchange(directory_.durable_corrupt_files, {}))
    directory_.durable_states.erase(corrupt_name);
  scheduler_.PassFaultPoint(machine_);
}

std::string Disk::ReadFile(const std::string& name, uint64_t offset, uint64_t size) {
  const auto file = directory_.files.find(name);
  if (file == directory_.files.end())
    throw Error(ErrorCode::kStorage, "cannot read '{}': no such file", name);
  if (conditions_.is_unreadable || DrawFailure())
    throw Error(ErrorCode::kStorage, "cannot read '{}': I/O error", name);
  return file->second->substr(std::min(offset, file->second->size()), size);
}

void Disk::RemoveFile(const std::string& name) {
  if (DrawFailure()) throw Error(ErrorCode::kStorage, "cannot remove '{}': I/O error", name);
  if (removal_observer_ && directory_.files.contains(name)) removal_observer_(name);
  unremoved_names_.erase(name);
  SetFileWithoutSync(name, nullptr);
}

std::vector<std::string> Disk::ListFiles() {
  std::vector<std::string> names;
  names.reserve(directory_.files.size());
  for (const auto& [name, contents] : directory_.files) names.push_back(name);
  return names;
}

DiskUsage Disk::GetDiskUsage() const {
  DiskUsage usage{.limit_bytes = conditions_.limit_bytes};
  if (usage.limit_bytes == 0) return usage;
  for (const auto& [name, contents] : directory_.files) usage.used_bytes += contents->size();
  return usage;
}

void Disk::RestoreImage(Image image) {
  directory_ = {.files = std::move(image)};
  for (const auto& [name, contents] : directory_.files) unremoved_names_.insert(name);
}

void Disk::DetachDirectory(Image replacement) {
  detached_directory_ = std::exchange(directory_, {.files = std::move(replacement)});
}

void Disk::ReattachDirectory() {
  directory_ = std::exchange(detached_directory_, std::nullopt).value();
  for (const auto& [name, contents] : directory_.files) unremoved_names_.insert(name);
  reattachment_time_ = scheduler_.GetTime();
}

void Disk::LosePower() {
  Random& random = scheduler_.GetRandom();
  const double undo_probability = random.DrawOneOf({0.05, 0.5, 1.0});
  auto corrupt_files = std::exchange(directory_.durable_corrupt_files, {});
  for (auto& [name, contents] : std::exchange(directory_.durable_states, {})) {
    if (!random.DrawBool(undo_probability)) continue;
    SetFile(name, std::move(contents));
    directory_.corrupt_files.insert(corrupt_files.extract(name));
  }
}

std::optional<uint64_t> Disk::GetOriginalSize(const std::string& name) const {
  const auto file = directory_.corrupt_files.find(name);
  return file == directory_.corrupt_files.end() ? std::nullopt : std::optional(file->second);
}

std::string Disk::CorruptFile() {
  if (directory_.files.empty()) return "";
  Random& random = scheduler_.GetRandom();
  const std::string name = random.DrawElement(directory_.files).first;
  std::string contents = *directory_.files[name];
  if (contents.empty()) return "";
  directory_.corrupt_files.try_emplace(name, contents.size());
  const size_t offset = random.DrawIndex(contents.size());
  if (random.DrawBool(0.2)) {
    contents.resize(offset);
  } else {
    contents[offset] = static_cast<char>(contents[offset] ^ (1 << random.DrawIndex(8)));
  }
  directory_.files[name] = ShareBytes(std::move(contents));
  return name;
}

void Disk::SetFile(const std::string& name, SharedBytes contents) {
  directory_.corrupt_files.erase(name);
  if (contents) {
    unremoved_names_.insert(name);
    directory_.files[name] = std::move(contents);
  } else {
    directory_.files.erase(name);
  }
}

void Disk::SetFileWithoutSync(const std::string& name, SharedBytes contents) {
  const auto file = directory_.files.find(name);
  const SharedBytes old_contents = file == directory_.files.end() ? nullptr : file->second;
  if (directory_.durable_states.try_emplace(name, old_contents).second)
    directory_.durable_corrupt_files.insert(directory_.corrupt_files.extract(name));
  SetFile(name, std::move(contents));
}

}  // namespace snapknn::simulation
