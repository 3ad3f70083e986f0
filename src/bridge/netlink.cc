#include "bridge/netlink.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_bridge.h>
#include <linux/if_ether.h>
#include <linux/net_namespace.h>
#include <linux/pkt_sched.h>
#include <netlink/msg.h>
#include <netlink/route/addr.h>
#include <netlink/route/classifier.h>
#include <netlink/route/link.h>
#include <netlink/route/link/veth.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <set>
#include <span>
#include <stdexcept>

#include "bridge/port_vlans.h"
#include "common/address.h"

namespace overlay::bridge {
namespace {

using Cache = std::unique_ptr<nl_cache, decltype(&nl_cache_free)>;
using io::check_netlink_result;
using io::make_netlink_request;
using io::NetlinkLink;
using io::NetlinkMessage;

uint64_t load_big_endian(const void* data, size_t size) {
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value = value << 8 | static_cast<const uint8_t*>(data)[index];
  }
  return value;
}

template <typename Object, typename Load>
void visit_objects(Load load, std::string_view operation,
                   const std::function<void(Object*)>& visit) {
  nl_cache* cache = nullptr;
  check_netlink_result(load(&cache), operation);
  const Cache owner(cache, nl_cache_free);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr;
       object = nl_cache_get_next(object)) {
    visit(reinterpret_cast<Object*>(object));
  }
}

/// Repeats a dump that a concurrent change has interrupted.
template <typename Entry, typename Request>
std::vector<Entry> dump_entries(nl_sock* socket, int type, Request request,
                                void (*append_entry)(nlmsghdr*, std::vector<Entry>&),
                                std::string_view operation) {
  constexpr int kMaxAttemptCount = 20;
  for (int attempt = 1;; ++attempt) {
    std::vector<Entry> entries;
    const int result = io::run_query(socket, make_netlink_request(type, NLM_F_DUMP, request),
                                     [&](nlmsghdr* header) { append_entry(header, entries); });
    if (result != -NLE_DUMP_INTR || attempt == kMaxAttemptCount) {
      check_netlink_result(result, operation);
      return entries;
    }
  }
}

std::vector<std::pair<uint16_t, std::string>> split_attributes(std::string_view bytes) {
  std::vector<std::pair<uint16_t, std::string>> attributes;
  int size = static_cast<int>(bytes.size());
  for (const auto* attribute = reinterpret_cast<const nlattr*>(bytes.data());
       nla_ok(attribute, size) != 0; attribute = nla_next(attribute, &size)) {
    attributes.emplace_back(
        nla_type(attribute),
        std::string(static_cast<const char*>(nla_data(attribute)), nla_len(attribute)));
  }
  return attributes;
}

Attributes parse_attributes(std::string_view bytes) {
  Attributes attributes;
  std::ranges::move(split_attributes(bytes), std::inserter(attributes, attributes.end()));
  return attributes;
}

std::string get_text(const std::string& payload) { return payload.substr(0, payload.find('\0')); }

// libnl's link objects drop the attributes that it does not know, and a take-over must see them.
void append_link(nlmsghdr* header, std::vector<Link>& links) {
  const auto* info = static_cast<const ifinfomsg*>(nlmsg_data(header));
  Attributes attributes =
      parse_attributes({reinterpret_cast<const char*>(nlmsg_attrdata(header, sizeof *info)),
                        static_cast<size_t>(nlmsg_attrlen(header, sizeof *info))});
  Attributes kind = parse_attributes(attributes[IFLA_LINKINFO]);
  const std::string& mac = attributes[IFLA_ADDRESS];
  rtnl_link_stats64 statistics{};
  attributes[IFLA_STATS64].copy(reinterpret_cast<char*>(&statistics), sizeof statistics);
  Link link{
      .ifindex = info->ifi_index,
      .name = get_text(attributes[IFLA_IFNAME]),
      .kind = get_text(kind[IFLA_INFO_KIND]),
      .master_ifindex = static_cast<int>(attributes.get_integer(IFLA_MASTER)),
      .parent_ifindex = attributes.contains(IFLA_LINK_NETNSID)
                            ? 0
                            : static_cast<int>(attributes.get_integer(IFLA_LINK)),
      .mac = mac.size() == ETH_ALEN ? load_big_endian(mac.data(), ETH_ALEN) : 0,
      .mtu = static_cast<uint32_t>(attributes.get_integer(IFLA_MTU)),
      .max_mtu = static_cast<uint32_t>(attributes.get_integer(IFLA_MAX_MTU)),
      .queue_length = static_cast<uint32_t>(attributes.get_integer(IFLA_TXQLEN)),
      .transmit_drop_count = statistics.tx_dropped,
      .carrier_change_count = static_cast<uint32_t>(attributes.get_integer(IFLA_CARRIER_CHANGES)),
      .is_up = (info->ifi_flags & IFF_UP) != 0,
      .has_carrier = (info->ifi_flags & IFF_LOWER_UP) != 0,
      .has_xdp_program = parse_attributes(attributes[IFLA_XDP]).get_integer(IFLA_XDP_ATTACHED) != 0,
      .alias = get_text(attributes[IFLA_IFALIAS]),
      .root_qdisc = get_text(attributes[IFLA_QDISC]),
      .settings = parse_attributes(kind[IFLA_INFO_DATA]),
      .port_settings = parse_attributes(kind[IFLA_INFO_SLAVE_DATA])};
  for (const auto& [type, name] : split_attributes(attributes[IFLA_PROP_LIST])) {
    link.alternative_names.push_back(get_text(name));
  }
  if (link.kind == "vxlan") {
    link.vxlan = {.vni = static_cast<uint32_t>(link.settings.get_integer(IFLA_VXLAN_ID)),
                  .udp_port = ntohs(link.settings.get_integer(IFLA_VXLAN_PORT)),
                  .local_address = ntohl(link.settings.get_integer(IFLA_VXLAN_LOCAL))};
  }
  links.push_back(std::move(link));
}

/// Returns a libnl error code.
int query_link(nl_sock* socket, int ifindex, const char* name, std::vector<Link>& links) {
  nl_msg* request = nullptr;
  int result = rtnl_link_build_get_request(ifindex, name, &request);
  const auto read_link = [&](nlmsghdr* header) { append_link(header, links); };
  result = result < 0 ? result : io::run_query(socket, {request, nlmsg_free}, read_link);
  return result < 0 ? result : nl_wait_for_ack(socket);
}

void append_namespace_id(nlmsghdr* header, std::vector<int>& ids) {
  const nlattr* id = nlmsg_find_attr(header, sizeof(rtgenmsg), NETNSA_NSID);
  ids.push_back(nla_get_s32(id));
}

/// A request with one 32-bit attribute, in the layout of the message.
template <typename Header>
struct RequestWithAttribute {
  alignas(NLMSG_ALIGNTO) Header header{};
  alignas(NLMSG_ALIGNTO) uint16_t attribute_size = NLA_HDRLEN + sizeof(int32_t);
  uint16_t attribute_type = 0;
  int32_t value = 0;
};

int change_alternative_name(nl_sock* socket, int type, int flags, int ifindex,
                            const std::string& name) {
  ifinfomsg info{.ifi_index = ifindex};
  const NetlinkMessage request = make_netlink_request(type, flags, info);
  nl_msg* message = request.get();
  nlattr* properties = nla_nest_start(message, IFLA_PROP_LIST | NLA_F_NESTED);
  nla_put_string(message, IFLA_ALT_IFNAME, name.c_str());
  nla_nest_end(message, properties);
  return io::run_request(socket, request);
}

template <typename Modify>
void change_link(nl_sock* socket, int ifindex, Modify modify) {
  const NetlinkLink link(rtnl_link_alloc(), rtnl_link_put);
  const NetlinkLink changes(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), ifindex);
  modify(changes.get());
  check_netlink_result(rtnl_link_change(socket, link.get(), changes.get(), 0),
                       fmt::format("change network device {}", ifindex));
}

struct DumpedFdbEntry {
  FdbEntry entry;
  /// Both are 0 for an entry of a VXLAN device. `entry` does not have the VLAN yet.
  int bridge_ifindex;
  uint16_t vlan;
};

/// Linux adds a static entry once without a VLAN and once for each VLAN of its port, with or
/// without `vlan_filtering`. Returns the bridges for which it matters which of those are read.
std::set<int> list_bridges_with_vlan_entries(std::span<const DumpedFdbEntry> dump) {
  std::set<std::reference_wrapper<const FdbEntry>, std::less<FdbEntry>> entries_without_vlan;
  for (const DumpedFdbEntry& dumped : dump) {
    if (dumped.bridge_ifindex != 0 && dumped.vlan == 0) {
      entries_without_vlan.insert(dumped.entry);
    }
  }
  std::set<int> ifindexes;
  for (const DumpedFdbEntry& dumped : dump) {
    if (dumped.vlan != 0 && !entries_without_vlan.contains(dumped.entry)) {
      ifindexes.insert(dumped.bridge_ifindex);
    }
  }
  return ifindexes;
}

// libnl's neighbor objects omit the destination of an AF_BRIDGE entry and merge the entries of one
// MAC address, so forwarding entries are built and parsed as attributes.
void append_fdb_entry(nlmsghdr* header, std::vector<DumpedFdbEntry>& entries) {
  std::array<nlattr*, NDA_MAX + 1> attributes{};
  if (nlmsg_parse(header, sizeof(ndmsg), attributes.data(), NDA_MAX, nullptr) < 0 ||
      attributes[NDA_LLADDR] == nullptr || nla_len(attributes[NDA_LLADDR]) != ETH_ALEN) {
    return;
  }
  const auto* neighbor = static_cast<const ndmsg*>(nlmsg_data(header));
  FdbEntry entry{.ifindex = neighbor->ndm_ifindex,
                 .mac = load_big_endian(nla_data(attributes[NDA_LLADDR]), ETH_ALEN)};
  if (attributes[NDA_DST] != nullptr || attributes[NDA_NH_ID] != nullptr) {
    const bool is_ipv4 = attributes[NDA_DST] != nullptr && nla_len(attributes[NDA_DST]) == 4;
    entry.remote_address = is_ipv4 ? ntohl(nla_get_u32(attributes[NDA_DST])) : 0;
    entry.is_movable = (neighbor->ndm_flags & NTF_EXT_LEARNED) != 0 &&
                       (neighbor->ndm_state & (NUD_PERMANENT | NUD_NOARP)) == 0;
    entry.source_vni =
        attributes[NDA_SRC_VNI] != nullptr ? nla_get_u32(attributes[NDA_SRC_VNI]) : 0;
    entry.has_overrides =
        !is_ipv4 || attributes[NDA_PORT] != nullptr ||
        (attributes[NDA_VNI] != nullptr && nla_get_u32(attributes[NDA_VNI]) != entry.source_vni);
    for (const uint16_t type : {NDA_DST, NDA_PORT, NDA_VNI, NDA_IFINDEX}) {
      if (attributes[type] != nullptr && (type != NDA_DST || !is_ipv4)) {
        entry.destination_attributes[type].assign(
            static_cast<const char*>(nla_data(attributes[type])), nla_len(attributes[type]));
      }
    }
  } else if (attributes[NDA_MASTER] == nullptr) {
    return;
  } else {
    entry.is_movable = (neighbor->ndm_flags & NTF_STICKY) == 0;
  }
  if ((neighbor->ndm_state & (NUD_PERMANENT | NUD_NOARP)) == 0) {
    entry.kind = FdbEntry::Kind::kLearned;
    if (attributes[NDA_CACHEINFO] != nullptr) {
      // Ages in units of 10 ms. The margin covers the round trip of a request and its reply.
      constexpr uint32_t kReplyMargin = 5;
      const auto* ages = static_cast<const nda_cacheinfo*>(nla_data(attributes[NDA_CACHEINFO]));
      entry.is_unanswered = ages->ndm_used > ages->ndm_updated + kReplyMargin;
    }
  } else if (!entry.remote_address && (neighbor->ndm_state & NUD_PERMANENT) != 0) {
    entry.kind = FdbEntry::Kind::kBridgeAddress;
  }
  const auto get_integer = [&](int type, auto get) {
    return attributes[type] != nullptr && !entry.remote_address ? get(attributes[type]) : 0;
  };
  entries.push_back({entry, static_cast<int>(get_integer(NDA_MASTER, nla_get_u32)),
                     static_cast<uint16_t>(get_integer(NDA_VLAN, nla_get_u16))});
}

void append_secondary_address(nlmsghdr* header, std::vector<FdbEntry>& entries) {
  const nlattr* address = nlmsg_find_attr(header, sizeof(ndmsg), NDA_LLADDR);
  const auto* neighbor = static_cast<const ndmsg*>(nlmsg_data(header));
  if (address == nullptr || nla_len(address) != ETH_ALEN || (neighbor->ndm_flags & NTF_SELF) == 0 ||
      (*static_cast<const uint8_t*>(nla_data(address)) & 1) != 0) {
    return;
  }
  entries.push_back(
      {.ifindex = neighbor->ndm_ifindex, .mac = load_big_endian(nla_data(address), ETH_ALEN)});
}

int send_fdb_request(nl_sock* socket, int type, int flags, const FdbEntry& entry) {
  ndmsg neighbor{.ndm_family = AF_BRIDGE, .ndm_ifindex = entry.ifindex};
  neighbor.ndm_state = entry.remote_address ? NUD_PERMANENT : NUD_NOARP;
  neighbor.ndm_flags =
      entry.remote_address ? NTF_SELF : NTF_MASTER | (entry.is_movable ? 0 : NTF_STICKY);
  if (entry.kind == FdbEntry::Kind::kLearned) {
    neighbor.ndm_state = NUD_REACHABLE;
    neighbor.ndm_flags |= entry.remote_address ? NTF_EXT_LEARNED : 0;
  }
  const uint64_t mac = htobe64(entry.mac << 16);
  const NetlinkMessage request = make_netlink_request(type, flags, neighbor);
  nl_msg* message = request.get();
  nla_put(message, NDA_LLADDR, ETH_ALEN, &mac);
  if (entry.remote_address && !entry.destination_attributes.contains(NDA_DST)) {
    nla_put_u32(message, NDA_DST, htonl(*entry.remote_address));
  }
  if (entry.vlan != 0) {
    nla_put_u16(message, NDA_VLAN, entry.vlan);
  }
  if (entry.source_vni != 0) {
    nla_put_u32(message, NDA_SRC_VNI, entry.source_vni);
  }
  for (const auto& [attribute_type, payload] : entry.destination_attributes) {
    nla_put(message, attribute_type, static_cast<int>(payload.size()), payload.data());
  }
  return io::run_request(socket, request);
}

}  // namespace

uint64_t Attributes::get_integer(uint16_t type) const {
  const auto found = find(type);
  const auto load_value = [&]<typename Integer>(Integer value) -> uint64_t {
    std::memcpy(&value, found->second.data(), sizeof value);
    return value;
  };
  switch (found == end() ? 0 : found->second.size()) {
    case 1:
      return load_value(uint8_t{});
    case 2:
      return load_value(uint16_t{});
    case 4:
      return load_value(uint32_t{});
    case 8:
      return load_value(uint64_t{});
    default:
      return 0;
  }
}

LinkMonitor::LinkMonitor() {
  constexpr std::string_view kOperation = "subscribe to changes of network devices";
  check_netlink_result(nl_socket_add_memberships(socket_.get(), RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR,
                                                 RTNLGRP_IPV6_IFADDR, RTNLGRP_TC, 0),
                       kOperation);
  check_netlink_result(nl_socket_set_nonblocking(socket_.get()), kOperation);
  // About 2,000 notifications. An overflow costs only a dump.
  constexpr int kBufferSize = 4 << 20;
  setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUFFORCE, &kBufferSize, sizeof kBufferSize);
}

bool LinkMonitor::consume_changes() {
  Notifications notifications;
  read_notifications(notifications);
  return !notifications.empty();
}

void LinkMonitor::read_notifications(Notifications& notifications) {
  // The start of a datagram. One about tc can have a second message, about the same device.
  struct {
    nlmsghdr header;
    union {
      ifinfomsg link;
      ifaddrmsg address;
      tcmsg traffic_control;
    };
  } message{};
  while (true) {
    if (recv(get_descriptor(), &message, sizeof message, 0) < 0) {
      if (errno != ENOBUFS) {
        return;
      }
      notifications.has_overflow = true;
    } else if (const int type = message.header.nlmsg_type; type <= RTM_SETLINK) {
      notifications.ifindexes.insert(message.link.ifi_index);
    } else if (type <= RTM_GETADDR) {
      notifications.has_address_change |= message.address.ifa_scope == RT_SCOPE_UNIVERSE;
    } else if (type < RTM_NEWACTION && message.traffic_control.tcm_ifindex > 0) {
      notifications.ifindexes.insert(message.traffic_control.tcm_ifindex);
    } else if (type < RTM_NEWACTION) {
      // The filter is in a block that any devices may share.
      notifications.has_overflow = true;
    }
  }
}

std::vector<Link> Netlink::list_links() {
  std::vector<Link> links = dump_entries<Link>(socket_.get(), RTM_GETLINK, ifinfomsg{}, append_link,
                                               "list network devices");
  std::map<int, LinkAddresses> addresses = list_addresses();
  for (Link& link : links) {
    link.addresses = std::move(addresses[link.ifindex].ipv4);
    link.address_texts = std::move(addresses[link.ifindex].texts);
  }
  add_port_vlans(links);
  return links;
}

std::map<int, LinkAddresses> Netlink::list_addresses() {
  std::map<int, LinkAddresses> addresses;
  visit_objects<rtnl_addr>(
      [&](nl_cache** cache) { return rtnl_addr_alloc_cache(socket_.get(), cache); },
      "list addresses",
      [&](rtnl_addr* address) {
        if (rtnl_addr_get_scope(address) != RT_SCOPE_UNIVERSE) {
          return;
        }
        LinkAddresses& entry = addresses[rtnl_addr_get_ifindex(address)];
        nl_addr* local = rtnl_addr_get_local(address);
        std::array<char, 64> text{};
        entry.texts.emplace_back(nl_addr2str(local, text.data(), text.size()));
        if (rtnl_addr_get_family(address) == AF_INET) {
          entry.ipv4.push_back(load_big_endian(nl_addr_get_binary_addr(local), 4));
        }
      });
  return addresses;
}

std::vector<Link> Netlink::list_ports(int master_ifindex) {
  const RequestWithAttribute<ifinfomsg> request{.attribute_type = IFLA_MASTER,
                                                .value = master_ifindex};
  return dump_entries<Link>(socket_.get(), RTM_GETLINK, request, append_link, "list bridge ports");
}

Link Netlink::get_link(const std::string& name) {
  std::vector<Link> links;
  check_netlink_result(query_link(socket_.get(), 0, name.c_str(), links),
                       "query network device " + name);
  return links.at(0);
}

std::optional<Link> Netlink::find_link(int ifindex) {
  std::vector<Link> links;
  const int result = query_link(socket_.get(), ifindex, nullptr, links);
  if (result == -NLE_NODEV) {
    return std::nullopt;
  }
  check_netlink_result(result, fmt::format("query network device {}", ifindex));
  return std::move(links.at(0));
}

uint32_t Netlink::exchange_mtu(const Link& link, uint32_t mtu) {
  // rtnetlink has no compare-and-swap, but it queues a change's notification before the next
  // change.
  constexpr std::string_view kOperation = "subscribe to changes of MTUs";
  const io::NetlinkSocket monitor = io::open_netlink_socket(NETLINK_ROUTE);
  check_netlink_result(nl_socket_add_membership(monitor.get(), RTNLGRP_LINK), kOperation);
  check_netlink_result(nl_socket_set_nonblocking(monitor.get()), kOperation);
  // This turns off the sequence check, which notifications would fail.
  nl_socket_disable_auto_ack(monitor.get());
  std::vector<Link> states = {link, get_link(link.name)};
  set_mtu(link.ifindex, mtu);
  const auto read_link = [&](nlmsghdr* header) { append_link(header, states); };
  while (io::receive_messages(monitor.get(), read_link) >= 0) {
  }
  std::erase_if(
      states, [&](const Link& state) { return state.ifindex != link.ifindex || state.mtu == mtu; });
  return states.empty() ? mtu : states.back().mtu;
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

void Netlink::remove_qdisc(int ifindex) {
  const std::unique_ptr<rtnl_qdisc, decltype(&rtnl_qdisc_put)> qdisc(rtnl_qdisc_alloc(),
                                                                     rtnl_qdisc_put);
  rtnl_tc_set_ifindex(TC_CAST(qdisc.get()), ifindex);
  rtnl_tc_set_parent(TC_CAST(qdisc.get()), TC_H_ROOT);
  rtnl_tc_set_kind(TC_CAST(qdisc.get()), "noqueue");
  check_netlink_result(rtnl_qdisc_add(socket_.get(), qdisc.get(), NLM_F_CREATE | NLM_F_REPLACE),
                       fmt::format("set the qdisc of device {} to noqueue", ifindex));
}

void Netlink::set_mac(int ifindex, uint64_t mac) {
  const uint64_t bytes = htobe64(mac << 16);
  const std::unique_ptr<nl_addr, decltype(&nl_addr_put)> address(
      nl_addr_build(AF_LLC, &bytes, ETH_ALEN), nl_addr_put);
  change_link(socket_.get(), ifindex,
              [&](rtnl_link* changes) { rtnl_link_set_addr(changes, address.get()); });
}

void Netlink::set_mtu(int ifindex, uint32_t mtu) {
  change_link(socket_.get(), ifindex, [&](rtnl_link* changes) { rtnl_link_set_mtu(changes, mtu); });
}

void Netlink::set_multicast_router(int ifindex) {
  ifinfomsg info{.ifi_family = AF_BRIDGE, .ifi_index = ifindex};
  const NetlinkMessage request = make_netlink_request(RTM_SETLINK, 0, info);
  nl_msg* message = request.get();
  nlattr* settings = nla_nest_start(message, IFLA_PROTINFO | NLA_F_NESTED);
  nla_put_u8(message, IFLA_BRPORT_MULTICAST_ROUTER, MDB_RTR_TYPE_PERM);
  nla_nest_end(message, settings);
  check_netlink_result(io::run_request(socket_.get(), request),
                       fmt::format("set mcast_router on network device {}", ifindex));
}

void Netlink::add_alternative_name(int ifindex, const std::string& name) {
  const int result =
      change_alternative_name(socket_.get(), RTM_NEWLINKPROP, NLM_F_CREATE, ifindex, name);
  // The agent and a take-over can give a port the same mark at once.
  check_netlink_result(result == -NLE_EXIST ? 0 : result, "add the alternative name " + name);
}

void Netlink::remove_alternative_name(int ifindex, const std::string& name) {
  check_netlink_result(change_alternative_name(socket_.get(), RTM_DELLINKPROP, 0, ifindex, name),
                       "remove the alternative name " + name);
}

std::vector<int> Netlink::list_namespace_ids() {
  return dump_entries<int>(socket_.get(), RTM_GETNSID, rtgenmsg{}, append_namespace_id,
                           "list the network namespaces");
}

int Netlink::find_namespace_id(int descriptor) {
  RequestWithAttribute<rtgenmsg> request{.attribute_type = NETNSA_FD, .value = descriptor};
  std::vector<int> ids;
  check_netlink_result(nl_send_simple(socket_.get(), RTM_GETNSID, 0, &request, sizeof request),
                       "query a network namespace");
  // An error means that the file is no network namespace.
  if (io::receive_messages(socket_.get(),
                           [&](nlmsghdr* header) { append_namespace_id(header, ids); }) < 0) {
    return -1;
  }
  check_netlink_result(nl_wait_for_ack(socket_.get()), "query a network namespace");
  return ids.at(0);
}

int Netlink::assign_namespace_id(int descriptor) {
  if (const int namespace_id = find_namespace_id(descriptor); namespace_id >= 0) {
    return namespace_id;
  }
  rtgenmsg header{};
  const NetlinkMessage request = make_netlink_request(RTM_NEWNSID, 0, header);
  nl_msg* message = request.get();
  nla_put_s32(message, NETNSA_FD, descriptor);
  nla_put_s32(message, NETNSA_NSID, NETNSA_NSID_NOT_ASSIGNED);
  io::run_request(socket_.get(), request);
  return find_namespace_id(descriptor);
}

std::vector<Link> Netlink::list_tap_devices(std::optional<int> namespace_id) {
  const RequestWithAttribute<ifinfomsg> request{
      .attribute_type = static_cast<uint16_t>(namespace_id ? IFLA_TARGET_NETNSID : IFLA_UNSPEC),
      .value = namespace_id.value_or(0)};
  std::vector<Link> links =
      dump_entries<Link>(socket_.get(), RTM_GETLINK, request, append_link, "list the TAP devices");
  std::erase_if(links, [](const Link& link) { return link.kind != "tun"; });
  return links;
}

void Netlink::add_veth_pair(const std::string& name, const std::string& peer_name) {
  const NetlinkLink link(rtnl_link_veth_alloc(), rtnl_link_put);
  const NetlinkLink peer(rtnl_link_veth_get_peer(link.get()), rtnl_link_put);
  rtnl_link_set_name(link.get(), name.c_str());
  rtnl_link_set_name(peer.get(), peer_name.c_str());
  check_netlink_result(rtnl_link_add(socket_.get(), link.get(), NLM_F_CREATE | NLM_F_EXCL),
                       "create the veth pair " + name);
}

void Netlink::delete_link(int ifindex) {
  const NetlinkLink link(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), ifindex);
  check_netlink_result(rtnl_link_delete(socket_.get(), link.get()),
                       fmt::format("delete network device {}", ifindex));
}

std::vector<std::string> Netlink::list_qdiscs(int ifindex) {
  std::vector<std::string> kinds;
  visit_objects<rtnl_tc>(
      [&](nl_cache** cache) { return rtnl_qdisc_alloc_cache(socket_.get(), cache); }, "list qdiscs",
      [&](rtnl_tc* qdisc) {
        if (rtnl_tc_get_ifindex(qdisc) == ifindex) {
          kinds.emplace_back(rtnl_tc_get_kind(qdisc));
        }
      });
  return kinds;
}

std::optional<uint64_t> Netlink::get_shaper_backlog(int ifindex) {
  constexpr std::array<std::string_view, 6> kWorkConservingKinds = {
      "noqueue", "pfifo_fast", "fq_codel", "mq", "ingress", "clsact"};
  // Linux dumps the qdiscs of all devices or none. Of these kinds, only mq has children.
  if (const std::optional<Link> link = find_link(ifindex);
      !link || (link->root_qdisc != "mq" &&
                std::ranges::count(kWorkConservingKinds, link->root_qdisc) != 0)) {
    return std::nullopt;
  }
  std::optional<uint64_t> packet_count;
  visit_objects<rtnl_tc>(
      [&](nl_cache** cache) { return rtnl_qdisc_alloc_cache(socket_.get(), cache); }, "list qdiscs",
      [&](rtnl_tc* qdisc) {
        if (rtnl_tc_get_ifindex(qdisc) == ifindex &&
            std::ranges::count(kWorkConservingKinds, rtnl_tc_get_kind(qdisc)) == 0) {
          // A parent counts the packets of its children.
          packet_count = std::max(packet_count.value_or(0), rtnl_tc_get_stat(qdisc, RTNL_TC_QLEN));
        }
      });
  return packet_count;
}

std::vector<uint32_t> Netlink::list_filter_handles(int ifindex, bool includes_ingress) {
  std::vector<uint32_t> handles;
  for (const uint32_t direction : {TC_H_MIN_INGRESS, TC_H_MIN_EGRESS}) {
    if (direction == TC_H_MIN_INGRESS && !includes_ingress) {
      continue;
    }
    visit_objects<rtnl_tc>(
        [&](nl_cache** cache) {
          return rtnl_cls_alloc_cache(socket_.get(), ifindex, TC_H_MAKE(TC_H_CLSACT, direction),
                                      cache);
        },
        "list tc filters",
        [&](rtnl_tc* filter) {
          // Each priority is also listed once without a handle.
          if (const uint32_t handle = rtnl_tc_get_handle(filter)) {
            handles.push_back(handle);
          }
        });
  }
  return handles;
}

std::vector<FdbEntry> Netlink::list_fdb_entries(int port_ifindex) {
  // Without strict checking, Linux takes the filter from the header of a link request.
  std::vector<DumpedFdbEntry> dump = dump_entries<DumpedFdbEntry>(
      socket_.get(), RTM_GETNEIGH, ifinfomsg{.ifi_family = AF_BRIDGE, .ifi_index = port_ifindex},
      append_fdb_entry, "list forwarding entries");
  std::set<int> filtering_bridges = list_bridges_with_vlan_entries(dump);
  std::erase_if(filtering_bridges, [&](int ifindex) {
    const std::optional<Link> bridge = find_link(ifindex);
    return !bridge || bridge->settings.get_integer(IFLA_BR_VLAN_FILTERING) == 0;
  });
  std::vector<FdbEntry> entries;
  for (DumpedFdbEntry& dumped : dump) {
    if ((dumped.vlan != 0) == filtering_bridges.contains(dumped.bridge_ifindex)) {
      entries.emplace_back(std::move(dumped.entry)).vlan = dumped.vlan;
    }
  }
  return entries;
}

std::vector<FdbEntry> Netlink::list_secondary_addresses() {
  return dump_entries<FdbEntry>(socket_.get(), RTM_GETNEIGH, ndmsg{.ndm_family = AF_BRIDGE},
                                append_secondary_address, "list secondary addresses");
}

void Netlink::add_fdb_entry(const FdbEntry& entry) {
  const int flags =
      NLM_F_CREATE | (entry.mac == 0 || (entry.mac >> 40 & 1) != 0 ? NLM_F_APPEND : NLM_F_REPLACE);
  // A guest's port can be deleted at any time, and its entries end with it.
  if (const int result = send_fdb_request(socket_.get(), RTM_NEWNEIGH, flags, entry);
      result != -NLE_NODEV) {
    check_netlink_result(result, "add the forwarding entry for " + common::format_mac(entry.mac));
  }
}

void Netlink::remove_fdb_entry(const FdbEntry& entry) {
  if (const int result = send_fdb_request(socket_.get(), RTM_DELNEIGH, 0, entry);
      result != -NLE_OBJ_NOTFOUND && result != -NLE_NODEV) {
    check_netlink_result(result,
                         "remove the forwarding entry for " + common::format_mac(entry.mac));
  }
}

}  // namespace overlay::bridge
