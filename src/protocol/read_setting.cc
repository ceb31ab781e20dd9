#include "protocol/read_setting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <regex>

#include "base/hash_slot.h"

namespace snapknn {
namespace {

constexpr size_t kMaxDestinationBytes = 260;

std::string EscapeSettingText(absl::string_view text) {
  return absl::CEscape(text.substr(0, kMaxDestinationBytes));
}

// A destination becomes part of an error reply, in which clients look for spaces and the last colon.
void ValidateDestination(const std::string& destination) {
  static const std::regex kPattern(R"((?:[\w.-]+|\[[\w:.%]+\]):([1-9]\d{0,4}))");
  std::smatch match;
  if (destination.size() <= kMaxDestinationBytes && std::regex_match(destination, match, kPattern) &&
      std::stoi(match[1]) <= UINT16_MAX)
    return;
  throw Error(ErrorCode::kInvalid, "a destination of MOVED is '{}', but must be HOST:PORT",
              EscapeSettingText(destination));
}

}  // namespace

const std::string& GetSlotDestination(const pb::ReadSetting& setting, uint32_t slot) {
  return setting.destinations(static_cast<int>(slot * setting.destinations_size() / kHashSlotCount));
}

std::optional<Error> FindReadRefusal(const pb::ReadSetting& setting, uint32_t slot) {
  if (!IsFenced(setting)) return std::nullopt;
  if (setting.mode() == pb::ReadSetting::OFF)
    return Error(ErrorCode::kTryAgain, "the cluster's reads are OFF");
  // Redis clients expect an IPv6 host without brackets.
  return Error(ErrorCode::kMoved, "{} {}", slot,
               absl::StrReplaceAll(GetSlotDestination(setting, slot), {{"[", ""}, {"]", ""}}));
}

std::string FormatReadSetting(const pb::ReadSetting& setting) {
  const std::string& name = pb::ReadSetting::Mode_Name(setting.mode());
  return setting.destinations().empty() ? name : name + ' ' + absl::StrJoin(setting.destinations(), ",");
}

pb::ReadSetting ParseReadSetting(std::string_view text) {
  const absl::string_view input(text.data(), text.size());
  const std::vector<absl::string_view> parts = absl::StrSplit(input, absl::MaxSplits(' ', 1));
  pb::ReadSetting::Mode mode = pb::ReadSetting::ON;
  if (!pb::ReadSetting::Mode_Parse(absl::AsciiStrToUpper(parts[0]), &mode) ||
      (mode == pb::ReadSetting::MOVED) != (parts.size() == 2)) {
    throw Error(ErrorCode::kInvalid, "reads is '{}', but must be ON, OFF or MOVED host:port[,...]",
                EscapeSettingText(input));
  }
  pb::ReadSetting setting;
  setting.set_mode(mode);
  if (mode != pb::ReadSetting::MOVED) return setting;
  for (const absl::string_view destination : absl::StrSplit(parts[1], ',')) {
    if (setting.destinations_size() == kMaxReadDestinationCount)
      throw Error(ErrorCode::kInvalid, "MOVED has over {} destinations, which is the limit",
                  kMaxReadDestinationCount);
    setting.add_destinations(std::string(destination));
    ValidateDestination(*setting.destinations().rbegin());
  }
  return setting;
}

pb::ReadSetting GetReadSetting(const pb::ClusterStatus& status) {
  pb::ReadSetting setting;
  if (pb::ReadSetting::Mode mode; pb::ReadSetting::Mode_Parse(status.reads(), &mode)) setting.set_mode(mode);
  *setting.mutable_destinations() = status.read_destinations();
  return setting;
}

}  // namespace snapknn
