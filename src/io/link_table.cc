#include "io/link_table.h"

#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/route/addr.h>

#include <charconv>
#include <cstring>
#include <utility>

#include "wire/bytes.h"

namespace overlay::io {
namespace {

/// A dump fails if the kernel's table changes during it.
constexpr int kMaxDumpAttemptCount = 10;

std::optional<LinkTable::Mac> find_vm_mac(nlattr* properties) {
  nlattr* property = nullptr;
  int remaining_size = 0;
  nla_for_each_nested(property, properties, remaining_size) {
    const std::string_view name =
        ::nla_type(property) == IFLA_ALT_IFNAME ? ::nla_get_string(property) : "";
    constexpr std::string_view kLabel = "-mac";
    if (const size_t offset = name.find(kLabel);
        name.starts_with("overlay-vni") && offset != name.npos) {
      uint64_t value = 0;
      std::from_chars(name.begin() + offset + kLabel.size(), name.end(), value, 16);
      LinkTable::Mac mac;
      wire::store_mac(mac.data(), value);
      return mac;
    }
  }
  return std::nullopt;
}

LinkTable::Link parse_link(nlmsghdr* header) {
  std::array<nlattr*, IFLA_MAX + 1> attributes = {};
  ::nlmsg_parse(header, sizeof(ifinfomsg), attributes.data(), IFLA_MAX, nullptr);
  const auto get_ifindex = [&](int type) {
    return attributes[type] == nullptr ? 0 : ::nla_get_s32(attributes[type]);
  };
  LinkTable::Link link;
  link.name = ::nla_get_string(attributes[IFLA_IFNAME]);
  if (const nlattr* info = attributes[IFLA_LINKINFO]) {
    const nlattr* kind = find_nested(info, IFLA_INFO_KIND);
    link.kind = kind == nullptr ? "" : ::nla_get_string(kind);
  }
  ::nla_memcpy(link.mac.data(), attributes[IFLA_ADDRESS], link.mac.size());
  link.master_ifindex = get_ifindex(IFLA_MASTER);
  link.lower_ifindex = attributes[IFLA_LINK_NETNSID] == nullptr ? get_ifindex(IFLA_LINK) : 0;
  if (link.kind == "tun" && attributes[IFLA_PROP_LIST] != nullptr) {
    link.vm_mac = find_vm_mac(attributes[IFLA_PROP_LIST]);
  }
  if (attributes[IFLA_IFALIAS] != nullptr) {
    link.alias = ::nla_get_string(attributes[IFLA_IFALIAS]);
  }
  return link;
}

LinkTable::Addressing classify_address(rtnl_addr* address) {
  using enum LinkTable::Addressing;
  if (::rtnl_addr_get_family(address) == AF_INET) {
    return kConfigured;
  }
  if (::rtnl_addr_get_scope(address) >= RT_SCOPE_LINK) {
    return kNone;
  }
  // The kernel's autoconfiguration sets one of the first two flags, possibly while the address is
  // tentative. It sets neither of the last two.
  const unsigned flags = ::rtnl_addr_get_flags(address);
  return (flags & (IFA_F_TEMPORARY | IFA_F_MANAGETEMPADDR | IFA_F_TENTATIVE)) != 0 &&
                 (flags & (IFA_F_PERMANENT | IFA_F_NOPREFIXROUTE)) == 0
             ? kRouterAdvertisement
             : kConfigured;
}

}  // namespace

LinkTable::LinkTable() {
  ::nl_socket_disable_seq_check(monitor_.get());
  ::nl_socket_set_nonblocking(monitor_.get());
  check_netlink_result(::nl_socket_add_memberships(monitor_.get(), RTNLGRP_LINK,
                                                   RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR, 0),
                       "subscribe to link and address changes");
}

int LinkTable::get_descriptor() const { return ::nl_socket_get_fd(monitor_.get()); }

bool LinkTable::refresh_links() {
  // The kernel reports an overflow as ENOBUFS, which libnl translates to NLE_NOMEM.
  for (int result = 0; result == 0 || result == -NLE_NOMEM;) {
    result = receive_messages(monitor_.get(), [this](nlmsghdr* header) { apply_message(header); });
    are_links_stale_ |= result == -NLE_NOMEM;
  }
  are_addresses_stale_ |= are_links_stale_;
  int result = 0;
  for (int attempt = 0; are_addresses_stale_ && attempt < kMaxDumpAttemptCount; ++attempt) {
    result = are_links_stale_ ? load_links() : 0;
    are_links_stale_ = result < 0;
    result = are_links_stale_ ? result : load_addresses();
    are_addresses_stale_ = result < 0;
  }
  check_netlink_result(result, "list the links and addresses");
  return std::exchange(has_changed_, false);
}

void LinkTable::apply_message(nlmsghdr* header) {
  if (header->nlmsg_type == RTM_NEWADDR || header->nlmsg_type == RTM_DELADDR) {
    const auto* address = static_cast<ifaddrmsg*>(::nlmsg_data(header));
    are_addresses_stale_ |= address->ifa_family == AF_INET || address->ifa_scope < RT_SCOPE_LINK;
    return;
  }
  // A bridge reports its ports again, as AF_BRIDGE. So do wireless events, without an MTU.
  const auto* info = static_cast<ifinfomsg*>(::nlmsg_data(header));
  if (info->ifi_family != AF_UNSPEC ||
      ::nlmsg_find_attr(header, sizeof(ifinfomsg), IFLA_MTU) == nullptr) {
    return;
  }
  const int ifindex = info->ifi_index;
  Link link = parse_link(header);
  const bool exists = header->nlmsg_type == RTM_NEWLINK;
  if (const Link* previous = find_link(ifindex)) {
    if (exists && *previous == link) {
      return;
    }
    const auto ports = ports_.find(previous->master_ifindex);
    ports->second.erase(ifindex);
    if (ports->second.empty()) {
      ports_.erase(ports);
    }
    links_.erase(ifindex);
  }
  if (exists) {
    ports_[link.master_ifindex].insert(ifindex);
    links_[ifindex] = std::move(link);
  }
  has_changed_ = true;
}

int LinkTable::load_links() {
  links_.clear();
  ports_.clear();
  const NetlinkSocket socket = open_netlink_socket(NETLINK_ROUTE);
  // Only with a filter does the kernel size its buffer for the largest link.
  struct {
    nlmsghdr header = {.nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP};
    ifinfomsg info = {};
    nlattr attribute = {sizeof(nlattr) + sizeof(uint32_t), IFLA_EXT_MASK};
    uint32_t filter = RTEXT_FILTER_SKIP_STATS;
  } request;
  request.header.nlmsg_len = sizeof(request);
  ::nl_socket_disable_seq_check(socket.get());
  const int result = ::nl_sendto(socket.get(), &request, sizeof(request));
  return result < 0
             ? result
             : receive_messages(socket.get(), [this](nlmsghdr* header) { apply_message(header); });
}

int LinkTable::load_addresses() {
  nl_cache* addresses = nullptr;
  const int result = ::rtnl_addr_alloc_cache(open_netlink_socket(NETLINK_ROUTE).get(), &addresses);
  if (result < 0) {
    return result;
  }
  const std::unique_ptr<nl_cache, decltype(&::nl_cache_free)> owner(addresses, ::nl_cache_free);
  std::map<int, Addressing> addressing;
  for (nl_object* entry = ::nl_cache_get_first(addresses); entry != nullptr;
       entry = ::nl_cache_get_next(entry)) {
    auto* address = reinterpret_cast<rtnl_addr*>(entry);
    if (const Addressing value = classify_address(address); value != Addressing::kNone) {
      Addressing& highest = addressing[::rtnl_addr_get_ifindex(address)];
      highest = std::max(highest, value);
    }
  }
  has_changed_ |= std::exchange(addressing_, addressing) != addressing;
  return 0;
}

const LinkTable::Link* LinkTable::find_link(int ifindex) const {
  const auto link = links_.find(ifindex);
  return link == links_.end() ? nullptr : &link->second;
}

std::set<int> LinkTable::get_ports(int master_ifindex) const {
  const auto ports = ports_.find(master_ifindex);
  return ports == ports_.end() ? std::set<int>() : ports->second;
}

LinkTable::Addressing LinkTable::get_addressing(int ifindex) const {
  Addressing highest = Addressing::kNone;
  for (const auto& [addressed_ifindex, addressing] : addressing_) {
    const Link* link = find_link(addressed_ifindex);
    if (addressed_ifindex == ifindex || (link != nullptr && link->lower_ifindex == ifindex)) {
      highest = std::max(highest, addressing);
    }
  }
  return highest;
}

}  // namespace overlay::io
