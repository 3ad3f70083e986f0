#include "adopt/netlink.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_bridge.h>
#include <netlink/msg.h>
#include <netlink/route/addr.h>
#include <netlink/route/link.h>
#include <netlink/route/link/bridge.h>
#include <netlink/route/link/vxlan.h>
#include <netlink/route/neighbour.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "common/address.h"

namespace overlay::adopt {
namespace {

using Cache = std::unique_ptr<nl_cache, decltype(&nl_cache_free)>;
using LinkObject = std::unique_ptr<rtnl_link, decltype(&rtnl_link_put)>;

void check_result(int result, std::string_view operation) {
  if (result < 0) {
    throw std::runtime_error(fmt::format("{}: {}", operation, nl_geterror(result)));
  }
}

uint64_t load_big_endian(const void* data, size_t size) {
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value = value << 8 | static_cast<const uint8_t*>(data)[index];
  }
  return value;
}

uint32_t get_ipv4_address(nl_addr* address) {
  return nl_addr_get_family(address) == AF_INET
             ? load_big_endian(nl_addr_get_binary_addr(address), 4)
             : 0;
}

Cache load_link_cache(nl_sock* socket, int family) {
  nl_cache* cache = nullptr;
  check_result(rtnl_link_alloc_cache(socket, family, &cache), "list network devices");
  return {cache, nl_cache_free};
}

VxlanSettings read_vxlan_settings(rtnl_link* link) {
  VxlanSettings settings;
  rtnl_link_vxlan_get_id(link, &settings.vni);
  rtnl_link_vxlan_get_port(link, &settings.udp_port);
  if (nl_addr* local = nullptr; rtnl_link_vxlan_get_local(link, &local) == 0) {
    settings.local_address = get_ipv4_address(local);
    nl_addr_put(local);
  }
  uint32_t flags = 0;
  rtnl_link_vxlan_get_flags(link, &flags);
  settings.has_extensions = rtnl_link_vxlan_get_collect_metadata(link) > 0 ||
                            (flags & (RTNL_LINK_VXLAN_F_GBP | RTNL_LINK_VXLAN_F_GPE)) != 0;
  return settings;
}

Link read_link(rtnl_link* object) {
  const char* kind = rtnl_link_get_type(object);
  const unsigned flags = rtnl_link_get_flags(object);
  Link link{.ifindex = rtnl_link_get_ifindex(object),
            .name = rtnl_link_get_name(object),
            .kind = kind != nullptr ? kind : "",
            .master_ifindex = rtnl_link_get_master(object),
            .mtu = rtnl_link_get_mtu(object),
            .queue_length = rtnl_link_get_txqlen(object),
            .is_up = (flags & IFF_UP) != 0,
            .has_carrier = (flags & IFF_LOWER_UP) != 0};
  if (rtnl_link_is_vxlan(object) != 0) {
    link.vxlan = read_vxlan_settings(object);
  }
  return link;
}

template <typename Modify>
void change_link(nl_sock* socket, int ifindex, Modify modify) {
  const LinkObject link(rtnl_link_alloc(), rtnl_link_put);
  const LinkObject changes(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), ifindex);
  modify(changes.get());
  check_result(rtnl_link_change(socket, link.get(), changes.get(), 0),
               fmt::format("change network device {}", ifindex));
}

// libnl's neighbor objects omit the destination of an AF_BRIDGE entry and merge the entries of one
// MAC address, so forwarding entries are built and parsed as attributes.
int append_fdb_entry(nl_msg* message, void* entries) {
  nlmsghdr* header = nlmsg_hdr(message);
  std::array<nlattr*, NDA_MAX + 1> attributes{};
  if (nlmsg_parse(header, sizeof(ndmsg), attributes.data(), NDA_MAX, nullptr) < 0 ||
      attributes[NDA_LLADDR] == nullptr || nla_len(attributes[NDA_LLADDR]) != ETH_ALEN) {
    return NL_SKIP;
  }
  const auto* neighbor = static_cast<const ndmsg*>(nlmsg_data(header));
  FdbEntry entry{.ifindex = neighbor->ndm_ifindex,
                 .mac = load_big_endian(nla_data(attributes[NDA_LLADDR]), ETH_ALEN)};
  if (attributes[NDA_DST] != nullptr && nla_len(attributes[NDA_DST]) == 4) {
    entry.remote_address = ntohl(nla_get_u32(attributes[NDA_DST]));
  } else if (attributes[NDA_MASTER] == nullptr || attributes[NDA_VLAN] != nullptr) {
    return NL_SKIP;
  }
  if ((neighbor->ndm_state & (NUD_PERMANENT | NUD_NOARP)) == 0) {
    entry.kind = FdbEntry::Kind::kLearned;
  } else if (!entry.remote_address && (neighbor->ndm_state & NUD_PERMANENT) != 0) {
    entry.kind = FdbEntry::Kind::kBridgeAddress;
  }
  static_cast<std::vector<FdbEntry>*>(entries)->push_back(entry);
  return NL_OK;
}

int send_fdb_request(nl_sock* socket, int type, int flags, const FdbEntry& entry) {
  ndmsg neighbor{.ndm_family = AF_BRIDGE, .ndm_ifindex = entry.ifindex};
  neighbor.ndm_state = entry.remote_address ? NUD_PERMANENT : NUD_NOARP;
  neighbor.ndm_flags = entry.remote_address ? NTF_SELF : NTF_MASTER;
  const uint64_t mac = htobe64(entry.mac << 16);
  nl_msg* message = nlmsg_alloc_simple(type, flags);
  nlmsg_append(message, &neighbor, sizeof neighbor, NLMSG_ALIGNTO);
  nla_put(message, NDA_LLADDR, ETH_ALEN, &mac);
  if (entry.remote_address) {
    nla_put_u32(message, NDA_DST, htonl(*entry.remote_address));
  }
  return nl_send_sync(socket, message);
}

}  // namespace

Netlink::Netlink() : socket_(nl_socket_alloc(), nl_socket_free) {
  check_result(nl_connect(socket_.get(), NETLINK_ROUTE), "open a netlink socket");
}

std::vector<Link> Netlink::list_links() {
  const Cache link_cache = load_link_cache(socket_.get(), AF_UNSPEC);
  std::vector<Link> links;
  for (nl_object* object = nl_cache_get_first(link_cache.get()); object != nullptr;
       object = nl_cache_get_next(object)) {
    links.push_back(read_link(reinterpret_cast<rtnl_link*>(object)));
  }

  nl_cache* cache = nullptr;
  check_result(rtnl_addr_alloc_cache(socket_.get(), &cache), "list addresses");
  const Cache address_cache(cache, nl_cache_free);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr;
       object = nl_cache_get_next(object)) {
    auto* address = reinterpret_cast<rtnl_addr*>(object);
    const auto link = std::ranges::find(links, rtnl_addr_get_ifindex(address), &Link::ifindex);
    if (link != links.end() && rtnl_addr_get_family(address) == AF_INET &&
        rtnl_addr_get_scope(address) == RT_SCOPE_UNIVERSE) {
      link->addresses.push_back(get_ipv4_address(rtnl_addr_get_local(address)));
    }
  }
  return links;
}

void Netlink::set_link_up(int ifindex, bool is_up) {
  change_link(socket_.get(), ifindex, [&](rtnl_link* changes) {
    (is_up ? rtnl_link_set_flags : rtnl_link_unset_flags)(changes, IFF_UP);
  });
}

void Netlink::set_queue_length(int ifindex, uint32_t packet_count) {
  change_link(socket_.get(), ifindex,
              [&](rtnl_link* changes) { rtnl_link_set_txqlen(changes, packet_count); });
}

bool Netlink::is_port_forwarding(int ifindex) {
  const LinkObject port(rtnl_link_get(load_link_cache(socket_.get(), AF_BRIDGE).get(), ifindex),
                        rtnl_link_put);
  return port && rtnl_link_bridge_get_port_state(port.get()) == BR_STATE_FORWARDING;
}

std::vector<FdbEntry> Netlink::list_fdb_entries() {
  ndmsg request{.ndm_family = AF_BRIDGE};
  check_result(nl_send_simple(socket_.get(), RTM_GETNEIGH, NLM_F_DUMP, &request, sizeof request),
               "request forwarding entries");
  std::vector<FdbEntry> entries;
  const std::unique_ptr<nl_cb, decltype(&nl_cb_put)> callbacks(nl_cb_alloc(NL_CB_DEFAULT),
                                                               nl_cb_put);
  nl_cb_set(callbacks.get(), NL_CB_VALID, NL_CB_CUSTOM, append_fdb_entry, &entries);
  check_result(nl_recvmsgs(socket_.get(), callbacks.get()), "list forwarding entries");
  return entries;
}

void Netlink::add_fdb_entry(const FdbEntry& entry) {
  const int flags = NLM_F_CREATE | (entry.mac == 0 ? NLM_F_APPEND : NLM_F_REPLACE);
  check_result(send_fdb_request(socket_.get(), RTM_NEWNEIGH, flags, entry),
               "add the forwarding entry for " + common::format_mac(entry.mac));
}

void Netlink::remove_fdb_entry(const FdbEntry& entry) {
  if (const int result = send_fdb_request(socket_.get(), RTM_DELNEIGH, 0, entry);
      result != -NLE_OBJ_NOTFOUND) {
    check_result(result, "remove the forwarding entry for " + common::format_mac(entry.mac));
  }
}

}  // namespace overlay::adopt
