// From a port to a peer or another port.
#include <algorithm>

#include "datapath/pipeline_delivery.h"
#include "wire/address_resolution.h"
#include "wire/directed_copy.h"
#include "wire/plain_flow.h"

namespace overlay::datapath {
namespace {

/// In frames.
constexpr size_t kBodyPrefetchDistance = 2;

/// False for a frame that the host's own stack can have sent. A gateway's port accepts any source
/// address, and a device above it sends MLD, IGMP, LLDP and the like as soon as it is up.
bool is_from_guest(const Vm& source, const ValidatedFrame& frame) {
  return frame.source == source.key.mac || !wire::is_multicast(frame.destination) ||
         source.network->extra_addresses.is_listed(frame.source) ||
         wire::is_address_resolution(frame.bytes);
}

/// What a broadcast from `source` costs, in unicast frames. A copy for another host counts twice,
/// because it cannot share a system call or a packet with the next one. A broadcast that takes
/// several polls is alone in its batch.
size_t get_broadcast_cost(const Vm& source) {
  const Network& network = *source.network;
  if (network.peers.size() > kBroadcastStepSize) {
    return kBatchSize;
  }
  return source.is_routed
             ? 2 * network.routed_vms.size()
             : 2 * (network.peers.size() + network.directed_vms.size()) + network.local_vms.size();
}

/// Starts loading what the uplink will copy, so that the transfer overlaps the work on the batch's
/// headers. The port has prefetched the first three cache lines.
[[gnu::always_inline]] inline void prefetch_body(wire::Bytes frame) {
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kMaxPrefetchedSize = 1536;
  constexpr int kLevel2Locality = 2;
  const size_t end = std::min(frame.size(), kMaxPrefetchedSize);
  for (size_t offset = 3 * kCacheLineSize; offset < end; offset += kCacheLineSize) {
    __builtin_prefetch(frame.data() + offset, 0, kLevel2Locality);
  }
}

}  // namespace

[[gnu::always_inline]] inline void Pipeline::forward(Vm& source, Vm* destination,
                                                     const ValidatedFrame& frame,
                                                     const wire::FlowInfo& flow) {
  if (wire::is_multicast(frame.destination)) [[unlikely]] {
    forward_broadcast(source, frame);
    return;
  }
  if (destination == nullptr) [[unlikely]] {
    forward_to_extra_address(source, frame);
    return;
  }
  if (destination == &source) [[unlikely]] {
    count_sent_drop(source, kDropUnknownDestination);
    return;
  }
  if ((source.is_routed || destination->is_moving) && needs_route(source, *destination) &&
      moves.hold_frame(source, *destination, frame)) [[unlikely]] {
    return;
  }
  if (destination->peer != nullptr) {
    if (control.get_sender_limits().admit_frame(*destination->peer, source, frame.source))
        [[likely]] {
      destination->peer->send(source.encapsulation, frame, flow);
      if (kernel_sender.is_enabled()) {
        offer_route(source, *destination, frame);
      }
    }
  } else if (destination->port != nullptr) {
    deliver_locally(source, *destination, frame);
  } else {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

size_t Pipeline::poll_port(LocalPort& port) {
  check_stalled_uplink();
  size_t frame_count = 1;
  if (port.broadcast.peers.empty()) [[likely]] {
    if (port.kernel_source != nullptr) {
      if (const std::optional<size_t> returned_count = kernel_sender.return_aggregates(port)) {
        return *returned_count;
      }
      kernel_sender.begin_port_read(port);
    }
    frame_count = forward_port_batch(port, kBatchSize);
    if (port.kernel_source != nullptr) {
      kernel_sender.finish_port_read(port, frame_count);
    }
  }
  if (!port.broadcast.peers.empty()) [[unlikely]] {
    continue_broadcast(port, kBroadcastStepSize);
  }
  if (frame_count != 0) {
    context.pacing_deficit -= std::min(context.pacing_deficit, frame_count);
    complete_batch();
  }
  // After a full batch, the worker polls again without a pause.
  return port.broadcast.peers.empty() ? frame_count : kBatchSize;
}

size_t Pipeline::forward_port_batch(LocalPort& port, size_t max_copy_count) {
  const GuestInput::Batch batch =
      port.input.read_batch(*port.device, port_frames_, port.observer.get());
  if (batch.read_count == 0) {
    return 0;
  }
  size_t consumed_count = batch.frames.size();
  if (port.vm != nullptr) {
    consumed_count = port.vm->is_moving && moves.must_defer_frames(*port.vm)
                         ? 0
                         : forward_frames(*port.vm, batch.frames, max_copy_count);
    for (const TooBigSignal& signal : batch.too_big_signals) {
      if (check_source(*port.vm, wire::load_mac(&signal.headers[6]))) {
        ++context.counters[kTooBig];
        context.too_big_signals.emplace_back(signal).sender = port.key.mac;
      }
    }
  } else {
    context.counters[kDropUnknownSource] += consumed_count;
  }
  transmitter.flush();
  port.input.finish_batch(*port.device, batch, consumed_count);
  return batch.read_count - std::min(batch.read_count - 1, batch.frames.size() - consumed_count);
}

void Pipeline::count_sent_drop(const Vm& source, Counter reason) {
  ++context.counters[reason];
  if (source.port != nullptr) {
    ++source.port->counters[kVmSentDrops];
  }
}

bool Pipeline::check_source(const Vm& source, wire::MacAddress mac) {
  const bool is_valid = mac == source.key.mac || tables.claim_address(source, mac);
  if (!is_valid) {
    count_sent_drop(source, kDropSpoofedSource);
  }
  return is_valid;
}

void Pipeline::prefetch_destinations(std::span<Vm* const> destinations) const {
  struct Flow {
    const Peer* peer;
    uint32_t hash;
  };
  std::array<Flow, kBatchSize> flows;
  size_t count = 0;
  for (size_t index = 0; index < destinations.size(); ++index) {
    if (const Peer* peer = destinations[index] != nullptr
                               ? destinations[index]->peer.get_resolved_peer()
                               : nullptr) {
      peer->prefetch_for_send<0>(flows_[index].hash);
      flows[count++] = {peer, flows_[index].hash};
    }
  }
  for (const auto& [peer, hash] : std::span(flows).first(count)) {
    peer->prefetch_for_send<1>(hash);
  }
  for (const auto& [peer, hash] : std::span(flows).first(count)) {
    peer->prefetch_for_send<2>(hash);
  }
  for (const auto& [peer, hash] : std::span(flows).first(count)) {
    peer->prefetch_for_send<3>(hash);
  }
}

size_t Pipeline::forward_frames(Vm& source, std::span<const wire::Bytes> frames,
                                size_t max_copy_count) {
  const VmKey source_key = source.key;
  size_t valid_count = 0;
  const VmIndex<Vm>& vm_index = tables.get_vm_index();
  std::array<uint64_t, kBatchSize> hashes;
  uint64_t annotated_mask = 0;
  size_t consumed_count = 0;
  const ExtraAddresses& extra_addresses = source.network->extra_addresses;
  const bool has_listed_addresses = extra_addresses.has_listed_addresses();
  for (size_t copy_count = 0; consumed_count < frames.size(); ++consumed_count) {
    const wire::Bytes bytes = frames[consumed_count];
    if (!has_valid_size(bytes)) [[unlikely]] {
      count_sent_drop(source, kDropMalformed);
      continue;
    }
    ValidatedFrame frame = ValidatedFrame::from_bytes(bytes);
    if (wire::is_multicast(frame.destination)) [[unlikely]] {
      tables.update_members(*source.network);
      copy_count += get_broadcast_cost(source) - 1;
    } else if (has_listed_addresses) [[unlikely]] {
      copy_count +=
          std::max<size_t>(extra_addresses.get_receivers(frame.destination).size(), 1) - 1;
    }
    if (++copy_count > max_copy_count && valid_count != 0) [[unlikely]] {
      break;
    }
    if (frame.source != source_key.mac) [[unlikely]] {
      const bool is_annotated = wire::is_multicast(frame.source) && source.port->device->bridge;
      if (is_annotated) {
        frame = remove_annotation(source, bytes, valid_count);
      }
      if (!check_source(source, frame.source)) {
        continue;
      }
      annotated_mask |= uint64_t{is_annotated} << valid_count;
    }
    hashes[valid_count] = VmIndex<Vm>::hash_key({source_key.vni, frame.destination});
    vm_index.prefetch_bucket(hashes[valid_count]);
    valid_frames_[valid_count++] = frame;
  }
  if (source.port->rules.is_tracked) {
    ports.get_enforcer().track_frames(*source.port, std::span(valid_frames_).first(valid_count));
  }
  may_split_broadcast_ = valid_count == 1 && max_copy_count <= kBatchSize;
  std::array<Vm*, kBatchSize> destinations;
  for (size_t index = 0; index < valid_count; ++index) {
    destinations[index] = vm_index.guess_entry(hashes[index]);
    common::prefetch_line(destinations[index]);
  }
  for (size_t index = 0; index < valid_count; ++index) {
    if (!wire::classify_plain_flow(valid_frames_[index].bytes, flows_[index])) [[unlikely]] {
      flows_[index] = wire::classify_flow(valid_frames_[index].bytes);
    }
  }
  for (size_t index = 0; index < valid_count; ++index) {
    destinations[index] = vm_index.confirm_entry(
        destinations[index], {source_key.vni, valid_frames_[index].destination});
  }
  if (tables.get_peers().size() > kMaxCachedPeerCount) {
    prefetch_destinations(std::span(destinations).first(valid_count));
  }
  if (source.is_moving &&
      std::ranges::any_of(std::span(valid_frames_).first(valid_count), [&](const auto& frame) {
        return is_from_guest(source, frame);
      })) [[unlikely]] {
    moves.on_guest_frames(source);
  }
  for (size_t index = 0, prefetched_count = 0; index < valid_count; ++index) {
    if ((annotated_mask >> index & 1) != 0) [[unlikely]] {
      forward_annotated_frame(source, index);
      continue;
    }
    for (; prefetched_count < std::min(index + kBodyPrefetchDistance + 1, valid_count);
         ++prefetched_count) {
      prefetch_body(valid_frames_[prefetched_count].bytes);
    }
    forward(source, destinations[index], valid_frames_[index], flows_[index]);
  }
  return consumed_count;
}

bool Pipeline::read_port_empty(LocalPort& port) {
  for (size_t batch = 0; batch < kMaxPortReadCount / kBatchSize; ++batch) {
    if (port.device == nullptr || !port.is_polled || forward_port_batch(port, SIZE_MAX) == 0) {
      return true;
    }
  }
  return false;
}

void Pipeline::forward_held_frame(HeldFrame& frame) {
  Vm* source = tables.find_vm(frame.encapsulation->source);
  if (source == nullptr || source->port == nullptr) {
    ++context.counters[kDropUnknownSource];
    return;
  }
  const uint32_t vni = source->key.vni;
  const bool is_directed = wire::is_directed_copy(frame.get_bytes());
  const auto [destination, original] =
      is_directed ? restore_directed_frame(tables, vni, {frame.data(), frame.size})
                  : AttributedFrame{find_addressed_vm(tables, vni, frame.get_bytes()),
                                    ValidatedFrame::from_bytes(frame.get_bytes())};
  if (destination != nullptr) {
    forward_to_vm(*source, *destination, original, frame.broadcast_id);
  } else if (is_directed) {
    count_sent_drop(*source, kDropUnknownDestination);
  } else {
    forward_to_extra_address(*source, original);
  }
}

void Pipeline::forward_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame,
                             uint32_t broadcast_id) {
  const ValidatedFrame copy = direct_shared_frame(destination, frame);
  if (needs_route(source, destination) && moves.hold_frame(source, destination, copy)) {
    return;
  }
  if (destination.peer != nullptr && destination.peer->is_unmanaged()) {
    destination.peer->send(source.encapsulation, copy, broadcast_id);
  } else if (destination.peer != nullptr) {
    destination.peer->send_to(destination.key.mac, source.encapsulation, copy, broadcast_id);
  } else if (destination.port != nullptr) {
    deliver_locally(source, destination, frame);
  } else {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::forward_to_extra_address(Vm& source, const ValidatedFrame& frame) {
  bool is_forwarded = false;
  for (Vm* receiver : source.network->extra_addresses.get_receivers(frame.destination)) {
    if (receiver == &source) {
      continue;
    }
    if (receiver->peer != nullptr) {
      const ValidatedFrame copy = direct_shared_frame(*receiver, frame);
      forward(source, receiver, copy, wire::classify_flow(copy.bytes));
    } else {
      forward_to_vm(source, *receiver, frame);
    }
    is_forwarded = true;
  }
  if (!is_forwarded) {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::deliver_locally(const Vm& source, const Vm& destination,
                               const ValidatedFrame& frame) {
  const ExtraAddresses& addresses = source.network->extra_addresses;
  // The classifier cannot tell a second copy from a shared address from another host's frame.
  if (!is_bridged(source, destination, frame.source) || addresses.is_exclusive(frame.source) ||
      is_diverted(source, destination)) {
    deliver(source, {}, destination, ports.copy_frame(frame));
  }
}

}  // namespace overlay::datapath
