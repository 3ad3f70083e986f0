#include "datapath/transport/delivery_tracker.h"

#include "datapath/held_frame_codec.h"
#include "datapath/transport/offload.h"
#include "wire/frame_digest.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::advance_time;
using protocol::Duration;
using protocol::kDistantPast;
using protocol::kPathTimeout;
using protocol::PathId;
using protocol::PathSet;
using protocol::Time;
using protocol::to_path_set;
using protocol::visit_paths;

/// The limit for a peer that acknowledges nothing, and for the copies that a handover passes on.
constexpr size_t kSmallCapacityBytes = size_t{4} << 20;
/// The same for an unmanaged peer's copies, which fill that limit under any steady traffic.
constexpr size_t kSavedUnleasedBytes = size_t{1} << 20;
/// Counts that differ by more have different seeds.
constexpr int32_t kMaxCountDistance = 1 << 24;
/// Bounds the work for an ICMP error, which anyone can forge.
constexpr int kMaxQuoteSearchCount = 4096;
/// CPUs and GRO reorder the frames of different flows within about this time.
constexpr Duration kOffloadReorderTime = 1ms;
/// The frames from the time of an older reading of the receiver's clock are not sent again.
constexpr Duration kMaxReadingAge = 2 * kMaxHoldTime;

/// False if `packet` can only get a too-big signal on a path with `path_mtu`.
bool can_deliver(const SentPacket& packet, size_t path_mtu) {
  return packet.has_body() &&
         (packet.outer_size <= path_mtu || packet.encapsulation->may_omit_tags ||
          wire::is_fragmentable(packet.get_bytes()));
}

/// True if a packet after `start_time` may still be in a kernel behind the marker of `marker_time`.
/// No count will ever include one without a lease, so that gets only kOffloadReorderTime.
bool has_uncounted_packet(const SentRing& ring, Time start_time, Time marker_time) {
  const SentPacket* packet = ring.find_packet_after(start_time);
  while (packet != nullptr && packet->is_unleased &&
         packet->sent_at <= marker_time - kOffloadReorderTime) {
    packet = packet->next;
  }
  return packet != nullptr && packet->sent_at <= marker_time;
}

/// False if the count of `report` is outdated or unrelated.
bool is_count_ahead(const SentRing& ring, const DeliveryReport& report) {
  return ring.base_count && report.get_count() &&
         *report.get_count() - *ring.base_count - 1 < static_cast<uint32_t>(kMaxCountDistance);
}

/// Another CPU can send packets between the segments of the last delivered one, which is at
/// `position`. Returns the last of them if the count includes exactly the next packets, and no
/// frame that would be sent again can have arrived in their place. Otherwise returns `position`.
DeliveryReport::Position skip_early_packets(const SentRing& ring, const DeliveryReport& report,
                                            const DeliveryReport::Position& position) {
  const SentPacket& last = *position.packet;
  if (position.packet_frame_count != last.frame_count || !report.is_counted() ||
      !is_count_ahead(ring, report)) {
    return position;
  }
  const uint32_t new_count = *report.get_count() - *ring.base_count;
  DeliveryReport::Position end = position;
  for (const SentPacket* packet = last.next;
       packet != nullptr && packet->sent_at <= last.sent_at + kOffloadReorderTime;
       packet = packet->next) {
    if (end.ring_frame_count < new_count) {
      end = {packet, packet->frame_count, end.ring_frame_count + packet->frame_count};
    } else if (packet->has_body()) {
      return position;
    }
  }
  return end.ring_frame_count == new_count ? end : position;
}

}  // namespace

DeliveryTracker::~DeliveryTracker() {
  visit_paths(logged_paths_, [&](PathId path) {
    SentRing& ring = logs_[path]->ring;
    // After an orderly stop, the next process settles the large frames too.
    for (SentPacket* packet = ring.head; packet != nullptr; packet = packet->next) {
      store_.take_crash_entry(*packet);
    }
    store_.free_packets(ring, nullptr);
  });
}

DeliveryTracker::PathLog& DeliveryTracker::add_log(PathId path) {
  logged_paths_ |= to_path_set(path);
  logs_.resize(protocol::kPathCount);
  logs_[path] = std::make_unique<PathLog>();
  logs_[path]->ring.base_count = count_seed_ != 0 ? std::optional(count_seed_) : std::nullopt;
  return *logs_[path];
}

void DeliveryTracker::prefetch_logs() const {
  visit_paths(logged_paths_, [&](PathId path) { common::prefetch_object(logs_[path].get()); });
}

std::optional<Time> DeliveryTracker::find_send_time(PathId path, wire::Bytes quote) const {
  const SentRing* ring = find_ring(path);
  const wire::Bytes headers = wire::get_recorded_headers(quote);
  const SentPacket* packet =
      ring != nullptr && quote.size() >= wire::kEthernetHeaderSize ? ring->head : nullptr;
  uint32_t hashed_size = UINT32_MAX;
  uint32_t hash = 0;
  for (int count = 0; packet != nullptr && count < kMaxQuoteSearchCount; ++count) {
    // The record of an offloaded packet may lack the checksum that the quote has.
    if (packet->frame_size != hashed_size) {
      hashed_size = packet->frame_size;
      hash = wire::hash_headers(headers, hashed_size);
    }
    if (DeliveryReport::get_key(*packet).header_hash == hash) {
      return packet->sent_at;
    }
    packet = packet->next;
  }
  return std::nullopt;
}

bool DeliveryTracker::has_unnumbered_copy(PathId path) const {
  const SentRing* ring = find_ring(path);
  const SentPacket* packet =
      ring != nullptr ? ring->find_packet_after(lanes_.get_path(path).get_drained_until(session_))
                      : nullptr;
  while (packet != nullptr && (!packet->has_body() || packet->encapsulation->has_loss_repair)) {
    packet = packet->next;
  }
  return packet != nullptr;
}

size_t DeliveryTracker::get_byte_count() const {
  size_t byte_count = 0;
  visit_paths(logged_paths_, [&](PathId path) { byte_count += logs_[path]->ring.byte_count; });
  return byte_count;
}

PathSet DeliveryTracker::get_unrepeatable_paths(Time now) const {
  PathSet paths = unidentified_paths_;
  visit_paths(logged_paths_, [&](PathId path) {
    const PathLog& log = *logs_[path];
    if (std::max(log.ring.uncopied_until, log.overtaken_until) >
        std::max(lanes_.get_path(path).get_drained_until(session_),
                 now - protocol::kSilenceDuration)) {
      paths |= to_path_set(path);
    }
  });
  return paths;
}

void DeliveryTracker::limit_unleased_ring(SentRing& ring) {
  while (store_.get_used_bytes() > kSmallCapacityBytes &&
         ring.byte_count > kSmallCapacityBytes / wire::kLaneCount) {
    store_.evict_packet(ring);
  }
}

void DeliveryTracker::mark_repeat(PathId path) {
  if (SentPacket* packet = get_log(path).ring.tail) {
    packet->is_repeat = true;
  }
}

void DeliveryTracker::pin_paths(PathSet paths) {
  visit_paths(logged_paths_,
              [&](PathId path) { logs_[path]->ring.is_pinned = protocol::has_path(paths, path); });
}

void DeliveryTracker::set_base(PathLog& log, const DeliveryReport& report) {
  if (log.ring.base_count && report.get_count()) {
    // No later report would show these late frames as an excess.
    const uint32_t late_count = *report.get_count() - *log.ring.base_count;
    log.recent_missing_count -= late_count <= log.recent_missing_count ? late_count : 0;
  }
  log.acknowledged_key = report.get_key();
  log.ring.base_count = report.get_count();
  log.base = std::min(log.base, log.ring.head == nullptr ? Base::kExact : Base::kVerified);
}

Time DeliveryTracker::update_settled_time(PathLog& log, Time marker_time, Time now) {
  // A queue that drains can deliver a marker together with much older frames. Only the reply to an
  // earlier marker shows how long ago those have reached the receiver.
  if (marker_time - kOffloadQueueTime >= log.marker_replied_at) {
    log.dequeued_until = std::exchange(log.marker_time, marker_time);
    log.marker_replied_at = now;
  }
  return std::min(marker_time - kPathTimeout, log.dequeued_until);
}

std::optional<DeliveryTracker::Position> DeliveryTracker::find_position(
    const PathLog& log, const DeliveryReport& report, Time last_delivery, bool is_final) {
  const SentRing& ring = log.ring;
  const std::optional<Position> counted =
      report.find_counted_position(ring, log.acknowledged_key, last_delivery);
  if (counted && (!is_final || !report.is_counted() || counted->is_end_of(ring))) {
    return counted;
  }
  if (counted && counted->packet == nullptr && log.base <= Base::kExact) {
    return counted;
  }
  if (counted &&
      (counted->packet != nullptr ? counted->is_verified : log.base != Base::kUnverified) &&
      !report.has_nearby_match(ring, *counted, last_delivery)) {
    return counted;
  }
  if (ring.head != nullptr && log.offloaded_at >= ring.head->sent_at) {
    if (const auto end = report.find_complete_position(ring, log.recent_missing_count)) {
      return end;
    }
  }
  const std::optional<Position> newest = report.find_newest_match(ring, last_delivery);
  if (newest && newest->packet->is_offloaded && log.base != Base::kUnverified &&
      log.recent_missing_count == 0 && log.acknowledged_until != kDistantPast) {
    return skip_early_packets(ring, report, *newest);
  }
  return !newest && report.get_key().is_same_frame(log.acknowledged_key) ? Position{} : newest;
}

void DeliveryTracker::mark_overtaken(PathLog& log, const SentPacket& last, Time time) {
  if (last.sent_at - kPathTimeout >= log.repair_requested_at || last.encapsulation == nullptr ||
      !last.encapsulation->has_loss_repair) {
    advance_time(log.overtaken_until, time);
  }
}

SizeLosses::Evidence DeliveryTracker::explain_mismatch(PathLog& log, const DeliveryReport& report,
                                                       const Position& position, Time last_delivery,
                                                       Time arrival_time) {
  const SentRing& ring = log.ring;
  const Time sent_at = position.packet->sent_at;
  const bool may_be_counted_earlier = ring.head->sent_at <= log.overtaken_until;
  // A frame that took this long can be overtaken, which a loss would hide from the count.
  if (arrival_time > sent_at + kPathTimeout) {
    mark_overtaken(log, *position.packet, arrival_time);
  }
  if (!ring.base_count || !report.get_count() || ring.head->is_unleased) {
    return {};
  }
  const int32_t new_count = wire::get_sequence_distance(*ring.base_count, *report.get_count());
  if (!report.is_counted() || new_count <= 0 || new_count > kMaxCountDistance) {
    has_found_gap_ |= !report.is_counted();
    return {};
  }
  if (sent_at - kPathTimeout > log.mismatched_at &&
      std::exchange(log.recent_missing_count, 0) != 0) {
    log.lost_at = log.mismatched_at;
  }
  log.mismatched_at = sent_at;
  if (std::cmp_greater(new_count, position.ring_frame_count)) {
    // These are late frames that earlier counts have lacked, or frames from behind `position`. In
    // an inherited path's first report, they are taken for the last ones of the previous process.
    const uint32_t excess_count = new_count - position.ring_frame_count;
    const bool may_be_inherited = log.acknowledged_until == kDistantPast &&
                                  ring.head->sent_at - kMaxHoldTime <
                                      lanes_.get_path(report.get_path()).get_inherited_until();
    if (excess_count > log.recent_missing_count && !may_be_inherited) {
      advance_time(log.overtaken_until, last_delivery);
    }
    log.recent_missing_count -= std::min(excess_count, log.recent_missing_count);
    return {};
  }
  const uint32_t missing_count = position.ring_frame_count - new_count;
  log.recent_missing_count += missing_count;
  has_found_gap_ = true;
  return {.missing_count = may_be_counted_earlier ? 0 : missing_count,
          .start_count = *ring.base_count,
          .end_count = *report.get_count(),
          .may_be_late = log.offloaded_at >= ring.head->sent_at};
}

uint32_t DeliveryTracker::count_early_frames(const PathLog& log, const DeliveryReport& report,
                                             const Position& position) {
  const SentRing& ring = log.ring;
  if (log.offloaded_at < ring.head->sent_at || !report.is_counted() ||
      !is_count_ahead(ring, report)) {
    return 0;
  }
  const int64_t excess_count = int64_t{*report.get_count() - *ring.base_count} -
                               position.ring_frame_count - log.recent_missing_count;
  int64_t later_count = position.packet->frame_count - position.packet_frame_count;
  for (const SentPacket* packet = position.packet->next;
       packet != nullptr && later_count < excess_count; packet = packet->next) {
    later_count += packet->frame_count;
  }
  return excess_count > 0 && excess_count <= later_count ? excess_count : 0;
}

Time DeliveryTracker::find_ambiguous_time(const PathLog& log, const DeliveryReport& report,
                                          const Position& position) {
  const SentRing& ring = log.ring;
  const SentPacket* packet = position.packet;
  if (log.offloaded_at < ring.head->sent_at) {
    return kDistantPast;
  }
  if (!is_count_ahead(ring, report)) {
    return packet->sent_at + kOffloadQueueTime;
  }
  // The excess consists of the previous process's frames, or of those behind `position`.
  int64_t excess_count =
      int64_t{*report.get_count() - *ring.base_count} - position.ring_frame_count;
  for (; excess_count > 0 && packet->next != nullptr; excess_count -= packet->frame_count) {
    packet = packet->next;
  }
  // The frames of one batch have one time, which acknowledge_packets() would take for settled.
  return packet != position.packet ? packet->sent_at + 1ns : kDistantPast;
}

bool DeliveryTracker::acknowledge_packets(PathLog& log, const DeliveryReport& report,
                                          Time last_delivery, bool is_final, Time arrival_time,
                                          Time overtaking_limit) {
  SentRing& ring = log.ring;
  advance_time(log.offloaded_at,
               report.is_offloaded() && ring.tail != nullptr ? ring.tail->sent_at : kDistantPast);
  const std::optional<Position> position = find_position(log, report, last_delivery, is_final);
  if (!position || position->packet == nullptr) {
    return position.has_value();
  }
  const SentPacket& last = *position->packet;
  const bool is_whole = position->packet_frame_count == last.frame_count;
  uint32_t early_count = 0;
  if (!ring.base_count || *ring.base_count + position->ring_frame_count != report.get_count()) {
    early_count = count_early_frames(log, report, *position);
    advance_time(log.ambiguous_until,
                 std::min(find_ambiguous_time(log, report, *position), overtaking_limit));
    const SizeLosses::Evidence evidence = explain_mismatch(
        log, report, *position, std::min(last_delivery, overtaking_limit), arrival_time);
    for (SentPacket* packet = ring.head; packet != &last; packet = packet->next) {
      size_losses_.add_packet(report.get_path(), *packet, evidence);
    }
  }
  if (last.sent_at < log.unmatched_marker_time && log.offloaded_at < last.sent_at) {
    // The marker has overtaken the frame. So may later frames have, which a loss would hide.
    mark_overtaken(log, last, log.unmatched_marker_time);
  }
  log.base = position->is_end_of(ring) ? Base::kExact
             : position->is_verified   ? Base::kVerified
                                       : Base::kUnverified;
  log.acknowledged_key = position->is_verified ? report.get_key() : DeliveryReport::Key{};
  log.acknowledged_until = last.sent_at;
  for (Time* time : {&ring.uncopied_until, &ring.uncopied_tcp_until, &log.overtaken_until,
                     &log.ambiguous_until}) {
    *time = (*time <= last.sent_at && is_whole) || position->is_end_of(ring) ? kDistantPast : *time;
  }
  ring.base_count = report.get_count();
  if (ring.base_count) {
    *ring.base_count -= early_count + (is_whole ? 0 : position->packet_frame_count);
  }
  store_.free_packets(ring, is_whole ? last.next : &last);
  return true;
}

Time DeliveryTracker::get_latest_delivery(wire::Cookie cookie, Duration idle_time) const {
  Time latest_time = protocol::kNever;
  for (const ClockReading& reading : {last_reading_, reading_before_silence_}) {
    const uint64_t interval_ns =
        static_cast<uint64_t>(cookie.time_ns) - static_cast<uint64_t>(reading.cookie.time_ns);
    if (cookie.incarnation != 0 && cookie.incarnation == reading.cookie.incarnation &&
        interval_ns <= static_cast<uint64_t>(kMaxReadingAge.count())) {
      const Duration delay = std::max(Duration(interval_ns) - idle_time, Duration{});
      latest_time = std::min(latest_time, reading.received_at + protocol::add_drift_margin(delay));
    }
  }
  return latest_time;
}

DeliveryTracker::LeaseVerdict DeliveryTracker::on_lease_reply(const paths::Status& status,
                                                              wire::Cookie cookie,
                                                              Time request_time, Time now) {
  visit_paths(logged_paths_, [&](PathId path) { logs_[path]->ring.prefetch_for_report(); });
  if (std::exchange(count_seed_, status.count_seed()) != status.count_seed()) {
    count_seed_received_at_ = now;
    visit_paths(logged_paths_, [&](PathId path) {
      // A path that has had frames since the new seed is corrected by its report below.
      SentRing& ring = logs_[path]->ring;
      ring.base_count = ring.head == nullptr ? std::optional(count_seed_) : std::nullopt;
    });
  }
  const auto get_idle_time = [&](int path) -> Duration {
    return path < status.idle_ms_size() ? std::chrono::milliseconds(status.idle_ms(path))
                                        : protocol::kLeaseDuration;
  };
  unidentified_paths_ = 0;
  visit_paths(protocol::kAllPaths, [&](PathId path) {
    unidentified_paths_ |= get_idle_time(path) < protocol::kLeaseDuration ? to_path_set(path) : 0;
  });
  // The reply omits the last frame of an idle path, and its idle time hides the loss of a frame
  // that closely followed that one.
  LeaseVerdict verdict;
  verdict.incomplete_paths = ~unidentified_paths_ & select_paths([&](const SentRing& ring) {
    return ring.tail != nullptr && now - ring.tail->sent_at > protocol::kLeaseDuration / 2;
  });
  for (const paths::LastFrame& last_frame : status.last_frames()) {
    if (last_frame.path() >= protocol::kPathCount) {
      continue;
    }
    const DeliveryReport report(last_frame);
    const PathId path = report.get_path();
    PathLog& log = get_log(path);
    if (log.ring.head == nullptr) {
      // A lower count is outdated.
      const bool is_behind =
          log.ring.base_count && report.is_counted() &&
          *log.ring.base_count - last_frame.count() <= static_cast<uint32_t>(kMaxCountDistance);
      if (log.base == Base::kUnused || (report.is_counted() && !is_behind) ||
          count_seed_received_at_ == now) {
        set_base(log, report);
      }
    } else {
      const bool is_complete = !log.ring.head->is_unleased &&
                               log.mismatched_at < log.ring.head->sent_at - kPathTimeout &&
                               log.overtaken_until == kDistantPast && report.is_complete(log.ring);
      acknowledge_packets(log, report, protocol::get_latest_time(get_idle_time(path), now),
                          /*is_final=*/false, request_time - get_idle_time(path),
                          get_latest_delivery(cookie, get_idle_time(path)));
      verdict.drained_paths |= is_complete && log.ring.head == nullptr ? to_path_set(path) : 0;
    }
    if (report.has_key() || report.is_offloaded()) {
      unidentified_paths_ &= report.has_key() ? ~to_path_set(path) : protocol::kAllPaths;
      // A request can overtake the last frames inside either kernel, as while GRO holds them.
      const bool may_be_overtaken = log.ring.head != nullptr &&
                                    log.offloaded_at >= log.ring.head->sent_at &&
                                    log.ring.head->sent_at > request_time - kOffloadQueueTime;
      (may_be_overtaken ? verdict.undecided_paths : verdict.incomplete_paths) |=
          log.ring.tail != nullptr ? to_path_set(path) : 0;
    }
  }
  if (now - kPathTimeout > last_reading_.received_at) {
    reading_before_silence_ = last_reading_;
  }
  last_reading_ = {cookie, now};
  return verdict;
}

void DeliveryTracker::abandon_packets(PathId path, Time time, bool are_lost) {
  SentRing& ring = get_log(path).ring;
  for (SentPacket* packet = ring.head; packet != nullptr && packet->sent_at <= time;
       packet = packet->next) {
    size_losses_.add_packet(path, *packet, {.is_certain = are_lost && packet->frame_count == 1});
    ring.clear_outer_size(*packet);
  }
}

void DeliveryTracker::discard_ambiguous_packets(PathLog& log, const DeliveryReport& report) {
  if (log.ring.base_count || report.get_count() != count_seed_ || report.has_key()) {
    return;
  }
  abandon_packets(report.get_path(), count_seed_received_at_);
  store_.free_packets(log.ring, log.ring.find_packet_after(count_seed_received_at_));
  set_base(log, report);
}

std::optional<protocol::MissingFrame> DeliveryTracker::find_missing_frame(const PathLog& log,
                                                                          PathId id,
                                                                          Time now) const {
  const protocol::Path& path = lanes_.get_path(id);
  const Time resend_start = std::max(path.get_drained_until(session_), log.overtaken_until);
  const SentPacket* packet = log.ring.head;
  while (packet != nullptr &&
         (packet->sent_at <= resend_start || !can_deliver(*packet, path.get_mtu().get_limit()))) {
    packet = packet->next;
  }
  if (packet == nullptr) {
    return std::nullopt;
  }
  const protocol::MissingFrame missing = {packet->sent_at, packet->outer_size, packet->is_repeat,
                                          packet->next == nullptr};
  return lanes_.should_repeat(id, missing, session_, now) ? std::optional(missing) : std::nullopt;
}

protocol::MarkerVerdict DeliveryTracker::on_marker_report(const paths::LastFrame& last_frame,
                                                          wire::Cookie cookie, Time marker_time,
                                                          Time now) {
  const DeliveryReport report(last_frame);
  const protocol::Path& path = lanes_.get_path(report.get_path());
  PathLog& log = get_log(report.get_path());
  SentRing& ring = log.ring;
  protocol::MarkerVerdict verdict = {.drained_until = marker_time};
  if (marker_time <= path.get_drained_until(session_)) {
    return verdict;
  }
  const bool follows_all_frames = marker_time > path.get_last_sent() &&
                                  (ring.tail == nullptr || ring.tail->sent_at <= marker_time);
  if (follows_all_frames) {
    discard_ambiguous_packets(log, report);
  }
  const Duration idle_time =
      std::chrono::microseconds(std::min<uint64_t>(last_frame.idle_us(), kMaxReadingAge / 1us));
  const bool is_found =
      acknowledge_packets(log, report, follows_all_frames ? marker_time : now, follows_all_frames,
                          /*arrival_time=*/kDistantPast, get_latest_delivery(cookie, idle_time));

  if (const Time time = std::min(log.ambiguous_until, marker_time);
      ring.head != nullptr && ring.head->sent_at <= time) {
    // The marker has followed these frames, so no fence will discard them.
    abandon_packets(report.get_path(), time);
    store_.free_packets(ring, ring.find_packet_after(time));
    ring.base_count = report.get_count();
    log.base = Base::kUnverified;
  }
  const bool names_predecessor_frame =
      !is_found && report.has_key() && log.acknowledged_until == kDistantPast &&
      log.offloaded_at == kDistantPast && ring.uncopied_until == kDistantPast &&
      ring.head != nullptr && ring.head->sent_at > marker_time;
  if ((ring.head == nullptr || names_predecessor_frame) && report.is_counted() &&
      is_count_ahead(ring, report)) {
    set_base(log, report);
  }

  // A marker can overtake a frame inside either kernel, so only the count proves its arrival.
  const Time settled_until = update_settled_time(log, marker_time, now);
  const bool is_offloaded = log.offloaded_at > settled_until;
  if (is_offloaded && (has_uncounted_packet(ring, settled_until, marker_time) ||
                       (log.recent_missing_count != 0 && log.mismatched_at > settled_until))) {
    verdict.drained_until = settled_until;
    verdict.recheck_delay =
        std::clamp<Duration>(marker_time - log.offloaded_at, 100us, kOffloadQueueTime);
  }
  if (is_found && follows_all_frames &&
      (!is_offloaded || marker_time - log.offloaded_at >= kOffloadQueueTime)) {
    verdict.missing_frame = find_missing_frame(log, report.get_path(), now);
  }
  // Under a steady stream, no marker follows the last frame until the lanes hold those of its size.
  const Time lost_until = verdict.missing_frame ? marker_time : verdict.drained_until;
  for (const SentPacket* packet = is_found ? ring.head : nullptr;
       packet != nullptr && packet->sent_at <= lost_until; packet = packet->next) {
    verdict.puts_mtu_in_doubt |= packet->sent_at > path.get_mtu().get_passed_at() &&
                                 packet->outer_size > protocol::kMinPathMtu && !packet->is_large();
  }
  if (verdict.missing_frame) {
    advance_time(log.unmatched_marker_time, marker_time);
    return verdict;
  }
  abandon_packets(report.get_path(), verdict.drained_until,
                  /*are_lost=*/is_found && log.base != Base::kUnverified &&
                      log.overtaken_until == kDistantPast);
  if (follows_all_frames && ring.find_packet_after(verdict.drained_until) == nullptr) {
    // Whatever the path has delivered, the next frame follows it.
    store_.free_packets(ring, nullptr);
    set_base(log, report);
  }
  return verdict;
}

bool DeliveryTracker::on_fence_report(const paths::LastFrame& last_frame, Time last_delivery,
                                      Time resend_start, bool may_hold_earlier_frames,
                                      const LossHandler& on_loss) {
  const DeliveryReport report(last_frame);
  PathLog& log = get_log(report.get_path());
  // The path is FIFO, so nothing behind its last delivered frame has arrived.
  const bool is_found = acknowledge_packets(log, report, last_delivery, /*is_final=*/true);
  const Time lost_at = log.recent_missing_count != 0 ? log.mismatched_at : log.lost_at;
  if (log.offloaded_at >= log.acknowledged_until &&
      lost_at > log.acknowledged_until - protocol::kSilenceDuration) {
    // On a path that loses frames, one loss and one reordering can leave the count as expected.
    advance_time(log.overtaken_until, log.acknowledged_until + kOffloadReorderTime);
  }
  if (is_count_ahead(log.ring, report)) {
    // The excess is more likely the rest of the last frame's burst than the previous process's.
    advance_time(log.overtaken_until,
                 std::min(log.ambiguous_until, log.acknowledged_until + kOffloadReorderTime));
  }
  // A frame of the previous process precedes all copies. That is relied on only while the path can
  // hold one, because a frame that the underlay has altered matches no copy either.
  const uint32_t first_discarded = last_frame.first_discarded_fingerprint();
  const bool may_precede_ring = may_hold_earlier_frames && log.offloaded_at == kDistantPast &&
                                (report.has_key() || first_discarded > wire::kNoFrameFingerprint);
  const SentPacket* first_lost = is_found || may_precede_ring ? log.ring.head : nullptr;
  for (const SentPacket* packet = log.ring.head; packet != nullptr; packet = packet->next) {
    if ((first_discarded != 0 && packet->has_body() &&
         wire::get_fingerprint(packet->get_bytes()) == first_discarded) ||
        (first_lost == nullptr && packet->sent_at > last_delivery)) {
      first_lost = packet;
    }
  }
  bool is_lost = false;
  for (SentPacket* packet = log.ring.head; packet != nullptr; packet = packet->next) {
    is_lost |= packet == first_lost;
    const bool is_certain = is_lost && packet->sent_at > log.overtaken_until;
    if (!is_certain || !packet->has_body() || packet->sent_at <= resend_start) {
      size_losses_.add_packet(report.get_path(), *packet, {.is_certain = is_certain});
    } else if (!on_loss(*packet)) {
      // A repair may have delivered the frame without a count, so only its receipt can tell.
      size_losses_.add_packet(report.get_path(), *packet, {});
    }
  }
  store_.free_packets(log.ring, nullptr);
  set_base(log, report);
  return std::exchange(log.ring.uncopied_tcp_until, kDistantPast) > resend_start;
}

void DeliveryTracker::save(state::DeliveryTracker& saved, HeldFrameCodec& codec) const {
  saved.set_count_seed(count_seed_);
  saved.set_unidentified_paths(unidentified_paths_);
  size_losses_.save(saved);
  visit_paths(logged_paths_, [&](PathId path) {
    const PathLog& log = *logs_[path];
    const SentRing& ring = log.ring;
    // More copies would prolong the handover's pause.
    bool is_copied = ring.head == nullptr || ring.is_pinned ||
                     store_.get_used_bytes() <=
                         (session_.is_unleased() ? kSavedUnleasedBytes : kSmallCapacityBytes);
    for (const SentPacket* packet = ring.head; packet != nullptr && is_copied;
         packet = packet->next) {
      is_copied = packet->has_body();
    }
    if (!is_copied) {
      saved.set_uncopied_paths(saved.uncopied_paths() | to_path_set(path));
      for (const SentPacket* packet = ring.head; packet != nullptr; packet = packet->next) {
        if (packet->is_large()) {
          size_losses_.save_packet(path, *packet, saved);
        }
      }
      return;
    }
    state::SentRing& saved_ring = *saved.add_rings();
    saved_ring.set_path(path);
    saved_ring.set_uncopied_until(
        protocol::write_time(std::max(ring.uncopied_until, ring.uncopied_tcp_until)));
    saved_ring.set_overtaken_until(protocol::write_time(log.overtaken_until));
    if (ring.base_count) {
      saved_ring.set_base_count(*ring.base_count);
    }
    saved_ring.set_base(static_cast<uint32_t>(log.base));
    saved_ring.set_acknowledged_header_hash(log.acknowledged_key.header_hash);
    saved_ring.set_acknowledged_body_hash(log.acknowledged_key.body_hash);
    saved_ring.set_acknowledged_repeat_count(log.acknowledged_key.repeat_count);
    for (const SentPacket* packet = ring.head; packet != nullptr; packet = packet->next) {
      state::SentFrame& saved_copy = *saved_ring.add_frames();
      saved_copy.set_lane(packet->lane);
      saved_copy.set_outer_size(packet->outer_size);
      saved_copy.set_is_offloaded(packet->is_offloaded);
      codec.save_frame(packet->get_bytes(), *packet->encapsulation, packet->sent_at,
                       *saved_copy.mutable_frame());
    }
  });
}

void DeliveryTracker::restore(const state::DeliveryTracker& saved, const HeldFrameCodec& codec,
                              Time now) {
  count_seed_ = saved.count_seed();
  count_seed_received_at_ = now;
  unidentified_paths_ = saved.unidentified_paths();
  for (const state::SizeLoss& loss : saved.size_losses()) {
    size_losses_.restore(loss);
  }
  for (const state::SentRing& saved_ring : saved.rings()) {
    protocol::check_state(saved_ring.path() < protocol::kPathCount &&
                              saved_ring.base() <= static_cast<uint32_t>(Base::kUnverified),
                          "sent ring");
    PathLog& log = get_log(saved_ring.path());
    log.base = saved_ring.has_base() ? static_cast<Base>(saved_ring.base()) : Base::kVerified;
    log.ring.uncopied_until = protocol::read_time(saved_ring.uncopied_until());
    log.overtaken_until =
        saved_ring.has_base() ? protocol::read_time(saved_ring.overtaken_until()) : kDistantPast;
    log.ring.base_count =
        saved_ring.has_base_count() ? std::optional(saved_ring.base_count()) : std::nullopt;
    log.acknowledged_key = {saved_ring.acknowledged_header_hash(),
                            saved_ring.acknowledged_body_hash(),
                            saved_ring.acknowledged_repeat_count()};
    for (const state::SentFrame& saved_copy : saved_ring.frames()) {
      const auto [frame, encapsulation] = codec.read_frame(saved_copy.frame());
      protocol::check_state(saved_copy.lane() < wire::kLaneCount &&
                                (saved_copy.outer_size() <= protocol::kMinPathMtu ||
                                 frame.bytes.size() >= wire::kRecordedHeadersSize),
                            "sent frame");
      const Time sent_at = protocol::read_time(saved_copy.frame().enqueued_at());
      log.offloaded_at = saved_copy.is_offloaded() ? sent_at : log.offloaded_at;
      store_.add_packet(log.ring,
                        {.encapsulation = encapsulation.get(),
                         .sent_at = sent_at,
                         .frame_size = static_cast<uint32_t>(frame.bytes.size()),
                         .outer_size = static_cast<uint16_t>(saved_copy.outer_size()),
                         .lane = static_cast<uint8_t>(saved_copy.lane()),
                         .is_offloaded = saved_copy.is_offloaded(),
                         .is_unleased = session_.is_unleased()},
                        frame);
    }
  }
  visit_paths(saved.uncopied_paths(), [&](PathId path) {
    PathLog& log = get_log(path);
    log.base = Base::kVerified;
    log.ring.base_count.reset();
    log.ring.uncopied_until = now;
  });
}

}  // namespace overlay::datapath
