// Which process a call is meant for. An address alone does not say that: a copied configuration, a stale DNS
// record or a reused IP address can lead to another process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace snapknn::net {

struct Identity {
  uint64_t cluster_id = 0;  // 0 until the process has matched its data directory with the metadata.
  std::string name;
  uint64_t incarnation = 0;
};

// One process of the caller's cluster, and the address at which it should listen.
struct Destination {
  std::string address;  // "host:port"
  std::string name;
  uint64_t incarnation = 0;

  bool operator==(const Destination&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Destination& destination) {
    return Hash::combine(std::move(hash), destination.incarnation);
  }
};

// Returns the identity that the process at `destination` must have to serve `caller`.
Identity GetExpectedIdentity(const Identity& caller, const Destination& destination);

// Returns nothing if `actual` is the process `expected`, and otherwise says who answers instead. Both ends of
// every connection apply this check.
std::optional<std::string> FindIdentityMismatch(const Identity& expected, const Identity& actual);

// The encoding is the cluster ID, the incarnation and the name. DecodeIdentity throws Error(kInvalid).
std::string EncodeIdentity(const Identity& identity);
Identity DecodeIdentity(std::string_view bytes);

}  // namespace snapknn::net
