#include "datapath/adopted/stale_entry_relay.h"

#include "wire/address_alias.h"

namespace overlay::datapath {
namespace {

wire::MacAddress toggle_source_mask(wire::MacAddress address) {
  return wire::apply_alias_mask(address, 0, wire::AliasKind::kRelayed);
}

wire::MacAddress toggle_destination_mask(wire::MacAddress address, wire::Ipv4Address sender) {
  return wire::is_multicast(address)
             ? address
             : wire::apply_alias_mask(address, sender, wire::AliasKind::kRelayed);
}

}  // namespace

bool may_have_relay(const protocol::Placement& placement, wire::Ipv4Address host) {
  return placement.awaits_acknowledgements() ||
         (placement.get_current().host == host && placement.get_listed().host != host);
}

void StaleEntryRelay::on_placement_changing(const Vm& vm, const protocol::Placement& placement) {
  const wire::Ipv4Address address = moves_.get_address();
  if (may_have_relay(placement, address) &&
      (placement.has_port(address) || placement.has_relay_host(address))) {
    awaiting_vms_.insert(vm.key);
  } else {
    on_vm_removed(vm);
  }
}

void StaleEntryRelay::on_vm_removed(const Vm& vm) {
  if (awaiting_vms_.erase(vm.key) != 0) {
    encapsulations_.clear();
  }
}

std::vector<const Vm*> StaleEntryRelay::list_awaiting_vms(uint32_t vni) const {
  std::vector<const Vm*> vms;
  for (auto key = awaiting_vms_.lower_bound({vni, 0});
       key != awaiting_vms_.end() && key->vni == vni; ++key) {
    vms.push_back(moves_.tables.find_vm(*key));
  }
  return vms;
}

bool StaleEntryRelay::relay_frame(const InboundPacket& packet, const Vm& source,
                                  const Vm* destination, wire::Bytes frame) {
  const wire::Ipv4Address address = moves_.get_address();
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  if (destination != nullptr) {
    const bool is_relayed =
        destination->placement.has_relay_host(address) && destination->host != address;
    if (is_relayed) {
      send_frame(destination->placement.get_relay_target(), packet, source, validated);
    }
    return is_relayed;
  }
  if (wire::is_multicast(validated.destination)) {
    std::set<wire::Ipv4Address> hosts;
    for (const Vm* vm : list_awaiting_vms(source.key.vni)) {
      if (vm->placement.get_broadcast_relay_host() == address && vm->host != address) {
        hosts.insert(vm->placement.get_relay_target());
      }
    }
    for (const wire::Ipv4Address host : hosts) {
      send_frame(host, packet, source, validated);
    }
  }
  return false;
}

void StaleEntryRelay::send_frame(wire::Ipv4Address host, const InboundPacket& packet,
                                 const Vm& source, const ValidatedFrame& frame) {
  Peer* peer = moves_.tables.find_peer(host);
  if (peer == nullptr || peer->is_unmanaged()) {
    ++moves_.engine.counters[kDropLateAfterMove];
    return;
  }
  const wire::MutableBytes copy = moves_.ports.copy_frame(frame);
  if (!wire::apply_outer_ecn(packet.ecn, copy)) {
    ++moves_.engine.counters[kDropEcn];
    return;
  }
  const ValidatedFrame masked = {copy, toggle_destination_mask(frame.destination, source.host),
                                 toggle_source_mask(frame.source)};
  ++moves_.engine.counters[kRelayed];
  // Without tags, the new host applies those of the inventory, as for a direct frame.
  const VmKey key = {source.key.vni, masked.source};
  std::shared_ptr<const Encapsulation>& encapsulation = encapsulations_[key];
  if (encapsulation == nullptr) {
    encapsulation = std::make_shared<Encapsulation>(
        key, std::vector<uint32_t>(), /*may_omit_tags=*/false, moves_.engine.config.codecs);
  }
  peer->send(encapsulation, masked);
}

StaleEntryRelay::RelayedFrame StaleEntryRelay::decode_frame(wire::Ipv4Address sender, uint32_t vni,
                                                            wire::Bytes frame) const {
  const ValidatedFrame masked = ValidatedFrame::from_bytes(frame);
  const Vm* source = moves_.tables.find_vm({vni, toggle_source_mask(masked.source)});
  // The relay host may have other tables about the owner of the source's host. Only the copies of
  // an unmanaged host's broadcasts are paired, so another's could arrive twice.
  if (source == nullptr || source->peer == nullptr ||
      (wire::is_multicast(masked.destination) && !is_on_unmanaged_host(*source))) {
    return {};
  }
  RelayedFrame relayed = {
      source, {frame, toggle_destination_mask(masked.destination, source->host), source->key.mac}};
  const auto add_destination = [&](const Vm* vm, bool is_relay_host) {
    // This host's tables may be older than those of the VM's previous host.
    const protocol::Location& listed = vm->placement.get_listed();
    const wire::Ipv4Address old_host = listed.host == vm->host ? listed.previous_host : listed.host;
    if (vm->port != nullptr &&
        (is_relay_host || (vm->placement.get_relay_hosts().empty() && old_host == sender))) {
      relayed.destinations.push_back(vm);
    }
  };
  if (wire::is_multicast(masked.destination)) {
    for (const Vm* vm : list_awaiting_vms(vni)) {
      add_destination(vm, vm->placement.get_broadcast_relay_host() == sender &&
                              vm->placement.get_relay_target() == moves_.get_address());
    }
  } else if (const Vm* vm = moves_.tables.find_vm({vni, relayed.frame.destination})) {
    add_destination(vm, vm->placement.has_relay_host(sender) || vm->placement.has_left(sender));
  }
  return relayed;
}

}  // namespace overlay::datapath
