#include "inventory/vxlan_port.h"

#include <fmt/format.h>

#include "inventory/validation.h"
#include "wire/udp_port.h"

namespace overlay::inventory {
namespace {

constexpr size_t kMaxListedNameCount = 8;

using NamesByPort = std::map<uint32_t, std::vector<std::string_view>>;

void check_agreement(const NamesByPort& names_by_port) {
  if (names_by_port.size() <= 1) {
    return;
  }
  std::vector<std::string> groups;
  for (const auto& [port, names] : names_by_port) {
    const size_t count = std::min(names.size(), kMaxListedNameCount);
    groups.push_back(
        fmt::format("{} on {}{}", port, fmt::join(std::span(names).first(count), ", "),
                    count < names.size() ? fmt::format(" and {} more", names.size() - count) : ""));
  }
  throw RequestError(RequestError::kInvalid,
                     fmt::format("a fleet has one vxlan_port, but its hosts disagree: {}",
                                 fmt::join(groups, "; ")));
}

}  // namespace

uint32_t get_vxlan_port(const Inventory& inventory) {
  return inventory.get_hosts().empty() ? 0
                                       : inventory.get_hosts().begin()->second.host.vxlan_port();
}

void spread_vxlan_port(const Inventory& inventory, schema::InventoryChange& change) {
  const uint32_t old_port = get_vxlan_port(inventory);
  if (std::ranges::all_of(change.hosts(),
                          [&](const auto& host) { return host.vxlan_port() == old_port; })) {
    return;
  }
  NamesByPort names_by_port;
  absl::flat_hash_set<std::string_view> removed_names(change.removed_hosts().begin(),
                                                      change.removed_hosts().end());
  absl::flat_hash_set<std::string_view> written_names;
  for (const schema::Host& host : change.hosts()) {
    written_names.insert(host.name());
    if (host.vxlan_port() != 0) {
      names_by_port[host.vxlan_port()].push_back(host.name());
    }
  }
  std::vector<const schema::Host*> unwritten_hosts;
  for (const auto& [name, entry] : inventory.get_hosts()) {
    if (!removed_names.contains(name) && !written_names.contains(name)) {
      unwritten_hosts.push_back(&entry.host);
      if (old_port != 0) {
        names_by_port[old_port].push_back(name);
      }
    }
  }
  check_agreement(names_by_port);
  const uint32_t port = names_by_port.begin()->first;
  for (const auto& [name, entry] : inventory.get_hosts()) {
    if (wire::resolve_vxlan_port(old_port) != port && !removed_names.contains(name) &&
        !entry.host.unmanaged() && (entry.host.has_adoption() || !entry.vnis.empty())) {
      reject_entry("host", name,
                   fmt::format("overlayd forwards there on UDP port {}, so vxlan_port cannot "
                               "become {}, as on host '{}'",
                               wire::resolve_vxlan_port(old_port), port,
                               names_by_port.begin()->second.front()));
    }
  }
  for (const schema::Host* host : unwritten_hosts) {
    *change.add_hosts() = *host;
  }
  for (schema::Host& host : *change.mutable_hosts()) {
    host.set_vxlan_port(port);
  }
}

}  // namespace overlay::inventory
