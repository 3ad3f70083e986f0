#include "datapath/leases/aliases.h"

#include "datapath/tables.h"
#include "wire/address_alias.h"

namespace overlay::datapath {
namespace {

using wire::AliasKind;
using wire::kGroupBit;
using wire::MacAddress;

MacAddress toggle_listed_alias(MacAddress address, MacAddress vm) {
  return wire::apply_alias_mask(address, vm, AliasKind::kListedAddress);
}

/// The VM with the primary address or alias `key`, or null.
Vm* find_vm_or_alias(const Tables& tables, VmKey key) {
  if (Vm* vm = tables.find_vm(key)) {
    return vm;
  }
  const Network* network = tables.find_network(key.vni);
  return network != nullptr ? network->extra_addresses.find_alias(key.mac) : nullptr;
}

/// Empty unless encode_sender() has replaced the destination of `frame` for `sender`.
std::optional<ValidatedFrame> decode_destination(const Tables& tables, const Vm& sender,
                                                 const ValidatedFrame& frame) {
  const auto unmask = [&](AliasKind kind) {
    return VmKey{sender.key.vni, wire::apply_alias_mask(frame.destination, sender.key.mac, kind)};
  };
  const MacAddress source = frame.source & ~kGroupBit;
  if (const VmKey key = unmask(AliasKind::kUnicast);
      tables.find_vm(key) != nullptr || sender.network->extra_addresses.is_listed(key.mac)) {
    return ValidatedFrame{frame.bytes, key.mac, source};
  }
  if (unmask(AliasKind::kImpliedGroup).mac == 0) {
    return ValidatedFrame{frame.bytes, wire::get_implied_group(frame.bytes), source};
  }
  if (const VmKey key = unmask(AliasKind::kDirectedCopy);
      find_vm_or_alias(tables, key) != nullptr) {
    return ValidatedFrame{frame.bytes, key.mac, frame.source};
  }
  if (const VmKey key = unmask(AliasKind::kDirectedCopyWithTrailer);
      tables.find_vm(key) != nullptr) {
    return ValidatedFrame{frame.bytes, key.mac | kGroupBit, frame.source};
  }
  return std::nullopt;
}

ValidatedFrame toggle_receiver_mask(const ValidatedFrame& frame, MacAddress receiver) {
  return {frame.bytes,
          wire::apply_alias_mask(frame.destination, receiver, AliasKind::kCopyReceiver),
          wire::apply_alias_mask(frame.source, receiver, AliasKind::kCopyReceiver)};
}

/// Undoes encode_sender() if `frame` is a directed copy without its trailer.
DecodedFrame decode_receiver(const Tables& tables, Network& network, const ValidatedFrame& frame,
                             bool is_outbound) {
  DecodedFrame decoded = {nullptr, frame};
  const auto decode_for = [&](Vm* receiver) {
    const ValidatedFrame unmasked = toggle_receiver_mask(frame, receiver->key.mac);
    MacAddress source = unmasked.source & ~kGroupBit;
    Vm* sender = find_vm_or_alias(tables, {receiver->key.vni, source});
    if (sender != nullptr) {
      source = source == sender->key.mac ? source : toggle_listed_alias(source, sender->key.mac);
      decoded = {sender, {frame.bytes, unmasked.destination | kGroupBit, source}, receiver};
    }
  };
  if (is_outbound) {
    for (const auto& [mac, vm] : network.vms) {
      decode_for(vm.get());
    }
  } else {
    tables.update_members(network);
    std::ranges::for_each(network.local_vms, decode_for);
  }
  return decoded;
}

}  // namespace

ValidatedFrame direct_shared_frame(const Vm& destination, const ValidatedFrame& frame) {
  if (frame.destination == destination.key.mac ||
      !destination.network->extra_addresses.is_shared_by(destination, frame.destination)) {
    return frame;
  }
  return {frame.bytes, toggle_listed_alias(frame.destination, destination.key.mac),
          frame.source | kGroupBit};
}

Vm* find_addressed_vm(const Tables& tables, uint32_t vni, wire::Bytes frame) {
  const VmKey key = {vni, wire::get_addressed_vm(frame)};
  return wire::is_directed_copy(frame) ? find_vm_or_alias(tables, key) : tables.find_vm(key);
}

AttributedFrame restore_directed_frame(const Tables& tables, uint32_t vni, wire::MutableBytes copy,
                                       bool is_complete) {
  Vm* vm = find_addressed_vm(tables, vni, copy);
  const wire::RestoredCopy restored = wire::restore_directed_copy(copy, is_complete);
  if (vm != nullptr && vm->key.mac != restored.vm) {
    wire::store_mac(restored.frame.data(), toggle_listed_alias(restored.vm, vm->key.mac));
  }
  return {vm, ValidatedFrame::from_bytes(restored.frame)};
}

std::optional<ValidatedFrame> remove_destination_alias(const Tables& tables, uint32_t vni,
                                                       const ValidatedFrame& frame) {
  const Vm* vm = wire::is_multicast(frame.source)
                     ? find_vm_or_alias(tables, {vni, frame.destination})
                     : nullptr;
  if (vm == nullptr || vm->key.mac == frame.destination) {
    return frame;
  }
  const MacAddress address = toggle_listed_alias(frame.destination, vm->key.mac);
  const std::span<Vm* const> receivers = vm->network->extra_addresses.get_receivers(address);
  const auto position = std::ranges::find(receivers, vm);
  if (position != receivers.end() &&
      std::ranges::count(receivers.begin(), position, vm->host, &Vm::host) != 0) {
    return std::nullopt;
  }
  return ValidatedFrame{frame.bytes, address, frame.source & ~kGroupBit};
}

bool can_omit_trailer(const Tables& tables, VmKey sender, const ValidatedFrame& frame) {
  if (!wire::is_multicast(frame.source) || !wire::is_multicast(frame.destination)) {
    return false;
  }
  // The receiver could not tell a gateway's source address from one with the wrong mask.
  const Vm* vm = tables.find_vm(sender);
  return (frame.source & ~kGroupBit) == sender.mac ||
         (vm != nullptr && vm->network->extra_addresses.get_gateway() != vm);
}

Vm* find_notice_sender(const Tables& tables, uint32_t vni, wire::Ipv4Address host) {
  const Network* network = tables.find_network(vni);
  if (network == nullptr) {
    return nullptr;
  }
  Vm* gateway = network->extra_addresses.get_gateway();
  if (gateway != nullptr && gateway->placement.may_send_from(host)) {
    return gateway;
  }
  const auto entry = std::ranges::find_if(
      network->vms, [&](const auto& vm) { return vm.second->placement.may_send_from(host); });
  return entry != network->vms.end() ? entry->second.get() : nullptr;
}

ValidatedFrame encode_sender(const Tables& tables, VmKey sender, ValidatedFrame frame) {
  const bool omits_trailer = can_omit_trailer(tables, sender, frame);
  const auto mask_destination = [&](MacAddress address, AliasKind kind) {
    return ValidatedFrame{frame.bytes, wire::apply_alias_mask(address, sender.mac, kind),
                          frame.source | kGroupBit};
  };
  const bool is_directed = wire::is_multicast(frame.source);
  const bool has_group_bit = wire::is_multicast(frame.destination);
  const bool is_primary = (frame.source & ~kGroupBit) == sender.mac;
  const Vm* vm = is_primary ? nullptr : tables.find_vm(sender);
  // A gateway's source address can be any, so the alias goes into the destination.
  const bool is_gateway = vm != nullptr && vm->network->extra_addresses.get_gateway() == vm;
  if (!is_primary && !is_gateway) {
    frame.source = toggle_listed_alias(frame.source, sender.mac);
  }
  if (omits_trailer) {
    const MacAddress group = wire::load_mac(frame.bytes.last(wire::kDirectedTrailerSize).data());
    return toggle_receiver_mask({frame.bytes.first(frame.bytes.size() - wire::kDirectedTrailerSize),
                                 group & ~kGroupBit, frame.source},
                                frame.destination & ~kGroupBit);
  }
  if (is_directed && has_group_bit) {
    // This leaves the group bit in both addresses to the last case below.
    return mask_destination(frame.destination & ~kGroupBit, AliasKind::kDirectedCopyWithTrailer);
  }
  if (!is_gateway) {
    return frame;
  }
  if (!has_group_bit) {
    return mask_destination(frame.destination,
                            is_directed ? AliasKind::kDirectedCopy : AliasKind::kUnicast);
  }
  if (frame.destination == wire::get_implied_group(frame.bytes)) {
    return mask_destination(0, AliasKind::kImpliedGroup);
  }
  // Neither address has room for an alias, so a wire/gateway_notice.h names the gateway.
  return {frame.bytes, frame.destination, frame.source | kGroupBit};
}

DecodedFrame decode_sender(const Tables& tables, uint32_t vni, wire::Ipv4Address host,
                           ValidatedFrame frame, bool is_encoded, bool is_outbound) {
  Network* network = tables.find_network(vni);
  if (network == nullptr) {
    return {nullptr, frame};
  }
  const MacAddress source = frame.source & ~kGroupBit;
  Vm* const sender = find_vm_or_alias(tables, {vni, source});
  if (sender != nullptr && sender->key.mac != source) {
    frame.source = toggle_listed_alias(frame.source, sender->key.mac);
  }
  const bool has_group_bit = wire::is_multicast(frame.destination);
  const bool is_plain_copy =
      !(is_encoded && has_group_bit) &&
      find_vm_or_alias(tables, {vni, frame.destination & ~kGroupBit}) != nullptr;
  if (!wire::is_multicast(frame.source) || is_plain_copy) {
    return {sender, frame};
  }
  const std::span<Vm* const> candidates =
      sender != nullptr ? std::span(&sender, 1) : network->extra_addresses.get_candidates(source);
  if (has_group_bit) {
    // The tables of `host` may have a gateway that these lack, so any candidate can have sent it.
    Vm* candidate =
        sender == nullptr ? network->extra_addresses.find_sender(source, host) : nullptr;
    return candidate != nullptr ? DecodedFrame{.sender = candidate,
                                               .frame = {frame.bytes, frame.destination, source},
                                               .needs_notice = true}
                                : DecodedFrame{sender, frame};
  }
  for (Vm* candidate : candidates) {
    if (candidates.size() == 1 || candidate->placement.may_send_from(host)) {
      if (const auto decoded = decode_destination(tables, *candidate, frame)) {
        return {candidate, *decoded};
      }
    }
  }
  return sender != nullptr ? DecodedFrame{sender, frame}
                           : decode_receiver(tables, *network, frame, is_outbound);
}

}  // namespace overlay::datapath
