#include "controller/supported_releases.h"

#include <fmt/format.h>

#include "inventory/request_error.h"

namespace overlay::controller {

std::string describe_host_refusal(const std::string& software_version) {
  if (!software_version.starts_with("0.2.") && !software_version.starts_with("0.3.")) {
    return {};
  }
  return fmt::format("overlayd {} is refused by controllers of release " OVERLAY_VERSION
                     "; upgrade it to 0.4.0",
                     software_version);
}

// Clients in other languages have never had to set `knows_all_settings`.
void check_client_release(const grpc::ServerContext& context,
                          const schema::v1::ChangeRequest& request) {
  const auto agent = context.client_metadata().find("user-agent");
  if (request.edit().has_replace() && !request.knows_all_settings() &&
      agent != context.client_metadata().end() && agent->second.starts_with("grpc-c++/")) {
    throw inventory::RequestError(
        inventory::RequestError::kRefused,
        "overlayctl 0.2.0 and 0.3.0 are refused; upgrade it to 0.4.0 or later (another C++ client "
        "must set knows_all_settings)");
  }
}

}  // namespace overlay::controller
