// Describes an unmanaged host in the inventory.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "adopt/bridge_types.h"
#include "adopt/hypervisor_directories.h"
#include "schema/inventory.pb.h"

namespace overlay::adopt {

struct ImportOptions {
  std::string host_name;
  std::optional<uint32_t> address;
  std::map<std::string, uint64_t> mac_by_interface;
  HypervisorDirectories hypervisors;
};

/// The entry of this machine as an unmanaged host. Throws common::InputError without an address.
schema::Host describe_host(const ImportOptions& options, std::span<const Link> links,
                           std::span<const VxlanNetwork> networks);

/// Adds the host, its networks and its VMs to `inventory`. An entry that exists keeps its name and
/// what the kernel does not know, such as tags. Leaves out, with a warning, a guest that has not
/// shown its address. Throws common::InputError if a value is ambiguous.
void import_host(const ImportOptions& options, std::span<const Link> links,
                 std::span<const VxlanNetwork> networks, schema::InventorySpec& inventory);

}  // namespace overlay::adopt
