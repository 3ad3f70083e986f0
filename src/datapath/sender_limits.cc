#include "datapath/sender_limits.h"

#include <limits>
#include <numeric>

#include "datapath/control_handler.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using Seconds = std::chrono::duration<double>;

constexpr size_t kWindowPacketCount = 1024;
/// Fractions of the receive queue. Limits begin at the second. For kLimitDuration after one, they
/// are sent from the first, which shortens the other tenants' delay.
constexpr double kLowWatermark = 0.125;
constexpr double kHighWatermark = 0.5;
constexpr double kReadRateShare = 0.75;
constexpr double kDecayFactor = 0.875;
/// A longer interval between two batches was a pause, which says nothing about the read rate.
constexpr Duration kMaxBatchInterval = 4ms;
/// A pause that can fill half of the queue at a rate that the worker keeps up with.
constexpr Duration kMinPauseDuration = 50ms;
constexpr size_t kMaxLimitsPerWindow = 64;
constexpr Duration kLimitDuration = 1s;
/// A limit grows by its initial rate in this time, so that a flood returns gradually.
constexpr Duration kGrowthInterval = 250ms;
constexpr Duration kBurstDuration = 10ms;
constexpr size_t kPayloadSize = 16;

/// The cap that reduces the sum of `demands` to `capacity`, or infinity if they fit.
double compute_fair_share(std::vector<double> demands, double capacity) {
  std::ranges::sort(demands);
  for (size_t index = 0; index < demands.size(); capacity -= demands[index++]) {
    if (const double share = capacity / static_cast<double>(demands.size() - index);
        demands[index] > share) {
      return share;
    }
  }
  return std::numeric_limits<double>::infinity();
}

std::vector<double> list_counts(const auto& sources) {
  std::vector<double> counts;
  counts.reserve(sources.size());
  for (const auto& [source, count] : sources) {
    counts.push_back(count);
  }
  return counts;
}

double sum_counts(const std::vector<double>& counts) {
  return std::accumulate(counts.begin(), counts.end(), 0.0);
}

double get_burst_size(double frames_per_second) {
  return std::max(frames_per_second * Seconds(kBurstDuration).count(), double{kBatchSize});
}

}  // namespace

SenderLimits::SenderLimits(EngineTime& time, Counters& counters, Transmitter& transmitter,
                           Uplink& uplink, ControlHandler& control)
    : time_(time), counters_(counters), transmitter_(transmitter), uplink_(uplink) {
  control.register_handler(kSenderLimit, MessageRole::kReply, *this);
}

void SenderLimits::on_lease_request(wire::Ipv4Address host, const wire::ControlMessage& request) {
  replies_[{host, request.worker}] = {.type = kSenderLimit,
                                      .reply_format = request.reply_format,
                                      .reply_lane = request.reply_lane,
                                      .worker = request.worker,
                                      .incarnation = request.incarnation,
                                      .nonce = request.nonce};
}

void SenderLimits::count_frame(const InboundPacket& packet, uint32_t vni, const Vm* source) {
  const uint8_t worker = wire::is_lane_port(packet.source_port)
                             ? (packet.source_port - wire::kFirstLanePort) / wire::kLaneCount
                             : UINT8_MAX;
  ++frame_counts_[vni][{{packet.source, worker}, source != nullptr ? source->key.mac : 0}];
}

void SenderLimits::finish_batch(size_t packet_count) {
  const Duration interval = time_.now - std::exchange(last_batch_time_, time_.now);
  measured_time_ += is_measuring_ ? std::min(interval, kMaxBatchInterval) : Duration{};
  has_paused_in_window_ |= interval >= kMinPauseDuration;
  if ((window_packet_count_ += packet_count) < kWindowPacketCount) {
    return;
  }
  window_packet_count_ = 0;
  const double usage = uplink_.get_receive_queue_usage();
  if (std::exchange(has_paused_in_window_, false) && usage >= kHighWatermark) {
    pause_backlog_token_ = uplink_.mark_backlog();
  }
  if (pause_backlog_token_ && uplink_.is_backlog_read(*pause_backlog_token_)) {
    pause_backlog_token_.reset();
  }
  is_measuring_ = usage >= kLowWatermark && !pause_backlog_token_;
  if (!is_measuring_) {
    frame_counts_.clear();
    measured_time_ = {};
    return;
  }
  if (measured_time_ > Duration{} &&
      (usage >= kHighWatermark || last_sent_time_ > time_.now - kLimitDuration)) {
    last_sent_time_ = time_.now;
    send_limits();
  }
  decay_measurement();
}

void SenderLimits::decay_measurement() {
  measured_time_ = std::chrono::duration_cast<Duration>(measured_time_ * kDecayFactor);
  absl::erase_if(frame_counts_, [](auto& network) {
    absl::erase_if(network.second,
                   [](auto& source) { return (source.second *= kDecayFactor) < 0.5; });
    return network.second.empty();
  });
}

void SenderLimits::send_limits() {
  std::vector<double> network_counts;
  for (const auto& [vni, sources] : frame_counts_) {
    network_counts.push_back(sum_counts(list_counts(sources)));
  }
  const double network_share =
      compute_fair_share(network_counts, kReadRateShare * sum_counts(network_counts));
  // The excess of each source, its VNI, its key and its share.
  std::vector<std::tuple<double, uint32_t, SourceKey, double>> limits;
  for (const auto& [vni, sources] : frame_counts_) {
    const double share = compute_fair_share(list_counts(sources), network_share);
    for (const auto& [source, count] : sources) {
      if (count > share && replies_.contains(source.first)) {
        limits.emplace_back(count - share, vni, source, share);
      }
    }
  }
  std::ranges::sort(limits, std::greater());
  limits.resize(std::min(limits.size(), kMaxLimitsPerWindow));
  for (const auto& [excess, vni, source, share] : limits) {
    const auto& [worker, mac] = source;
    const double rate = std::min(share / Seconds(measured_time_).count(), double{UINT32_MAX});
    wire::ControlMessage reply = replies_.at(worker);
    reply.payload.resize(kPayloadSize);
    wire::store_big_endian(reply.payload.data(), vni);
    wire::store_big_endian(&reply.payload[4], mac);
    wire::store_big_endian(&reply.payload[12], static_cast<uint32_t>(rate));
    transmitter_.add_reply(worker.first, reply);
  }
}

void SenderLimits::on_message(Peer& /*peer*/, const InboundPacket& packet,
                              const wire::ControlMessage& message) {
  const protocol::Time now = time_.now;
  if (message.payload.size() < kPayloadSize) {
    ++counters_[kDropControlInvalid];
    return;
  }
  // Frames follow a request only during its lease, so this is a replay.
  if (protocol::get_request_time(message) < now - protocol::kLeaseDuration) {
    return;
  }
  const double rate = wire::load_big_endian<uint32_t>(&message.payload[12]);
  const VmKey source = {wire::load_big_endian<uint32_t>(message.payload.data()),
                        wire::load_big_endian<uint64_t>(&message.payload[4])};
  Limit& limit = limits_
                     .try_emplace({packet.source, source.vni, source.mac},
                                  Limit{.token_count = get_burst_size(rate), .refilled_at = now})
                     .first->second;
  limit.frames_per_second = rate;
  limit.received_at = last_received_time_ = now;
  on_limit(packet.source, source);
}

bool SenderLimits::has_current_limit(wire::Ipv4Address peer, VmKey source) const {
  const auto entry = limits_.find({peer, source.vni, source.mac});
  return entry != limits_.end() && time_.now - entry->second.received_at <= kLimitDuration;
}

bool SenderLimits::check_limit(const Peer& peer, const Vm& source, wire::MacAddress address) {
  time_.update_time();
  const protocol::Time now = time_.now;
  if (now - last_received_time_ > kLimitDuration) {
    limits_.clear();
  }
  const auto entry =
      limits_.find({peer.get_address(), source.key.vni, address == source.key.mac ? address : 0});
  if (entry == limits_.end() || now - entry->second.received_at > kLimitDuration) {
    return true;
  }
  Limit& limit = entry->second;
  const double rate =
      limit.frames_per_second * (1 + Seconds(now - limit.received_at) / kGrowthInterval);
  const Seconds elapsed = now - std::exchange(limit.refilled_at, now);
  limit.token_count = std::min(limit.token_count + rate * elapsed.count(), get_burst_size(rate));
  if (limit.token_count >= 1) {
    --limit.token_count;
    return true;
  }
  ++counters_[kDropOverload];
  if (source.port != nullptr) {
    ++source.port->counters[kVmSentDrops];
  }
  return false;
}

}  // namespace overlay::datapath
