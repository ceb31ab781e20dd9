#include "server/http/json.h"

#include <google/protobuf/reflection.h>

#include <boost/json/value.hpp>

namespace snapknn::server {
namespace {

using google::protobuf::FieldDescriptor;

template <typename T>
boost::json::array ConvertScalars(const google::protobuf::Message& message, const FieldDescriptor* field) {
  boost::json::array array;
  for (const T& value : message.GetReflection()->GetRepeatedFieldRef<T>(message, field))
    array.emplace_back(value);
  return array;
}

boost::json::value ConvertField(const google::protobuf::Message& message, const FieldDescriptor* field) {
  const auto& values = *message.GetReflection();
  if (field->is_map()) {
    boost::json::object object;
    for (const auto& entry : values.GetRepeatedFieldRef<google::protobuf::Message>(message, field)) {
      boost::json::object pair = ConvertToJson(entry);
      object[pair["key"].as_string()] = pair["value"];
    }
    return object;
  }
  if (field->is_repeated()) {
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING)
      return ConvertScalars<std::string>(message, field);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) return ConvertScalars<uint64_t>(message, field);
    boost::json::array array;
    for (int index = 0; index < values.FieldSize(message, field); ++index) {
      array.emplace_back(ConvertToJson(values.GetRepeatedMessage(message, field, index)));
    }
    return array;
  }
  if (field->has_optional_keyword() && !values.HasField(message, field)) return nullptr;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return values.GetBool(message, field);
    case FieldDescriptor::CPPTYPE_UINT64:
      return values.GetUInt64(message, field);
    case FieldDescriptor::CPPTYPE_INT64:
      return values.GetInt64(message, field);
    case FieldDescriptor::CPPTYPE_UINT32:
      return values.GetUInt32(message, field);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return values.GetDouble(message, field);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertToJson(values.GetMessage(message, field));
    default:
      return boost::json::string(values.GetString(message, field));
  }
}

}  // namespace

boost::json::object ConvertToJson(const google::protobuf::Message& message) {
  boost::json::object object;
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    object[field->name()] = ConvertField(message, field);
  }
  return object;
}

}  // namespace snapknn::server
