// One table of packets for the real classifier and the engine: what the classifier sends must be
// what the engine sends for the same frame, and it must punt the rest.
#include <fmt/format.h>
#include <linux/pkt_cls.h>
#include <sched.h>

#include "bridge/fast_path/eligibility_maps.h"
#include "bridge/steering.h"
#include "datapath/adopted/packet_ring_reader.h"
#include "datapath/adopted/transmit_admission.h"
#include "tests/transmit_path/adopted_pair.h"
#include "wire/udp_port.h"

namespace overlay::testing {
namespace {

constexpr int kLoopbackIfindex = 1;
/// No device has it, so the test gives the punted frames to the engine.
constexpr int kRelayIfindex = 999;
constexpr wire::MacAddress kGuestMac = 0x020000000001;
constexpr wire::MacAddress kRemoteMac = 0x020000000002;
constexpr uint8_t kExpeditedForwarding = 46;

enum class Verdict : uint8_t { kSent, kPunted, kPuntedWithoutBlocking, kBridged, kDropped };

struct PacketCase {
  std::string description;
  Buffer frame;
  Verdict verdict;
};

Buffer make_ipv4(size_t payload_size, const Ipv4Fields& fields = {}, uint16_t port = 1000) {
  return PacketBuilder(payload_size).add_udp(port).add_ipv4(fields).add_ethernet().build();
}

Buffer make_ipv6(size_t payload_size, const Ipv6Fields& fields = {}, uint16_t port = 1000) {
  return PacketBuilder(payload_size).add_udp(port).add_ipv6(fields).add_ethernet().build();
}

/// `max_payload_size` is the largest UDP payload over IPv4 that fits the path.
std::vector<PacketCase> list_cases(size_t max_payload_size) {
  using enum Verdict;
  const auto make_udp = [] { return PacketBuilder(64).add_udp().add_ipv4(); };
  std::vector<PacketCase> cases = {
      {"UDP without a payload", make_ipv4(0), kSent},
      {"TCP", make_ipv4(100, {.protocol = wire::kProtocolTcp}), kSent},
      {"ICMP", make_ipv4(56, {.protocol = wire::kProtocolIcmp}), kSent},
      {"GRE", make_ipv4(56, {.protocol = 47}), kSent},
      {"IPv4 without DF", make_ipv4(56, {.fragment_field = 0}), kSent},
      {"Ethernet padding", make_udp().add_ethernet().resize(200).build(), kSent},
      {"TCP over IPv6", make_ipv6(100, {.next_header = wire::kProtocolTcp}), kSent},
      {"ICMPv6", make_ipv6(56, {.next_header = wire::kProtocolIcmpv6}), kSent},
      {"the largest frame", make_ipv4(max_payload_size), kSent},
      {"a first fragment", make_ipv4(64, {.fragment_field = wire::kMoreFragments}), kPunted},
      {"a later fragment", make_ipv4(64, {.fragment_field = 100}), kPunted},
      {"IPv4 options", make_ipv4(64, {.options = {1, 1, 1, 1}}), kPunted},
      {"SCTP", make_ipv4(64, {.protocol = 132}), kPunted},
      {"an IPv4 size that ends before the ports",
       make_udp().set_byte(2, 0).set_byte(3, 22).add_ethernet().build(), kPunted},
      {"an IPv6 extension header", make_ipv6(64, {.next_header = 60}), kPunted},
      {"a truncated IPv6 packet",
       PacketBuilder(64).add_udp().add_ipv6().add_ethernet().resize(58).build(), kPunted},
      {"a VLAN tag", make_udp().add_vlan(5).add_ethernet().build(), kPuntedWithoutBlocking},
      {"ARP", PacketBuilder(46).add_ethernet().build(), kPuntedWithoutBlocking},
      {"a broadcast", make_udp().add_ethernet(wire::kBroadcastMac).build(), kBridged},
      {"an unknown destination", make_udp().add_ethernet(0x020000000099).build(), kBridged},
      {"another source", make_udp().add_ethernet(kRemoteMac, 0x020000000099).build(), kDropped},
  };
  for (uint16_t port = 0; port < 32; ++port) {
    // Every ECN value, in the default class and in one that the host lists.
    const uint8_t traffic_class = (port % 8 < 4 ? 10 : kExpeditedForwarding) << 2 | port % 4;
    cases.push_back({fmt::format("IPv4 from port {}", port),
                     make_ipv4(64, {.traffic_class = traffic_class}, port), kSent});
    cases.push_back({fmt::format("IPv6 from port {}", port),
                     make_ipv6(64, {.traffic_class = traffic_class}, port), kSent});
  }
  cases.push_back({"one byte too many", make_ipv4(max_payload_size + 1), kPunted});
  return cases;
}

struct PathCase {
  schema::Stage stage;
  bool is_unmanaged;
  size_t tag_count;
};

class ClassifierTest : public ::testing::TestWithParam<PathCase> {
 protected:
  ClassifierTest() {
    steering.record_device(
        kLoopbackIfindex,
        {.role = bridge::kRoleGuest, .slot = bridge::kFirstGuestSlot, .vni = kVni});
    bridge::SteeringSlot& slot = steering.get_slots()[bridge::kFirstGuestSlot];
    slot.mac = kGuestMac;
    slot.ifindex = kLoopbackIfindex;
    slot.relay_ifindex = kRelayIfindex;
    slot.location = bridge::kLocal;
    slot.is_confirmed = 1;
    modes->port_modes[bridge::kFirstGuestSlot] = bridge::kBypassPath;
    modes->bypass_end_ns = UINT64_MAX;
    steering.set_hold_device(bridge::kNewPortHoldDevice, kLoopbackIfindex);
    next_hops.set_entry(get_address(1),
                        {.ifindex = kLoopbackIfindex, .mtu = 1600, .family = AF_INET});

    fleet.get_host(0).dscp_classes =
        wire::DscpClasses(std::array<uint32_t, 1>{kExpeditedForwarding});
    fleet.restart_host(0);
    fleet.set_stage(0, GetParam().stage);
    fleet.apply_tables(make_host_update(1, GetParam().is_unmanaged));
    fleet.advance(10s);
    share_tables(fleet, 0, tables);
    // This rate gives each lane its own port, and the frames make the engine measure them.
    for (uint16_t count = 0; count < 3000; ++count, fleet.advance(200us)) {
      const uint8_t traffic_class = count % 2 * kExpeditedForwarding << 2;
      send_through_engine(
          make_ipv4(get_max_payload_size(), {.traffic_class = traffic_class}, count));
    }
  }

  static size_t get_max_payload_size() {
    const wire::Format format = GetParam().stage == STAGE_SWITCHED ? kGeneve : kVxlan;
    return 1600 - 2 * wire::kOuterHeaderSize - wire::kEthernetHeaderSize -
           wire::get_tunnel_header_size(format, GetParam().tag_count);
  }

  void send_through_engine(const Buffer& frame) {
    fleet.sent_datagrams.clear();
    guest.queued_frames.push_back(frame);
    poll_relay(fleet, guest);
  }

  uint64_t get_route_state() const {
    const datapath::RouteKey key = datapath::make_route_key(kVni, kGuestMac, kRemoteMac);
    return find_route(get_bucket(*tables, key), key)->state;
  }

  /// Replaces `packet` with the classifier's output.
  Verdict run_classifier(Buffer& packet) {
    Buffer output(2000);
    // The relay does not exist, so a punt that leaves its route open is counted here.
    const uint64_t& no_port_count = steering.get_state().drop_counts[bridge::kNoPort];
    const uint64_t earlier_count = no_port_count;
    bpf_test_run_opts options = {.sz = sizeof(options),
                                 .data_in = packet.data(),
                                 .data_out = output.data(),
                                 .data_size_in = static_cast<uint32_t>(packet.size()),
                                 .data_size_out = static_cast<uint32_t>(output.size())};
    common::check_system_call(bpf_prog_test_run_opts(steering.get_ingress_program(), &options),
                              "run the classifier");
    output.resize(options.data_size_out);
    packet = output;
    if (options.retval == TC_ACT_SHOT) {
      return datapath::is_blocked(get_route_state()) ? Verdict::kPunted
             : no_port_count != earlier_count        ? Verdict::kPuntedWithoutBlocking
                                                     : Verdict::kDropped;
    }
    return options.retval == TC_ACT_REDIRECT ? Verdict::kSent : Verdict::kBridged;
  }

  static void expect_same_packet(const Buffer& packet, const Datagram& expected) {
    const auto datagram =
        wire::parse_ipv4_udp(wire::Bytes(packet).subspan(wire::kEthernetHeaderSize));
    ASSERT_TRUE(datagram.has_value());
    EXPECT_EQ(datagram->ip.source, get_address(0));
    EXPECT_EQ(datagram->ip.destination, get_address(1));
    EXPECT_EQ(datagram->ip.total_size, packet.size() - wire::kEthernetHeaderSize);
    EXPECT_EQ(datagram->ip.traffic_class, expected.dscp << 2 | expected.ecn);
    EXPECT_EQ(datagram->ip.fragment_field, GetParam().is_unmanaged ? 0 : wire::kDontFragment);
    EXPECT_EQ(datagram->ip.time_to_live, 64);
    EXPECT_EQ(datagram->source_port, expected.source_port);
    EXPECT_EQ(datagram->destination_port, wire::get_udp_port(expected.format));
    EXPECT_EQ(to_buffer(datagram->payload), expected.payload);
  }

  const int unshare_result = common::check_system_call(unshare(CLONE_NEWNET), "unshare");
  bridge::Netlink netlink;
  bridge::Steering steering =
      bridge::Steering::install_classifier(netlink, {.hook_type = bridge::HookType::kClsact,
                                                     .host_address = get_address(0),
                                                     .owner = bridge::kOwnerDaemon});
  std::shared_ptr<datapath::TransmitTables> tables = steering.get_transmit_tables();
  std::shared_ptr<bridge::FastPathModes> modes = std::static_pointer_cast<bridge::FastPathModes>(
      bridge::map_array(steering.get_ingress_program(), "mode_map", sizeof(bridge::FastPathModes)));
  bridge::HashMap<wire::Ipv4Address, bridge::NextHop> next_hops{steering.get_ingress_program(),
                                                                "next_hop_map"};
  /// No lease ends by the kernel's clock.
  TestFleet fleet{2, GetParam().stage, 1 << 20, std::chrono::steady_clock::now() + 1h};
  TestVm& guest = add_adopted_vm(fleet, 0, std::vector<uint32_t>(GetParam().tag_count, 7));
  TestVm& remote = fleet.add_vm(1);
};

TEST_P(ClassifierTest, SendsWhatTheEngineSendsAndPuntsTheRest) {
  datapath::PacketRingReader reader;
  for (const auto& [description, frame, expected_verdict] : list_cases(get_max_payload_size())) {
    SCOPED_TRACE(description);
    Buffer packet = frame;
    const Verdict verdict = run_classifier(packet);
    EXPECT_EQ(verdict, expected_verdict);
    std::vector<Buffer> recorded_frames;
    reader.read_records(tables->ring, wire::kFirstLanePort,
                        [&](auto, const datapath::OffloadedPacket& recorded) {
                          recorded_frames.push_back(to_buffer(recorded.bytes));
                        });
    EXPECT_EQ(recorded_frames,
              std::vector(verdict == Verdict::kSent && !GetParam().is_unmanaged ? 1 : 0, frame));
    send_through_engine(frame);
    if (verdict == Verdict::kSent) {
      const auto datagram = std::ranges::find_if(fleet.sent_datagrams, &Datagram::is_tenant_frame);
      ASSERT_NE(datagram, fleet.sent_datagrams.end());
      expect_same_packet(packet, *datagram);
    } else {
      EXPECT_EQ(packet, frame);
    }
  }
}

TEST_P(ClassifierTest, PuntsWithoutALeaseOrANextHop) {
  const auto expect_verdict = [&](Verdict verdict) {
    Buffer packet = make_ipv4(100);
    EXPECT_EQ(run_classifier(packet), verdict);
    send_through_engine(make_ipv4(100));
  };
  expect_verdict(Verdict::kSent);
  next_hops.set_entry(get_address(1), {.ifindex = kLoopbackIfindex, .mtu = 150, .family = AF_INET});
  expect_verdict(Verdict::kPunted);
  next_hops.remove_entry(get_address(1));
  expect_verdict(Verdict::kPunted);
  next_hops.set_entry(get_address(1),
                      {.ifindex = kLoopbackIfindex, .mtu = 1600, .family = AF_INET});
  expect_verdict(Verdict::kSent);
  for (datapath::TransmitLane& lane : tables->peers[0].lanes) {
    lane.expiry_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  }
  expect_verdict(Verdict::kPunted);
}

INSTANTIATE_TEST_SUITE_P(Paths, ClassifierTest,
                         ::testing::Values(PathCase{STAGE_LEGACY, true, 2},
                                           PathCase{STAGE_LEGACY, false, 2},
                                           PathCase{STAGE_SWITCHED, false, 0},
                                           PathCase{STAGE_SWITCHED, false, 2},
                                           PathCase{STAGE_SWITCHED, false, wire::kMaxTagCount}));

}  // namespace
}  // namespace overlay::testing
