// Tells the classifier which peers a guest's frame can reach, and reads what it has counted.
#pragma once

#include <set>

#include "bridge/owner_change_maps.h"
#include "bridge/steering.h"
#include "protocol/time.h"

namespace overlay::bridge {

using PeerSet = std::set<wire::Ipv4Address>;

/// The other hosts of one network.
struct NetworkPeers {
  std::map<uint64_t, PeerSet> hosts_by_mac;
  PeerSet gateway_hosts;

  bool operator==(const NetworkPeers&) const = default;
};

/// By VNI.
using PeersByNetwork = std::map<uint32_t, NetworkPeers>;

/// Every function throws std::runtime_error.
class Destinations {
 public:
  struct Traffic {
    uint64_t frame_count = 0;
    uint64_t byte_count = 0;
    protocol::Time last_frame_time = protocol::kDistantPast;
  };

  /// Resets every count, opens every gate, and sets `networks`.
  explicit Destinations(const Steering& steering, const PeersByNetwork& networks = {});
  ~Destinations();

  /// A peer keeps its index in later calls.
  void set_networks(const PeersByNetwork& networks);
  PeerSet list_peers() const;
  /// `peer` may be kAllPeers.
  uint32_t get_index(wire::Ipv4Address peer) const { return indexes_.at(make_peer_key(peer)); }
  uint64_t& get_gate(uint32_t index) const { return entries_.get()[index].gate; }
  /// Includes the frames that the VXLAN devices may have flooded.
  Traffic get_traffic(wire::Ipv4Address peer) const;
  /// True if a frame was for this peer alone.
  bool has_unicast_traffic(wire::Ipv4Address peer) const;

 private:
  uint32_t assign_index(const AddressKey& key);
  void remove_entries_except(const std::map<AddressKey, uint32_t>& kept_entries);

  HashMap<AddressKey, uint32_t> map_;
  std::shared_ptr<Destination> entries_;
  /// Of the peers and the networks.
  std::map<AddressKey, uint32_t> indexes_;
  std::map<wire::Ipv4Address, std::set<uint32_t>> indexes_by_peer_;
};

}  // namespace overlay::bridge
