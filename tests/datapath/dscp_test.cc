#include "protocol/transport/lane_table.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

constexpr uint8_t kAf11 = 10;
constexpr uint8_t kAf13 = 14;
constexpr uint8_t kExpedited = 46;

class Dscp : public PairTest<STAGE_SWITCHED> {
 protected:
  Dscp() { restart_sender({kExpedited, kAf11}); }

  void restart_sender(const std::vector<uint32_t>& values) {
    fleet.get_host(0).dscp_classes = wire::DscpClasses(values);
    fleet.restart_host(0);
    fleet.set_stage(0, STAGE_SWITCHED);
  }

  void send_marked_frame(uint8_t dscp) {
    send_frame(100, {.traffic_class = static_cast<uint8_t>(dscp << 2)});
  }

  uint8_t get_last_outer_dscp() const { return find_tenant_frames(kGeneve).back().dscp; }
};

TEST_F(Dscp, AnAfClassSharesOneOuterValueAndUnlistedValuesGetZero) {
  for (const auto& [inner, outer] : {std::pair<uint8_t, uint8_t>(kAf11, kAf11),
                                     {kAf13, kAf11},
                                     {kExpedited, kExpedited},
                                     {8, 0},
                                     {11, 0},
                                     {0, 0}}) {
    send_marked_frame(inner);
    fleet.advance(200ms);
    EXPECT_EQ(get_last_outer_dscp(), outer) << "inner DSCP " << int{inner};
  }
  expect_all_delivered();
}

TEST_F(Dscp, AClassWhosePortsAreDeadUsesDefaultPortsUntilTheyRecover) {
  bool is_dead = false;
  forward_link.filter = [&](const Datagram& datagram) {
    return !is_dead || datagram.dscp != kExpedited;
  };
  for (const bool is_class_dead : {false, true, false}) {
    is_dead = is_class_dead;
    for (int count = 0; count < 250; ++count, fleet.advance(20ms)) {
      send_marked_frame(kExpedited);
    }
    EXPECT_EQ(get_last_outer_dscp(), is_dead ? 0 : kExpedited);
  }
  expect_all_delivered();
}

TEST_F(Dscp, UnmarkedFramesNeverTakeThePortsOfAClass) {
  send_stream(500ms, 20ms);
  forward_link.filter = [](const Datagram& datagram) { return datagram.dscp != 0; };
  send_stream(1s, 20ms);
  forward_link.filter = nullptr;
  fleet.advance(2s);
  expect_all_delivered();
  EXPECT_THAT(find_tenant_frames(kGeneve), ::testing::Each(::testing::Field(&Datagram::dscp, 0)));
}

TEST(DscpClasses, ABucketIsCoveredOnlyWithItsLaneOfEveryClass) {
  const wire::DscpClasses classes(std::vector<uint32_t>{kExpedited, kAf11});
  for (uint32_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const uint16_t buckets = classes.get_covered_buckets(UINT16_MAX & ~(1U << lane));
    for (uint32_t bucket = 0; bucket < wire::kLaneCount; ++bucket) {
      const bool takes_lane = std::ranges::any_of(
          std::array<uint8_t, 3>{0, kAf11, kExpedited},
          [&](uint8_t dscp) { return classes.apply_to_hash(bucket, dscp) == lane; });
      EXPECT_EQ(protocol::has_lane(buckets, bucket), !takes_lane) << lane << ' ' << bucket;
    }
  }
  EXPECT_EQ(wire::DscpClasses().get_covered_buckets(0x1234), 0x1234);
}

}  // namespace
}  // namespace overlay::testing
