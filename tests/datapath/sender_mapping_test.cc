// A sender's new mapping must not overtake the frames of its earlier one.
#include "protocol/transport/path_messages.h"
#include "protocol/transport/round_trip.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using Mappings = PairTest<STAGE_LEGACY>;

TEST_F(Mappings, ANewMappingWaitsUntilEveryWorkerHasReadTheFramesOfUnrecordedLeases) {
  // The receiver reboots with two workers. The other one does not run, so its socket may hold
  // frames under a lease of the previous boot.
  TestFleet::Host& host = fleet.get_host(1);
  const datapath::EngineConfig config = {
      .address = get_address(1),
      .codecs = kAllCodecs,
      .control_keys = {kKey},
      .incarnation = 99,
      .worker_index = wire::select_receive_worker(get_address(0), wire::kFirstLanePort, 2),
      .worker_count = 2};
  config.runtime_record->start_recording(fleet.now());
  host.engine = std::make_unique<datapath::Engine>(config, fleet, host, host);
  schema::TableUpdate update;
  update.add_hosts()->set_address(get_address(0));
  host.engine->apply_tables(update);
  fleet.advance(6s);
  fleet.reboot_host(0);

  send_frame();
  fleet.advance(100ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
  config.shared_state->read_times[1 - config.worker_index] = fleet.now();
  fleet.advance(100ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), SizeIs(1));
}

TEST_F(Mappings, ARebootedVxlanOnlyBuildReachesAHandedBackPeerThroughItsOtherPort) {
  send_stream(1s, 10ms);
  fleet.reboot_host(0, {&wire::kVxlanCodec, nullptr});
  fleet.set_stage(0, STAGE_LEGACY);
  send_frame();
  fleet.advance(5ms);
  // The receiver's kernel takes the VXLAN port before the earlier mapping is fenced.
  forward_link.filter = [](Datagram& datagram) {
    return datagram.format == kGeneve || datagram.is_tenant_frame();
  };
  send_stream(300ms, 10ms);
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  // No marker can lift the fence, so it has to expire, as for a build with both formats.
  send_stream(3500ms, 10ms);
  fleet.advance(10ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  send_stream(7s, 10ms);
  expect_all_delivered();
}

TEST_F(Mappings, ARebootedSenderDrainsItsUnleasedPathAfterThePeersAdoption) {
  const auto set_receiver_unmanaged = [&](bool is_unmanaged) {
    fleet.apply_tables(make_host_update(1, is_unmanaged));
  };
  TestVm& other_receiver = fleet.add_vm(1);
  set_receiver_unmanaged(true);
  send_stream(1s, 10ms);
  const size_t port = find_tenant_frames(kVxlan).back().source_port % wire::kLaneCount;
  forward_link.extra_lane_delays[kVxlan][port] = 1500ms;
  send_frame();
  fleet.advance(10ms);

  // The new mapping's lanes prefer Geneve until the silent peer counts as an unmanaged host.
  forward_link.filter = &Datagram::is_tenant_frame;
  set_receiver_unmanaged(false);
  fleet.reboot_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  set_receiver_unmanaged(true);
  fleet.send_frame(sender, sender.make_frame(other_receiver.mac, 100, 0, {.source = 0x0A000063}));
  fleet.advance(300ms);

  forward_link.filter = nullptr;
  set_receiver_unmanaged(false);
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.advance(10ms);
  send_stream(2s, 10ms);
  expect_all_delivered();
}

TEST_F(Mappings, AProcessThatSentNoFrameHandsOverTheStartOfItsMapping) {
  send_stream(100ms, 10ms);
  fleet.reboot_host(0);
  fleet.advance(1s);
  fleet.hand_over(0);
  send_frame();

  fleet.advance(20ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
}

TEST_F(Mappings, AHandoverDoesNotRestartTheWaitForTheMappingFence) {
  send_stream(100ms, 10ms);
  fleet.reboot_host(0);
  fleet.advance(1s);
  send_frame();
  fleet.hand_over(0);
  fleet.advance(20ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
}

TEST_F(Mappings, AFenceThatIsRefusedAfterTheReceiversHandoverIsRepeatedWithoutATimeout) {
  send_stream(100ms, 10ms);
  fleet.reboot_host(0);
  send_frame();
  fleet.advance(50ms);
  fleet.hand_over(1);
  fleet.sent_datagrams.clear();
  fleet.advance(protocol::kPathTimeout - 50ms + 2ms);
  EXPECT_THAT(find_messages(protocol::kMappingFenceRequest), SizeIs(2));
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
}

}  // namespace
}  // namespace overlay::testing
