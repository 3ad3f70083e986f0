#include "bridge/link_index.h"

#include <algorithm>

#include "bridge/port_vlans.h"

namespace overlay::bridge {
namespace {

uint64_t hash_name(const std::string& name) { return std::hash<std::string>()(name); }

}  // namespace

LinkIndex::LinkIndex(std::vector<Link> links) {
  for (Link& link : links) {
    set_link(std::move(link));
  }
}

std::vector<LinkIndex::Entry> LinkIndex::list_entries(const Link& link) {
  std::vector<Entry> entries;
  const auto add_entry = [&](Field field, uint64_t value) {
    if (value != 0) {
      entries.emplace_back(field, value, link.ifindex);
    }
  };
  add_entry(Field::kMaster, link.master_ifindex);
  add_entry(Field::kParent, link.parent_ifindex);
  add_entry(Field::kMac, link.mac);
  add_entry(Field::kName, hash_name(link.name));
  for (const std::string& name : link.alternative_names) {
    add_entry(Field::kName, hash_name(name));
  }
  for (const uint32_t vni : list_tunnel_vnis(link)) {
    add_entry(Field::kVni, vni);
  }
  return entries;
}

void LinkIndex::set_link(Link link) {
  remove_link(link.ifindex);
  for (const Entry& entry : list_entries(link)) {
    entries_.insert(entry);
  }
  positions_[link.ifindex] = links_.size();
  links_.push_back(std::move(link));
}

void LinkIndex::remove_link(int ifindex) {
  const auto position = positions_.find(ifindex);
  if (position == positions_.end()) {
    return;
  }
  Link& link = links_[position->second];
  for (const Entry& entry : list_entries(link)) {
    entries_.erase(entry);
  }
  positions_[links_.back().ifindex] = position->second;
  std::swap(link, links_.back());
  links_.pop_back();
  positions_.erase(position);
}

const Link* LinkIndex::find_link(int ifindex) const {
  const auto position = positions_.find(ifindex);
  return position != positions_.end() ? &links_[position->second] : nullptr;
}

const Link& LinkIndex::get_next_link(int ifindex) const {
  const auto position = positions_.upper_bound(ifindex);
  return links_[(position != positions_.end() ? position : positions_.begin())->second];
}

std::vector<int> LinkIndex::list_ifindexes(Field field, uint64_t value) const {
  std::vector<int> ifindexes;
  for (auto entry = entries_.lower_bound({field, value, 0});
       entry != entries_.end() && std::get<0>(*entry) == field && std::get<1>(*entry) == value;
       ++entry) {
    ifindexes.push_back(std::get<2>(*entry));
  }
  return ifindexes;
}

std::vector<int> LinkIndex::list_ports(int master_ifindex) const {
  return list_ifindexes(Field::kMaster, master_ifindex);
}

std::vector<int> LinkIndex::list_children(int parent_ifindex) const {
  return list_ifindexes(Field::kParent, parent_ifindex);
}

std::vector<int> LinkIndex::list_vxlan_devices(uint32_t vni) const {
  return list_ifindexes(Field::kVni, vni);
}

std::vector<int> LinkIndex::list_devices_with_mac(uint64_t mac) const {
  return list_ifindexes(Field::kMac, mac);
}

std::vector<int> LinkIndex::list_devices_with_name(const std::string& name) const {
  std::vector<int> ifindexes = list_ifindexes(Field::kName, hash_name(name));
  std::erase_if(ifindexes, [&](int ifindex) {
    const Link& link = *find_link(ifindex);
    return link.name != name && std::ranges::count(link.alternative_names, name) == 0;
  });
  return ifindexes;
}

}  // namespace overlay::bridge
