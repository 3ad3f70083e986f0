#include "datapath/membership/extra_addresses.h"

#include "datapath/tables.h"
#include "wire/address_alias.h"
#include "wire/owner_change_frame.h"

namespace overlay::datapath {
namespace {

wire::MacAddress get_primary_mac(const Vm* vm) { return vm->key.mac; }

wire::MacAddress get_alias(const Vm& vm, wire::MacAddress mac) {
  return wire::apply_alias_mask(mac, vm.key.mac, wire::AliasKind::kListedAddress);
}

/// Moves the bridge's entry for `mac` away from the local guests among `vms`, which list it, unless
/// the VM with the primary address `owner` is one of them.
void notify_bridge(std::span<Vm* const> vms, wire::MacAddress mac, wire::MacAddress owner) {
  Port* relay = nullptr;
  for (const Vm* vm : vms) {
    // A VM also has a port on the hosts that it moves to and from.
    if (vm->port == nullptr || !vm->port->has_bridge() ||
        (vm->peer != nullptr && !vm->port->device->bridge->has_arrived())) {
      continue;
    }
    if (vm->key.mac == owner) {
      return;
    }
    relay = vm->port->can_send() ? vm->port->device : relay;
  }
  if (relay != nullptr) {
    const auto frame = wire::make_owner_change_frame(mac);
    relay->send(std::array{wire::Bytes(frame)});
  }
}

}  // namespace

void ExtraAddresses::set_vm(Vm& vm, const schema::Vm& entry, AddressOwners& owners) {
  if (entry.is_gateway() || gateway_ == &vm) {
    gateway_ = entry.is_gateway() ? &vm : nullptr;
  }
  if (std::ranges::equal(vm.extra_macs, entry.extra_macs())) {
    return;
  }
  // An address that stays listed keeps its owner.
  const std::vector<wire::MacAddress> old_macs =
      std::exchange(vm.extra_macs, {entry.extra_macs().begin(), entry.extra_macs().end()});
  for (const wire::MacAddress mac : old_macs) {
    if (std::ranges::count(vm.extra_macs, mac) == 0) {
      remove_address(vm, mac);
    }
  }
  for (const wire::MacAddress mac : vm.extra_macs) {
    aliases_[get_alias(vm, mac)] = &vm;
    Entry& address = entries_[mac];
    address.owner = owners.get_or_create({vm.key.vni, mac});
    if (std::ranges::count(address.vms, &vm) == 0) {
      address.vms.insert(std::ranges::lower_bound(address.vms, vm.key.mac, {}, get_primary_mac),
                         &vm);
    }
  }
}

void ExtraAddresses::remove_vm(Vm& vm) {
  for (const wire::MacAddress mac : std::exchange(vm.extra_macs, {})) {
    remove_address(vm, mac);
  }
  gateway_ = gateway_ == &vm ? nullptr : gateway_;
}

void ExtraAddresses::remove_address(Vm& vm, wire::MacAddress mac) {
  aliases_.erase(get_alias(vm, mac));
  if (const auto entry = entries_.find(mac); entry != entries_.end()) {
    std::erase(entry->second.vms, &vm);
    if (entry->second.vms.empty()) {
      entries_.erase(entry);
    }
  }
}

std::span<Vm* const> ExtraAddresses::get_candidates(wire::MacAddress mac) const {
  if (const auto entry = entries_.find(mac); entry != entries_.end()) {
    return entry->second.vms;
  }
  return {&gateway_, gateway_ != nullptr && mac != 0 && !wire::is_multicast(mac) ? 1U : 0U};
}

std::span<Vm* const> ExtraAddresses::get_receivers(wire::MacAddress mac) const {
  const std::span<Vm* const> candidates = get_candidates(mac);
  if (candidates.size() <= 1) {
    return candidates;
  }
  const auto owner = std::ranges::find(candidates, entries_.at(mac).owner->load(), get_primary_mac);
  return owner != candidates.end() ? std::span(owner, 1) : candidates;
}

bool ExtraAddresses::is_shared_by(const Vm& vm, wire::MacAddress mac) const {
  return get_candidates(mac).size() > 1 && find_alias(get_alias(vm, mac)) == &vm;
}

Vm* ExtraAddresses::find_alias(wire::MacAddress alias) const {
  const auto entry = aliases_.find(alias);
  return entry != aliases_.end() ? entry->second : nullptr;
}

Vm* ExtraAddresses::find_sender(wire::MacAddress mac, wire::Ipv4Address host) const {
  const auto get_rank = [&](const Vm* vm) {
    return std::tuple(!vm->placement.may_send_from(host), vm->host != host, vm->needs_grants);
  };
  for (const std::span<Vm* const> vms : {get_receivers(mac), get_candidates(mac)}) {
    const auto best = std::ranges::min_element(vms, {}, get_rank);
    if (best != vms.end() && (*best)->placement.may_send_from(host)) {
      return *best;
    }
  }
  return nullptr;
}

bool ExtraAddresses::claim_address(const Vm& vm, wire::MacAddress mac) const {
  // A gateway must not pass for another VM by sending from its alias.
  if (std::ranges::count(get_candidates(mac), &vm) == 0 || aliases_.contains(mac)) {
    return false;
  }
  set_owner(mac, vm.key.mac);
  return true;
}

void ExtraAddresses::claim_address_for_host(wire::Ipv4Address host, wire::MacAddress mac) const {
  const auto may_send = [&](const Vm* vm) { return vm->placement.may_send_from(host); };
  const std::span<Vm* const> candidates = get_candidates(mac);
  set_owner(mac, std::ranges::count_if(candidates, may_send) == 1
                     ? get_primary_mac(*std::ranges::find_if(candidates, may_send))
                     : 0);
}

void ExtraAddresses::announce_owner(wire::MacAddress mac) const {
  if (const auto entry = entries_.find(mac);
      entry != entries_.end() && entry->second.vms.size() > 1) {
    notify_bridge(entry->second.vms, mac, entry->second.owner->load());
  }
}

void ExtraAddresses::set_owner(wire::MacAddress mac, wire::MacAddress owner) const {
  // A store for every frame would move the cache line between the workers.
  if (const auto entry = entries_.find(mac);
      entry != entries_.end() && entry->second.owner->load() != owner) {
    entry->second.owner->store(owner);
    notify_bridge(entry->second.vms, mac, owner);
  }
}

}  // namespace overlay::datapath
