// The slowest pairs of a large fleet beside a dead underlay path.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

TEST(DeadPathDetection, ASpentBudgetDelaysTheCheckOfABurstByAtMost500Milliseconds) {
  constexpr int kHostCount = 40;
  TestFleet fleet(kHostCount, STAGE_SWITCHED);
  std::vector<TestVm*> vms(kHostCount);
  for (int host = 0; host < kHostCount; ++host) {
    vms[host] = &fleet.add_vm(host);
  }
  const auto send_frames = [&](int first_host, Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(20ms)) {
      for (int host = first_host; host < kHostCount; ++host) {
        fleet.send_frame(*vms[0], vms[0]->make_frame(vms[host]->mac));
      }
    }
  };
  send_frames(2, 5s);
  send_frames(1, 20ms);
  const uint16_t dead_port =
      std::find_if(fleet.sent_datagrams.rbegin(), fleet.sent_datagrams.rend(),
                   [](const Datagram& datagram) {
                     return datagram.destination == 1 && datagram.is_tenant_frame();
                   })
          ->source_port;
  fleet.get_link(0, 1).filter = [&](const Datagram& datagram) {
    return datagram.source_port != dead_port;
  };
  // The burst ends just before a frame would renew the lease.
  send_frames(1, 460ms);
  send_frames(2, 200ms);
  EXPECT_THAT(vms[1]->received_frames, SizeIs(24));
}

}  // namespace
}  // namespace overlay::testing
