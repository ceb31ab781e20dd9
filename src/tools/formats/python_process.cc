#include "tools/formats/python_process.h"

#include <absl/cleanup/cleanup.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "base/directories.h"
#include "base/error.h"

namespace snapknn::formats {
namespace {

// `python3 -c` searches the working directory for modules, and that may be a directory of downloaded data.
// pyarrow imports NumPy, whose BLAS library would start one spinning thread per core.
constexpr std::string_view kScriptPrefix =
    "import os, sys; sys.path[:] = filter(None, sys.path); os.environ['OPENBLAS_NUM_THREADS'] = '1'\n";

std::string ReadLastLine(int descriptor) {
  constexpr off_t kMaxLineBytes = 16 << 10;
  const off_t size = lseek(descriptor, 0, SEEK_END);
  std::string text(std::clamp<off_t>(size, 0, kMaxLineBytes), '\0');
  if (pread(descriptor, text.data(), text.size(), size - std::ssize(text)) < 0) return {};
  while (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

// After the delegation, the destructor closes the descriptors even if this constructor throws.
PythonProcess::PythonProcess(std::string task, std::string_view script,
                             const std::vector<std::string>& arguments, std::optional<int> output_descriptor)
    : PythonProcess(std::move(task)) {
  std::array<int, 2> sockets{};
  error_file_ = memfd_create("stderr", MFD_CLOEXEC);
  if (error_file_ < 0 || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    ThrowSystemError("start", "python3");
  }
  socket_ = sockets[0];

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup release_resources = [&] {
    posix_spawn_file_actions_destroy(&actions);
    close(sockets[1]);
  };
  posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor.value_or(sockets[1]), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_file_, STDERR_FILENO);

  std::vector<std::string> command = {"python3", "-c", fmt::format("{}{}", kScriptPrefix, script)};
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::vector<char*> pointers;
  for (std::string& argument : command) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  if (const int code = posix_spawnp(&process_id_, "python3", &actions, nullptr, pointers.data(), environ)) {
    process_id_ = 0;
    ThrowMissingDependency("cannot start python3: " + std::system_category().message(code));
  }
}

PythonProcess::~PythonProcess() {
  close(socket_);
  close(error_file_);
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

void PythonProcess::WriteInput(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (byte_count < 0) {
      CloseInput();
      WaitForExit();
      throw Error(ErrorCode::kInvalid, "{} failed: python3 did not read all of its input", task_);
    }
    bytes.remove_prefix(byte_count);
  }
}

void PythonProcess::CloseInput() const { shutdown(socket_, SHUT_WR); }

bool PythonProcess::ReadOutput(std::span<char> buffer) {
  while (!buffer.empty()) {
    const ssize_t byte_count = recv(socket_, buffer.data(), buffer.size(), MSG_WAITALL);
    if (byte_count <= 0) {
      WaitForExit();
      return false;
    }
    buffer = buffer.subspan(byte_count);
  }
  return true;
}

void PythonProcess::WaitForExit() {
  if (process_id_ == 0) return;
  int status = 0;
  if (waitpid(std::exchange(process_id_, 0), &status, 0) < 0) ThrowSystemError("wait for", "python3");
  if (status == 0) return;
  if (WIFSIGNALED(status)) {
    throw Error(ErrorCode::kInvalid, "{} failed: python3 received signal {}", task_, WTERMSIG(status));
  }
  const std::string message = ReadLastLine(error_file_);
  if (message.empty() || message.starts_with("ModuleNotFoundError") || message.starts_with("ImportError")) {
    ThrowMissingDependency(message.empty() ? fmt::format("exit code {}", WEXITSTATUS(status)) : message);
  }
  throw Error(ErrorCode::kInvalid, "{}", message);
}

void PythonProcess::ThrowMissingDependency(std::string_view cause) const {
  // pip installs pyarrow 26 beside NumPy 1, with which it cannot be imported.
  const char* const requirement =
      cause.find("requires NumPy 2") == std::string_view::npos ? "pyarrow" : "'pyarrow<26'";
  throw Error(ErrorCode::kInvalid,
              "{} needs pyarrow in the first python3 on PATH ({}); run `python3 -m pip install {}`", task_,
              cause, requirement);
}

}  // namespace snapknn::formats
