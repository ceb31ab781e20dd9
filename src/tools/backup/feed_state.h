// The exclusions and the source offsets of a backup.
#pragma once

#include <cstdint>
#include <filesystem>

#include "tools/client/client.h"
#include "tools/formats/array_file.h"
#include "tools/import/batch_sender.h"

namespace snapknn::transfer {

// Each line of the file is "OFFSET NAME". A name may hold any bytes, so it is escaped like a string literal
// of C.
void WriteOffsetsFile(const std::filesystem::path& path, const client::SourceOffsets& offsets);
client::SourceOffsets ReadOffsetsFile(const std::filesystem::path& path);

// These two functions may be repeated after an interruption, and give the same state.

// The files form pairs. Each user's pairs are adjacent, oldest first, and the user must exist.
void SendExclusions(const formats::ArrayFile& user_ids, const formats::ArrayFile& item_ids,
                    std::span<const PlannedBatch> batches, const SendOptions& options,
                    ImportProgress& progress);
// The stored offset of each source must be 0 or already equal its entry.
void SendOffsets(const client::SourceOffsets& offsets, const SendOptions& options);

// Divides the pairs into the consecutive batches of SendExclusions.
std::vector<PlannedBatch> PlanExclusions(const formats::ArrayFile& user_ids,
                                         const formats::ArrayFile& item_ids, size_t batch_bytes);

}  // namespace snapknn::transfer
