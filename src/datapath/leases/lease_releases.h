#pragma once

#include "datapath/message_handler.h"
#include "datapath/tables.h"
#include "protocol/leases/held_leases.h"
#include "protocol/leases/lease_holders.h"

namespace overlay::datapath {

class ControlHandler;

/// Both ends of protocol/leases/lease_release.h: it closes a format as soon as the holders have
/// released it, and releases the leases that this worker holds.
class LeaseReleases final : private MessageHandler {
 public:
  LeaseReleases(Context& context, Tables& tables, protocol::Responder& responder,
                ControlHandler& control);

  /// Call before `reply` is sent. Records its grant, or withdraws it if the host is only starting.
  void complete_lease_reply(wire::Ipv4Address requester, const wire::ControlMessage& request,
                            wire::ControlMessage& reply);
  /// Call before a frame is sent under a new lease.
  void record_held_lease(wire::Ipv4Address peer, wire::Format format) {
    held_leases_.on_lease_obtained(peer, format, context_.now);
  }
  /// A reply is about to be sent that any peer may take for a lease, and will not release.
  void on_implied_grant(wire::Format format);
  /// For a starting host: closes `formats`, and drains what earlier processes sent in them. Call it
  /// again after a change of the tables.
  void start_leaving(wire::FormatSet formats);
  /// True if a holder may need the answer to `request` before it can release.
  bool is_needed_for_leaving(const wire::ControlMessage& request) const;
  bool has_left_formats() const { return leaving_formats_ == left_formats_; }

  void advance_closing();
  protocol::Time get_deadline() const;

 private:
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;
  void answer_request(Peer& peer, wire::ControlMessage request, protocol::ReleaseMessage release);
  wire::FormatSet get_closing_formats() const;
  void update_closing_formats();
  bool drain_all_peers(wire::Format format);

  Context& context_;
  Tables& tables_;
  protocol::Responder& responder_;
  protocol::LeaseHolders holders_;
  protocol::HeldLeases held_leases_;
  const protocol::Time started_at_;
  wire::FormatSet closing_formats_ = 0;
  wire::FormatSet leaving_formats_ = 0;
  wire::FormatSet left_formats_ = 0;
  protocol::Time drain_check_at_ = protocol::kNever;
};

}  // namespace overlay::datapath
