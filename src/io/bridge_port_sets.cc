#include "io/bridge_port_sets.h"

#include <netinet/in.h>
#include <netlink/attr.h>

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::io::port_sets {
namespace {

using namespace nftables;

/// A message has one page.
constexpr size_t kElementsPerMessage = 100;

void add_element_commands(Batch& batch, int command, int flags, const Set& set, const Keys& keys) {
  for (auto key = keys.begin(); key != keys.end();) {
    nl_msg* message = batch.add_command(NFPROTO_BRIDGE, command, flags);
    ::nla_put_string(message, NFTA_SET_ELEM_LIST_SET, set.name);
    put_nested(message, NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
      for (size_t count = 0; count < kElementsPerMessage && key != keys.end(); ++count, ++key) {
        put_nested(message, NFTA_LIST_ELEM, [&] {
          put_nested(message, NFTA_SET_ELEM_KEY, [&] {
            ::nla_put(message, NFTA_DATA_VALUE, static_cast<int>(key->size()), key->data());
          });
        });
      }
    });
  }
}

}  // namespace

std::string make_key(int ifindex) {
  const uint32_t key = make_device_key(ifindex);
  return {reinterpret_cast<const char*>(&key), sizeof key};
}

std::string make_key(std::string name) {
  name.resize(IFNAMSIZ);
  return name;
}

void add_set(Batch& batch, const Set& set) {
  nl_msg* message = batch.add_command(NFPROTO_BRIDGE, NFT_MSG_NEWSET, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_SET_NAME, set.name);
  put_number(message, NFTA_SET_FLAGS, set.is_dynamic ? NFT_SET_EVAL : 0);
  put_number(message, NFTA_SET_KEY_TYPE, set.key_type.number);
  put_number(message, NFTA_SET_KEY_LEN, set.key_type.size);
  put_number(message, NFTA_SET_ID, batch.get_command_count());
  put_byte_order(message, set.key_type.byte_order);
}

void add_elements(Batch& batch, const Set& set, const Keys& keys) {
  add_element_commands(batch, NFT_MSG_NEWSETELEM, NLM_F_CREATE, set, keys);
}

void remove_elements(Batch& batch, const Set& set, const Keys& keys) {
  add_element_commands(batch, NFT_MSG_DELSETELEM, 0, set, keys);
}

void replace_elements(Batch& batch, const Set& set, const Keys& keys) {
  ::nla_put_string(batch.add_command(NFPROTO_BRIDGE, NFT_MSG_DELSETELEM, 0), NFTA_SET_ELEM_LIST_SET,
                   set.name);
  add_elements(batch, set, keys);
}

}  // namespace overlay::io::port_sets
