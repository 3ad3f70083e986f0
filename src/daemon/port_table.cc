#include "daemon/port_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "common/file.h"
#include "common/relay_name.h"

namespace overlay::daemon {
namespace {

constexpr const char* kWorkerFileName = "port-workers.json";

bool has_same_device(const schema::Vm& left, const schema::Vm& right) {
  return left.port_type() == right.port_type() &&
         (left.port_type() == schema::PORT_TYPE_VHOST_USER ? left.name() == right.name()
                                                           : left.interface() == right.interface());
}

}  // namespace

PortTable::PortTable(const Config& config) : config_(config) {
  const std::filesystem::path path = config.runtime_directory / kWorkerFileName;
  if (!std::filesystem::exists(path)) {
    return;
  }
  try {
    nlohmann::json::parse(common::read_file(path)).at("workers_v1").get_to(recorded_workers_);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
  }
}

bool PortTable::is_local(const schema::Vm& vm) const {
  const wire::Ipv4Address address = config_.uplink.address;
  return vm.host_address() == address || vm.next_host_address() == address ||
         vm.previous_host_address() == address;
}

std::vector<datapath::VmKey> PortTable::find_obsolete_ports(const TableSet& tables) const {
  std::vector<datapath::VmKey> obsolete_ports;
  for (const auto& [key, entry] : entries_) {
    const auto current = tables.get_vms().find({key.vni, key.mac});
    if (current == tables.get_vms().end() || !is_local(current->second) ||
        !has_same_device(entry.vm, current->second)) {
      obsolete_ports.push_back(key);
    }
  }
  return obsolete_ports;
}

void PortTable::remove_port(datapath::VmKey vm) {
  const auto node = entries_.extract(vm);
  try {
    node.mapped().port->remove_endpoint();
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot remove the port of VM '{}': {}", node.mapped().vm.name(), error.what());
  }
}

std::vector<datapath::VmKey> PortTable::create_missing_ports(const TableSet& tables) {
  std::vector<datapath::VmKey> created_ports;
  std::string error;
  for (const auto& [identifier, vm] : tables.get_vms()) {
    const datapath::VmKey key = {vm.vni(), vm.mac()};
    if (!is_local(vm) || entries_.contains(key)) {
      continue;
    }
    try {
      entries_.emplace(key, Entry{vm, create_port(vm), select_worker(vm)});
      created_ports.push_back(key);
    } catch (const std::runtime_error& cause) {
      error = fmt::format("cannot create the port of VM '{}': {}", vm.name(), cause.what());
    }
  }
  if (!error.empty() && error != error_) {
    spdlog::error("{}", error);
  }
  error_ = error;
  may_lack_ports_ = !error.empty();
  if (!created_ports.empty() && config_.uplink.worker_count > 1) {
    record_workers();
  }
  return created_ports;
}

std::filesystem::path PortTable::get_socket_path(const schema::Vm& vm) const {
  return config_.runtime_directory / "ports" / (vm.name() + ".sock");
}

std::unique_ptr<io::Port> PortTable::create_port(const schema::Vm& vm) const {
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
    case schema::PORT_TYPE_TAP:
      return io::create_tap_port(vm.interface());
    case schema::PORT_TYPE_ADOPTED:
      return io::create_tap_port(common::get_relay_name(vm.interface()));
    default:
      throw std::runtime_error(fmt::format("unknown port type {}", int{vm.port_type()}));
  }
}

void PortTable::import_port(const schema::Vm& vm, io::ExportedDevice exported,
                            uint32_t worker_index) {
  entries_[{vm.vni(), vm.mac()}] = {vm,
                                    vm.port_type() == schema::PORT_TYPE_VHOST_USER
                                        ? io::import_vhost_user_port(std::move(exported))
                                        : io::import_tap_port(std::move(exported)),
                                    worker_index};
}

uint32_t PortTable::select_worker(const schema::Vm& vm) const {
  const auto recorded = recorded_workers_.find(vm.name());
  if (recorded != recorded_workers_.end() && recorded->second < config_.uplink.worker_count) {
    return recorded->second;
  }
  std::vector<size_t> port_counts(config_.uplink.worker_count);
  for (const auto& [key, entry] : entries_) {
    ++port_counts[entry.worker_index];
  }
  return std::ranges::min_element(port_counts) - port_counts.begin();
}

void PortTable::record_workers() {
  recorded_workers_.clear();
  for (const auto& [key, entry] : entries_) {
    recorded_workers_[entry.vm.name()] = entry.worker_index;
  }
  try {
    common::write_file_atomically(config_.runtime_directory / kWorkerFileName,
                                  nlohmann::json{{"workers_v1", recorded_workers_}}.dump(), 0644,
                                  common::Durability::kPageCache);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot record the ports' workers: {}", error.what());
  }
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
