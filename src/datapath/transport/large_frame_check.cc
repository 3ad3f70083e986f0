#include "datapath/transport/large_frame_check.h"

#include "datapath/hold_pool.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::PathId;
using protocol::Time;
using protocol::visit_paths;

/// After this much longer without a lease reply, the path is measured instead.
constexpr Duration kConfirmationTimeout = 100ms;

}  // namespace

Time LargeFrameCheck::get_oldest_time(PathId path) const {
  const SentPacket* packet = tracker_.find_ring(path)->head;
  while (packet->outer_size == 0) {
    packet = packet->next;
  }
  return packet->sent_at;
}

wire::FormatSet LargeFrameCheck::get_measurable_formats() const {
  wire::FormatSet formats = 0;
  visit_paths(get_unconfirmed_paths(), [&](PathId path) {
    formats |= size_losses_.is_measurable(path) ? wire::to_set(protocol::get_format(path)) : 0;
  });
  return formats;
}

void LargeFrameCheck::on_lease_reply(Time request_time, Time now) {
  // A frame this much older than the request is not merely on a slower path.
  const Time overdue_before = request_time - session_.get_round_trip().get_timeout(0, now);
  visit_paths(get_unacknowledged_paths(), [&](PathId path) {
    if (get_oldest_time(path) < overdue_before) {
      on_too_big_hint(path, now);
    }
  });
}

bool LargeFrameCheck::on_too_big_hint(PathId path, Time now) {
  if (!protocol::has_path(get_unacknowledged_paths(), path)) {
    return false;
  }
  protocol::PathMtu& mtu = lanes_.edit_path(path).get_mtu();
  if (now < mtu.get_measured_at() + SizeLosses::kMinMeasurementInterval) {
    return false;
  }
  mtu.start_check();
  return true;
}

Time LargeFrameCheck::request_confirmations(Time now) {
  Time deadline = protocol::kNever;
  visit_paths(get_unacknowledged_paths(), [&](PathId path) {
    tracker_.abandon_packets(
        path, std::max(lanes_.get_path(path).get_drained_until(session_), now - kMaxHoldTime));
    if (tracker_.find_ring(path)->large_packet_count != 0) {
      deadline = std::min(deadline, request_confirmation(path, now));
    }
  });
  return deadline;
}

Time LargeFrameCheck::request_confirmation(PathId id, Time now) {
  protocol::PathMtu& mtu = lanes_.edit_path(id).get_mtu();
  if (session_.is_unleased()) {
    // The peer's agent is about to give its port to the kernel.
    mtu.start_check();
  }
  const Time oldest = get_oldest_time(id);
  const Time due_at = oldest + kConfirmationDelay;
  if (now < due_at) {
    return due_at;
  }
  if (now < due_at + kConfirmationTimeout) {
    if (!mtu.needs_round()) {
      session_.request_heartbeat(session_.get_target(), now);
    }
    return due_at + kConfirmationTimeout;
  }
  mtu.start_check();
  return oldest + kMaxHoldTime;
}

}  // namespace overlay::datapath
