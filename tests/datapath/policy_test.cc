#include "policy/policy.h"

#include <random>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

bool scan_rules(const schema::Network& network, const std::vector<uint32_t>& source_tags,
                const std::vector<uint32_t>& destination_tags) {
  for (const schema::Rule& rule : network.rules()) {
    if ((!rule.has_source_tag() || std::ranges::count(source_tags, rule.source_tag()) != 0) &&
        (!rule.has_destination_tag() ||
         std::ranges::count(destination_tags, rule.destination_tag()) != 0)) {
      return rule.allow();
    }
  }
  return !network.default_deny();
}

TEST(Policy, AgreesWithAScanOfTheRules) {
  std::mt19937 generator(1);
  const auto make_tags = [&] {
    std::vector<uint32_t> tags(generator() % 4);
    std::ranges::generate(tags, [&] { return generator() % 40; });
    return tags;
  };
  for (uint32_t rule_count = 0; rule_count <= policy::kMaxRuleCount; ++rule_count) {
    schema::Network network;
    network.set_default_deny(generator() % 2 == 0);
    for (uint32_t index = 0; index < rule_count; ++index) {
      schema::Rule& rule = *network.add_rules();
      rule.set_allow(generator() % 2 == 0);
      if (generator() % 30 != 0) {
        rule.set_source_tag(generator() % 40);
      }
      if (generator() % 30 != 0) {
        rule.set_destination_tag(generator() % 40);
      }
    }
    const policy::Policy policy(network);
    for (int index = 0; index < 100; ++index) {
      const std::vector<uint32_t> source_tags = make_tags();
      const std::vector<uint32_t> destination_tags = make_tags();
      ASSERT_EQ(policy.judge_packet(source_tags, destination_tags, {}).is_allowed,
                scan_rules(network, source_tags, destination_tags));
    }
  }
}

using PolicyChange = PairTest<STAGE_SWITCHED>;

TEST_F(PolicyChange, NewRulesAndNewTagsApplyAtOnce) {
  const auto count_deliveries = [&] {
    fleet.send_frame(sender, sender.make_frame(receiver.mac));
    fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
    fleet.advance(1s);
    return std::exchange(receiver.received_frames, {}).size();
  };
  schema::Network network;
  network.set_default_deny(true);
  schema::Rule& rule = *network.add_rules();
  rule.set_allow(true);
  rule.set_destination_tag(5);
  fleet.set_network(kVni, network);
  EXPECT_EQ(count_deliveries(), 0);

  schema::TableUpdate update;
  schema::Vm& entry = *update.add_vms();
  entry.set_vni(kVni);
  entry.set_mac(receiver.mac);
  entry.set_host_address(get_address(1));
  entry.add_tags(5);
  fleet.apply_tables(update);
  EXPECT_EQ(count_deliveries(), 2);

  rule.set_destination_tag(6);
  fleet.set_network(kVni, network);
  EXPECT_EQ(count_deliveries(), 0);
}

TEST_F(PolicyChange, ATagGrantsNothingOnceEitherHostHasRevokedIt) {
  schema::Network network;
  network.set_default_deny(true);
  schema::Rule& rule = *network.add_rules();
  rule.set_allow(true);
  rule.set_source_tag(5);
  fleet.set_network(kVni, network);
  const auto count_deliveries = [&](uint32_t sender_tag, uint32_t receiver_tag) {
    for (const int host : {0, 1}) {
      schema::TableUpdate update;
      schema::Vm& entry = *update.add_vms();
      entry.set_vni(kVni);
      entry.set_mac(sender.mac);
      entry.set_host_address(get_address(0));
      entry.add_tags(host == 0 ? sender_tag : receiver_tag);
      entry.add_tags(1);
      fleet.get_engine(host).apply_tables(update);
    }
    // The datagram can take the shortcut of steady_packet.h.
    Buffer datagram = PacketBuilder(64)
                          .add_udp(1000, 2000)
                          .add_ipv4({.protocol = wire::kProtocolUdp})
                          .add_ethernet()
                          .build();
    wire::store_mac(datagram.data(), receiver.mac);
    wire::store_mac(&datagram[6], sender.mac);
    fleet.send_frame(sender, datagram);
    fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
    fleet.advance(1s);
    return std::exchange(receiver.received_frames, {}).size();
  };
  EXPECT_EQ(count_deliveries(5, 5), 2);
  EXPECT_EQ(count_deliveries(5, 6), 0);
  EXPECT_EQ(count_deliveries(6, 5), 0);
}

}  // namespace
}  // namespace overlay::testing
