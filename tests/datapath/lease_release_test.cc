#include "protocol/leases/lease_release.h"

#include "datapath/leases/lease_releases.h"
#include "tests/datapath/pair_test.h"
#include "wire/control_codec.h"

namespace overlay::testing {
namespace {

class LeaseRelease : public PairTest<STAGE_SWITCHED> {
 protected:
  bool is_closed() { return fleet.get_engine(1).is_assignment_in_effect(); }
};

TEST_F(LeaseRelease, ABusyHolderDrainsAndReleasesWithoutLoss) {
  send_stream(50ms, 100us);
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(30ms, 100us);
  EXPECT_TRUE(is_closed());
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFormatMismatch), 0);
}

TEST_F(LeaseRelease, OnlyHoldersAreAskedSoADeadBystanderDelaysNothing) {
  fleet.get_link(1, 2).blocked_formats = wire::kAllFormats;
  send_stream(10ms, 1ms);
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(30ms);
  EXPECT_TRUE(is_closed());
}

TEST_F(LeaseRelease, TheFormatStaysOpenForFramesOnASlowPath) {
  send_stream(10ms, 1ms);
  forward_link.delays[kGeneve] = 20ms;
  send_frame();
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(19ms);
  EXPECT_FALSE(is_closed());
  expect_all_delivered();
  EXPECT_TRUE(is_closed());
}

TEST_F(LeaseRelease, AGrantThatArrivesAfterTheReleaseIsVoid) {
  std::vector<Datagram> grants;
  return_link.filter = [&](const Datagram& datagram) {
    if (datagram.is_message(MessageType::kLeaseReply) && grants.empty()) {
      grants.push_back(datagram);
    }
    return !datagram.is_message(MessageType::kLeaseReply);
  };
  send_frame();
  fleet.advance(1ms);
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(30ms);
  ASSERT_TRUE(is_closed());
  fleet.inject_datagram(grants.at(0));
  return_link.filter = nullptr;
  expect_all_delivered();
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());
}

TEST_F(LeaseRelease, ARestartedReceiverKnowsItsHolders) {
  send_stream(10ms, 1ms);
  fleet.restart_host(1);
  return_link.blocked_formats = wire::kAllFormats;
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(1s);
  EXPECT_FALSE(is_closed());
  return_link.blocked_formats = 0;
  fleet.advance(200ms);
  EXPECT_TRUE(is_closed());
}

TEST_F(LeaseRelease, WithoutARecordEveryPeerIsAHolder) {
  fleet.reboot_host(1);
  fleet.get_link(1, 2).blocked_formats = wire::kAllFormats;
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(1s);
  EXPECT_FALSE(is_closed());
  fleet.get_link(1, 2).blocked_formats = 0;
  fleet.advance(200ms);
  EXPECT_TRUE(is_closed());
}

TEST_F(LeaseRelease, ReplayedMessagesNeitherCloseTheFormatNorVoidALaterLease) {
  send_stream(10ms, 1ms);
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(30ms);
  const std::vector<Datagram> requests = find_messages(protocol::kReleaseRequest);
  const std::vector<Datagram> replies = find_messages(protocol::kReleaseReply);
  ASSERT_FALSE(replies.empty());
  fleet.set_stage(1, STAGE_SWITCHED);
  send_stream(500ms, 10ms);
  for (const Datagram& request : requests) {
    fleet.inject_datagram(request);
  }
  fleet.advance(1ms);
  const size_t sent_count = find_tenant_frames(kGeneve).size();
  send_frame();
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(sent_count + 1));

  return_link.blocked_formats = wire::kAllFormats;
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(1ms);
  for (const Datagram& reply : replies) {
    fleet.inject_datagram(reply);
  }
  fleet.advance(1s);
  EXPECT_FALSE(is_closed());
}

TEST_F(LeaseRelease, AStartingHostWaitsForItsOwnFramesButNotForAPeerThatItNeverUsed) {
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  send_stream(10ms, 1ms);
  forward_link.delays[kGeneve] = 20ms;
  send_frame();
  fleet.restart_host(0);
  datapath::LeaseReleases& releases = fleet.get_engine(0).get_lease_releases();
  releases.start_leaving(wire::to_set(kGeneve));
  fleet.advance(19ms);
  EXPECT_FALSE(releases.has_left_formats());
  fleet.advance(30ms);
  EXPECT_TRUE(releases.has_left_formats());
}

TEST(ControlCodec, WritesTheHeaderOfTheRealCodec) {
  for (const wire::Format format : wire::kFormats) {
    Buffer expected(wire::kMaxTunnelHeaderSize);
    Buffer header(wire::kMaxTunnelHeaderSize);
    EXPECT_EQ(wire::kControlCodecs[format]->encode_header(wire::kManagementVni, {}, header.data()),
              kAllCodecs[format]->encode_header(wire::kManagementVni, {}, expected.data()));
    EXPECT_EQ(header, expected);
  }
}

}  // namespace
}  // namespace overlay::testing
