#include "io/table_backup.h"

#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/socket.h>

#include <algorithm>

#include "io/tap/isolation_rules.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io {
namespace {

using namespace nftables;

/// The first attribute of every command and reply is the table's name.
Message make_table_command(int command, int flags, const std::string& table_name) {
  Message message = make_command(command, flags, NFPROTO_BRIDGE);
  ::nla_put_string(message.get(), NFTA_TABLE_NAME, table_name.c_str());
  return message;
}

std::string get_string(nlmsghdr* header, int type) {
  const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), type);
  return attribute == nullptr ? "" : ::nla_get_string(attribute);
}

/// Returns the replies to the dump `request` that belong to `table_name`, as commands that create
/// the same objects with the attributes `types`.
std::vector<Message> dump_objects(nl_sock* socket, const Message& request,
                                  const std::string& table_name, std::initializer_list<int> types) {
  std::vector<Message> commands;
  const auto add_command = [&](nlmsghdr* header) {
    if (get_string(header, NFTA_TABLE_NAME) != table_name) {
      return;
    }
    const Message command = make_table_command(NFNL_MSG_TYPE(header->nlmsg_type),
                                               NLM_F_CREATE | NLM_F_APPEND, table_name);
    nl_msg* message =
        commands.emplace_back(::nlmsg_convert(::nlmsg_hdr(command.get())), ::nlmsg_free).get();
    ::nlmsg_expand(message, ::nlmsg_hdr(message)->nlmsg_len + header->nlmsg_len + NLA_HDRLEN * 2);
    for (const int type : types) {
      if (const nlattr* attribute = ::nlmsg_find_attr(header, sizeof(nfgenmsg), type)) {
        ::nla_put(message, attribute->nla_type, ::nla_len(attribute), ::nla_data(attribute));
      }
    }
  };
  const std::string operation = "read the nftables table bridge " + table_name;
  check_netlink_result(::nl_send_auto(socket, request.get()), operation);
  check_netlink_result(receive_messages(socket, add_command), operation);
  return commands;
}

/// Linux lists a timeout in each dynset expression, but refuses one for a set without timeouts.
void remove_dynset_timeouts(const Message& rule) {
  const auto find_nested = [](const nlattr* parent, int type) {
    return ::nla_find(static_cast<nlattr*>(::nla_data(parent)), ::nla_len(parent), type);
  };
  const nlattr* list =
      ::nlmsg_find_attr(::nlmsg_hdr(rule.get()), sizeof(nfgenmsg), NFTA_RULE_EXPRESSIONS);
  int size = ::nla_len(list);
  for (auto* expression = static_cast<nlattr*>(::nla_data(list)); ::nla_ok(expression, size) != 0;
       expression = ::nla_next(expression, &size)) {
    if (::nla_strcmp(find_nested(expression, NFTA_EXPR_NAME), "dynset") != 0) {
      continue;
    }
    if (nlattr* timeout =
            find_nested(find_nested(expression, NFTA_EXPR_DATA), NFTA_DYNSET_TIMEOUT)) {
      timeout->nla_type = NFTA_DYNSET_PAD;
    }
  }
}

bool has_table(nl_sock* socket, const std::string& name) {
  return !dump_objects(socket, make_command(NFT_MSG_GETTABLE, NLM_F_DUMP, NFPROTO_BRIDGE), name, {})
              .empty();
}

void run_table_command(nl_sock* socket, int command, const std::string& name) {
  std::vector<Message> commands;
  commands.push_back(make_table_command(command, 0, name));
  check_netlink_result(run_transaction(socket, commands),
                       "update the nftables table bridge " + name);
}

}  // namespace

TableBackup::TableBackup(std::string table_name)
    : table_name_(std::move(table_name)),
      marker_name_(table_name_ + "-flush-marker"),
      monitor_(open_netlink_socket(NETLINK_NETFILTER)) {
  // It fails without CAP_NET_ADMIN, and then update_backup() reports that.
  ::nl_socket_add_membership(monitor_.get(), NFNLGRP_NFTABLES);
}

int TableBackup::get_descriptor() const { return ::nl_socket_get_fd(monitor_.get()); }

void TableBackup::update_backup(bool is_required) {
  while (::recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS) {
  }
  if (!is_required && commands_.empty()) {
    return;
  }
  const NetlinkSocket socket = tap::open_rule_socket();
  const uint32_t generation = get_generation(socket.get());
  const bool is_present = has_table(socket.get(), table_name_);
  const bool has_marker = has_table(socket.get(), marker_name_);
  if (get_generation(socket.get()) != generation) {
    return;  // The concurrent transaction causes another call.
  }
  if (is_required && is_present) {
    save_table(socket.get(), generation);
    if (!has_marker && !commands_.empty()) {
      run_table_command(socket.get(), NFT_MSG_NEWTABLE, marker_name_);
    }
  } else if (is_required && !has_marker && !commands_.empty()) {
    restore_table(socket.get());
  } else {
    commands_.clear();
    if (has_marker) {
      run_table_command(socket.get(), NFT_MSG_DELTABLE, marker_name_);
    }
  }
}

void TableBackup::save_table(nl_sock* socket, uint32_t generation) {
  const auto dump_table = [&](int command, std::initializer_list<int> types) {
    return dump_objects(socket, make_table_command(command, NLM_F_DUMP, table_name_), table_name_,
                        types);
  };
  std::vector<Message> commands;
  // With NLM_F_EXCL, a restoration cannot overwrite a table that its writer has just created.
  commands.push_back(make_table_command(NFT_MSG_NEWTABLE, NLM_F_EXCL, table_name_));
  commands.push_back(make_table_command(NFT_MSG_NEWTABLE, 0, marker_name_));
  const auto append_commands = [&](std::vector<Message> more) {
    std::ranges::move(more, std::back_inserter(commands));
  };
  for (Message& set : dump_table(NFT_MSG_GETSET, {NFTA_SET_NAME, NFTA_SET_FLAGS, NFTA_SET_KEY_TYPE,
                                                  NFTA_SET_KEY_LEN, NFTA_SET_USERDATA})) {
    put_number(set.get(), NFTA_SET_ID, commands.size());
    const Message request = make_table_command(NFT_MSG_GETSETELEM, NLM_F_DUMP, table_name_);
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_SET,
                     get_string(::nlmsg_hdr(set.get()), NFTA_SET_NAME).c_str());
    commands.push_back(std::move(set));
    append_commands(dump_objects(socket, request, table_name_,
                                 {NFTA_SET_ELEM_LIST_SET, NFTA_SET_ELEM_LIST_ELEMENTS}));
  }
  append_commands(dump_table(
      NFT_MSG_GETCHAIN, {NFTA_CHAIN_NAME, NFTA_CHAIN_HOOK, NFTA_CHAIN_POLICY, NFTA_CHAIN_TYPE}));
  std::vector<Message> rules =
      dump_table(NFT_MSG_GETRULE, {NFTA_RULE_CHAIN, NFTA_RULE_EXPRESSIONS});
  if (!rules.empty() && get_generation(socket) == generation) {
    std::ranges::for_each(rules, remove_dynset_timeouts);
    append_commands(std::move(rules));
    commands_ = std::move(commands);
  }
}

void TableBackup::restore_table(nl_sock* socket) {
  const int result = run_transaction(socket, commands_);
  if (result != -NLE_EXIST) {
    check_netlink_result(result, "restore the nftables table bridge " + table_name_);
  }
}

}  // namespace overlay::io
