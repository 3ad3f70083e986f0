#include "protocol/transport/congestion_monitor.h"

#include <algorithm>
#include <utility>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinQueueDelay = 50ms;
/// Twice this still repeats a request within a lease's duration.
constexpr Duration kMaxQueueDelay = 1s;
constexpr Duration kSampleLifetime = kLeaseDuration;
constexpr uint32_t kMinSilentPeerCount = 3;
/// The silent peers share one retransmission in this interval.
constexpr Duration kSilentPeerInterval = 40ms;
constexpr Duration kMaxSilentPeerBackoff = 1s;
/// Their backoffs can end together, and the end of an outage must not go unnoticed in between.
constexpr Duration kMaxRetransmissionGap = 25ms;
/// For all peers together. Each waits twice as long, so that a dead one cannot take every turn.
constexpr Duration kCongestedPollInterval = 100ms;

}  // namespace

void PeerCongestion::on_reply(Duration round_trip, Time now) {
  using Sample = HostCongestion::Sample;
  auto& samples = host_.samples_;
  const auto slot = std::ranges::find(samples.begin(), samples.end() - 1, this, &Sample::peer);
  std::shift_right(samples.begin(), slot + 1, 1);
  samples.front() = {this, round_trip, now};
  round_trip_ = round_trip;
  replied_at_ = now;
  on_requests_abandoned();
  if (round_trip <= kMinQueueDelay) {
    host_.prompt_reply_at_ = now;
    host_.silent_peer_count_ = 0;
  }
}

void PeerCongestion::on_timeout(Time asked_at) {
  if (silent_since_ <= host_.prompt_reply_at_ &&
      asked_at > std::max(host_.prompt_reply_at_, replied_at_)) {
    silent_since_ = asked_at;
    ++host_.silent_peer_count_;
  }
}

void PeerCongestion::on_requests_abandoned() {
  if (std::exchange(silent_since_, kDistantPast) > host_.prompt_reply_at_) {
    --host_.silent_peer_count_;
  }
}

Duration PeerCongestion::get_queue_delay(Time now) const {
  std::array<Duration, 3> round_trips;
  std::ranges::transform(host_.samples_, round_trips.begin(), [&](const auto& sample) {
    return now - sample.time < kSampleLifetime ? sample.round_trip : Duration{};
  });
  std::ranges::sort(round_trips);
  Duration delay = std::min(round_trips[1], kMaxQueueDelay);
  if (now - replied_at_ < delay) {
    // A peer that has just answered quickly is not behind the queue.
    delay = std::min(delay, round_trip_);
  }
  return delay > kMinQueueDelay ? delay : Duration{};
}

Duration PeerCongestion::get_backoff(Time now) const {
  const uint32_t count = host_.silent_peer_count_;
  return std::max(2 * get_queue_delay(now),
                  count < kMinSilentPeerCount
                      ? Duration{}
                      : std::min(count * kSilentPeerInterval, kMaxSilentPeerBackoff));
}

bool PeerCongestion::try_retransmission(Time sent_at, Time now) {
  const bool fills_gap =
      now - host_.retransmitted_at_ >= kMaxRetransmissionGap && get_queue_delay(now) == Duration{};
  if (!fills_gap && now < sent_at + get_backoff(now)) {
    return false;
  }
  host_.retransmitted_at_ = now;
  return true;
}

bool PeerCongestion::try_poll(Time sent_at, Time now) {
  if (get_queue_delay(now) == Duration{} ||
      now - kCongestedPollInterval < std::max(host_.polled_at_, sent_at + kCongestedPollInterval)) {
    return false;
  }
  host_.polled_at_ = now;
  return true;
}

}  // namespace overlay::protocol
