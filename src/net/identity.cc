#include "net/identity.h"

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::net {

Identity GetExpectedIdentity(const Identity& caller, const Destination& destination) {
  return {caller.cluster_id, destination.name, destination.incarnation};
}

std::optional<std::string> FindIdentityMismatch(const Identity& expected, const Identity& actual) {
  if (actual.cluster_id != expected.cluster_id) {
    if (actual.cluster_id == 0)
      return fmt::format("node '{}' answers there, but has not read the metadata yet", actual.name);
    return fmt::format("node '{}' of cluster {:016x} answers there, not node '{}' of cluster {:016x}",
                       actual.name, actual.cluster_id, expected.name, expected.cluster_id);
  }
  if (actual.name != expected.name)
    return fmt::format("node '{}' answers there, not node '{}'", actual.name, expected.name);
  if (actual.incarnation != expected.incarnation)
    return fmt::format("another process of node '{}' answers there", actual.name);
  return std::nullopt;
}

std::string EncodeIdentity(const Identity& identity) {
  std::string bytes;
  AppendValue(bytes, identity.cluster_id);
  AppendValue(bytes, identity.incarnation);
  return bytes + identity.name;
}

Identity DecodeIdentity(std::string_view bytes) {
  constexpr size_t kNameOffset = 2 * sizeof(uint64_t);
  if (bytes.size() < kNameOffset) {
    throw Error(ErrorCode::kInvalid, "the hello has {} bytes, but an identity needs {}", bytes.size(),
                kNameOffset);
  }
  return {.cluster_id = LoadValue<uint64_t>(bytes, 0),
          .name = std::string(bytes.substr(kNameOffset)),
          .incarnation = LoadValue<uint64_t>(bytes, 1)};
}

}  // namespace snapknn::net
