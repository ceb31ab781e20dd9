// The scratch file of one process, which receives the rows that its cache spills.
#pragma once

#include "simulation/disk.h"
#include "testing/memory_scratch_file.h"

namespace snapknn::simulation {

// Each operation fails with the scratch_failure_probability of the disk's conditions, with or without an
// error. A write may be torn or lost, and a read may return a flipped bit.
class SimulatedScratchFile : public row_store::MemoryScratchFile {
 public:
  SimulatedScratchFile(Random& random, DiskConditions& conditions)
      : random_(random), conditions_(conditions) {}

  void WriteBytes(uint64_t offset, std::span<const std::byte> bytes) override;
  void ReadRanges(std::span<const row_store::FileRange> ranges, std::byte* output) override;

 private:
  bool DrawFailure() { return random_.DrawBool(conditions_.scratch_failure_probability); }

  Random& random_;
  DiskConditions& conditions_;
};

}  // namespace snapknn::simulation
