// The file that makes overlayd adopt its host again after a reboot. It is in the state directory,
// and overlay-adopt reaches it through a symbolic link in the runtime directory.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "bridge/netlink.h"
#include "bridge/tc_hook.h"

namespace overlay::bridge {

struct AdoptionRecord {
  /// The devices on which VXLAN arrives. Empty selects the one that has the host's address.
  std::vector<std::string> uplink_names;
  HookType hook_type = HookType::kTcx;
  /// By VNI, the bridge that last had the network's VXLAN device. overlayd writes them.
  std::map<uint32_t, std::string> bridge_names;
  /// Only release 0.4.0 saves them. See OtherBridges::import_bridge_names().
  std::set<std::string> foreign_bridge_names;

  /// Returns those that exist, and adds one sentence to `problems` for each other.
  std::vector<int> find_uplinks(std::span<const Link> links, uint32_t host_address,
                                std::vector<std::string>& problems) const;
};

/// False for a device that only holds an address, such as `lo`.
bool can_receive_packets(const Link& link, std::span<const Link> links);
/// Returns the Ethernet devices that can receive packets and have a route to one of `peers`. Throws
/// std::runtime_error.
std::vector<int> list_routed_uplinks(std::span<const Link> links, const std::set<uint32_t>& peers);

void link_adoption_record(const std::filesystem::path& runtime_directory,
                          const std::filesystem::path& state_directory);
/// Returns nothing unless overlayd has run since the last reboot.
std::optional<std::filesystem::path> find_linked_state_directory(
    const std::filesystem::path& runtime_directory);
/// `directory` is the state directory, or a runtime directory that has the link.
std::optional<AdoptionRecord> load_adoption_record(const std::filesystem::path& directory);
/// False also if that cannot be determined.
bool has_adoption_record(const std::filesystem::path& directory);
void save_adoption_record(const std::filesystem::path& state_directory,
                          const AdoptionRecord& record);
void remove_adoption_record(const std::filesystem::path& state_directory);

}  // namespace overlay::bridge
