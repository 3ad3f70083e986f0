#include "controller/membership/supported_releases.h"

#include <fmt/format.h>

#include "inventory/request_error.h"
#include "schema/rule.h"
#include "wire/udp_port.h"

namespace overlay::controller {
namespace {

std::string get_user_agent(const grpc::ServerContext& context) {
  const auto entry = context.client_metadata().find("user-agent");
  return entry == context.client_metadata().end()
             ? std::string()
             : std::string(entry->second.begin(), entry->second.end());
}

bool is_cpp_client(const grpc::ServerContext& context) {
  return get_user_agent(context).starts_with("grpc-c++/");
}

}  // namespace

std::string describe_host_refusal(const std::string& software_version, uint32_t vxlan_port) {
  if (software_version.starts_with("0.4.") &&
      wire::resolve_vxlan_port(vxlan_port) != wire::kKernelFormatInfo.udp_port) {
    return fmt::format(
        "overlayd {} cannot use the fleet's vxlan_port {}; upgrade it to " OVERLAY_VERSION,
        software_version, vxlan_port);
  }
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
  if (request.edit().has_replace() && !request.knows_all_settings() && is_cpp_client(context)) {
    throw inventory::RequestError(
        inventory::RequestError::kRefused,
        "overlayctl 0.2.0 and 0.3.0 are refused; upgrade it to 0.4.0 or later (another C++ client "
        "must set knows_all_settings)");
  }
}

// Later releases add their version to the user agent.
void check_omitted_settings(const grpc::ServerContext& context,
                            const inventory::Inventory& inventory,
                            const schema::InventorySpec& spec) {
  if (!is_cpp_client(context) || get_user_agent(context).find(" overlay/") != std::string::npos) {
    return;
  }
  if (!inventory.get_tag_names().get_values().empty() && spec.tag_names().empty()) {
    throw inventory::RequestError(inventory::RequestError::kRefused,
                                  "the fleet has tag names, which overlayctl 0.4.0 would erase; "
                                  "export and apply with release " OVERLAY_VERSION);
  }
  for (const schema::Host& host : spec.hosts()) {
    const inventory::HostEntry* current = inventory.find_host(host.name());
    if (current != nullptr && current->host.reports_ports() && !host.reports_ports()) {
      throw inventory::RequestError(
          inventory::RequestError::kRefused,
          fmt::format("host '{}' has reports_ports, which overlayctl 0.4.0 would erase; export and "
                      "apply with release " OVERLAY_VERSION,
                      host.name()));
    }
  }
  for (const schema::Network& network : spec.networks()) {
    const inventory::NetworkEntry* current = inventory.find_network(network.vni());
    if (current != nullptr && schema::has_connection_rules(current->network) &&
        !schema::has_connection_rules(network)) {
      throw inventory::RequestError(
          inventory::RequestError::kRefused,
          fmt::format("network '{}' has protocols, 'stateful' or 'audit', which overlayctl 0.4.0 "
                      "would erase; export and apply with release " OVERLAY_VERSION,
                      current->network.name()));
    }
    if (current != nullptr && current->network.loss_repair() && !network.loss_repair()) {
      throw inventory::RequestError(
          inventory::RequestError::kRefused,
          fmt::format("network '{}' has loss_repair, which overlayctl 0.4.0 would erase; export "
                      "and apply with release " OVERLAY_VERSION
                      " (another C++ client must first turn it off with set_loss_repair)",
                      current->network.name()));
    }
  }
}

}  // namespace overlay::controller
