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
  check_dump_result(run_query(socket.get(), request, read_rule), kOperation);
  return sets_zone ? std::nullopt : table_name;
}

}  // namespace overlay::io
