#include "io/tap/stack_isolation.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/route/addr.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "common/system_error.h"
#include "io/interface_request.h"
#include "io/nftables.h"
#include "wire/headers.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/if_bridge.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter_bridge.h>
#include <linux/sockios.h>

namespace overlay::io::tap {
namespace {

using namespace nftables;

/// `meta pkttype set other`.
void put_packet_type_rule(nl_msg* message) {
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_1);
    put_nested(message, NFTA_IMMEDIATE_DATA,
               [&] { ::nla_put_u8(message, NFTA_DATA_VALUE, PACKET_OTHERHOST); });
  });
  put_expression(message, "meta", [&] {
    put_number(message, NFTA_META_KEY, NFT_META_PKTTYPE);
    put_number(message, NFTA_META_SREG, NFT_REG_1);
  });
}

/// `iifname INTERFACE drop` or `oifname INTERFACE drop`, by `meta_key`.
void put_drop_rule(nl_msg* message, uint32_t meta_key, const std::string& interface) {
  put_expression(message, "meta", [&] {
    put_number(message, NFTA_META_KEY, meta_key);
    put_number(message, NFTA_META_DREG, NFT_REG_1);
  });
  put_expression(message, "cmp", [&] {
    put_number(message, NFTA_CMP_SREG, NFT_REG_1);
    put_number(message, NFTA_CMP_OP, NFT_CMP_EQ);
    put_nested(message, NFTA_CMP_DATA,
               [&] { ::nla_put_string(message, NFTA_DATA_VALUE, interface.c_str()); });
  });
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
    put_nested(message, NFTA_IMMEDIATE_DATA, [&] {
      put_nested(message, NFTA_DATA_VERDICT,
                 [&] { put_number(message, NFTA_VERDICT_CODE, NF_DROP); });
    });
  });
}

void put_value(nl_msg* message, int type, const auto& value) {
  put_nested(message, type, [&] { ::nla_put(message, NFTA_DATA_VALUE, sizeof(value), &value); });
}

void put_comparison(nl_msg* message, uint32_t operation, const auto& value) {
  put_expression(message, "cmp", [&] {
    put_number(message, NFTA_CMP_SREG, NFT_REG_1);
    put_number(message, NFTA_CMP_OP, operation);
    put_value(message, NFTA_CMP_DATA, value);
  });
}

/// `ether daddr MAC` or `ether saddr MAC`, by `offset`.
void put_address_match(nl_msg* message, uint32_t offset, const std::array<uint8_t, ETH_ALEN>& mac) {
  put_expression(message, "payload", [&] {
    put_number(message, NFTA_PAYLOAD_DREG, NFT_REG_1);
    put_number(message, NFTA_PAYLOAD_BASE, NFT_PAYLOAD_LL_HEADER);
    put_number(message, NFTA_PAYLOAD_OFFSET, offset);
    put_number(message, NFTA_PAYLOAD_LEN, mac.size());
  });
  put_comparison(message, NFT_CMP_EQ, mac);
}

/// `ip frag-off & 0x3fff != 0 notrack` or `exthdr frag exists notrack`, by `ether_type`.
void put_untracked_fragment_rule(nl_msg* message, uint16_t ether_type) {
  put_expression(message, "meta", [&] {
    put_number(message, NFTA_META_KEY, NFT_META_PROTOCOL);
    put_number(message, NFTA_META_DREG, NFT_REG_1);
  });
  put_comparison(message, NFT_CMP_EQ, htons(ether_type));
  if (ether_type == wire::kEtherTypeIpv4) {
    put_expression(message, "payload", [&] {
      put_number(message, NFTA_PAYLOAD_DREG, NFT_REG_1);
      put_number(message, NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER);
      put_number(message, NFTA_PAYLOAD_OFFSET, 6);
      put_number(message, NFTA_PAYLOAD_LEN, sizeof(uint16_t));
    });
    put_expression(message, "bitwise", [&] {
      put_number(message, NFTA_BITWISE_SREG, NFT_REG_1);
      put_number(message, NFTA_BITWISE_DREG, NFT_REG_1);
      put_number(message, NFTA_BITWISE_LEN, sizeof(uint16_t));
      put_value(message, NFTA_BITWISE_MASK,
                htons(wire::kMoreFragments | wire::kFragmentOffsetMask));
      put_value(message, NFTA_BITWISE_XOR, uint16_t{0});
    });
    put_comparison(message, NFT_CMP_NEQ, uint16_t{0});
  } else {
    put_expression(message, "exthdr", [&] {
      put_number(message, NFTA_EXTHDR_DREG, NFT_REG_1);
      ::nla_put_u8(message, NFTA_EXTHDR_TYPE, IPPROTO_FRAGMENT);
      put_number(message, NFTA_EXTHDR_OFFSET, 0);
      put_number(message, NFTA_EXTHDR_LEN, 1);
      put_number(message, NFTA_EXTHDR_FLAGS, NFT_EXTHDR_F_PRESENT);
    });
    put_comparison(message, NFT_CMP_EQ, uint8_t{1});
  }
  put_nested(message, NFTA_LIST_ELEM,
             [&] { ::nla_put_string(message, NFTA_EXPR_NAME, "notrack"); });
}

/// Names by ifindex.
std::map<int, std::string> list_bridge_ports(const std::string& bridge) {
  constexpr size_t kMaxPortCount = 1024;
  std::array<int, kMaxPortCount> ifindexes = {};
  std::array<unsigned long, 4> arguments = {
      BRCTL_GET_PORT_LIST, reinterpret_cast<uintptr_t>(ifindexes.data()), ifindexes.size(), 0};
  ifreq request = make_interface_request(bridge);
  request.ifr_data = reinterpret_cast<char*>(arguments.data());
  run_interface_request(SIOCDEVPRIVATE, request);
  std::map<int, std::string> ports;
  for (const int ifindex : ifindexes) {
    std::array<char, IFNAMSIZ> name = {};
    if (ifindex != 0 && ::if_indextoname(ifindex, name.data()) != nullptr) {
      ports[ifindex] = name.data();
    }
  }
  return ports;
}

/// The devices with a configured address. A guest's router advertisement can add an IPv6 one.
std::set<unsigned> list_addressed_devices() {
  nl_cache* addresses = nullptr;
  check_netlink_result(
      ::rtnl_addr_alloc_cache(open_netlink_socket(NETLINK_ROUTE).get(), &addresses),
      "list the addresses");
  const std::unique_ptr<nl_cache, decltype(&::nl_cache_free)> owner(addresses, ::nl_cache_free);
  std::set<unsigned> ifindexes;
  for (nl_object* entry = ::nl_cache_get_first(addresses); entry != nullptr;
       entry = ::nl_cache_get_next(entry)) {
    auto* address = reinterpret_cast<rtnl_addr*>(entry);
    if (::rtnl_addr_get_family(address) == AF_INET ||
        (::rtnl_addr_get_scope(address) == RT_SCOPE_UNIVERSE &&
         (::rtnl_addr_get_flags(address) & IFA_F_PERMANENT) != 0)) {
      ifindexes.insert(::rtnl_addr_get_ifindex(address));
    }
  }
  return ifindexes;
}

/// Null if the device is gone.
NetlinkLink find_link(int ifindex) {
  std::array<char, IFNAMSIZ> name = {};
  return ::if_indextoname(ifindex, name.data()) == nullptr ? NetlinkLink(nullptr, ::rtnl_link_put)
                                                           : query_link(name.data());
}

/// Null unless `interface` is a port of a bridge.
NetlinkLink find_bridge(const std::string& interface) {
  NetlinkLink master = find_link(::rtnl_link_get_master(query_link(interface).get()));
  const char* kind = master ? ::rtnl_link_get_type(master.get()) : nullptr;
  if (kind == nullptr || kind != std::string_view("bridge")) {
    master.reset();
  }
  return master;
}

/// True if the device, or one above it such as a VLAN, has an address.
bool is_used_by_host(int ifindex) {
  return std::ranges::any_of(list_addressed_devices(), [&](int addressed_ifindex) {
    const NetlinkLink link = find_link(addressed_ifindex);
    int32_t namespace_id = 0;
    return addressed_ifindex == ifindex ||
           (link && ::rtnl_link_get_link(link.get()) == ifindex &&
            ::rtnl_link_get_link_netnsid(link.get(), &namespace_id) < 0);
  });
}

ino_t get_own_namespace() {
  struct stat status = {};
  common::check_system_call(::stat("/proc/thread-self/ns/net", &status), "find the namespace");
  return status.st_ino;
}

/// Empty if the device is in another network namespace.
std::string find_local_name(int device) {
  const common::FileDescriptor network =
      common::check_descriptor(::ioctl(device, TUNGETDEVNETNS), "query the TAP device");
  struct stat status = {};
  ifreq request = {};
  common::check_system_call(::fstat(network.get(), &status), "query the TAP device");
  common::check_system_call(::ioctl(device, TUNGETIFF, &request), "query the TAP device");
  return status.st_ino == get_own_namespace() ? request.ifr_name : "";
}

}  // namespace

/// All ports of a namespace share one table, because closing its socket waits for an RCU grace
/// period, also when the process crashes.
class StackIsolation::Table {
 public:
  static std::shared_ptr<Table> get_shared_table() {
    static std::mutex mutex;
    static std::map<ino_t, std::weak_ptr<Table>> tables;
    const std::lock_guard lock(mutex);
    std::weak_ptr<Table>& entry = tables[get_own_namespace()];
    std::shared_ptr<Table> table = entry.lock();
    if (!table) {
      entry = table = std::make_shared<Table>();
    }
    return table;
  }

  Table() { ::nl_socket_disable_seq_check(socket_.get()); }

  /// Adds a chain with one rule to `chains`. With `bridge_mac`, a bridge drops only its own frames.
  void add_chain(uint8_t family, uint32_t hook, const std::string& interface,
                 std::vector<Chain>& chains, const std::optional<Mac>& bridge_mac = std::nullopt) {
    add_empty_chain(family, hook, interface, chains);
    const auto put_rule = [&](nl_msg* message) {
      if (family == NFPROTO_NETDEV) {
        put_packet_type_rule(message);
      } else {
        if (bridge_mac) {
          put_address_match(message, hook == NF_BR_LOCAL_IN ? 0 : ETH_ALEN, *bridge_mac);
        }
        put_drop_rule(message, hook == NF_BR_LOCAL_IN ? NFT_META_IIFNAME : NFT_META_OIFNAME,
                      interface);
      }
    };
    check_netlink_result(add_rule(chains.back(), put_rule), describe_operation(interface));
  }

  /// Adds a chain that exempts the fragments from `interface` from connection tracking.
  void add_fragment_chain(const std::string& interface, std::vector<Chain>& chains) {
    add_empty_chain(NFPROTO_NETDEV, NF_NETDEV_INGRESS, interface, chains);
    for (const uint16_t ether_type : {wire::kEtherTypeIpv4, wire::kEtherTypeIpv6}) {
      const int result = add_rule(chains.back(), [&](nl_msg* message) {
        put_untracked_fragment_rule(message, ether_type);
      });
      // A kernel without connection tracking lacks `notrack`.
      if (result != -NLE_OBJ_NOTFOUND) {
        check_netlink_result(result, describe_operation(interface));
      }
    }
  }

  /// Older kernels have already removed the chain of a device that is gone.
  void remove_chain(const Chain& chain) {
    run_command(chain.family, NFT_MSG_DELCHAIN, 0,
                [&](nl_msg* message) { put_chain_name(message, chain.name); });
  }

 private:
  static std::string describe_operation(const std::string& interface) {
    return "isolate " + interface + " from the host with nftables";
  }

  void add_empty_chain(uint8_t family, uint32_t hook, const std::string& interface,
                       std::vector<Chain>& chains) {
    const std::string chain = fmt::format("port-{}", chain_count_++);
    std::call_once(creation_flags_[family == NFPROTO_BRIDGE], [&] { create_table(family); });
    const auto put_chain = [&](nl_msg* message) {
      put_chain_name(message, chain);
      ::nla_put_string(message, NFTA_CHAIN_TYPE, "filter");
      put_nested(message, NFTA_CHAIN_HOOK, [&] {
        put_number(message, NFTA_HOOK_HOOKNUM, hook);
        put_number(message, NFTA_HOOK_PRIORITY, 0);
        if (family == NFPROTO_NETDEV) {
          ::nla_put_string(message, NFTA_HOOK_DEV, interface.c_str());
        }
      });
    };
    check_netlink_result(run_command(family, NFT_MSG_NEWCHAIN, NLM_F_CREATE, put_chain),
                         describe_operation(interface));
    chains.push_back({family, chain});
  }

  /// Returns a libnl error code.
  int add_rule(const Chain& chain, const std::function<void(nl_msg*)>& put_expressions) {
    return run_command(chain.family, NFT_MSG_NEWRULE, NLM_F_CREATE, [&](nl_msg* message) {
      ::nla_put_string(message, NFTA_RULE_TABLE, name_.c_str());
      ::nla_put_string(message, NFTA_RULE_CHAIN, chain.name.c_str());
      put_nested(message, NFTA_RULE_EXPRESSIONS, [&] { put_expressions(message); });
    });
  }

  void create_table(uint8_t family) {
    check_netlink_result(run_command(family, NFT_MSG_NEWTABLE, NLM_F_CREATE | NLM_F_EXCL,
                                     [&](nl_msg* message) {
                                       ::nla_put_string(message, NFTA_TABLE_NAME, name_.c_str());
                                       put_number(message, NFTA_TABLE_FLAGS, NFT_TABLE_F_OWNER);
                                     }),
                         "create the nftables table that isolates TAP devices from the host");
  }

  void put_chain_name(nl_msg* message, const std::string& chain) const {
    ::nla_put_string(message, NFTA_CHAIN_TABLE, name_.c_str());
    ::nla_put_string(message, NFTA_CHAIN_NAME, chain.c_str());
  }

  /// Runs a transaction of one command, and returns a libnl error code.
  int run_command(uint8_t family, int command, int flags,
                  const std::function<void(nl_msg*)>& put_attributes) {
    std::vector<Message> commands;
    put_attributes(commands.emplace_back(make_command(command, flags, family)).get());
    const std::lock_guard lock(mutex_);
    return run_transaction(socket_.get(), commands);
  }

  /// One for each family. Only a host with a bridged device needs the second.
  std::array<std::once_flag, 2> creation_flags_;
  std::mutex mutex_;
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_NETFILTER);
  /// Two processes have a table each during a handover.
  std::string name_ = fmt::format("overlayd-{}", ::nl_socket_get_local_port(socket_.get()));
  std::atomic<uint64_t> chain_count_ = 0;
};

void StackIsolation::isolate_device(int device) {
  const std::string interface = find_local_name(device);
  const NetlinkLink bridge =
      interface.empty() ? NetlinkLink(nullptr, ::rtnl_link_put) : find_bridge(interface);
  const bool is_guest_bridge = bridge && !is_used_by_host(::rtnl_link_get_ifindex(bridge.get()));
  Placement placement = {interface, bridge != nullptr,
                         is_guest_bridge ? ::rtnl_link_get_name(bridge.get()) : ""};
  if (is_guest_bridge) {
    std::memcpy(placement.guest_bridge_mac.emplace().data(),
                ::nl_addr_get_binary_addr(::rtnl_link_get_addr(bridge.get())), ETH_ALEN);
    placement.untracked_ports = list_bridge_ports(placement.guest_bridge);
  } else if (bridge) {
    placement.untracked_ports[static_cast<int>(::if_nametoindex(interface.c_str()))] = interface;
  }
  is_in_host_namespace_ = !interface.empty();
  if (placement == placement_) {
    return;
  }
  if (!table_) {
    table_ = Table::get_shared_table();
  }
  // Its destructor removes the previous chains, or the new ones after a failure.
  StackIsolation other;
  other.table_ = table_;
  if (!interface.empty()) {
    table_->add_chain(NFPROTO_NETDEV, NF_NETDEV_INGRESS, interface, other.chains_);
  }
  if (bridge) {
    table_->add_chain(NFPROTO_BRIDGE, NF_BR_LOCAL_IN, interface, other.chains_,
                      placement.guest_bridge_mac);
    table_->add_chain(NFPROTO_BRIDGE, NF_BR_LOCAL_OUT, interface, other.chains_,
                      placement.guest_bridge_mac);
  }
  if (is_guest_bridge) {
    table_->add_chain(NFPROTO_NETDEV, NF_NETDEV_INGRESS, placement.guest_bridge, other.chains_);
  }
  for (const auto& [ifindex, name] : placement.untracked_ports) {
    table_->add_fragment_chain(name, other.chains_);
  }
  std::swap(chains_, other.chains_);
  placement_ = placement;
}

void StackIsolation::remove_chains() {
  for (const Chain& chain : chains_) {
    table_->remove_chain(chain);
  }
}

}  // namespace overlay::io::tap
