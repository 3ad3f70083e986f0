// Random rules and packets on every path, against a scan of the rules that shares no code with
// them.
#include <fmt/format.h>

#include <random>

#include "tests/policy/enforcers.h"

namespace overlay::testing {
namespace {

using wire::kProtocolTcp;

/// What a host can know of a packet.
enum class Knowledge { kAll, kProtocol, kNothing, kNotIp };

struct Reference {
  bool matches_service(const schema::Rule& rule, const Flow& flow, Knowledge knowledge) const {
    if (rule.has_protocol() && std::ranges::count(visible_headers, rule.protocol()) != 0) {
      return true;
    }
    if (!rule.has_protocol() || knowledge == Knowledge::kNotIp) {
      return !rule.has_protocol();
    }
    if (knowledge == Knowledge::kNothing) {
      return !schema::is_allowing(rule);
    }
    if (rule.protocol() != flow.protocol || (rule.ports().empty() && rule.icmp_types().empty())) {
      return rule.protocol() == flow.protocol;
    }
    if (knowledge == Knowledge::kProtocol) {
      return !schema::is_allowing(rule);
    }
    return std::ranges::count(rule.icmp_types(), flow.destination_port) != 0 ||
           std::ranges::any_of(rule.ports(), [&](const schema::PortRange& range) {
             return range.first() <= flow.destination_port && flow.destination_port <= range.last();
           });
  }

  /// Returns the verdict and the ID of the deciding rule.
  std::pair<bool, uint32_t> scan_rules(const Flow& flow,
                                       Knowledge knowledge = Knowledge::kAll) const {
    for (const schema::Rule& rule : network.rules()) {
      if ((!rule.has_source_tag() ||
           std::ranges::count(tags[flow.source], rule.source_tag()) != 0) &&
          (!rule.has_destination_tag() ||
           std::ranges::count(tags[flow.destination], rule.destination_tag()) != 0) &&
          matches_service(rule, flow, knowledge)) {
        return {schema::is_allowing(rule), schema::get_rule_id(rule)};
      }
    }
    return {!network.default_deny(), policy::get_default_count_id(network.default_deny())};
  }

  bool allows(const Flow& flow, Knowledge knowledge = Knowledge::kAll) const {
    return scan_rules(flow, knowledge).first;
  }

  schema::Network network;
  TagsByVm tags;
  /// The IPv6 extension headers that a host can see in the judged packet.
  std::vector<uint8_t> visible_headers;
};

class RandomRules : public PathTest {
 protected:
  uint32_t draw_number(uint32_t count) { return generator() % count; }
  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return values.begin()[draw_number(values.size())];
  }

  /// Most are near the boundaries of the compiled form's pages. None is DHCP's.
  uint16_t draw_port() {
    return draw_number(4) == 0
               ? 1024 + draw_number(64512)
               : draw_value({0, 128, 1024, 5432, 40000, 65535}) + draw_number(5) - 2;
  }
  uint8_t draw_icmp_type() { return draw_value({0, 5, 8, 13, 128, 129, 137, 255}); }
  uint8_t draw_protocol() { return draw_value({6, 6, 6, 17, 17, 1, 58, 132, 47}); }
  uint32_t draw_tag(uint32_t tag_count) { return draw_number(tag_count) * 0x01010101; }

  void add_rule(uint32_t tag_count) {
    schema::Rule& rule = *reference.network.add_rules();
    if (draw_number(8) != 0) {
      rule.set_source_tag(draw_tag(tag_count));
    }
    if (draw_number(8) != 0) {
      rule.set_destination_tag(draw_tag(tag_count));
    }
    if (draw_number(12) != 0) {
      rule.set_protocol(has_header_rules && draw_number(8) == 0 ? draw_value({51, 135, 139, 140})
                                                                : draw_protocol());
    }
    for (uint32_t count = draw_value({0, 1, 1, 2, 16}); count != 0 && rule.has_protocol();
         --count) {
      if (policy::has_ports(rule.protocol())) {
        schema::PortRange& range = *rule.add_ports();
        range.set_first(draw_port());
        range.set_last(std::min(range.first() + draw_value({0, 0, 1, 70, 9000}), 65535U));
      } else if (policy::is_icmp(rule.protocol())) {
        rule.add_icmp_types(draw_icmp_type());
      }
    }
    schema::set_action(rule, draw_number(5) < 3);
  }

  void replace_rules(bool is_stateful) {
    reference = {};
    reference.network.set_default_deny(draw_number(3) != 0);
    reference.network.set_stateful(is_stateful);
    const uint32_t tag_count = draw_value({2, 6, 30, 250});
    for (uint32_t count = draw_value({1, 3, 20, 64, 65, 200, 256}); count != 0; --count) {
      add_rule(tag_count);
    }
    for (std::vector<uint32_t>& tags : reference.tags) {
      tags.resize(draw_value({0, 1, 2, 15}));
      std::ranges::generate(tags, [&] { return draw_tag(tag_count); });
    }
    enforcer->set_rules(reference.network, reference.tags);
  }

  Flow draw_flow() {
    Flow flow = {.is_ipv6 = draw_number(2) == 0, .protocol = draw_protocol()};
    flow.source = static_cast<int>(draw_number(kVmCount));
    flow.destination = static_cast<int>(flow.source + 1 + draw_number(kVmCount - 1)) % kVmCount;
    flow.source_port = draw_port();
    flow.destination_port = policy::is_icmp(flow.protocol) ? draw_icmp_type() : draw_port();
    return flow;
  }

  Shape draw_shape(uint32_t max_vlan_count, uint32_t max_header_count) {
    Shape shape = {.vlan_ids =
                       std::vector<uint16_t>(draw_number(2) * draw_number(max_vlan_count + 1), 7)};
    shape.extension_headers.resize(draw_number(2) * draw_number(max_header_count + 1));
    std::ranges::generate(shape.extension_headers, [&] {
      return draw_value({0, 43, 44, 51, 60, 135, 139, 140});
    });
    return shape;
  }

  static std::string describe_flow(const Flow& flow) {
    return fmt::format("IPv{} protocol {} from VM {}:{} to VM {}:{}", flow.is_ipv6 ? 6 : 4,
                       flow.protocol, flow.source, flow.source_port, flow.destination,
                       flow.destination_port);
  }

  std::mt19937 generator{20270110};
  Reference reference;
  bool has_header_rules = false;
};

TEST_P(RandomRules, VerdictsAndCountsAgreeWithAScan) {
  has_header_rules = true;
  std::array<int, 2> verdict_counts = {};
  for (int round = 0; round < 120; ++round) {
    replace_rules(/*is_stateful=*/false);
    std::map<uint32_t, uint64_t> expected_counts = enforcer->get_rule_counts();
    for (int index = 0; index < 150; ++index) {
      const Flow flow = draw_flow();
      const Shape shape = draw_shape(3, 10);
      Buffer frame = build_frame(flow, shape);
      Knowledge knowledge =
          shape.vlan_ids.size() > 2 || (flow.is_ipv6 && shape.extension_headers.size() > 8)
              ? Knowledge::kNothing
              : Knowledge::kAll;
      if (draw_number(20) == 0) {
        frame = PacketBuilder(46).add_ethernet().build();
        knowledge = Knowledge::kNotIp;
      }
      reference.visible_headers = shape.extension_headers;
      std::ranges::reverse(reference.visible_headers);
      const bool has_headers =
          flow.is_ipv6 && shape.vlan_ids.size() <= 2 && knowledge != Knowledge::kNotIp;
      reference.visible_headers.resize(
          std::min<size_t>(shape.extension_headers.size(), has_headers ? 8 : 0));
      const auto [is_allowed, rule_id] = reference.scan_rules(flow, knowledge);
      ASSERT_EQ(enforcer->transfer_frame(flow.source, flow.destination, frame), is_allowed)
          << "round " << round << ": " << describe_flow(flow);
      ++expected_counts[rule_id];
      ++verdict_counts[is_allowed ? 1 : 0];
    }
    ASSERT_EQ(enforcer->get_rule_counts(), expected_counts) << "round " << round;
  }
  EXPECT_GT(std::ranges::min(verdict_counts), 5000);
}

TEST_P(RandomRules, FragmentsFollowTheirFirstOne) {
  uint16_t id = 0;
  int dependent_count = 0;
  for (int round = 0; round < 60; ++round) {
    replace_rules(/*is_stateful=*/false);
    for (int index = 0; index < 60; ++index) {
      const Flow flow = draw_flow();
      const Shape shape = draw_shape(2, 7);
      const bool is_tcp = flow.protocol == kProtocolTcp;
      const size_t first_size = draw_value({0, 8, 16, 24, 64});
      SCOPED_TRACE(
          fmt::format("round {}: {}, split at {}", round, describe_flow(flow), first_size));
      ++id;
      const auto transfer_fragment = [&](size_t offset, size_t end_offset) {
        return enforcer->transfer_frame(
            flow.source, flow.destination,
            build_fragment(flow, build_datagram(flow), offset, end_offset, id, shape));
      };
      const bool has_header = first_size >= (is_tcp ? 20 : 8);
      ASSERT_EQ(transfer_fragment(64, 72), reference.allows(flow, Knowledge::kProtocol));
      ASSERT_EQ(transfer_fragment(0, first_size),
                reference.allows(flow, has_header ? Knowledge::kAll : Knowledge::kProtocol));
      const bool follows_first = has_header && reference.allows(flow);
      const bool is_later_allowed = follows_first || reference.allows(flow, Knowledge::kProtocol);
      ASSERT_EQ(transfer_fragment(72, kDatagramSize), is_later_allowed);
      // It could overwrite TCP's flags.
      ASSERT_EQ(transfer_fragment(8, 24), is_tcp || flow.is_ipv6
                                              ? reference.allows(flow, Knowledge::kNothing)
                                              : is_later_allowed);
      dependent_count += follows_first && !reference.allows(flow, Knowledge::kProtocol) ? 1 : 0;
    }
  }
  EXPECT_GT(dependent_count, 50);
}

TEST_P(RandomRules, RepliesNeedAConnectionThatThePresentRulesAllow) {
  std::vector<std::pair<Flow, Shape>> connections;
  uint16_t next_port = 2000;
  int reply_count = 0;
  int ended_count = 0;
  for (int round = 0; round < 100; ++round) {
    replace_rules(/*is_stateful=*/true);
    SCOPED_TRACE(fmt::format("round {}", round));
    std::erase_if(connections, [&](const auto& connection) {
      const auto& [flow, shape] = connection;
      const bool is_allowed = reference.allows(flow);
      EXPECT_EQ(enforcer->transfer_packet(flow.with_flags(policy::kTcpAck), shape), is_allowed)
          << describe_flow(flow);
      EXPECT_EQ(enforcer->transfer_packet(flow.reverse(), shape),
                is_allowed || reference.allows(flow.reverse()))
          << describe_flow(flow);
      ended_count += is_allowed ? 0 : 1;
      // The responder's last packet of another protocol may have opened a flow of its own.
      return !is_allowed && (flow.protocol != kProtocolTcp || draw_number(2) == 0);
    });
    for (int index = 0; index < 40; ++index) {
      Flow flow = draw_flow();
      const Shape shape = draw_shape(2, 8);
      if (!policy::has_ports(flow.protocol)) {
        flow.protocol = flow.is_ipv6 ? wire::kProtocolIcmpv6 : wire::kProtocolIcmp;
        flow.destination_port = policy::get_echo_request_type(flow.protocol);
      }
      // A reply without a request.
      flow.source_port = next_port++;
      ASSERT_EQ(enforcer->transfer_packet(flow.reverse(), shape), reference.allows(flow.reverse()))
          << describe_flow(flow);
      flow.source_port = next_port++;
      ASSERT_EQ(enforcer->transfer_packet(flow, shape), reference.allows(flow))
          << describe_flow(flow);
      if (reference.allows(flow)) {
        ASSERT_TRUE(enforcer->transfer_packet(
            flow.reverse().with_flags(policy::kTcpSyn | policy::kTcpAck), shape))
            << describe_flow(flow);
        reply_count += reference.allows(flow.reverse()) ? 0 : 1;
        connections.emplace_back(flow, shape);
      }
    }
  }
  EXPECT_GT(reply_count, 300);
  EXPECT_GT(ended_count, 300);
}

INSTANTIATE_FOR_ALL_PATHS(RandomRules);

}  // namespace
}  // namespace overlay::testing
