#include "io/netlink.h"

#include <fmt/format.h>
#include <netlink/attr.h>

#include <stdexcept>

#include "common/system_error.h"

namespace overlay::io {

void check_netlink_result(int result, std::string_view operation) {
  if (result < 0) {
    throw std::runtime_error(fmt::format("{}: {}", operation, ::nl_geterror(result)));
  }
}

void check_dump_result(int result, std::string_view operation) {
  if (result != -NLE_DUMP_INTR) {
    check_netlink_result(result, operation);
  }
}

NetlinkSocket open_netlink_socket(int protocol) {
  NetlinkSocket socket(::nl_socket_alloc(), ::nl_socket_free);
  check_netlink_result(::nl_connect(socket.get(), protocol), "create netlink socket");
  return socket;
}

common::FileDescriptor subscribe_netlink(int protocol, uint32_t groups) {
  common::FileDescriptor socket = common::check_descriptor(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
      "create netlink socket");
  const sockaddr_nl address = {.nl_family = AF_NETLINK, .nl_groups = groups};
  common::check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "subscribe to netlink notifications");
  return socket;
}

bool discard_notifications(int socket) {
  bool has_notification = false;
  while (::recv(socket, nullptr, 0, 0) >= 0 || errno == ENOBUFS) {
    has_notification = true;
  }
  return has_notification;
}

int receive_messages(nl_sock* socket, NetlinkHandler handle_message) {
  const auto callback = [](nl_msg* message, void* handler) -> int {
    (*static_cast<decltype(handle_message)*>(handler))(::nlmsg_hdr(message));
    return NL_OK;
  };
  ::nl_socket_modify_cb(socket, NL_CB_VALID, NL_CB_CUSTOM, callback, &handle_message);
  const int result = ::nl_recvmsgs_default(socket);
  ::nl_socket_modify_cb(socket, NL_CB_VALID, NL_CB_DEFAULT, nullptr, nullptr);
  return result;
}

int run_query(nl_sock* socket, const NetlinkMessage& request, NetlinkHandler handle_message) {
  const int result = ::nl_send_auto(socket, request.get());
  return result < 0 ? result : receive_messages(socket, std::move(handle_message));
}

int run_request(nl_sock* socket, const NetlinkMessage& request) {
  const int result = ::nl_send_auto(socket, request.get());
  return result < 0 ? result : ::nl_wait_for_ack(socket);
}

nlattr* find_nested(const nlattr* parent, int type) {
  return parent != nullptr
             ? ::nla_find(static_cast<nlattr*>(::nla_data(parent)), ::nla_len(parent), type)
             : nullptr;
}

NetlinkLink query_link(const std::string& interface) {
  rtnl_link* link = nullptr;
  check_netlink_result(
      ::rtnl_link_get_kernel(open_netlink_socket(NETLINK_ROUTE).get(), 0, interface.c_str(), &link),
      "interface " + interface);
  return {link, ::rtnl_link_put};
}

}  // namespace overlay::io
