#include "wire/inner_frame.h"

#include <gtest/gtest.h>

#include "tests/wire/packet_builder.h"
#include "wire/format.h"

namespace overlay::wire {
namespace {

using testing::Buffer;
using testing::Ipv4Fields;
using testing::Ipv6Fields;
using testing::PacketBuilder;
using testing::to_buffer;

Buffer make_ipv4_frame(const Ipv4Fields& fields = {}, size_t payload_size = 1480) {
  return PacketBuilder(payload_size).add_ipv4(fields).add_ethernet().build();
}

Buffer make_ipv6_frame(const Ipv6Fields& fields = {}) {
  return PacketBuilder(1460).add_ipv6(fields).add_ethernet().build();
}

Buffer build_reply(const Buffer& frame, uint32_t ip_mtu = 1486) {
  Buffer reply(kMaxTooBigReplySize);
  reply.resize(build_too_big_reply(frame, ip_mtu, reply));
  return reply;
}

std::vector<Buffer> collect_fragments(const Buffer& frame, size_t max_frame_size) {
  std::vector<Buffer> fragments;
  fragment_ipv4(frame, max_frame_size,
                [&](Bytes fragment) { fragments.push_back(to_buffer(fragment)); });
  return fragments;
}

TEST(ClassifyFlow, CoversThePortsButNotTheTrafficClassOptionsOrVlanTags) {
  const auto hash_frame = [](PacketBuilder packet) {
    return classify_flow(packet.add_ethernet().build()).hash;
  };
  const auto make_datagram = [](uint16_t port = 1) { return PacketBuilder(9).add_udp(port); };
  const uint32_t hash = hash_frame(make_datagram().add_ipv4());
  EXPECT_NE(hash_frame(make_datagram(2).add_ipv4()), hash);
  EXPECT_EQ(hash_frame(make_datagram().add_ipv4({.traffic_class = 0xFF})), hash);
  EXPECT_EQ(hash_frame(make_datagram().add_ipv4({.options = {1, 1, 1, 1}})), hash);
  EXPECT_EQ(hash_frame(make_datagram().add_ipv4().add_vlan(1).add_vlan(2)), hash);
  EXPECT_NE(hash_frame(make_datagram(2).add_ipv6()), hash_frame(make_datagram().add_ipv6()));
  EXPECT_EQ(hash_frame(make_datagram(2).add_ipv4({.protocol = kProtocolIcmp})),
            hash_frame(make_datagram().add_ipv4({.protocol = kProtocolIcmp})));
}

TEST(ClassifyFlow, AFirstFragmentHasItsFlowsHashAndTheKeyOfTheLaterOnes) {
  const auto make_ipv4 = [](uint16_t fragment_field) {
    return PacketBuilder(8).add_udp().add_ipv4({.fragment_field = fragment_field});
  };
  // A hop-by-hop header, then a fragment header.
  const auto make_ipv6 = [](uint8_t offset_and_flag) {
    return PacketBuilder(8)
        .add_udp()
        .add_bytes({kProtocolUdp, 0, 0, offset_and_flag, 1, 2, 3, 4})
        .add_bytes({44, 0, 1, 4, 0, 0, 0, 0})
        .add_ipv6({.next_header = 0});
  };
  for (auto [whole, first, later] :
       {std::tuple(make_ipv4(0), make_ipv4(kMoreFragments), make_ipv4(185)),
        {PacketBuilder(8).add_udp().add_ipv6(), make_ipv6(1), make_ipv6(16)}}) {
    const FlowInfo first_flow = classify_flow(first.add_ethernet().build());
    const FlowInfo later_flow = classify_flow(later.add_ethernet().build());
    EXPECT_EQ(first_flow.part, FlowInfo::Part::kFirstFragment);
    EXPECT_EQ(first_flow.hash, classify_flow(whole.add_ethernet().build()).hash);
    EXPECT_EQ(later_flow.part, FlowInfo::Part::kLaterFragment);
    EXPECT_EQ(later_flow.datagram_key, first_flow.datagram_key);
  }
}

TEST(ClassifyFlow, IgnoresTheEcnFieldIfTheHeaderSizeIsInvalid) {
  PacketBuilder frame = PacketBuilder(9).add_udp().add_ipv4().add_ethernet().set_byte(14, 0x40);
  const uint32_t hash = classify_flow(frame.set_byte(15, 1).build()).hash;
  EXPECT_EQ(classify_flow(frame.set_byte(15, 3).build()).hash, hash);
}

TEST(ClassifyFlow, IgnoresThePaddingAfterAnIpv4Packet) {
  PacketBuilder frame = PacketBuilder(9).add_udp().add_ipv4().add_ethernet().set_byte(17, 20);
  const uint32_t hash = classify_flow(frame.set_byte(35, 1).build()).hash;
  EXPECT_EQ(classify_flow(frame.set_byte(35, 2).build()).hash, hash);
}

TEST(ClassifyFlow, IgnoresTheLengthOfAnIeee8023Frame) {
  PacketBuilder frame = PacketBuilder(50).add_ethernet().set_byte(12, 0);
  const uint32_t hash = classify_flow(frame.set_byte(13, 46).build()).hash;
  EXPECT_EQ(classify_flow(frame.set_byte(13, 50).build()).hash, hash);
}

TEST(ClassifyFlow, SpreadsConsecutiveAddressesAndPortsOverTheLanes) {
  for (size_t offset : {29, 33, 35, 37, 53, 55, 5}) {
    Buffer frame = offset == 5   ? PacketBuilder(46).add_ethernet().build()
                   : offset < 36 ? make_ipv4_frame()
                                 : make_ipv6_frame();
    std::array<int, kLaneCount> flow_counts = {};
    for (uint16_t value = 0; value < 1000 * kLaneCount; ++value) {
      store_big_endian(&frame[offset - 1], value);
      ++flow_counts[classify_flow(frame).hash % kLaneCount];
    }
    for (int flow_count : flow_counts) {
      EXPECT_NEAR(flow_count, 1000, 150) << "address byte at offset " << offset;
    }
  }
}

TEST(ApplyOuterEcn, FollowsFigureFourOfRfc6040) {
  constexpr int kDrop = -1;
  // Indexed by the inner and then the outer field: Not-ECT, ECT(1), ECT(0), CE.
  constexpr int kExpectedEcn[4][4] = {{0, 0, 0, kDrop}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}};
  constexpr uint8_t kDscp = 0xB8;
  for (uint8_t inner = 0; inner < 4; ++inner) {
    for (uint8_t outer = 0; outer < 4; ++outer) {
      SCOPED_TRACE(::testing::Message() << "inner " << +inner << ", outer " << +outer);
      Buffer ipv4 = make_ipv4_frame({.traffic_class = uint8_t(kDscp | inner)});
      Buffer ipv6 = make_ipv6_frame({.traffic_class = uint8_t(kDscp | inner)});
      EXPECT_EQ(classify_flow(ipv4).ecn, inner);
      EXPECT_EQ(classify_flow(ipv6).ecn, inner);
      const int expected_ecn = kExpectedEcn[inner][outer];
      EXPECT_EQ(apply_outer_ecn(outer, ipv4), expected_ecn != kDrop);
      EXPECT_EQ(apply_outer_ecn(outer, ipv6), expected_ecn != kDrop);
      if (expected_ecn != kDrop) {
        EXPECT_EQ(ipv4, make_ipv4_frame({.traffic_class = uint8_t(kDscp | expected_ecn)}));
        EXPECT_EQ(ipv6, make_ipv6_frame({.traffic_class = uint8_t(kDscp | expected_ecn)}));
      }
    }
  }
}

TEST(ApplyOuterEcn, DropsACongestionMarkedFrameThatIsNotIp) {
  Buffer frame = PacketBuilder(46, 0xFE).add_ethernet().build();
  EXPECT_TRUE(apply_outer_ecn(kEct1, frame));
  EXPECT_FALSE(apply_outer_ecn(kCongestionExperienced, frame));
}

TEST(TooBigReply, Ipv4ReplyComesFromTheDestinationAndKeepsTheVlan) {
  const Buffer frame = PacketBuilder(1480).add_ipv4().add_vlan(7).add_ethernet().build();
  const Buffer reply = build_reply(frame);
  ASSERT_EQ(reply.size(), 18 + 576);
  EXPECT_EQ(load_mac(&reply[0]), testing::kSourceMac);
  EXPECT_EQ(load_mac(&reply[6]), testing::kDestinationMac);
  EXPECT_EQ(load_big_endian<uint16_t>(&reply[14]), 7);
  const Ipv4Header header = parse_ipv4_header(Bytes(reply).subspan(18)).value_or(Ipv4Header{});
  EXPECT_EQ(header.source, testing::kDestinationIpv4);
  EXPECT_EQ(header.destination, testing::kSourceIpv4);
  EXPECT_EQ(header.protocol, kProtocolIcmp);
  EXPECT_EQ(header.total_size, 576);
  const Bytes message = Bytes(reply).subspan(38);
  EXPECT_EQ(load_big_endian<uint16_t>(&message[0]), 0x0304);
  EXPECT_EQ(load_big_endian<uint32_t>(&message[4]), 1486);
  EXPECT_EQ(compute_checksum(message), 0);
  EXPECT_EQ(to_buffer(message.subspan(8)), to_buffer(Bytes(frame).subspan(18, 548)));
}

TEST(TooBigReply, Ipv6ReplyFillsTheMinimumMtu) {
  const Buffer frame = make_ipv6_frame();
  const Buffer reply = build_reply(frame);
  ASSERT_EQ(reply.size(), 14 + 1280);
  const Ipv6Header header = parse_ipv6_header(Bytes(reply).subspan(14)).value_or(Ipv6Header{});
  EXPECT_EQ(header.source, testing::kDestinationIpv6);
  EXPECT_EQ(header.destination, testing::kSourceIpv6);
  EXPECT_EQ(header.payload_size, 1240);
  const Bytes message = Bytes(reply).subspan(54);
  EXPECT_EQ(load_big_endian<uint16_t>(&message[0]), 0x0200);
  EXPECT_EQ(load_big_endian<uint32_t>(&message[4]), 1486);
  EXPECT_EQ(Checksum()
                .add_ipv6_pseudo_header(Bytes(reply).subspan(22, 32), 58, 1240)
                .add_bytes(message)
                .finish(),
            0);
  EXPECT_EQ(to_buffer(message.subspan(8)), to_buffer(Bytes(frame).subspan(14, 1232)));
}

TEST(TooBigReply, Ipv6MulticastIsAnsweredFromUnicastAddresses) {
  const Buffer reply = build_reply(PacketBuilder(1460)
                                       .add_ipv6({.destination = {0xFF, 2}})
                                       .add_ethernet(0x333300000001)
                                       .build());
  ASSERT_EQ(reply.size(), 14 + 1280);
  EXPECT_EQ(load_mac(&reply[0]), testing::kSourceMac);
  EXPECT_FALSE(is_multicast(load_mac(&reply[6])));
  const Ipv6Header header = parse_ipv6_header(Bytes(reply).subspan(14)).value_or(Ipv6Header{});
  EXPECT_EQ(load_big_endian<uint16_t>(header.source.data()), 0xFE80);
  EXPECT_EQ(header.destination, testing::kSourceIpv6);
}

TEST(TooBigReply, IsSentOnlyWhereIcmpIsAllowed) {
  const auto make_icmp = [](uint8_t type) {
    return PacketBuilder(1480, type).add_ipv4({.protocol = kProtocolIcmp}).add_ethernet().build();
  };
  const auto make_icmpv6 = [](uint8_t type) {
    return PacketBuilder(1452, type)
        .add_bytes({kProtocolIcmpv6, 0, 1, 4, 0, 0, 0, 0})
        .add_ipv6({.next_header = 0})
        .add_ethernet()
        .build();
  };
  const struct {
    const char* description;
    Buffer frame;
    bool expects_reply;
    uint32_t ip_mtu = 1486;
  } cases[] = {
      {"only the headers were kept",
       PacketBuilder(1480).add_ipv4().add_ethernet().resize(42).build(), true},
      {"first fragment with DF",
       make_ipv4_frame({.fragment_field = kDontFragment | kMoreFragments}), true},
      {"echo request", make_icmp(8), true},
      {"IPv6 echo request", make_icmpv6(128), true},
      {"not IP", PacketBuilder(1500).add_ethernet().build(), false},
      {"no DF", make_ipv4_frame({.fragment_field = 0}), false},
      {"later fragment", make_ipv4_frame({.fragment_field = kDontFragment | 1}), false},
      {"link broadcast", PacketBuilder(1480).add_ipv4().add_ethernet(kBroadcastMac).build(), false},
      {"IP multicast", make_ipv4_frame({.destination = 0xE0000001}), false},
      {"unspecified source", make_ipv4_frame({.source = 0}), false},
      {"loopback source", make_ipv4_frame({.source = 0x7F000001}), false},
      {"incorrect header checksum",
       PacketBuilder(1480).add_ipv4().set_byte(8, 1).add_ethernet().build(), false},
      {"ICMP error", make_icmp(11), false},
      {"ICMPv6 error behind an extension header", make_icmpv6(1), false},
      {"ICMPv6 redirect", make_icmpv6(137), false},
      {"unspecified IPv6 source", make_ipv6_frame({.source = {}}), false},
      {"IPv6 multicast", make_ipv6_frame({.destination = {0xFF, 2}}), true},
      {"MTU below the IPv6 minimum", make_ipv6_frame(), false, 1279},
  };
  for (const auto& test_case : cases) {
    EXPECT_EQ(!build_reply(test_case.frame, test_case.ip_mtu).empty(), test_case.expects_reply)
        << test_case.description;
  }
}

TEST(Fragmentation, AppliesOnlyToWholeIpv4PacketsWithoutDf) {
  EXPECT_TRUE(is_fragmentable(make_ipv4_frame({.fragment_field = 0})));
  EXPECT_FALSE(is_fragmentable(make_ipv4_frame()));
  EXPECT_FALSE(is_fragmentable(make_ipv4_frame({.fragment_field = kFragmentOffsetMask})));
  EXPECT_FALSE(is_fragmentable(make_ipv6_frame()));
  EXPECT_FALSE(is_fragmentable(
      PacketBuilder(100).add_ipv4({.fragment_field = 0}).add_ethernet().resize(133).build()));
}

TEST(Fragmentation, FragmentsReassembleAtEveryLimit) {
  for (uint16_t original_field : {0, 100, 100 | kMoreFragments}) {
    const Buffer frame = make_ipv4_frame({.fragment_field = original_field});
    for (size_t max_frame_size = 42; max_frame_size <= frame.size(); ++max_frame_size) {
      Buffer payload;
      for (const Buffer& fragment : collect_fragments(frame, max_frame_size)) {
        ASSERT_LE(fragment.size(), max_frame_size);
        const Ipv4Header header =
            parse_ipv4_header(Bytes(fragment).subspan(14)).value_or(Ipv4Header{});
        ASSERT_EQ(header.total_size, fragment.size() - 14);
        ASSERT_EQ(header.identification, 0x1234);
        ASSERT_EQ(payload.size() % 8, 0);
        const size_t expected_field = original_field + payload.size() / 8;
        payload.insert(payload.end(), fragment.begin() + 34, fragment.end());
        ASSERT_EQ(header.fragment_field,
                  expected_field | (payload.size() < 1480 ? kMoreFragments : 0));
      }
      ASSERT_EQ(payload, PacketBuilder(1480).build());
    }
  }
}

TEST(Fragmentation, LaterFragmentsCarryOnlyCopiedOptions) {
  const Buffer options = {7, 3, 4, 1, 0x94, 4, 0, 0};  // Record route, no-operation, router alert.
  const std::vector<Buffer> fragments =
      collect_fragments(make_ipv4_frame({.fragment_field = 0, .options = options}), 1000);
  ASSERT_EQ(fragments.size(), 2);
  EXPECT_EQ(to_buffer(Bytes(fragments[0]).subspan(34, 8)), options);
  EXPECT_EQ(to_buffer(Bytes(fragments[1]).subspan(34, 8)), (Buffer{1, 1, 1, 1, 0x94, 4, 0, 0}));
  EXPECT_TRUE(parse_ipv4_header(Bytes(fragments[1]).subspan(14)));
}

}  // namespace
}  // namespace overlay::wire
