// Pairs whose round trip rises to hundreds of milliseconds or more, and stays there.
#include <map>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class LongDelay : public PairTest<STAGE_SWITCHED> {
 protected:
  static constexpr size_t kMaxPacketSize = 1486;

  void set_delay(Duration delay) {
    forward_link.delays.fill(delay);
    return_link.delays.fill(delay);
  }

  /// Of every 171 packets, the last 20 exceed `max_packet_size`.
  void send_size_sweep(Duration duration, size_t max_packet_size) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(8ms)) {
      const size_t size = max_packet_size - 150 + (sent_frames.size() + oversize_count) % 171;
      send_frame(size);
      if (size > max_packet_size) {
        sent_frames.pop_back();
        ++oversize_count;
      }
    }
  }

  size_t oversize_count = 0;
};

/// The parameters are the path MTU's difference from the link's, and the milliseconds from the
/// recovery of the lane's preferred port until the delay begins.
class LongDelayAfterADetour : public LongDelay,
                              public ::testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(LongDelayAfterADetour, EveryFrameIsDeliveredOrSignalled) {
  const auto [mtu_reduction, recovery_ms] = GetParam();
  forward_link.mtu -= mtu_reduction;
  const size_t max_packet_size = kMaxPacketSize - mtu_reduction;
  send_size_sweep(3s, max_packet_size);
  const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
  forward_link.filter = [&](const Datagram& datagram) { return datagram.source_port != port; };
  send_size_sweep(1s, max_packet_size);
  forward_link.filter = nullptr;
  send_size_sweep(recovery_ms * 1ms, max_packet_size);
  set_delay(900ms);
  send_size_sweep(20s, max_packet_size);
  fleet.advance(7s);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(0, Counter::kTooBig), oversize_count);
}

INSTANTIATE_TEST_SUITE_P(Phases, LongDelayAfterADetour,
                         ::testing::Combine(::testing::Values(0, 100),
                                            ::testing::Range(0, 1400, 200)));

/// The parameter is the interval between frames in milliseconds.
class SlowFormat : public LongDelay, public ::testing::WithParamInterface<int> {};

TEST_P(SlowFormat, NoFrameIsFencedTwice) {
  set_delay(14ms);
  forward_link.delays[kGeneve] += 250ms;
  send_stream(20s, GetParam() * 1ms);
  expect_all_delivered();
  std::map<Buffer, int> send_counts;
  for (const Datagram& datagram : find_tenant_frames(kGeneve)) {
    EXPECT_EQ(++send_counts[datagram.payload], 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowFormat, ::testing::Range(80, 600, 35));

TEST_F(LongDelay, FramesArriveIfTheOnlyFormatTakesLongerThanThePacketLifetime) {
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(7s, 100ms);
  forward_link.delays[kVxlan] = 2300ms;
  send_stream(1s, 100ms);
  fleet.advance(12s);
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
