// A sender's new epoch must not overtake the frames of its earlier one.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using Epochs = PairTest<STAGE_LEGACY>;

TEST_F(Epochs, ANewEpochWaitsUntilEveryWorkerHasReadTheFramesOfUnrecordedLeases) {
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
  fleet.get_host(0).runtime_record = std::make_shared<protocol::RuntimeRecord>();
  fleet.restart_host(0);

  send_frame();
  fleet.advance(100ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
  config.shared_state->read_times[1 - config.worker_index] = fleet.now();
  fleet.advance(100ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), SizeIs(1));
}

}  // namespace
}  // namespace overlay::testing
