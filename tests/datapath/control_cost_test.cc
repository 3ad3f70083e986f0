// The control messages of a healthy fleet, counted.
#include "protocol/leases/lease_release.h"
#include "protocol/transport/path_mtu.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class ControlCostTest : public PairTest<STAGE_SWITCHED> {
 protected:
  ControlCostTest() { forward_link.delays = return_link.delays = {11ms, 11ms}; }
};

TEST_F(ControlCostTest, FrameSentAfterALeaseRequestDoesNotMakeItsPathSuspect) {
  // The pauses vary, so that some frames follow a path check of their idle path.
  for (int burst = 0; burst < 40; ++burst) {
    send_frame();
    fleet.advance(30ms + 1ms * burst);
  }
  expect_all_delivered();
  EXPECT_THAT(find_messages(MessageType::kMarker), IsEmpty());
}

TEST_F(ControlCostTest, LaneWithoutLargeFramesSwitchesWithoutAProbe) {
  send_stream(200ms, 50ms);
  fleet.set_stage(0, STAGE_EXPANDED);
  send_stream(400ms, 50ms);
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
  EXPECT_THAT(find_datagrams([](const Datagram& datagram) {
                return datagram.payload.size() > protocol::kBasePathMtu;
              }),
              IsEmpty());
  expect_all_delivered();
}

TEST_F(ControlCostTest, AcknowledgedPathIsLeftWithoutAMarker) {
  fleet.set_stage(0, STAGE_SWITCHED);
  fleet.set_stage(1, STAGE_SWITCHED);
  send_stream(200ms, 10ms);
  send_stream(200ms, 100ms);
  const size_t earlier_count = find_messages(MessageType::kMarker).size();
  fleet.set_stage(0, STAGE_EXPANDED);
  fleet.advance(200ms);
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
  const std::vector<Datagram> markers = find_messages(MessageType::kMarker);
  EXPECT_EQ(std::count_if(markers.begin() + static_cast<ptrdiff_t>(earlier_count), markers.end(),
                          [](const Datagram& marker) { return marker.format == wire::kGeneve; }),
            0);
  expect_all_delivered();
}

TEST_F(ControlCostTest, ReleaseRequestsAreNotRepeatedWithinARoundTrip) {
  // The closing host learns the round-trip time from its own traffic.
  for (int index = 0; index < 100; ++index) {
    fleet.send_frame(receiver, receiver.make_frame(sender.mac));
    send_stream(50ms, 50ms);
  }
  fleet.set_stage(0, STAGE_EXPANDED);
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(500ms, 5ms);
  EXPECT_TRUE(fleet.get_engine(1).is_assignment_in_effect());
  const std::vector<Datagram> requests = find_messages(protocol::kReleaseRequest);
  ASSERT_GE(requests.size(), 2U);
  for (size_t index = 1; index < requests.size(); ++index) {
    EXPECT_GE(requests[index].sent_at - requests[index - 1].sent_at, 22ms);
  }
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
