// Compares a host's ports with its tables, whether the kernel or overlayd has its traffic.
#pragma once

#include "adopt/guest_ports.h"
#include "adopt/hypervisor_directories.h"
#include "adopt/incus_instances.h"
#include "adopt/incus_migrations.h"
#include "adopt/port_discovery.h"
#include "adopt/proxmox_guests.h"
#include "adopt/sender_watch.h"
#include "bridge/steering.h"
#include "daemon/membership/table_set.h"
#include "schema/host_api.pb.h"

namespace overlay::adopt {

class PortReporter {
 public:
  using Clock = std::chrono::steady_clock;

  PortReporter(HypervisorDirectories directories, ProxmoxGuests& proxmox,
               const IncusMigrations& incus)
      : incus_instances_(directories.incus),
        directories_(std::move(directories)),
        proxmox_(proxmox),
        incus_(incus) {}

  /// Reads and marks the host's ports, and returns those that the inventory does not reflect.
  schema::PortReport make_report(const daemon::TableSet& tables, const schema::Host& host,
                                 const schema::PortAnswer& answer);

  // The remaining functions refer to the last report.

  bool has_port(uint32_t vni, uint64_t mac) const { return port_names_.contains({vni, mac}); }
  /// The ports whose guest has not shown its address. Its next frame calls for a new report.
  const std::set<int>& get_silent_ifindexes() const { return silent_ifindexes_; }
  /// The time for the next call of poll_changes().
  Clock::time_point get_poll_time() const;
  /// True if a new report is due for a cause that has no event.
  bool poll_changes();
  /// One sentence for each port that was left out, or that `answer` refuses.
  std::vector<std::string> list_problems(const schema::PortAnswer& answer) const;
  /// See AgentRecord.
  std::map<std::string, std::string> find_domain_obstacles(const schema::PortAnswer& answer) const;

 private:
  using VmKey = daemon::TableSet::VmIdentifier;
  /// The VM of an entry without a value must stay as it is.
  using Ports = std::map<VmKey, std::optional<schema::ReportedPort>>;
  struct Scan;

  void read_classifier(Scan& scan);
  void add_network(Scan& scan, const VxlanNetwork& network);
  /// Returns true if `found` has its VM. No other port has the same address.
  bool add_port(Scan& scan, uint32_t vni, const DiscoveredPort& found);
  bool needs_placeholder(Scan& scan, uint32_t vni, const DiscoveredPort& found);
  /// See bridge/port_marks.h.
  void mark_port(Scan& scan, uint32_t vni, const DiscoveredPort& found, bool has_vm);

  IncusInstances incus_instances_;
  const HypervisorDirectories directories_;
  ProxmoxGuests& proxmox_;
  const IncusMigrations& incus_;
  GuestPorts guest_ports_;
  SenderWatch senders_;
  std::set<int> silent_ifindexes_;
  /// By ifindex: when each silent port without a placeholder is to get one.
  std::map<int, Clock::time_point> placeholder_times_;
  /// Kept only while a port is silent.
  std::optional<bridge::Steering> steering_;
  std::map<VmKey, std::string> port_names_;
  std::vector<std::string> problems_;
  bool has_scanned_ = false;
  /// Those whose ports precede the agent. They are not starting, even if they have no entry yet.
  std::set<VmKey> initial_vms_;
  /// The VMs of starting libvirt domains, until the controller has confirmed their entries.
  std::set<VmKey> starting_vms_;
  /// By make_run_key() of each libvirt domain: the VMs for which its hook waits.
  std::map<std::string, std::vector<VmKey>> awaited_vms_;
};

}  // namespace overlay::adopt
