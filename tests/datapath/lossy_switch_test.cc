// Format switches of bulk flows on paths that drop and duplicate packets.
#include <random>
#include <set>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The parameters are the seed and the number of flows.
class LossySwitch : public PairTest<STAGE_EXPANDED>,
                    public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  LossySwitch() {
    for (TestLink* link : {&forward_link, &return_link}) {
      link->delays.fill(3ms);
      link->filter = [this](const Datagram& datagram) { return pass_datagram(datagram); };
    }
  }

  static uint32_t get_number(wire::Bytes frame) {
    return wire::load_big_endian<uint32_t>(frame.last(4).data());
  }

  bool pass_datagram(const Datagram& datagram) {
    const uint32_t percentile = datagram.source_port % 4 != 0 ? generator() % 100 : 50;
    if (percentile == 99) {
      duplicates.emplace(fleet.now() + 3ms, datagram);
    }
    if (percentile < 5 && datagram.is_tenant_frame()) {
      pending_numbers.erase(get_number(datagram.payload));
    }
    return percentile >= 5;
  }

  void send_bulk_stream(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; advance(25us)) {
      const wire::Ipv4Address source = 0x0A000100 + sent_count % std::get<1>(GetParam());
      Buffer frame = sender.make_frame(receiver.mac, 1400, 0, {.source = source});
      wire::store_big_endian<uint32_t>(&frame[frame.size() - 4], sent_count);
      pending_numbers.insert(sent_count++);
      fleet.send_frame(sender, frame);
    }
  }

  void advance(Duration duration) {
    fleet.advance(duration);
    while (!duplicates.empty() && duplicates.begin()->first <= fleet.now()) {
      fleet.inject_datagram(duplicates.extract(duplicates.begin()).mapped());
    }
    for (const Buffer& frame : std::exchange(receiver.received_frames, {})) {
      pending_numbers.erase(get_number(frame));
    }
    fleet.sent_datagrams.clear();
  }

  std::mt19937 generator{static_cast<uint32_t>(std::get<0>(GetParam()))};
  std::multimap<Time, Datagram> duplicates;
  /// The frames that have neither arrived nor been dropped by a path.
  std::set<uint32_t> pending_numbers;
  uint32_t sent_count = 0;
};

TEST_P(LossySwitch, LosesOnlyWhatThePathsDrop) {
  // The hold pool is larger in the first seconds.
  fleet.advance(3s);
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(500ms);
  receiver.received_frames.clear();
  for (const schema::Stage stage :
       {STAGE_EXPANDED, STAGE_SWITCHED, STAGE_EXPANDED, STAGE_SWITCHED}) {
    fleet.set_stage(0, stage);
    send_bulk_stream(400ms);
  }
  advance(3s);
  EXPECT_GE(fleet.get_counter(0, Counter::kLaneSwitches), 3);
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropHoldOverflow), 0);
  EXPECT_EQ(pending_numbers.size(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossySwitch,
                         ::testing::Combine(::testing::Range(0, 8), ::testing::Values(1, 32)));

}  // namespace
}  // namespace overlay::testing
