// A sender's view of a peer whose kernel has delivered frames before its take-over.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using AdoptedReceiver = PairTest<STAGE_LEGACY>;

TEST_F(AdoptedReceiver, FramesThatItsKernelHasDeliveredGetNoSignal) {
  const auto send_flows = [&](size_t packet_size) {
    for (uint32_t flow = 0; flow < 64; ++flow) {
      send_frame(packet_size, {.source = 0x0a000100 + flow});
    }
    fleet.advance(1ms);
  };
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  // The unmanaged host's overlayd answers, but does not see the frames that its kernel delivers.
  forward_link.filter = [](Datagram& datagram) { return !datagram.is_tenant_frame(); };
  send_frame();
  fleet.advance(100ms);
  send_flows(576);
  // overlayd has the traffic before the tables call the host managed.
  forward_link.filter = nullptr;
  send_flows(100);
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/false));
  send_stream(5s, 100ms);
  EXPECT_EQ(fleet.get_host(0).too_big_events.size(), 0);
  EXPECT_THAT(sender.received_frames, IsEmpty());
  EXPECT_THAT(receiver.received_frames, SizeIs(64 + 50));
}

}  // namespace
}  // namespace overlay::testing
