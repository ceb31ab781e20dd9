#include "metadata/supervisor/peer_certificate.h"

#include <gtest/gtest.h>
#include <openssl/x509v3.h>

#include <memory>

namespace snapknn::metadata::peer_certificate_test {
namespace {

// `alternative_names` has OpenSSL's syntax, or is null for a certificate without that extension.
bool NamesCoverHost(const char* alternative_names, std::string_view host) {
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  if (alternative_names != nullptr) {
    X509_EXTENSION* extension =
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_names);
    EXPECT_EQ(X509_add_ext(certificate.get(), extension, -1), 1);
    X509_EXTENSION_free(extension);
  }
  return CertificateCoversHost(*certificate, host);
}

TEST(PeerCertificateTest, IpAddressNeedsAnIpEntry) {
  EXPECT_TRUE(NamesCoverHost("DNS:a,IP:10.0.0.2,IP:10.0.0.1", "10.0.0.1"));
  EXPECT_TRUE(NamesCoverHost("IP:::ffff:10.0.0.1", "10.0.0.1"));
  EXPECT_TRUE(NamesCoverHost("IP:fd00::1", "fd00:0::1"));
  EXPECT_FALSE(NamesCoverHost("IP:10.0.0.1", "fd00::a00:1"));
  EXPECT_FALSE(NamesCoverHost("IP:10.0.0.2,DNS:10.0.0.1", "10.0.0.1"));
  EXPECT_FALSE(NamesCoverHost(nullptr, "10.0.0.1"));
}

TEST(PeerCertificateTest, NameIgnoresCaseAndTrailingDot) {
  EXPECT_TRUE(NamesCoverHost("DNS:Meta.example", "meta.Example."));
  EXPECT_TRUE(NamesCoverHost("DNS:meta.example.", "meta.example."));
  EXPECT_FALSE(NamesCoverHost("DNS:meta.example", "meta"));
  EXPECT_FALSE(NamesCoverHost("IP:127.0.0.1,email:localhost", "localhost"));
}

TEST(PeerCertificateTest, WildcardMatchesOneWholeLabel) {
  EXPECT_TRUE(NamesCoverHost("DNS:*.metadata", "meta_0.metadata"));
  EXPECT_FALSE(NamesCoverHost("DNS:*.metadata", "a.b.metadata"));
  EXPECT_FALSE(NamesCoverHost("DNS:*.metadata", "metadata"));
  EXPECT_FALSE(NamesCoverHost("DNS:meta*.example.com", "meta0.example.com"));
}

}  // namespace
}  // namespace snapknn::metadata::peer_certificate_test
