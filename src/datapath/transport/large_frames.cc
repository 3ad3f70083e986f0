#include "datapath/transport/large_frames.h"

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::get_format;
using protocol::get_port_index;
using protocol::kNever;
using protocol::make_path_id;
using protocol::Path;
using protocol::PathId;
using protocol::Time;
using protocol::visit_paths;

/// Large frames are confirmed after this many, or after this long, whichever is first. The delay
/// leaves time to measure the path and still signal within 2 s.
constexpr uint32_t kConfirmationFrameCount = 512;
constexpr uint32_t kEarlyConfirmationFrameCount = 32;
constexpr Duration kConfirmationDelay = 900ms;
/// After this much longer without a lease reply, the path is measured instead.
constexpr Duration kConfirmationTimeout = 100ms;
/// Copies of a receipt request that was not answered.
constexpr unsigned kReceiptRetryCopyCount = 4;
/// A path that keeps losing frames, as under congestion, is measured at most this often.
constexpr Duration kMinMeasurementInterval = 20ms;

/// When a running MTU search last advanced. On a slow path it outlasts kMaxHoldTime.
Time get_measurement_progress(const Path& path) {
  return path.get_mtu().needs_round() ? path.get_marked_until() : protocol::kDistantPast;
}

}  // namespace

LargeFrames::~LargeFrames() {
  for (HeaderLog& log : logs_) {
    // After an orderly stop, the next process settles the frames too.
    log.detach_crash_entries();
    log.discard_before(context_.header_records, kNever);
  }
  context_.header_records.remove_logs(logs_);
}

bool LargeFrames::add_frame(PathId path, uint8_t lane, const Encapsulation& encapsulation,
                            const ValidatedFrame& frame, size_t outer_size, Time next_service) {
  if (session_.is_unleased()) {
    return false;
  }
  const wire::Format format = get_format(path);
  const PrebuiltHeader& smallest =
      (encapsulation.may_omit_tags ? encapsulation.untagged : encapsulation.tagged)[format];
  const bool needs_timer =
      get_log(path).empty() && next_service > context_.now + kConfirmationDelay;
  CrashLog::LargeFrame record = {
      .sent_at = context_.now,
      .peer = peer_,
      .vni = encapsulation.source.vni,
      .outer_size = static_cast<uint16_t>(outer_size),
      .frame_size = static_cast<uint16_t>(frame.bytes.size()),
      .min_overhead = static_cast<uint16_t>(wire::kOuterHeaderSize + smallest.size),
      .path = path,
      .trailer = wire::is_multicast(frame.source)
                     ? wire::load_mac(frame.bytes.last(wire::kDirectedTrailerSize).data())
                     : 0};
  frame.copy_to(record.headers.data(), record.headers.size());
  append_record(record, 1U << lane);
  if (++count_since_request_ < (context_.header_records.is_filling() ? kEarlyConfirmationFrameCount
                                                                     : kConfirmationFrameCount)) {
    return needs_timer;
  }
  count_since_request_ = 0;
  session_.request_lease(format);
  return true;
}

void LargeFrames::append_record(const CrashLog::LargeFrame& frame, protocol::LaneSet lanes) {
  unconfirmed_paths_ |= protocol::to_path_set(frame.path);
  logged_lanes_[frame.path] |= lanes;
  context_.counters[kHeaderLogOverflow] +=
      get_log(frame.path).append(context_.header_records, frame, context_.config.crash_log.get());
}

void LargeFrames::restore_frame(const CrashLog::LargeFrame& frame) {
  if (frame.path < protocol::kPathCount && frame.min_overhead < protocol::kMinPathMtu &&
      wire::has_format(context_.policy.build_formats, get_format(frame.path))) {
    append_record(frame, UINT16_MAX);
    lanes_.edit_path(frame.path).get_mtu().start_check();
  }
}

void LargeFrames::remove_newest_frames(PathId path, size_t count) {
  get_log(path).remove_newest(context_.header_records, count);
  update_unconfirmed_paths();
}

void LargeFrames::update_unconfirmed_paths() {
  visit_paths(unconfirmed_paths_, [&](PathId path) {
    if (get_log(path).empty()) {
      unconfirmed_paths_ &= ~protocol::to_path_set(path);
      logged_lanes_[path] = 0;
    }
  });
}

bool LargeFrames::is_measurable(PathId path) const {
  return session_.can_mark(get_format(path)) && !session_.is_unreachable(get_format(path)) &&
         wire::has_format(session_.get_build_formats(), get_format(path)) &&
         lanes_.get_path(path).get_health() != Path::Health::kDead;
}

bool LargeFrames::is_closed(PathId id, Time request_time) const {
  const Path& path = lanes_.get_path(id);
  // The request takes another path, so it can overtake the frames until their proof has arrived.
  return path.is_drained(session_) &&
         (!path.is_fenced() || request_time > path.get_fence_granted_at()) &&
         request_time > std::max(path.get_marked_until(), path.get_drain_replied_at());
}

void LargeFrames::on_lease_reply(const wire::ControlMessage& reply) {
  const Time request_time = protocol::get_request_time(reply);
  // A frame this much older than the request is not merely on a slower path.
  const Time overdue_before = request_time - session_.get_round_trip().get_timeout(0, context_.now);
  for (size_t path = 0; path < protocol::kPathCount; ++path) {
    HeaderLog& log = get_log(path);
    const uint64_t digest = reply.lane_digests[get_port_index(path)];
    log.align(digest, reply.cookie.incarnation, request_time);
    log.confirm(context_.header_records, digest, context_.now);
    if (log.empty() || log.get_audit() != nullptr) {
      continue;
    }
    if (!is_measurable(path) && is_closed(path, request_time)) {
      log.settle(context_.header_records,
                 {.marker_time = request_time,
                  .digest = digest,
                  .receiver_incarnation = reply.cookie.incarnation},
                 context_.now, get_loss_handler());
    } else if (log.get_oldest_time() < overdue_before) {
      on_too_big_hint(path);
    }
  }
  update_unconfirmed_paths();
}

bool LargeFrames::on_too_big_hint(PathId path) {
  protocol::PathMtu& mtu = lanes_.edit_path(path).get_mtu();
  if (get_log(path).empty() || context_.now - mtu.get_measured_at() < kMinMeasurementInterval) {
    return false;
  }
  mtu.start_check();
  return true;
}

void LargeFrames::on_round_complete(const wire::ControlMessage& reply, bool is_measured) {
  const PathId path = make_path_id(reply.format, reply.lane);
  const Time request_time = protocol::get_request_time(reply);
  const uint64_t digest = reply.lane_digests[reply.lane];
  get_log(path).confirm(context_.header_records, digest, context_.now);
  if (is_measured) {
    get_log(path).settle(context_.header_records,
                         {.marker_time = request_time,
                          .digest = digest,
                          .receiver_incarnation = reply.cookie.incarnation,
                          .mtu = lanes_.get_path(path).get_mtu().get_limit()},
                         context_.now, get_loss_handler());
  }
  // A lane may be about to continue on this port in another format.
  for (wire::Format format : wire::kFormats) {
    if (format != reply.format) {
      get_log(make_path_id(format, reply.lane))
          .align(digest, reply.cookie.incarnation, request_time);
    }
  }
  update_unconfirmed_paths();
}

HeaderLog* LargeFrames::find_auditing_log(uint8_t port_index) {
  for (wire::Format format : wire::kFormats) {
    if (HeaderLog& log = get_log(make_path_id(format, port_index)); log.get_audit() != nullptr) {
      return &log;
    }
  }
  return nullptr;
}

void LargeFrames::on_receipt_reply(const wire::ControlMessage& reply) {
  if (HeaderLog* log = find_auditing_log(reply.lane)) {
    log->on_receipt_reply(context_.header_records, reply, context_.now, get_loss_handler());
    update_unconfirmed_paths();
  }
}

HeaderLog::LossHandler LargeFrames::get_loss_handler() {
  return [this](const HeaderRecord& record, const HeaderLog::Measurement& measurement) {
    const uint32_t mtu = measurement.mtu.value_or(protocol::kBasePathMtu);
    // A frame that fits without its tags would be told an MTU that it does not exceed.
    const bool is_suspected = !measurement.is_exceeded_by(record) ||
                              uint32_t{record.frame_size} + record.min_overhead <= mtu;
    ++context_.counters[is_suspected ? kTooBigSuspected : kTooBigLate];
    context_.too_big_signals.push_back({.vni = record.vni,
                                        .headers = {record.headers.begin(), record.headers.end()},
                                        .frame_size = record.frame_size,
                                        .max_frame_size = mtu - record.min_overhead,
                                        .is_suspected = is_suspected,
                                        .trailer = record.trailer});
  };
}

wire::FormatSet LargeFrames::get_measurable_formats() const {
  wire::FormatSet formats = 0;
  visit_paths(unconfirmed_paths_, [&](PathId path) {
    formats |= is_measurable(path) ? wire::to_set(get_format(path)) : 0;
  });
  return formats;
}

void LargeFrames::expire_frames(PathId path) {
  HeaderLog& log = get_log(path);
  const Time expiry = context_.now - kMaxHoldTime;
  if (session_.is_unleased() && get_format(path) != wire::kOldFormat &&
      !session_.can_mark(get_format(path))) {
    log.discard_before(context_.header_records, kNever);
  } else if (log.get_audit() != nullptr) {
    if (log.get_audit()->advanced_at < expiry) {
      log.abandon_audit(context_.header_records, context_.now, get_loss_handler());
    }
  } else if (get_measurement_progress(lanes_.get_path(path)) < expiry) {
    log.discard_before(context_.header_records, expiry);
  }
}

Time LargeFrames::send_requests(protocol::RequestSink& sink) {
  Time deadline = kNever;
  visit_paths(unconfirmed_paths_, [&](PathId path) {
    expire_frames(path);
    if (get_log(path).get_audit() != nullptr) {
      deadline = std::min(deadline, request_receipts(path, sink));
    } else if (!get_log(path).empty()) {
      deadline = std::min(deadline, request_confirmation(path));
    }
  });
  update_unconfirmed_paths();
  return deadline;
}

Time LargeFrames::request_confirmation(PathId id) {
  Path& path = lanes_.edit_path(id);
  const Time now = context_.now;
  if (session_.is_unleased()) {
    // The peer's agent is about to give its port to the kernel.
    path.get_mtu().start_check();
  } else if (!is_measurable(id) && path.is_drained(session_)) {
    session_.request_reply();
  }
  const Time oldest = get_log(id).get_oldest_time();
  const Time due_at = oldest + kConfirmationDelay;
  if (now < due_at) {
    return due_at;
  }
  if (now < due_at + kConfirmationTimeout) {
    if (!path.get_mtu().needs_round()) {
      session_.request_heartbeat(session_.get_target(), now);
    }
    return due_at + kConfirmationTimeout;
  }
  path.get_mtu().start_check();
  return std::max(oldest, get_measurement_progress(path)) + kMaxHoldTime + Duration(1);
}

Time LargeFrames::request_receipts(PathId path, protocol::RequestSink& sink) {
  const Time now = context_.now;
  const uint8_t port_index = get_port_index(path);
  HeaderLog::AcknowledgementQuery& audit = *get_log(path).get_audit();
  if (find_auditing_log(port_index) != &get_log(path)) {
    // No reply to the other log's requests may count for this one.
    audit.advanced_at = now + Duration(1);
    return kNever;
  }
  if (now >= audit.retry_at) {
    const unsigned attempt = audit.attempt_count++;
    audit.retry_at = now + session_.get_round_trip().get_timeout(attempt, now);
    for (unsigned copy = 0; copy < (attempt == 0 ? 1 : kReceiptRetryCopyCount); ++copy) {
      wire::ControlMessage request =
          session_.make_routed_request(wire::MessageType::kReceiptRequest, now, copy);
      request.receipt_digest = audit.digest;
      // The request takes any route, because the port itself may be dead.
      request.payload = {port_index};
      sink.send_request(request);
    }
  }
  return audit.retry_at;
}

bool LargeFrames::resolve_unacknowledged_frames(uint8_t lane, Time time) {
  bool is_settled = true;
  visit_paths(unconfirmed_paths_, [&](PathId path) {
    // A dead path cannot be measured.
    if (protocol::has_lane(logged_lanes_[path], lane) && get_log(path).get_oldest_time() <= time &&
        lanes_.get_path(path).get_health() != protocol::Path::Health::kDead) {
      is_settled = false;
      if (get_log(path).get_audit() == nullptr) {
        lanes_.edit_path(path).get_mtu().start_check();
      }
    }
  });
  return is_settled;
}

void LargeFrames::purge_network(uint32_t vni) {
  visit_paths(unconfirmed_paths_, [&](PathId path) { get_log(path).purge_network(vni); });
}

void LargeFrames::save(state::Peer& saved) const {
  for (size_t path = 0; path < logs_.size(); ++path) {
    if (lanes_.get_path(path).has_state() || !logs_[path].empty()) {
      state::HeaderLog& saved_log = *saved.add_header_logs();
      saved_log.set_path(path);
      logs_[path].save(saved_log);
    }
  }
}

void LargeFrames::restore_log(PathId path, const state::HeaderLog& saved) {
  HeaderLog& log = get_log(path);
  log.restore(context_.header_records, saved);
  if (log.empty()) {
    return;
  }
  unconfirmed_paths_ |= protocol::to_path_set(path);
  logged_lanes_[path] = UINT16_MAX;
  if (context_.now - log.get_oldest_time() > protocol::kSilenceDuration) {
    // The predecessor was measuring a slow path, and only that keeps the records.
    lanes_.edit_path(path).get_mtu().start_check();
  }
}

}  // namespace overlay::datapath
