// The read fence of KNN.ADMIN SET READS, with which readers move from one cluster to another.
#pragma once

#include <optional>
#include <string_view>

#include "base/error.h"
#include "protocol/api.pb.h"

namespace snapknn {

constexpr int kMaxReadDestinationCount = 64;

inline bool IsFenced(const pb::ReadSetting& setting) { return setting.mode() != pb::ReadSetting::ON; }

// `setting` is MOVED. Its destinations divide the hash slots into equal ranges.
const std::string& GetSlotDestination(const pb::ReadSetting& setting, uint32_t slot);

// Returns the error for a lookup or a search in `slot`, unless `setting` is ON.
std::optional<Error> FindReadRefusal(const pb::ReadSetting& setting, uint32_t slot);

// Returns the name of the mode, and after MOVED its destinations, separated by commas.
std::string FormatReadSetting(const pb::ReadSetting& setting);
// The inverse of FormatReadSetting, for a mode in any case. Throws Error(kInvalid).
pb::ReadSetting ParseReadSetting(std::string_view text);

pb::ReadSetting GetReadSetting(const pb::ClusterStatus& status);

}  // namespace snapknn
