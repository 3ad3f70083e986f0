// Opens netlink sockets, and exchanges the messages for which libnl has no object.
#pragma once

#include <netlink/msg.h>
#include <netlink/route/link.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"

namespace overlay::io {

using NetlinkSocket = std::unique_ptr<nl_sock, decltype(&::nl_socket_free)>;
using NetlinkMessage = std::unique_ptr<nl_msg, void (*)(nl_msg*)>;
using NetlinkHandler = std::function<void(nlmsghdr*)>;
using NetlinkLink = std::unique_ptr<rtnl_link, decltype(&::rtnl_link_put)>;

/// Throws std::runtime_error if `result` is a libnl error code.
void check_netlink_result(int result, std::string_view operation);
/// The same, but accepts a dump that a concurrent change has only marked as interrupted.
void check_dump_result(int result, std::string_view operation);
NetlinkSocket open_netlink_socket(int protocol);
/// Returns a non-blocking socket for the notifications of the bit set `groups`. Throws
/// std::system_error.
common::FileDescriptor subscribe_netlink(int protocol, uint32_t groups);
/// Empties such a socket. Returns true if it had a notification, or has missed one.
bool discard_notifications(int socket);

/// `header` is the fixed part that precedes the attributes, such as an ifinfomsg.
NetlinkMessage make_netlink_request(int type, int flags, auto header) {
  NetlinkMessage message(::nlmsg_alloc_simple(type, NLM_F_REQUEST | flags), ::nlmsg_free);
  ::nlmsg_append(message.get(), &header, sizeof header, NLMSG_ALIGNTO);
  return message;
}

// These three return a libnl error code.

/// Reads one datagram or a whole dump.
int receive_messages(nl_sock* socket, NetlinkHandler handle_message);
/// Sends `request`, and calls receive_messages(). It does not read an acknowledgement.
int run_query(nl_sock* socket, const NetlinkMessage& request, NetlinkHandler handle_message);
/// Sends `request`, and waits for its acknowledgement.
int run_request(nl_sock* socket, const NetlinkMessage& request);

/// Returns null if `parent` is null or has no attribute `type`.
nlattr* find_nested(const nlattr* parent, int type);
/// Throws std::runtime_error if the interface does not exist.
NetlinkLink query_link(const std::string& interface);

}  // namespace overlay::io
