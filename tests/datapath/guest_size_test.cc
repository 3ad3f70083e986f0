// Frames that no path carries, IPv6 multicast, and the TCP MSS.
#include "tests/datapath/pair_test.h"
#include "tests/wire/tcp_syn.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

class GuestSize : public PairTest<STAGE_SWITCHED> {
 protected:
  /// Sends a SYN from `source` and expects it to arrive with `expected_mss`.
  void expect_mss(TestVm& source, TestVm& destination, bool is_ipv4, uint16_t expected_mss) {
    const auto make_syn = [&](uint16_t mss) {
      return make_tcp_packet(is_ipv4, make_mss_option(mss))
          .add_ethernet(destination.mac, source.mac)
          .build();
    };
    fleet.send_frame(source, make_syn(8960));
    fleet.advance(10ms);
    EXPECT_THAT(std::exchange(destination.received_frames, {}),
                ElementsAre(make_syn(expected_mss)));
  }
};

TEST_F(GuestSize, APacketOverTheFrameLimitGetsASignalAndItsBatchKeepsItsOrder) {
  const Buffer first = sender.make_frame(receiver.mac, 100, 1);
  const Buffer last = sender.make_frame(receiver.mac, 100, 2);
  sender.queued_frames = {first, sender.make_frame(receiver.mac, 9203),
                          sender.make_frame(receiver.mac, 65535)};
  fleet.send_frame(sender, last);
  fleet.advance(10ms);
  EXPECT_THAT(receiver.received_frames, ElementsAre(first, last));
  ASSERT_THAT(sender.received_frames, SizeIs(2));
  for (const Buffer& reply : sender.received_frames) {
    EXPECT_TRUE(wire::is_too_big_reply(reply));
    EXPECT_EQ(wire::load_big_endian<uint16_t>(&reply.at(40)), 9202);
  }
}

TEST_F(GuestSize, APacketOverTheFrameLimitWithoutDfIsFragmented) {
  send_frame(20000, {.fragment_field = 0});
  fleet.advance(100ms);
  Buffer payload;
  for (const Buffer& fragment : receiver.received_frames) {
    payload.insert(payload.end(), fragment.begin() + 34, fragment.end());
  }
  EXPECT_EQ(payload, PacketBuilder(19980).build());
}

TEST_F(GuestSize, AFrameOverTheLimitGetsAnEventIfItIsNotIpAndNothingIfItIsForged) {
  fleet.send_frame(sender, PacketBuilder(10000).add_ethernet(receiver.mac, sender.mac).build());
  fleet.send_frame(sender, receiver.make_frame(sender.mac, 10000));
  fleet.advance(10ms);
  EXPECT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  EXPECT_EQ(fleet.get_counter(0, datapath::kDropSpoofedSource), 1);
  EXPECT_THAT(receiver.received_frames, IsEmpty());
}

TEST_F(GuestSize, LargeIpv6MulticastGetsOnePacketTooBig) {
  fleet.add_vm(2);
  fleet.send_frame(sender, PacketBuilder(1460)
                               .add_ipv6({.destination = {0xFF, 2}})
                               .add_ethernet(0x333300000001, sender.mac)
                               .build());
  fleet.advance(100ms);
  ASSERT_THAT(sender.received_frames, SizeIs(1));
  EXPECT_TRUE(wire::is_too_big_reply(sender.received_frames[0]));
  EXPECT_EQ(wire::load_big_endian<uint32_t>(&sender.received_frames[0].at(58)), 1486);
}

TEST_F(GuestSize, TheMssLeavesRoomForTheTagsOfTheVmThatWillSend) {
  expect_mss(receiver, sender, true, 1486 - 40);
  expect_mss(receiver, sender, false, 1486 - 60);
  expect_mss(sender, receiver, true, 1550 - 40);
}

TEST_F(GuestSize, TheMssIsClampedFromExpandedOn) {
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.set_stage(0, STAGE_LEGACY);
  expect_mss(receiver, sender, true, 8960);
  fleet.set_stage(0, STAGE_EXPANDED);
  expect_mss(receiver, sender, true, 1486 - 40);
}

TEST_F(GuestSize, TheMssNeedsNoRoomForTagsThatMayBeOmittedOrBetweenLocalVms) {
  schema::Network network;
  network.set_omit_tags_to_fit(true);
  fleet.set_network(kVni, network);
  expect_mss(receiver, sender, true, 1550 - 40);
  expect_mss(fleet.add_vm(0), sender, true, 8960);
}

}  // namespace
}  // namespace overlay::testing
