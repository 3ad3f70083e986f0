#include "protocol/adopted/unleased_barrier.h"

#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestInterval = 50ms;
/// How long a peer with no known fence has to answer.
constexpr Duration kReplyTimeout = 200ms;
/// Below the rate at which Linux sends ICMP errors to one address.
constexpr Duration kProbeInterval = 2s;
/// An unmanaged host behind a firewall answers no probe, and P7 allows a frame 10 ms.
constexpr Duration kProbeTimeout = 5ms;
/// Bounds what one slow answer adds to the timeouts of the next probe.
constexpr Duration kMaxRoundTrip = 400ms;
/// The monotonic clock starts at the boot. What the previous boot requested is not recorded.
constexpr Time kBootTime = {};

}  // namespace

UnleasedBarrier::UnleasedBarrier(RuntimeRecord& record, wire::Ipv4Address peer, Time now)
    : record_(record),
      key_{RecordKind::kFenceRequest, peer},
      may_have_fences_(is_boot_recent(now)) {}

bool UnleasedBarrier::is_boot_recent(Time now) { return now < kBootTime + 2 * kFenceDuration; }

void UnleasedBarrier::close_gate() {
  is_open_ = false;
  may_have_fences_ |= !has_reply_;
  asked_at_ = next_request_at_ = kNever;
}

void UnleasedBarrier::on_fence_request(Time now) {
  may_have_fences_ = true;
  objected_at_ = now;
  record_.put_entry(key_, encode_number(now.time_since_epoch().count()));
}

bool UnleasedBarrier::proves_no_fence(const paths::Status& status, Time request_time) const {
  return status.fenced_paths() == 0 &&
         request_time >= std::max(find_last_fence_request(), kBootTime) + kFenceDuration;
}

void UnleasedBarrier::on_lease_reply(const paths::Status& status, Time request_time, Time now) {
  on_probe_reply(request_time, now);
  if (request_time < opened_at_) {
    return;
  }
  const bool is_first = !std::exchange(has_reply_, true);
  if ((is_first || request_time >= asked_at_) && proves_no_fence(status, request_time)) {
    may_have_fences_ = false;
    record_.erase_entry(key_);
  } else if (request_time >= asked_at_ || status.fenced_paths() != 0) {
    may_have_fences_ = true;
    objected_at_ = now;
  }
}

Time UnleasedBarrier::get_probe_time() const {
  return is_open_ ? std::max(probed_at_, answered_at_) + kProbeInterval : kNever;
}

bool UnleasedBarrier::poll_probe(bool has_held_frames, Time now) {
  if (now >= probe_timeout_at_) {
    on_probe_answer(probed_at_);
  }
  if (!has_held_frames || now < get_probe_time()) {
    return false;
  }
  probed_at_ = now;
  probe_timeout_at_ = now + kProbeTimeout + 2 * round_trip_;
  return true;
}

void UnleasedBarrier::on_probe_reply(Time request_time, Time now) {
  if (request_time > replied_until_) {
    replied_until_ = request_time;
    round_trip_ = std::min(now - request_time, kMaxRoundTrip);
  }
  on_probe_answer(request_time);
}

bool UnleasedBarrier::are_frames_drained(Time sent_at, Time now) const {
  // The probe takes another path than the frames, so they get kProbeTimeout more than it needed.
  return now >= sent_at + (replied_until_ > sent_at ? kProbeTimeout + round_trip_
                                                    : kReplyTimeout + 2 * round_trip_);
}

bool UnleasedBarrier::poll_drain_probe(Time sent_at, Time now) {
  // It is not repeated, because Linux limits the rate of its ICMP errors.
  if (std::max(drain_probed_at_, replied_until_) > sent_at) {
    return false;
  }
  drain_probed_at_ = now;
  return true;
}

bool UnleasedBarrier::poll_round_trip_probe(Time now) {
  return poll_drain_probe(now - kProbeInterval, now);
}

void UnleasedBarrier::on_probe_answer(Time request_time) {
  advance_time(answered_at_, request_time);
  probe_timeout_at_ = answered_at_ >= probed_at_ ? kNever : probe_timeout_at_;
}

bool UnleasedBarrier::update_gate(Time now) {
  const Time requested_at = find_last_fence_request();
  asked_at_ = std::min(asked_at_, now);
  // A request travels for up to kFenceDuration. This outlasts InboundPaths::get_expiry().
  const Time timeout_at = std::max(asked_at_ + kReplyTimeout,
                                   std::max(requested_at, objected_at_) + 2 * kFenceDuration);
  const bool was_open = is_open_;
  is_open_ = (!may_have_fences_ && requested_at == kDistantPast) || now >= timeout_at;
  if (is_open_) {
    opened_at_ = was_open ? opened_at_ : now;
    on_probe_answer(next_request_at_ == kNever ? kDistantPast
                                               : next_request_at_ - kRequestInterval);
    may_have_fences_ = false;
    asked_at_ = next_request_at_ = kNever;
    record_.erase_entry(key_);
    return false;
  }
  if (next_request_at_ != kNever && now < next_request_at_) {
    return false;
  }
  next_request_at_ = now + kRequestInterval;
  return true;
}

void UnleasedBarrier::save(state::ClosedGate& saved) const {
  saved.set_asked_at(write_time(asked_at_));
  saved.set_objected_at(write_time(objected_at_));
}

void UnleasedBarrier::restore(const state::ClosedGate& saved, Time now) {
  is_open_ = false;
  may_have_fences_ = true;
  asked_at_ = std::min(read_time(saved.asked_at()), now);
  objected_at_ = std::min(read_time(saved.objected_at()), now);
  next_request_at_ = now;
}

}  // namespace overlay::protocol
