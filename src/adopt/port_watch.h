// The part of the agent that reports ports: when to read them, what to send, and what to tell the
// libvirt hook.
#pragma once

#include <array>
#include <chrono>

#include "adopt/agent_record.h"
#include "adopt/port_reporter.h"

namespace overlay::adopt {

struct PortWatchOptions {
  HypervisorDirectories hypervisors;
  std::filesystem::path agent_directory = kDefaultAgentDirectory;
  /// That of overlayd.
  std::filesystem::path runtime_directory;
};

class PortWatch {
 public:
  using Clock = std::chrono::steady_clock;

  PortWatch(std::string host_name, PortWatchOptions options);

  /// Readable after a change of a libvirt domain, or of an Incus migration.
  std::array<int, 2> get_descriptors() const {
    return {domain_monitor_.get_descriptor(), incus_.get_descriptor()};
  }
  /// The latest time for the next call of update_report().
  Clock::time_point get_deadline() const;
  bool is_enabled() const { return host_.reports_ports(); }
  const std::set<int>& get_silent_ifindexes() const { return reporter_.get_silent_ifindexes(); }

  void on_tables(const schema::TableUpdate& update);
  void on_answer(const schema::PortAnswer& answer);
  void on_stream_closed();
  void on_ports_changed() { is_scan_due_ = true; }
  /// The report is sent again, so that no lost or discarded one leaves a port without its VM.
  void on_periodic_check() { is_scan_due_ = needs_repeat_ = true; }

  /// Returns a report if the controller needs one. Call after each event.
  std::optional<schema::PortReport> update_report(const daemon::TableSet& tables);
  /// Names the ports that the inventory does not follow.
  std::string describe_problems() const;

 private:
  std::optional<schema::PortReport> scan_ports(const daemon::TableSet& tables);
  void save_record(std::optional<AgentRecord> record);

  const std::string host_name_;
  const PortWatchOptions options_;
  DomainMonitor domain_monitor_{options_.hypervisors.libvirt};
  ProxmoxGuests proxmox_{options_.hypervisors.proxmox};
  IncusMigrations incus_{options_.hypervisors.incus};
  PortReporter reporter_{options_.hypervisors, proxmox_, incus_};
  /// Empty until the first tables.
  schema::Host host_;
  bool is_scan_due_ = false;
  Clock::time_point next_scan_time_;
  /// The controller drops the ports that call for no change, but new tables may call for one.
  bool needs_repeat_ = false;
  bool is_stream_new_ = true;
  std::string sent_report_;
  schema::PortAnswer answer_;
  std::optional<AgentRecord> saved_record_;
};

}  // namespace overlay::adopt
