// Gives the workers access to the classifier's slots of their adopted VMs.
#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include "bridge/steering.h"
#include "datapath/adopted/bridge_port.h"
#include "datapath/vm_key.h"

namespace overlay::bridge {

/// Its methods belong to the control thread. It must outlive its ports.
class GuestDirectory {
 public:
  /// Call load_slots() first.
  std::unique_ptr<datapath::BridgePort> create_port(datapath::VmKey vm);
  /// Reads the ports' identities from `steering`, which is null on a host without a classifier.
  /// `addresses` is a copy of its address map. A worker calls `on_location_changed` when PortBinder
  /// has to follow an arrival or a departure.
  void load_slots(const Steering* steering, const AddressMap& addresses,
                  std::function<void()> on_location_changed);
  /// Call these before the classifier can use the slot for `vm`, or `index` for the further address
  /// `key`. They last until the next load_slots(), so a worker never has to wait for that call.
  void announce_slot(datapath::VmKey vm, uint32_t slot_index);
  void announce_address(const AddressKey& key, uint32_t index);
  /// Call before `vm` loses the slot, whose residency has ended. Relays can still have frames
  /// whose annotations refer to it.
  void record_former_port(datapath::VmKey vm, uint32_t slot_index);
  /// The frames from and for `vm` that the classifier has dropped.
  GuestDrops get_drops(datapath::VmKey vm);
  bool is_loaded() const { return snapshot_ != nullptr; }

 private:
  struct Snapshot;
  class Port;

  struct FormerPort {
    std::chrono::steady_clock::time_point removal_time;
    uint32_t slot_index;
    SteeringSlot slot;
    /// By address index.
    std::map<uint32_t, wire::MacAddress> further_macs = {};
  };

  std::shared_ptr<const Snapshot> get_snapshot();
  /// Null if `vm` has lost no slot recently.
  std::shared_ptr<const FormerPort> find_former_port(datapath::VmKey vm);

  std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
  std::map<datapath::VmKey, std::shared_ptr<const FormerPort>> former_ports_;
};

}  // namespace overlay::bridge
