#pragma once

#include "tests/datapath/test_fleet.h"
#include "tests/fuzz/check.h"

namespace overlay::testing {

/// Three hosts in the middle of everything: a lane is switching, frames are held for a peer and for
/// a guest, large frames are unconfirmed, and a VM is moving.
struct EngineFixture {
  EngineFixture() {
    stalled.is_stalled = true;
    schema::TableUpdate update;
    schema::Vm& entry = *update.add_vms();
    entry.set_vni(kVni);
    entry.set_mac(moving.mac);
    entry.set_host_address(get_address(2));
    entry.set_previous_host_address(get_address(1));
    fleet.apply_tables(update);
    for (int round = 0; round < 2; ++round) {
      fleet.advance(2ms);
      fleet.set_stage(0, round == 0 ? schema::STAGE_EXPANDED : schema::STAGE_SWITCHED);
      for (const TestVm* destination : {&remote, &moving, &stalled}) {
        fleet.send_frame(local, local.make_frame(destination->mac, 1300));
      }
      fleet.send_frame(remote, remote.make_frame(local.mac));
    }
  }

  TestFleet fleet{3, schema::STAGE_EXPANDED};
  TestVm& local = fleet.add_vm(0, {1, 2});
  TestVm& stalled = fleet.add_vm(0);
  TestVm& remote = fleet.add_vm(1);
  TestVm& moving = fleet.add_vm(1);
};

}  // namespace overlay::testing
