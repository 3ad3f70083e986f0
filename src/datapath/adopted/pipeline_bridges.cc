// Pipeline's part in the frames between the guests of one Linux bridge. See BridgePort.
#include "datapath/pipeline.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {
namespace {

constexpr protocol::Duration kResumeRetryInterval = std::chrono::milliseconds(5);
/// Polls of a busy port in one attempt to find it empty.
constexpr int kMaxResumePollCount = 4;

/// True if a frame from `source` for `destination` reaches only VMs of this host.
bool is_for_local_vms(const Tables& tables, const Vm& source, wire::MacAddress destination) {
  const auto is_local = [](const Vm* vm) { return vm->peer == nullptr; };
  Network& network = *source.network;
  if (wire::is_multicast(destination)) {
    tables.update_members(network);
    return std::ranges::all_of(network.routed_vms, is_local);
  }
  if (const Vm* vm = tables.find_vm({source.key.vni, destination})) {
    return is_local(vm);
  }
  const std::span<Vm* const> receivers = network.extra_addresses.get_receivers(destination);
  return !receivers.empty() && std::ranges::all_of(receivers, is_local);
}

/// True if the guest has come to the host at `address` in an unordered move, and the tables still
/// have it on its old host.
bool has_unrecorded_arrival(const Vm& vm, wire::Ipv4Address address) {
  return vm.placement.get_unordered_host() == address && vm.port->has_bridge() &&
         vm.port->device->bridge->has_arrived();
}

}  // namespace

ValidatedFrame Pipeline::remove_annotation(const Vm& source, wire::Bytes bytes, size_t index) {
  auto& [annotation, frame] = annotated_frames_[index];
  annotation = wire::load_mac(&bytes[6]);
  frame.assign(bytes.begin(), bytes.end());
  wire::store_mac(&frame[6], source.port->device->bridge->get_source(frame));
  return ValidatedFrame::from_bytes(frame);
}

void Pipeline::forward_annotated_frame(Vm& source, size_t index) {
  const Annotation annotation = annotated_frames_[index].first;
  BridgePort& bridge = *source.port->device->bridge;
  const ValidatedFrame& frame = valid_frames_[index];
  if (const uint32_t mtu = bridge.get_exceeded_mtu(annotation)) {
    if (is_for_local_vms(tables, source, frame.destination)) {
      return;
    }
    ++context.counters[kTooBig];
    const wire::Bytes quoted =
        frame.bytes.first(std::min(frame.bytes.size(), wire::kMaxTooBigReplySize));
    context.too_big_signals.push_back(
        {.vni = source.key.vni,
         .headers = {quoted.begin(), quoted.end()},
         .frame_size = static_cast<uint32_t>(frame.bytes.size()),
         .max_frame_size = static_cast<uint32_t>(mtu + wire::kEthernetHeaderSize),
         .sender = source.key.mac});
    return;
  }
  const std::optional<wire::MacAddress> mac = bridge.read_annotation(annotation);
  // The destination's port loses its identity after a move, while frames for it are in the relay.
  const wire::MacAddress vm_mac = mac && *mac != 0 ? *mac : frame.destination;
  if (!mac && wire::is_multicast(frame.destination)) {
    annotation_ = annotation;
    forward_broadcast(source, frame);
    annotation_ = 0;
  } else if (Vm* destination = tables.find_vm({source.key.vni, vm_mac})) {
    const ExtraAddresses& addresses = source.network->extra_addresses;
    // This is the only relayed copy of a frame that the bridge may have flooded.
    const bool is_shared = addresses.is_shared_by(*destination, frame.destination);
    if (is_shared) {
      forward_to_extra_address(source, frame);
    }
    if (!is_shared ||
        std::ranges::count(addresses.get_receivers(frame.destination), destination) == 0) {
      if (has_unrecorded_arrival(*destination, context.config.address)) {
        deliver_locally(source, *destination, frame);
      } else {
        forward_to_vm(source, *destination, frame);
      }
    }
    schedule_resume(bridge);
  } else if (!wire::is_multicast(frame.destination)) {
    forward_to_extra_address(source, frame);
  } else {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::offer_route(Vm& source, const Vm& destination, const ValidatedFrame& frame) {
  if (frame.source == source.key.mac && frame.destination == destination.key.mac &&
      !control.get_sender_limits().has_limit(destination.host, source.key)) {
    kernel_sender.on_frame_sent(source, destination);
  }
}

bool Pipeline::has_bridge_copy(const Vm& source, const Vm& destination) const {
  return annotation_ != 0 &&
         source.port->device->bridge->has_copy(annotation_, destination.key.mac);
}

void Pipeline::schedule_resume(BridgePort& bridge) {
  moves.schedule_update(
      std::max(bridge.get_resume_time(context.now), context.now + kResumeRetryInterval));
}

void Pipeline::resume_bridging() {
  for (const auto& [key, port] : ports.get_all()) {
    if (!port->is_polled || port->vm == nullptr || port->device == nullptr ||
        !port->device->bridge) {
      continue;
    }
    BridgePort& bridge = *port->device->bridge;
    const auto is_drained = [this, &source = *port->vm](wire::MacAddress mac) {
      const Vm* destination = tables.find_vm({source.key.vni, mac});
      return destination != nullptr && destination->host == context.config.address &&
             source.host == context.config.address && moves.is_route_open(source, mac) &&
             destination->port->queue->empty();
    };
    if (bridge.get_resume_time(context.now) <= context.now) {
      for (int count = 0; count < kMaxResumePollCount; ++count) {
        if (poll_port(*port) == 0) {
          ports.flush();
          bridge.resume_bridging(is_drained);
          break;
        }
      }
    }
    schedule_resume(bridge);
  }
}

}  // namespace overlay::datapath
