#include "io/nftables.h"

#include <arpa/inet.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::nftables {
namespace {

Message make_message(int type, int flags, uint8_t family, uint16_t resource) {
  Message message(::nlmsg_alloc_simple(type, NLM_F_REQUEST | flags), ::nlmsg_free);
  nfgenmsg header = {family, NFNETLINK_V0, htons(resource)};
  ::nlmsg_append(message.get(), &header, sizeof(header), NLMSG_ALIGNTO);
  return message;
}

}  // namespace

Message make_command(int command, int flags, uint8_t family) {
  return make_message(NFNL_SUBSYS_NFTABLES << 8 | command, flags, family, 0);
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

void put_host_byte_order(nl_msg* message) {
  struct [[gnu::packed]] {
    uint8_t type = 0;
    uint8_t size = sizeof(uint32_t);
    uint32_t byte_order = 1;
  } const user_data;
  ::nla_put(message, NFTA_SET_USERDATA, sizeof user_data, &user_data);
}

uint32_t get_generation(nl_sock* socket) {
  constexpr std::string_view kOperation = "query the nftables generation";
  check_netlink_result(::nl_send_auto(socket, make_command(NFT_MSG_GETGEN, 0, AF_UNSPEC).get()),
                       kOperation);
  uint32_t generation = 0;
  const auto read_reply = [&](nlmsghdr* header) {
    if (const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_GEN_ID)) {
      generation = ntohl(::nla_get_u32(attribute));
    }
  };
  check_netlink_result(receive_messages(socket, read_reply), kOperation);
  check_netlink_result(::nl_wait_for_ack(socket), kOperation);
  return generation;
}

int run_transaction(nl_sock* socket, const std::vector<Message>& commands) {
  std::string batch;
  const auto append_message = [&](const Message& message) {
    const nlmsghdr* header = ::nlmsg_hdr(message.get());
    batch.append(reinterpret_cast<const char*>(header), NLMSG_ALIGN(header->nlmsg_len));
  };
  ::nlmsg_hdr(commands.back().get())->nlmsg_flags |= NLM_F_ACK;
  append_message(make_message(NFNL_MSG_BATCH_BEGIN, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES));
  for (const Message& command : commands) {
    append_message(command);
  }
  append_message(make_message(NFNL_MSG_BATCH_END, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES));
  const int result = ::nl_sendto(socket, batch.data(), batch.size());
  return result < 0 ? result : ::nl_wait_for_ack(socket);
}

}  // namespace overlay::io::nftables
