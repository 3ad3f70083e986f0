// Finds the code on a packet's way whose rules nothing reads: BPF programs on netfilter's hooks and
// on the socket lookup, and the hooks of kernel modules. Linux announces no change of them.
#pragma once

#include <map>

#include "io/firewall/ruleset.h"
#include "io/netlink.h"

namespace overlay::io::firewall {

struct OtherHook {
  std::string description;
  Family family;
  Hook hook;

  bool operator==(const OtherHook&) const = default;
};

class OtherHookReader {
 public:
  /// Those of the calling thread's network namespace. It needs CAP_SYS_ADMIN. Throws
  /// std::runtime_error.
  std::vector<OtherHook> list_hooks();

 private:
  /// Returns false if the kernel lacks CONFIG_NETFILTER_NETLINK_HOOK.
  bool append_listed_hooks(std::vector<OtherHook>& hooks);
  void append_links(std::vector<OtherHook>& hooks);

  NetlinkSocket socket_{nullptr, ::nl_socket_free};
  /// Each further request would make Linux run modprobe.
  bool has_hook_list_ = true;
  /// For each BPF link of the machine, by its ID.
  std::map<uint32_t, std::optional<OtherHook>> link_hooks_;
};

}  // namespace overlay::io::firewall
