#include "adopt/port_watch.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/reused_ports.h"
#include "inventory/inventory.h"

namespace overlay::adopt {
namespace {

/// Without domain tags, a report need not wait for the RTNL lock in block_reused_ports().
bool may_have_domain_tags(const daemon::TableSet& tables) {
  return !tables.is_loaded() || std::ranges::any_of(tables.get_networks(), [](const auto& entry) {
    return entry.second.accepts_libvirt_tags();
  });
}

}  // namespace

PortWatch::PortWatch(std::string host_name, PortWatchOptions options)
    : host_name_(std::move(host_name)), options_(std::move(options)) {
  // Until the tables say otherwise, so that domains can start after a reboot without a controller.
  save_record(AgentRecord());
}

PortWatch::Clock::time_point PortWatch::get_deadline() const {
  if (!is_enabled()) {
    return Clock::time_point::max();
  }
  if (is_scan_due_) {
    return next_scan_time_;
  }
  return std::min(reporter_.get_poll_time(), proxmox_.get_poll_time());
}

void PortWatch::on_answer(const schema::PortAnswer& answer) {
  // It decides the ports' marks and the next report.
  is_scan_due_ |= answer.ByteSizeLong() != 0;
  answer_ = answer;
}

void PortWatch::on_stream_closed() {
  answer_.Clear();
  is_stream_new_ = true;
}

void PortWatch::on_tables(const schema::TableUpdate& update) {
  if (const auto host = std::ranges::find(update.hosts(), host_name_, &schema::Host::name);
      host != update.hosts().end()) {
    host_ = *host;
    needs_repeat_ = true;
  }
  needs_repeat_ |= std::exchange(is_stream_new_, false) || !update.networks().empty() ||
                   std::ranges::any_of(update.removed_vms(),
                                       [&](const schema::VmKey& key) {
                                         return reporter_.has_port(key.vni(), key.mac());
                                       }) ||
                   std::ranges::any_of(update.vms(), [&](const schema::Vm& vm) {
                     return reporter_.has_port(vm.vni(), vm.mac()) ||
                            std::ranges::count(inventory::get_locations(vm), host_.address()) != 0;
                   });
  is_scan_due_ |= needs_repeat_;
}

std::optional<schema::PortReport> PortWatch::update_report(const daemon::TableSet& tables) {
  is_scan_due_ |= proxmox_.consume_changes();
  is_scan_due_ |= incus_.consume_changes();
  const bool has_domain_change = domain_monitor_.consume_changes();
  is_scan_due_ |= has_domain_change || reporter_.poll_changes();
  if (has_domain_change && may_have_domain_tags(tables)) {
    // For a domain that loses an interface, and for a host without the libvirt hook.
    block_reused_ports(options_.runtime_directory);
  }
  if (!is_enabled()) {
    if (tables.is_loaded()) {
      save_record(std::nullopt);
    }
    return std::nullopt;
  }
  std::optional<schema::PortReport> report =
      is_scan_due_ && Clock::now() >= next_scan_time_ ? scan_ports(tables) : std::nullopt;
  save_record(AgentRecord{reporter_.find_domain_obstacles(answer_), !is_stream_new_});
  return report;
}

std::optional<schema::PortReport> PortWatch::scan_ports(const daemon::TableSet& tables) {
  const Clock::time_point start_time = Clock::now();
  is_scan_due_ = false;
  schema::PortReport report = reporter_.make_report(tables, host_, answer_);
  // A burst of changes takes at most half of the agent's time.
  next_scan_time_ = Clock::now() + (Clock::now() - start_time);
  const bool is_repeat = std::exchange(needs_repeat_, false) && !report.ports().empty();
  const std::string encoding = report.SerializeAsString();
  if (std::exchange(sent_report_, encoding) == encoding && !is_repeat) {
    return std::nullopt;
  }
  return report;
}

void PortWatch::save_record(std::optional<AgentRecord> record) {
  if (record != saved_record_) {
    save_agent_record(options_.agent_directory, record);
    saved_record_ = std::move(record);
  }
}

std::string PortWatch::describe_problems() const {
  return is_enabled() ? fmt::to_string(fmt::join(reporter_.list_problems(answer_), "; ")) : "";
}

}  // namespace overlay::adopt
