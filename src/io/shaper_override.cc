#include "io/shaper_override.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <spdlog/spdlog.h>

#include <cstring>

namespace overlay::io {
namespace {

constexpr uint32_t kMaxBytesPerSecond = UINT32_MAX;

/// Changes the attribute `type` of `options`, if it is a `Parameters`.
template <typename Parameters, typename Change>
void change_parameters(nlattr* options, int type, Change change) {
  nlattr* attribute =
      ::nla_find(static_cast<nlattr*>(::nla_data(options)), ::nla_len(options), type);
  if (attribute != nullptr && ::nla_len(attribute) == sizeof(Parameters)) {
    change(*static_cast<Parameters*>(::nla_data(attribute)));
  }
}

}  // namespace

struct ShaperOverride::Shaper {
  /// RTM_NEWQDISC for tbf, and RTM_NEWTCLASS for htb.
  int message_type;
  tcmsg header;
  std::string kind;
  /// The payload of TCA_OPTIONS.
  std::string options;
};

ShaperOverride::ShaperOverride(int ifindex) : ifindex_(ifindex) {
  read_shapers(RTM_GETQDISC);
  read_shapers(RTM_GETTCLASS);
  for (const Shaper& shaper : shapers_) {
    write_shaper(shaper, /*is_unlimited=*/true);
  }
}

ShaperOverride::~ShaperOverride() {
  for (const Shaper& shaper : shapers_) {
    write_shaper(shaper, /*is_unlimited=*/false);
  }
}

void ShaperOverride::read_shapers(int request_type) {
  const auto append_shaper = [](nl_msg* message, void* context) -> int {
    auto& self = *static_cast<ShaperOverride*>(context);
    nlmsghdr* header = ::nlmsg_hdr(message);
    const auto& object = *static_cast<const tcmsg*>(::nlmsg_data(header));
    const nlattr* kind = ::nlmsg_find_attr(header, sizeof object, TCA_KIND);
    const nlattr* options = ::nlmsg_find_attr(header, sizeof object, TCA_OPTIONS);
    const char* expected_kind = header->nlmsg_type == RTM_NEWQDISC ? "tbf" : "htb";
    if (object.tcm_ifindex == self.ifindex_ && kind != nullptr && options != nullptr &&
        ::nla_strcmp(kind, expected_kind) == 0) {
      self.shapers_.push_back({header->nlmsg_type,
                               {.tcm_ifindex = object.tcm_ifindex,
                                .tcm_handle = object.tcm_handle,
                                .tcm_parent = object.tcm_parent},
                               expected_kind,
                               {static_cast<const char*>(::nla_data(options)),
                                static_cast<size_t>(::nla_len(options))}});
    }
    return NL_OK;
  };
  constexpr std::string_view kOperation = "list the shapers of a port";
  tcmsg request = {.tcm_ifindex = ifindex_};
  ::nl_socket_modify_cb(socket_.get(), NL_CB_VALID, NL_CB_CUSTOM, append_shaper, this);
  check_netlink_result(
      ::nl_send_simple(socket_.get(), request_type, NLM_F_DUMP, &request, sizeof request),
      kOperation);
  check_netlink_result(::nl_recvmsgs_default(socket_.get()), kOperation);
}

void ShaperOverride::write_shaper(const Shaper& shaper, bool is_unlimited) const {
  nl_msg* message = ::nlmsg_alloc_simple(shaper.message_type, 0);
  tcmsg header = shaper.header;
  ::nlmsg_append(message, &header, sizeof header, NLMSG_ALIGNTO);
  ::nla_put_string(message, TCA_KIND, shaper.kind.c_str());
  nlattr* options = ::nla_reserve(message, TCA_OPTIONS, static_cast<int>(shaper.options.size()));
  std::memcpy(::nla_data(options), shaper.options.data(), shaper.options.size());
  if (is_unlimited && shaper.message_type == RTM_NEWQDISC) {
    change_parameters<tc_tbf_qopt>(options, TCA_TBF_PARMS, [](tc_tbf_qopt& parameters) {
      parameters.rate.rate = kMaxBytesPerSecond;
      parameters.peakrate.rate = 0;
    });
  } else if (is_unlimited) {
    change_parameters<tc_htb_opt>(options, TCA_HTB_PARMS, [](tc_htb_opt& parameters) {
      parameters.rate.rate = parameters.ceil.rate = kMaxBytesPerSecond;
    });
  }
  // The device may have gone with its guest.
  if (const int result = ::nl_send_sync(socket_.get(), message);
      result < 0 && result != -NLE_NODEV) {
    spdlog::warn("cannot change the {} rate of network device {}: {}", shaper.kind, ifindex_,
                 ::nl_geterror(result));
  }
}

}  // namespace overlay::io
