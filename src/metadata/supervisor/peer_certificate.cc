#include "metadata/supervisor/peer_certificate.h"

#include <absl/strings/match.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "net/address.h"

namespace snapknn::metadata {
namespace {

namespace ip = boost::asio::ip;

std::string GetBytes(const ASN1_STRING* text) {
  const unsigned char* data = ASN1_STRING_get0_data(text);
  return {data, data + ASN1_STRING_length(text)};
}

// An IPv4 address equals its IPv4-mapped IPv6 address.
bool MatchesIpAddress(const std::string& entry, const ip::address& address) {
  const ip::address_v6 address_v6 =
      address.is_v6() ? address.to_v6() : ip::make_address_v6(ip::v4_mapped, address.to_v4());
  const ip::address_v6::bytes_type bytes = address_v6.to_bytes();
  const std::string expected(bytes.begin(), bytes.end());
  return entry == expected ||
         (address_v6.is_v4_mapped() && entry.size() == sizeof(in_addr) && expected.ends_with(entry));
}

// A wildcard is the whole first label, and matches exactly one label.
bool MatchesDnsName(std::string pattern, std::string host) {
  if (absl::EqualsIgnoreCase(pattern, host)) return true;
  if (host.ends_with('.')) host.pop_back();
  if (pattern == "*" || pattern.starts_with("*.")) pattern.replace(0, 1, host.substr(0, host.find('.')));
  return absl::EqualsIgnoreCase(pattern, host);
}

}  // namespace

bool CertificateCoversHost(const X509& certificate, std::string_view host) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  const std::optional<ip::address> address = net::ParseIpAddress(host);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value =
        static_cast<ASN1_STRING*>(GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (address ? type == GEN_IPADD && MatchesIpAddress(GetBytes(value), *address)
                : type == GEN_DNS && MatchesDnsName(GetBytes(value), std::string(host))) {
      return true;
    }
  }
  return false;
}

}  // namespace snapknn::metadata
