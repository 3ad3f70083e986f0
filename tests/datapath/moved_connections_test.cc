#include <gtest/gtest-spi.h>

#include "protocol/migration/move_steps.h"
#include "schema/rule.h"
#include "tests/datapath/pair_test.h"
#include "wire/move_message.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;

constexpr int kServerHost = 0;
constexpr int kOldHost = 1;
constexpr int kNewHost = 2;
constexpr uint32_t kClientTag = 10;
constexpr uint16_t kServerPort = 53;
constexpr uint16_t kFirstClientPort = 1024;

/// The client may open UDP flows, and the server may only answer them.
class MovedConnectionsTest : public ::testing::Test {
 protected:
  MovedConnectionsTest() {
    schema::Network network;
    network.set_stateful(true);
    network.set_default_deny(true);
    schema::Rule& rule = *network.add_rules();
    rule.set_source_tag(kClientTag);
    rule.set_protocol(wire::kProtocolUdp);
    schema::set_action(rule, /*is_allowing=*/true);
    fleet.set_network(kVni, network);
    entry.set_vni(kVni);
    entry.set_mac(old_port.mac);
    entry.add_tags(kClientTag);
    entry.set_host_address(get_address(kOldHost));
    set_guest_running(new_port, false);
    apply_entry();
  }

  void apply_entry() {
    schema::TableUpdate update;
    update.set_revision(++revision);
    *update.add_vms() = entry;
    fleet.apply_tables(update);
  }

  void set_guest_running(TestVm& port, bool is_running) {
    port.guest_state = is_running ? GuestState::kAttached : GuestState::kDetached;
    port.is_stalled = !is_running;
    fleet.get_engine(port.host).update_guest_state(port.port_id);
  }

  void open_flows(int count) {
    for (int index = 0; index < count; ++index) {
      fleet.send_frame(old_port, PacketBuilder(8)
                                     .add_udp(kFirstClientPort + index, kServerPort)
                                     .add_ipv4()
                                     .add_ethernet(server.mac, old_port.mac)
                                     .build());
      fleet.advance(10us);
    }
    fleet.advance(10ms);
    ASSERT_EQ(server.received_frames.size(), count);
  }

  Buffer make_reply(int flow_index, uint16_t fragment_field = 0) const {
    return PacketBuilder(8)
        .add_udp(kServerPort, kFirstClientPort + flow_index)
        .add_ipv4({.source = kDestinationIpv4,
                   .destination = kSourceIpv4,
                   .fragment_field = fragment_field})
        .add_ethernet(old_port.mac, server.mac)
        .build();
  }

  void send_reply(int flow_index, uint16_t fragment_field = 0) {
    fleet.send_frame(server, make_reply(flow_index, fragment_field));
  }

  void arm_move() {
    protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, revision + 1);
    apply_entry();
  }

  /// The first `flow_count` flows must get their replies at once, and the next flow none.
  void expect_open_flows(int flow_count) {
    new_port.received_frames.clear();
    for (int index = 0; index <= flow_count; ++index) {
      send_reply(index);
      fleet.advance(10us);
    }
    fleet.advance(100ms);
    EXPECT_EQ(new_port.received_frames.size(), flow_count);
    EXPECT_EQ(fleet.get_counter(kOldHost, datapath::kDropPolicy) +
                  fleet.get_counter(kNewHost, datapath::kDropPolicy),
              1);
  }

  void migrate_guest() {
    set_guest_running(old_port, false);
    set_guest_running(new_port, true);
  }

  TestFleet fleet{3, schema::STAGE_SWITCHED};
  TestVm& server = fleet.add_vm(kServerHost);
  TestVm& new_port = fleet.add_vm(kNewHost, {kClientTag});
  TestVm& old_port = fleet.add_vm(kOldHost, {kClientTag}, kVni, new_port.mac);
  schema::Vm entry;
  uint64_t revision = 100;
};

TEST_F(MovedConnectionsTest, LiveMoveDeniesNoReplyAlthoughTheOldHostIsSlow) {
  constexpr int kFlowCount = 2000;
  arm_move();
  open_flows(kFlowCount);
  fleet.get_link(kOldHost, kNewHost).delays = {5ms, 5ms};
  migrate_guest();
  expect_open_flows(kFlowCount);
}

TEST_F(MovedConnectionsTest, RepliesFromAnUnmanagedHostAreJudgedOnceTheConnectionsHaveArrived) {
  open_flows(3);
  fleet.apply_tables(make_host_update(kServerHost, /*is_unmanaged=*/true, ++revision));
  arm_move();
  fleet.get_link(kOldHost, kNewHost).delays = {20ms, 20ms};
  migrate_guest();
  fleet.advance(1ms);
  for (int index = 0; index <= 3; ++index) {
    fleet.inject_datagram(
        encapsulate_frame(kServerHost, kNewHost, kVxlan, kVni, make_reply(index)));
  }
  fleet.advance(500ms);
  EXPECT_THAT(new_port.received_frames, ElementsAre(make_reply(0), make_reply(1), make_reply(2)));
  EXPECT_EQ(fleet.get_counter(kNewHost, datapath::kDropPolicy), 1);
}

TEST_F(MovedConnectionsTest, RestartedNewHostGetsTheConnectionsAgain) {
  open_flows(3);
  send_reply(0);
  fleet.advance(10ms);
  arm_move();
  // The old host is not retired until the server's host, which has used it, has its grant.
  fleet.get_link(kServerHost, kNewHost).delays = {20ms, 20ms};
  migrate_guest();
  fleet.advance(2ms);
  // Unlike overlayd, this engine keeps no table across a restart.
  fleet.restart_host(kNewHost);
  fleet.set_stage(kNewHost, schema::STAGE_SWITCHED);
  fleet.advance(100ms);
  expect_open_flows(3);
}

TEST_F(MovedConnectionsTest, FragmentsOfOneReplyPassThroughBothHosts) {
  open_flows(1);
  send_reply(0);
  fleet.advance(10ms);
  arm_move();
  // The server's host learns of the move after the old host has passed on the connections.
  fleet.get_link(kNewHost, kServerHost).delays = {20ms, 20ms};
  fleet.get_link(kOldHost, kServerHost).delays = {20ms, 20ms};
  migrate_guest();
  fleet.advance(5ms);
  send_reply(0, wire::kMoreFragments);
  fleet.advance(200ms);
  send_reply(0, /*fragment_field=*/2);
  fleet.advance(200ms);
  EXPECT_EQ(new_port.received_frames.size(), 2);
}

TEST_F(MovedConnectionsTest, RelocatedVmGetsItsConnectionsOverALossyPath) {
  constexpr int kFlowCount = 2000;
  open_flows(kFlowCount);
  // overlayd keeps the table of a VM that has left for a while.
  const auto table =
      fleet.get_host(kOldHost).shared_state->connection_tables.find({kVni, old_port.mac});
  int message_count = 0;
  fleet.get_link(kOldHost, kNewHost).filter =
      fleet.get_link(kNewHost, kOldHost).filter = [&](const Datagram& datagram) {
        return !datagram.is_message(wire::kMoveBatch) || message_count++ % 3 != 0;
      };
  migrate_guest();
  protocol::relocate_vm(entry, get_address(kNewHost), revision + 1);
  entry.set_origin_host_address(get_address(kOldHost));
  apply_entry();
  fleet.advance(1s);
  expect_open_flows(kFlowCount);
  const int final_count = message_count;
  fleet.advance(10s);
  EXPECT_EQ(message_count, final_count);
}

// An expected failure: see journal/bugs/cold-transfer-denies-replies.md.
TEST_F(MovedConnectionsTest, OpenBugRelocatedVmGetsTheRepliesThatPrecedeItsConnections) {
  open_flows(1);
  const auto table =
      fleet.get_host(kOldHost).shared_state->connection_tables.find({kVni, old_port.mac});
  fleet.get_link(kOldHost, kNewHost).delays = {200ms, 200ms};
  migrate_guest();
  protocol::relocate_vm(entry, get_address(kNewHost), revision + 1);
  entry.set_origin_host_address(get_address(kOldHost));
  apply_entry();
  send_reply(0);
  fleet.advance(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.get_counter(kNewHost, datapath::kDropPolicy), 0),
                          "kDropPolicy");
}

}  // namespace
}  // namespace overlay::testing
