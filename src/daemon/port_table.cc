#include "daemon/port_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "bridge/device_identity.h"
#include "daemon/record_entries.h"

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

}  // namespace

bool PortTable::is_local(const schema::Vm& vm) const {
  const wire::Ipv4Address address = config_.uplink.address;
  return vm.host_address() == address || vm.next_host_address() == address ||
         vm.previous_host_address() == address;
}

std::string PortTable::check_ports() {
  std::string error;
  for (auto& [key, entry] : entries_) {
    const io::DeviceHealth health = entry.port->check_health();
    entry.needs_reopen = health.needs_reopen;
    may_lack_ports_ |= health.needs_reopen;
    if (health.needs_reopen) {
      spdlog::info("opening the port of VM '{}' again: {}", entry.vm.name(), health.error);
    } else if (!health.error.empty()) {
      error = fmt::format("the port of VM '{}' is down: {}", entry.vm.name(), health.error);
    }
  }
  return error;
}

std::vector<datapath::VmKey> PortTable::find_obsolete_ports(const TableSet& tables) const {
  std::vector<datapath::VmKey> obsolete_ports;
  for (const auto& [key, entry] : entries_) {
    const auto current = tables.get_vms().find({key.vni, key.mac});
    if (entry.needs_reopen || current == tables.get_vms().end() || !is_local(current->second) ||
        !has_same_device(entry.vm, current->second)) {
      obsolete_ports.push_back(key);
    }
  }
  return obsolete_ports;
}

void PortTable::remove_port(datapath::VmKey vm) {
  const auto node = entries_.extract(vm);
  if (!node.mapped().needs_reopen) {
    record_.erase_entry(make_port_worker_key(node.mapped().vm.name()));
  }
  try {
    node.mapped().port->remove_endpoint();
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot remove the port of VM '{}': {}", node.mapped().vm.name(), error.what());
  }
}

std::vector<datapath::VmKey> PortTable::create_missing_ports(const TableSet& tables) {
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
      entries_.emplace(key, Entry{vm, create_port(vm), worker_index});
      std::ignore =
          record_.put_entry(make_port_worker_key(vm.name()), protocol::encode_number(worker_index));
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
  may_lack_ports_ = !error.empty();
  return created_ports;
}

std::filesystem::path PortTable::get_socket_path(const schema::Vm& vm) const {
  return config_.runtime_directory / "ports" / (vm.name() + ".sock");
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

std::unique_ptr<io::Port> PortTable::create_port(const schema::Vm& vm) {
  // Two ports on one device would hand one tenant's frames to another.
  for (const auto& [key, entry] : entries_) {
    if (has_same_device(entry.vm, vm)) {
      throw std::runtime_error(fmt::format("VM '{}' uses the same device", entry.vm.name()));
    }
  }
  switch (vm.port_type()) {
    case schema::PORT_TYPE_VHOST_USER:
      if (vm.name().find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
        throw std::runtime_error("its name is not a file name");
      }
      return io::create_vhost_user_port(get_socket_path(vm), vm.mac());
    case schema::PORT_TYPE_TAP: {
      // A device of another VM is not even opened. A new one can be marked only afterwards.
      bridge::claim_tap_device(vm);
      std::unique_ptr<io::Port> port = io::create_tap_port(vm.interface());
      bridge::claim_tap_device(vm);
      return port;
    }
    case schema::PORT_TYPE_ADOPTED:
      return attach_bridge(vm, io::create_tap_port(bridge::resolve_relay_name(vm)));
    default:
      throw std::runtime_error(fmt::format("unknown port type {}", int{vm.port_type()}));
  }
}

void PortTable::import_port(const schema::Vm& vm, io::ExportedDevice exported,
                            uint32_t worker_index) {
  // Release 0.2.0 left its devices without an identity.
  try {
    if (vm.port_type() == schema::PORT_TYPE_ADOPTED) {
      bridge::resolve_relay_name(vm);
    } else if (vm.port_type() == schema::PORT_TYPE_TAP) {
      bridge::claim_tap_device(vm);
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot mark the device of VM '{}': {}", vm.name(), error.what());
  }
  entries_[{vm.vni(), vm.mac()}] = {
      vm,
      vm.port_type() == schema::PORT_TYPE_VHOST_USER
          ? io::import_vhost_user_port(std::move(exported))
          : attach_bridge(vm, io::import_tap_port(std::move(exported))),
      worker_index};
}

uint32_t PortTable::select_worker(const schema::Vm& vm) const {
  const auto recorded =
      protocol::decode_number(record_.find_entry(make_port_worker_key(vm.name())));
  if (recorded && *recorded >= 0 && *recorded < config_.uplink.worker_count) {
    return *recorded;
  }
  std::vector<size_t> port_counts(config_.uplink.worker_count);
  for (const auto& [key, entry] : entries_) {
    ++port_counts[entry.worker_index];
  }
  return std::ranges::min_element(port_counts) - port_counts.begin();
}

void PortTable::remove_stale_sockets() const {
  std::set<std::filesystem::path> current_paths;
  for (const auto& [key, entry] : entries_) {
    current_paths.insert(get_socket_path(entry.vm));
  }
  for (const auto& file :
       std::filesystem::directory_iterator(config_.runtime_directory / "ports")) {
    if (file.is_socket() && !current_paths.contains(file.path())) {
      std::filesystem::remove(file.path());
    }
  }
}

}  // namespace overlay::daemon
