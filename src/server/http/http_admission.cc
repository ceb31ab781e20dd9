#include "server/http/http_admission.h"

#include <absl/strings/escaping.h>

#include "net/address.h"
#include "server/resp/command_arguments.h"

namespace snapknn::server {
namespace {

namespace http = boost::beast::http;
using Header = http::request_header<>;

std::optional<HttpReply> CheckTarget(const Header& header, const HttpRoute* route) {
  const std::string_view target = header.target();
  const std::string_view method = header.method() == http::verb::head ? "GET" : header.method_string();
  if (route == nullptr) {
    return CreateErrorReply(404, "INVALID",
                            fmt::format("the path '{}' is unknown; see /openapi.json", TruncateText(target)));
  }
  // OPTIONS is the default method of HAProxy's health checks.
  if (route->method != method && !(route->IsHealthCheck() && header.method() == http::verb::options)) {
    return CreateErrorReply(
        404, "INVALID",
        fmt::format("the method is {}, but {} takes {}", TruncateText(method), route->path, route->method));
  }
  if (target.starts_with("/v1/") && !route->takes_query && target.find('?') != std::string_view::npos)
    return CreateErrorReply(400, "INVALID", "this path takes no query parameters");
  return std::nullopt;
}

bool NamesLoopbackHost(std::string_view host) {
  return net::IsLoopbackHost(host.starts_with('[') ? host.substr(1, host.find(']') - 1)
                                                   : host.substr(0, host.find(':')));
}

// A web page can point its own host name at this node (DNS rebinding), and then counts as the same origin.
std::optional<HttpReply> CheckOrigin(const Credentials& credentials, HttpClientInfo client,
                                     const Header& header, const HttpRoute& route) {
  // Browsers add this header to every POST, and a page cannot remove it.
  if (route.role >= Role::kWrite && header.count(http::field::origin) > 0) {
    return CreateErrorReply(403, "NOPERM",
                            "the request has an Origin header, but web pages may not change the cluster");
  }
  // A probe may send any Host or none, and its reply is public even on a secured node.
  if (route.IsHealthCheck()) return std::nullopt;
  if (client.is_loopback && !credentials.IsRequired() && !NamesLoopbackHost(header[http::field::host]))
    return CreateErrorReply(403, "NOPERM",
                            "without credentials, the Host header must name a loopback address");
  return std::nullopt;
}

Role FindRole(const Credentials& credentials, std::string_view authorization) {
  const std::string_view scheme = authorization.substr(0, authorization.find(' '));
  const std::string value(authorization.substr(std::min(scheme.size() + 1, authorization.size())));
  if (IsKeyword(scheme, "BEARER")) return credentials.FindRole(value);
  std::string pair;
  if (!IsKeyword(scheme, "BASIC") || !absl::Base64Unescape(value, &pair))
    return credentials.GetAnonymousRole();
  return credentials.FindRole(pair.substr(pair.find(':') + 1));
}

std::optional<HttpReply> CheckRole(Role role, const HttpRoute& route) {
  if (role >= route.role) return std::nullopt;
  if (role == Role::kNone) return CreateErrorReply(401, "NOAUTH", "a valid password is required");
  return CreateErrorReply(403, "NOPERM",
                          fmt::format("this needs the role {}, but the password has {}",
                                      GetRoleName(route.role), GetRoleName(role)));
}

std::optional<HttpReply> CheckContent(const Header& header) {
  if (header.method() != http::verb::post) return std::nullopt;
  // Browsers send this type to another origin only with the server's consent.
  const std::string_view type = header[http::field::content_type];
  if (!IsKeyword(type.substr(0, type.find_first_of("; ")), "APPLICATION/JSON")) {
    return CreateErrorReply(
        415, "INVALID",
        fmt::format("Content-Type is '{}', but must be application/json", TruncateText(type)));
  }
  const std::string_view encoding = header[http::field::content_encoding];
  if (encoding.empty() || IsKeyword(encoding, "IDENTITY") || IsKeyword(encoding, "UTF-8"))
    return std::nullopt;
  return CreateErrorReply(
      415, "INVALID",
      fmt::format("Content-Encoding is '{}', but the body must not be compressed", TruncateText(encoding)));
}

}  // namespace

std::optional<HttpReply> CheckHttpHeader(const Credentials& credentials, HttpClientInfo client,
                                         const Header& header, const HttpRoute* route) {
  const Role role = FindRole(credentials, header[http::field::authorization]);
  if (role != Role::kNone) client.connection.RecordAuthentication();
  if (auto refusal = CheckTarget(header, route)) return refusal;
  if (const auto& refusal = client.connection.GetRefusal();
      refusal && route->purpose != HttpRoute::kMonitoring)
    return CreateErrorReply(*refusal);
  if (auto refusal = CheckOrigin(credentials, client, header, *route)) return refusal;
  if (auto refusal = CheckRole(role, *route)) return refusal;
  return CheckContent(header);
}

}  // namespace snapknn::server
