#include "daemon/handover/kept_queues.h"

#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "bridge/device_identity.h"
#include "bridge/socket_redirect.h"
#include "daemon/data_plane.h"
#include "io/export.h"
#include "protocol/membership/vm_identity.h"

namespace overlay::daemon {
namespace {

std::string get_uplink_name(uint32_t worker_index) {
  return fmt::format("{}uplink-{}", kSocketPrefix, worker_index);
}

std::string get_redirect_name() { return fmt::format("{}redirect", kSocketPrefix); }

std::string get_relay_key(datapath::VmKey vm) {
  return fmt::format("{}{}-{:012x}", kRelayPrefix, vm.vni, vm.mac);
}

/// Differs for a later VM with the same address, which must not send its predecessor's frames.
std::string describe_owner(const schema::Vm& vm, const std::string& network_name) {
  return fmt::format("{} {}", protocol::get_vm_id(vm), network_name);
}

/// Returns nothing after a hand-back, because the kernel has delivered later frames since.
NamedDevices fetch_queues(DescriptorStoreClient& keeper, std::string_view request) {
  NamedDevices devices = keeper.fetch_devices(request);
  try {
    if (const auto steering = devices.empty() ? std::nullopt : bridge::Steering::find_classifier();
        steering && steering->get_owner() == bridge::kOwnerDaemon) {
      return devices;
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("discarding the frames that were queued during the restart: {}", error.what());
  }
  return {};
}

/// The lanes' sockets have no frames, and a crash can leave them with temporary options.
io::ExportedDevice export_receive_sockets(const io::Uplink& uplink) {
  io::ExportReader reader(uplink.export_device(), io::state::Device::kUdpUplink);
  io::ExportWriter writer;
  io::state::UdpUplink& state = *writer.get_state().mutable_udp_uplink();
  state = reader.get_state().udp_uplink();
  state.clear_lane_error_receivers();
  state.clear_lane_senders();
  for (uint32_t& reference : *state.mutable_receive_sockets()) {
    reference = writer.add_descriptor(reader.take_optional_descriptor(reference));
  }
  return writer.finish_export();
}

}  // namespace

void KeptSockets::fetch_sockets(const io::UplinkConfig& config) {
  if (std::exchange(has_fetched_, true)) {
    return;
  }
  NamedDevices devices = fetch_queues(keeper_, kFetchSocketsRequest);
  std::vector<io::ExportedDevice> exported;
  while (auto entry = devices.extract(get_uplink_name(exported.size()))) {
    exported.push_back(std::move(entry.mapped()));
  }
  if (exported.empty()) {
    return;
  }
  try {
    uplinks_ = io::import_uplinks(config, std::move(exported));
    previous_redirect_ = std::move(devices[get_redirect_name()]);
  } catch (const std::runtime_error& error) {
    spdlog::info("the sockets of the previous process do not fit this configuration: {}",
                 error.what());
  }
}

void KeptSockets::close_sockets() {
  uplinks_.clear();
  previous_redirect_ = {};
}

std::vector<std::unique_ptr<io::Uplink>> KeptSockets::open_uplinks(const io::UplinkConfig& config) {
  return has_uplinks() ? std::exchange(uplinks_, {}) : io::create_uplinks(config);
}

void KeptSockets::store_sockets(DataPlane& data_plane, const bridge::SocketRedirect* redirect) {
  for (uint32_t index = 0; index < data_plane.get_workers().size(); ++index) {
    if (const std::string name = get_uplink_name(index); !keeper_.has_device(name)) {
      io::ExportedDevice sockets;
      data_plane.run_on_worker(
          index, [&](Worker& worker) { sockets = export_receive_sockets(worker.get_uplink()); });
      keeper_.store_device(name, std::move(sockets));
    }
  }
  const std::string name = get_redirect_name();
  if (redirect != nullptr && (redirect_id_ != redirect->get_id() || !keeper_.has_device(name))) {
    redirect_id_ = redirect->get_id();
    keeper_.store_device(name, {.descriptors = redirect->duplicate_descriptors()});
  }
  previous_redirect_ = {};
}

void KeptSockets::remove_sockets() {
  close_sockets();
  std::vector<std::string> names = {get_redirect_name()};
  for (uint32_t index = 0; index < wire::kMaxWorkerCount; ++index) {
    names.push_back(get_uplink_name(index));
  }
  for (const std::string& name : names) {
    if (keeper_.has_device(name)) {
      keeper_.remove_device(name);
    }
  }
}

void KeptRelays::fetch_relays() {
  if (!std::exchange(has_fetched_, true)) {
    fetched_relays_ = fetch_queues(keeper_, kFetchRelaysRequest);
  }
}

std::unique_ptr<io::Port> KeptRelays::open_relay(const schema::Vm& vm,
                                                 const std::string& network_name) {
  const std::string name = bridge::get_relay_name(vm.vni(), vm.mac());
  const std::string key = get_relay_key({vm.vni(), vm.mac()});
  const bool has_device = ::if_nametoindex(name.c_str()) != 0;
  io::tap::OpenDevice device;
  if (auto kept = fetched_relays_.extract(key)) {
    if (has_device && kept.mapped().state == describe_owner(vm, network_name)) {
      device = {std::move(kept.mapped().descriptors.at(0)), /*is_created=*/true};
    }
  } else if (has_device) {
    // The keeper may not have handled an earlier remove_relay() yet.
    keeper_.close_device(key);
  }
  std::unique_ptr<io::Port> port =
      io::create_tap_port(name, device.descriptor ? std::move(device) : io::tap::open_relay(name));
  store_relay(vm, network_name, *port);
  return port;
}

void KeptRelays::store_relay(const schema::Vm& vm, const std::string& network_name,
                             const io::Port& port) {
  const std::string key = get_relay_key({vm.vni(), vm.mac()});
  const std::string owner = describe_owner(vm, network_name);
  if (std::exchange(owners_[key], owner) != owner || !keeper_.has_device(key)) {
    keeper_.store_device(key, {owner, port.export_device().descriptors});
  }
}

void KeptRelays::remove_relay(datapath::VmKey vm) {
  const std::string key = get_relay_key(vm);
  owners_.erase(key);
  keeper_.remove_device(key);
}

}  // namespace overlay::daemon
