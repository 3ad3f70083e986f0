// Timeouts, capacity and concurrency, which need a clock and more packets than a path's test has.
#include <gtest/gtest.h>

#include <thread>

#include "policy/connection_probes.h"
#include "policy/connection_transfer.h"
#include "policy/frame_judge.h"
#include "policy/policy.h"
#include "schema/rule.h"
#include "tests/policy/flows.h"

namespace overlay::testing {
namespace {

using namespace policy;
using namespace std::chrono_literals;

/// VM 0 may open any connection, and may be reached on port 80.
policy::Policy make_policy(bool is_audited = false) {
  schema::Network network;
  network.set_audit(is_audited);
  network.set_stateful(true);
  network.set_default_deny(true);
  network.add_rules()->set_source_tag(1);
  for (const uint8_t protocol : {wire::kProtocolTcp, wire::kProtocolUdp}) {
    schema::Rule& rule = *network.add_rules();
    rule.set_protocol(protocol);
    schema::PortRange& range = *rule.add_ports();
    range.set_first(80);
    range.set_last(80);
  }
  for (schema::Rule& rule : *network.mutable_rules()) {
    schema::set_action(rule, true);
  }
  return Policy(network);
}

class Connections : public ::testing::Test {
 protected:
  FrameSteps make_steps() const {
    return {policy.get_view(), vm, table.get(), to_ticks(now.count())};
  }
  void send_packet(const Flow& flow) const {
    FrameSteps steps = make_steps();
    track_sent_packet(steps, parse_frame(build_frame(flow)));
  }
  bool receive_packet(const Flow& flow) const {
    const Buffer frame = build_frame(flow);
    return make_steps().judge_frame(peer, frame, parse_frame(frame)).is_allowed;
  }
  void open_stream(const Flow& flow) const {
    send_packet(flow);
    send_packet(flow.with_flags(kTcpAck));
  }
  static Flow make_flow(uint32_t index, uint8_t protocol = wire::kProtocolTcp) {
    return {.protocol = protocol,
            .destination = static_cast<int>(1 + index / 50000),
            .source_port = static_cast<uint16_t>(1024 + index % 50000)};
  }
  uint32_t count_admitted_replies(uint32_t flow_count) const {
    uint32_t count = 0;
    for (uint32_t index = 0; index < flow_count; ++index) {
      count += receive_packet(make_flow(index).reverse()) ? 1 : 0;
    }
    return count;
  }

  Policy policy = make_policy();
  const EndpointRules vm = policy.match_tags(std::array<uint32_t, 1>{1});
  const EndpointRules peer = policy.match_tags({});
  std::unique_ptr<ConnectionTable> table = std::make_unique<ConnectionTable>();
  std::chrono::nanoseconds now = 1h;
  const Flow tcp = make_flow(0);
  const Flow udp = make_flow(0, wire::kProtocolUdp);
};

TEST_F(Connections, AnIdleStreamNeverExpires) {
  open_stream(tcp);
  for (int day = 0; day < 60; ++day) {
    now += 24h;
    EXPECT_EQ(sweep_connections(*table, now.count()), 1);
  }
  EXPECT_TRUE(receive_packet(tcp.reverse()));
}

TEST_F(Connections, AFlowLastsFiveMinutesAfterAPacketInEitherDirection) {
  send_packet(udp);
  for (int count = 0; count < 100; ++count) {
    now += 300s;
    ASSERT_TRUE(receive_packet(udp.reverse())) << count;
  }
  now += 310s;
  EXPECT_FALSE(receive_packet(udp.reverse()));
}

TEST_F(Connections, ASweptFlowDoesNotReturnWhenTheTimeWraps) {
  send_packet(udp);
  EXPECT_EQ(sweep_connections(*table, (now + 1h).count()), 0);
  now += std::chrono::nanoseconds(uint64_t{kTickMask + 1} << 32);
  EXPECT_FALSE(receive_packet(udp.reverse()));
}

TEST_F(Connections, AStreamEndsWithBothFinsOrAReset) {
  const Flow closed = make_flow(1), half_closed = make_flow(2), reset = make_flow(3);
  for (const Flow& flow : {closed, half_closed, reset}) {
    open_stream(flow);
  }
  send_packet(half_closed.with_flags(kTcpFin | kTcpAck));
  EXPECT_TRUE(receive_packet(closed.reverse().with_flags(kTcpFin | kTcpAck)));
  send_packet(closed.with_flags(kTcpFin | kTcpAck));
  EXPECT_TRUE(receive_packet(closed.reverse()));
  EXPECT_TRUE(receive_packet(reset.reverse().with_flags(kTcpReset)));
  now += 15s;
  EXPECT_FALSE(receive_packet(closed.reverse()));
  EXPECT_FALSE(receive_packet(reset.reverse()));
  now += 1h;
  EXPECT_TRUE(receive_packet(half_closed.reverse()));
}

TEST_F(Connections, AResetThatTheVmIgnoresEndsNothing) {
  open_stream(tcp);
  EXPECT_TRUE(receive_packet(tcp.reverse().with_flags(kTcpReset)));
  send_packet(tcp.with_flags(kTcpAck));
  now += 1h;
  EXPECT_TRUE(receive_packet(tcp.reverse()));
}

TEST_F(Connections, WhileItLearnsOnlyRepliesThatAGuestCanIgnorePass) {
  table->tracking_state = kLearning;
  EXPECT_TRUE(receive_packet(tcp.reverse()));
  EXPECT_FALSE(receive_packet(tcp.reverse().with_flags(kTcpSyn)));
  EXPECT_FALSE(receive_packet(udp.reverse()));
  table->tracking_state = kTracked;
  EXPECT_FALSE(receive_packet(tcp.reverse()));
}

TEST_F(Connections, AnAuditLearnsAnOlderFlowWhoseReplyComesFirst) {
  policy = make_policy(/*is_audited=*/true);
  const Flow denied = make_flow(1, wire::kProtocolUdp);
  table->tracking_state = kLearning;
  receive_packet(udp.reverse());
  send_packet(udp);
  table->tracking_state = kTracked;
  receive_packet(denied.reverse());
  send_packet(denied);

  policy = make_policy();
  EXPECT_TRUE(receive_packet(udp.reverse()));
  EXPECT_FALSE(receive_packet(denied.reverse()));
}

TEST_F(Connections, AnUnknownSegmentCausesOneProbeWithoutItsPayload) {
  const Flow resumed = make_flow(1);
  for (const Flow& flow : {tcp, tcp, udp, resumed}) {
    EXPECT_FALSE(receive_packet(flow.reverse()));
  }
  EXPECT_FALSE(receive_packet(make_flow(2).reverse().with_flags(kTcpReset | kTcpAck)));
  send_packet(resumed.with_flags(kTcpAck));
  const auto probes = take_connection_probes(*table, now.count());
  ASSERT_EQ(probes.size(), 1);
  EXPECT_EQ(probes[0].size(), wire::kEthernetHeaderSize + wire::kIpv4HeaderSize + kTcpHeaderSize);
  const Packet probe = parse_frame(probes[0]);
  EXPECT_EQ(probe.destination_port, tcp.source_port);
  EXPECT_EQ(probe.tcp_flags, kTcpAck);
  EXPECT_TRUE(take_connection_probes(*table, now.count()).empty());
}

TEST_F(Connections, AFullTableRefusesAndCountsOnlyNewConnections) {
  constexpr uint32_t kFlowCount = 140'000;
  for (uint32_t index = 0; index < kFlowCount; ++index) {
    const uint64_t refused_count = table->refused_count;
    send_packet(make_flow(index));
    ASSERT_TRUE(index >= 65'000 || table->refused_count == 0) << index;
    ASSERT_TRUE(index != 100'000 || table->refused_count < 100) << table->refused_count;
    if (table->refused_count == refused_count) {
      send_packet(make_flow(index).with_flags(kTcpAck));
    }
  }
  EXPECT_GT(table->refused_count, kFlowCount - ConnectionTable::kEntryCount);
  EXPECT_EQ(count_admitted_replies(kFlowCount), kFlowCount - table->refused_count);

  now += 3h;
  open_stream(make_flow(kFlowCount));
  EXPECT_TRUE(receive_packet(make_flow(kFlowCount).reverse())) << "it replaces an idle stream";
}

TEST_F(Connections, AFloodFromPeersDisplacesAndRefusesNoConnection) {
  for (uint32_t index = 0; index < 1000; ++index) {
    open_stream(make_flow(index));
  }
  for (uint32_t index = 0; index < 300'000; ++index) {
    Flow inbound = make_flow(index, index % 2 == 0 ? wire::kProtocolTcp : wire::kProtocolUdp);
    std::swap(inbound.source, inbound.destination);
    inbound.destination_port = 80;
    ASSERT_TRUE(receive_packet(inbound));
    send_packet(inbound.reverse().with_flags(kTcpSyn | kTcpAck));
  }
  for (uint32_t index = 1000; index < 50'000; ++index) {
    open_stream(make_flow(index));
  }
  EXPECT_EQ(table->refused_count, 0);
  EXPECT_EQ(count_admitted_replies(50'000), 50'000);
}

TEST_F(Connections, AnAcceptedStreamThatLostItsEntryDoesNotBecomeTheVms) {
  Flow replaced = make_flow(1), reset = make_flow(2);
  for (const Flow& flow : {replaced, reset}) {
    send_packet(flow.with_flags(kTcpSyn | kTcpAck));
  }
  EXPECT_FALSE(receive_packet(reset.reverse().with_flags(kTcpReset)));
  now += 10min;
  for (uint32_t index = 0; index < 300'000; ++index) {
    send_packet(make_flow(index, wire::kProtocolUdp));
  }
  now += 10min;
  const std::vector<ConnectionRecord> records = export_connections(*table, now.count());
  table = std::make_unique<ConnectionTable>();
  import_connections(*table, records, now.count());
  for (const Flow& flow : {replaced, reset}) {
    EXPECT_FALSE(receive_packet(flow.reverse()));
    EXPECT_TRUE(take_connection_probes(*table, now.count()).empty());
    send_packet(flow.with_flags(flow.source_port % 2 == 0 ? kTcpAck : kTcpFin | kTcpAck));
    EXPECT_FALSE(receive_packet(flow.reverse()));
  }
}

TEST_F(Connections, APeersResetDoesNotMakeAnAcceptedStreamTheVms) {
  send_packet(tcp.with_flags(kTcpSyn | kTcpAck));
  receive_packet(tcp.reverse().with_flags(kTcpReset));
  now += 1h;
  send_packet(tcp.with_flags(kTcpAck));
  EXPECT_FALSE(receive_packet(tcp.reverse()));
}

TEST_F(Connections, AFullTablePassesTheFragmentsOfAnAllowedDatagram) {
  for (uint32_t index = 0; index < 300'000; ++index) {
    send_packet(make_flow(index, wire::kProtocolUdp));
  }
  uint16_t id = 0;
  const Flow reply = udp.reverse();
  const auto receive_fragment = [&](size_t offset, size_t end_offset) {
    const Buffer frame = build_fragment(reply, build_datagram(reply), offset, end_offset, id);
    return make_steps().judge_frame(peer, frame, parse_frame(frame)).is_allowed;
  };
  for (; id < 1000; ++id, now += 100ms) {
    ASSERT_FALSE(receive_fragment(48, kDatagramSize)) << id;
    ASSERT_TRUE(receive_fragment(0, 48)) << id;
    ASSERT_TRUE(receive_fragment(48, kDatagramSize)) << id;
  }
  id = 0;
  EXPECT_FALSE(receive_fragment(48, kDatagramSize));
}

TEST_F(Connections, AFlowThatTheDefaultAdmitsHasAPhaseThatEveryReleaseKnows) {
  schema::Network network;
  network.set_stateful(true);
  policy = Policy(network);
  EXPECT_TRUE(receive_packet(udp.reverse()));
  send_packet(udp);
  const std::vector<ConnectionRecord> records = export_connections(*table, now.count());
  EXPECT_FALSE(records.empty());
  for (const ConnectionRecord& record : records) {
    EXPECT_EQ(get_stored_phase(record.word), Phase::kAcceptedFlow);
  }
}

TEST_F(Connections, ConcurrentWritersLoseNoConnection) {
  constexpr uint32_t kFlowCount = 48'000;
  {
    std::vector<std::jthread> threads;
    for (uint32_t first_index = 0; first_index < 4; ++first_index) {
      // Two threads race for each key.
      threads.emplace_back([&, first_index] {
        for (uint32_t index = first_index % 2; index < kFlowCount; index += 2) {
          open_stream(make_flow(index));
        }
      });
    }
  }
  now += 1h;
  EXPECT_EQ(count_admitted_replies(kFlowCount), kFlowCount);
}

TEST_F(Connections, AnImportKeepsPhasesAndAgesOnAnotherClock) {
  const Flow closed = make_flow(1);
  open_stream(tcp);
  open_stream(closed);
  send_packet(udp);
  const std::vector<ConnectionRecord> early_records = export_connections(*table, now.count());
  now += 200s;
  send_packet(closed.with_flags(kTcpReset));
  const std::vector<ConnectionRecord> late_records = export_connections(*table, now.count());

  table = std::make_unique<ConnectionTable>();
  now = 100h;
  import_connections(*table, early_records, (now - 200s).count());
  import_connections(*table, late_records, now.count());
  import_connections(*table, late_records, now.count());
  EXPECT_EQ(sweep_connections(*table, now.count()), 2);
  now += 120s;
  EXPECT_TRUE(receive_packet(tcp.reverse()));
  EXPECT_FALSE(receive_packet(closed.reverse()));
  EXPECT_FALSE(receive_packet(udp.reverse()));
}

}  // namespace
}  // namespace overlay::testing
