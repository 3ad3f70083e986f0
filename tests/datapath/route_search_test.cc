// A pair with a single working source port in each direction.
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

INSTANTIATE_TEST_SUITE_P(ReplyPorts, RouteSearchTest, ::testing::Range<int>(0, wire::kLaneCount));

}  // namespace
}  // namespace overlay::testing
