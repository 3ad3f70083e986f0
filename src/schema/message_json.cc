#include "schema/message_json.h"

#include <google/protobuf/reflection.h>

namespace overlay::schema {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using Json = nlohmann::ordered_json;

template <typename Value>
Json convert_scalars(const Message& message, const FieldDescriptor* field,
                     Value (Reflection::*get_value)(const Message&, const FieldDescriptor*) const) {
  const Reflection& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    return (reflection.*get_value)(message, field);
  }
  Json values = Json::array();
  for (const Value& value : reflection.GetRepeatedFieldRef<Value>(message, field)) {
    values.push_back(value);
  }
  return values;
}

Json convert_field(const Message& message, const FieldDescriptor* field) {
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return convert_scalars(message, field, &Reflection::GetBool);
    case FieldDescriptor::CPPTYPE_INT32:
      return convert_scalars(message, field, &Reflection::GetInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return convert_scalars(message, field, &Reflection::GetInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return convert_scalars(message, field, &Reflection::GetUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return convert_scalars(message, field, &Reflection::GetUInt64);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return convert_scalars(message, field, &Reflection::GetFloat);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return convert_scalars(message, field, &Reflection::GetDouble);
    case FieldDescriptor::CPPTYPE_ENUM:
      return convert_scalars(message, field, &Reflection::GetEnumValue);
    case FieldDescriptor::CPPTYPE_STRING:
      return convert_scalars(message, field, &Reflection::GetString);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
  const Reflection& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    return reflection.HasField(message, field)
               ? convert_to_json(reflection.GetMessage(message, field))
               : Json();
  }
  Json values = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    values.push_back(convert_to_json(reflection.GetRepeatedMessage(message, field, index)));
  }
  return values;
}

}  // namespace

Json convert_to_json(const Message& message) {
  Json object = Json::object();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    if (Json value = convert_field(message, field); !value.is_null()) {
      object[field->name()] = std::move(value);
    }
  }
  return object;
}

}  // namespace overlay::schema
