#include "tools/launcher/certificates.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <boost/asio/ip/address.hpp>
#include <fstream>
#include <memory>
#include <regex>
#include <set>

#include "base/directories.h"
#include "base/error.h"
#include "base/runtime.h"
#include "net/tls.h"
#include "tools/formats/output_file.h"

namespace snapknn::launcher {
namespace {

namespace fs = std::filesystem;
using std::chrono::seconds;

constexpr const char* kAuthorityKeyFileName = "ca-key.pem";
constexpr seconds kAuthorityValidity = std::chrono::days(20 * 365);
constexpr seconds kBackdating = 24h;  // For machines whose clocks are behind.
constexpr size_t kPasswordBytes = 24;
constexpr size_t kMaxHostBytes = 253;
constexpr int kSerialNumberBits = 127;

template <typename T, auto free_object>
using Owned = std::unique_ptr<T, decltype([](T* object) { free_object(object); })>;
using Bio = Owned<BIO, BIO_free>;

struct Identity {
  Owned<EVP_PKEY, EVP_PKEY_free> key;
  Owned<X509, X509_free> certificate;
};

void RequireSuccess(bool is_success) {
  if (!is_success)
    throw Error(ErrorCode::kInvalid, "OpenSSL: {}", ERR_error_string(ERR_get_error(), nullptr));
}

void WriteFile(const fs::path& path, std::string_view contents) {
  formats::OutputFile file(path);
  file.AppendBytes(contents);
  file.Commit();
}

// Returns the subjectAltName entry for `host`.
std::string FormatAlternativeName(std::string_view flag, const std::string& host) {
  static const std::regex kDnsName(R"((\*\.)?[A-Za-z0-9][-A-Za-z0-9_]*(\.[-A-Za-z0-9_]+)*)");
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  if (!error && host.find('%') == std::string::npos) return "IP:" + host;
  if (host.size() <= kMaxHostBytes && std::regex_match(host, kDnsName)) return "DNS:" + host;
  throw Error(ErrorCode::kInvalid, "{} is '{}', but must be a DNS name or an IP address, without a port",
              flag, host);
}

// Signs with `authority`, or with the new key itself if that is null.
Identity CreateIdentity(const std::string& common_name, seconds validity,
                        const std::vector<std::pair<int, std::string>>& extensions,
                        const Identity* authority) {
  Identity identity;
  identity.key.reset(EVP_EC_gen("P-256"));
  identity.certificate.reset(X509_new());
  const Owned<BIGNUM, BN_free> serial_number(BN_new());
  RequireSuccess(identity.key && identity.certificate && serial_number);
  X509* certificate = identity.certificate.get();
  const Identity& issuer = authority != nullptr ? *authority : identity;
  RequireSuccess(X509_set_version(certificate, X509_VERSION_3) &&
                 BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                 BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) &&
                 X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) &&
                 X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count()) &&
                 X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                            reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                            -1, 0) &&
                 X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) &&
                 X509_set_pubkey(certificate, identity.key.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [type, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, type, value.c_str()));
    RequireSuccess(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  RequireSuccess(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
  return identity;
}

std::string GetBioContents(const Bio& bio) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

void WriteCertificate(const fs::path& path, const Identity& identity) {
  const Bio bio(BIO_new(BIO_s_mem()));
  RequireSuccess(bio && PEM_write_bio_X509(bio.get(), identity.certificate.get()));
  WriteFile(path, GetBioContents(bio));
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
}

void WriteKey(const fs::path& path, const Identity& identity) {
  const Bio bio(BIO_new(BIO_s_mem()));
  RequireSuccess(
      bio && PEM_write_bio_PrivateKey(bio.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  WriteFile(path, GetBioContents(bio));
}

Identity LoadOrCreateAuthority(const fs::path& directory) {
  const fs::path certificate_path = directory / net::kAuthorityFileName;
  const fs::path key_path = directory / kAuthorityKeyFileName;
  if (!fs::exists(certificate_path)) {
    Identity authority = CreateIdentity("snapknn certificate authority", kAuthorityValidity,
                                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                         {NID_subject_key_identifier, "hash"}},
                                        nullptr);
    if (fs::exists(key_path)) {
      throw Error(ErrorCode::kInvalid, "{} exists, but {} is missing", key_path.string(),
                  certificate_path.string());
    }
    WriteKey(key_path, authority);
    WriteCertificate(certificate_path, authority);
    return authority;
  }
  const std::string key_text = net::ReadSecretFile(key_path);
  const Bio key_bio(BIO_new_mem_buf(key_text.data(), key_text.size()));
  const Bio certificate_bio(BIO_new_file(certificate_path.c_str(), "r"));
  Identity authority;
  authority.key.reset(PEM_read_bio_PrivateKey(key_bio.get(), nullptr, nullptr, nullptr));
  if (certificate_bio)
    authority.certificate.reset(PEM_read_bio_X509(certificate_bio.get(), nullptr, nullptr, nullptr));
  if (!authority.key || !authority.certificate ||
      !X509_check_private_key(authority.certificate.get(), authority.key.get())) {
    throw Error(ErrorCode::kInvalid, "{} and {} are not a certificate and its key", certificate_path.string(),
                key_path.string());
  }
  return authority;
}

std::string LoadOrCreateCredentials(const fs::path& directory) {
  const fs::path path = directory / kCredentialsFileName;
  if (fs::exists(path)) return net::ReadSecretFile(path);
  std::string credentials = "# ROLE PASSWORD. A role may have several lines, for rotating its password.\n";
  for (const std::string_view role : {"read", "write", "admin"}) {
    std::string bytes(kPasswordBytes, '\0');
    RequireSuccess(RAND_priv_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
    const std::string password = absl::BytesToHexString(bytes);
    WriteFile(GetPasswordFile(directory, role), password + '\n');
    credentials += fmt::format("{} {}\n", role, password);
  }
  WriteFile(path, credentials);
  return credentials;
}

}  // namespace

void GenerateCertificates(const CertificateOptions& options) {
  if (options.validity < 1h || options.validity > kAuthorityValidity) {
    throw Error(ErrorCode::kInvalid, "--validity is {}ms, but must be from 1h to {}d",
                options.validity.count(), kAuthorityValidity / 24h);
  }
  std::set<std::string> shared_names{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& alias : options.aliases)
    shared_names.insert(FormatAlternativeName("--alias", alias));
  for (const std::string& host : options.hosts) FormatAlternativeName("--host", host);

  const absl::Cleanup restore_mask = [mask = umask(0077)] { umask(mask); };
  CreateDurableDirectory(options.directory);
  const Identity authority = LoadOrCreateAuthority(options.directory);
  const std::string credentials = LoadOrCreateCredentials(options.directory);
  for (const std::string& host : options.hosts) {
    std::set<std::string> names = shared_names;
    names.insert(FormatAlternativeName("--host", host));
    const Identity identity = CreateIdentity("snapknn node", duration_cast<seconds>(options.validity),
                                             {{NID_basic_constraints, "critical,CA:FALSE"},
                                              {NID_key_usage, "critical,digitalSignature"},
                                              {NID_ext_key_usage, "serverAuth,clientAuth"},
                                              {NID_subject_key_identifier, "hash"},
                                              {NID_authority_key_identifier, "keyid"},
                                              {NID_subject_alt_name, absl::StrJoin(names, ",")}},
                                             &authority);
    const fs::path directory = GetHostDirectory(options.directory, host);
    CreateDurableDirectory(directory);
    WriteKey(directory / net::kPrivateKeyFileName, identity);
    WriteCertificate(directory / net::kCertificateFileName, identity);
    WriteCertificate(directory / net::kAuthorityFileName, authority);
    WriteFile(directory / kCredentialsFileName, credentials);
  }
}

fs::path GetHostDirectory(const fs::path& directory, const std::string& host) {
  return directory / "hosts" / host;
}

fs::path GetPasswordFile(const fs::path& directory, std::string_view role) {
  return directory / fmt::format("{}.password", role);
}

}  // namespace snapknn::launcher
