// A pair with a single working source port in each direction.
#include "datapath/echo_handler.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The parameter is the working source port of the replies.
class RouteSearchTest : public PairTest<STAGE_SWITCHED>, public ::testing::WithParamInterface<int> {
 protected:
  void drop_other_ports() {
    forward_link.filter = [](const Datagram& datagram) {
      return datagram.source_port == wire::kFirstLanePort + 5;
    };
    return_link.filter = [](const Datagram& datagram) {
      return datagram.source_port == wire::kFirstLanePort + GetParam();
    };
  }
};

TEST_P(RouteSearchTest, ActivePairLosesNoFrame) {
  send_stream(1s, 20ms);
  drop_other_ports();
  send_stream(8s, 20ms);
  expect_all_delivered();
}

TEST_P(RouteSearchTest, NewPairLosesNoFrame) {
  drop_other_ports();
  send_stream(8s, 20ms);
  expect_all_delivered();
}

TEST_P(RouteSearchTest, LastAttemptOfAPathCheckIsAnswered) {
  drop_other_ports();
  for (size_t step = 0; step < wire::kLaneCount; ++step) {
    fleet.get_engine(0).send_echo_request(get_address(1), kGeneve,
                                          datapath::kFirstSweepingEchoIndex + step);
  }
  fleet.advance(1ms);
  EXPECT_THAT(fleet.get_engine(0).get_echo_handler().take_replies(), SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(ReplyPorts, RouteSearchTest, ::testing::Range<int>(0, wire::kLaneCount));

}  // namespace
}  // namespace overlay::testing
