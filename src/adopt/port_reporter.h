// Compares a host's ports with its tables, whether the kernel or overlayd has its traffic.
#pragma once

#include "adopt/hypervisor_directories.h"
#include "adopt/incus_migrations.h"
#include "adopt/port_discovery.h"
#include "adopt/proxmox_guests.h"
#include "bridge/steering.h"
#include "daemon/membership/table_set.h"
#include "schema/host_api.pb.h"

namespace overlay::adopt {

class PortReporter {
 public:
  PortReporter(HypervisorDirectories directories, ProxmoxGuests& proxmox,
               const IncusMigrations& incus)
      : directories_(std::move(directories)), proxmox_(proxmox), incus_(incus) {}

  /// Reads the host's ports, and returns those that the inventory does not reflect.
  schema::PortReport make_report(const daemon::TableSet& tables, const schema::Host& host);

  // The remaining functions refer to the last report.

  bool has_port(uint32_t vni, uint64_t mac) const { return port_names_.contains({vni, mac}); }
  /// The ports whose guest has not shown its address. Its next frame calls for a new report.
  const std::set<int>& get_silent_ifindexes() const { return silent_ifindexes_; }
  /// True if such a frame would end in the classifier, which causes no event.
  bool needs_polling() const { return steering_.has_value(); }
  bool has_dropped_frame() const;
  /// One sentence for each port that was left out, or that `answer` refuses.
  std::vector<std::string> list_problems(const schema::PortAnswer& answer) const;
  /// See AgentRecord.
  std::map<std::string, std::string> find_migration_obstacles(
      const schema::PortAnswer& answer) const;

 private:
  using VmKey = daemon::TableSet::VmIdentifier;

  /// The VM of an entry without a value must stay as it is.
  using Ports = std::map<VmKey, std::optional<schema::ReportedPort>>;

  void read_classifier(HostEvidence& evidence);
  /// See bridge/port_marks.h.
  void mark_port(Netlink& netlink, std::span<const Link> links, const DiscoveredPort& found,
                 bool accepts_tags);
  Ports read_ports(const daemon::TableSet& tables, const schema::Host& host);
  /// `vm` is null unless the tables have it on this host.
  void add_port(const VmKey& key, const DiscoveredPort& found, const schema::Vm* vm,
                uint32_t host_address, Ports& ports);

  const HypervisorDirectories directories_;
  ProxmoxGuests& proxmox_;
  const IncusMigrations& incus_;
  /// See HostEvidence.
  std::map<int, uint64_t> confirmed_macs_;
  std::set<int> silent_ifindexes_;
  /// Kept only while a port is silent.
  std::optional<bridge::Steering> steering_;
  std::map<VmKey, std::string> port_names_;
  std::vector<std::string> problems_;
  /// For each domain that is migrating to this host, its VMs that the tables do not have here.
  std::map<std::string, std::vector<VmKey>> incoming_vms_;
};

}  // namespace overlay::adopt
