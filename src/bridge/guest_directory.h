// Gives the workers access to the classifier's slots of their adopted VMs.
#pragma once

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
  /// The frames from and for `vm` that the classifier has dropped.
  GuestDrops get_drops(datapath::VmKey vm);
  bool is_loaded() const { return snapshot_ != nullptr; }

 private:
  struct Snapshot;
  class Port;

  std::shared_ptr<const Snapshot> get_snapshot();

  std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
};

}  // namespace overlay::bridge
