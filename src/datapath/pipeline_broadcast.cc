// Frames with a group address, in both directions.
#include "datapath/fan_out_meter.h"
#include "datapath/pipeline_delivery.h"

namespace overlay::datapath {

void Pipeline::forward_broadcast(Vm& source, const ValidatedFrame& frame) {
  Network& network = *source.network;
  tables.update_members(network);
  broadcast_count_ = std::max(broadcast_count_ + 1, 1U);
  if (!source.is_routed) {
    if (network.local_vms.size() > 1) {
      deliver_broadcast(context.config.address, source, {}, ports.copy_frame(frame));
    }
    if (wire::may_be_neighbor_message(frame.bytes) &&
        neighbor_requests.direct_request(source, ports.copy_frame(frame), context.now)) {
      return;
    }
    if (may_split_broadcast_ && network.peers.size() > kBroadcastStepSize) {
      PartialBroadcast& partial = source.port->broadcast;
      partial.frame.resize(frame.bytes.size());
      frame.copy_to(partial.frame.data(), partial.frame.size());
      partial.broadcast_id = broadcast_count_;
      partial.peers = network.peers;
      broadcasting_ports_.push_back(source.port);
    } else {
      for (Peer* peer : network.peers) {
        if (control.get_sender_limits().admit_frame(*peer, source, frame.source)) {
          peer->send(source.encapsulation, frame, broadcast_count_);
        }
      }
    }
  }
  for (Vm* destination : source.is_routed ? network.routed_vms : network.directed_vms) {
    if (destination != &source && !has_bridge_copy(source, *destination)) {
      forward_to_vm(source, *destination, frame, broadcast_count_);
    }
  }
}

void Pipeline::continue_broadcast(LocalPort& port, size_t max_peer_count) {
  context.update_time();
  auto& [frame, broadcast_id, peers] = port.broadcast;
  for (; max_peer_count != 0 && !peers.empty(); --max_peer_count, peers.pop_back()) {
    const ValidatedFrame copy = ValidatedFrame::from_bytes(frame);
    if (control.get_sender_limits().admit_frame(*peers.back(), *port.vm, copy.source)) {
      peers.back()->send(port.vm->encapsulation, copy, broadcast_id);
    }
  }
  transmitter.flush();
  if (peers.empty()) {
    std::erase(broadcasting_ports_, &port);
  }
}

void Pipeline::finish_broadcasts() {
  while (!broadcasting_ports_.empty()) {
    continue_broadcast(*broadcasting_ports_.back(), SIZE_MAX);
    complete_batch();
  }
}

void Pipeline::deliver_broadcast(wire::Ipv4Address sender, const Vm& source, const SourceTags& tags,
                                 wire::Bytes frame) {
  if (sender != context.config.address && wire::may_be_neighbor_message(frame)) {
    neighbor_requests.on_frame_delivered(source, nullptr, frame);
  }
  tables.update_members(*source.network);
  const FanOutMeter meter(context, ports, source.network->local_vms);
  const bool has_rules = source.network->policy.has_rules();
  for (const Vm* destination : source.network->local_vms) {
    if (destination != &source && !has_bridge_copy(source, *destination) &&
        !(sender == context.config.address && annotation_ == 0 &&
          is_bridged(source, *destination, wire::load_mac(&frame[6])) &&
          !is_diverted(source, *destination)) &&
        (!(source.is_moving || destination->is_moving) ||
         moves.admit_frame(sender, source, *destination, frame, /*is_shared=*/true)) &&
        (!has_rules ||
         ports.get_enforcer().admit_frame(source, tags.sender, *destination, frame))) {
      destination->port->has_staged_broadcast = true;
      deliver_allowed_frame(source, tags, *destination, frame);
    }
  }
}

void Pipeline::count_shed_broadcasts() {
  for (const auto& [network, count] : shed_broadcast_counts_) {
    tables.update_members(*network);
    for (const Vm* receiver : network->local_vms) {
      receiver->port->counters[kVmReceivedDrops] += count;
    }
  }
  shed_broadcast_counts_.clear();
}

}  // namespace overlay::datapath
