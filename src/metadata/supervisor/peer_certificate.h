// The host name check that etcd applies to the certificate of a member when it connects to that member.
//
// A member that fails it still follows a leader over its own outgoing connections, so it looks healthy. But
// two such members form no quorum, and neither can receive a snapshot.
#pragma once

#include <openssl/x509.h>

#include <string_view>

namespace snapknn::metadata {

// Applies the rules of Go's crypto/x509, which ignore the common name. OpenSSL's own check refuses some
// wildcards that Go accepts.
bool CertificateCoversHost(const X509& certificate, std::string_view host);

}  // namespace snapknn::metadata
