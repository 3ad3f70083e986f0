#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>

namespace overlay::schema {

/// Unlike protobuf's JSON mapping, keeps the fields' names, prints default values and represents
/// 64-bit integers as numbers. An absent message field is omitted.
nlohmann::ordered_json convert_to_json(const google::protobuf::Message& message);

}  // namespace overlay::schema
