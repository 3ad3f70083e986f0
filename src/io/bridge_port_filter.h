// The nftables table `bridge overlayd`, by which a port of an adopted bridge gets no frame before
// overlayd has attached its classifier. It names no port, so a saved ruleset always loads.
//
// A rule cannot match a port's bridge without CONFIG_NFT_BRIDGE_META. So two unattached ports
// exchange frames only if one is known to be on another bridge: overlayd has listed it, it has
// exchanged a frame with such a port, or a complete flood from it has reached no attached port.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "io/fragment_masks.h"

namespace overlay::io {

/// A new device can reuse the ifindex of a deleted one, but starts in the default device group. So
/// a port that gets the classifier joins kAttachedDeviceGroup, unless it is in a third one.
inline constexpr uint32_t kDefaultDeviceGroup = 0;
inline constexpr uint32_t kAttachedDeviceGroup = 0x4f56;

/// Also writes the table of fragment_masks.h. Its functions throw std::runtime_error.
class BridgePortFilter {
 public:
  struct Contents {
    /// The bridges with the classifier, and those of their ports that have it.
    std::set<std::string> adopted_bridge_names;
    std::set<int> attached_ifindexes;
    /// The bridges on which a new port forwards at once, and their ports.
    std::set<std::string> open_bridge_names;
    std::set<int> open_ifindexes;
    /// Those of `open_ifindexes` that are TAP devices.
    std::set<int> open_tap_ifindexes;
    /// The ports of all other bridges that may exchange frames with each other.
    std::set<int> admitted_ifindexes;
    /// A bridge that is created later is open.
    bool opens_new_bridges = true;
    /// While it is false, a VXLAN device forwards only if it is attached or in `open_ifindexes`.
    bool are_vms_known = true;
    FragmentMaskSeed fragment_mask_seed = {};

    bool operator==(const Contents&) const = default;
    /// These two change only the sets.
    void add_elements(const Contents& other);
    void remove_elements(const Contents& other);
  };

  /// Also repairs the tables if another writer has changed them. Otherwise equal `contents` cause
  /// no transaction, because ebtables 1.8.9 fails if one is concurrent.
  void write_tables(const Contents& contents);
  /// Writes the bridge table for the time from a boot until the first write_tables(). No port is
  /// attached then, so a bridge with a VXLAN device forwards only if `open_bridge_names` has it.
  void write_boot_table(const Contents& contents, bool has_network_with_rules);
  void remove_tables();

 private:
  nl_sock* get_socket();
  bool has_table();
  /// True if another socket may have changed a table since the last call.
  bool read_foreign_changes();
  /// Runs the commands of `add_commands`, which reads `can_match_bridge_`. Repeats that without the
  /// match if the kernel lacks it.
  void replace_tables(const std::function<void(nftables::Batch&)>& add_commands);

  NetlinkSocket socket_{nullptr, ::nl_socket_free};
  /// What this object has last written.
  std::optional<Contents> contents_;
  NetlinkSocket monitor_{nullptr, ::nl_socket_free};
  bool can_match_bridge_ = true;
};

}  // namespace overlay::io
