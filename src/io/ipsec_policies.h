// The host's IPsec policies, as far as they concern tunnel packets.
#pragma once

#include <linux/xfrm.h>

#include <set>
#include <vector>

#include "io/mark_test.h"
#include "wire/bytes.h"

namespace overlay::io {

struct UdpFlow {
  wire::Ipv4Address source;
  wire::Ipv4Address destination;
  uint16_t source_port;
  uint16_t destination_port;
};

class IpsecPolicies {
 public:
  struct Policy {
    xfrm_userpolicy_info info;
    /// It applies a transform, and is neither a bypass nor a block.
    bool has_template = false;
    /// It applies only to the packets that netfilter has marked, or to those of one device.
    bool is_conditional = false;
    /// It applies to no packet without a mark, or only to those of an XFRM interface.
    bool excludes_plain_packets = false;
    /// Zeroed if it has none, or is that of an XFRM interface.
    MarkTest mark = {};
  };

  IpsecPolicies() = default;
  explicit IpsecPolicies(std::vector<Policy> policies);
  /// Returns none if the kernel has no IPsec. Throws std::runtime_error without CAP_NET_ADMIN.
  static IpsecPolicies read_from_kernel();

  /// True if an outbound policy that selects VXLAN's port applies a transform.
  bool has_vxlan_port_policy() const;
  /// True if a transform applies to VXLAN between `host` and `peer`, in either direction.
  bool protects_vxlan(wire::Ipv4Address host, wire::Ipv4Address peer) const;
  /// True if `flow` would leave in clear text although a policy that selects VXLAN's port protects
  /// the VXLAN packets for its destination. Ports of 0 stand for a raw socket, whose packets match
  /// no port.
  bool would_expose(const UdpFlow& flow) const;
  /// True if a policy of the XFRM_POLICY_* `direction`, or its default, may transform or block
  /// `flow`, from any source port.
  bool may_restrict(uint8_t direction, const UdpFlow& flow) const;
  /// Returns the marks with which an outbound policy may transform or block `flow`.
  std::set<MarkTest> list_restricted_marks(const UdpFlow& flow) const;

 private:
  /// In the order of their precedence.
  std::vector<Policy> policies_;
  /// As `ip xfrm policy getdefault`.
  xfrm_userpolicy_default defaults_ = {XFRM_USERPOLICY_ACCEPT, XFRM_USERPOLICY_ACCEPT,
                                       XFRM_USERPOLICY_ACCEPT};
};

}  // namespace overlay::io
