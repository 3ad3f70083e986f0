#include "bridge/link_cache.h"

#include <linux/if_link.h>

#include <algorithm>
#include <utility>

#include "bridge/port_vlans.h"

namespace overlay::bridge {
namespace {

bool may_be_host_device(const Link& link) {
  const bool is_tenant_kind = link.kind == "tun" || link.kind == "vxlan" || link.kind == "bridge" ||
                              (link.kind == "veth" && link.master_ifindex != 0);
  return !is_tenant_kind || !link.address_texts.empty();
}

}  // namespace

bool has_same_state(const Link& left, const Link& right) {
  const auto get_state = [](const Link& link) {
    return std::tie(link.name, link.kind, link.master_ifindex, link.parent_ifindex, link.mac,
                    link.mtu, link.queue_length, link.is_up, link.has_carrier,
                    link.carrier_change_count, link.alternative_names, link.alias, link.root_qdisc);
  };
  return get_state(left) == get_state(right);
}

void LinkCache::read_notifications() { monitor_.read_notifications(stale_); }

LinkCache::Changes LinkCache::refresh_links() {
  // The devices are consistent with each other if none has changed during the last round.
  constexpr int kMaxRoundCount = 4;
  changes_.read_time = std::chrono::steady_clock::now();
  read_notifications();
  for (int round = 0; round < kMaxRoundCount && !stale_.empty(); ++round) {
    if (stale_.has_overflow) {
      read_all_links();
    } else {
      read_stale_links();
      read_vlans();
      if (stale_.has_address_change) {
        read_addresses();
      }
    }
    stale_ = {};
    if (round + 1 < kMaxRoundCount) {
      changes_.read_time = std::chrono::steady_clock::now();
      read_notifications();
    }
  }
  return std::exchange(changes_, {});
}

void LinkCache::read_all_links() {
  LinkIndex index(netlink_.list_links());
  for (const LinkIndex* state : {&index_, &index}) {
    for (const Link& link : state->get_links()) {
      record_change(&link);
    }
  }
  index_ = std::move(index);
}

void LinkCache::read_addresses() {
  std::map<int, LinkAddresses> addresses = netlink_.list_addresses();
  std::vector<Link> changed_links;
  for (const Link& link : index_.get_links()) {
    if (const LinkAddresses& current = addresses[link.ifindex];
        current.texts != link.address_texts) {
      record_change(&link);
      changed_links.push_back(link);
      changed_links.back().addresses = current.ipv4;
      changed_links.back().address_texts = current.texts;
    }
  }
  for (Link& link : changed_links) {
    record_change(&link);
    index_.set_link(std::move(link));
  }
}

void LinkCache::read_stale_links() {
  std::set<int> masters;
  for (const int ifindex : stale_.ifindexes) {
    std::optional<Link> link = netlink_.find_link(ifindex);
    const Link* previous = index_.find_link(ifindex);
    if (link && link->master_ifindex != 0 &&
        (previous == nullptr || !has_same_state(*previous, *link))) {
      masters.insert(link->master_ifindex);
    }
    replace_link(ifindex, std::move(link));
  }
  for (const int ifindex : masters) {
    // The notification of a bridge that was created just now is still unread.
    if (index_.find_link(ifindex) == nullptr) {
      replace_link(ifindex, netlink_.find_link(ifindex));
    }
    read_ports(ifindex);
  }
}

void LinkCache::read_vlans() {
  std::set<int> bridges;
  for (const int ifindex : changes_.ifindexes) {
    if (const Link* link = index_.find_link(ifindex);
        link != nullptr && link->master_ifindex != 0) {
      bridges.insert(link->master_ifindex);
    }
  }
  std::optional<std::map<int, PortVlans>> vlans;
  for (const int bridge : bridges) {
    const std::vector<int> ports = index_.list_ports(bridge);
    if (std::ranges::none_of(ports,
                             [&](int port) { return is_shared_tunnel(*index_.find_link(port)); })) {
      continue;
    }
    if (!vlans) {
      vlans = list_port_vlans();
    }
    for (const int port : ports) {
      Link link = *index_.find_link(port);
      link.vlans = std::move((*vlans)[port]);
      index_.set_link(std::move(link));
    }
  }
}

void LinkCache::read_ports(int master_ifindex) {
  const std::vector<int> ports = index_.list_ports(master_ifindex);
  std::set<int> former_ports(ports.begin(), ports.end());
  for (Link& port : netlink_.list_ports(master_ifindex)) {
    const int ifindex = port.ifindex;
    if (former_ports.erase(ifindex) == 0 || !has_same_state(*index_.find_link(ifindex), port)) {
      replace_link(ifindex, std::move(port));
    }
  }
  for (const int ifindex : former_ports) {
    replace_link(ifindex, netlink_.find_link(ifindex));
  }
}

void LinkCache::replace_link(int ifindex, std::optional<Link> link) {
  const Link* previous = index_.find_link(ifindex);
  record_change(previous);
  if (!link) {
    // The classifier can have an entry for a device that this cache has never listed.
    changes_.ifindexes.insert(ifindex);
    index_.remove_link(ifindex);
    return;
  }
  if (previous != nullptr) {
    link->addresses = previous->addresses;
    link->address_texts = previous->address_texts;
    // It limits the MTU of the VXLAN devices above it.
    if (previous->mtu != link->mtu && link->kind != "vxlan") {
      for (const Link& tunnel : index_.get_links()) {
        if (tunnel.vxlan && std::cmp_equal(tunnel.settings.get_integer(IFLA_VXLAN_LINK), ifindex)) {
          record_change(&tunnel);
        }
      }
    }
  }
  record_change(&*link);
  index_.set_link(*std::move(link));
}

void LinkCache::record_change(const Link* link) {
  if (link != nullptr) {
    changes_.ifindexes.insert(link->ifindex);
    changes_.has_host_device |= may_be_host_device(*link);
  }
}

}  // namespace overlay::bridge
