// HTTP/1.1 connections: reading requests and writing replies, within the limits on time and memory.
#pragma once

#include "server/front_end.h"

namespace snapknn::server {

void AcceptHttpClient(FrontEnd& front_end, net::TcpSocket socket);

}  // namespace snapknn::server
