// Runs a script that uses pyarrow, for the formats that have no C++ library in Debian.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace snapknn::formats {

// The script runs in the first python3 on PATH. If it fails, a method throws Error(kInvalid) with the last
// line of its standard error, or with what to install. The destructor kills a script that is still running.
class PythonProcess {
 public:
  // `task` describes the work in error messages, such as "reading the CSV file a.csv". With
  // `output_descriptor`, the script's standard output goes there, and ReadOutput receives nothing.
  PythonProcess(std::string task, std::string_view script, const std::vector<std::string>& arguments,
                std::optional<int> output_descriptor = std::nullopt);
  PythonProcess(const PythonProcess&) = delete;
  PythonProcess& operator=(const PythonProcess&) = delete;
  ~PythonProcess();

  void WriteInput(std::string_view bytes);
  void CloseInput() const;

  // Fills `buffer`. Returns false if the script has instead exited successfully.
  bool ReadOutput(std::span<char> buffer);
  void WaitForExit();

 private:
  explicit PythonProcess(std::string task) : task_(std::move(task)) {}

  [[noreturn]] void ThrowMissingDependency(std::string_view cause) const;

  std::string task_;
  pid_t process_id_ = 0;
  int socket_ = -1;
  int error_file_ = -1;
};

}  // namespace snapknn::formats
