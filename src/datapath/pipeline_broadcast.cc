// Frames with a group address, in both directions.
#include "datapath/fan_out_meter.h"
#include "datapath/pipeline_delivery.h"

namespace overlay::datapath {
namespace {

bool is_sender_affected(const Vm& source, const schema::TableUpdate& update) {
  const auto is_source = [&](const auto& vm) { return VmKey{vm.vni(), vm.mac()} == source.key; };
  return source.is_moving || source.is_routed || update.is_snapshot() ||
         std::ranges::any_of(update.vms(), is_source) ||
         std::ranges::any_of(update.removed_vms(), is_source) ||
         std::ranges::count(update.networks(), source.key.vni, &schema::Network::vni) != 0 ||
         std::ranges::count(update.removed_networks(), source.key.vni) != 0 ||
         std::ranges::count(update.hosts(), source.host, &schema::Host::address) != 0 ||
         std::ranges::count(update.removed_hosts(), source.host) != 0;
}

/// The hosts that `update` changes, and those of the VMs of `source`'s network that it changes or
/// that move.
std::set<wire::Ipv4Address> list_affected_hosts(const Tables& tables, const Vm& source,
                                                const schema::TableUpdate& update) {
  std::set<wire::Ipv4Address> hosts(update.removed_hosts().begin(), update.removed_hosts().end());
  for (const schema::Host& host : update.hosts()) {
    hosts.insert(host.address());
  }
  const auto add_hosts = [&](const Vm* vm) {
    if (vm != nullptr && vm->network == source.network) {
      const protocol::Placement& placement = vm->placement;
      for (const protocol::Location& location :
           {placement.get_current(), placement.get_listed(), placement.get_next()}) {
        hosts.insert({location.host, location.previous_host});
      }
      hosts.insert(placement.get_unordered_host());
    }
  };
  for (const schema::Vm& vm : update.vms()) {
    if (vm.vni() == source.key.vni) {
      hosts.insert({vm.host_address(), vm.next_host_address(), vm.previous_host_address()});
      add_hosts(tables.find_vm({vm.vni(), vm.mac()}));
    }
  }
  for (const schema::VmKey& vm : update.removed_vms()) {
    add_hosts(tables.find_vm({vm.vni(), vm.mac()}));
  }
  for (const auto& [mac, vm] : source.network->vms) {
    add_hosts(vm->is_moving ? vm.get() : nullptr);
  }
  return hosts;
}

}  // namespace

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

void Pipeline::finish_broadcast(LocalPort& port) {
  if (!port.broadcast.peers.empty()) {
    continue_broadcast(port, SIZE_MAX);
    complete_batch();
  }
}

void Pipeline::finish_broadcasts() {
  while (!broadcasting_ports_.empty()) {
    finish_broadcast(*broadcasting_ports_.back());
  }
}

void Pipeline::send_affected_copies(const schema::TableUpdate& update) {
  for (LocalPort* port : std::vector(broadcasting_ports_)) {
    if (is_sender_affected(*port->vm, update)) {
      finish_broadcast(*port);
      continue;
    }
    auto& peers = port->broadcast.peers;
    for (const wire::Ipv4Address host : list_affected_hosts(tables, *port->vm, update)) {
      const auto peer = std::ranges::lower_bound(
          peers, host, {}, [](const auto& entry) { return entry->get_address(); });
      if (peer != peers.end() && (*peer)->get_address() == host) {
        std::rotate(peer, peer + 1, peers.end());
        continue_broadcast(*port, 1);
      }
    }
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
