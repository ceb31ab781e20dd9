#include "net/address.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace snapknn::net::address_test {
namespace {

TEST(AddressTest, RoundTrips) {
  for (const char* text : {"127.0.0.1:0", "node-3.example:65535", "[::1]:7001"}) {
    EXPECT_EQ(FormatAddress(ParseAddress(text)), text);
  }
  EXPECT_EQ(ParseAddress("[::1]:7001").host, "::1");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text :
       {"", "7001", ":7001", "host:", "host:65536", "host:1x", "::1:7001", "http://host:1"}) {
    EXPECT_THROW(ParseAddress(text), Error) << text;
  }
}

TEST(AddressTest, OnlyLoopbackListenersMayBeUnsecured) {
  for (const char* host : {"localhost", "127.0.0.2", "::1", "::ffff:127.0.0.1"}) {
    EXPECT_NO_THROW(RequireSecureListener("--listen", {host, 1}, "--tls-directory")) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1", "::ffff:192.0.2.1", "localhost.example"}) {
    EXPECT_THROW(RequireSecureListener("--listen", {host, 1}, "--tls-directory"), Error) << host;
    EXPECT_NO_THROW(RequireSecureListener("--listen", {host, 1}, "")) << host;
  }
}

}  // namespace
}  // namespace snapknn::net::address_test
