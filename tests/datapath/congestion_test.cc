// A fleet whose packets all share one queue.
#include <random>

#include "protocol/migration/move_steps.h"
#include "tests/datapath/pair_test.h"
#include "wire/move_message.h"

namespace overlay::testing {
namespace {

class CongestionTest : public ::testing::Test {
 protected:
  static constexpr int kHostCount = 48;
  static constexpr int kPeerCount = 12;

  CongestionTest() {
    for (int source = 0; source < kHostCount; ++source) {
      vms.push_back(&fleet.add_vm(source, {7}));
      for (int destination = 0; destination < kHostCount; ++destination) {
        TestLink& link = fleet.get_link(source, destination);
        link.extra_lane_delays[kVxlan] = link.extra_lane_delays[kGeneve] = make_path_delays();
        link.filter = [this, &link](const Datagram& /*datagram*/) {
          queue_empty_at = std::max(queue_empty_at, fleet.now()) + packet_cost;
          link.delays.fill(queue_empty_at - fleet.now());
          max_queue_delay = std::max(max_queue_delay, link.delays[0]);
          return true;
        };
      }
    }
  }

  std::array<Duration, wire::kLaneCount> make_path_delays() {
    std::array<Duration, wire::kLaneCount> delays;
    std::ranges::generate(delays, [&] { return 50us + 150us * (generator() % 4); });
    return delays;
  }

  /// Each host sends 12 frames a second, spread over its peers.
  void send_traffic(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end;
         fleet.advance(Duration(1s) / (12 * kHostCount))) {
      const size_t source = generator() % kHostCount;
      const size_t destination = (source + 1 + generator() % kPeerCount) % kHostCount;
      const size_t size = generator() % 5 == 0 ? 1400 : 100;
      fleet.send_frame(*vms[source],
                       vms[source]->make_frame(vms[destination]->mac, size, sent_count++));
    }
  }

  void set_stages(schema::Stage stage) {
    for (int host = 0; host < kHostCount; ++host) {
      fleet.set_stage(host, stage);
    }
  }

  /// Counts the packets of the 10 s that begin with `event`.
  void expect_recovery(const std::function<void()>& event, Duration max_delay) {
    send_traffic(4s);
    fleet.sent_datagrams.clear();
    max_queue_delay = {};
    event();
    send_traffic(10s);
    // Without an event there are 6,000.
    EXPECT_LT(std::ranges::count_if(fleet.sent_datagrams,
                                    [](const Datagram& datagram) {
                                      return datagram.is_message(MessageType::kLeaseRequest);
                                    }),
              15'000);
    EXPECT_LT(max_queue_delay / 1ms, max_delay / 1ms);
    EXPECT_LT((queue_empty_at - fleet.now()) / 1ms, 20);
    fleet.advance(2s);
    size_t received_count = 0;
    for (const TestVm* vm : vms) {
      received_count += vm->received_frames.size();
    }
    EXPECT_EQ(received_count, sent_count);
  }

  TestFleet fleet{kHostCount, STAGE_EXPANDED};
  std::vector<TestVm*> vms;
  std::mt19937 generator{1};
  Duration packet_cost = 100us;
  Time queue_empty_at;
  Duration max_queue_delay{};
  size_t sent_count = 0;
};

TEST_F(CongestionTest, WithoutAnEventTheQueueStaysShort) {
  expect_recovery([] {}, 20ms);
}

TEST_F(CongestionTest, SwitchOfAllHostsDoesNotFillTheQueueWithRetransmissions) {
  expect_recovery([&] { set_stages(STAGE_SWITCHED); }, 1s);
}

TEST_F(CongestionTest, FleetRecoversFromAStalledQueue) {
  expect_recovery([&] { queue_empty_at = fleet.now() + 500ms; }, 1500ms);
}

TEST_F(CongestionTest, FleetRecoversFromAQueueThatStallsAtTheSwitch) {
  expect_recovery(
      [&] {
        set_stages(STAGE_SWITCHED);
        queue_empty_at = fleet.now() + 500ms;
      },
      2s);
}

TEST(MoveCongestionTest, GrantRequestsOfALargeNetworkHaveABoundedRate) {
  constexpr int kHostCount = 250;
  constexpr int kOldHost = 0;
  constexpr int kNewHost = 1;
  TestFleet fleet(kHostCount, STAGE_EXPANDED);
  const Time stall_end_time = fleet.now() + 1s;
  size_t request_count = 0;
  for (int host = 0; host < kHostCount; ++host) {
    fleet.add_vm(host);
    fleet.get_link(host, kNewHost).filter = [&](const Datagram& datagram) {
      wire::MoveBatch batch;
      if (datagram.is_message(wire::kMoveBatch)) {
        const wire::ControlMessage message = datagram.decode_message().value();
        EXPECT_TRUE(
            batch.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size())));
      }
      request_count +=
          std::ranges::count_if(batch.messages(), &wire::MoveMessage::has_requested_lanes);
      return fleet.now() >= stall_end_time;
    };
  }
  TestVm& new_port = fleet.add_vm(kNewHost);
  TestVm& old_port = fleet.add_vm(kOldHost, {}, kVni, new_port.mac);
  const auto set_guest_state = [&](TestVm& port, datapath::GuestState state) {
    port.guest_state = state;
    fleet.get_engine(port.host).update_guest_state(port.port_id);
  };
  set_guest_state(new_port, datapath::GuestState::kDetached);
  schema::TableUpdate update;
  update.set_revision(1000);
  schema::Vm& entry = *update.add_vms();
  entry.set_vni(kVni);
  entry.set_mac(old_port.mac);
  entry.set_host_address(get_address(kOldHost));
  protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, update.revision());
  fleet.apply_tables(update);
  fleet.advance(10ms);

  set_guest_state(old_port, datapath::GuestState::kDetached);
  set_guest_state(new_port, datapath::GuestState::kAttached);
  fleet.advance(stall_end_time - fleet.now());
  // 2,500 requests a second, of which the later ones take two paths.
  EXPECT_GE(request_count, kHostCount);
  EXPECT_LT(request_count, 5500);
  fleet.advance(1s);

  protocol::advance_move(entry, {.progress = schema::MOVE_PROGRESS_ARRIVED});
  protocol::advance_move(entry, {.progress = schema::MOVE_PROGRESS_RETIRED});
  update.set_revision(update.revision() + 1);
  fleet.apply_tables(update);
  fleet.advance(10ms);
  const std::vector<schema::MoveReport> reports = fleet.get_engine(kNewHost).get_move_reports();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].progress(), schema::MOVE_PROGRESS_GRANTED);
}

}  // namespace
}  // namespace overlay::testing
