#include "daemon/tap_devices.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <future>

#include "common/system_error.h"
#include "daemon/record_entries.h"
#include "io/factory.h"

namespace overlay::daemon {
namespace {

std::string get_descriptor_name(const bridge::TapOwner& owner) {
  return fmt::format("tap-{}-{:012x}", owner.vni, owner.mac);
}

std::string get_local_descriptor_name(const bridge::TapOwner& owner) {
  return std::string(kLocalDevicePrefix) + get_descriptor_name(owner);
}

protocol::RecordKey make_namespace_key(const bridge::TapOwner& owner) {
  return make_name_key(
      protocol::RecordKind::kDeviceNamespace,
      fmt::format("{} {} {}", get_descriptor_name(owner), owner.network_name, owner.interface));
}

[[noreturn]] void throw_unreachable_device(const bridge::MarkedDevice& device,
                                           std::string_view cause) {
  throw std::runtime_error(fmt::format(
      "its device {} is in the network namespace with ID {} ({}); move it to that of overlayd, "
      "and back once the port is open",
      device.link.name, device.namespace_id.value_or(-1), cause));
}

/// -1 if the device is in this namespace or has been deleted.
int get_namespace_id(int device) {
  const common::FileDescriptor network(::ioctl(device, TUNGETDEVNETNS));
  // A device that has moved on from its first guest namespace can be in one without an ID.
  return io::tap::is_in_other_namespace(device)
             ? bridge::Netlink().assign_namespace_id(network.get())
             : -1;
}

/// A namespace is reachable through its `ip netns` name or through one of its processes.
common::FileDescriptor open_namespace(int namespace_id) {
  bridge::Netlink netlink;
  std::error_code error;
  for (const auto& [directory, suffix] : {std::pair("/run/netns", ""), {"/proc", "/ns/net"}}) {
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      common::FileDescriptor file(
          ::open((entry.path().string() + suffix).c_str(), O_RDONLY | O_CLOEXEC));
      if (file && netlink.find_namespace_id(file.get()) == namespace_id) {
        return file;
      }
    }
  }
  throw std::runtime_error("no file of that namespace can be opened");
}

io::tap::OpenDevice open_in_namespace(int namespace_id, const std::string& interface) {
  const common::FileDescriptor file = open_namespace(namespace_id);
  return std::async(std::launch::async,
                    [&] {
                      common::check_system_call(::setns(file.get(), CLONE_NEWNET), "setns");
                      return io::tap::open_device(interface);
                    })
      .get();
}

}  // namespace

TapDevices::TapDevices(protocol::RuntimeRecord& record, DescriptorStoreClient& keeper)
    : record_(record),
      keeper_(keeper),
      has_recorded_ports_(!record.list_entries(protocol::RecordKind::kPortWorker).empty()) {
  char** names = nullptr;
  const int count = ::sd_listen_fds_with_names(1, &names);
  for (int index = 0; index < count; ++index) {
    inherited_descriptors_[names[index]].reset(SD_LISTEN_FDS_START + index);
    std::free(names[index]);
  }
  std::free(static_cast<void*>(names));
}

std::optional<int64_t> TapDevices::find_trusted_namespace(const bridge::TapOwner& owner) {
  const auto inherited = inherited_descriptors_.find(get_descriptor_name(owner));
  return inherited == inherited_descriptors_.end()
             ? protocol::decode_number(record_.find_entry(make_namespace_key(owner)))
             : get_namespace_id(inherited->second.get());
}

void TapDevices::fetch_descriptors() {
  if (std::exchange(has_fetched_descriptors_, true)) {
    return;
  }
  for (auto& [name, device] : keeper_.fetch_devices(kFetchDevicesRequest)) {
    common::FileDescriptor& descriptor = device.descriptors.at(0);
    if (!name.starts_with(kLocalDevicePrefix)) {
      inherited_descriptors_.try_emplace(name, std::move(descriptor));
    } else if (ifreq request = {}; ::ioctl(descriptor.get(), TUNGETIFF, &request) == 0 &&
                                   !io::tap::is_in_other_namespace(descriptor.get())) {
      local_descriptors_[request.ifr_name] = std::move(descriptor);
    }
  }
}

std::unique_ptr<io::Port> TapDevices::open_local_port(const bridge::TapOwner& owner,
                                                      const std::string& name) {
  auto kept = local_descriptors_.extract(name);
  return io::create_tap_port(
      owner.interface,
      kept ? io::tap::OpenDevice{std::move(kept.mapped()), io::tap::is_own_interface(name)}
           : io::tap::open_device(name));
}

void TapDevices::store_descriptor(const std::string& name, int descriptor) {
  if (!keeper_.has_device(name)) {
    io::ExportedDevice device;
    device.descriptors.push_back(common::duplicate_descriptor(descriptor));
    keeper_.store_device(name, std::move(device));
  }
}

void TapDevices::store_inherited_descriptors() {
  for (const auto& [name, descriptor] : inherited_descriptors_) {
    store_descriptor(name, descriptor.get());
  }
}

void TapDevices::store_local_descriptor(const bridge::TapOwner& owner, const io::Port& port) {
  store_descriptor(get_local_descriptor_name(owner), port.export_device().descriptors.at(0).get());
}

const bridge::MarkedDevice* TapDevices::find_device(const bridge::TapOwner& owner, bool had_port) {
  if (::if_nametoindex(owner.interface.c_str()) != 0) {
    return nullptr;
  }
  const auto namespace_id = find_trusted_namespace(owner);
  if (!is_starting_ && namespace_id.value_or(-1) < 0) {
    return nullptr;
  }
  if (!marked_devices_) {
    marked_devices_ = bridge::list_marked_devices();
  }
  const bridge::MarkedDevice* unrecorded_device = nullptr;
  for (const bridge::MarkedDevice& device : *marked_devices_) {
    if (!bridge::is_device_of(device, owner)) {
      continue;
    }
    if (!device.namespace_id || device.namespace_id == namespace_id) {
      return &device;
    }
    // One that is open may be that of another host on this machine.
    unrecorded_device = device.link.has_carrier ? unrecorded_device : &device;
  }
  if (unrecorded_device != nullptr && (had_port || !has_recorded_ports_) && !namespace_id) {
    throw_unreachable_device(*unrecorded_device, "the previous process did not record that");
  }
  return nullptr;
}

std::unique_ptr<io::Port> TapDevices::open_port(const bridge::TapOwner& owner, bool had_port) {
  const bridge::MarkedDevice* device = find_device(owner, had_port);
  if (device == nullptr) {
    forget_moved_device(owner);
    // A device of another VM is not even opened. A new one can be marked only afterwards.
    bridge::claim_tap_device(owner);
    std::unique_ptr<io::Port> port = open_local_port(owner, owner.interface);
    bridge::claim_tap_device(owner);
    store_local_descriptor(owner, *port);
    return port;
  }
  if (auto inherited = inherited_descriptors_.extract(get_descriptor_name(owner))) {
    return io::create_tap_port(owner.interface, {std::move(inherited.mapped()),
                                                 io::tap::is_own_alias(device->link.alias)});
  }
  const std::string& name = device->link.name;
  if (!device->namespace_id) {
    return open_local_port(owner, name);
  }
  try {
    return io::create_tap_port(owner.interface, open_in_namespace(*device->namespace_id, name));
  } catch (const std::runtime_error& error) {
    throw_unreachable_device(*device, error.what());
  }
}

void TapDevices::finish_round(bool has_failed) {
  marked_devices_.reset();
  local_descriptors_.clear();
  is_starting_ &= has_failed;
  // A keeper that has not answered gets another request.
  has_fetched_descriptors_ &= !has_failed;
  std::erase_if(inherited_descriptors_, [this](const auto& entry) {
    const bool is_obsolete = !io::tap::is_in_other_namespace(entry.second.get());
    if (is_obsolete) {
      release_descriptor(entry.first);
    }
    return is_obsolete;
  });
}

void TapDevices::release_descriptor(const std::string& name) {
  ::sd_notifyf(0, "FDSTOREREMOVE=1\nFDNAME=%s", name.c_str());
  keeper_.remove_device(name);
}

void TapDevices::follow_device(const bridge::TapOwner& owner, const io::Port& port) {
  if (::if_nametoindex(owner.interface.c_str()) != 0) {
    forget_moved_device(owner);
    return store_local_descriptor(owner, port);
  }
  const io::ExportedDevice exported = port.export_device();
  const int descriptor = exported.descriptors.at(0).get();
  const int namespace_id = get_namespace_id(descriptor);
  record_.put_entry(make_namespace_key(owner), protocol::encode_number(namespace_id));
  if (namespace_id < 0) {
    forget_descriptor(get_descriptor_name(owner));
    return store_local_descriptor(owner, port);
  }
  const std::string name = get_descriptor_name(owner);
  if (stored_names_.insert(name).second) {
    keeper_.remove_device(get_local_descriptor_name(owner));
    // After a handover systemd has it already, and ignores the duplicate.
    const std::string message = "FDSTORE=1\nFDPOLL=0\nFDNAME=" + name;
    ::sd_pid_notify_with_fds(0, 0, message.c_str(), &descriptor, 1);
  }
  store_descriptor(name, descriptor);
}

void TapDevices::forget_device(const bridge::TapOwner& owner) {
  forget_moved_device(owner);
  // Another VM may get the interface name at once.
  keeper_.close_device(get_local_descriptor_name(owner));
}

void TapDevices::forget_moved_device(const bridge::TapOwner& owner) {
  record_.erase_entry(make_namespace_key(owner));
  forget_descriptor(get_descriptor_name(owner));
}

void TapDevices::forget_other_devices(const std::vector<bridge::TapOwner>& owners) {
  std::set<protocol::RecordKey> keys;
  std::set<std::string> names;
  for (const bridge::TapOwner& owner : owners) {
    keys.insert(make_namespace_key(owner));
    names.insert(get_descriptor_name(owner));
  }
  for (const auto& [key, value] : record_.list_entries(protocol::RecordKind::kDeviceNamespace)) {
    if (!keys.contains(key)) {
      record_.erase_entry(key);
    }
  }
  // An open device has a carrier, and would not be deleted as abandoned.
  std::erase_if(local_descriptors_, [&](const auto& entry) {
    try {
      const bridge::MarkedDevice device = {std::nullopt, bridge::Netlink().get_link(entry.first)};
      return std::ranges::none_of(owners, [&](const bridge::TapOwner& owner) {
        return bridge::is_device_of(device, owner);
      });
    } catch (const std::runtime_error&) {
      return true;  // It has been deleted.
    }
  });
  std::erase_if(inherited_descriptors_, [&](const auto& entry) {
    const bool is_abandoned = !names.contains(entry.first);
    if (is_abandoned) {
      release_descriptor(entry.first);
    }
    return is_abandoned;
  });
}

void TapDevices::forget_descriptor(const std::string& name) {
  if (inherited_descriptors_.erase(name) + stored_names_.erase(name) != 0) {
    release_descriptor(name);
  }
}

}  // namespace overlay::daemon
