#include "net/tls.h"

#include <fmt/chrono.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <fstream>
#include <iterator>

#include "base/error.h"

namespace snapknn::net {
namespace {

namespace ssl = boost::asio::ssl;
using std::filesystem::path;

std::string ReadWholeFile(const path& file) {
  std::ifstream stream(file, std::ios::binary);
  if (!stream) {
    throw Error(ErrorCode::kInvalid, "cannot read {}: {}", file.string(),
                std::system_category().message(errno));
  }
  return {std::istreambuf_iterator<char>(stream), {}};
}

void RequireLoaded(const path& file, const boost::system::error_code& error) {
  if (error) throw Error(ErrorCode::kInvalid, "cannot load {}: {}", file.string(), error.message());
}

ssl::context CreateContext() {
  ssl::context context(ssl::context::tls);
  SSL_CTX* handle = context.native_handle();
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  // Connections are long-lived, so session resumption would only cost memory.
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 0);
  return context;
}

// `file` is the origin of `authority`, for the error message.
void LoadAuthority(ssl::context& context, const path& file, const std::string& authority) {
  boost::system::error_code error;
  RequireLoaded(file, context.add_certificate_authority(boost::asio::buffer(authority), error));
  // By default, OpenSSL accepts only a self-signed certificate as a trust anchor.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
}

// OpenSSL answers a certificate that is not yet valid with the alert bad_certificate, which hides the cause
// from the peer. RFC 8446 defines certificate_expired as "has expired or is not currently valid".
bool ReportValidityAsExpiry(bool is_valid, ssl::verify_context& certificate) {
  if (X509_STORE_CTX_get_error(certificate.native_handle()) == X509_V_ERR_CERT_NOT_YET_VALID)
    X509_STORE_CTX_set_error(certificate.native_handle(), X509_V_ERR_CERT_HAS_EXPIRED);
  return is_valid;
}

bool IsValidNow(const X509* certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate)) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(certificate)) > 0;
}

int64_t ReadExpiryTime(const path& file) {
  const std::string text = ReadWholeFile(file);
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(text.data(), text.size()), BIO_free);
  int64_t earliest_time = INT64_MAX;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    std::tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
    X509_free(certificate);
    earliest_time = std::min<int64_t>(earliest_time, timegm(&time));
  }
  ERR_clear_error();  // OpenSSL records the end of the file as an error.
  return earliest_time;
}

bool IsOnReadOnlyTmpfs(const path& file) {
  struct statfs mount{};
  return statfs(file.c_str(), &mount) == 0 && mount.f_type == TMPFS_MAGIC && (mount.f_flags & ST_RDONLY) != 0;
}

}  // namespace

ssl::context CreateMutualTlsContext(const path& tls_directory) {
  ssl::context context = CreateServerTlsContext(tls_directory);
  const path authority_file = tls_directory / kAuthorityFileName;
  LoadAuthority(context, authority_file, ReadWholeFile(authority_file));
  context.set_verify_callback(ReportValidityAsExpiry);
  return context;
}

ssl::context CreateServerTlsContext(const path& tls_directory) {
  const path certificate = tls_directory / kCertificateFileName;
  const path key = tls_directory / kPrivateKeyFileName;
  ssl::context context = CreateContext();
  boost::system::error_code error;
  RequireLoaded(certificate,
                context.use_certificate_chain(boost::asio::buffer(ReadWholeFile(certificate)), error));
  RequireLoaded(key,
                context.use_private_key(boost::asio::buffer(ReadSecretFile(key)), ssl::context::pem, error));
  return context;
}

ssl::context CreateClientTlsContext(const path& authority_file) {
  ssl::context context = CreateContext();
  LoadAuthority(context, authority_file, ReadWholeFile(authority_file));
  return context;
}

ssl::context CreateClientTlsContextFromPem(const std::string& authority) {
  ssl::context context = CreateContext();
  LoadAuthority(context, "the certificate authority", authority);
  return context;
}

std::string DescribeTlsFailure(const SSL* session, uint64_t error_code) {
  const X509* own_certificate = SSL_get_certificate(session);
  const bool is_own_valid = own_certificate == nullptr || IsValidNow(own_certificate);
  // The date suffices to recognize a wrong clock, and keeps the text constant, so that it is logged once.
  const std::string date = fmt::format("{:%F}", fmt::gmtime(std::time(nullptr)));
  const int64_t result = SSL_get_verify_result(session);
  if (result == X509_V_ERR_CERT_HAS_EXPIRED || result == X509_V_ERR_CERT_NOT_YET_VALID) {
    if (is_own_valid)
      return fmt::format("TLS: its certificate is not valid on {}: renew it, or correct the caller's clock",
                         date);
    return fmt::format(
        "TLS: neither its certificate nor the caller's is valid on {}: correct the caller's clock, or renew "
        "both",
        date);
  }
  if (ERR_GET_REASON(error_code) == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED) {
    if (is_own_valid)
      return fmt::format(
          "TLS: its clock is wrong: it rejects a certificate that is valid on {} as expired or not yet valid",
          date);
    return fmt::format("TLS: the caller's certificate is not valid on {}: renew it", date);
  }
  const char* reason = ERR_reason_error_string(error_code);
  return fmt::format("TLS: {}", reason != nullptr ? reason : "unknown error");
}

std::map<std::string, int64_t> ReadCertificateExpiryTimes(const path& tls_directory) {
  return {{kAuthorityFileName, ReadExpiryTime(tls_directory / kAuthorityFileName)},
          {kCertificateFileName, ReadExpiryTime(tls_directory / kCertificateFileName)}};
}

std::string ReadSecretFile(const path& path) {
  using std::filesystem::perms;
  std::string contents = ReadWholeFile(path);
  const perms mode = std::filesystem::status(path).permissions();
  if ((mode & (perms::others_read | perms::others_write)) != perms::none && !IsOnReadOnlyTmpfs(path)) {
    throw Error(ErrorCode::kInvalid,
                "{0} has mode {1:o}, which gives every user access to a secret: run chmod o= {0}",
                path.string(), static_cast<unsigned>(mode));
  }
  return contents;
}

}  // namespace snapknn::net
