// HTTP/1.1 connections: limits, authentication and protection against requests from web pages.
#pragma once

#include "server/front_end.h"

namespace snapknn::server {

void AcceptHttpClient(FrontEnd& front_end, net::TcpSocket socket);

}  // namespace snapknn::server
