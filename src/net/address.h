// Network addresses of the form HOST:PORT.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace snapknn::net {

struct Address {
  std::string host;  // A name, an IPv4 address, or an IPv6 address without brackets.
  uint16_t port = 0;
};

// Parses "name:7001", "10.0.0.1:7001" or "[::1]:7001". Throws Error(kInvalid).
Address ParseAddress(std::string_view text);
std::string FormatAddress(const Address& address);

// Returns the read-only address of the node that listens for Redis clients at `address`. Its port is 10,000
// higher or, from 20,000 on, that much lower, which avoids the usual ephemeral ports.
Address GetReadOnlyAddress(Address address);

// Returns nothing if `host` is a name.
std::optional<boost::asio::ip::address> ParseIpAddress(std::string_view host);

// Returns whether `host` is "localhost" or a loopback IP address. Does not resolve names.
bool IsLoopbackHost(std::string_view host);

// Returns whether `host` is 0.0.0.0 or ::, which a listener can bind but a client cannot connect to.
bool IsWildcardHost(std::string_view host);

// Applies the loopback rule to the listen address of `flag`. Throws Error(kInvalid) if its host is not
// loopback and `missing_flags` is not empty: the flags, such as "--tls-directory", that would secure it but
// were not given. Callers skip the check with --insecure.
void RequireSecureListener(std::string_view flag, const Address& address, std::string_view missing_flags);

}  // namespace snapknn::net
