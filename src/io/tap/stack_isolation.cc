#include "io/tap/stack_isolation.h"

#include <net/if.h>

#include <fstream>
#include <map>
#include <mutex>

#include "io/tap/interface.h"
#include "wire/bytes.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::io::tap {
namespace {

bool has_packet_steering(const std::string& interface) {
  std::string cpu_mask;
  std::ifstream("/sys/class/net/" + interface + "/queues/rx-0/rps_cpus") >> cpu_mask;
  return cpu_mask.find_first_not_of("0,") != std::string::npos;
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
    RuleBatch netdev_table(name_);
    netdev_table.add_table(NFPROTO_NETDEV, NFT_TABLE_F_OWNER);
    check_netlink_result(netdev_table.run_commands(socket_.get()), kCreationOperation);
    RuleBatch bridge_table(name_);
    bridge_table.add_table(NFPROTO_BRIDGE, NFT_TABLE_F_OWNER);
    bridge_table.add_port_sets();
    bridge_table_result_ = bridge_table.run_commands(socket_.get());
    RuleBatch fragment_chain(name_);
    fragment_chain.add_untracked_fragment_chain();
    // A kernel without connection tracking lacks `notrack`.
    if (const int result = fragment_chain.run_commands(socket_.get());
        bridge_table_result_ == 0 && result != -NLE_OBJ_NOTFOUND) {
      bridge_table_result_ = result;
    }
  }

  /// Replaces `rules` with those that `interface` needs now, which are none if it is empty.
  void update_rules(const std::string& interface, Rules& rules) {
    const std::lock_guard lock(mutex_);
    Rules new_rules = interface.empty() ? Rules() : make_rules(interface);
    if (new_rules.inputs == rules.inputs && new_rules.elements == rules.elements) {
      rules = std::move(new_rules);
      return;
    }
    RuleBatch additions(name_);
    const bool is_relay = is_relay_name(interface);
    if (is_relay && !has_relay_tables_) {
      additions.add_relay_tables();
    }
    for (const MarkedInput& input : new_rules.inputs) {
      if (!input_use_counts_.contains(input)) {
        additions.add_table(get_family(input), NFT_TABLE_F_OWNER);
        additions.add_marking_chain(input);
      }
    }
    for (const PortSetElement& element : new_rules.elements) {
      if (!element_use_counts_.contains(element)) {
        additions.add_element(element);
      }
    }
    check_netlink_result(additions.run_commands(socket_.get()),
                         "isolate " + interface + " from the host with nftables");
    has_relay_tables_ |= is_relay;
    for (const MarkedInput& input : new_rules.inputs) {
      ++input_use_counts_[input];
    }
    for (const PortSetElement& element : new_rules.elements) {
      ++element_use_counts_[element];
    }
    release_rules(std::exchange(rules, std::move(new_rules)));
  }

  void remove_rules(const Rules& rules) {
    const std::lock_guard lock(mutex_);
    release_rules(rules);
  }

 private:
  static constexpr std::string_view kCreationOperation =
      "create the nftables table that isolates TAP devices from the host";

  Rules make_rules(const std::string& interface) {
    links_.refresh_links();
    const int ifindex = static_cast<int>(::if_nametoindex(interface.c_str()));
    const LinkTable::Link* link = links_.find_link(ifindex);
    const auto bridge = find_bridge_policy(links_, link == nullptr ? 0 : link->master_ifindex);
    if (bridge) {
      check_netlink_result(bridge_table_result_, kCreationOperation);
    }
    const BridgePolicy policy = bridge.value_or(BridgePolicy());
    Rules rules = {policy.marked_inputs};
    if (link != nullptr && link->mac != link->vm_mac) {
      rules.host_mac = wire::load_mac(link->mac.data());
    }
    if (bridge_table_result_ == 0) {
      const PortSet set = policy.own_mac ? PortSet::kClosedForMac : PortSet::kClosed;
      rules.elements = {
          {PortSet::kUntracked, ifindex},
          {bridge ? set : PortSet::kUnbridged, ifindex, policy.own_mac.value_or(LinkTable::Mac())}};
    }
    if (is_relay_name(interface)) {
      rules.elements.insert({{PortSet::kRelayIp, ifindex}, {PortSet::kRelayArp, ifindex}});
      return rules;
    }
    rules.inputs.push_back({ifindex, interface});
    if (has_packet_steering(interface) ||
        (bridge && has_packet_steering(links_.find_link(link->master_ifindex)->name))) {
      // A bridge's other ports would drop a frame above their MTU.
      rules.needs_reassembly = !bridge || links_.get_ports(link->master_ifindex).size() == 1;
      if (!rules.needs_reassembly) {
        rules.elements.insert({PortSet::kSteered, ifindex});
      }
    }
    for (const int port_ifindex : policy.untracked_ports) {
      rules.elements.insert({PortSet::kUntracked, port_ifindex});
    }
    return rules;
  }

  void release_rules(const Rules& rules) {
    for (const MarkedInput& input : rules.inputs) {
      if (--input_use_counts_[input] == 0) {
        input_use_counts_.erase(input);
        // This fails if an older kernel has already removed the chain of a device that is gone.
        RuleBatch removal(name_);
        removal.remove_chain(get_family(input), get_chain_name(input));
        removal.run_commands(socket_.get());
      }
    }
    RuleBatch removals(name_);
    for (const PortSetElement& element : rules.elements) {
      if (--element_use_counts_[element] == 0) {
        element_use_counts_.erase(element);
        removals.remove_element(element);
      }
    }
    removals.run_commands(socket_.get());
  }

  std::mutex mutex_;
  LinkTable links_;
  NetlinkSocket socket_ = nftables::open_rule_socket();
  /// Two processes have a table each during a handover.
  std::string name_ = nftables::make_owned_table_name("overlayd", socket_.get());
  /// A libnl error code. Only a host with a bridged device needs that table.
  int bridge_table_result_ = 0;
  bool has_relay_tables_ = false;
  /// The ports of one bridge share rules.
  std::map<MarkedInput, size_t> input_use_counts_;
  std::map<PortSetElement, size_t> element_use_counts_;
};

StackIsolation::~StackIsolation() {
  if (table_) {
    table_->remove_rules(rules_);
  }
}

void StackIsolation::isolate_device(int device) {
  const std::string interface = find_local_name(device);
  is_in_host_namespace_ = !interface.empty();
  if (!table_ && !interface.empty()) {
    table_ = Table::get_shared_table();
  }
  if (table_) {
    table_->update_rules(interface, rules_);
  }
  host_mac_ = rules_.host_mac;
}

}  // namespace overlay::io::tap
