#include "wire/headers.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/wire/packet_builder.h"

namespace overlay::wire {
namespace {

using testing::Buffer;
using testing::PacketBuilder;

uint16_t compute_checksum_bytewise(Bytes bytes) {
  uint32_t sum = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += index % 2 == 0 ? bytes[index] << 8 : bytes[index];
    sum = (sum & 0xFFFF) + (sum >> 16);
  }
  return ~sum;
}

TEST(Checksum, MatchesTheExampleOfRfc1071) {
  EXPECT_EQ(compute_checksum(Buffer{0x00, 0x01, 0xF2, 0x03, 0xF4, 0xF5, 0xF6, 0xF7}),
            0xFFFF ^ 0xDDF2);
}

TEST(Checksum, MatchesABytewiseSumAtEverySize) {
  std::mt19937 random(1);
  Buffer random_bytes;
  for (size_t size = 0; size < 2000; ++size) {
    const Buffer all_ones(size, 0xFF);
    EXPECT_EQ(compute_checksum(all_ones), compute_checksum_bytewise(all_ones)) << size;
    EXPECT_EQ(compute_checksum(random_bytes), compute_checksum_bytewise(random_bytes)) << size;
    random_bytes.push_back(random());
  }
}

TEST(Checksum, DoesNotOverflowOnTheLargestRange) {
  Buffer bytes(512 << 10, 0xFF);
  bytes[0] = 1;
  EXPECT_EQ(compute_checksum(bytes), compute_checksum_bytewise(bytes));
}

TEST(Checksum, UpdateMatchesTheExampleOfRfc1624) {
  EXPECT_EQ(update_checksum(0xDD2F, 0x5555, 0x3285), 0);
}

TEST(Ipv4Header, WritesTheExpectedBytes) {
  Buffer output(kIpv4HeaderSize);
  write_ipv4_header(output.data(),
                    {.source = 0xC0A80001, .destination = 0xC0A800C7, .total_size = 0x73});
  EXPECT_EQ(output, (Buffer{0x45, 0,    0,   0x73, 0, 0, 0x40, 0,   64, 17,
                            0xB8, 0x61, 192, 168,  0, 1, 192,  168, 0,  199}));
}

TEST(Ipv4Udp, AcceptsOnlyWholeValidDatagrams) {
  const auto make_packet = [](const testing::Ipv4Fields& fields = {}) {
    return PacketBuilder(11).add_udp().add_ipv4(fields);
  };
  const Buffer unsummed = make_packet().build();
  const uint16_t checksum = compute_checksum_bytewise(
      PacketBuilder(11).add_udp().add_bytes({10, 0, 0, 1, 10, 0, 0, 2, 0, 17, 0, 19}).build());
  PacketBuilder summed = make_packet().set_byte(26, checksum >> 8).set_byte(27, checksum);
  const struct {
    const char* description;
    PacketBuilder packet;
    bool expected_is_valid;
  } cases[] = {
      {"zero checksum", make_packet(), true},
      {"correct checksum", summed, true},
      {"link padding", PacketBuilder(summed).resize(60), true},
      {"IP options", make_packet({.options = {1, 1, 1, 1}}), true},
      {"incorrect UDP checksum", PacketBuilder(summed).set_byte(30, 0x77), false},
      {"incorrect IP checksum", make_packet().set_byte(8, 1), false},
      {"truncated", make_packet().resize(unsummed.size() - 1), false},
      {"UDP length past the IP length", make_packet().set_byte(25, 20).resize(60), false},
      {"UDP length below its header", make_packet().set_byte(25, 7), false},
      {"fragment", make_packet({.fragment_field = kMoreFragments}), false},
      {"TCP", make_packet({.protocol = kProtocolTcp}), false},
  };
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.description);
    const Buffer packet = test_case.packet.build();
    const std::optional<UdpDatagram> datagram = parse_ipv4_udp(packet);
    EXPECT_EQ(datagram.has_value(), test_case.expected_is_valid);
    if (datagram) {
      EXPECT_EQ(datagram->ip.source, testing::kSourceIpv4);
      EXPECT_EQ(datagram->destination_port, 2000);
      EXPECT_EQ(testing::to_buffer(datagram->payload), PacketBuilder(11).build());
    }
  }
}

}  // namespace
}  // namespace overlay::wire
