#include "tests/simulation/filter_checker.h"

#include <bit>

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

// The bounds of docs/protocol.md, plus 1% of clock drift and 10 ms for a handover.
constexpr int kHeartbeatFrameCount = 256;
constexpr Duration kMinHeartbeatInterval = 21ms;
constexpr Duration kMaxHeartbeatInterval = 506ms;
constexpr Duration kDetectionTime = 72ms;
constexpr int kDetectionRoundTripCount = 3;
/// Added if the replies are filtered in the format that works toward the receiver.
constexpr Duration kReplyRetryTime = 51ms;
/// Added after an outage: two retransmissions, one for each format of the reply.
constexpr Duration kBackoffTime = 405ms;
constexpr Duration kMaxBackoffTime = 2025ms;
constexpr Duration kMaxWaitTime = 500ms;
/// Lease, sweep, fence and drain, and then two MTU searches for a frame ahead in the lane.
constexpr int kWaitRoundTripCount = 30;
/// The timeouts of a marker and of a sweep, each four of the pair's own recent round trips.
constexpr int kTimeoutRoundTripCount = 8;
/// A format that was filtered may be fenced for 2 s, and is then tried again within 1 s.
constexpr Duration kFenceRecoveryTime = 3500ms;

}  // namespace

void FilterChecker::on_connectivity_changed(int source, int destination) {
  const Instant now = world_.scheduler.now();
  const Link& link = world_.underlay.get_link(source, destination);
  const Link& return_link = world_.underlay.get_link(destination, source);
  const wire::FormatSet blocked = link.get_blocked_formats();
  const wire::FormatSet blocked_back = return_link.get_blocked_formats();
  const auto can_answer = [&](int host) {
    return world_.hosts[host]->is_serving() && !world_.fleet.hosts[host].starts_unmanaged &&
           world_.hosts[host]->get_build_formats() == wire::kAllFormats;
  };
  const bool has_outage = !can_answer(source) || !can_answer(destination) ||
                          blocked == wire::kAllFormats || blocked_back == wire::kAllFormats ||
                          link.control_loss_share > 0 || return_link.control_loss_share > 0 ||
                          link.dead_route || return_link.dead_route;
  Pair& pair = pairs_[source][destination];
  if (pair.is_impaired) {
    pair.impaired_until = now;
  }
  if (std::exchange(pair.is_receiver_down, world_.hosts[destination]->get_bound_formats() == 0)) {
    pair.receiver_down_until = now;
  }
  pair.is_impaired = has_outage || blocked != 0;
  if (has_outage || blocked == 0) {
    pair.episode.reset();
    return;
  }
  const auto format = static_cast<wire::Format>(std::countr_zero(blocked));
  if (!pair.episode || pair.episode->format != format ||
      pair.episode->blocked_reply_formats != blocked_back) {
    pair.episode = {.format = format,
                    .blocked_reply_formats = blocked_back,
                    .started_at = now,
                    .follows_outage = now - pair.impaired_until < kBackoffTime ||
                                      now - pair.receiver_down_until < protocol::kLeaseDuration};
  }
}

void FilterChecker::on_packet_forwarded(const Packet& packet, Instant arrival) {
  auto& times = pairs_[packet.source][packet.destination].transit_times;
  const Duration transit_time = arrival - world_.scheduler.now();
  auto entry = times.lower_bound(arrival);
  if (entry != times.end() && entry->second >= transit_time) {
    return;
  }
  entry = times.insert_or_assign(entry, arrival, transit_time);
  while (entry != times.begin() && std::prev(entry)->second <= transit_time) {
    times.erase(std::prev(entry));
  }
}

Duration FilterChecker::get_round_trip(int sender, int receiver, Instant start) const {
  const auto get_one_way_time = [&](int source, int destination) {
    const auto& times = pairs_[source][destination].transit_times;
    const auto longest = times.lower_bound(start);
    // A packet may be read by one worker and handled by another.
    return (longest == times.end() ? Duration{} : longest->second) +
           2 * world_.fleet.hosts[destination].max_poll_latency;
  };
  return get_one_way_time(sender, receiver) + get_one_way_time(receiver, sender);
}

Duration FilterChecker::get_host_backoff(int host, Instant start) const {
  Duration round_trip{};
  for (int peer = 0; peer < world_.fleet.get_host_count(); ++peer) {
    round_trip = std::max(round_trip, get_round_trip(host, peer, start - protocol::kLeaseDuration));
  }
  return std::clamp(kTimeoutRoundTripCount * round_trip, kBackoffTime, kMaxBackoffTime);
}

void FilterChecker::on_frame_taken(int vm, FrameId id) {
  frames_.resize(std::max<size_t>(frames_.size(), id + 1));
  frames_[id] = {world_.fleet.vms[vm].network, world_.scheduler.now()};
}

void FilterChecker::on_frame_sent(const Packet& packet) {
  std::optional<Episode>& episode = pairs_[packet.source][packet.destination].episode;
  if (episode && packet.format == episode->format) {
    check_loss(packet, *episode);
  } else if (episode) {
    check_wait(packet, *episode);
  }
}

void FilterChecker::check_loss(const Packet& packet, Episode& episode) {
  const Instant now = world_.scheduler.now();
  const Duration round_trip = get_round_trip(packet.source, packet.destination, episode.started_at);
  Loss& loss = episode.losses_by_worker[packet.get_port_index() / wire::kLaneCount];
  ++world_.scheduler.statistics["frames lost to a filter within its bound"];
  const Duration age = now - episode.started_at;
  loss.counted_frame_count += age >= kMinHeartbeatInterval + round_trip ? 1 : 0;
  if (loss.counted_frame_count >= kHeartbeatFrameCount ||
      age >= kMaxHeartbeatInterval + round_trip) {
    loss.request_due_at = std::min(loss.request_due_at, now);
  }
  const bool is_reply_filtered =
      (episode.blocked_reply_formats & ~wire::to_set(packet.format)) != 0;
  const Duration limit = kDetectionTime + kDetectionRoundTripCount * round_trip +
                         (is_reply_filtered ? kReplyRetryTime : Duration{}) +
                         (episode.follows_outage ? kBackoffTime : Duration{});
  if (now > loss.request_due_at && now - loss.request_due_at > limit) {
    world_.scheduler.fail("P1 late fallback",
                          "h{} sent frame {} to h{} into a port filtered since {:.6f}; a request "
                          "was due at {:.6f}, and the limit is {:.6f} s after that",
                          packet.source, packet.frame_id.value(), packet.destination,
                          to_seconds(episode.started_at), to_seconds(loss.request_due_at),
                          to_seconds(limit));
  }
}

void FilterChecker::check_wait(const Packet& packet, const Episode& episode) {
  const History& history = world_.history;
  const TakenFrame& frame = frames_.at(packet.frame_id.value());
  // The frames of a move also wait for other hosts.
  for (size_t vm = 0; vm < world_.fleet.vms.size(); ++vm) {
    if (history.has_moved[vm] && world_.fleet.vms[vm].network == frame.network) {
      return;
    }
  }
  const Instant now = world_.scheduler.now();
  const Instant waiting_since = std::max(frame.time, episode.started_at);
  const Duration limit =
      kMaxWaitTime +
      kWaitRoundTripCount * get_round_trip(packet.source, packet.destination, waiting_since) +
      kTimeoutRoundTripCount * get_round_trip(packet.source, packet.destination,
                                              waiting_since - protocol::kLeaseDuration) +
      (episode.follows_outage ? get_host_backoff(packet.source, waiting_since) : Duration{});
  const PairHistory& pair = history.pairs[packet.source][packet.destination];
  if (now - waiting_since > limit && !pair.is_connected.has_value(now - limit, now, false) &&
      !pair.is_blocked[packet.format].has_value(now - limit - kFenceRecoveryTime, now, true)) {
    world_.scheduler.fail("P1 late resumption",
                          "frame {} from h{} to h{} has waited since {:.6f} beside a filtered "
                          "port, and the limit is {:.6f} s",
                          packet.frame_id.value(), packet.source, packet.destination,
                          to_seconds(waiting_since), to_seconds(limit));
  }
}

}  // namespace overlay::simulation
