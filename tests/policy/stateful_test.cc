// A stateful network in which `web` may reach `db`, on every path.
#include <gmock/gmock.h>

#include "tests/policy/enforcers.h"

namespace overlay::testing {
namespace {

using namespace policy;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::UnorderedElementsAre;

constexpr uint32_t kWebTag = 10;
constexpr uint32_t kDatabaseTag = 20;
enum VmIndex { kWeb, kDatabase, kSecondWeb, kUntagged };

class StatefulNetwork : public PathTest {
 protected:
  StatefulNetwork() {
    network.set_default_deny(true);
    network.set_stateful(true);
    add_rule(wire::kProtocolTcp, 5432);
    add_rule(wire::kProtocolUdp, 53);
    apply_rules();
  }

  void add_rule(uint8_t protocol, uint16_t port) {
    schema::Rule& rule = *network.add_rules();
    rule.set_source_tag(kWebTag);
    rule.set_destination_tag(kDatabaseTag);
    rule.set_protocol(protocol);
    schema::PortRange& range = *rule.add_ports();
    range.set_first(port);
    range.set_last(port);
    schema::set_action(rule, true);
  }
  void apply_rules() { enforcer->set_rules(network, tags); }
  uint32_t get_rule_id(int index) const { return schema::get_rule_id(network.rules(index)); }
  bool send_packet(const Flow& flow, const Shape& shape = {}) {
    return enforcer->transfer_packet(flow, shape);
  }
  void open_connection(const Flow& flow) {
    ASSERT_TRUE(send_packet(flow));
    ASSERT_TRUE(send_packet(flow.reverse().with_flags(kTcpSyn | kTcpAck)));
    ASSERT_TRUE(send_packet(flow.with_flags(kTcpAck)));
  }

  schema::Network network;
  TagsByVm tags = {{{kWebTag}, {kDatabaseTag}, {kWebTag}, {}}};
  const Flow tcp = {.source = kWeb, .destination = kDatabase};
  const Flow udp = {.protocol = wire::kProtocolUdp,
                    .source = kWeb,
                    .destination = kDatabase,
                    .destination_port = 53};
};

TEST_P(StatefulNetwork, AConnectionAdmitsOnlyItsOwnReplies) {
  open_connection(tcp);
  const auto change_reply = [&](auto Flow::*field, auto value) {
    Flow reply = tcp.reverse();
    reply.*field = value;
    return reply;
  };
  EXPECT_TRUE(send_packet(tcp.reverse()));
  EXPECT_FALSE(send_packet(change_reply(&Flow::destination_port, 40001)));
  EXPECT_FALSE(send_packet(change_reply(&Flow::source_port, 5433)));
  EXPECT_FALSE(send_packet(change_reply(&Flow::destination, kSecondWeb)));
  EXPECT_FALSE(send_packet(change_reply(&Flow::is_ipv6, true)));
  EXPECT_FALSE(send_packet(change_reply(&Flow::protocol, wire::kProtocolUdp)));
  EXPECT_FALSE(send_packet(tcp.reverse(), {.vlan_ids = {5}}));
  for (const uint8_t flags : {0, 0 | kTcpSyn, 0 | kTcpFin, kTcpSyn | kTcpFin}) {
    EXPECT_FALSE(send_packet(tcp.reverse().with_flags(flags))) << int{flags};
  }
  EXPECT_FALSE(enforcer->transfer_frame(kUntagged, kWeb, build_frame(tcp.reverse())))
      << "another VM forges the database's IP address";
  EXPECT_FALSE(enforcer->transfer_frame(kDatabase, kSecondWeb, build_frame(tcp.reverse())));
}

TEST_P(StatefulNetwork, AResetOfAForgedReplyOpensNothing) {
  EXPECT_TRUE(send_packet(tcp.with_flags(kTcpReset)));
  EXPECT_FALSE(send_packet(tcp.reverse()));
}

TEST_P(StatefulNetwork, AnOlderConnectionResumesWithItsOpenersNextSegment) {
  EXPECT_FALSE(send_packet(tcp.reverse()));
  EXPECT_TRUE(send_packet(tcp.with_flags(kTcpAck)));
  EXPECT_TRUE(send_packet(tcp.reverse()));
}

TEST_P(StatefulNetwork, AnAdmittedPacketPassesWithoutRulesOnlyIfItsNetworkHasNone) {
  const Flow denied = udp.reverse();
  if (enforcer->withdraw_rules()) {
    EXPECT_FALSE(send_packet(denied));
  }
  network.Clear();
  apply_rules();
  EXPECT_TRUE(send_packet(denied));
}

TEST_P(StatefulNetwork, RemovingATagEndsItsConnections) {
  open_connection(tcp);
  tags[kDatabase].clear();
  apply_rules();
  EXPECT_FALSE(send_packet(tcp.reverse()));
  EXPECT_FALSE(send_packet(tcp.with_flags(kTcpAck)));
}

TEST_P(StatefulNetwork, ARuleForTheOtherDirectionKeepsNoConnectionAlive) {
  open_connection(tcp);
  schema::Rule& rule = *network.add_rules();
  rule.set_source_tag(kDatabaseTag);
  schema::set_action(rule, true);
  apply_rules();
  for (const Flow& flow : {tcp, udp}) {
    EXPECT_TRUE(send_packet(flow.with_flags(kTcpAck)));
    EXPECT_TRUE(send_packet(flow.reverse()));
  }
  network.mutable_rules()->DeleteSubrange(0, 2);
  apply_rules();
  for (const Flow& flow : {tcp, udp}) {
    EXPECT_TRUE(send_packet(flow.reverse()));
    EXPECT_FALSE(send_packet(flow.with_flags(kTcpAck)));
  }
}

TEST_P(StatefulNetwork, OnlyRelatedIcmpErrorsPass) {
  for (const bool is_ipv6 : {false, true}) {
    Flow flow = udp;
    flow.is_ipv6 = is_ipv6;
    const auto send_error = [&](int source, int destination, const Flow& quoted) {
      return enforcer->transfer_frame(source, destination,
                                      build_icmp_error(source, destination, quoted));
    };
    EXPECT_FALSE(send_error(kDatabase, kWeb, flow));
    EXPECT_TRUE(send_packet(flow));
    EXPECT_TRUE(send_error(kDatabase, kWeb, flow));
    EXPECT_TRUE(send_error(kWeb, kDatabase, flow.reverse()));
    EXPECT_FALSE(send_error(kUntagged, kWeb, flow));
    EXPECT_FALSE(send_error(kUntagged, kDatabase, flow.reverse()));
    EXPECT_FALSE(
        enforcer->transfer_frame(kDatabase, kWeb, build_icmp_error(kDatabase, kUntagged, flow)))
        << "the error is not for the quoted packet's source";
    flow.destination_port = 54;
    EXPECT_FALSE(send_error(kWeb, kDatabase, flow.reverse()));
  }
}

TEST_P(StatefulNetwork, AddressResolutionAndDhcpPass) {
  const auto send_exempt = [&](bool is_ipv6, uint8_t protocol, uint16_t source_port,
                               uint16_t destination_port) {
    return send_packet({is_ipv6, protocol, kUntagged, kWeb, source_port, destination_port});
  };
  const auto count_deliveries = [&] {
    int count = enforcer->transfer_frame(kUntagged, kWeb, PacketBuilder(46).add_ethernet().build());
    for (const uint16_t type : {130, 131, 132, 133, 134, 135, 136, 143}) {
      count += send_exempt(true, wire::kProtocolIcmpv6, 0, type);
    }
    for (const auto& [client, server] : {std::pair(68, 67), std::pair(546, 547)}) {
      count += send_exempt(client == 546, wire::kProtocolUdp, client, server);
      count += send_exempt(client == 546, wire::kProtocolUdp, server, client);
    }
    return count;
  };
  EXPECT_EQ(count_deliveries(), 13);
  EXPECT_THAT(enforcer->get_rule_counts(), IsEmpty());
  EXPECT_FALSE(send_exempt(false, wire::kProtocolUdp, 68, 22));
  EXPECT_TRUE(send_exempt(false, wire::kProtocolUdp, 1000, 67));
  EXPECT_TRUE(send_exempt(true, wire::kProtocolUdp, 547, 547));
  EXPECT_FALSE(send_exempt(false, wire::kProtocolUdp, 68, 69));
  EXPECT_FALSE(send_exempt(false, wire::kProtocolTcp, 68, 67));
  EXPECT_FALSE(send_exempt(true, wire::kProtocolUdp, 68, 67));
  EXPECT_FALSE(send_exempt(false, wire::kProtocolIcmpv6, 0, 135));
  EXPECT_FALSE(send_exempt(true, wire::kProtocolIcmpv6, 0, 137));
  network.set_stateful(false);
  apply_rules();
  EXPECT_EQ(count_deliveries(), 0);
}

TEST_P(StatefulNetwork, OnlyADenialThatNamesAnExemptPacketStopsIt) {
  const Flow advertisement = {true, wire::kProtocolIcmpv6, kUntagged, kWeb, 0, 134};
  const Flow solicitation = {true, wire::kProtocolIcmpv6, kUntagged, kWeb, 0, 135};
  Flow offer = {false, wire::kProtocolUdp, kUntagged, kWeb, 67, 68};
  network.clear_rules();
  network.add_rules()->set_source_tag(kDatabaseTag);
  schema::set_action(*network.mutable_rules(0), true);
  network.add_rules();
  network.add_rules()->set_protocol(wire::kProtocolIcmpv6);
  apply_rules();
  EXPECT_TRUE(send_packet(advertisement));
  EXPECT_TRUE(send_packet(offer));

  network.mutable_rules(2)->add_icmp_types(134);
  add_rule(wire::kProtocolUdp, 68);
  network.mutable_rules(3)->clear_source_tag();
  network.mutable_rules(3)->clear_destination_tag();
  schema::set_action(*network.mutable_rules(3), false);
  apply_rules();
  EXPECT_TRUE(send_packet(solicitation));
  EXPECT_FALSE(send_packet(advertisement));
  EXPECT_FALSE(send_packet(advertisement, {.extension_headers = {51}}));
  EXPECT_FALSE(send_packet(offer));
  offer.source_port = 1000;
  EXPECT_FALSE(send_packet(offer));
  EXPECT_THAT(enforcer->get_rule_counts(),
              UnorderedElementsAre(Pair(get_rule_id(2), 2), Pair(get_rule_id(3), 2)));
  offer.source = kDatabase;
  offer.source_port = 67;
  EXPECT_TRUE(send_packet(offer)) << "an earlier permission matches";
}

TEST_P(StatefulNetwork, AnIcmpQueryAdmitsOnlyItsOwnReply) {
  schema::Rule& rule = *network.add_rules();
  rule.set_source_tag(kWebTag);
  schema::set_action(rule, true);
  apply_rules();
  for (const auto& [is_ipv6, query_type, reply_type] : {std::tuple(false, 8, 0),
                                                        {false, 13, 14},
                                                        {false, 15, 16},
                                                        {false, 17, 18},
                                                        {false, 42, 43},
                                                        {true, 128, 129},
                                                        {true, 139, 140},
                                                        {true, 160, 161}}) {
    const Flow query = {is_ipv6, is_ipv6 ? wire::kProtocolIcmpv6 : wire::kProtocolIcmp,
                        kWeb,    kDatabase,
                        7,       static_cast<uint16_t>(query_type)};
    Flow reply = query.reverse();
    reply.destination_port = reply_type;
    EXPECT_FALSE(send_packet(reply)) << reply_type;
    EXPECT_TRUE(send_packet(query));
    EXPECT_TRUE(send_packet(reply)) << reply_type;
  }
}

TEST_P(StatefulNetwork, AFlowWhoseServerWasFirstUnderTheDefaultGetsRepliesAgain) {
  network.mutable_rules(1)->clear_ports();
  network.set_default_deny(false);
  apply_rules();
  EXPECT_TRUE(send_packet(udp.reverse()));
  EXPECT_TRUE(send_packet(udp));
  network.set_default_deny(true);
  apply_rules();
  EXPECT_FALSE(send_packet(udp.reverse()));
  EXPECT_FALSE(send_packet(udp.reverse())) << "the client has sent nothing since";
  EXPECT_TRUE(send_packet(udp));
  EXPECT_TRUE(send_packet(udp.reverse()));
}

TEST_P(StatefulNetwork, AServerReopensAnEndedFlowOnlyWithEqualPortsOrARuleForThePort) {
  schema::Rule& any_port_rule = *network.add_rules();
  any_port_rule.set_source_tag(kDatabaseTag);
  schema::set_action(any_port_rule, true);
  add_rule(wire::kProtocolUdp, 5000);
  network.mutable_rules(3)->set_source_tag(kDatabaseTag);
  network.mutable_rules(3)->set_destination_tag(kWebTag);
  network.mutable_rules()->SwapElements(2, 3);
  const schema::Network original = network;
  for (const uint16_t client_port : {53, 5000, 40000}) {
    Flow flow = udp;
    flow.source_port = client_port;
    network = original;
    apply_rules();
    EXPECT_TRUE(send_packet(flow));
    EXPECT_TRUE(send_packet(flow.reverse()));
    network.mutable_rules()->DeleteSubrange(1, 1);
    apply_rules();
    EXPECT_FALSE(send_packet(flow));
    EXPECT_FALSE(send_packet(flow));
    EXPECT_TRUE(send_packet(flow.reverse()));
    EXPECT_EQ(send_packet(flow), client_port != 40000) << client_port;
  }
}

TEST_P(StatefulNetwork, AFragmentedReplyPassesButCannotBecomeASyn) {
  for (const bool is_ipv6 : {false, true}) {
    Flow flow = tcp;
    flow.is_ipv6 = is_ipv6;
    open_connection(flow);
    const auto send_fragment = [&](const Flow& header, size_t offset, size_t end_offset) {
      return enforcer->transfer_frame(
          kDatabase, kWeb, build_fragment(header, build_datagram(header), offset, end_offset, 9));
    };
    const Flow reply = flow.reverse();
    Flow to_ssh = reply;
    to_ssh.destination_port = 22;
    EXPECT_TRUE(send_fragment(reply, 0, 48));
    EXPECT_FALSE(send_fragment(reply.with_flags(kTcpSyn), 8, 48));
    EXPECT_FALSE(send_fragment(to_ssh, 0, 48));
    EXPECT_FALSE(send_fragment(reply, 0, 8));
    EXPECT_TRUE(send_fragment(reply, 48, kDatagramSize));
  }
}

TEST_P(StatefulNetwork, CountsOutlastEditsOfOtherRules) {
  open_connection(tcp);
  EXPECT_TRUE(send_packet(udp));
  EXPECT_FALSE(send_packet(tcp.reverse().with_flags(kTcpSyn)));
  const uint32_t tcp_id = get_rule_id(0);
  EXPECT_THAT(enforcer->get_rule_counts(),
              UnorderedElementsAre(Pair(tcp_id, 3), Pair(get_rule_id(1), 1), Pair(0, 1)));
  EXPECT_TRUE(send_packet(tcp.reverse()));
  add_rule(wire::kProtocolTcp, 80);
  network.mutable_rules()->SwapElements(0, 2);
  network.mutable_rules()->DeleteSubrange(1, 1);
  apply_rules();
  EXPECT_TRUE(send_packet(tcp.reverse()));
  EXPECT_THAT(enforcer->get_rule_counts(), UnorderedElementsAre(Pair(tcp_id, 5), Pair(0, 1)));
}

TEST_P(StatefulNetwork, AnAuditDeliversCountsAndSamples) {
  network.set_audit(true);
  apply_rules();
  Flow ssh = {.source = kUntagged, .destination = kDatabase, .destination_port = 22};
  for (; ssh.source_port < 40100; ++ssh.source_port) {
    EXPECT_TRUE(send_packet(ssh));
  }
  open_connection(tcp);
  EXPECT_THAT(enforcer->get_rule_counts(),
              UnorderedElementsAre(Pair(get_rule_id(0), 3), Pair(0, 100)));
  const std::vector<DropEvent> events = enforcer->take_drop_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_TRUE(events[0].is_audited);
  EXPECT_EQ(events[0].rule_id, schema::kDefaultRuleId);
  const DropSample& sample = events[0].sample;
  EXPECT_EQ(sample.source_mac, enforcer->get_mac(kUntagged));
  EXPECT_EQ(sample.destination_mac, enforcer->get_mac(kDatabase));
  EXPECT_THAT(to_buffer(std::span(sample.addresses).first(8)),
              ElementsAre(10, 0, 0, 4, 10, 0, 0, 2));
  EXPECT_EQ(sample.packet.source_port, 40000);
  EXPECT_EQ(sample.packet.destination_port, 22);
  EXPECT_THAT(enforcer->take_drop_events(), IsEmpty());

  network.set_audit(false);
  apply_rules();
  EXPECT_TRUE(send_packet(tcp.reverse()));
  EXPECT_FALSE(send_packet(ssh));
  EXPECT_THAT(enforcer->take_drop_events(),
              ElementsAre(::testing::Field(&DropEvent::is_audited, false)));
}

TEST_P(StatefulNetwork, AFlowThatOnlyAnAuditAdmitsEndsWithItUntilItsReceiverSendsAgain) {
  network.set_audit(true);
  apply_rules();
  EXPECT_TRUE(send_packet(udp.reverse()));
  EXPECT_TRUE(send_packet(udp));
  network.set_audit(false);
  apply_rules();
  EXPECT_FALSE(send_packet(udp.reverse()));
  EXPECT_TRUE(send_packet(udp));
  EXPECT_TRUE(send_packet(udp.reverse()));
}

INSTANTIATE_FOR_ALL_PATHS(StatefulNetwork);

}  // namespace
}  // namespace overlay::testing
