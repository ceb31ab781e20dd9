#include "simulation/scratch_file.h"

#include "base/probe.h"

namespace snapknn::simulation {

void SimulatedScratchFile::WriteBytes(uint64_t offset, std::span<const std::byte> bytes) {
  if (conditions_.is_full) throw Error(ErrorCode::kStorage, "cannot write the scratch file: no space left");
  if (bytes.empty() || !DrawFailure()) return MemoryScratchFile::WriteBytes(offset, bytes);
  CountProbe("fault.scratch_write_lost");
  if (const size_t written_size = random_.DrawBool() ? 0 : random_.DrawIndex(bytes.size()))
    MemoryScratchFile::WriteBytes(offset, bytes.first(written_size));
  if (random_.DrawBool()) throw Error(ErrorCode::kStorage, "cannot write the scratch file: I/O error");
}

void SimulatedScratchFile::ReadRanges(std::span<const row_store::FileRange> ranges, std::byte* output) {
  CountProbe("scratch_file_read");
  if (conditions_.is_unreadable) throw Error(ErrorCode::kStorage, "cannot read the scratch file: I/O error");
  if (conditions_.failing_scratch_read_count > 0) {
    --conditions_.failing_scratch_read_count;
    throw Error(ErrorCode::kStorage, "cannot read the scratch file: I/O error");
  }
  MemoryScratchFile::ReadRanges(ranges, output);
  size_t size = 0;
  for (const row_store::FileRange& range : ranges) size += range.size;
  if (size == 0 || !DrawFailure()) return;
  CountProbe("fault.scratch_read_failed");
  output[random_.DrawIndex(size)] ^= std::byte{1} << random_.DrawIndex(8);
  if (random_.DrawBool()) throw Error(ErrorCode::kStorage, "cannot read the scratch file: I/O error");
}

}  // namespace snapknn::simulation
