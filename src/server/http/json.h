// JSON for protocol messages.
#pragma once

#include <google/protobuf/message.h>

#include <boost/json/object.hpp>

namespace snapknn::server {

// Includes every field; an unset optional one is null. Unlike protobuf's own mapping, 64-bit counts are
// numbers.
boost::json::object ConvertToJson(const google::protobuf::Message& message);

}  // namespace snapknn::server
