#include "daemon/port_table.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "daemon/local_vms.h"
#include "daemon/record_entries.h"
#include "io/vhost/port.h"
#include "protocol/membership/vm_identity.h"

namespace overlay::daemon {
namespace {

bool has_same_device(const schema::Vm& left, const schema::Vm& right) {
  if (left.port_type() != right.port_type()) {
    return false;
  }
  switch (left.port_type()) {
    case schema::PORT_TYPE_VHOST_USER:
      return left.name() == right.name();
    case schema::PORT_TYPE_ADOPTED:
      return left.vni() == right.vni() && left.mac() == right.mac();
    default:
      return left.interface() == right.interface();
  }
}

/// A vhost-user port keeps its connection when its VM is renamed.
bool can_keep_port(const PortTable::Entry& entry, const schema::Vm& vm, const TableSet& tables) {
  const bool is_same_vm = vm.id() == 0 || vm.id() == protocol::get_vm_id(entry.vm);
  return entry.network_name == get_network_name(tables, vm) &&
         (has_same_device(entry.vm, vm) ||
          (is_same_vm && entry.vm.port_type() == schema::PORT_TYPE_VHOST_USER &&
           vm.port_type() == schema::PORT_TYPE_VHOST_USER));
}

/// Skips a relay whose device has not changed, because the check waits for the RTNL lock.
io::DeviceHealth check_health(PortTable::Entry& entry, const io::LinkTable& links) {
  if (entry.checked_relay) {
    if (const io::LinkTable::Link* link = links.find_link(entry.checked_relay->first);
        link != nullptr && *link == entry.checked_relay->second) {
      return {};
    }
    entry.checked_relay.reset();
  }
  io::DeviceHealth health = entry.port->check_health();
  if (entry.vm.port_type() == schema::PORT_TYPE_ADOPTED && health.error.empty()) {
    const std::string name = entry.port->get_interface_name();
    const auto ifindex = static_cast<int>(::if_nametoindex(name.c_str()));
    // The rules for a port of a bridge also depend on that bridge.
    if (const io::LinkTable::Link* link = links.find_link(ifindex);
        link != nullptr && link->name == name && link->master_ifindex == 0) {
      entry.checked_relay.emplace(ifindex, *link);
    }
  }
  return health;
}

}  // namespace

bridge::TapOwner PortTable::get_tap_owner(const schema::Vm& vm,
                                          const std::string& network_name) const {
  return {vm.vni(), vm.mac(), network_name, config_.uplink.address, vm.interface()};
}

io::PeerFilter PortTable::make_peer_filter(datapath::VmKey vm) {
  return [this, vm](int connection, int memory_file) {
    return sockets_.admit_process(vm, connection, memory_file);
  };
}

bool PortTable::is_local(const schema::Vm& vm) const {
  return has_port_on_host(vm, config_.uplink.address);
}

void PortTable::fetch_kept_devices() {
  checkpoints_.fetch_sessions();
  relays_.fetch_relays();
  tap_devices_.fetch_descriptors();
}

std::string PortTable::check_ports(const io::LinkTable& links) {
  fetch_kept_devices();
  keeper_.supervise_keeper();
  tap_devices_.store_inherited_descriptors();
  std::string error = sockets_.check_processes();
  sockets_.update_directory();
  for (auto& [key, entry] : entries_) {
    const io::DeviceHealth health = check_health(entry, links);
    entry.needs_reopen = health.needs_reopen;
    may_lack_ports_ |= health.needs_reopen;
    if (health.needs_reopen) {
      spdlog::info("opening the port of VM '{}' again: {}", entry.vm.name(), health.error);
    } else if (!health.error.empty()) {
      error = fmt::format("the port of VM '{}' is down: {}", entry.vm.name(), health.error);
    } else if (entry.vm.port_type() == schema::PORT_TYPE_TAP) {
      tap_devices_.follow_device(get_tap_owner(entry.vm, entry.network_name), *entry.port);
    } else if (entry.vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
      checkpoints_.update_checkpoint(entry.vm, entry.network_name, *entry.port);
    } else {
      relays_.store_relay(entry.vm, entry.network_name, *entry.port);
    }
  }
  return error;
}

void PortTable::follow_devices(const io::LinkTable& links) {
  for (auto& [key, entry] : entries_) {
    if (entry.vm.port_type() == schema::PORT_TYPE_ADOPTED) {
      check_health(entry, links);
    } else if (entry.vm.port_type() == schema::PORT_TYPE_TAP &&
               entry.port->check_health().error.empty()) {
      tap_devices_.follow_device(get_tap_owner(entry.vm, entry.network_name), *entry.port);
    }
  }
}

void PortTable::follow_assignment(const schema::Assignment& assignment) {
  if (!assignment.offers_port_offloads() || std::exchange(offers_offloads_, true)) {
    return;
  }
  for (const auto& [key, entry] : entries_) {
    if (entry.vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
      static_cast<io::vhost::VhostUserPort&>(*entry.port).offer_offloads();
    }
  }
}

std::unique_ptr<io::Port> PortTable::apply_offer(std::unique_ptr<io::Port> port) const {
  if (offers_offloads_) {
    static_cast<io::vhost::VhostUserPort&>(*port).offer_offloads();
  }
  return port;
}

std::vector<datapath::VmKey> PortTable::find_obsolete_ports(const TableSet& tables) const {
  std::vector<datapath::VmKey> obsolete_ports;
  for (const auto& [key, entry] : entries_) {
    const auto current = tables.get_vms().find({key.vni, key.mac});
    if (entry.needs_reopen || current == tables.get_vms().end() || !is_local(current->second) ||
        !can_keep_port(entry, current->second, tables)) {
      obsolete_ports.push_back(key);
    }
  }
  return obsolete_ports;
}

void PortTable::remove_port(datapath::VmKey vm) {
  const auto node = entries_.extract(vm);
  const Entry& entry = node.mapped();
  if (!entry.needs_reopen) {
    record_.erase_entry(make_port_worker_key(vm));
  }
  if (entry.vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
    sockets_.remove_socket(vm);
    static_cast<io::vhost::VhostUserPort&>(*entry.port).close_session();
  } else {
    if (entry.vm.port_type() == schema::PORT_TYPE_TAP) {
      tap_devices_.forget_device(get_tap_owner(entry.vm, entry.network_name));
    } else {
      relays_.remove_relay(vm);
    }
    entry.port->remove_endpoint();
  }
}

void PortTable::record_worker(const Entry& entry) {
  record_.put_entry(make_port_worker_key(datapath::VmKey{entry.vm.vni(), entry.vm.mac()}),
                    protocol::encode_number(entry.worker_index));
  record_.erase_entry(make_port_worker_key(entry.vm.name()));
}

void PortTable::update_entries(const TableSet& tables) {
  std::map<datapath::VmKey, std::string> socket_names;
  for (auto& [key, entry] : entries_) {
    const schema::Vm& vm = tables.get_vms().at({key.vni, key.mac});
    entry.vm.set_id(vm.id());
    if (vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
      sockets_.set_vm_id(key, vm.id());
    }
    if (vm.name() != entry.vm.name()) {
      entry.vm.set_name(vm.name());
      if (vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
        socket_names[key] = vm.name();
      }
    }
  }
  sockets_.rename_sockets(socket_names);
}

std::vector<datapath::VmKey> PortTable::create_missing_ports(const TableSet& tables) {
  fetch_kept_devices();
  update_entries(tables);
  std::vector<datapath::VmKey> created_ports;
  std::string error;
  failed_vms_.clear();
  for (const auto& [identifier, vm] : tables.get_vms()) {
    const datapath::VmKey key = {vm.vni(), vm.mac()};
    if (!is_local(vm) || entries_.contains(key)) {
      continue;
    }
    try {
      const uint32_t worker_index = select_worker(vm);
      const std::string network_name = get_network_name(tables, vm);
      Entry entry = {vm, create_port(vm, network_name), worker_index, network_name};
      record_worker(entries_.emplace(key, std::move(entry)).first->second);
      created_ports.push_back(key);
    } catch (const std::runtime_error& cause) {
      failed_vms_.push_back(vm.name());
      error = fmt::format("cannot create the port of VM '{}': {}", vm.name(), cause.what());
    }
  }
  if (!error.empty() && error != error_) {
    spdlog::error("{}", error);
  }
  error_ = error;
  sockets_.update_directory();
  checkpoints_.close_fetched_sessions();
  relays_.close_fetched_relays();
  tap_devices_.finish_round(!error.empty());
  may_lack_ports_ = !error.empty();
  return created_ports;
}

std::unique_ptr<io::Port> PortTable::attach_bridge(const schema::Vm& vm,
                                                   std::unique_ptr<io::Port> port) {
  if (vm.port_type() != schema::PORT_TYPE_ADOPTED) {
    return port;
  }
  // The relay has frames from before this process, and is read before AdoptedPorts runs.
  if (!guests_->is_loaded()) {
    std::optional<bridge::Steering> steering;
    try {
      steering = bridge::Steering::find_classifier();
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot open the classifier: {}", error.what());
    }
    guests_->load_slots(steering ? &*steering : nullptr,
                        steering ? steering->get_addresses().list_entries() : bridge::AddressMap(),
                        [] {});
  }
  port->bridge = guests_->create_port({vm.vni(), vm.mac()});
  return port;
}

std::unique_ptr<io::Port> PortTable::create_port(const schema::Vm& vm,
                                                 const std::string& network_name) {
  // Two ports on one device would hand one tenant's frames to another.
  for (const auto& [key, entry] : entries_) {
    if (has_same_device(entry.vm, vm)) {
      throw std::runtime_error(fmt::format("VM '{}' uses the same device", entry.vm.name()));
    }
  }
  switch (vm.port_type()) {
    case schema::PORT_TYPE_VHOST_USER: {
      const datapath::VmKey key = {vm.vni(), vm.mac()};
      sockets_.remove_links();
      std::unique_ptr<io::Port> port =
          io::create_vhost_user_port(sockets_.get_path(vm.name()), vm.mac(), make_peer_filter(key));
      sockets_.add_socket(key, {vm.name(), network_name, vm.id()});
      checkpoints_.resume_session(vm, network_name, *port);
      return apply_offer(std::move(port));
    }
    case schema::PORT_TYPE_TAP:
      return tap_devices_.open_port(get_tap_owner(vm, network_name),
                                    find_recorded_worker(vm).has_value());
    case schema::PORT_TYPE_ADOPTED:
      return attach_bridge(vm, relays_.open_relay(vm, network_name));
    default:
      throw std::runtime_error(fmt::format("unknown port type {}", int{vm.port_type()}));
  }
}

void PortTable::import_port(const schema::Vm& vm, const TableSet& tables,
                            io::ExportedDevice exported, uint32_t worker_index) {
  const datapath::VmKey key = {vm.vni(), vm.mac()};
  const std::string network_name = get_network_name(tables, vm);
  if (vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
    sockets_.add_socket(key, {vm.name(), network_name, vm.id()});
  }
  entries_[key] = {
      vm,
      vm.port_type() == schema::PORT_TYPE_VHOST_USER
          ? apply_offer(io::import_vhost_user_port(std::move(exported), make_peer_filter(key)))
          : attach_bridge(vm, io::import_tap_port(std::move(exported))),
      worker_index, network_name};
}

std::optional<int64_t> PortTable::find_recorded_worker(const schema::Vm& vm) const {
  const auto by_name = protocol::decode_number(record_.find_entry(make_port_worker_key(vm.name())));
  return by_name ? by_name
                 : protocol::decode_number(record_.find_entry(
                       make_port_worker_key(datapath::VmKey{vm.vni(), vm.mac()})));
}

uint32_t PortTable::select_worker(const schema::Vm& vm) const {
  const auto recorded = find_recorded_worker(vm);
  if (recorded && *recorded >= 0 && *recorded < config_.uplink.worker_count) {
    return *recorded;
  }
  std::vector<size_t> port_counts(config_.uplink.worker_count);
  for (const auto& [key, entry] : entries_) {
    ++port_counts[entry.worker_index];
  }
  return std::ranges::min_element(port_counts) - port_counts.begin();
}

void PortTable::remove_abandoned_devices(const TableSet& tables) {
  std::vector<bridge::TapOwner> owners;
  for (const auto& [identifier, vm] : tables.get_vms()) {
    if (is_local(vm) && vm.port_type() == schema::PORT_TYPE_TAP) {
      owners.push_back(get_tap_owner(vm, get_network_name(tables, vm)));
    }
  }
  fetch_kept_devices();
  tap_devices_.forget_other_devices(owners);
  try {
    bridge::remove_abandoned_devices(config_.uplink.address, owners);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot delete the TAP devices of VMs that have left: {}", error.what());
  }
}

}  // namespace overlay::daemon
