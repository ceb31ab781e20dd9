// The data directory of one machine.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/file_system.h"
#include "simulation/scheduler.h"

namespace snapknn::simulation {

struct DiskConditions {
  bool is_full = false;
  uint64_t limit_bytes = 0;        // Of the data files, like --disk-limit. 0: none.
  bool is_unreadable = false;      // Every read of a data file or of the scratch file fails.
  double failure_probability = 0;  // Each write, read and removal of a data file fails with this probability.
  double scratch_failure_probability = 0;
  int failing_scratch_read_count = 0;  // This many further reads of the scratch file fail.
};

class Disk : public FileSystem {
 public:
  using Image = std::map<std::string, SharedBytes>;

  Disk(Scheduler& scheduler, size_t machine) : scheduler_(scheduler), machine_(machine) {}

  void WriteFile(const std::string& name, std::string_view contents) override;
  void AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool syncs) override;
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) override;
  void RemoveFile(const std::string& name) override;
  std::vector<std::string> ListFiles() override;
  DiskUsage GetDiskUsage() const override;

  DiskConditions& GetConditions() { return conditions_; }
  // Returns how many writes have failed because of limit_bytes.
  uint64_t GetRefusedFileCount() const { return refused_file_count_; }
  const Image& GetImage() const { return directory_.files; }
  // Returns the names of the files that exist, or that only a fault has taken away.
  const std::set<std::string>& GetUnremovedNames() const { return unremoved_names_; }
  // `observer` gets the name of each existing file before RemoveFile removes it.
  void SetRemovalObserver(std::function<void(const std::string&)> observer) {
    removal_observer_ = std::move(observer);
  }

  void RestoreImage(Image image);
  // Shows `replacement` instead of the machine's own files, as a wrong path or an unmounted volume does.
  void DetachDirectory(Image replacement);
  // Discards the replacement, and shows the machine's own files again.
  void ReattachDirectory();
  bool IsDetached() const { return detached_directory_.has_value(); }
  bool WasDetachedSince(Duration time) const { return IsDetached() || reattachment_time_ >= time; }
  // Undoes a random subset of the removals and of the writes that reported a failure.
  void LosePower();
  // Flips a bit of a random file, or truncates it. Returns the file's name, or "" if there is no file.
  std::string CorruptFile();
  // Returns whether a corrupted file exists, or a power loss could restore one.
  bool HasCorruptFiles() const {
    return !directory_.corrupt_files.empty() || !directory_.durable_corrupt_files.empty();
  }
  // Returns the size before the corruption, or nothing if the file is intact.
  std::optional<uint64_t> GetOriginalSize(const std::string& name) const;

 private:
  struct Directory {
    Image files;
    Image durable_states;  // These are the synced contents of the files with an unsynced change, or null if
                           // absent.
    // These map the names of the corrupt entries of `files` and of `durable_states` to their original sizes.
    std::map<std::string, uint64_t> corrupt_files;
    std::map<std::string, uint64_t> durable_corrupt_files;
  };

  void RequireSpace(const std::string& name, size_t size);
  // Null `contents` remove the file.
  void SetFile(const std::string& name, SharedBytes contents);
  void SetFileWithoutSync(const std::string& name, SharedBytes contents);
  bool DrawFailure() { return scheduler_.GetRandom().DrawBool(conditions_.failure_probability); }

  Scheduler& scheduler_;
  size_t machine_;
  DiskConditions conditions_;
  uint64_t refused_file_count_ = 0;
  Directory directory_;
  std::optional<Directory> detached_directory_;
  std::set<std::string> unremoved_names_;
  std::function<void(const std::string&)> removal_observer_;
  Duration reattachment_time_ = Duration::min();
};

}  // namespace snapknn::simulation
