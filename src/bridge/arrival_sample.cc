#include "bridge/arrival_sample.h"

#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <array>
#include <climits>
#include <thread>

#include "io/nftables.h"
#include "wire/headers.h"
#include "wire/udp_port.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::bridge {
namespace {

using namespace io::nftables;

constexpr std::string_view kOperation = "sample the arriving VXLAN packets";
constexpr const char* kSetName = "arrivals";
constexpr const char* kChainName = "input";
constexpr uint32_t kMaxArrivalCount = 65536;

/// A field of the set's key, which has one register for each member of Arrival.
struct KeyField {
  uint32_t base;
  uint32_t offset;
  /// The type by which the nft program prints it: an IPv4 address or an integer.
  uint32_t type;
};

constexpr std::array<KeyField, 3> kKeyFields = {
    {{NFT_PAYLOAD_NETWORK_HEADER, 12, 7},
     {NFT_PAYLOAD_NETWORK_HEADER, 16, 7},
     {NFT_PAYLOAD_TRANSPORT_HEADER, wire::kUdpHeaderSize + 4, 19}}};

void add_arrival_set(Batch& batch) {
  constexpr int kTypeBitCount = 6;
  uint32_t key_type = 0;
  for (const KeyField& field : kKeyFields) {
    key_type = key_type << kTypeBitCount | field.type;
  }
  nl_msg* message = batch.add_command(NFPROTO_IPV4, NFT_MSG_NEWSET, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_SET_NAME, kSetName);
  put_number(message, NFTA_SET_FLAGS, NFT_SET_EVAL);
  put_number(message, NFTA_SET_KEY_TYPE, key_type);
  put_number(message, NFTA_SET_KEY_LEN, sizeof(Arrival));
  put_number(message, NFTA_SET_ID, batch.get_command_count());
  put_nested(message, NFTA_SET_DESC,
             [&] { put_number(message, NFTA_SET_DESC_SIZE, kMaxArrivalCount); });
}

void put_recording_rule(nl_msg* message) {
  constexpr uint8_t kValidVniFlag = 0x08;
  put_meta_load(message, NFT_META_L4PROTO);
  put_comparison(message, NFT_CMP_EQ, view_bytes(uint8_t{IPPROTO_UDP}));
  put_payload_load(message, NFT_PAYLOAD_TRANSPORT_HEADER, 2, sizeof(uint16_t));
  put_comparison(message, NFT_CMP_EQ, view_bytes(htons(wire::get_vxlan_port())));
  put_payload_load(message, NFT_PAYLOAD_TRANSPORT_HEADER, wire::kUdpHeaderSize, 1);
  put_bitwise(message, view_bytes(kValidVniFlag), view_bytes(uint8_t{0}));
  put_comparison(message, NFT_CMP_NEQ, view_bytes(uint8_t{0}));
  for (uint32_t index = 0; index < kKeyFields.size(); ++index) {
    put_expression(message, "payload", [&] {
      put_number(message, NFTA_PAYLOAD_DREG, NFT_REG32_00 + index);
      put_number(message, NFTA_PAYLOAD_BASE, kKeyFields[index].base);
      put_number(message, NFTA_PAYLOAD_OFFSET, kKeyFields[index].offset);
      put_number(message, NFTA_PAYLOAD_LEN, sizeof(uint32_t));
    });
  }
  put_expression(message, "dynset", [&] {
    ::nla_put_string(message, NFTA_DYNSET_SET_NAME, kSetName);
    put_number(message, NFTA_DYNSET_OP, NFT_DYNSET_OP_ADD);
    put_number(message, NFTA_DYNSET_SREG_KEY, NFT_REG32_00);
  });
}

std::vector<Arrival> list_arrivals(nl_sock* socket, const std::string& table_name) {
  const Message request = make_command(NFT_MSG_GETSETELEM, NLM_F_DUMP, NFPROTO_IPV4);
  ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_TABLE, table_name.c_str());
  ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_SET, kSetName);
  std::vector<Arrival> arrivals;
  const auto read_elements = [&](nlmsghdr* header) {
    const nlattr* list = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_SET_ELEM_LIST_ELEMENTS);
    for (const std::string& key : parse_element_keys(
             {static_cast<const char*>(::nla_data(list)), static_cast<size_t>(::nla_len(list))})) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(key.data());
      arrivals.push_back({.source = wire::load_big_endian<uint32_t>(bytes),
                          .destination = wire::load_big_endian<uint32_t>(bytes + 4),
                          .vni = wire::load_big_endian<uint32_t>(bytes + 8) >> 8});
    }
  };
  io::check_dump_result(io::run_query(socket, request, read_elements), kOperation);
  return arrivals;
}

}  // namespace

std::vector<Arrival> sample_arrivals(std::chrono::milliseconds duration) {
  // Linux removes the table when this socket is closed.
  const io::NetlinkSocket socket = open_rule_socket();
  const std::string table_name = make_owned_table_name("overlay-adopt-sample", socket.get());
  Batch batch(table_name);
  batch.add_table(NFPROTO_IPV4, NFT_TABLE_F_OWNER);
  add_arrival_set(batch);
  batch.add_chain(NFPROTO_IPV4, kChainName, Hook{NF_INET_LOCAL_IN, INT_MAX});
  batch.add_rule(NFPROTO_IPV4, kChainName, put_recording_rule);
  io::check_netlink_result(batch.run_commands(socket.get()), kOperation);
  std::this_thread::sleep_for(duration);
  return list_arrivals(socket.get(), table_name);
}

}  // namespace overlay::bridge
