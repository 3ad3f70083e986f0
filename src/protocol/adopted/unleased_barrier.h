#pragma once

#include "protocol/runtime_record.h"
#include "protocol/state_fields.h"
#include "protocol/transport/path_messages.h"

namespace overlay::protocol {

/// Decides when frames may go without a lease to a peer that the tables call unmanaged.
///
/// Unleased frames ignore fences, and the peer's overlayd may still be forwarding. The peer is
/// therefore treated as managed until it reports no fence, or stays silent. Fence requests are in
/// the runtime record, so those of other workers and of earlier processes count too.
///
/// The tables may also have missed the peer's adoption, and then a move of one of its VMs. So an
/// open gate still asks for leases. It only takes an ICMP error or a short silence as an answer
/// too.
class UnleasedBarrier {
 public:
  UnleasedBarrier(RuntimeRecord& record, wire::Ipv4Address peer, Time now);

  /// True while a fence that the previous boot requested may exist, so that a new gate has to ask.
  static bool is_boot_recent(Time now);

  bool is_open() const { return is_open_; }
  /// The tables call the peer managed.
  void close_gate();
  /// The closed gate opens only after a reply to one of its requests, or their timeout.
  void require_reply() { may_have_fences_ = true; }
  /// The previous process has handed over a session that sends without a lease.
  void forget_fences() { may_have_fences_ = false; }
  /// Call before the request is sent.
  void on_fence_request(Time now);
  /// Of any worker or process. kDistantPast once no fence can exist.
  Time find_last_fence_request() const { return decode_time(record_.find_entry(key_)); }
  void on_lease_reply(const paths::Status& status, Time request_time, Time now);
  /// True if, by the reply to a request sent at `request_time`, the peer has no fence and no fence
  /// request can still reach it.
  bool proves_no_fence(const paths::Status& status, Time request_time) const;

  /// Call while the tables call the peer unmanaged. Returns true if a lease request is due.
  bool update_gate(Time now);
  /// When update_gate() has work.
  Time get_deadline() const { return is_open_ ? probe_timeout_at_ : next_request_at_; }

  /// From this time on, a frame must prompt poll_probe().
  Time get_probe_time() const;
  /// Call while the gate is open. Returns true if a lease request is due.
  bool poll_probe(bool has_held_frames, Time now);
  /// The peer's kernel or overlayd has answered the request of `request_time`.
  void on_probe_reply(Time request_time, Time now);
  /// The same for a timeout, or an answer that the previous process has got.
  void on_probe_answer(Time request_time);
  /// True if the unleased frames up to `sent_at` are taken to have arrived: a later probe has been
  /// answered, or has timed out.
  bool are_frames_drained(Time sent_at, Time now) const;
  /// Call while are_frames_drained() is false. Returns true if a lease request is due.
  bool poll_drain_probe(Time sent_at, Time now);
  /// True if a lease request is due to keep get_round_trip() current.
  bool poll_round_trip_probe(Time now);
  /// That of the last answered request, or 0.
  Duration get_round_trip() const { return round_trip_; }
  Time get_answered_at() const { return answered_at_; }
  /// True if frames must wait for the answer to a probe.
  bool is_awaiting_probe(Time now) const {
    return is_open_ && now >= answered_at_ + kLeaseDuration;
  }

  /// For a gate that is closed although the tables call the peer unmanaged.
  void save(state::ClosedGate& saved) const;
  void restore(const state::ClosedGate& saved, Time now);

 private:
  RuntimeRecord& record_;
  RecordKey key_;
  /// The first lease request since the gate closed, and the next one.
  Time asked_at_ = kNever;
  Time next_request_at_ = kNever;
  /// The last reply that reported a fence, or that came too early to prove that there is none.
  Time objected_at_ = kDistantPast;
  /// Replies to earlier requests may be replayed, and must not close the gate again.
  Time opened_at_ = kDistantPast;
  /// When the last probe was sent, and the last request that was answered or timed out.
  Time probed_at_ = kDistantPast;
  Time answered_at_ = kDistantPast;
  Time probe_timeout_at_ = kNever;
  Time drain_probed_at_ = kDistantPast;
  /// The last request that the peer has answered, and how long that took.
  Time replied_until_ = kDistantPast;
  Duration round_trip_{};
  bool may_have_fences_;
  bool has_reply_ = false;
  bool is_open_ = false;
};

}  // namespace overlay::protocol
