#include "io/tap/stack_isolation.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "common/system_error.h"
#include "io/netlink.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::tap {
namespace {

using Message = std::unique_ptr<nl_msg, decltype(&::nlmsg_free)>;

Message make_message(int type, int flags, uint8_t family, uint16_t resource) {
  Message message(::nlmsg_alloc_simple(type, NLM_F_REQUEST | flags), ::nlmsg_free);
  nfgenmsg header = {family, NFNETLINK_V0, htons(resource)};
  ::nlmsg_append(message.get(), &header, sizeof(header), NLMSG_ALIGNTO);
  return message;
}

void put_number(nl_msg* message, int type, uint32_t value) {
  ::nla_put_u32(message, type, htonl(value));
}

void put_nested(nl_msg* message, int type, const std::function<void()>& put_content) {
  nlattr* start = ::nla_nest_start(message, type | NLA_F_NESTED);
  put_content();
  ::nla_nest_end(message, start);
}

void put_expression(nl_msg* message, const char* name, const std::function<void()>& put_data) {
  put_nested(message, NFTA_LIST_ELEM, [&] {
    ::nla_put_string(message, NFTA_EXPR_NAME, name);
    put_nested(message, NFTA_EXPR_DATA, put_data);
  });
}

/// `meta pkttype set other`.
void put_rule_expressions(nl_msg* message) {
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

  Table() {
    ::nl_socket_disable_seq_check(socket_.get());
    check_netlink_result(run_command(NFT_MSG_NEWTABLE, NLM_F_CREATE | NLM_F_EXCL,
                                     [&](nl_msg* message) {
                                       ::nla_put_string(message, NFTA_TABLE_NAME, name_.c_str());
                                       put_number(message, NFTA_TABLE_FLAGS, NFT_TABLE_F_OWNER);
                                     }),
                         "create the nftables table that isolates TAP devices from the host");
  }

  /// Returns the name of the chain.
  std::string add_chain(const std::string& interface) {
    const std::string operation = "isolate " + interface + " from the host with nftables";
    std::string chain = fmt::format("port-{}", chain_count_++);
    const auto put_chain = [&](nl_msg* message) {
      put_chain_name(message, chain);
      ::nla_put_string(message, NFTA_CHAIN_TYPE, "filter");
      put_nested(message, NFTA_CHAIN_HOOK, [&] {
        put_number(message, NFTA_HOOK_HOOKNUM, NF_NETDEV_INGRESS);
        put_number(message, NFTA_HOOK_PRIORITY, 0);
        ::nla_put_string(message, NFTA_HOOK_DEV, interface.c_str());
      });
    };
    const auto put_rule = [&](nl_msg* message) {
      ::nla_put_string(message, NFTA_RULE_TABLE, name_.c_str());
      ::nla_put_string(message, NFTA_RULE_CHAIN, chain.c_str());
      put_nested(message, NFTA_RULE_EXPRESSIONS, [&] { put_rule_expressions(message); });
    };
    check_netlink_result(run_command(NFT_MSG_NEWCHAIN, NLM_F_CREATE, put_chain), operation);
    if (const int result = run_command(NFT_MSG_NEWRULE, NLM_F_CREATE, put_rule); result < 0) {
      remove_chain(chain);
      check_netlink_result(result, operation);
    }
    return chain;
  }

  /// Older kernels have already removed the chain of a device that is gone.
  void remove_chain(const std::string& chain) {
    run_command(NFT_MSG_DELCHAIN, 0, [&](nl_msg* message) { put_chain_name(message, chain); });
  }

 private:
  void put_chain_name(nl_msg* message, const std::string& chain) const {
    ::nla_put_string(message, NFTA_CHAIN_TABLE, name_.c_str());
    ::nla_put_string(message, NFTA_CHAIN_NAME, chain.c_str());
  }

  /// Runs a transaction of one command, and returns a libnl error code.
  int run_command(int command, int flags, const std::function<void(nl_msg*)>& put_attributes) {
    const std::array messages = {
        make_message(NFNL_MSG_BATCH_BEGIN, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES),
        make_message(NFNL_SUBSYS_NFTABLES << 8 | command, NLM_F_ACK | flags, NFPROTO_NETDEV, 0),
        make_message(NFNL_MSG_BATCH_END, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES)};
    put_attributes(messages[1].get());
    std::string batch;
    for (const Message& message : messages) {
      const nlmsghdr* header = ::nlmsg_hdr(message.get());
      batch.append(reinterpret_cast<const char*>(header), NLMSG_ALIGN(header->nlmsg_len));
    }
    const std::lock_guard lock(mutex_);
    const int result = ::nl_sendto(socket_.get(), batch.data(), batch.size());
    return result < 0 ? result : ::nl_wait_for_ack(socket_.get());
  }

  std::mutex mutex_;
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_NETFILTER);
  /// Two processes have a table each during a handover.
  std::string name_ = fmt::format("overlayd-{}", ::nl_socket_get_local_port(socket_.get()));
  std::atomic<uint64_t> chain_count_ = 0;
};

void StackIsolation::isolate_device(int device) {
  const std::string interface = find_local_name(device);
  if (interface == interface_) {
    return;
  }
  if (!table_) {
    table_ = Table::get_shared_table();
  }
  std::string chain = interface.empty() ? "" : table_->add_chain(interface);
  remove_chain();
  chain_ = std::move(chain);
  interface_ = interface;
}

void StackIsolation::remove_chain() {
  if (!chain_.empty()) {
    table_->remove_chain(chain_);
  }
}

}  // namespace overlay::io::tap
