#include "protocol/lane.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using wire::Format;
using wire::kFormats;

/// Markers sent without holding frames. One of them drains any lane that pauses for a round trip.
constexpr int kFreeMarkerCount = 2;
constexpr Duration kMinHoldBudget = 1ms;
constexpr Duration kHoldRetryInterval = 10ms;
/// A hold ends with the first reply, so copies that return on different lanes shorten it. A search
/// takes many rounds, and copies keep the loss of a marker from adding a timeout to each.
constexpr int kMarkerCopyCount = 4;
/// A frame is refused only on a measurement this recent, or newer than the frame. At half this age
/// it is refreshed.
constexpr Duration kMaxRefusalAge = 1s;

}  // namespace

void Lane::initialize(uint8_t index, wire::FormatSet build_formats, Time now) {
  index_ = index;
  for (Format format : kFormats) {
    paths_[format].last_sent = is_enabled(Safeguard::kRestartDrain)
                                   ? get_inherited_send_time(build_formats, format, now)
                                   : kDistantPast;
  }
}

bool Lane::is_drained(const PeerSession& session, Format format) const {
  const Path& path = paths_[format];
  return path.last_sent <= std::max(path.drained_until, session.get_drained_until(format));
}

bool Lane::is_path_flushed(const PeerSession& session, Format format, Time time) const {
  const Path& path = paths_[format];
  return std::min(path.last_sent, time) <=
         std::max(path.flushed_until, session.get_drained_until(format));
}

bool Lane::are_other_paths_empty(const PeerSession& session, Format format) const {
  return std::ranges::all_of(kFormats, [&](Format other) {
    return other == format || is_drained(session, other) ||
           (has_sent_ && !is_enabled(Safeguard::kDrain));
  });
}

bool Lane::can_send(const PeerSession& session, Time now) const {
  return !switch_.is_holding && session.can_send(format_, now) && !session.is_sweeping(format_) &&
         are_other_paths_empty(session, format_);
}

bool Lane::is_active(Time now) const {
  return has_sent_ && std::ranges::any_of(paths_, [&](const Path& path) {
           return now - path.last_sent < kLeaseDuration;
         });
}

bool Lane::is_flushed(const PeerSession& session, Time time) const {
  return std::ranges::all_of(kFormats,
                             [&](Format format) { return is_path_flushed(session, format, time); });
}

Lane::Fit Lane::check_size(size_t outer_size, Time enqueued_at, Time now) {
  PathMtu& mtu = paths_[format_].mtu;
  if (outer_size <= mtu.get_limit()) {
    return Fit::kFits;
  }
  const Duration age = now - mtu.get_measured_at();
  if (!mtu.is_measured() || age > kMaxRefusalAge / 2) {
    mtu.start_check();
  }
  const bool is_current = age <= kMaxRefusalAge || mtu.get_measured_at() >= enqueued_at;
  return mtu.is_measured() && is_current ? Fit::kTooBig : Fit::kUnknown;
}

bool Lane::is_target_measured(const PeerSession& session, Time now) const {
  const PathMtu& mtu = paths_[session.get_target()].mtu;
  return session.is_stock() || switch_.is_holding ||
         (mtu.is_measured() && now - mtu.get_measured_at() < kLeaseDuration);
}

bool Lane::select_format(const PeerSession& session, const LaneDemand& demand, Time now) {
  const Format target = session.get_target();
  if (format_ == target) {
    switch_ = {};
    return false;
  }
  const bool is_old_path_in_use =
      is_active(now) && session.can_send(format_, now) && are_other_paths_empty(session, format_);
  if (!is_old_path_in_use) {
    switch_ = {};
  } else if (!session.can_send(target, now)) {
    switch_ = {};
    return false;
  } else {
    switch_.is_running = true;
    if (!is_target_measured(session, now) || !are_other_paths_empty(session, target)) {
      if (switch_.is_holding && now >= switch_.deadline) {
        // Over budget, and the old path still has its lease: resume on it.
        switch_.is_holding = false;
        ++switch_.abandoned_hold_count;
        switch_.deadline = now + kHoldRetryInterval;
      }
      return false;
    }
  }
  if (demand.has_unconfirmed_frames) {
    // Their too-big signals depend on the old path's MTU, so they are settled on it first.
    paths_[format_].mtu.start_check();
    return false;
  }
  format_ = target;
  switch_ = {};
  return is_active(now);
}

wire::FormatSet Lane::advance_switch(const PeerSession& session, Time now, Time& deadline) {
  if (!is_target_measured(session, now)) {
    paths_[session.get_target()].mtu.start_check();
    return 0;
  }
  const bool is_round_in_flight = paths_[format_].round_time != kNever;
  if (!is_round_in_flight && !switch_.is_holding) {
    if (switch_.marker_count < kFreeMarkerCount) {
      ++switch_.marker_count;
    } else if (now < switch_.deadline) {
      deadline = std::min(deadline, switch_.deadline);
      return 0;
    } else {
      switch_.is_holding = true;
      const Duration budget = std::max(kMinHoldBudget, 2 * switch_.min_round_trip) *
                              (1 << std::min<int>(switch_.abandoned_hold_count, 10));
      switch_.deadline = now + std::min(budget, 2 * kMaxPacketLifetime);
    }
  }
  // A hold outlasts its deadline while the drained path's large frames are being settled.
  if (switch_.is_holding && now < switch_.deadline) {
    deadline = std::min(deadline, switch_.deadline);
  }
  return wire::to_set(format_);
}

Time Lane::send_markers(PeerSession& session, const LaneDemand& demand, uint16_t link_mtu, Time now,
                        RequestSink& sink) {
  Time deadline = kNever;
  wire::FormatSet draining = switch_.is_running ? advance_switch(session, now, deadline) : 0;
  if (demand.has_held_frames) {
    draining |= wire::kAllFormats & ~wire::to_set(format_);
  }
  const bool needs_measurement = demand.has_held_frames || demand.has_unconfirmed_frames ||
                                 demand.is_probed || switch_.is_running || is_active(now);

  for (Format format : kFormats) {
    Path& path = paths_[format];
    // A host that was managed a moment ago still has its agent, which can settle earlier frames.
    const bool settles_stock_peer =
        session.is_stock() && demand.has_unconfirmed_frames && format == format_;
    bool needs_round =
        needs_measurement && path.mtu.needs_round() && (!session.is_stock() || settles_stock_peer);
    const bool needs_flush = !is_path_flushed(session, format, demand.flush_time);
    const bool needs_drain = wire::has_format(draining, format) && !is_drained(session, format);
    if (needs_flush || needs_drain) {
      const Time silent_at =
          std::min(path.last_sent, needs_drain ? kNever : demand.flush_time) + kSilenceDuration;
      if (now >= silent_at) {
        session.request_reply();
        if (session.is_stock()) {
          // No reply comes. The next update takes the silence as proof.
          deadline = now;
        }
      } else {
        needs_round = true;
        deadline = std::min(deadline, silent_at);
      }
    }
    if (!needs_round || !(session.can_mark(format) || settles_stock_peer)) {
      path.round_time = kNever;
      continue;
    }
    // The timeout follows the newest samples, since the peer may have had none at the transmission.
    const auto get_retry_time = [&] {
      const Duration timeout = session.get_round_trip().get_timeout(path.miss_count, now);
      return path.round_sent_at +
             (demand.is_urgent ? std::min(timeout, kMaxFlushRetryInterval) : timeout);
    };
    if (path.round_time == kNever || now - path.round_time > 2 * kSilenceDuration) {
      path.round_time = now;
      path.miss_count = 0;
      path.has_probes = path.mtu.needs_round();
      path.mtu.on_round_start();
      send_round(format, needs_flush, session, link_mtu, now, sink);
    } else if (now >= get_retry_time()) {
      path.miss_count = path.miss_count % 128 + 1;
      // Lease requests find out whether the whole format has stopped answering.
      session.request_heartbeat(format, now);
      send_round(format, needs_flush, session, link_mtu, now, sink);
    }
    deadline = std::min(deadline, get_retry_time());
  }
  return deadline;
}

void Lane::send_round(Format format, bool is_flush, const PeerSession& session, uint16_t link_mtu,
                      Time now, RequestSink& sink) {
  Path& path = paths_[format];
  wire::ControlMessage marker =
      session.make_request(wire::MessageType::kMarker, format, index_, now, path.miss_count);
  path.round_sent_at = now;
  if (path.has_probes) {
    // The replies share one path, so the marker's reply comes last.
    for (uint16_t size : path.mtu.get_probe_sizes(link_mtu)) {
      marker.probe_size = size;
      sink.send_request(marker, format);
    }
    marker.probe_size = 0;
  }
  marker.is_flush_marker = is_flush;
  const bool needs_copies =
      path.has_probes ? path.miss_count != 0 || path.mtu.is_searching() : switch_.is_holding;
  for (int copy = 0; copy < (needs_copies ? kMarkerCopyCount : 1); ++copy) {
    sink.send_request(marker, format);
    marker.reply_lane = (marker.reply_lane + (path.has_probes ? 0 : 1)) % wire::kLaneCount;
  }
}

Lane::RoundResult Lane::on_marker_reply(const wire::ControlMessage& reply, PeerSession& session,
                                        uint16_t link_mtu, Time now) {
  Path& path = paths_[reply.format];
  const Time request_time = get_request_time(reply);
  path.drained_until = std::max(path.drained_until, request_time);
  if (reply.is_flush_marker) {
    path.flushed_until = std::max(path.flushed_until, request_time);
  }
  if (request_time < path.round_time) {
    return RoundResult::kNone;
  }
  if (reply.probe_size != 0) {
    path.mtu.on_probe_acknowledged(reply.probe_size, request_time);
    return RoundResult::kNone;
  }
  path.round_time = kNever;
  session.get_round_trip().add_sample(now - request_time, now);
  if (reply.format == format_) {
    switch_.min_round_trip = std::min(switch_.min_round_trip, now - request_time);
  }
  if (!path.has_probes) {
    return RoundResult::kMarked;
  }
  path.mtu.on_round_complete(link_mtu, request_time);
  return path.mtu.needs_round() ? RoundResult::kMarked : RoundResult::kMeasured;
}

bool Lane::has_state() const {
  return has_sent_ ||
         std::ranges::any_of(paths_, [](const Path& path) { return path.mtu.is_measured(); });
}

void Lane::save(state::Lane& saved) const {
  saved.set_index(index_);
  saved.set_format(format_);
  saved.set_has_sent(has_sent_);
  for (const Path& path : paths_) {
    state::Path& saved_path = *saved.add_paths();
    saved_path.set_last_sent(write_time(path.last_sent));
    saved_path.set_drained_until(write_time(path.drained_until));
    saved_path.set_mtu(path.mtu.is_measured() ? path.mtu.get_limit() : 0);
  }
}

void Lane::restore(const state::Lane& saved, uint16_t link_mtu) {
  check_state(saved.paths_size() == wire::kFormatCount, "path count");
  format_ = read_format(saved.format());
  has_sent_ = saved.has_sent();
  for (Format format : kFormats) {
    const state::Path& saved_path = saved.paths(format);
    paths_[format] = {.last_sent = read_time(saved_path.last_sent()),
                      .drained_until = read_time(saved_path.drained_until())};
    if (saved_path.mtu() >= kBasePathMtu && saved_path.mtu() <= link_mtu) {
      paths_[format].mtu.restore(saved_path.mtu());
    }
  }
}

}  // namespace overlay::protocol
