// A cluster's certificates and passwords, in one security directory:
//
//   ca.pem, ca-key.pem                      the certificate authority
//   credentials                             the nodes' --credentials-file
//   read.password, write.password, admin.password   a client's --password-file
//   hosts/<host>/                           one machine's --tls-directory, with a copy of `credentials`
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace snapknn::launcher {

constexpr const char* kCredentialsFileName = "credentials";

struct CertificateOptions {
  std::filesystem::path directory;
  std::vector<std::string> hosts;    // DNS names or IP addresses; each gets a certificate.
  std::vector<std::string> aliases;  // Further names in every certificate, such as a load balancer's.
  std::chrono::milliseconds validity = std::chrono::days(3 * 365);  // Of the hosts' certificates.
};

struct CertificateResult {
  std::vector<std::string> renewed_hosts;  // These already had credentials, which are unchanged.
  std::string credentials_difference;      // Names two credentials files with different passwords, if any.
};

// Creates the authority and the passwords unless they exist, and a new key and certificate for every host.
// Changes no password. Only the owner can read the secrets. Throws Error, also for a new host while the
// existing credentials files differ, since any of them may hold a retired password.
CertificateResult GenerateCertificates(const CertificateOptions& options);

std::filesystem::path GetHostDirectory(const std::filesystem::path& directory, const std::string& host);
std::filesystem::path GetPasswordFile(const std::filesystem::path& directory, std::string_view role);

}  // namespace snapknn::launcher
