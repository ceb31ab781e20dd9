// The HTTP paths and their handlers. openapi.json describes them.
#pragma once

#include "server/buffer_charge.h"
#include "server/connection_slot.h"

namespace snapknn::server {

// A body that is too large for the node's buffers. Each part is formatted when the client has room for it.
struct BodyParts {
  size_t part_count = 0;
  size_t byte_count = 0;
  std::function<std::string(size_t)> format_part;
};

struct HttpReply {
  unsigned status = 200;
  std::string_view content_type = "application/json";
  std::string body;
  std::string_view error_code;  // Empty unless the request failed.
  BodyParts parts;              // These follow `body`.
};

struct HttpCall {
  FrontEnd& front_end;
  ConnectionSlot& connection;
  BufferCharge& charge;
  // The rest of the path if the route's path ends with '/', and otherwise the body.
  std::string argument;
  std::string query;  // What follows '?' in the target.
  node::RequestOrigin origin;
  uint64_t& status_snapshot;  // The newest snapshot that a status has named on this connection.
};

struct HttpRoute {
  // A node at its connection limit still answers the requests that monitor it.
  enum Purpose : uint8_t { kService, kMonitoring };

  bool IsHealthCheck() const { return role == Role::kNone; }

  std::string_view method;
  std::string_view path;
  Role role;
  Task<HttpReply> (*run)(HttpCall call);
  Purpose purpose = kService;
  bool takes_query = false;  // Without it, a path under /v1/ refuses query parameters.
};

// `code` must be a string literal.
HttpReply CreateErrorReply(unsigned status, std::string_view code, std::string_view message);
HttpReply CreateErrorReply(const Error& error);

// Awaits BufferCharge::WaitForAdmission, and returns its refusal.
Task<std::optional<Error>> AwaitAdmission(Runtime& runtime, BufferCharge& charge, size_t added_bytes,
                                          size_t kernel_bytes);

// Returns null for an unknown path. Each path has one method.
const HttpRoute* FindHttpRoute(std::string_view path);

}  // namespace snapknn::server
