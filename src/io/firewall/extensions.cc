#include "io/firewall/extensions.h"

#include <arpa/inet.h>
#include <net/if.h>

#include <algorithm>

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter/xt_CT.h>
#include <linux/netfilter/xt_addrtype.h>
#include <linux/netfilter/xt_conntrack.h>
#include <linux/netfilter/xt_mark.h>
#include <linux/netfilter/xt_multiport.h>
#include <linux/netfilter/xt_physdev.h>
#include <linux/netfilter/xt_tcpudp.h>
#include <linux/rtnetlink.h>

namespace overlay::io::firewall {
namespace {

constexpr uint32_t kSourcePortOffset = 0;
constexpr uint32_t kDestinationPortOffset = 2;

template <typename Structure>
Structure read_structure(std::string_view data) {
  Structure structure{};
  data.copy(reinterpret_cast<char*>(&structure), sizeof structure);
  return structure;
}

Range make_port_range(uint16_t first, uint16_t last) {
  return {make_bytes(htons(first)), make_bytes(htons(last))};
}

void append_port_match(Rule& rule, uint32_t offset, std::vector<Range> ranges, bool is_inverted) {
  rule.emplace_back(Load{Field::kTransportHeader, offset, sizeof(uint16_t)});
  rule.emplace_back(Match{std::move(ranges), is_inverted});
}

void append_value_match(Rule& rule, Field field, const std::vector<uint32_t>& values,
                        bool is_inverted) {
  Match match = {.is_inverted = is_inverted};
  for (const uint32_t value : values) {
    match.ranges.push_back({make_bytes(value), make_bytes(value)});
  }
  rule.emplace_back(Load{field, 0, sizeof(uint32_t)});
  rule.emplace_back(std::move(match));
}

void append_udp(Rule& rule, const xt_udp& udp) {
  append_port_match(rule, kSourcePortOffset, {make_port_range(udp.spts[0], udp.spts[1])},
                    (udp.invflags & XT_UDP_INV_SRCPT) != 0);
  append_port_match(rule, kDestinationPortOffset, {make_port_range(udp.dpts[0], udp.dpts[1])},
                    (udp.invflags & XT_UDP_INV_DSTPT) != 0);
}

void append_multiport(Rule& rule, const xt_multiport_v1& ports) {
  if (ports.flags == XT_MULTIPORT_EITHER) {
    rule.emplace_back(Statement::kUnknownMatch);
    return;
  }
  std::vector<Range> ranges;
  for (size_t index = 0; index < std::min<size_t>(ports.count, XT_MULTI_PORTS); ++index) {
    const uint16_t first = ports.ports[index];
    index += ports.pflags[index] != 0 && index + 1 < XT_MULTI_PORTS ? 1 : 0;
    ranges.push_back(make_port_range(first, ports.ports[index]));
  }
  append_port_match(rule,
                    ports.flags == XT_MULTIPORT_SOURCE ? kSourcePortOffset : kDestinationPortOffset,
                    std::move(ranges), ports.invert != 0);
}

/// Revisions 2 and 3 begin alike.
void append_conntrack(Rule& rule, const xt_conntrack_mtinfo2& conntrack) {
  if ((conntrack.match_flags & XT_CONNTRACK_STATE) != 0) {
    std::vector<uint32_t> states;
    for (uint32_t state = 1; state <= kNewConnection; state <<= 1) {
      if ((conntrack.state_mask & state) != 0) {
        states.push_back(state);
      }
    }
    if ((conntrack.state_mask & XT_CONNTRACK_STATE_UNTRACKED) != 0) {
      states.push_back(kUntrackedConnection);
    }
    // A translated packet matches a rule with an effect, so SNAT and DNAT need no state.
    append_value_match(rule, Field::kConnectionState, states,
                       (conntrack.invert_flags & XT_CONNTRACK_STATE) != 0);
  }
  if ((conntrack.match_flags & ~(XT_CONNTRACK_STATE | XT_CONNTRACK_STATE_ALIAS)) != 0) {
    rule.emplace_back(Statement::kUnknownMatch);
  }
}

void append_address_types(Rule& rule, Field field, uint16_t type_bits, bool is_inverted) {
  std::vector<uint32_t> types;
  for (uint32_t type = 0; type <= RTN_MAX; ++type) {
    if ((type_bits >> type & 1) != 0) {
      types.push_back(type);
    }
  }
  if (!types.empty()) {
    append_value_match(rule, field, types, is_inverted);
  }
}

void append_addrtype(Rule& rule, const xt_addrtype_info_v1& types) {
  if ((types.flags & (XT_ADDRTYPE_LIMIT_IFACE_IN | XT_ADDRTYPE_LIMIT_IFACE_OUT)) != 0) {
    rule.emplace_back(Statement::kUnknownMatch);
    return;
  }
  append_address_types(rule, Field::kSourceType, types.source,
                       (types.flags & XT_ADDRTYPE_INVERT_SOURCE) != 0);
  append_address_types(rule, Field::kDestinationType, types.dest,
                       (types.flags & XT_ADDRTYPE_INVERT_DEST) != 0);
}

void append_mark(Rule& rule, const xt_mark_mtinfo1& mark) {
  rule.emplace_back(Load{Field::kMark, 0, sizeof mark.mark});
  rule.emplace_back(Bitwise{make_bytes(mark.mask), make_bytes(uint32_t{0})});
  rule.emplace_back(Match{{{make_bytes(mark.mark), make_bytes(mark.mark)}}, mark.invert != 0});
}

/// A packet that no bridge has forwarded fails each condition that is not inverted.
void append_physdev(Rule& rule, const xt_physdev_info& physdev) {
  if ((physdev.bitmask & ~physdev.invert) != 0) {
    rule.emplace_back(Load{Field::kIsBridged, 0, 1});
    rule.emplace_back(Match{{{make_bytes(true), make_bytes(true)}}});
  }
  rule.emplace_back(Statement::kUnknownMatch);
}

}  // namespace

void append_extension_match(Rule& rule, std::string_view name, uint8_t revision,
                            std::string_view data) {
  if (name == "udp") {
    append_udp(rule, read_structure<xt_udp>(data));
  } else if (name == "multiport" && revision == 1) {
    append_multiport(rule, read_structure<xt_multiport_v1>(data));
  } else if (name == "conntrack" && (revision == 2 || revision == 3)) {
    append_conntrack(rule, read_structure<xt_conntrack_mtinfo2>(data));
  } else if (name == "addrtype" && revision == 1) {
    append_addrtype(rule, read_structure<xt_addrtype_info_v1>(data));
  } else if (name == "mark" && revision == 1) {
    append_mark(rule, read_structure<xt_mark_mtinfo1>(data));
  } else if (name == "physdev") {
    append_physdev(rule, read_structure<xt_physdev_info>(data));
  } else if (name == "quota" || name == "nfacct" || name == "recent") {
    rule.emplace_back(Statement::kEffect);
  } else if (name != "comment") {
    rule.emplace_back(Statement::kUnknownMatch);
  }
}

Statement convert_extension_target(std::string_view name, std::string_view data) {
  if (name == "NOTRACK" || (name == "CT" && (read_structure<xt_ct_target_info>(data).flags &
                                             (XT_CT_NOTRACK | XT_CT_NOTRACK_ALIAS)) != 0)) {
    return Statement::kDisableTracking;
  }
  return name == "REJECT" ? Statement::kReject : Statement::kEffect;
}

}  // namespace overlay::io::firewall
