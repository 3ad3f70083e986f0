// Partitions a host's devices and networks into groups that can be bound independently, so that a
// change costs the work of its own group. A typical group is one network with its bridge, the
// bridge's ports and the relays.
//
// A group is a connected component of these relations:
// - a device and its master, its veth peer, or the bridge below it;
// - a VXLAN device and its VNI, and a device and the VNI of its entry in the classifier;
// - a network and the devices with its NetworkKeys.
#pragma once

#include <functional>
#include <set>

#include "bridge/link_index.h"

namespace overlay::bridge {

struct DeviceSet {
  std::set<int> ifindexes;
  std::set<uint32_t> vnis;

  void add_members(const DeviceSet& other) {
    ifindexes.insert(other.ifindexes.begin(), other.ifindexes.end());
    vnis.insert(other.vnis.begin(), other.vnis.end());
  }
};

/// What a network's devices may be recognized by.
struct NetworkKeys {
  /// Of its bridge, its relays and its guests' ports.
  std::vector<std::string> names;
  /// Of its guests' ports. Tenants reuse them, so they count only on a bridge without a tunnel.
  std::vector<uint64_t> port_macs;
};

class DeviceGroups {
 public:
  using Id = uint64_t;

  struct Sources {
    const LinkIndex& links;
    /// Each is called once for every member of a new group. This one returns 0 for no entry.
    std::function<uint32_t(int ifindex)> read_recorded_vni;
    std::function<NetworkKeys(uint32_t vni)> read_network;
  };

  struct Update {
    std::vector<Id> removed_ids;
    /// They include the devices and networks that no longer exist.
    std::map<Id, DeviceSet> new_groups;
  };

  /// Replaces the groups that `changes` were in or are related to now. The sources must not throw.
  Update update_groups(const DeviceSet& changes, const Sources& sources);
  /// False for a new group that has only members that no longer exist.
  bool has_group(Id id) const { return groups_.contains(id); }
  const DeviceSet& get_members(Id id) const { return groups_.at(id); }

 private:
  class Search;

  void set_keys(uint32_t vni, NetworkKeys keys);
  /// Returns its members.
  DeviceSet remove_group(Id id);

  Id next_id_ = 0;
  std::map<Id, DeviceSet> groups_;
  std::map<int, Id> ids_by_ifindex_;
  std::map<uint32_t, Id> ids_by_vni_;
  std::map<uint32_t, NetworkKeys> keys_by_vni_;
  std::set<std::pair<std::string, uint32_t>> vnis_by_name_;
  std::set<std::pair<uint64_t, uint32_t>> vnis_by_mac_;
};

}  // namespace overlay::bridge
