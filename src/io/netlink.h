#pragma once

#include <netlink/route/link.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"

namespace overlay::io {

using NetlinkSocket = std::unique_ptr<nl_sock, decltype(&::nl_socket_free)>;
using NetlinkLink = std::unique_ptr<rtnl_link, decltype(&::rtnl_link_put)>;

/// Throws std::runtime_error if `result` is a libnl error code.
void check_netlink_result(int result, std::string_view operation);
NetlinkSocket open_netlink_socket(int protocol);
/// Returns a non-blocking socket for the notifications of the bit set `groups`. Throws
/// std::system_error.
common::FileDescriptor subscribe_netlink(int protocol, uint32_t groups);
/// Empties such a socket. Returns true if it had a notification, or has missed one.
bool discard_notifications(int socket);
/// Reads one datagram or a whole dump, and returns a libnl error code.
int receive_messages(nl_sock* socket, std::function<void(nlmsghdr*)> handle_message);
/// Throws std::runtime_error if the interface does not exist.
NetlinkLink query_link(const std::string& interface);

}  // namespace overlay::io
