// Peer's part in late too-big signals: each large frame is confirmed, or found lost and signalled.
#include "datapath/peer.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::kNever;
using protocol::Lane;
using protocol::Time;

/// Large frames are confirmed after this many, or after this long, whichever is first. The delay
/// leaves time to measure the path and still signal within 2 s.
constexpr uint32_t kConfirmationFrameCount = 512;
constexpr uint32_t kEarlyConfirmationFrameCount = 32;
constexpr Duration kConfirmationDelay = 900ms;
/// After this much longer without a lease reply, the path is measured instead.
constexpr Duration kConfirmationTimeout = 100ms;
/// Copies of a receipt request that was not answered.
constexpr unsigned kReceiptRetryCopyCount = 4;

/// When a running MTU search last advanced. On a slow path it outlasts kMaxHoldTime.
Time get_measurement_progress(const Lane& lane) {
  return lane.get_mtu(lane.get_format()).needs_round() ? lane.get_marked_until()
                                                       : protocol::kDistantPast;
}

}  // namespace

void Peer::log_large_frame(uint8_t lane, const Encapsulation& encapsulation,
                           const ValidatedFrame& frame, size_t outer_size) {
  if (session_.is_stock()) {
    return;
  }
  const wire::Format format = admissions_[lane].format;
  const PrebuiltHeader& smallest =
      (encapsulation.may_omit_tags ? encapsulation.untagged : encapsulation.tagged)[format];
  HeaderLog& log = lanes_[lane].header_log;
  if (log.empty() && timer_deadline_ > context_.now + kConfirmationDelay) {
    schedule_now();
  }
  if (!log.append(context_.header_records, frame, encapsulation.source.vni, outer_size,
                  wire::kOuterHeaderSize + smallest.size, format, context_.now)) {
    ++context_.counters[kHeaderLogOverflow];
  }
  if (++large_frames_since_request_ >= (context_.header_records.is_filling()
                                            ? kEarlyConfirmationFrameCount
                                            : kConfirmationFrameCount)) {
    large_frames_since_request_ = 0;
    session_.request_lease(format);
    schedule_now();
  }
}

void Peer::confirm_large_frames(const wire::ControlMessage& reply) {
  const Time request_time = protocol::get_request_time(reply);
  // A frame this much older than the request is not merely on a slower path.
  const Time overdue_before = request_time - session_.get_round_trip().get_timeout(0, context_.now);
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    LaneState& state = lanes_[lane];
    HeaderLog& log = state.header_log;
    log.align(reply.lane_digests[lane], reply.cookie.incarnation, request_time);
    log.confirm(context_.header_records, reply.lane_digests[lane], context_.now);
    if (!log.empty() && log.get_oldest_time() < overdue_before && log.get_audit() == nullptr) {
      state.lane.start_mtu_check(state.lane.get_format());
    }
  }
}

void Peer::settle_at_marker(const wire::ControlMessage& reply, bool is_measured) {
  LaneState& state = lanes_[reply.lane];
  const uint64_t digest = reply.lane_digests[reply.lane];
  state.header_log.confirm(context_.header_records, digest, context_.now);
  if (is_measured) {
    state.header_log.settle(context_.header_records,
                            {.marker_time = protocol::get_request_time(reply),
                             .digest = digest,
                             .receiver_incarnation = reply.cookie.incarnation,
                             .mtu = state.lane.get_mtu(reply.format).get_limit(),
                             .format = reply.format,
                             .has_receipts = reply.is_granted},
                            context_.now, get_loss_handler());
  }
}

HeaderLog::LossHandler Peer::get_loss_handler() {
  return [this](const HeaderRecord& record, const HeaderLog::Measurement& measurement) {
    const bool is_suspected = !measurement.is_exceeded_by(record);
    // A path that the lane has left could not be measured.
    const uint32_t mtu =
        record.format == measurement.format ? measurement.mtu : protocol::kBasePathMtu;
    ++context_.counters[is_suspected ? kTooBigSuspected : kTooBigLate];
    context_.too_big_signals.push_back({.vni = record.vni,
                                        .headers = {record.headers.begin(), record.headers.end()},
                                        .frame_size = record.frame_size,
                                        .max_frame_size = mtu - record.min_overhead,
                                        .is_suspected = is_suspected});
  };
}

bool Peer::has_large_frames_on_path(const LaneState& state) {
  return !state.header_log.empty() &&
         state.header_log.get_newest_format() == state.lane.get_format();
}

bool Peer::is_measurable(wire::Format format) const {
  return session_.can_mark(format) && !session_.is_unreachable(format);
}

bool Peer::needs_current_path(uint8_t lane) const {
  const wire::Format format = lanes_[lane].lane.get_format();
  // Until a dead path is proven empty, a frame without a receipt may still be delivered.
  return has_large_frames_on_path(lanes_[lane]) && !session_.is_stock() &&
         (is_measurable(format) ||
          session_.get_last_sent(format) > session_.get_drained_until(format));
}

wire::FormatSet Peer::get_unconfirmed_formats() const {
  wire::FormatSet formats = 0;
  for (const LaneState& state : lanes_) {
    if (has_large_frames_on_path(state) && is_measurable(state.lane.get_format())) {
      formats |= wire::to_set(state.lane.get_format());
    }
  }
  return formats;
}

void Peer::expire_large_frames(uint8_t lane) {
  LaneState& state = lanes_[lane];
  HeaderLog& log = state.header_log;
  const Time expiry = context_.now - kMaxHoldTime;
  if (session_.is_stock() && !log.empty() && log.get_newest_format() != wire::kVxlan) {
    log.discard_before(context_.header_records, kNever);
  } else if (log.get_audit() != nullptr) {
    if (log.get_audit()->advanced_at < expiry) {
      log.abandon_audit(context_.header_records, context_.now, get_loss_handler());
    }
  } else if (get_measurement_progress(state.lane) < expiry) {
    log.discard_before(context_.header_records, expiry);
  }
}

Time Peer::request_confirmation(uint8_t lane) {
  LaneState& state = lanes_[lane];
  if (state.header_log.empty()) {
    return kNever;
  }
  const wire::Format format = state.lane.get_format();
  if (session_.is_stock()) {
    // The peer's agent is about to give its port to the kernel.
    state.lane.start_mtu_check(format);
  } else if (!is_measurable(format) && needs_current_path(lane)) {
    session_.request_reply();
  }
  if (HeaderLog::Audit* audit = state.header_log.get_audit()) {
    return request_receipts(lane, *audit);
  }
  const Time oldest = state.header_log.get_oldest_time();
  const Time due_at = oldest + kConfirmationDelay;
  if (context_.now < due_at) {
    return due_at;
  }
  if (context_.now < due_at + kConfirmationTimeout) {
    if (!state.lane.get_mtu(format).needs_round()) {
      session_.request_lease(format);
    }
    return due_at + kConfirmationTimeout;
  }
  state.lane.start_mtu_check(format);
  return std::max(oldest, get_measurement_progress(state.lane)) + kMaxHoldTime + Duration(1);
}

Time Peer::request_receipts(uint8_t lane, HeaderLog::Audit& audit) {
  if (context_.now >= audit.retry_at) {
    const unsigned attempt = audit.attempt_count++;
    audit.retry_at = context_.now + session_.get_round_trip().get_timeout(attempt, context_.now);
    for (unsigned copy = 0; copy < (attempt == 0 ? 1 : kReceiptRetryCopyCount); ++copy) {
      const wire::Format format = select_request_format(copy);
      wire::ControlMessage request =
          session_.make_request(wire::MessageType::kReceiptRequest, format, lane, context_.now,
                                copy / wire::kFormatCount);
      request.receipt_digest = audit.digest;
      send_request(request, format);
    }
  }
  return audit.retry_at;
}

bool Peer::is_settling_hand_back() const {
  return session_.is_stock() && std::ranges::any_of(lanes_, has_large_frames_on_path);
}

bool Peer::settle_large_frames(LaneState& state, Time time) {
  if (state.header_log.empty() || state.header_log.get_oldest_time() > time) {
    return true;
  }
  if (state.header_log.get_audit() == nullptr) {
    state.lane.start_mtu_check(state.lane.get_format());
    schedule_now();
  }
  return false;
}

void Peer::forget_network(uint32_t vni) {
  for (LaneState& state : lanes_) {
    state.header_log.forget_network(vni);
  }
}

}  // namespace overlay::datapath
