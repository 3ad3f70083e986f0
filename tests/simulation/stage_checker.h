// P4: a confirmed stage is saved and in effect, a restarted host accepts every format, and no
// barrier is crossed without confirmations.
#pragma once

#include "schema/tables.pb.h"
#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class StageChecker {
 public:
  explicit StageChecker(World& world) : world_(world) {}

  void on_status_reported(int host) const;
  void on_confirmation_received(int host, schema::Stage stage) { confirmed_stages_[host] = stage; }
  /// `build_formats` is the host's build as the controller knows it.
  void on_assignment_issued(int host, schema::Stage stage, wire::FormatSet build_formats);
  void on_control_message_sent(const Packet& packet, wire::Bytes frame) const;
  void on_frame_sent(const Packet& packet) const;

 private:
  World& world_;
  std::array<schema::Stage, kMaxHostCount> issued_stages_ = {};
  std::array<schema::Stage, kMaxHostCount> confirmed_stages_ = {};
};

}  // namespace overlay::simulation
