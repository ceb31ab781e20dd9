// TLS contexts. A TLS directory holds the cluster's certificate authority (ca.pem), and one certificate that
// it signed (node.pem) with its private key (node-key.pem). The certificate needs the extended key usages
// serverAuth and clientAuth. Every function throws Error(kInvalid) with the name of the unusable file.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <map>
#include <string>

#include "net/address.h"

namespace snapknn::net {

constexpr const char* kAuthorityFileName = "ca.pem";
constexpr const char* kCertificateFileName = "node.pem";
constexpr const char* kPrivateKeyFileName = "node-key.pem";

// For both ends of a connection between nodes, and for connections to etcd. Each end must present a
// certificate that the authority signed. That is the proof of membership, so host names are not compared.
boost::asio::ssl::context CreateMutualTlsContext(const std::filesystem::path& tls_directory);

// For the RESP and HTTP listeners. Clients present no certificate.
boost::asio::ssl::context CreateServerTlsContext(const std::filesystem::path& tls_directory);

// For clients of those listeners. Set boost::asio::ssl::host_name_verification on each stream.
boost::asio::ssl::context CreateClientTlsContext(const std::filesystem::path& authority_file);
boost::asio::ssl::context CreateClientTlsContextFromPem(const std::string& authority);

// Explains the OpenSSL error `error_code` of `session`. If a certificate was outside its validity period, the
// text says whose clock to check.
std::string DescribeTlsFailure(const SSL* session, uint64_t error_code);

// Returns for ca.pem and node.pem the Unix time in seconds at which the first of the file's certificates
// expires.
std::map<std::string, int64_t> ReadCertificateExpiryTimes(const std::filesystem::path& tls_directory);

// Returns the contents of a key or password file. Refuses a file that every user may read or write, unless it
// is on a read-only tmpfs: Kubernetes mounts a secret that way, with mode 644, for one pod alone.
std::string ReadSecretFile(const std::filesystem::path& path);

}  // namespace snapknn::net
