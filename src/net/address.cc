#include "net/address.h"

#include <absl/strings/match.h>

#include <charconv>

#include "base/error.h"

namespace snapknn::net {

std::optional<boost::asio::ip::address> ParseIpAddress(std::string_view host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

Address ParseAddress(std::string_view text) {
  if (const size_t colon = text.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error == std::errc() && end == text.end() && !host.empty() &&
        host.find_first_of(has_brackets ? "[]/ " : "[]/ :") == std::string_view::npos) {
      return {std::string(host), port};
    }
  }
  throw Error(ErrorCode::kInvalid, "address is '{}', but must be HOST:PORT with a port of at most 65535",
              text);
}

Address GetReadOnlyAddress(Address address) {
  constexpr int kPortOffset = 10'000;
  address.port += address.port < 2 * kPortOffset ? kPortOffset : -kPortOffset;
  return address;
}

std::string FormatAddress(const Address& address) {
  if (absl::StrContains(address.host, ':')) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool IsLoopbackHost(std::string_view host) {
  const auto address = ParseIpAddress(host);
  if (address && address->is_v6() && address->to_v6().is_v4_mapped())
    return make_address_v4(boost::asio::ip::v4_mapped, address->to_v6()).is_loopback();
  return address ? address->is_loopback() : host == "localhost";
}

bool IsWildcardHost(std::string_view host) {
  const auto address = ParseIpAddress(host);
  return address && address->is_unspecified();
}

void RequireSecureListener(std::string_view flag, const Address& address, std::string_view missing_flags) {
  if (IsLoopbackHost(address.host) || missing_flags.empty()) return;
  throw Error(ErrorCode::kInvalid,
              "{} is {}, which is not a loopback address: add {}, or --insecure on a trusted network", flag,
              FormatAddress(address), missing_flags);
}

}  // namespace snapknn::net
