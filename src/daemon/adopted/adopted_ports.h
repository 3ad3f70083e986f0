// Connects the guests on this host's bridges to their relays, as they come and go, and adopts the
// host again after a reboot. An event costs the work of the devices that it concerns, and a few
// devices are verified each second. It does nothing on a host that is not adopted. Control thread
// only.
#pragma once

#include <optional>

#include "bridge/adoption_record.h"
#include "bridge/link_cache.h"
#include "bridge/new_port_hold.h"
#include "bridge/port_binder.h"
#include "bridge/socket_redirect.h"
#include "daemon/adopted/device_verifier.h"
#include "daemon/adopted/fast_path_monitor.h"
#include "daemon/adopted/receive_lease.h"
#include "daemon/adopted/shared_address_monitor.h"
#include "daemon/config.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"
#include "daemon/migration/migration_queue_manager.h"

namespace overlay::daemon {

class AdoptedPorts {
 public:
  /// `is_paused` is true while another process may be taking over.
  AdoptedPorts(const Config& config, EventLoop& loop, HostResources& host,
               std::function<bool()> is_paused);

  /// Makes `uplink` the receiver of the VXLAN packets for overlayd. Call it for each new first
  /// uplink.
  void set_uplink(const io::Uplink& uplink);
  /// These two tell the next update_ports() what has changed. The second is for the ports.
  void invalidate_networks(const schema::TableUpdate& update);
  void invalidate_all_networks();
  /// Call after the tables or the ports have changed.
  void update_ports();
  /// For overlay-adopt, which has installed the classifier or changed its owner. Returns the
  /// devices that carry no traffic, and throws if there is no usable classifier.
  std::vector<std::string> reload_classifier();

  bool has_classifier() const { return classifier_ != nullptr; }
  /// Null without a classifier, and in a build without VXLAN.
  const bridge::SocketRedirect* get_redirect() const {
    return redirect_ ? &redirect_->sockets : nullptr;
  }

  /// Empty if all is well.
  std::string get_error() const;
  /// The names of the adopted VMs of a managed host whose traffic no classifier gives to overlayd.
  const std::vector<std::string>& get_failed_vms() const { return failed_vms_; }
  /// Adds the frames that the classifier has dropped or forwarded.
  void add_counters(CounterMap& counters) const;
  /// True if the classifier has forwarded a frame since the last call.
  bool has_new_kernel_frames();
  /// Returns nothing unless overlayd is the owner of an adopted host.
  std::optional<bridge::FastPathStatus> get_fast_path_status() const;
  /// Puts the ports of `vms` on the slow path, and lets those of the previous call leave it.
  void set_captured_vms(const std::vector<datapath::VmKey>& vms);

 private:
  struct Classifier {
    Classifier(bridge::Steering steering, AdoptedPorts& owner);

    bridge::Steering steering;
    bridge::Netlink netlink;
    MigrationQueueManager leaving_guests;
    SharedAddressMonitor shared_addresses;
    std::shared_ptr<bridge::NewPortHold> new_port_hold;
    bridge::PortBinder binder{
        netlink, steering, [this](int ifindex) { leaving_guests.on_guest_arrival(ifindex); },
        [this](int ifindex) { return new_port_hold && new_port_hold->has_frames(ifindex); }};
    bridge::LinkCache links{netlink};
    io::Poller::Watch watch;
    /// The uplinks with the devices below them, the segmenter, and the device of `new_port_hold`.
    std::set<int> host_ifindexes;
    /// The owner for which those were last checked. Nothing makes the next update check them.
    std::optional<bridge::SteeringOwner> checked_owner;
    /// The binder has been told of every network with an adopted VM.
    bool has_all_networks = false;
    /// They save a system call that takes the RTNL lock.
    std::map<datapath::VmKey, int> relay_ifindexes;
    /// The verification continues behind this device.
    int last_verified_ifindex = 0;
    /// Once the host is live, and the devices have this build's programs.
    std::optional<FastPathMonitor> fast_path;
    /// Of the programs, the segmenter and the uplinks.
    std::vector<std::string> host_problems;
    /// Empty if the adoption record is saved.
    std::string record_problem;
    /// `overlay-adopt sync` writes sticky ones while the kernel is the owner.
    bool has_movable_entries = false;
    /// This process has installed it, so no port has an identity from an earlier one.
    bool is_new = false;
  };

  struct Redirect {
    bridge::SocketRedirect sockets;
    io::Poller::Watch watch;
  };

  void open_classifier();
  void update_redirect();
  void load_record();
  /// False also until the data plane exists.
  bool is_managed() const;
  /// True if the host's VMs, of any port type, receive VXLAN only through a classifier.
  bool needs_redirect() const;
  /// Empty unless the host is managed.
  std::vector<std::string> list_adopted_vms() const;
  /// What take-over has put into the tables, or null.
  const schema::Adoption* find_stored_adoption() const;
  /// True if the tables say that the host needs a classifier.
  bool should_adopt() const;
  void restore_record(Classifier& classifier);
  void save_bridge_names(Classifier& classifier);
  void update_record(Classifier& classifier);
  void refresh_links(Classifier& classifier);
  void check_host_devices(Classifier& classifier);
  void invalidate_host_devices();
  std::set<int> list_uplinks(const Classifier& classifier,
                             std::vector<std::string>& problems) const;
  void attach_uplinks(Classifier& classifier);
  /// Returns the problem if the frames of new ports cannot be held.
  std::optional<std::string> prepare_new_port_hold(Classifier& classifier);
  void bind_ports(Classifier& classifier, std::span<const bridge::FdbEntry> fdb_entries);
  void update_fast_path(Classifier& classifier, const std::set<int>& bound_ifindexes);
  std::optional<bridge::AdoptedNetwork> read_network(Classifier& classifier, uint32_t vni) const;
  void share_fast_path_maps();
  void publish_slots();
  void load_guest_directory();
  void set_problems(std::vector<std::string> problems);
  void handle_timer();
  void verify_kernel_state();
  std::vector<bridge::ExpectedDevice> select_devices_to_verify(Classifier& classifier) const;
  void on_devices_verified(const bridge::DeviceCheckResult& result);

  const Config& config_;
  EventLoop& loop_;
  HostResources& host_;
  std::function<bool()> is_paused_;
  std::optional<bridge::AdoptionRecord> record_;
  std::unique_ptr<Classifier> classifier_;
  /// The uplink owns it. -1 before the uplink is open, and in a build without VXLAN.
  int vxlan_socket_ = -1;
  /// It outlives a reload of `classifier_`.
  std::unique_ptr<Redirect> redirect_;
  bool needs_classifier_ = true;
  bool needs_record_ = true;
  bool needs_update_ = false;
  /// Until the tables call the host unmanaged, they may predate that hand-back.
  bool has_seen_hand_back_ = false;
  std::vector<std::string> problems_;
  std::vector<std::string> failed_vms_;
  std::set<bridge::AddressKey> captured_vms_;
  ReceiveLease receive_lease_{loop_, host_};
  bridge::FastPathCounts kernel_frame_counts_{};
  uint64_t segmenter_drop_count_ = 0;
  DeviceVerifier verifier_{loop_, std::bind_front(&AdoptedPorts::on_devices_verified, this)};
  EventLoop::Timer timer_;
  EventLoop::Timer verification_timer_;
};

}  // namespace overlay::daemon
