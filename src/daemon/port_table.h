// The ports of this host's VMs, and the worker that owns each. Control thread only.
#pragma once

#include <map>
#include <memory>

#include "bridge/guest_directory.h"
#include "daemon/config.h"
#include "daemon/handover/kept_queues.h"
#include "daemon/handover/session_checkpoints.h"
#include "daemon/membership/table_set.h"
#include "daemon/port_sockets.h"
#include "daemon/tap_devices.h"
#include "datapath/engine.h"
#include "io/factory.h"
#include "io/link_table.h"

namespace overlay::daemon {

class PortTable {
 public:
  struct Entry {
    schema::Vm vm;
    std::unique_ptr<io::Port> port;
    uint32_t worker_index = 0;
    std::string network_name;
    bool needs_reopen = false;
    /// Of a relay that was healthy: its ifindex, and its state at that time.
    std::optional<std::pair<int, io::LinkTable::Link>> checked_relay = {};
  };

  PortTable(const Config& config, protocol::RuntimeRecord& record)
      : config_(config),
        record_(record),
        sockets_(config.runtime_directory / "ports", record),
        keeper_(config.runtime_directory),
        tap_devices_(record, keeper_) {}

  const std::map<datapath::VmKey, Entry>& get_entries() const { return entries_; }
  bridge::GuestDirectory& get_guests() const { return *guests_; }
  /// Why the last create_missing_ports() could not create a port. Empty if it created all.
  const std::string& get_error() const { return error_; }
  /// The names of the VMs whose ports it could not create.
  const std::vector<std::string>& get_failed_vms() const { return failed_vms_; }

  /// False once create_missing_ports() has run without an error.
  bool may_lack_ports() const { return may_lack_ports_; }

  /// Returns why a port's device carries no traffic, or nothing. A port that can be opened again
  /// becomes obsolete.
  std::string check_ports(const io::LinkTable& links);
  /// Follows the devices that still exist to their present names, bridges and namespaces.
  void follow_devices(const io::LinkTable& links);
  /// Lets vhost-user ports offer their offloads from now on, if `assignment` allows it.
  void follow_assignment(const schema::Assignment& assignment);
  /// Ports whose VM has left this host or needs a different device.
  std::vector<datapath::VmKey> find_obsolete_ports(const TableSet& tables) const;
  /// The port must be detached. Also removes its socket file or interface.
  void remove_port(datapath::VmKey vm);
  /// Also follows renamed VMs. Returns the VMs whose ports it created.
  std::vector<datapath::VmKey> create_missing_ports(const TableSet& tables);
  /// Adds or replaces the port of `vm` with one from the previous process.
  void import_port(const schema::Vm& vm, const TableSet& tables, io::ExportedDevice exported,
                   uint32_t worker_index);
  /// Deletes the TAP devices of VMs that left while no process ran. `tables` must be current.
  void remove_abandoned_devices(const TableSet& tables);

 private:
  bool is_local(const schema::Vm& vm) const;
  bridge::TapOwner get_tap_owner(const schema::Vm& vm, const std::string& network_name) const;
  io::PeerFilter make_peer_filter(datapath::VmKey vm);
  /// Takes over what the device keeper has from the previous process.
  void fetch_kept_devices();
  void update_entries(const TableSet& tables);
  /// `port` is a vhost-user port.
  std::unique_ptr<io::Port> apply_offer(std::unique_ptr<io::Port> port) const;
  void record_worker(const Entry& entry);
  std::unique_ptr<io::Port> create_port(const schema::Vm& vm, const std::string& network_name);
  /// Gives the port of an adopted VM its BridgePort.
  std::unique_ptr<io::Port> attach_bridge(const schema::Vm& vm, std::unique_ptr<io::Port> port);
  std::optional<int64_t> find_recorded_worker(const schema::Vm& vm) const;
  uint32_t select_worker(const schema::Vm& vm) const;

  const Config& config_;
  protocol::RuntimeRecord& record_;
  std::unique_ptr<bridge::GuestDirectory> guests_ = std::make_unique<bridge::GuestDirectory>();
  PortSockets sockets_;
  DescriptorStoreClient keeper_;
  SessionCheckpoints checkpoints_{keeper_};
  KeptRelays relays_{keeper_};
  TapDevices tap_devices_;
  std::map<datapath::VmKey, Entry> entries_;
  std::string error_;
  std::vector<std::string> failed_vms_;
  bool may_lack_ports_ = true;
  bool offers_offloads_ = false;
};

}  // namespace overlay::daemon
