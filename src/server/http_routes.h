// The HTTP paths and their handlers. openapi.json describes them.
#pragma once

#include "server/front_end.h"

namespace snapknn::server {

struct HttpReply {
  unsigned status = 200;
  std::string_view content_type = "application/json";
  std::string body;
};

struct HttpRoute {
  std::string_view method;
  // If it ends with '/', the handler's `argument` is the rest of the path; else the body.
  std::string_view path;
  Role role;
  Task<HttpReply> (*run)(FrontEnd& front_end, std::string argument);
};

HttpReply CreateErrorReply(unsigned status, std::string_view code, std::string_view message);
const HttpRoute* FindHttpRoute(std::string_view method, std::string_view path);
Task<HttpReply> RunHttpRoute(FrontEnd& front_end, const HttpRoute& route, std::string path, std::string body);

}  // namespace snapknn::server
