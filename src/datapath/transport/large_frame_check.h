#pragma once

#include "datapath/transport/delivery_tracker.h"

namespace overlay::datapath {

/// Makes sure that each large frame toward one peer is acknowledged or has its path measured, early
/// enough for a too-big signal.
class LargeFrameCheck {
 public:
  /// A frame is unacknowledged for at most this long. That leaves time to measure the path and
  /// still signal within 2 s.
  static constexpr protocol::Duration kConfirmationDelay = std::chrono::milliseconds(900);

  LargeFrameCheck(DeliveryTracker& tracker, SizeLosses& size_losses, protocol::PeerSession& session,
                  protocol::LaneTable& lanes)
      : tracker_(tracker), size_losses_(size_losses), session_(session), lanes_(lanes) {}

  /// The paths with frames that may still need a signal.
  protocol::PathSet get_unconfirmed_paths() const {
    return get_unacknowledged_paths() | size_losses_.get_paths();
  }
  /// The formats of those that can be measured.
  wire::FormatSet get_measurable_formats() const;

  /// Call after DeliveryTracker::on_lease_reply().
  void on_lease_reply(protocol::Time request_time, protocol::Time now);
  /// An ICMP error, which anyone can forge, says that `path` is too small. Returns true if that
  /// started a measurement.
  bool on_too_big_hint(protocol::PathId path, protocol::Time now);
  /// Asks for the replies and measurements that are due, and returns the next deadline.
  protocol::Time request_confirmations(protocol::Time now);

 private:
  protocol::PathSet get_unacknowledged_paths() const {
    return tracker_.select_paths([](const SentRing& ring) { return ring.large_packet_count != 0; });
  }
  /// No large frame of `path`, which has one, was sent earlier.
  protocol::Time get_oldest_time(protocol::PathId path) const;
  protocol::Time request_confirmation(protocol::PathId id, protocol::Time now);

  DeliveryTracker& tracker_;
  SizeLosses& size_losses_;
  protocol::PeerSession& session_;
  protocol::LaneTable& lanes_;
};

}  // namespace overlay::datapath
