#include "io/bridge_tracking.h"

#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io {
namespace {

const nlattr* find_nested(const nlattr* parent, int type) {
  return ::nla_find(static_cast<nlattr*>(::nla_data(parent)), ::nla_len(parent), type);
}

}  // namespace

std::optional<std::string> find_tracking_table_without_zone() {
  std::optional<std::string> table_name;
  bool sets_zone = false;
  const auto read_rule = [&](nlmsghdr* header) {
    const nlattr* list = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_RULE_EXPRESSIONS);
    nlattr* expression = nullptr;
    int remaining_size = 0;
    nla_for_each_nested(expression, list, remaining_size) {
      if (::nla_strcmp(find_nested(expression, NFTA_EXPR_NAME), "ct") != 0) {
        continue;
      }
      const nlattr* data = find_nested(expression, NFTA_EXPR_DATA);
      sets_zone |= find_nested(data, NFTA_CT_SREG) != nullptr &&
                   ntohl(::nla_get_u32(find_nested(data, NFTA_CT_KEY))) == NFT_CT_ZONE;
      table_name = ::nla_get_string(::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_RULE_TABLE));
    }
  };
  constexpr std::string_view kOperation = "list the nftables rules of the bridge family";
  const NetlinkSocket socket = nftables::open_rule_socket();
  const nftables::Message request =
      nftables::make_command(NFT_MSG_GETRULE, NLM_F_DUMP, NFPROTO_BRIDGE);
  check_netlink_result(::nl_send_auto(socket.get(), request.get()), kOperation);
  // A concurrent transaction only marks the dump, whose rules have all been read.
  if (const int result = receive_messages(socket.get(), read_rule); result != -NLE_DUMP_INTR) {
    check_netlink_result(result, kOperation);
  }
  return sets_zone ? std::nullopt : table_name;
}

}  // namespace overlay::io
