#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using FullLink = PairTest<STAGE_SWITCHED>;

TEST_F(FullLink, AReleaseEndsWithTheBatchThatStallsTheUplink) {
  forward_link.blocked_formats = wire::kAllFormats;
  send_stream(100ms, 100us);
  fleet.get_host(0).stall_threshold = 0;
  forward_link.blocked_formats = 0;
  fleet.advance(500ms);
  fleet.get_host(0).stall_threshold = fleet.sent_datagrams.size() + 30;
  fleet.advance(100ms);
  EXPECT_GT(receiver.received_frames.size(), 0);
  EXPECT_LE(receiver.received_frames.size(), datapath::kBatchSize + 1);
  fleet.get_host(0).stall_threshold = SIZE_MAX;
  expect_all_delivered();
}

TEST_F(FullLink, AReplyFromBeforeAnExpiryDoesNotEndThePause) {
  send_stream(10ms, 1ms);
  // The link's ring keeps the first packets, among them a lease request. Later ones expire.
  const size_t first_index = fleet.sent_datagrams.size();
  forward_link.blocked_formats = wire::kAllFormats;
  send_stream(1500ms, 1ms);
  const std::vector<Datagram> datagrams(fleet.sent_datagrams.begin() + first_index,
                                        fleet.sent_datagrams.end());
  fleet.get_host(0).expired_until = fleet.now() - 1s;
  const size_t earlier_count = find_tenant_frames(kGeneve).size();
  for (const Datagram& datagram : datagrams) {
    fleet.inject_datagram(datagram);
    if (datagram.is_message(MessageType::kLeaseRequest)) {
      break;
    }
  }
  fleet.advance(1ms);
  EXPECT_EQ(find_tenant_frames(kGeneve).size(), earlier_count);
  forward_link.blocked_formats = 0;
  expect_all_delivered();
}

TEST_F(FullLink, APortBeyondItsAllowanceWaitsOnlyForAReachablePeer) {
  datapath::Engine& engine = fleet.get_engine(0);
  send_stream(10ms, 1ms);
  fleet.get_host(0).stall_threshold = 0;
  send_stream(20ms, 100us);
  EXPECT_TRUE(engine.has_transmit_credit(sender.port_id));
  EXPECT_FALSE(engine.is_waiting_for_link(sender.port_id));
  send_stream(10ms, 100us);
  EXPECT_FALSE(engine.has_transmit_credit(sender.port_id));
  EXPECT_TRUE(engine.is_waiting_for_link(sender.port_id));
  forward_link.blocked_formats = wire::kAllFormats;
  fleet.advance(protocol::kLeaseDuration + 100ms);
  EXPECT_FALSE(engine.is_waiting_for_link(sender.port_id));
}

}  // namespace
}  // namespace overlay::testing
