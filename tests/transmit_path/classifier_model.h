#pragma once

#include "datapath/adopted/transmit_admission.h"
#include "tests/datapath/test_fleet.h"

namespace overlay::testing {

/// One CPU that runs bridge/fast_path/transmit.h for a guest's frames, in a TestFleet's time. It
/// can be interrupted wherever the classifier has touched the shared tables.
class ClassifierModel {
 public:
  enum class Phase : uint8_t { kIdle, kSelected, kAdmitted, kPunting, kQueued };

  /// The frames that it punts join the `queued_frames` of `guest`.
  ClassifierModel(TestFleet& fleet, datapath::TransmitTables& tables, TestVm& guest)
      : fleet_(fleet), tables_(tables), guest_(guest) {}

  Phase get_phase() const { return phase_; }
  /// The phase must be kIdle.
  void start_frame(Buffer frame);
  /// Advances to the next phase.
  void run_step();
  void finish_frame();
  void send_frame(Buffer frame) {
    start_frame(std::move(frame));
    finish_frame();
  }

  size_t sent_count = 0;
  size_t punted_count = 0;
  size_t dropped_count = 0;
  /// The frames for which the classifier would have waited.
  size_t delayed_count = 0;

 private:
  void start_punt();
  void emit_packet();
  int64_t get_time_ns() { return fleet_.now().time_since_epoch().count(); }

  TestFleet& fleet_;
  datapath::TransmitTables& tables_;
  TestVm& guest_;
  Phase phase_ = Phase::kIdle;
  Buffer frame_;
  int64_t start_time_ns_ = 0;
  datapath::RouteKey key_ = {};
  datapath::TransmitRoute* route_ = nullptr;
  datapath::LaneChoice choice_ = {};
  datapath::OutboundPacket packet_ = {};
};

}  // namespace overlay::testing
