// Releases 0.2.0 and 0.3.0 must upgrade through 0.4.0. Their programs are refused by name.
#pragma once

#include <grpcpp/server_context.h>

#include <string>

#include "inventory/inventory.h"
#include "schema/operator_api.pb.h"

namespace overlay::controller {

/// Empty if a host whose overlayd has `software_version` may join a fleet with that
/// schema::Host::vxlan_port.
std::string describe_host_refusal(const std::string& software_version, uint32_t vxlan_port);

/// Throws inventory::RequestError for an `apply` of their overlayctl. Its other requests equal
/// those of release 0.4.0.
void check_client_release(const grpc::ServerContext& context,
                          const schema::v1::ChangeRequest& request);

/// Throws inventory::RequestError if `spec` may come from overlayctl 0.4.0, and turns off a
/// network's `loss_repair`, which that release neither exports nor reads.
void check_omitted_settings(const grpc::ServerContext& context,
                            const inventory::Inventory& inventory,
                            const schema::InventorySpec& spec);

}  // namespace overlay::controller
