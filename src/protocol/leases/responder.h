#pragma once

#include <array>
#include <vector>

#include "protocol/leases/inbound_peer.h"
#include "protocol/safeguard.h"
#include "protocol/stage.h"
#include "protocol/state_fields.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// The receiver's half of the protocol: it grants leases and fences, and decides which formats are
/// open. A format stays open until no frame sent under any grant can still arrive.
class Responder {
 public:
  /// Opens every format of the build, because an earlier process may have granted any of them.
  Responder(wire::FormatSet build_formats, uint64_t incarnation, Time now);

  /// Returns true if the offered formats changed.
  bool set_assignment(const schema::Assignment& assignment);

  bool accepts(const InboundPeer& peer, wire::Format format) const {
    return wire::has_format(open_formats_, format) ||
           (format == wire::kOldFormat && peer.is_exempt()) ||
           (is_exception_open_ && peer.has_exception());
  }
  /// True if a managed peer's frame that has outlived its lease in a closed `format` is still
  /// delivered. Its sender has waited for it, unless the path is fenced.
  bool accepts_late_frames(wire::Format format) const {
    return (format != wire::kOldFormat || wire::has_format(exception_formats_, format)) &&
           is_enabled(Safeguard::kLateFrames);
  }
  /// Formats open to any peer, or that a VXLAN-only build could reopen.
  wire::FormatSet get_open_formats() const;
  /// Formats that are still open, but no longer offered.
  wire::FormatSet get_closing_formats() const { return open_formats_ & ~offered_formats_; }
  wire::FormatSet get_offered_formats() const { return offered_formats_; }
  /// Every lease for the closing `format` has been released or has expired.
  void on_format_released(wire::Format format) { last_granted_[format] = kDistantPast; }
  /// When the next format may close.
  Time get_close_time() const;
  /// Call once every packet that arrived before `time` has been processed.
  void close_formats(Time time);

  /// Call as each request arrives.
  static void on_request(InboundPeer& peer, const wire::ControlMessage& request, wire::Format via,
                         Time now);
  /// A reply that grants nothing. It is the whole answer to a receipt request.
  wire::ControlMessage make_reply(InboundPeer& peer, const wire::ControlMessage& request, Time now,
                                  paths::Status status = {}) const;
  /// Lifts the path's fence if the marker may.
  wire::ControlMessage answer_marker(InboundPeer& peer, const wire::ControlMessage& request,
                                     Time now) const;
  /// A request had to wait for a long backlog, so packets may be dropped unread.
  void on_overload(Time now) { overloaded_at_ = now; }
  /// Call these once every packet that arrived before `request` has been processed, in every
  /// format. A fence then discards nothing that had arrived, and an idle time is true.
  /// `revision` is that of this host's tables, and `is_unmanaged` what they say of it.
  wire::ControlMessage answer_lease(InboundPeer& peer, const wire::ControlMessage& request,
                                    Time now, uint64_t revision = 0, bool is_unmanaged = false);
  wire::ControlMessage answer_path_fence(InboundPeer& peer, const wire::ControlMessage& request,
                                         Time now) const;
  /// A reply that the requester may take as a lease for `format` is about to be sent.
  void on_implied_grant(wire::Format format, Time now) { last_granted_[format] = now; }
  wire::Cookie make_cookie(Time now) const {
    return {.incarnation = incarnation_, .time_ns = write_time(now)};
  }
  /// True if this process issued `cookie` recently.
  bool is_fresh(const wire::Cookie& cookie, Time now) const;
  /// The time of a cookie that this process issued, or else kDistantPast.
  Time get_issue_time(const wire::Cookie& cookie, Time now) const;

  void save(state::Responder& saved) const;
  void restore(const state::Responder& saved, uint64_t incarnation);

 private:
  bool is_exception_offered(const wire::ControlMessage& request) const;

  wire::FormatSet open_formats_;
  wire::FormatSet offered_formats_;
  wire::FormatSet build_formats_;
  /// Granted, although closed, to a peer that can send nothing else.
  wire::FormatSet exception_formats_ = 0;
  bool is_exception_open_ = false;
  uint64_t incarnation_;
  /// The receipts begin at this time, which a handover keeps.
  Time first_started_at_;
  Time overloaded_at_ = kDistantPast;
  std::array<Time, wire::kFormatCount> last_granted_;
  Time last_exception_ = kDistantPast;
};

}  // namespace overlay::protocol
