#include "io/tap/persistent_isolation.h"

#include <netlink/attr.h>
#include <netlink/msg.h>

#include <utility>

#include "io/tap/isolation_rules.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::tap {
namespace {

constexpr const char* kTableName = "overlayd-guests";

/// Returns a libnl error code.
int list_chains(nl_sock* socket, const std::string& table_name, uint8_t family,
                std::set<std::string>& names) {
  const auto request = nftables::make_command(NFT_MSG_GETCHAIN, NLM_F_DUMP, family);
  const auto add_chain = [&](nlmsghdr* header) {
    const auto get_name = [&](int type) {
      const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), type);
      return std::string(attribute == nullptr ? "" : ::nla_get_string(attribute));
    };
    if (get_name(NFTA_CHAIN_TABLE) == table_name) {
      names.insert(get_name(NFTA_CHAIN_NAME));
    }
  };
  return run_query(socket, request, add_chain);
}

/// Returns true if the table may have had an obsolete chain.
bool update_table(nl_sock* socket, bool is_owned, uint8_t family,
                  const std::set<MarkedInput>& inputs) {
  const std::string table_name =
      is_owned ? nftables::make_owned_table_name(kTableName, socket) : kTableName;
  std::set<std::string> obsolete_chains;
  // A host without such guests needs neither nftables nor CAP_NET_ADMIN. A concurrent transaction
  // can make the list incomplete, which the next update repairs.
  const int list_result = list_chains(socket, table_name, family, obsolete_chains);
  if (!inputs.empty()) {
    check_dump_result(list_result, "list the nftables chains");
  }
  int first_error = 0;
  for (const MarkedInput& input : inputs) {
    if (obsolete_chains.erase(get_chain_name(input)) == 0) {
      RuleBatch batch(table_name);
      batch.add_table(family, is_owned ? NFT_TABLE_F_OWNER : 0);
      batch.add_marking_chain(input);
      const int result = batch.run_commands(socket);
      first_error = first_error == 0 && result != -NLE_EXIST ? result : first_error;
    }
  }
  for (const std::string& name : obsolete_chains) {
    RuleBatch batch(table_name);
    batch.remove_chain(family, name);
    batch.run_commands(socket);
  }
  check_netlink_result(first_error, "write the nftables table " + table_name);
  return !obsolete_chains.empty() || list_result == -NLE_DUMP_INTR;
}

}  // namespace

PersistentIsolation::PersistentIsolation(bool has_owned_copy) {
  if (has_owned_copy) {
    owner_socket_ = nftables::open_rule_socket();
  }
}

bool PersistentIsolation::update_tables(const LinkTable& links) {
  std::set<int> masters;
  for (const auto& [ifindex, link] : links.get_links()) {
    if (link.vm_mac) {
      masters.insert(link.master_ifindex);
    }
  }
  std::map<uint8_t, std::set<MarkedInput>> inputs;
  for (const int master : masters) {
    const BridgePolicy policy = find_bridge_policy(links, master).value_or(BridgePolicy());
    for (const MarkedInput& input : policy.marked_inputs) {
      inputs[get_family(input)].insert(input);
    }
  }
  const bool needs_rules = !inputs.empty();
  if (!std::exchange(may_have_rules_, needs_rules) && !needs_rules) {
    return false;
  }
  for (const uint8_t family : kFamilies) {
    if (owner_socket_) {
      may_have_rules_ |= update_table(owner_socket_->get(), true, family, inputs[family]);
    }
    may_have_rules_ |=
        update_table(nftables::open_rule_socket().get(), false, family, inputs[family]);
  }
  return needs_rules;
}

}  // namespace overlay::io::tap
