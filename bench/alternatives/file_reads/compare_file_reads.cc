// Compares ways to read scattered rows of the scratch file: one pread at a time, pread after readahead hints
// (the adopted one), a file mapping with and without hints, and io_uring with and without the page cache.
// journal/design/row-store.md has the results.
#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstring>
#include <numeric>
#include <span>

#include "base/error.h"
#include "base/hash.h"

namespace snapknn {
namespace {

constexpr size_t kRowBytes = 256;
constexpr size_t kPageBytes = 4096;
constexpr size_t kBatchSize = 256;

// Reads the rows at `offsets` into `output`, and returns false if a read fails.
using BatchReader = std::function<bool(std::span<const uint64_t> offsets, std::byte* output)>;

// An unlinked file in which each 8-byte word holds its own index.
struct TestFile {
  TestFile(const std::string& directory, size_t size)
      : descriptor(open(directory.c_str(), O_TMPFILE | O_RDWR, 0600)), size(size) {
    SNAPKNN_CHECK(descriptor >= 0);
    std::vector<uint64_t> words((64 << 10) / sizeof(uint64_t));
    for (size_t first = 0; first < size / sizeof(uint64_t); first += words.size()) {
      std::iota(words.begin(), words.end(), first);
      SNAPKNN_CHECK(write(descriptor, words.data(), std::span(words).size_bytes()) == 64 << 10);
    }
    SNAPKNN_CHECK(fsync(descriptor) == 0);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  }

  int descriptor;
  size_t size;
};

BatchReader CreatePreadReader(const TestFile& file, bool sends_hints) {
  return [&file, sends_hints](std::span<const uint64_t> offsets, std::byte* output) {
    for (const uint64_t offset : offsets.first(sends_hints ? offsets.size() : 0))
      posix_fadvise(file.descriptor, offset, kRowBytes, POSIX_FADV_WILLNEED);
    return std::ranges::all_of(offsets, [&](uint64_t offset) {
      return pread(file.descriptor, std::exchange(output, output + kRowBytes), kRowBytes, offset) ==
             kRowBytes;
    });
  };
}

BatchReader CreateMappingReader(const TestFile& file, bool sends_hints) {
  void* address = mmap(nullptr, file.size, PROT_READ, MAP_SHARED, file.descriptor, 0);
  SNAPKNN_CHECK(address != MAP_FAILED);
  madvise(address, file.size, MADV_RANDOM);
  const std::shared_ptr<std::byte> mapping(static_cast<std::byte*>(address),
                                           [&file](void* start) { munmap(start, file.size); });
  return [mapping, sends_hints](std::span<const uint64_t> offsets, std::byte* output) {
    for (const uint64_t offset : offsets.first(sends_hints ? offsets.size() : 0))
      madvise(mapping.get() + offset / kPageBytes * kPageBytes, kPageBytes, MADV_WILLNEED);
    for (const uint64_t offset : offsets) output = std::copy_n(mapping.get() + offset, kRowBytes, output);
    return true;
  };
}

// A direct read fetches the row's whole page.
class RingReader {
 public:
  RingReader(const TestFile& file, bool is_direct)
      : descriptor_(file.descriptor), read_bytes_(is_direct ? kPageBytes : kRowBytes) {
    SNAPKNN_CHECK(fcntl(descriptor_, F_SETFL, is_direct ? O_DIRECT : 0) == 0);
    SNAPKNN_CHECK(io_uring_queue_init(kBatchSize, &ring_, 0) == 0);
  }
  RingReader(const RingReader&) = delete;
  RingReader& operator=(const RingReader&) = delete;
  ~RingReader() {
    io_uring_queue_exit(&ring_);
    fcntl(descriptor_, F_SETFL, 0);
  }

  bool ReadBatch(std::span<const uint64_t> offsets, std::byte* output) {
    for (size_t index = 0; index < offsets.size(); ++index) {
      io_uring_prep_read(io_uring_get_sqe(&ring_), descriptor_, &buffer_[index * read_bytes_], read_bytes_,
                         offsets[index] / read_bytes_ * read_bytes_);
    }
    io_uring_submit_and_wait(&ring_, offsets.size());
    bool has_succeeded = true;
    for (size_t count = 0; count < offsets.size(); ++count) {
      io_uring_cqe* completion = nullptr;
      SNAPKNN_CHECK(io_uring_wait_cqe(&ring_, &completion) == 0);
      has_succeeded &= static_cast<size_t>(completion->res) == read_bytes_;
      io_uring_cqe_seen(&ring_, completion);
    }
    for (size_t index = 0; index < offsets.size(); ++index)
      output = std::copy_n(&buffer_[index * read_bytes_ + offsets[index] % read_bytes_], kRowBytes, output);
    return has_succeeded;
  }

 private:
  alignas(kPageBytes) std::byte buffer_[kBatchSize * kPageBytes];
  int descriptor_;
  size_t read_bytes_;
  io_uring ring_;
};

BatchReader CreateRingReader(const TestFile& file, bool is_direct) {
  return std::bind_front(&RingReader::ReadBatch, std::make_shared<RingReader>(file, is_direct));
}

// Prints the elapsed time and the CPU time per row. Every call reads the same rows.
void MeasureReads(const TestFile& file, const BatchReader& read_batch, size_t row_count) {
  std::vector<uint64_t> offsets(kBatchSize);
  std::vector<uint64_t> words(kBatchSize * kRowBytes / sizeof(uint64_t));
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_cpu_time = std::clock();
  for (size_t row = 0; row < row_count;) {
    for (uint64_t& offset : offsets) offset = MixBits(++row) % (file.size / kRowBytes) * kRowBytes;
    std::ranges::sort(offsets);
    SNAPKNN_CHECK(read_batch(offsets, reinterpret_cast<std::byte*>(words.data())));
    for (size_t index = 0; index < kBatchSize; ++index)
      SNAPKNN_CHECK(words[index * kRowBytes / sizeof(uint64_t)] == offsets[index] / sizeof(uint64_t));
  }
  const std::chrono::duration<double, std::micro> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print(" {:.2f} | {:.2f} |", elapsed.count() / row_count,
             1e6 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC / row_count);
}

// Reads a row of a truncated file in a child process, and describes what happens.
std::string DescribeFailedRead(const std::string& directory,
                               const std::function<BatchReader(const TestFile&)>& create_reader) {
  const pid_t child = fork();
  if (child == 0) {
    const rlimit no_core_file{};
    setrlimit(RLIMIT_CORE, &no_core_file);
    const TestFile file(directory, 1 << 20);
    const BatchReader read_batch = create_reader(file);
    SNAPKNN_CHECK(ftruncate(file.descriptor, 0) == 0);
    std::byte row[kRowBytes];
    _exit(read_batch({{0}}, row) ? 0 : 1);
  }
  int status = 0;
  SNAPKNN_CHECK(waitpid(child, &status, 0) == child);
  if (WIFSIGNALED(status)) return fmt::format("SIG{}", sigabbrev_np(WTERMSIG(status)));
  return WEXITSTATUS(status) == 1 ? "An error" : "Undetected";
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  using namespace snapknn;
  std::string directory = ".";
  size_t file_mib = 1024;
  size_t batch_count = 100;
  CLI::App app("Times random reads of 256-byte rows, in microseconds per row");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", directory, "Directory of the temporary file")->check(CLI::ExistingDirectory);
  app.add_option("--file-mib", file_mib, "Size of the file")->check(CLI::PositiveNumber);
  app.add_option("--batches", batch_count, "Batches of 256 rows")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const TestFile file(directory, file_mib << 20);
  fmt::print("| Method | Uncached | Its CPU time | Cached | Its CPU time | Failed read |\n");
  for (const auto& [name, create_reader, flag] : {std::tuple("pread", &CreatePreadReader, false),
                                                  {"pread after hints", &CreatePreadReader, true},
                                                  {"mapping", &CreateMappingReader, false},
                                                  {"mapping after hints", &CreateMappingReader, true},
                                                  {"io_uring", &CreateRingReader, false},
                                                  {"io_uring, O_DIRECT", &CreateRingReader, true}}) {
    fmt::print("| {} |", name);
    posix_fadvise(file.descriptor, 0, 0, POSIX_FADV_DONTNEED);
    const BatchReader read_batch = create_reader(file, flag);
    for (size_t pass = 0; pass < 2; ++pass) MeasureReads(file, read_batch, batch_count * kBatchSize);
    fmt::print(" {} |\n", DescribeFailedRead(
                              directory, [&](const TestFile& other) { return create_reader(other, flag); }));
  }
}
