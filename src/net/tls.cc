#include "net/tls.h"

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

void LoadAuthority(ssl::context& context, const path& file) {
  boost::system::error_code error;
  RequireLoaded(file, context.add_certificate_authority(boost::asio::buffer(ReadWholeFile(file)), error));
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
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
  LoadAuthority(context, tls_directory / kAuthorityFileName);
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
  LoadAuthority(context, authority_file);
  return context;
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
