#include "io/nftables.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include "wire/headers.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::nftables {
namespace {

Message make_message(int type, int flags, uint8_t family, uint16_t resource) {
  return make_netlink_request(type, flags, nfgenmsg{family, NFNETLINK_V0, htons(resource)});
}

void put_value(nl_msg* message, int type, std::span<const std::byte> value) {
  put_nested(message, type, [&] {
    ::nla_put(message, NFTA_DATA_VALUE, static_cast<int>(value.size()), value.data());
  });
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

void put_meta_load(nl_msg* message, uint32_t key) {
  put_expression(message, "meta", [&] {
    put_number(message, NFTA_META_KEY, key);
    put_number(message, NFTA_META_DREG, NFT_REG_1);
  });
}

void put_meta_store(nl_msg* message, uint32_t key) {
  put_expression(message, "meta", [&] {
    put_number(message, NFTA_META_KEY, key);
    put_number(message, NFTA_META_SREG, NFT_REG_1);
  });
}

void put_payload_load(nl_msg* message, uint32_t base, uint32_t offset, uint32_t size) {
  put_expression(message, "payload", [&] {
    put_number(message, NFTA_PAYLOAD_DREG, NFT_REG_1);
    put_number(message, NFTA_PAYLOAD_BASE, base);
    put_number(message, NFTA_PAYLOAD_OFFSET, offset);
    put_number(message, NFTA_PAYLOAD_LEN, size);
  });
}

void put_immediate(nl_msg* message, std::span<const std::byte> value) {
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_1);
    put_value(message, NFTA_IMMEDIATE_DATA, value);
  });
}

void put_comparison(nl_msg* message, uint32_t operation, std::span<const std::byte> value) {
  put_expression(message, "cmp", [&] {
    put_number(message, NFTA_CMP_SREG, NFT_REG_1);
    put_number(message, NFTA_CMP_OP, operation);
    put_value(message, NFTA_CMP_DATA, value);
  });
}

void put_bitwise(nl_msg* message, std::span<const std::byte> mask,
                 std::span<const std::byte> value) {
  put_expression(message, "bitwise", [&] {
    put_number(message, NFTA_BITWISE_SREG, NFT_REG_1);
    put_number(message, NFTA_BITWISE_DREG, NFT_REG_1);
    put_number(message, NFTA_BITWISE_LEN, mask.size());
    put_value(message, NFTA_BITWISE_MASK, mask);
    put_value(message, NFTA_BITWISE_XOR, value);
  });
}

void put_verdict(nl_msg* message, int verdict, const std::string& chain) {
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
    put_nested(message, NFTA_IMMEDIATE_DATA, [&] {
      put_nested(message, NFTA_DATA_VERDICT, [&] {
        put_number(message, NFTA_VERDICT_CODE, verdict);
        if (!chain.empty()) {
          ::nla_put_string(message, NFTA_VERDICT_CHAIN, chain.c_str());
        }
      });
    });
  });
}

void put_fragment_match(nl_msg* message, bool is_ipv4) {
  if (is_ipv4) {
    put_payload_load(message, NFT_PAYLOAD_NETWORK_HEADER, 6, sizeof(uint16_t));
    put_bitwise(message, view_bytes(htons(wire::kMoreFragments | wire::kFragmentOffsetMask)),
                view_bytes(uint16_t{0}));
    return put_comparison(message, NFT_CMP_NEQ, view_bytes(uint16_t{0}));
  }
  put_expression(message, "exthdr", [&] {
    put_number(message, NFTA_EXTHDR_DREG, NFT_REG_1);
    ::nla_put_u8(message, NFTA_EXTHDR_TYPE, IPPROTO_FRAGMENT);
    put_number(message, NFTA_EXTHDR_OFFSET, 0);
    put_number(message, NFTA_EXTHDR_LEN, 1);
    put_number(message, NFTA_EXTHDR_FLAGS, NFT_EXTHDR_F_PRESENT);
  });
  put_comparison(message, NFT_CMP_EQ, view_bytes(uint8_t{1}));
}

uint32_t make_device_key(int ifindex) { return ifindex ^ 1 << 30; }

void put_device_key_load(nl_msg* message, uint32_t meta_key) {
  put_meta_load(message, meta_key);
  put_bitwise(message, view_bytes(~uint32_t{0}), view_bytes(make_device_key(0)));
}

void put_byte_order(nl_msg* message, ByteOrder order) {
  struct [[gnu::packed]] {
    uint8_t type = 0;
    uint8_t size = sizeof(uint32_t);
    uint32_t byte_order = 0;
  } const user_data = {.byte_order = static_cast<uint32_t>(order)};
  ::nla_put(message, NFTA_SET_USERDATA, sizeof user_data, &user_data);
}

std::set<std::string> parse_element_keys(std::string_view elements) {
  std::set<std::string> keys;
  int size = static_cast<int>(elements.size());
  for (const auto* element = reinterpret_cast<const nlattr*>(elements.data());
       ::nla_ok(element, size) != 0; element = ::nla_next(element, &size)) {
    const nlattr* key = find_nested(find_nested(element, NFTA_SET_ELEM_KEY), NFTA_DATA_VALUE);
    keys.emplace(static_cast<const char*>(::nla_data(key)), ::nla_len(key));
  }
  return keys;
}

uint32_t get_generation(nl_sock* socket) {
  constexpr std::string_view kOperation = "query the nftables generation";
  uint32_t generation = 0;
  const auto read_reply = [&](nlmsghdr* header) {
    if (const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_GEN_ID)) {
      generation = ntohl(::nla_get_u32(attribute));
    }
  };
  check_netlink_result(run_query(socket, make_command(NFT_MSG_GETGEN, 0, AF_UNSPEC), read_reply),
                       kOperation);
  check_netlink_result(::nl_wait_for_ack(socket), kOperation);
  return generation;
}

int run_transaction(nl_sock* socket, const std::vector<Message>& commands, uint32_t generation) {
  std::string batch;
  const auto append_message = [&](const Message& message) {
    const nlmsghdr* header = ::nlmsg_hdr(message.get());
    batch.append(reinterpret_cast<const char*>(header), NLMSG_ALIGN(header->nlmsg_len));
  };
  ::nlmsg_hdr(commands.back().get())->nlmsg_flags |= NLM_F_ACK;
  const Message begin = make_message(NFNL_MSG_BATCH_BEGIN, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES);
  put_number(begin.get(), NFNL_BATCH_GENID, generation);
  append_message(begin);
  for (const Message& command : commands) {
    append_message(command);
  }
  append_message(make_message(NFNL_MSG_BATCH_END, 0, AF_UNSPEC, NFNL_SUBSYS_NFTABLES));
  int result = ::nl_sendto(socket, batch.data(), batch.size());
  result = result < 0 ? result : ::nl_wait_for_ack(socket);
  // Each failed command has queued an error.
  while (result < 0 &&
         (::recv(::nl_socket_get_fd(socket), nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS)) {
  }
  return result;
}

NetlinkSocket open_rule_socket() {
  constexpr int kBufferSize = 1 << 20;
  NetlinkSocket socket = open_netlink_socket(NETLINK_NETFILTER);
  ::nl_socket_disable_seq_check(socket.get());
  ::nl_socket_set_buffer_size(socket.get(), kBufferSize, kBufferSize);
  return socket;
}

std::string make_owned_table_name(std::string_view prefix, nl_sock* socket) {
  // Linux refuses a whole transaction that names another owner's table. The nft program drops the
  // trailing space when it loads a saved ruleset, so it creates a copy that ends with its process.
  return fmt::format("{}-{} ", prefix, ::nl_socket_get_local_port(socket));
}

nl_msg* Batch::add_command(uint8_t family, int command, int flags, const char* other_table_name) {
  nl_msg* message = commands_.emplace_back(make_command(command, flags, family)).get();
  // The table's name is attribute 1 of every command.
  ::nla_put_string(message, NFTA_TABLE_NAME,
                   other_table_name != nullptr ? other_table_name : table_name_.c_str());
  return message;
}

void Batch::add_table(uint8_t family, uint32_t flags) {
  put_number(add_command(family, NFT_MSG_NEWTABLE, NLM_F_CREATE), NFTA_TABLE_FLAGS, flags);
}

void Batch::remove_table(uint8_t family, uint32_t flags) {
  // Adding a table first makes its deletion succeed.
  add_table(family, flags);
  add_command(family, NFT_MSG_DELTABLE, 0);
}

void Batch::add_chain(uint8_t family, const std::string& name, const std::optional<Hook>& hook) {
  nl_msg* message = add_command(family, NFT_MSG_NEWCHAIN, NLM_F_CREATE | NLM_F_EXCL);
  ::nla_put_string(message, NFTA_CHAIN_NAME, name.c_str());
  if (!hook) {
    return;
  }
  ::nla_put_string(message, NFTA_CHAIN_TYPE, "filter");
  put_nested(message, NFTA_CHAIN_HOOK, [&] {
    put_number(message, NFTA_HOOK_HOOKNUM, hook->number);
    put_number(message, NFTA_HOOK_PRIORITY, hook->priority);
    if (family == NFPROTO_NETDEV) {
      ::nla_put_string(message, NFTA_HOOK_DEV, hook->device.c_str());
    }
  });
}

void Batch::add_rule(uint8_t family, const std::string& chain,
                     const std::function<void(nl_msg*)>& put_expressions) {
  nl_msg* message = add_command(family, NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
  ::nla_put_string(message, NFTA_RULE_CHAIN, chain.c_str());
  put_nested(message, NFTA_RULE_EXPRESSIONS, [&] { put_expressions(message); });
}

int Batch::run_commands(nl_sock* socket, uint32_t generation) const {
  return commands_.empty() ? 0 : run_transaction(socket, commands_, generation);
}

}  // namespace overlay::io::nftables
