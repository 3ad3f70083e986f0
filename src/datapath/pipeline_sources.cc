// Finds the sender of a received frame whose source is no VM's primary address.
#include "datapath/pipeline_delivery.h"
#include "wire/gateway_notice.h"

namespace overlay::datapath {

std::vector<policy::Tags> match_possible_senders(const Network& network, wire::Bytes option,
                                                 const InboundPacket& packet,
                                                 wire::MacAddress mac) {
  std::vector<policy::Tags> tag_lists;
  bool has_untagged_sender = false;
  for (const Vm* vm : network.extra_addresses.get_candidates(mac)) {
    if (vm->placement.may_send_from(packet.source)) {
      if (!option.empty() && agrees_with_tags(option, vm->tags)) {
        return {vm->tags};
      }
      tag_lists.emplace_back(vm->tags);
      has_untagged_sender |= vm->tags.empty();
    }
  }
  if (option.empty() && always_carries_tags(network, packet.format)) {
    // The sender has no tags. If the tables list no such VM, they or the sender's are outdated.
    if (has_untagged_sender) {
      tag_lists.clear();
    }
    tag_lists.emplace_back();
  }
  return tag_lists;
}

Pipeline::ResolvedFrame Pipeline::resolve_frame(const InboundPacket& packet, uint32_t vni,
                                                ValidatedFrame frame) {
  if (wire::is_gateway_notice(frame.destination, frame.source)) {
    return {.frame = frame,
            .source = find_notice_sender(tables, vni, packet.source),
            .needs_notice = true};
  }
  Peer* peer = tables.find_peer(packet.source);
  // A kernel sends from other ports, and a host that waits for its take-over is sent no aliases.
  const bool is_encoded = peer != nullptr &&
                          peer->get_inbound_aliases().are_required(context.now) &&
                          wire::is_lane_port(packet.source_port) && !context.is_unmanaged;
  const auto [source, decoded, receiver, needs_notice] =
      decode_sender(tables, vni, packet.source, frame, is_encoded);
  ResolvedFrame resolved = {.frame = frame,
                            .source = source,
                            .destination = nullptr,
                            .is_directed = wire::is_multicast(decoded.source),
                            .is_source_inferred = source == nullptr,
                            .needs_notice = needs_notice};
  if (receiver != nullptr) {
    resolved.is_directed = true;
    resolved.destination = receiver;
    resolved.frame = ValidatedFrame::from_bytes(ports.copy_frame(decoded));
  } else if (resolved.is_directed) {
    const AttributedFrame restored = restore_directed_frame(tables, vni, ports.copy_frame(decoded));
    resolved.destination = restored.vm;
    resolved.frame = restored.frame;
  } else {
    resolved.destination = tables.find_vm({vni, decoded.destination});
    if (decoded.source != frame.source) {
      resolved.frame = ValidatedFrame::from_bytes(ports.copy_frame(decoded));
    }
  }
  if (source == nullptr && !is_encoded) {
    resolved.source = tables.find_sender({vni, resolved.frame.source}, packet.source);
  }
  return resolved;
}

Vm* Pipeline::check_gateway_notice(Peer& peer, const InboundPacket& packet, const Vm& guess,
                                   const wire::TunnelHeader& header) {
  protocol::InboundAliases& aliases = peer.get_inbound_aliases();
  const ValidatedFrame frame = ValidatedFrame::from_bytes(header.frame);
  if (wire::is_gateway_notice(frame.destination, frame.source)) {
    aliases.on_gateway_notice(packet.format, packet.source_port, frame.source);
    return nullptr;
  }
  const Network& network = *guess.network;
  Vm* sender = nullptr;
  for (Vm* vm : network.extra_addresses.get_candidates(frame.source & ~wire::kGroupBit)) {
    if (!vm->placement.may_send_from(packet.source)) {
      continue;
    }
    if (aliases.has_gateway_notice(packet.format, packet.source_port,
                                   wire::get_notice_digest(frame.bytes, vm->key.mac))) {
      return vm;
    }
    // The rules do not depend on the VM then, so a lost notice need not cost the frame.
    if (vm == network.extra_addresses.get_gateway() &&
        (!network.policy.is_enforced() || !header.tags.empty())) {
      sender = vm;
    }
  }
  context.counters[kDropUnknownSource] += sender == nullptr ? 1 : 0;
  return sender;
}

void Pipeline::deliver_released_frame(wire::Ipv4Address sender, VmKey destination_key,
                                      wire::Bytes frame) {
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  const Vm* source = tables.find_sender({destination_key.vni, validated.source}, sender);
  const Vm* destination = tables.find_vm(destination_key);
  if (source == nullptr || !source->placement.may_send_from(sender)) {
    ++context.counters[kDropUnknownSource];
  } else if (destination == nullptr || destination->port == nullptr) {
    ++context.counters[kDropUnknownDestination];
  } else {
    std::vector<policy::Tags> possible_senders;
    if (source->key.mac != validated.source) {
      InboundPacket packet = {};
      packet.source = sender;
      packet.format = wire::kOldFormat;
      possible_senders = match_possible_senders(*source->network, {}, packet, validated.source);
    }
    deliver(*source, {.sender = {.possible_senders = possible_senders}}, *destination,
            ports.copy_frame(validated));
    ports.flush();
  }
}

}  // namespace overlay::datapath
