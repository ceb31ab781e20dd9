// The data directory of one machine.
#pragma once

#include <map>
#include <set>

#include "base/bytes.h"
#include "base/file_system.h"
#include "simulation/scheduler.h"

namespace snapknn::simulation {

struct DiskConditions {
  bool is_full = false;
  double failure_probability = 0;  // Of each write, read and removal.
};

class Disk : public FileSystem {
 public:
  using Image = std::map<std::string, SharedBytes>;

  Disk(Scheduler& scheduler, size_t machine) : scheduler_(scheduler), machine_(machine) {}

  void WriteFile(const std::string& name, std::string_view contents) override;
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) override;
  void RemoveFile(const std::string& name) override;
  std::vector<std::string> ListFiles() override;

  DiskConditions& GetConditions() { return conditions_; }
  const Image& GetImage() const { return files_; }

  void RestoreImage(Image image);
  // Undoes a random subset of the removals and of the writes that reported a failure.
  void LosePower();
  // Flips a bit of a random file, or truncates it. Returns the file's name, or "" if there is no file.
  std::string CorruptFile();
  // Returns whether a corrupted file has been neither removed nor replaced.
  bool HasCorruptFiles() const { return !corrupt_names_.empty(); }

 private:
  // Null `contents` remove the file.
  void SetFile(const std::string& name, SharedBytes contents);
  void SetFileWithoutSync(const std::string& name, SharedBytes contents);
  bool DrawFailure() { return scheduler_.GetRandom().DrawBool(conditions_.failure_probability); }

  Scheduler& scheduler_;
  size_t machine_;
  DiskConditions conditions_;
  Image files_;
  Image durable_states_;  // Of the files with an unsynced change. Null: absent.
  std::set<std::string> corrupt_names_;
};

}  // namespace snapknn::simulation
