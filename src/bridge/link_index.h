// A set of network devices with lookups whose cost does not depend on its size. No I/O.
#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "bridge/netlink.h"

namespace overlay::bridge {

class LinkIndex {
 public:
  LinkIndex() = default;
  explicit LinkIndex(std::vector<Link> links);

  /// These two invalidate every span and pointer.
  void set_link(Link link);
  void remove_link(int ifindex);

  /// In no particular order.
  std::span<const Link> get_links() const { return links_; }
  /// Null if there is no such device.
  const Link* find_link(int ifindex) const;
  /// The device with the next higher ifindex, or else the lowest. The index must not be empty.
  const Link& get_next_link(int ifindex) const;

  /// Each returns ifindexes in ascending order.
  std::vector<int> list_ports(int master_ifindex) const;
  /// See Link::parent_ifindex.
  std::vector<int> list_children(int parent_ifindex) const;
  std::vector<int> list_vxlan_devices(uint32_t vni) const;
  std::vector<int> list_devices_with_mac(uint64_t mac) const;
  /// Also matches alternative names.
  std::vector<int> list_devices_with_name(const std::string& name) const;

 private:
  enum class Field : uint8_t { kMaster, kParent, kVni, kMac, kName };
  /// A name is stored as its hash.
  using Entry = std::tuple<Field, uint64_t, int>;

  static std::vector<Entry> list_entries(const Link& link);
  std::vector<int> list_ifindexes(Field field, uint64_t value) const;

  std::vector<Link> links_;
  /// Into `links_`, by ifindex.
  std::map<int, size_t> positions_;
  absl::btree_set<Entry> entries_;
};

}  // namespace overlay::bridge
