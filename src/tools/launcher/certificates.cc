#include "tools/launcher/certificates.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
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
constexpr const char* kHostsDirectoryName = "hosts";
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

// Returns the existing credentials files of the security directory and of all of its hosts.
std::vector<fs::path> ListCredentialsFiles(const fs::path& directory) {
  std::vector<fs::path> paths{directory / kCredentialsFileName};
  if (const fs::path hosts = directory / kHostsDirectoryName; fs::exists(hosts)) {
    for (const fs::directory_entry& host : fs::directory_iterator(hosts))
      paths.push_back(host.path() / kCredentialsFileName);
  }
  std::erase_if(paths, [](const fs::path& path) { return !fs::exists(path); });
  std::ranges::sort(paths);
  return paths;
}

// Returns the words of each line that is not a comment.
std::set<std::vector<std::string>> ReadCredentialsLines(const fs::path& path) {
  const std::string text = net::ReadSecretFile(path);
  std::set<std::vector<std::string>> lines;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (!words.empty() && !words[0].starts_with('#')) lines.insert(std::move(words));
  }
  return lines;
}

std::string DescribeCredentialsDifference(const std::vector<fs::path>& paths) {
  const auto path = std::ranges::adjacent_find(paths, std::not_equal_to(), ReadCredentialsLines);
  if (path == paths.end()) return "";
  return fmt::format("{} and {} have different passwords", path->string(), std::next(path)->string());
}

std::string LoadOrCreatePassword(const fs::path& path) {
  if (fs::exists(path)) return std::string(absl::StripAsciiWhitespace(net::ReadSecretFile(path)));
  std::string bytes(kPasswordBytes, '\0');
  RequireSuccess(RAND_priv_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
  std::string password = absl::BytesToHexString(bytes);
  WriteFile(path, password + '\n');
  return password;
}

std::string CreateCredentials(const fs::path& directory) {
  std::string credentials = "# ROLE PASSWORD. A role may have several lines, for rotating its password.\n";
  for (const std::string_view role : {"read", "write", "admin"})
    credentials += fmt::format("{} {}\n", role, LoadOrCreatePassword(GetPasswordFile(directory, role)));
  WriteFile(directory / kCredentialsFileName, credentials);
  return credentials;
}

}  // namespace

CertificateResult GenerateCertificates(const CertificateOptions& options) {
  if (options.validity < 1h || options.validity > kAuthorityValidity) {
    throw Error(ErrorCode::kInvalid, "--validity is {}ms, but must be from 1h to {}d",
                options.validity.count(), kAuthorityValidity / 24h);
  }
  std::set<std::string> shared_names{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& alias : options.aliases)
    shared_names.insert(FormatAlternativeName("--alias", alias));
  for (const std::string& host : options.hosts) FormatAlternativeName("--host", host);

  const std::vector<fs::path> credentials_paths = ListCredentialsFiles(options.directory);
  CertificateResult result{.credentials_difference = DescribeCredentialsDifference(credentials_paths)};
  for (const std::string& host : options.hosts) {
    const fs::path path = GetHostDirectory(options.directory, host) / kCredentialsFileName;
    if (fs::exists(path)) {
      result.renewed_hosts.push_back(host);
    } else if (!result.credentials_difference.empty()) {
      throw Error(ErrorCode::kInvalid,
                  "--host {} is new, but {}, so one of them may be outdated: copy the current file over the "
                  "others, or to {}",
                  host, result.credentials_difference, path.string());
    }
  }

  const absl::Cleanup restore_mask = [mask = umask(0077)] { umask(mask); };
  CreateDurableDirectory(options.directory);
  const Identity authority = LoadOrCreateAuthority(options.directory);
  const std::string credentials = credentials_paths.empty() ? CreateCredentials(options.directory)
                                                            : net::ReadSecretFile(credentials_paths[0]);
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
    if (const fs::path path = directory / kCredentialsFileName; !fs::exists(path))
      WriteFile(path, credentials);
  }
  return result;
}

fs::path GetHostDirectory(const fs::path& directory, const std::string& host) {
  return directory / kHostsDirectoryName / host;
}

fs::path GetPasswordFile(const fs::path& directory, std::string_view role) {
  return directory / fmt::format("{}.password", role);
}

}  // namespace snapknn::launcher
