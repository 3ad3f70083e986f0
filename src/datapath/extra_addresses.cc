#include "datapath/extra_addresses.h"

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

wire::MacAddress get_primary_mac(const Vm* vm) { return vm->key.mac; }

}  // namespace

void ExtraAddresses::set_vm(Vm& vm, const schema::Vm& entry, AddressOwners& owners) {
  // An address that stays listed keeps its owner.
  const std::vector<wire::MacAddress> old_macs =
      std::exchange(vm.extra_macs, {entry.extra_macs().begin(), entry.extra_macs().end()});
  for (const wire::MacAddress mac : old_macs) {
    if (std::ranges::count(vm.extra_macs, mac) == 0) {
      remove_address(vm, mac);
    }
  }
  for (const wire::MacAddress mac : vm.extra_macs) {
    Entry& address = entries_[mac];
    address.owner = owners.get_or_create({vm.key.vni, mac});
    if (std::ranges::count(address.vms, &vm) == 0) {
      address.vms.insert(std::ranges::lower_bound(address.vms, vm.key.mac, {}, get_primary_mac),
                         &vm);
    }
  }
  if (entry.is_gateway() || gateway_ == &vm) {
    gateway_ = entry.is_gateway() ? &vm : nullptr;
  }
}

void ExtraAddresses::remove_vm(Vm& vm) {
  for (const wire::MacAddress mac : std::exchange(vm.extra_macs, {})) {
    remove_address(vm, mac);
  }
  gateway_ = gateway_ == &vm ? nullptr : gateway_;
}

void ExtraAddresses::remove_address(Vm& vm, wire::MacAddress mac) {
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

Vm* ExtraAddresses::find_sender(wire::MacAddress mac, wire::Ipv4Address host) const {
  for (const std::span<Vm* const> vms : {get_receivers(mac), get_candidates(mac)}) {
    for (Vm* vm : vms) {
      if (vm->placement.may_send_from(host)) {
        return vm;
      }
    }
  }
  return nullptr;
}

bool ExtraAddresses::claim_address(const Vm& vm, wire::MacAddress mac) const {
  if (std::ranges::count(get_candidates(mac), &vm) == 0) {
    return false;
  }
  // A store for every frame would move the cache line between the workers.
  if (const auto entry = entries_.find(mac);
      entry != entries_.end() && entry->second.owner->load() != vm.key.mac) {
    entry->second.owner->store(vm.key.mac);
  }
  return true;
}

}  // namespace overlay::datapath
