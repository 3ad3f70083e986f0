#include "datapath/stale_entry_relay.h"

#include "wire/address_alias.h"

namespace overlay::datapath {
namespace {

wire::MacAddress toggle_source_mask(wire::MacAddress address) {
  return wire::apply_alias_mask(address, 0, wire::AliasKind::kRelayed);
}

wire::MacAddress toggle_destination_mask(wire::MacAddress address, wire::Ipv4Address sender) {
  return wire::apply_alias_mask(address, sender, wire::AliasKind::kRelayed);
}

bool is_on_unmanaged_host(const Vm& vm) { return vm.peer != nullptr && vm.peer->is_unmanaged(); }

}  // namespace

void StaleEntryRelay::on_placement_changing(const Vm& vm, const protocol::Placement& placement) {
  const protocol::Location& location = placement.get_current();
  if (vm.host != location.host) {
    const bool has_moved =
        vm.host != 0 && (vm.host == moves_.get_address() || location.host == moves_.get_address());
    if (has_moved && std::ranges::any_of(vm.network->vms, [](const auto& entry) {
          return is_on_unmanaged_host(*entry.second);
        })) {
      last_moves_[vm.key] = {
          .old_host = vm.host, .new_host = location.host, .epoch = location.epoch};
    } else {
      last_moves_.erase(vm.key);
    }
  }
  if (const auto move = last_moves_.find(vm.key);
      move != last_moves_.end() && placement.get_listed().host == location.host) {
    protocol::Time& deadline = move->second.sync_deadline;
    deadline = std::min(deadline, moves_.engine.now + kSyncTimeout);
  }
}

bool StaleEntryRelay::relay_frame(const InboundPacket& packet, uint32_t vni, wire::Bytes frame,
                                  bool has_port) {
  const ValidatedFrame original = ValidatedFrame::from_bytes(frame);
  const auto move = last_moves_.find({vni, original.destination});
  if (move == last_moves_.end() || move->second.old_host != moves_.get_address() ||
      (has_port && moves_.engine.now < move->second.sync_deadline)) {
    return false;
  }
  // The VM has been removed, and its address may now be another VM's further address.
  if (moves_.tables.find_network(vni) != nullptr && moves_.tables.find_vm(move->first) == nullptr) {
    last_moves_.erase(move);
    return false;
  }
  Peer* peer = moves_.tables.find_peer(move->second.new_host);
  if (peer == nullptr || peer->is_unmanaged() || wire::is_multicast(original.source)) {
    return false;
  }
  const wire::MutableBytes copy = moves_.ports.copy_frame(original);
  if (!wire::apply_outer_ecn(packet.ecn, copy)) {
    ++moves_.engine.counters[kDropEcn];
    return true;
  }
  const ValidatedFrame masked = {copy, toggle_destination_mask(original.destination, packet.source),
                                 toggle_source_mask(original.source)};
  ++moves_.engine.counters[kRelayed];
  // Without tags, the new host applies those of the inventory, as for a direct frame.
  peer->send_to(
      masked.destination,
      std::make_shared<Encapsulation>(VmKey{vni, masked.source}, std::vector<uint32_t>(),
                                      /*may_omit_tags=*/false, moves_.engine.config.codecs),
      masked);
  return true;
}

std::optional<StaleEntryRelay::RelayedFrame> StaleEntryRelay::decode_frame(
    wire::Ipv4Address sender, uint32_t vni, wire::Bytes frame) const {
  const ValidatedFrame masked = ValidatedFrame::from_bytes(frame);
  const Vm* source = moves_.tables.find_vm({vni, toggle_source_mask(masked.source)});
  if (source == nullptr || !is_on_unmanaged_host(*source)) {
    return std::nullopt;
  }
  const VmKey key = {vni, toggle_destination_mask(masked.destination, source->host)};
  const Vm* destination = moves_.tables.find_vm(key);
  const auto move = last_moves_.find(key);
  if (destination == nullptr || destination->port == nullptr || move == last_moves_.end() ||
      move->second.old_host != sender) {
    return std::nullopt;
  }
  return RelayedFrame{source, destination};
}

bool StaleEntryRelay::admit_frame(const Vm& source, const Vm& destination, wire::Bytes frame,
                                  bool is_relayed) {
  const auto move = last_moves_.find(destination.key);
  if (move == last_moves_.end() || move->second.new_host != moves_.get_address()) {
    return true;
  }
  RelayFilter& filter = moves_.shared.relay_filter;
  const RelayFilter::Key key = {destination.key, source.host};
  return is_relayed ? filter.admit_relayed_frame(key, move->second.epoch, frame, moves_.engine.now)
                    : filter.admit_direct_frame(key, move->second.epoch, frame, moves_.engine.now);
}

}  // namespace overlay::datapath
