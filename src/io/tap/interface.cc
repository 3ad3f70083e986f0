#include "io/tap/interface.h"

#include <fmt/format.h>
#include <linux/if.h>
#include <netlink/route/link.h>

#include <memory>

namespace overlay::io::tap {
namespace {

constexpr std::string_view kAlias = "created by overlayd";
/// Frames that the kernel queues while the worker is busy or a handover is under way.
constexpr int kQueueLength = 8192;

using LinkPointer = std::unique_ptr<rtnl_link, decltype(&::rtnl_link_put)>;

struct Interface {
  explicit Interface(const std::string& name) : name(name) {
    check_result(::nl_connect(socket.get(), NETLINK_ROUTE));
    rtnl_link* found = nullptr;
    check_result(::rtnl_link_get_kernel(socket.get(), 0, name.c_str(), &found));
    link.reset(found);
  }

  void check_result(int result) const {
    if (result < 0) {
      throw std::runtime_error(fmt::format("interface {}: {}", name, ::nl_geterror(result)));
    }
  }

  std::string name;
  std::unique_ptr<nl_sock, decltype(&::nl_socket_free)> socket = {::nl_socket_alloc(),
                                                                  ::nl_socket_free};
  LinkPointer link = {nullptr, ::rtnl_link_put};
};

}  // namespace

void configure_new_interface(const std::string& name) {
  const Interface interface(name);
  const LinkPointer changes(::rtnl_link_alloc(), ::rtnl_link_put);
  ::rtnl_link_set_ifalias(changes.get(), kAlias.data());
  ::rtnl_link_set_txqlen(changes.get(), kQueueLength);
  ::rtnl_link_set_flags(changes.get(), IFF_UP);
  interface.check_result(
      ::rtnl_link_change(interface.socket.get(), interface.link.get(), changes.get(), 0));
}

bool is_own_interface(const std::string& name) {
  const Interface interface(name);
  const char* alias = ::rtnl_link_get_ifalias(interface.link.get());
  return alias != nullptr && alias == kAlias;
}

}  // namespace overlay::io::tap
