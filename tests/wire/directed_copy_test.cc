#include "wire/directed_copy.h"

#include <gtest/gtest.h>

#include "tests/wire/packet_builder.h"

namespace overlay::wire {
namespace {

using testing::Buffer;
using testing::PacketBuilder;

TEST(DirectedCopy, RestoresTheOriginalAndGrowsOnlyForAGroupThatIsNotImplied) {
  constexpr MacAddress kVmMac = 0x020000000009;
  const struct {
    const char* description;
    PacketBuilder frame;
    size_t expected_growth;
  } cases[] = {
      {"ARP broadcast", PacketBuilder(46).add_ethernet(kBroadcastMac), 0},
      {"IPv4 multicast",
       PacketBuilder(46)
           .add_ipv4({.destination = 0xE08000FB})
           .add_vlan(3)
           .add_ethernet(0x01005E0000FB),
       0},
      {"IPv6 multicast",
       PacketBuilder(46).add_ipv6({.destination = {0xFF, 2}}).add_ethernet(0x333300000000), 0},
      {"link-layer group", PacketBuilder(46).add_ethernet(0x0180C200000E), kDirectedTrailerSize},
      {"IPv4 multicast to the broadcast address",
       PacketBuilder(46).add_ipv4({.destination = 0xE00000FB}).add_ethernet(kBroadcastMac),
       kDirectedTrailerSize},
  };
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.description);
    const Buffer original = test_case.frame.build();
    Buffer buffer =
        PacketBuilder(test_case.frame).resize(original.size() + kDirectedTrailerSize).build();
    buffer.resize(make_directed_copy(buffer, original.size(), kVmMac).size());
    EXPECT_EQ(buffer.size(), original.size() + test_case.expected_growth);
    EXPECT_FALSE(is_directed_copy(original));
    EXPECT_TRUE(is_directed_copy(buffer));
    const RestoredCopy restored = restore_directed_copy(buffer);
    EXPECT_EQ(restored.vm, kVmMac);
    EXPECT_EQ(testing::to_buffer(restored.frame), original);
  }
}

}  // namespace
}  // namespace overlay::wire
