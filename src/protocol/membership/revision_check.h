#pragma once

#include <functional>

#include "protocol/membership/witness.h"
#include "protocol/migration/move_timer.h"

namespace overlay::protocol {

/// Asks the witnesses of a live host or a controller, on demand, whether it has missed a change to
/// its tables.
class RevisionCheck {
 public:
  /// Call after every table update.
  void set_tables(const schema::WitnessList& list, wire::Ipv4Address own_address,
                  uint64_t revision);
  /// If no witness answers, the tables count as current only while this is true.
  void set_has_controller(bool has_controller) { has_controller_ = has_controller; }
  /// Keeps asking until get_confirmed_at() reaches `now`, but not after `expires_at`.
  void request_confirmation(Time now, Time expires_at);

  /// Returns the attempt's number if get_pending_witnesses() must be asked now.
  std::optional<unsigned> advance_time(Time now);
  void on_answer(wire::Ipv4Address witness, uint64_t required_revision, Time now);

  /// RevisionVerifier can lag as well, and a controller cannot. Call it until
  /// get_controller_confirmed_at() has reached the time of interest.
  void ask_controller(Time now);
  /// Must lead to on_controller_answer() with the same time, if a controller is in reach.
  std::function<void(Time)> on_controller_query;
  /// The tables have every change that had committed at `query_time`.
  void on_controller_answer(Time query_time) {
    controller_confirmed_at_ = std::max(controller_confirmed_at_, query_time);
  }
  Time get_controller_confirmed_at() const { return controller_confirmed_at_; }

  /// Asks all witnesses at intervals until `end_time`, in order to hear of taken addresses.
  void extend_polling(Time end_time) { polling_end_ = end_time; }
  /// Returns the attempt's number if get_witnesses() must be asked now.
  std::optional<unsigned> start_poll(Time now);
  /// Calls `on_address_taken` for each of a reply's `addresses` that is news to this host.
  void on_taken_addresses(wire::Ipv4Address witness,
                          std::span<const schema::TakenAddress> addresses);
  std::function<void(const schema::TakenAddress&)> on_address_taken;

  uint64_t get_revision() const { return revision_; }
  Time get_deadline() const;
  Time get_poll_deadline() const { return poll_at_ < polling_end_ ? poll_at_ : kNever; }
  const std::set<wire::Ipv4Address>& get_witnesses() const { return witnesses_; }
  const std::set<wire::Ipv4Address>& get_pending_witnesses() const { return pending_witnesses_; }
  /// The tables have every change that the witnesses knew of at this time.
  Time get_confirmed_at() const { return confirmed_at_; }

 private:
  bool is_active() const { return requested_at_ > confirmed_at_ && !has_objection_; }
  /// When the current round succeeds, unless a witness objects before.
  Time get_round_end() const;

  uint64_t revision_ = 0;
  std::set<wire::Ipv4Address> witnesses_;
  bool has_controller_ = true;
  bool has_objection_ = false;
  Time requested_at_ = kDistantPast;
  Time expires_at_ = kDistantPast;
  Time confirmed_at_ = kDistantPast;
  Time controller_asked_at_ = kDistantPast;
  Time controller_confirmed_at_ = kDistantPast;
  /// The tables or the witnesses have shown every address that was taken up to this revision.
  uint64_t reported_revision_ = 0;
  Time polling_end_ = kDistantPast;
  Time poll_at_ = kDistantPast;
  unsigned unanswered_poll_count_ = 0;

  // The current round, unless `started_at_` is kNever.
  Time started_at_ = kNever;
  Time first_confirmation_at_ = kNever;
  std::set<wire::Ipv4Address> pending_witnesses_;
  MoveTimer timer_;
};

}  // namespace overlay::protocol
