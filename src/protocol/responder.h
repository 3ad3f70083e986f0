#pragma once

#include <array>
#include <vector>

#include "protocol/receipt_log.h"
#include "protocol/stage.h"
#include "protocol/state_fields.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// The receiver's view of one worker of a peer.
struct InboundLanes {
  wire::FormatSet fenced_formats = 0;
  ReceiptLog receipts;
  /// When a request last arrived in each format.
  std::array<Time, wire::kFormatCount> last_heard;
  std::array<Time, wire::kFormatCount> fenced_until = {};
};

/// The receiver's view of one peer.
struct InboundPeer {
  /// By the peer's worker index, up to the highest that has sent a request or a large frame.
  std::vector<InboundLanes> workers;
  /// The peer can send only VXLAN and was granted VXLAN at the contracted stage.
  bool has_vxlan_exception = false;
  /// False if no format has ever been fenced, which saves small frames a look at `workers`.
  bool has_fenced = false;

  InboundLanes& get_worker(uint8_t worker, Time now) {
    while (workers.size() <= worker) [[unlikely]] {
        workers.emplace_back().last_heard.fill(now);
      }
    return workers[worker];
  }
  void invalidate_receipts(Time now) {
    for (InboundLanes& lanes : workers) {
      lanes.receipts.invalidate(now);
    }
  }
  void save(state::Peer& saved) const;
  void restore(const state::Peer& saved);
};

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
           (format == wire::kVxlan && is_exception_open_ && peer.has_vxlan_exception);
  }
  /// Formats open to any peer, or that a VXLAN-only build could reopen.
  wire::FormatSet get_open_formats() const;
  /// When the next format may close.
  Time get_close_time() const;
  /// Call once every packet that arrived before `time` has been processed.
  void close_formats(Time time);

  /// Call as each request arrives.
  static void on_request(InboundPeer& peer, const wire::ControlMessage& request, wire::Format via,
                         Time now);
  /// A reply that grants nothing. It is the whole answer to a marker or a receipt request.
  wire::ControlMessage make_reply(InboundPeer& peer, const wire::ControlMessage& request,
                                  Time now) const;
  /// Call these once every packet that arrived before `arrived_at` has been processed, in every
  /// format. That lets the sender take the reply as proof that its silent paths are empty.
  wire::ControlMessage answer_lease(InboundPeer& peer, const wire::ControlMessage& request,
                                    Time arrived_at, Time now);
  wire::ControlMessage answer_fence(InboundPeer& peer, const wire::ControlMessage& request,
                                    Time now) const;
  /// A reply that the requester may take as a lease for `format` is about to be sent.
  void on_implied_grant(wire::Format format, Time now) { last_granted_[format] = now; }
  /// True if this process issued `cookie` recently, and not before `earliest`.
  bool is_fresh(const wire::Cookie& cookie, Time now, Time earliest = kDistantPast) const;

  void save(state::Responder& saved) const;
  void restore(const state::Responder& saved, uint64_t incarnation);

 private:
  bool is_exception_offered(const wire::ControlMessage& request) const;

  wire::FormatSet open_formats_;
  wire::FormatSet offered_formats_;
  wire::FormatSet build_formats_;
  bool allows_exception_ = false;
  bool is_exception_open_ = false;
  uint64_t incarnation_;
  Time started_at_;
  std::array<Time, wire::kFormatCount> last_granted_;
  Time last_exception_ = kDistantPast;
};

}  // namespace overlay::protocol
