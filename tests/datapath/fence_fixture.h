#pragma once

#include "protocol/transport/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {

class FenceFixture : public PairTest<STAGE_LEGACY> {
 protected:
  void set_receiver_unmanaged(bool is_unmanaged) {
    fleet.apply_tables(make_host_update(1, is_unmanaged));
  }

  void start_and_undo_hand_back() {
    set_receiver_unmanaged(true);
    send_stream(10ms, 1ms);
    set_receiver_unmanaged(false);
  }

  /// Adds `delay` to the path of the last frame.
  void delay_current_path(Duration delay) {
    const size_t port = find_tenant_frames(kVxlan).back().source_port % wire::kLaneCount;
    forward_link.extra_lane_delays[kVxlan][port] = delay;
  }

  /// The flow's path is fenced while it holds frames that take `delay`.
  void fence_slow_path(Duration delay) {
    send_stream(100ms, 1ms);
    delay_current_path(delay);
    send_stream(300ms, 1ms);
    ASSERT_EQ(fleet.get_counter(0, Counter::kFences), 1);
  }

  void restart_sender(bool keeps_record) {
    if (keeps_record) {
      fleet.restart_host(0);
    } else {
      fleet.reboot_host(0);
    }
    fleet.set_stage(0, STAGE_LEGACY);
  }

  /// Fences every path. The first frame lifts only its own path's fence.
  void fence_earlier_mapping() {
    send_stream(10ms, 1ms);
    fleet.advance(10ms);
    restart_sender(/*keeps_record=*/false);
    send_frame();
    fleet.advance(200ms);
    ASSERT_FALSE(find_messages(protocol::kMappingFenceReply).empty());
  }

  /// Its lane has not lifted the fence of fence_earlier_mapping().
  void send_frame_on_fenced_path() { send_frame(100, {.source = 0x0A000063}); }
};

}  // namespace overlay::testing
