#include "daemon/port_sockets.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "daemon/record_entries.h"
#include "daemon/released_names.h"
#include "daemon/state.pb.h"
#include "protocol/membership/vm_identity.h"

namespace overlay::daemon {
namespace {

using protocol::RecordKind;

SocketGuest parse_guest(const std::string& value) {
  SocketGuest guest;
  guest.ParseFromString(value);
  return guest;
}

uint64_t get_owner_id(datapath::VmKey vm, const PortSockets::Owner& owner) {
  return owner.vm_id != 0 ? owner.vm_id : protocol::make_vm_id(0, vm.mac);
}

/// Where either lacks an ID, the address identifies the VM.
bool is_guest_of(const SocketGuest& guest, datapath::VmKey vm, const PortSockets::Owner& owner) {
  return guest.vni() == vm.vni && guest.network_name() == owner.network_name &&
         !guest.is_vm_removed() &&
         (guest.vm_id() != 0 && owner.vm_id != 0 ? guest.vm_id() == owner.vm_id
                                                 : guest.mac() == vm.mac);
}

/// True if the name that `guest` has used leads it to `owner`, the VM that has its address.
bool can_follow_vm(const protocol::RecordKey& key, const SocketGuest& guest,
                   const PortSockets::Owner& owner) {
  return !GuestProcesses::is_foreign(key.third) &&
         is_guest_of(guest, {guest.vni(), guest.mac()}, owner);
}

/// A failure leaves one VM without its socket, and must not stop the others.
void log_failure(const std::filesystem::path& path, const std::error_code& error) {
  if (error) {
    spdlog::error("cannot update {}: {}", path.string(), error.message());
  }
}

}  // namespace

std::filesystem::path PortSockets::get_path(const std::string& vm_name) const {
  if (vm_name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    throw std::runtime_error("its name is not a file name");
  }
  return directory_ / (vm_name + ".sock");
}

void PortSockets::remove_links() {
  if (!std::exchange(may_have_links_, false)) {
    return;
  }
  is_directory_current_ = false;
  // A starting process gets here before any socket listens.
  guest_files_.synchronize_files(record_);
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    if (file.is_symlink(error)) {
      std::filesystem::remove(file.path(), error);
    }
  }
}

void PortSockets::add_socket(datapath::VmKey vm, Owner owner) {
  const std::scoped_lock lock(mutex_);
  owners_[vm] = std::move(owner);
  is_directory_current_ = false;
}

void PortSockets::remove_socket(datapath::VmKey vm) {
  const std::scoped_lock lock(mutex_);
  const Owner owner = owners_.extract(vm).mapped();
  ::unlink(get_path(owner.vm_name).c_str());
  release_name(record_, {owner.vm_name, owner.network_name});
  std::erase_if(refusals_, [&](const auto& refusal) { return refusal.second.first == vm; });
  is_directory_current_ = false;
}

void PortSockets::rename_sockets(const std::map<datapath::VmKey, std::string>& new_names) {
  const auto get_temporary_path = [this](datapath::VmKey vm) {
    return directory_ / fmt::format(".{}-{:012x}", vm.vni, vm.mac);
  };
  if (!new_names.empty()) {
    remove_links();
  }
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  for (const auto& [vm, name] : new_names) {
    std::filesystem::rename(get_path(owners_.at(vm).vm_name), get_temporary_path(vm), error);
  }
  for (const auto& [vm, name] : new_names) {
    std::filesystem::rename(get_temporary_path(vm), get_path(name), error);
    log_failure(get_path(name), error);
    Owner& owner = owners_.at(vm);
    release_name(record_, {std::exchange(owner.vm_name, name), owner.network_name});
    is_directory_current_ = false;
  }
}

void PortSockets::set_vm_id(datapath::VmKey vm, uint64_t vm_id) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(owners_.at(vm).vm_id, vm_id) != vm_id) {
    is_directory_current_ = false;
  }
}

void PortSockets::update_guest_ids() {
  for (const auto& [key, value] : record_.list_entries(RecordKind::kSocketGuest)) {
    SocketGuest guest = parse_guest(value);
    const auto owner = owners_.find({guest.vni(), guest.mac()});
    if (owner == owners_.end() || guest.network_name() != owner->second.network_name) {
      continue;
    }
    // A VM that is added again with its name and address keeps its guest.
    const uint64_t vm_id = get_owner_id(owner->first, owner->second);
    if (guest.vm_id() != vm_id && (is_guest_of(guest, owner->first, owner->second) ||
                                   guest.vm_name() == owner->second.vm_name)) {
      guest.set_vm_id(vm_id);
      guest.clear_is_vm_removed();
      record_.put_entry(key, guest.SerializeAsString());
    }
  }
}

bool PortSockets::has_reached_vm(datapath::VmKey vm, uint64_t process_id) const {
  return std::ranges::any_of(
      record_.list_entries(RecordKind::kSocketGuest), [&](const auto& entry) {
        const SocketGuest guest =
            entry.first.third == process_id ? parse_guest(entry.second) : SocketGuest();
        return guest.vni() == vm.vni && guest.mac() == vm.mac &&
               guest.network_name() == owners_.at(vm).network_name;
      });
}

bool PortSockets::is_reserved_for_other_process(datapath::VmKey vm, uint64_t process_id) const {
  bool has_earlier_name = false;
  for (const auto& [key, value] : record_.list_entries(RecordKind::kSocketGuest)) {
    if (const SocketGuest guest = parse_guest(value);
        guest.vni() == vm.vni && guest.mac() == vm.mac) {
      if (key.third == process_id) {
        return false;
      }
      has_earlier_name |=
          can_follow_vm(key, guest, owners_.at(vm)) && guest.vm_name() != owners_.at(vm).vm_name;
    }
  }
  return has_earlier_name;
}

bool PortSockets::admit_process(datapath::VmKey vm, int connection, int memory_file) {
  const uint64_t process_id = processes_.identify_peer(connection);
  const std::scoped_lock lock(mutex_);
  return memory_file >= 0 ? admit_memory(vm, process_id, memory_file)
                          : process_id == 0 || admit_connection(vm, process_id);
}

bool PortSockets::admit_connection(datapath::VmKey vm, uint64_t process_id) {
  const Owner& owner = owners_.at(vm);
  const protocol::RecordKey key =
      make_name_key(RecordKind::kSocketGuest, owner.vm_name, process_id);
  if (const auto value = record_.find_entry(key)) {
    const SocketGuest earlier = parse_guest(*value);
    if (earlier.vni() != vm.vni || earlier.network_name() != owner.network_name ||
        (earlier.mac() != vm.mac && !is_guest_of(earlier, vm, owner))) {
      refusals_[key] = {vm, fmt::format("the port of VM '{}' refuses {}, which used that "
                                        "name for another VM in network '{}'; restart that guest",
                                        owner.vm_name, GuestProcesses::format_process(process_id),
                                        earlier.network_name())};
      return false;
    }
  } else if (is_reserved_for_other_process(vm, process_id)) {
    refusals_[key] = {vm, fmt::format("the port of VM '{}' refuses {}, because a guest "
                                      "that connected under the VM's previous name still runs",
                                      owner.vm_name, GuestProcesses::format_process(process_id))};
    return false;
  }
  refusals_.erase(key);
  if (find_releases(record_, {owner.vm_name, owner.network_name}).empty() ||
      has_reached_vm(vm, process_id)) {
    record_guest(vm, owner, process_id);
  }
  return true;
}

bool PortSockets::admit_memory(datapath::VmKey vm, uint64_t process_id, int memory_file) {
  const Owner& owner = owners_.at(vm);
  const protocol::RecordKey key =
      make_name_key(RecordKind::kSocketGuest, owner.vm_name, process_id);
  if (has_reached_vm(vm, process_id)) {
    return true;
  }
  for (const SocketGuest& release : find_releases(record_, {owner.vm_name, owner.network_name})) {
    if (is_file_older_than_release(memory_file, release)) {
      refusals_[key] = {vm, fmt::format("the port of VM '{}' refuses a guest whose memory file "
                                        "dates from when that name belonged to network '{}'; "
                                        "restart that guest with a new file",
                                        owner.vm_name, release.network_name())};
      // Its next connection is refused before the first request.
      record_guest({}, {owner.vm_name, release.network_name()}, process_id);
      return false;
    }
  }
  refusals_.erase(key);
  record_guest(vm, owner, process_id);
  return true;
}

void PortSockets::record_guest(datapath::VmKey vm, const Owner& owner, uint64_t process_id) {
  if (process_id == 0) {
    return;
  }
  SocketGuest guest;
  guest.set_vm_name(owner.vm_name);
  guest.set_network_name(owner.network_name);
  guest.set_vni(vm.vni);
  guest.set_mac(vm.mac);
  guest.set_vm_id(get_owner_id(vm, owner));
  record_.put_entry(make_name_key(RecordKind::kSocketGuest, owner.vm_name, process_id),
                    guest.SerializeAsString());
}

std::string PortSockets::check_processes() {
  const std::set<uint64_t> ended_ids = processes_.take_ended_foreign_ids();
  const auto has_ended = [&](uint64_t process_id) {
    return ended_ids.contains(process_id) || GuestProcesses::has_local_process_ended(process_id);
  };
  for (const auto& [key, value] : record_.list_entries(RecordKind::kSocketGuest)) {
    if (has_ended(key.third)) {
      const std::scoped_lock lock(mutex_);
      record_.erase_entry(key);
      is_directory_current_ = false;
    }
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(refusals_, [&](const auto& refusal) { return has_ended(refusal.first.third); });
  return refusals_.empty() ? "" : refusals_.begin()->second.second;
}

void PortSockets::update_directory() {
  guest_files_.synchronize_files(record_);
  if (is_directory_current_) {
    return;
  }
  remove_links();
  is_directory_current_ = true;
  {
    const std::scoped_lock lock(mutex_);
    update_guest_ids();
  }
  std::set<std::filesystem::path> socket_paths;
  std::set<SocketName> current_names;
  for (const auto& [vm, owner] : owners_) {
    socket_paths.insert(get_path(owner.vm_name));
    current_names.emplace(owner.vm_name, owner.network_name);
  }
  update_released_names(record_, current_names);
  std::map<std::filesystem::path, std::filesystem::path> link_targets;
  for (const auto& [key, value] : record_.list_entries(RecordKind::kSocketGuest)) {
    const SocketGuest guest = parse_guest(value);
    const auto owner = owners_.find({guest.vni(), guest.mac()});
    if (owner == owners_.end() || !can_follow_vm(key, guest, owner->second)) {
      continue;
    }
    const std::filesystem::path target = get_path(owner->second.vm_name).filename();
    const auto [link, is_new] = link_targets.emplace(get_path(guest.vm_name()), target);
    // One link cannot lead the guests of two VMs to their own ports.
    if (!is_new && link->second != target) {
      link->second.clear();
    }
  }
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    if (file.is_socket(error) && !socket_paths.contains(file.path())) {
      std::filesystem::remove(file.path(), error);
    }
  }
  for (const auto& [path, target] : link_targets) {
    if (!target.empty() && !socket_paths.contains(path)) {
      std::filesystem::create_symlink(target, path, error);
      log_failure(path, error);
      may_have_links_ = true;
    }
  }
}

}  // namespace overlay::daemon
