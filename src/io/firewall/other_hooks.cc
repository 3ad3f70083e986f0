#include "io/firewall/other_hooks.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <fmt/format.h>
#include <netlink/attr.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/system_error.h"
#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_hook.h>

namespace overlay::io::firewall {
namespace {

using common::check_descriptor;
using common::check_system_call;
using common::FileDescriptor;

// Debian 12's headers lack BPF_LINK_TYPE_NETFILTER, BPF_PROG_TYPE_NETFILTER and BPF_NETFILTER.
constexpr uint32_t kNetfilterLinkType = 10;
constexpr int kNetfilterProgramType = 32;
constexpr uint32_t kNetfilterAttachType = 45;

struct HookPosition {
  uint32_t family;
  uint32_t hook_number;
  int32_t priority;
};

/// The prefixes of the hook functions that do nothing to a tunnel packet or a bridged frame, unless
/// a rule of nftables or of a legacy table says so. The rules are read.
constexpr auto kKnownFunctions = std::to_array<std::string_view>(
    {// The interpreters of those rules.
     "nft_do_chain", "nft_nat_do_chain", "nf_route_table_", "ipt_do_table", "ip6t_do_table",
     "iptable_mangle_hook", "ip6table_mangle_hook",
     // Connection tracking and address translation.
     "ipv4_conntrack_", "ipv6_conntrack_", "ipv6_defrag", "ipv4_confirm", "ipv6_confirm",
     "nf_confirm", "nf_ct_bridge_", "nf_nat_ipv",
     // br_netfilter.
     "br_nf_", "ip_sabotage_in",
     // The labels that these check come from a rule or an IPsec policy.
     "apparmor_ip", "selinux_ip", "smack_ip"});

const std::map<uint8_t, Family> kHookFamilies = {{NFPROTO_IPV4, Family::kIpv4},
                                                 {NFPROTO_IPV6, Family::kIpv6},
                                                 {NFPROTO_BRIDGE, Family::kBridge}};

/// A link's information does not name its network namespace. Linux refuses a BPF program the
/// priority of another hook in the same namespace, so this attaches one that accepts, for a moment.
bool may_have_hook(const HookPosition& position) {
  constexpr std::array<bpf_insn, 2> kInstructions = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = NF_ACCEPT}, {.code = BPF_JMP | BPF_EXIT}}};
  const bpf_prog_load_opts options = {
      .sz = sizeof options,
      .expected_attach_type = static_cast<bpf_attach_type>(kNetfilterAttachType)};
  const FileDescriptor program = check_descriptor(
      bpf_prog_load(static_cast<bpf_prog_type>(kNetfilterProgramType), "overlay_probe", "",
                    kInstructions.data(), kInstructions.size(), &options),
      "load a netfilter program");
  // The start of bpf_attr::link_create.
  const struct {
    int program;
    uint32_t target;
    uint32_t attach_type;
    uint32_t flags;
    HookPosition position;
  } request = {program.get(), 0, kNetfilterAttachType, 0, position};
  return !FileDescriptor(
      static_cast<int>(::syscall(SYS_bpf, BPF_LINK_CREATE, &request, sizeof request)));
}

/// Returns nothing if the object has ended since its ID was listed, or is not complete yet.
template <typename Info>
std::optional<Info> query_object(int descriptor, std::string_view operation) {
  if (descriptor == -ENOENT || descriptor == -EAGAIN) {
    return std::nullopt;
  }
  const FileDescriptor object = check_descriptor(descriptor, operation);
  Info info{};
  uint32_t size = sizeof info;
  check_system_call(bpf_obj_get_info_by_fd(object.get(), &info, &size), operation);
  return info;
}

std::optional<OtherHook> convert_lookup_link(const bpf_link_info& link) {
  constexpr std::string_view kOperation = "query a socket lookup program";
  struct stat network_namespace {};
  check_system_call(::stat("/proc/thread-self/ns/net", &network_namespace), kOperation);
  if (link.netns.attach_type != BPF_SK_LOOKUP || link.netns.netns_ino != network_namespace.st_ino) {
    return std::nullopt;
  }
  const auto program = query_object<bpf_prog_info>(bpf_prog_get_fd_by_id(link.prog_id), kOperation);
  if (!program || std::string_view(program->name) == "overlay_lookup") {
    return std::nullopt;
  }
  return OtherHook{fmt::format("the socket lookup program {}", link.prog_id), Family::kIpv4,
                   Hook::kInput};
}

std::optional<OtherHook> convert_netfilter_link(const bpf_link_info& link) {
  HookPosition position{};
  // It is another member of the same union.
  std::memcpy(&position, &link.cgroup, sizeof position);
  if (!may_have_hook(position)) {
    return std::nullopt;
  }
  return OtherHook{fmt::format("the netfilter BPF program {}", link.prog_id),
                   position.family == NFPROTO_IPV6 ? Family::kIpv6 : Family::kIpv4,
                   static_cast<Hook>(position.hook_number)};
}

}  // namespace

std::vector<OtherHook> OtherHookReader::list_hooks() {
  std::vector<OtherHook> hooks;
  has_hook_list_ = has_hook_list_ && append_listed_hooks(hooks);
  append_links(hooks);
  return hooks;
}

bool OtherHookReader::append_listed_hooks(std::vector<OtherHook>& hooks) {
  // After a failure, the socket may still have the rest of a dump.
  NetlinkSocket socket = socket_ ? std::move(socket_) : nftables::open_rule_socket();
  for (const auto& family : kHookFamilies) {
    for (uint32_t number = 0; number < NF_INET_NUMHOOKS; ++number) {
      const NetlinkMessage request =
          make_netlink_request(NFNL_SUBSYS_HOOK << 8 | NFNL_MSG_HOOK_GET, NLM_F_DUMP,
                               nfgenmsg{.nfgen_family = family.first});
      nftables::put_number(request.get(), NFNLA_HOOK_HOOKNUM, number);
      const int result = run_query(socket.get(), request, [&](nlmsghdr* header) {
        const nlattr* attribute =
            ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFNLA_HOOK_FUNCTION_NAME);
        const std::string_view name = attribute != nullptr ? ::nla_get_string(attribute) : "";
        if (std::ranges::none_of(kKnownFunctions, [&](std::string_view prefix) {
              return name.starts_with(prefix);
            })) {
          hooks.push_back({fmt::format("the netfilter hook function '{}'", name), family.second,
                           static_cast<Hook>(number)});
        }
      });
      if (result == -NLE_INVAL && family == *kHookFamilies.begin()) {
        socket_ = std::move(socket);
        return false;
      }
      // A family that the kernel lacks has no hooks.
      if (result != -NLE_OPNOTSUPP && result != -NLE_INVAL) {
        check_dump_result(result, "list the netfilter hooks");
      }
    }
  }
  socket_ = std::move(socket);
  return true;
}

void OtherHookReader::append_links(std::vector<OtherHook>& hooks) {
  constexpr std::string_view kOperation = "list the BPF links (needs CAP_SYS_ADMIN)";
  std::map<uint32_t, std::optional<OtherHook>> link_hooks;
  int result = 0;
  for (uint32_t id = 0; (result = bpf_link_get_next_id(id, &id)) == 0;) {
    if (const auto known = link_hooks_.find(id); known != link_hooks_.end()) {
      link_hooks.insert(*known);
    } else if (const auto info =
                   query_object<bpf_link_info>(bpf_link_get_fd_by_id(id), kOperation)) {
      std::optional<OtherHook>& hook = link_hooks[id];
      if (info->type == BPF_LINK_TYPE_NETNS) {
        hook = convert_lookup_link(*info);
      } else if (info->type == kNetfilterLinkType && !has_hook_list_) {
        hook = convert_netfilter_link(*info);
      }
    }
  }
  if (result != -ENOENT) {
    check_system_call(result, kOperation);
  }
  link_hooks_ = std::move(link_hooks);
  for (const auto& [id, hook] : link_hooks_) {
    if (hook) {
      hooks.push_back(*hook);
    }
  }
}

}  // namespace overlay::io::firewall
