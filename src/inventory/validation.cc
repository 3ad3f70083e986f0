#include "inventory/validation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "common/address.h"
#include "inventory/rules.h"
#include "wire/format.h"

namespace overlay::inventory {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr int kMaxExtraMacCount = 256;
constexpr std::string_view kNameRule =
    "letters, digits, '-', '_' or '.', starting with a letter or a digit";

std::string escape_text(const std::string& text) { return absl::CEscape(text.substr(0, 80)); }

bool is_unicast_address(uint32_t address) { return address >> 24 != 0 && address >> 24 < 224; }

bool is_unicast_mac(uint64_t mac) { return mac != 0 && mac >> 48 == 0 && (mac >> 40 & 1) == 0; }

bool is_ip_address(const std::string& text) {
  in6_addr address = {};
  return common::parse_ipv4(text) || (text.find('\0') == std::string::npos &&
                                      ::inet_pton(AF_INET6, text.c_str(), &address) == 1);
}

void validate_tags(std::string_view entry_type, const std::string& name,
                   const google::protobuf::RepeatedField<uint32_t>& tags) {
  if (static_cast<size_t>(tags.size()) > wire::kMaxTagCount) {
    reject_entry(entry_type, name,
                 fmt::format("{} tags exceed the limit of {}", tags.size(), wire::kMaxTagCount));
  }
  for (const uint32_t tag : tags) {
    if (std::ranges::count(tags, tag) > 1) {
      reject_entry(entry_type, name, fmt::format("tag {} is listed twice", tag));
    }
  }
}

void validate_vm(const schema::Vm& vm) {
  validate_name("vm", vm.name());
  const auto reject = [&](std::string_view cause) { reject_entry("vm", vm.name(), cause); };
  if (!is_unicast_mac(vm.mac())) {
    reject(fmt::format("mac {} is not a unicast address", common::format_mac(vm.mac())));
  }
  if (vm.extra_macs_size() > kMaxExtraMacCount) {
    reject(fmt::format("{} extra_macs exceed the limit of {}", vm.extra_macs_size(),
                       kMaxExtraMacCount));
  }
  for (const uint64_t mac : vm.extra_macs()) {
    if (!is_unicast_mac(mac) || std::ranges::count(vm.extra_macs(), mac) > 1) {
      reject(fmt::format("{} in extra_macs is {}", common::format_mac(mac),
                         is_unicast_mac(mac) ? "listed twice" : "not a unicast address"));
    }
  }
  validate_tags("vm", vm.name(), vm.tags());
  if (!schema::PortType_IsValid(vm.port_type())) {
    reject(fmt::format("port type {} is unknown", static_cast<int>(vm.port_type())));
  }
  if (vm.port_type() == schema::PORT_TYPE_VHOST_USER) {
    if (!vm.interface().empty()) {
      reject("'interface' needs port type tap or adopted");
    }
  } else if ((vm.port_type() != schema::PORT_TYPE_ADOPTED || !vm.interface().empty()) &&
             (vm.interface().size() >= IFNAMSIZ || !is_valid_name(vm.interface()))) {
    reject(fmt::format("a tap or adopted port needs an 'interface' of 1 to {} {}, not '{}'",
                       IFNAMSIZ - 1, kNameRule, escape_text(vm.interface())));
  }
  if (vm.guest_mtu() < kMinGuestMtu || vm.guest_mtu() > kMaxMtu) {
    reject(fmt::format("mtu {} is not from {} to {}", vm.guest_mtu(), kMinGuestMtu, kMaxMtu));
  }
  if (!vm.ip().empty() && !is_ip_address(vm.ip())) {
    reject(fmt::format("ip '{}' is not an IPv4 or IPv6 address", escape_text(vm.ip())));
  }
}

void validate_hosts(const Inventory& inventory, const schema::InventoryChange& change) {
  absl::flat_hash_map<uint32_t, const schema::Host*> hosts_by_address;
  for (const schema::Host& host : change.hosts()) {
    validate_host(host);
    const HostEntry* current = inventory.find_host(host.name());
    if (current != nullptr && current->host.address() != host.address()) {
      reject_entry("host", host.name(),
                   fmt::format("its address {} cannot change; remove the host and add it again",
                               common::format_ipv4(current->host.address())),
                   RequestError::kRefused);
    }
    const HostEntry* owner = inventory.find_host(host.address());
    const schema::Host* other =
        hosts_by_address.try_emplace(host.address(), owner != nullptr ? &owner->host : &host)
            .first->second;
    if (other->name() != host.name()) {
      reject_entry("host", host.name(),
                   fmt::format("address {} belongs to host '{}'",
                               common::format_ipv4(host.address()), other->name()));
    }
  }
}

void validate_networks(const Inventory& inventory, const schema::InventoryChange& change) {
  const absl::flat_hash_set<uint32_t> released_vnis(change.released_vnis().begin(),
                                                    change.released_vnis().end());
  for (const schema::Network& network : change.networks()) {
    validate_network(network);
    if (inventory.get_quarantines().contains(network.vni()) &&
        !released_vnis.contains(network.vni())) {
      reject_entry("network", network.name(),
                   fmt::format("VNI {} is quarantined until every former member host has saved "
                               "the removal of its previous network or is evicted",
                               network.vni()),
                   RequestError::kRetryLater);
    }
    if (inventory.get_quarantines().contains(kEveryUnusedVni) &&
        inventory.find_network(network.vni()) == nullptr) {
      reject_entry("network", network.name(),
                   fmt::format("the store was restored, so VNI {} is quarantined until every "
                               "managed host has saved its new tables or is evicted",
                               network.vni()),
                   RequestError::kRetryLater);
    }
  }
}

/// `vms` has the VMs of one network that could conflict after a change.
void validate_extra_addresses(const std::vector<const schema::Vm*>& vms) {
  const schema::Vm* gateway = nullptr;
  absl::flat_hash_map<uint64_t, const schema::Vm*> listers;
  for (const schema::Vm* vm : vms) {
    if (vm->is_gateway() && gateway != nullptr) {
      reject_entry("vm", vm->name(),
                   fmt::format("its network already has the gateway '{}'", gateway->name()));
    }
    gateway = vm->is_gateway() ? vm : gateway;
    for (const uint64_t mac : vm->extra_macs()) {
      listers[mac] = vm;
    }
  }
  for (const schema::Vm* vm : vms) {
    if (const auto lister = listers.find(vm->mac()); lister != listers.end()) {
      reject_entry("vm", lister->second->name(),
                   fmt::format("{} in extra_macs is the mac of vm '{}'",
                               common::format_mac(vm->mac()), vm->name()));
    }
  }
}

void validate_extra_addresses(const Inventory& inventory, const schema::InventoryChange& change,
                              const absl::flat_hash_set<std::string>& replaced_names) {
  std::map<uint32_t, std::vector<const schema::Vm*>> vms_by_vni;
  for (const schema::Vm& vm : change.vms()) {
    const auto [entry, is_first] = vms_by_vni.try_emplace(vm.vni());
    if (const NetworkEntry* network = inventory.find_network(vm.vni());
        is_first && network != nullptr) {
      for (const schema::Vm* member : network->vms_with_extra_addresses) {
        if (!replaced_names.contains(member->name())) {
          entry->second.push_back(member);
        }
      }
    }
    for (const uint64_t mac : vm.extra_macs()) {
      const schema::Vm* owner = inventory.find_vm(vm.vni(), mac);
      if (owner != nullptr && !owner->is_gateway() && !replaced_names.contains(owner->name())) {
        entry->second.push_back(owner);
      }
    }
    entry->second.push_back(&vm);
  }
  for (const auto& [vni, vms] : vms_by_vni) {
    validate_extra_addresses(vms);
  }
}

void validate_vms(const Inventory& inventory, const schema::InventoryChange& change) {
  absl::flat_hash_set<std::string> replaced_names(change.removed_vms().begin(),
                                                  change.removed_vms().end());
  for (const schema::Vm& vm : change.vms()) {
    replaced_names.insert(vm.name());
  }
  // Returns the VM that holds a key: a remaining one, or else the first written one.
  const auto claim_key = [&](auto& owners, auto key, const schema::Vm* current,
                             const schema::Vm& vm) {
    const bool is_remaining = current != nullptr && !replaced_names.contains(current->name());
    return owners.try_emplace(std::move(key), is_remaining ? current : &vm).first->second;
  };

  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, const schema::Vm*> mac_owners;
  absl::flat_hash_map<std::pair<uint32_t, std::string>, const schema::Vm*> interface_owners;
  for (const schema::Vm& vm : change.vms()) {
    validate_vm(vm);
    const schema::Vm* owner = claim_key(mac_owners, std::pair(vm.vni(), vm.mac()),
                                        inventory.find_vm(vm.vni(), vm.mac()), vm);
    if (owner != &vm) {
      reject_entry("vm", vm.name(),
                   fmt::format("mac {} belongs to vm '{}' in the same network",
                               common::format_mac(vm.mac()), owner->name()));
    }
    for (const uint32_t address : get_locations(vm)) {
      const std::string& interface = get_interface(vm, address);
      if (interface.empty()) {
        continue;
      }
      const HostEntry* host = inventory.find_host(address);
      const bool is_in_use = host != nullptr && host->interfaces.contains(interface);
      owner = claim_key(interface_owners, std::pair(address, interface),
                        is_in_use ? host->interfaces.at(interface) : nullptr, vm);
      if (owner != &vm) {
        reject_entry("vm", vm.name(),
                     fmt::format("interface '{}' belongs to vm '{}' on the same host", interface,
                                 owner->name()));
      }
    }
  }
  validate_extra_addresses(inventory, change, replaced_names);
}

template <typename Entries, typename IsPresent>
void validate_count(std::string_view entry_type, size_t remaining_count, const Entries& written,
                    IsPresent is_present, size_t limit) {
  const size_t count =
      remaining_count + written.size() - std::ranges::count_if(written, is_present);
  if (count > limit) {
    throw RequestError(RequestError::kInvalid,
                       fmt::format("{} {}s exceed the limit of {}", count, entry_type, limit));
  }
}

/// A total that already exceeds `limit` may stay or fall.
void validate_total(std::string_view description, size_t current_count, size_t count,
                    size_t limit) {
  if (count > std::max(limit, current_count)) {
    throw RequestError(RequestError::kInvalid, fmt::format("{} {} in all exceed the limit of {}",
                                                           count, description, limit));
  }
}

void validate_totals(const Inventory& inventory, const schema::InventoryChange& change) {
  size_t rule_count = inventory.get_rule_count();
  size_t extra_mac_count = inventory.get_extra_mac_count();
  const auto subtract_network = [&](uint32_t vni) {
    const NetworkEntry* entry = inventory.find_network(vni);
    rule_count -= entry != nullptr ? measure_rules(entry->network) : 0;
  };
  const auto subtract_vm = [&](const std::string& name) {
    const schema::Vm* vm = inventory.find_vm(name);
    extra_mac_count -= vm != nullptr ? vm->extra_macs_size() : 0;
  };
  std::ranges::for_each(change.removed_networks(), subtract_network);
  std::ranges::for_each(change.removed_vms(), subtract_vm);
  for (const schema::Network& network : change.networks()) {
    subtract_network(network.vni());
    rule_count += measure_rules(network);
  }
  for (const schema::Vm& vm : change.vms()) {
    subtract_vm(vm.name());
    extra_mac_count += vm.extra_macs_size();
  }
  validate_total("rules", inventory.get_rule_count(), rule_count, kMaxTotalRuleCount);
  validate_total("extra_macs", inventory.get_extra_mac_count(), extra_mac_count,
                 kMaxTotalExtraMacCount);
}

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
                  character == '.';
         });
}

void reject_entry(std::string_view entry_type, const std::string& name, std::string_view cause,
                  RequestError::Kind kind) {
  throw RequestError(kind, fmt::format("{} '{}': {}", entry_type, escape_text(name), cause),
                     fmt::format("{} {}", entry_type, name.substr(0, 1000)));
}

void validate_name(std::string_view entry_type, const std::string& name) {
  if (!is_valid_name(name)) {
    reject_entry(entry_type, name, fmt::format("a name has 1 to {} {}", kMaxNameLength, kNameRule));
  }
}

void validate_host(const schema::Host& host) {
  validate_name("host", host.name());
  const auto reject = [&](std::string_view cause) { reject_entry("host", host.name(), cause); };
  if (!is_unicast_address(host.address())) {
    reject(fmt::format("address {} is not a unicast address", common::format_ipv4(host.address())));
  }
  if (!host.rack().empty() && !is_valid_name(host.rack())) {
    reject(fmt::format("rack '{}' must have 1 to {} {}", escape_text(host.rack()), kMaxNameLength,
                       kNameRule));
  }
  if (host.vxlan_port() > UINT16_MAX || host.vxlan_port() == wire::kFormatHistory[1].udp_port ||
      wire::is_lane_port(host.vxlan_port())) {
    reject(fmt::format("vxlan_port {} is no UDP port, or is that of Geneve or of a lane",
                       host.vxlan_port()));
  }
  if (host.exempt() && !host.unmanaged()) {
    reject("only an unmanaged host can be exempt");
  }
  if (host.underlay_mtu() != 0 &&
      (host.underlay_mtu() < kMinUnderlayMtu || host.underlay_mtu() > kMaxMtu)) {
    reject(fmt::format("underlay_mtu {} is not from {} to {}", host.underlay_mtu(), kMinUnderlayMtu,
                       kMaxMtu));
  }
}

void validate_network(const schema::Network& network) {
  validate_name("network", network.name());
  validate_tags("network", network.name(), network.default_tags());
  if (network.vni() == 0 || network.vni() >= wire::kManagementVni) {
    reject_entry(
        "network", network.name(),
        fmt::format("vni {} is not from 1 to {}", network.vni(), wire::kManagementVni - 1));
  }
}

void validate_change(const Inventory& inventory, const schema::InventoryChange& change) {
  validate_count(
      "host", inventory.get_hosts().size() - change.removed_hosts_size(), change.hosts(),
      [&](const auto& host) { return inventory.find_host(host.name()) != nullptr; }, kMaxHostCount);
  validate_count(
      "network", inventory.get_networks().size() - change.removed_networks_size(),
      change.networks(),
      [&](const auto& network) { return inventory.find_network(network.vni()) != nullptr; },
      kMaxNetworkCount);
  validate_count(
      "VM", inventory.get_vms().size() - change.removed_vms_size(), change.vms(),
      [&](const auto& vm) { return inventory.find_vm(vm.name()) != nullptr; }, kMaxVmCount);
  validate_totals(inventory, change);
  validate_hosts(inventory, change);
  validate_networks(inventory, change);
  validate_vms(inventory, change);
}

}  // namespace overlay::inventory
