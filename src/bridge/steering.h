// Loads, finds and configures the classifier in steering.bpf.cc. Its attachments keep it and its
// maps in the kernel, so no process and no file is needed to keep a host adopted or to resume a
// command. Every function throws std::runtime_error.
#pragma once

#include <optional>
#include <span>

#include "bridge/bpf_map.h"
#include "bridge/netlink.h"
#include "bridge/steering_maps.h"
#include "bridge/tc_hook.h"

namespace overlay::datapath {
struct TransmitTables;
}  // namespace overlay::datapath

namespace overlay::bridge {

/// This device exists while the classifier is installed.
inline constexpr const char* kSegmenterInputName = "ovsegment0";

using AddressMap = std::map<AddressKey, uint32_t>;
using GuestDropMap = HashMap<AddressKey, GuestDrops>;
using UnlistedAddresses = HashMap<AddressKey, uint64_t>;

/// Where a device with `role` has the classifier, in the order of attachment.
std::vector<ProgramSite> list_program_sites(SteeringRole role);

class Steering {
 public:
  struct Settings {
    HookType hook_type;
    wire::Ipv4Address host_address;
    /// The UDP port on which overlayd receives VXLAN.
    uint16_t receive_port;
    SteeringOwner owner;
  };

  /// Creates the segmenter and attaches a new classifier to it.
  static Steering install_classifier(Netlink& netlink, const Settings& settings);
  /// Returns the classifier on the segmenter or, without that, on any other device.
  static std::optional<Steering> find_classifier();
  /// Detaches it from every device and deletes the segmenter.
  static void remove_classifier(Netlink& netlink);

  /// Replaces the programs of another build on every device. The maps stay, and no packet is lost.
  void update_programs(Netlink& netlink);
  /// Creates the segmenter if it is not among `links`, and corrects its settings.
  void restore_segmenter(Netlink& netlink, std::span<const Link> links);

  /// Each of these replaces the earlier role of the device. The first returns true if the device
  /// lacked a program.
  bool attach_device(int ifindex, const SteeringDevice& device);
  void attach_uplink(int ifindex);
  /// The device may have been deleted.
  void detach_device(int ifindex);
  /// For a device without the programs.
  void record_device(int ifindex, const SteeringDevice& device) {
    devices_.set_entry(ifindex, device);
  }
  /// For such a device, or one that is about to be deleted.
  void forget_device(int ifindex) { devices_.remove_entry(ifindex); }
  std::map<int, SteeringDevice> list_devices() const { return devices_.list_entries(); }
  std::optional<SteeringDevice> find_device(int ifindex) const {
    return devices_.find_entry(ifindex);
  }

  int get_ingress_program() const { return ingress_program_.get(); }
  int get_egress_program() const { return egress_program_.get(); }
  /// Memory shared with the classifier.
  SteeringState& get_state() const { return *state_; }
  std::span<SteeringSlot> get_slots() const { return {slots_.get(), kSlotCount}; }
  /// The same, for as long as the pointers exist.
  auto share_memory() const { return std::pair(state_, slots_); }
  /// Null while a device may have the programs of another build.
  const std::shared_ptr<ReceiverSets>& get_receiver_sets() const { return receiver_sets_; }
  /// Null like get_receiver_sets().
  const std::shared_ptr<UnlistedAddresses>& get_unlisted_addresses() const {
    return unlisted_addresses_;
  }
  /// Null like get_receiver_sets().
  const std::shared_ptr<GuestDropMap>& get_guest_drops() const { return guest_drops_; }
  /// Null like get_receiver_sets().
  const std::shared_ptr<datapath::TransmitTables>& get_transmit_tables() const {
    return transmit_tables_;
  }
  /// Returns the port that has last sent from `mac` while it was unattached, or 0, and forgets it.
  int take_early_sender(uint32_t vni, uint64_t mac);
  std::shared_ptr<PortHold> map_port_hold() const;
  std::shared_ptr<NewPortHolds> map_new_port_gates() const;
  /// Returns its ifindex, or 0 if it no longer exists.
  int get_hold_device(HoldDeviceIndex index) const;
  void set_hold_device(HoldDeviceIndex index, int ifindex);
  HashMap<AddressKey, uint32_t>& get_addresses() { return addresses_; }
  /// True if the last frame from the shared address `mac` that the bridge could learn was
  /// overlayd's.
  bool is_learned_on_tunnel(uint32_t vni, uint64_t mac) const {
    return learned_slots_ && learned_slots_->find_entry({mac, vni, 0}) == 0U;
  }
  /// The frames that a VXLAN device has decapsulated in place of overlayd, and that were dropped.
  uint64_t get_kernel_frame_count() const;
  SteeringOwner get_owner() const;
  void set_owner(SteeringOwner owner);

 private:
  Steering(common::FileDescriptor ingress_program, common::FileDescriptor egress_program);
  void map_receiver_sets();

  common::FileDescriptor ingress_program_;
  common::FileDescriptor egress_program_;
  std::shared_ptr<SteeringState> state_;
  std::shared_ptr<SteeringSlot> slots_;
  std::shared_ptr<ReceiverSets> receiver_sets_;
  std::shared_ptr<UnlistedAddresses> unlisted_addresses_;
  std::shared_ptr<GuestDropMap> guest_drops_;
  std::shared_ptr<datapath::TransmitTables> transmit_tables_;
  std::optional<HashMap<AddressKey, uint32_t>> learned_slots_;
  HashMap<int, SteeringDevice> devices_;
  HashMap<AddressKey, uint32_t> addresses_;
};

}  // namespace overlay::bridge
