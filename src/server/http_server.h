// HTTP/1.1 connections: limits, authentication and protection against requests from web pages.
#pragma once

#include "server/front_end.h"

namespace snapknn {

void AcceptHttpClient(FrontEnd& front_end, TcpSocket socket);

}  // namespace snapknn
