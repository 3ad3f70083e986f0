#pragma once

#include <grpc/grpc_security_constants.h>
#include <grpcpp/server_context.h>

#include <optional>
#include <string>
#include <string_view>

namespace overlay::controller {

/// The name in the client's verified certificate, if its URI starts with `role_prefix`.
inline std::optional<std::string> find_client_name(const grpc::ServerContextBase& context,
                                                   std::string_view role_prefix) {
  for (const grpc::string_ref& value :
       context.auth_context()->FindPropertyValues(GRPC_PEER_URI_PROPERTY_NAME)) {
    if (const std::string_view uri(value.data(), value.size()); uri.starts_with(role_prefix)) {
      return std::string(uri.substr(role_prefix.size()));
    }
  }
  return std::nullopt;
}

}  // namespace overlay::controller
