#include "io/table_backup.h"

#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <thread>

#include "io/adopted_host_tables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io {
namespace {

using namespace nftables;
using Object = TableBackup::Object;

constexpr std::string_view kMirrorPrefix = "overlayd-mirror";
constexpr const char* kMarkerName = "overlayd-flush-marker";

/// Returns the objects of `table_name` that the dump `command` lists, with the attributes `types`.
std::vector<Object> dump_objects(nl_sock* socket, uint8_t family, int command,
                                 std::initializer_list<int> types, const char* set_name = nullptr,
                                 const char* table_name = kAdoptedTableName) {
  const Message request = make_command(command, NLM_F_DUMP, family);
  // The table's name is attribute 1 of every command and reply.
  ::nla_put_string(request.get(), NFTA_TABLE_NAME, table_name);
  if (set_name != nullptr) {
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_SET, set_name);
  }
  std::vector<Object> objects;
  const auto add_object = [&](nlmsghdr* header) {
    const nlattr* table = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_TABLE_NAME);
    if (table == nullptr || ::nla_strcmp(table, table_name) != 0) {
      return;
    }
    Object& object = objects.emplace_back(Object{family, NFNL_MSG_TYPE(header->nlmsg_type)});
    for (const int type : types) {
      if (const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), type)) {
        object.attributes[type].assign(static_cast<const char*>(::nla_data(attribute)),
                                       ::nla_len(attribute));
      }
    }
  };
  constexpr std::string_view kOperation = "read the nftables tables";
  check_netlink_result(::nl_send_auto(socket, request.get()), kOperation);
  check_netlink_result(receive_messages(socket, add_object), kOperation);
  return objects;
}

bool has_table(nl_sock* socket, uint8_t family, const char* name) {
  return !dump_objects(socket, family, NFT_MSG_GETTABLE, {}, nullptr, name).empty();
}

nlattr* find_attribute(void* data, size_t size, int type) {
  return ::nla_find(static_cast<nlattr*>(data), static_cast<int>(size), type);
}

/// Linux lists a timeout in each dynset expression, but refuses one for a set without timeouts.
void remove_dynset_timeouts(std::string& expressions) {
  int size = static_cast<int>(expressions.size());
  for (auto* expression = reinterpret_cast<nlattr*>(expressions.data());
       ::nla_ok(expression, size) != 0; expression = ::nla_next(expression, &size)) {
    if (::nla_strcmp(find_nested(expression, NFTA_EXPR_NAME), "dynset") != 0) {
      continue;
    }
    if (nlattr* timeout =
            find_nested(find_nested(expression, NFTA_EXPR_DATA), NFTA_DYNSET_TIMEOUT)) {
      timeout->nla_type = NFTA_DYNSET_PAD;
    }
  }
}

/// Returns the objects in an order in which they can be created.
std::vector<Object> dump_tables(nl_sock* socket) {
  std::vector<Object> objects;
  const auto append_objects = [&](std::vector<Object> more) {
    std::ranges::move(more, std::back_inserter(objects));
  };
  for (const uint8_t family : kAdoptedTableFamilies) {
    if (!has_table(socket, family, kAdoptedTableName)) {
      continue;
    }
    for (const Object& set : dump_objects(socket, family, NFT_MSG_GETSET,
                                          {NFTA_SET_NAME, NFTA_SET_FLAGS, NFTA_SET_KEY_TYPE,
                                           NFTA_SET_KEY_LEN, NFTA_SET_USERDATA})) {
      objects.push_back(set);
      append_objects(dump_objects(socket, family, NFT_MSG_GETSETELEM,
                                  {NFTA_SET_ELEM_LIST_SET, NFTA_SET_ELEM_LIST_ELEMENTS},
                                  set.attributes.at(NFTA_SET_NAME).c_str()));
    }
    append_objects(dump_objects(socket, family, NFT_MSG_GETCHAIN,
                                {NFTA_CHAIN_NAME, NFTA_CHAIN_HOOK, NFTA_CHAIN_TYPE}));
    for (Object& rule :
         dump_objects(socket, family, NFT_MSG_GETRULE, {NFTA_RULE_CHAIN, NFTA_RULE_EXPRESSIONS})) {
      remove_dynset_timeouts(rule.attributes.at(NFTA_RULE_EXPRESSIONS));
      objects.push_back(std::move(rule));
    }
  }
  return objects;
}

bool is_chain(const Object& object, std::string_view name) {
  return object.command == NFT_MSG_NEWCHAIN &&
         object.attributes.at(NFTA_CHAIN_NAME).c_str() == name;
}

bool has_chain(const std::vector<Object>& objects, std::string_view name) {
  return std::ranges::any_of(objects, [&](const Object& object) { return is_chain(object, name); });
}

bool has_rules(const std::vector<Object>& objects, uint8_t family) {
  return std::ranges::any_of(objects, [&](const Object& object) {
    return object.family == family && object.command == NFT_MSG_NEWRULE;
  });
}

/// `name_type` is that of the attribute with the chain's name.
bool names_unmirrored_chain(const Object& object, int name_type) {
  const std::string_view name = object.attributes.at(name_type).c_str();
  return std::ranges::find(kUnmirroredChains, name) != kUnmirroredChains.end();
}

/// Makes a chain run directly after its original.
Object make_mirror_object(Object object) {
  if (object.command == NFT_MSG_NEWCHAIN && names_unmirrored_chain(object, NFTA_CHAIN_NAME)) {
    object.attributes.erase(NFTA_CHAIN_HOOK);
  } else if (object.command == NFT_MSG_NEWCHAIN && object.attributes.contains(NFTA_CHAIN_HOOK)) {
    std::string& hook = object.attributes.at(NFTA_CHAIN_HOOK);
    auto* priority = static_cast<uint32_t*>(
        ::nla_data(find_attribute(hook.data(), hook.size(), NFTA_HOOK_PRIORITY)));
    *priority = htonl(ntohl(*priority) + 1);
  }
  return object;
}

void add_object(Batch& batch, const Object& object) {
  nl_msg* message = batch.add_command(object.family, object.command, NLM_F_CREATE | NLM_F_APPEND);
  if (object.command == NFT_MSG_NEWSET) {
    put_number(message, NFTA_SET_ID, batch.get_command_count());
  }
  for (const auto& [type, payload] : object.attributes) {
    const int size = static_cast<int>(payload.size());
    ::nlmsg_expand(message, ::nlmsg_hdr(message)->nlmsg_len + ::nla_total_size(size));
    ::nla_put(message, type, size, payload.data());
  }
}

void reset_tables(Batch& batch, uint32_t flags) {
  for (const uint8_t family : kAdoptedTableFamilies) {
    batch.remove_table(family, flags);
    batch.add_table(family, flags);
  }
}

void add_marker_command(Batch& batch, int command) {
  batch.add_command(NFPROTO_BRIDGE, command, 0, kMarkerName);
}

bool has_mirror() {
  bool is_found = false;
  const auto read_table = [&](nlmsghdr* header) {
    const nlattr* name = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_TABLE_NAME);
    is_found |= name != nullptr &&
                std::string_view(::nla_get_string(name)).starts_with(kMirrorPrefix) &&
                ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_TABLE_OWNER) != nullptr;
  };
  constexpr std::string_view kOperation = "list the nftables tables";
  const NetlinkSocket socket = open_rule_socket();
  const Message request = make_command(NFT_MSG_GETTABLE, NLM_F_DUMP, NFPROTO_BRIDGE);
  check_netlink_result(::nl_send_auto(socket.get(), request.get()), kOperation);
  const int result = receive_messages(socket.get(), read_table);
  if (result == -NLE_DUMP_INTR) {
    return true;
  }
  check_netlink_result(result, kOperation);
  return is_found;
}

}  // namespace

bool wait_for_mirror_removal(std::chrono::milliseconds timeout) {
  constexpr std::chrono::milliseconds kPollInterval{5};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (has_mirror()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

TableBackup::TableBackup()
    : monitor_(open_netlink_socket(NETLINK_NETFILTER)),
      mirror_name_(make_owned_table_name(kMirrorPrefix, socket_.get())) {
  // It fails without CAP_NET_ADMIN, and then update_backup() reports that.
  ::nl_socket_add_membership(monitor_.get(), NFNLGRP_NFTABLES);
}

int TableBackup::get_descriptor() const { return ::nl_socket_get_fd(monitor_.get()); }

void TableBackup::update_backup(bool is_required) {
  while (::recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS) {
  }
  if (!is_required && objects_.empty()) {
    return;
  }
  // A failed dump can leave replies in its socket.
  const NetlinkSocket socket = open_rule_socket();
  const uint32_t generation = get_generation(socket.get());
  const bool has_marker = has_table(socket.get(), NFPROTO_BRIDGE, kMarkerName);
  std::vector<Object> objects = dump_tables(socket.get());
  const bool is_deleted = has_marker && !has_table(socket.get(), NFPROTO_BRIDGE, kAdoptedTableName);
  // Release 0.4.0 writes no inet table, and neither chain for saved copies.
  const bool is_in_force =
      has_rules(objects, NFPROTO_BRIDGE) &&
      (has_rules(objects, NFPROTO_INET) || !has_rules(objects_, NFPROTO_INET)) &&
      (has_chain(objects, kSavedCopyChain) || !has_chain(objects, kMergedSavedCopyChain));
  if (!is_required || is_deleted) {
    discard_backup(has_marker, generation);
  } else if (is_in_force) {
    save_tables(std::move(objects), has_marker, generation);
  } else if (!objects_.empty()) {
    restore_tables(generation);
  }
}

std::set<std::string> TableBackup::list_keys(std::string_view set_name) const {
  std::set<std::string> keys;
  for (const Object& object : objects_) {
    if (object.command == NFT_MSG_NEWSETELEM &&
        object.attributes.at(NFTA_SET_ELEM_LIST_SET).c_str() == set_name) {
      keys.merge(parse_element_keys(object.attributes.at(NFTA_SET_ELEM_LIST_ELEMENTS)));
    }
  }
  return keys;
}

bool TableBackup::has_rule_with_set(std::string_view set_name) const {
  return std::ranges::any_of(objects_, [&](const Object& object) {
    return object.command == NFT_MSG_NEWRULE &&
           object.attributes.at(NFTA_RULE_EXPRESSIONS).find(set_name) != std::string::npos;
  });
}

void TableBackup::save_tables(std::vector<Object> objects, bool has_marker, uint32_t generation) {
  Batch batch(mirror_name_);
  if (objects != objects_) {
    reset_tables(batch, NFT_TABLE_F_OWNER);
    for (const Object& object : objects) {
      if (object.command != NFT_MSG_NEWRULE || !names_unmirrored_chain(object, NFTA_RULE_CHAIN)) {
        add_object(batch, make_mirror_object(object));
      }
    }
  }
  if (!has_marker) {
    add_marker_command(batch, NFT_MSG_NEWTABLE);
  }
  if (run_batch(batch, generation)) {
    objects_ = std::move(objects);
  }
}

void TableBackup::restore_tables(uint32_t generation) {
  Batch batch(kAdoptedTableName);
  reset_tables(batch, 0);
  for (const Object& object : objects_) {
    add_object(batch, object);
  }
  add_marker_command(batch, NFT_MSG_NEWTABLE);
  run_batch(batch, generation);
}

void TableBackup::discard_backup(bool has_marker, uint32_t generation) {
  Batch batch(mirror_name_);
  if (!objects_.empty()) {
    for (const uint8_t family : kAdoptedTableFamilies) {
      batch.remove_table(family, NFT_TABLE_F_OWNER);
    }
  }
  if (has_marker) {
    add_marker_command(batch, NFT_MSG_DELTABLE);
  }
  if (run_batch(batch, generation)) {
    objects_.clear();
  }
}

bool TableBackup::run_batch(const Batch& batch, uint32_t generation) {
  const int result = batch.run_commands(socket_.get(), generation);
  // The concurrent transaction causes another update_backup().
  if (result < 0 && get_generation(socket_.get()) != generation) {
    return false;
  }
  check_netlink_result(result, "write the backup of the nftables tables");
  return true;
}

}  // namespace overlay::io
