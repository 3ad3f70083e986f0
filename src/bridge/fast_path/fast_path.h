// Tells the classifier which ports, peers and formats may use the fast path, and keeps that in step
// with the host's filters and routes. The maps outlast the process, and the next one corrects them.
#pragma once

#include "bridge/device_check.h"
#include "bridge/fast_path/change_filter.h"
#include "bridge/fast_path/filter_monitor.h"
#include "bridge/fast_path/next_hop_table.h"
#include "bridge/link_cache.h"
#include "bridge/steering.h"

namespace overlay::bridge {

inline constexpr std::array<const char*, kFastPathCounterCount> kFastPathCounterNames = {
    "sent_bridged", "sent_bypass", "received_bridged", "received_bypass"};

struct FastPathStatus {
  Selection<ReceiveMode> vxlan_receive;
  Selection<ReceiveMode> geneve_receive;
  size_t peer_count = 0;
  /// See NextHopTable::get_obstacles().
  std::map<wire::Ipv4Address, std::string> slow_peers;
  /// By the VM's address, with slot 0.
  std::map<AddressKey, Selection<FastPathMode>> ports;
};

class FastPath {
 public:
  struct Settings {
    TunnelEndpoint host;
    uint32_t worker_count = 0;
    /// False selects the slow path for everything.
    bool is_enabled = true;
    /// See wire::DscpClasses.
    std::vector<uint32_t> dscp_values;

    bool operator==(const Settings&) const = default;
  };

  /// False while the devices have the programs of a release without a fast path.
  static bool has_maps(const Steering& steering);
  /// The classifier otherwise sends until its leases end, also without overlayd.
  static void stop_sending(const Steering& steering);
  /// Throws std::runtime_error.
  FastPath(Steering& steering, Netlink& netlink, const Settings& settings);

  const Settings& get_settings() const { return settings_; }
  /// Call update_paths() while one of them is readable.
  std::vector<int> list_descriptors() const;

  /// These take effect at the next update_paths().
  void set_peers(std::vector<wire::Ipv4Address> sorted_peers);
  /// The VMs whose frames overlayd must see. The keys have slot 0.
  void set_captured_vms(std::set<AddressKey> vms);
  /// After each refresh of the links.
  void invalidate_devices(const LinkCache::Changes& changes);
  /// After PortBinder has bound these devices, which must include all ports of their bridges.
  void invalidate_ports(const std::set<int>& ifindexes);
  /// After a change of the uplinks, or of a device that a route can use.
  void invalidate_host_devices() { needs_host_devices_ = true; }
  /// At intervals.
  void invalidate_failed_devices() { needs_host_devices_ |= queues_.has_failure(); }
  /// At intervals, for the changes that Linux does not announce.
  void request_poll() { needs_poll_ = true; }

  /// Selects the slow path for everything if it cannot read the filters or routes.
  void update_paths(const LinkIndex& links);
  /// True if update_paths() has left work for a further call.
  bool has_unread_routes() const {
    return host_obstacle_.empty() && next_hops_.has_unread_routes();
  }
  /// See NextHopTable::get_route_mtus().
  const std::map<wire::Ipv4Address, uint32_t>& get_route_mtus() const {
    return next_hops_.get_route_mtus();
  }
  /// Adds what the selected paths assume of the device.
  void add_expected_state(ExpectedDevice& device) const;
  /// Adds each guest port and VXLAN device, with only its tcx and XDP programs.
  void append_expected_programs(const LinkIndex& links, std::vector<ExpectedDevice>& devices) const;

  /// See FastPathModes::bypass_end_ns.
  void extend_bypass(std::chrono::steady_clock::time_point end_time);

  FastPathStatus get_status() const;
  /// The rules of other software that no path can serve, and because of which frames are dropped.
  std::vector<std::string> list_problems() const;
  /// These two count since the classifier was installed.
  uint64_t get_fragment_drop_count() const;
  uint64_t get_mark_drop_count() const;
  /// Since the classifier was installed. Throws std::runtime_error.
  FastPathCounts get_counts() const;

 private:
  /// What the routes through a device depend on: its state, MTU, name and addresses.
  using RouteState = std::tuple<bool, bool, uint32_t, std::string, std::vector<uint32_t>>;

  void apply_changes(const LinkIndex& links);
  /// Each returns true if the receive modes may have changed.
  bool read_host_devices(const LinkIndex& links);
  bool read_device_filters(const LinkIndex& links);
  /// Returns the classifier's entries for `invalid_ports_`.
  std::map<int, SteeringDevice> read_ports();
  void select_receive_modes();
  void select_port_modes(const LinkIndex& links, const std::map<int, SteeringDevice>& devices);
  void block_fragments(const LinkIndex& links);
  void block_marks();
  void set_port_mode(uint32_t slot_index, FastPathMode mode);
  void select_slow_path(const std::string& reason);

  Steering& steering_;
  Netlink& netlink_;
  Settings settings_;
  wire::DscpClasses dscp_classes_{settings_.dscp_values};
  std::shared_ptr<FastPathModes> modes_;
  std::shared_ptr<FragmentBlocks> fragment_blocks_;
  std::vector<std::string> fragment_problems_;
  std::shared_ptr<MarkBlocks> mark_blocks_;
  /// get_mark_drop_count() when the tests last changed.
  uint64_t earlier_mark_drop_count_ = 0;
  common::FileDescriptor count_map_;
  FilterMonitor filters_;
  ChangeFilter change_filter_{steering_, filters_, *modes_};
  /// See LinkCache::Changes::read_time. The second follows once PortBinder has bound the ports.
  ChangeFilter::Time unbound_link_time_;
  ChangeFilter::Time link_read_time_;
  Routes routes_;
  TransmitQueues queues_{steering_, netlink_};
  NextHopTable next_hops_;
  std::vector<wire::Ipv4Address> peers_;
  std::set<AddressKey> captured_vms_;
  /// The classifier's entries for the guest ports and the VXLAN devices.
  std::map<int, SteeringDevice> devices_;
  std::set<int> invalid_devices_;
  std::set<int> invalid_ports_;
  std::vector<Link> uplinks_;
  std::map<int, RouteState> route_states_;
  Selection<ReceiveMode> vxlan_receive_;
  Selection<ReceiveMode> geneve_receive_;
  /// By slot.
  std::map<uint32_t, Selection<FastPathMode>> port_selections_;
  /// Not empty while everything is on the slow path.
  std::string host_obstacle_;
  SteeringOwner owner_ = kOwnerKernel;
  bool has_refused_source_ = false;
  bool needs_all_devices_ = true;
  bool needs_host_devices_ = true;
  bool needs_poll_ = true;
  bool needs_peers_ = true;
  bool needs_ports_ = true;
};

}  // namespace overlay::bridge
