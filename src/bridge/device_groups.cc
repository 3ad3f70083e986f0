#include "bridge/device_groups.h"

#include <algorithm>

#include "bridge/port_vlans.h"
#include "wire/udp_port.h"

namespace overlay::bridge {
namespace {

/// An ifindex, or the negative of a VNI.
using Node = int64_t;

Node make_network_node(uint32_t vni) { return -Node{vni}; }

template <typename Key>
std::vector<uint32_t> list_vnis(const std::set<std::pair<Key, uint32_t>>& index, const Key& key) {
  std::vector<uint32_t> vnis;
  for (auto entry = index.lower_bound({key, 0}); entry != index.end() && entry->first == key;
       ++entry) {
    vnis.push_back(entry->second);
  }
  return vnis;
}

}  // namespace

/// A graph search with a union-find structure, because some relations are visible from only one of
/// their ends.
class DeviceGroups::Search {
 public:
  Search(DeviceGroups& groups, const Sources& sources)
      : groups_(groups), sources_(sources), links_(sources.links) {}

  void add_members(const DeviceSet& members) {
    for (const int ifindex : members.ifindexes) {
      add_node(ifindex);
    }
    for (const uint32_t vni : members.vnis) {
      add_node(make_network_node(vni));
    }
  }

  Update run_search() {
    while (!unvisited_.empty()) {
      const Node node = unvisited_.back();
      unvisited_.pop_back();
      if (node > 0) {
        visit_device(static_cast<int>(node));
      } else {
        visit_network(static_cast<uint32_t>(-node));
      }
    }
    std::map<Node, Id> ids_by_root;
    for (const auto& [node, parent] : parents_) {
      const auto [id, is_new] = ids_by_root.try_emplace(find_root(node), groups_.next_id_);
      groups_.next_id_ += is_new ? 1 : 0;
      DeviceSet& group = update_.new_groups[id->second];
      if (node > 0) {
        group.ifindexes.insert(static_cast<int>(node));
      } else {
        group.vnis.insert(static_cast<uint32_t>(-node));
      }
    }
    return std::move(update_);
  }

 private:
  void add_node(Node node) {
    if (node != 0 && parents_.try_emplace(node, node).second) {
      unvisited_.push_back(node);
    }
  }

  Node find_root(Node node) {
    while (parents_[node] != node) {
      node = parents_[node] = parents_[parents_[node]];
    }
    return node;
  }

  /// Does nothing if `other` is 0.
  void add_relation(Node node, Node other) {
    if (other != 0) {
      add_node(other);
      const Node root = find_root(node);
      parents_[find_root(other)] = root;
    }
  }

  /// The other members of the node's previous group may have lost a relation to it.
  template <typename Key>
  void dissolve_group(const std::map<Key, Id>& ids, Key key) {
    if (const auto entry = ids.find(key); entry != ids.end()) {
      update_.removed_ids.push_back(entry->second);
      add_members(groups_.remove_group(entry->second));
    }
  }

  bool is_on_bridge_without_tunnel(const Link& port) {
    const auto [entry, is_new] = lacks_tunnel_by_master_.try_emplace(port.master_ifindex);
    if (is_new && port.master_ifindex != 0) {
      entry->second = std::ranges::none_of(links_.list_ports(port.master_ifindex), [&](int other) {
        const std::optional<VxlanSettings>& vxlan = links_.find_link(other)->vxlan;
        return vxlan && vxlan->udp_port == wire::get_vxlan_port();
      });
    }
    return entry->second;
  }

  /// The VLANs of one NIC can be ports of any number of unrelated bridges.
  bool depends_on_parent(const Link& link) const {
    const Link* parent = links_.find_link(link.parent_ifindex);
    return parent != nullptr &&
           (link.kind == "veth" || parent->kind == "bridge" || parent->kind == "tun" ||
            parent->kind == "vxlan" || (parent->kind == "veth" && parent->master_ifindex != 0));
  }

  void visit_device(int ifindex) {
    dissolve_group(groups_.ids_by_ifindex_, ifindex);
    add_relation(ifindex, make_network_node(sources_.read_recorded_vni(ifindex)));
    const Link* link = links_.find_link(ifindex);
    if (link == nullptr) {
      return;
    }
    add_relation(ifindex, link->master_ifindex);
    for (const int port : links_.list_ports(ifindex)) {
      add_relation(ifindex, port);
    }
    add_relation(ifindex, depends_on_parent(*link) ? link->parent_ifindex : 0);
    for (const int child : links_.list_children(ifindex)) {
      add_relation(ifindex, depends_on_parent(*links_.find_link(child)) ? child : 0);
    }
    const auto add_networks = [&](const std::vector<uint32_t>& vnis) {
      for (const uint32_t vni : vnis) {
        add_relation(ifindex, make_network_node(vni));
      }
    };
    add_networks(list_tunnel_vnis(*link));
    add_networks(list_vnis(groups_.vnis_by_name_, link->name));
    for (const std::string& name : link->alternative_names) {
      add_networks(list_vnis(groups_.vnis_by_name_, name));
    }
    if (is_on_bridge_without_tunnel(*link)) {
      add_networks(list_vnis(groups_.vnis_by_mac_, link->mac));
    }
  }

  void visit_network(uint32_t vni) {
    const Node node = make_network_node(vni);
    dissolve_group(groups_.ids_by_vni_, vni);
    NetworkKeys keys = sources_.read_network(vni);
    for (const int ifindex : links_.list_vxlan_devices(vni)) {
      add_relation(node, ifindex);
    }
    for (const std::string& name : keys.names) {
      for (const int ifindex : links_.list_devices_with_name(name)) {
        add_relation(node, ifindex);
      }
    }
    for (const uint64_t mac : keys.port_macs) {
      for (const int ifindex : links_.list_devices_with_mac(mac)) {
        add_relation(node, is_on_bridge_without_tunnel(*links_.find_link(ifindex)) ? ifindex : 0);
      }
    }
    groups_.set_keys(vni, std::move(keys));
  }

  DeviceGroups& groups_;
  const Sources& sources_;
  const LinkIndex& links_;
  std::map<Node, Node> parents_;
  std::vector<Node> unvisited_;
  std::map<int, bool> lacks_tunnel_by_master_;
  Update update_;
};

DeviceGroups::Update DeviceGroups::update_groups(const DeviceSet& changes, const Sources& sources) {
  Search search(*this, sources);
  search.add_members(changes);
  Update update = search.run_search();
  for (const auto& [id, members] : update.new_groups) {
    DeviceSet existing;
    for (const int ifindex : members.ifindexes) {
      if (sources.links.find_link(ifindex) != nullptr) {
        existing.ifindexes.insert(ifindex);
        ids_by_ifindex_[ifindex] = id;
      }
    }
    for (const uint32_t vni : members.vnis) {
      if (!existing.ifindexes.empty() || keys_by_vni_.contains(vni)) {
        existing.vnis.insert(vni);
        ids_by_vni_[vni] = id;
      }
    }
    if (!existing.ifindexes.empty() || !existing.vnis.empty()) {
      groups_[id] = std::move(existing);
    }
  }
  return update;
}

DeviceSet DeviceGroups::remove_group(Id id) {
  DeviceSet members = std::move(groups_.extract(id).mapped());
  for (const int ifindex : members.ifindexes) {
    ids_by_ifindex_.erase(ifindex);
  }
  for (const uint32_t vni : members.vnis) {
    ids_by_vni_.erase(vni);
  }
  return members;
}

void DeviceGroups::set_keys(uint32_t vni, NetworkKeys keys) {
  if (const auto previous = keys_by_vni_.extract(vni)) {
    for (const std::string& name : previous.mapped().names) {
      vnis_by_name_.erase({name, vni});
    }
    for (const uint64_t mac : previous.mapped().port_macs) {
      vnis_by_mac_.erase({mac, vni});
    }
  }
  for (const std::string& name : keys.names) {
    vnis_by_name_.emplace(name, vni);
  }
  for (const uint64_t mac : keys.port_macs) {
    vnis_by_mac_.emplace(mac, vni);
  }
  if (!keys.names.empty()) {
    keys_by_vni_[vni] = std::move(keys);
  }
}

}  // namespace overlay::bridge
