#include "wire/tcp_mss.h"

#include <gtest/gtest.h>

#include "tests/wire/tcp_syn.h"

namespace overlay::testing {
namespace {

constexpr size_t kMaxFrameSize = 1500;

Buffer make_frame(bool is_ipv4, const Buffer& options, uint8_t flags = kTcpSyn) {
  return make_tcp_packet(is_ipv4, options, flags).add_ethernet().build();
}

TEST(ClampTcpMss, LowersTheOptionAndKeepsTheChecksumCorrect) {
  const auto at_odd_offset = [](uint16_t mss) {
    return PacketBuilder(3)
        .set_byte(0, 1)
        .set_byte(2, 0)
        .add_bytes(make_mss_option(mss))
        .add_bytes({1})
        .build();
  };
  const auto in_vlan = [](uint16_t mss) {
    return make_tcp_packet(true, make_mss_option(mss)).add_vlan(7).add_ethernet().build();
  };
  const struct {
    const char* description;
    Buffer frame;
    Buffer expected;
  } cases[] = {
      {"IPv4", make_frame(true, make_mss_option(1460)), make_frame(true, make_mss_option(1446))},
      {"IPv6", make_frame(false, make_mss_option(1440)), make_frame(false, make_mss_option(1426))},
      {"SYN-ACK", make_frame(true, make_mss_option(8960), kTcpSyn | kTcpAck),
       make_frame(true, make_mss_option(1446), kTcpSyn | kTcpAck)},
      {"odd offset", make_frame(true, at_odd_offset(1460)), make_frame(true, at_odd_offset(1446))},
      {"VLAN", in_vlan(1460), in_vlan(1442)},
  };
  for (auto [description, frame, expected] : cases) {
    EXPECT_TRUE(wire::clamp_tcp_mss(frame, kMaxFrameSize)) << description;
    EXPECT_EQ(frame, expected) << description;
  }
}

TEST(ClampTcpMss, LeavesOtherFramesUnchanged) {
  const Buffer option = make_mss_option(1460);
  const struct {
    const char* description;
    Buffer frame;
  } cases[] = {
      {"small enough", make_frame(true, make_mss_option(1446))},
      {"no option", make_frame(true, {})},
      {"not a SYN", make_frame(true, option, kTcpAck)},
      {"TCP-AO",
       make_frame(true, PacketBuilder(0).add_bytes({29, 4, 1, 1}).add_bytes(option).build())},
      {"after an option of size 0",
       make_frame(true, PacketBuilder(0).add_bytes(option).add_bytes({8, 0, 1, 1}).build())},
      {"truncated option", make_tcp_packet(true, option).add_ethernet().resize(57).build()},
      {"later fragment", make_tcp_packet(true, option).set_byte(7, 1).add_ethernet().build()},
      {"UDP", make_tcp_packet(true, option).set_byte(9, wire::kProtocolUdp).add_ethernet().build()},
  };
  for (const auto& [description, frame] : cases) {
    Buffer copy = frame;
    EXPECT_FALSE(wire::clamp_tcp_mss(copy, kMaxFrameSize)) << description;
    EXPECT_EQ(copy, frame) << description;
  }
}

}  // namespace
}  // namespace overlay::testing
