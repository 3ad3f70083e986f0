// P2 and P6 after a reboot without a controller: the disk may have been restored from a backup, so
// the host is not live until its witnesses confirm that its tables have missed no change.
//
// The check runs on the control thread and grants no lease. It answers the checks of other hosts
// from the saved tables, so a fleet that lost power as a whole starts without a controller.
#pragma once

#include <set>

#include "daemon/data_plane.h"
#include "daemon/event_loop.h"

namespace overlay::daemon {

class WitnessCheck {
 public:
  /// Opens the uplinks. `on_confirmed` must not destroy the check.
  WitnessCheck(const DataPlane::Dependencies& dependencies, const TableSet& tables, EventLoop& loop,
               Task on_confirmed);
  WitnessCheck(const WitnessCheck&) = delete;
  WitnessCheck& operator=(const WitnessCheck&) = delete;
  ~WitnessCheck();

  /// Why the host is not live yet.
  const std::string& get_error() const { return error_; }
  /// Returns the uplinks, stopped. Destroy the check afterwards.
  std::vector<std::unique_ptr<io::Uplink>> release_uplinks();

 private:
  void send_requests();
  void send_message(io::Uplink& uplink, wire::Ipv4Address destination,
                    wire::ControlMessage message) const;
  void poll_uplinks();
  void handle_packet(io::Uplink& uplink, const datapath::InboundPacket& packet);
  void handle_answer(wire::Ipv4Address source, std::optional<uint64_t> required_revision);

  const DataPlane::Dependencies dependencies_;
  const schema::WitnessList witness_list_;
  const uint64_t revision_;
  const uint64_t incarnation_ = generate_incarnation();
  std::vector<std::unique_ptr<io::Uplink>> uplinks_;
  /// The witnesses that have not confirmed the tables.
  std::set<wire::Ipv4Address> pending_witnesses_;
  bool is_outdated_ = false;
  std::string error_;
  uint8_t next_lane_ = 0;
  EventLoop::Timer request_timer_;
  EventLoop::Timer poll_timer_;
  EventLoop::Timer confirmation_timer_;
};

}  // namespace overlay::daemon
