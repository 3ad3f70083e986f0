// Where hosts report their ports, a VM sends before every host has its entry: an unmanaged host
// holds no frame, and the hosts apply a revision at different times. So the packets from an unknown
// address wait here for the tables that list it, and are then judged like any other. The first
// packets from a VM's new host wait likewise for its location.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "datapath/tables.h"

namespace overlay::datapath {

class UnknownSources {
 public:
  struct HeldPacket {
    /// Its payload is `bytes`.
    InboundPacket packet;
    std::vector<uint8_t> bytes;
    VmKey source;
    protocol::Time received_at;
    /// Its sender was a peer, which has accepted its format and counted it.
    bool is_admitted;
    /// The tables listed `source`, but on another host.
    bool had_entry;
    /// If not 0, the packet may be one of this removed guest, and only its own next entry gets it.
    uint64_t required_guest_id;
  };

  UnknownSources(const EngineTime& time, Counters& counters, const Tables& tables)
      : time_(time), counters_(counters), tables_(tables) {}

  /// Returns false if the caller must drop `packet`, whose frame is from `source`.
  bool hold_packet(const InboundPacket& packet, VmKey source, bool is_admitted);
  /// Call after the tables have applied `update`, which is empty if they have learned a location.
  /// Returns the packets whose source they now list.
  std::vector<HeldPacket> follow_update(const schema::TableUpdate& update);

  protocol::Time get_deadline() const;
  void drop_expired_packets();

 private:
  struct Removal {
    protocol::Time time;
    uint64_t guest_id = 0;
  };

  void follow_guests(const schema::TableUpdate& update);
  uint64_t get_guest_id(VmKey key) const;
  /// Drops the newest packets of networks that hold more than `vni`, until `size` bytes are free.
  /// Returns false if that is not enough.
  bool free_capacity(uint32_t vni, size_t size);
  void return_share(const HeldPacket& held);

  const EngineTime& time_;
  Counters& counters_;
  const Tables& tables_;
  bool has_reporting_host_ = false;
  /// In the order of their arrival.
  std::deque<HeldPacket> packets_;
  /// By sender and VNI.
  absl::flat_hash_map<std::pair<wire::Ipv4Address, uint32_t>, size_t> share_byte_counts_;
  /// By VNI.
  absl::flat_hash_map<uint32_t, size_t> network_byte_counts_;
  size_t total_byte_count_ = 0;
  /// The last packets of a removed VM must not pass as those of a successor with its address.
  std::map<VmKey, Removal> removals_;
  /// Of the VMs that have one. See schema::Vm::guest_id.
  absl::btree_map<VmKey, uint64_t> guest_ids_;
};

}  // namespace overlay::datapath
