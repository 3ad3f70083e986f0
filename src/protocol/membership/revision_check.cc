#include "protocol/membership/revision_check.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

/// After the first confirmation, the other witnesses get its round trip again and this margin.
constexpr Duration kRevisionConflictMargin = 5ms;
constexpr Duration kSilenceTimeout = 300ms;
constexpr Duration kControllerRetryInterval = 100ms;
constexpr Duration kPollInterval = 200ms;

}  // namespace

void RevisionCheck::set_tables(const schema::WitnessList& list, wire::Ipv4Address own_address,
                               uint64_t revision) {
  revision_ = reported_revision_ = revision;
  controller_asked_at_ = kDistantPast;
  witnesses_ = list_other_witnesses(list, own_address);
  if (std::exchange(has_objection_, false)) {
    started_at_ = kNever;
  }
}

void RevisionCheck::request_confirmation(Time now, Time expires_at) {
  requested_at_ = now;
  expires_at_ = expires_at;
}

Time RevisionCheck::get_round_end() const {
  if (first_confirmation_at_ == kNever && !has_controller_) {
    return kNever;
  }
  if (pending_witnesses_.empty()) {
    return started_at_;
  }
  return first_confirmation_at_ == kNever
             ? started_at_ + kSilenceTimeout
             : first_confirmation_at_ + (first_confirmation_at_ - started_at_) +
                   kRevisionConflictMargin;
}

Time RevisionCheck::get_deadline() const {
  if (!is_active()) {
    return kNever;
  }
  return started_at_ == kNever ? requested_at_ : std::min(get_round_end(), timer_.get_deadline());
}

std::optional<unsigned> RevisionCheck::advance_time(Time now) {
  if (!is_active()) {
    return std::nullopt;
  }
  if (now >= expires_at_) {
    requested_at_ = kDistantPast;
    started_at_ = kNever;
    return std::nullopt;
  }
  if (started_at_ == kNever) {
    started_at_ = now;
    first_confirmation_at_ = kNever;
    pending_witnesses_ = witnesses_;
    timer_ = MoveTimer();
  }
  if (now >= get_round_end()) {
    confirmed_at_ = std::exchange(started_at_, kNever);
    return std::nullopt;
  }
  return timer_.poll(now) ? std::optional(timer_.get_attempt()) : std::nullopt;
}

void RevisionCheck::on_answer(wire::Ipv4Address witness, uint64_t required_revision, Time now) {
  if (started_at_ == kNever || !pending_witnesses_.contains(witness) ||
      required_revision == kUnknownRevision) {
    return;
  }
  pending_witnesses_.erase(witness);
  has_objection_ |= required_revision > revision_;
  first_confirmation_at_ = std::min(first_confirmation_at_, now);
}

void RevisionCheck::ask_controller(Time now) {
  if (on_controller_query && (controller_asked_at_ <= controller_confirmed_at_ ||
                              now - kControllerRetryInterval >= controller_asked_at_)) {
    controller_asked_at_ = now;
    on_controller_query(now);
  }
}

std::optional<unsigned> RevisionCheck::start_poll(Time now) {
  if (now < get_poll_deadline()) {
    return std::nullopt;
  }
  poll_at_ = now + kPollInterval;
  return unanswered_poll_count_++;
}

void RevisionCheck::on_taken_addresses(wire::Ipv4Address witness,
                                       std::span<const schema::TakenAddress> addresses) {
  if (!witnesses_.contains(witness)) {
    return;
  }
  unanswered_poll_count_ = 0;
  const uint64_t known_revision = reported_revision_;
  for (const schema::TakenAddress& address : addresses) {
    if (address.revision() > known_revision) {
      has_objection_ = true;
      reported_revision_ = std::max(reported_revision_, address.revision());
      on_address_taken(address);
    }
  }
}

}  // namespace overlay::protocol
