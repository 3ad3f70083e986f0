#include "datapath/adopted/punt_tracker.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A VXLAN device passes a packet on within one softirq.
constexpr protocol::Duration kWaitPollInterval = 50us;
constexpr protocol::Duration kPollInterval = 1ms;

/// A group is overloaded if its backlog has at least this many frames, and has shrunk by less than
/// an eighth of the delivered followers in each of several windows. TCP never lets such a backlog
/// end, because it sends a frame for each that is delivered.
constexpr size_t kMinOverloadSize = 256;
constexpr uint32_t kWindowSize = 512;
constexpr int kStagnantWindowCount = 3;
/// The frames that a sender has held during an outage arrive as fast, but come to an end.
constexpr protocol::Duration kMinStagnationDuration = 100ms;
/// Other protocols do not repair a drop, so they are dropped only once the receive queue overflows.
/// The worker sees this usage then, because it has just read a batch.
constexpr double kMaxQueueUsage = 15.0 / 16;

uint32_t get_punted_count(FlowGroup& group) {
  return std::atomic_ref(group.punted_counts[0]).load() +
         std::atomic_ref(group.punted_counts[1]).load();
}

bool has_admitted_packets(FlowGroup& group) {
  return std::ranges::any_of(group.admitted_counts,
                             [](int32_t& count) { return std::atomic_ref(count).load() > 0; });
}

bool is_tcp_frame(wire::Bytes frame) {
  const wire::LinkHeader link = wire::parse_link_header(frame);
  return frame.size() >= link.size + wire::kIpv4HeaderSize &&
         frame[link.size + (link.ether_type == wire::kEtherTypeIpv4 ? 9 : 6)] == wire::kProtocolTcp;
}

}  // namespace

PuntTracker::PuntTracker(Context& context, LocalPorts& ports, Uplink& uplink, ReceiveMaps& maps,
                         std::function<bool()> has_open_gaps)
    : context_(context),
      ports_(ports),
      uplink_(uplink),
      maps_(maps),
      has_open_gaps_(std::move(has_open_gaps)) {
  for (const auto& [key, port] : ports.get_all()) {
    // An earlier process had a Hold for these, which expires with its period.
    if (ReceivePort* entry = port->queue->empty() ? nullptr : maps.find_port(key)) {
      for (FlowGroup& group : entry->groups) {
        holds_[&group] = {port->queue, add_outstanding_punt(group), /*is_numbered=*/false};
      }
    }
  }
}

PuntTracker::~PuntTracker() {
  for (const auto& [group, queue] : waits_) {
    --queue->kernel_wait_count;
  }
}

bool PuntTracker::begin_batch(std::span<const InboundPacket> packets) {
  for (const InboundPacket& packet : packets) {
    if (is_punt_ttl(packet.ttl)) {
      add_punt(packet);
    }
  }
  for (const Punts& punts : batch_) {
    if (has_admitted_packets(*punts.group)) [[unlikely]] {
      if (const LocalPort* port = ports_.find(punts.destination);
          port != nullptr && waits_.try_emplace(punts.group, port->queue).second) {
        ++port->queue->kernel_wait_count;
      }
    }
  }
  return !batch_.empty();
}

void PuntTracker::add_punt(const InboundPacket& packet) {
  const wire::Codec* codec = context_.config.codecs[packet.format];
  wire::TunnelHeader header = {};
  if (codec != nullptr) {
    // The classifier has also counted a packet with an invalid option, which still has its frame.
    std::ignore = codec->decode_header(packet.payload, header);
  }
  if (header.frame.empty()) {
    return;
  }
  const VmKey destination = {header.vni, wire::load_mac(header.frame.data())};
  ReceivePort* port = maps_.find_port(destination);
  if (port == nullptr) {
    return;
  }
  FlowGroup* group = &port->groups[select_flow_group(wire::load_mac(&header.frame[6]))];
  if (batch_.empty() || batch_.back().group != group || batch_.back().ttl != packet.ttl) {
    batch_.push_back({destination, group, packet.ttl, false, is_tcp_frame(header.frame), 0});
  }
  batch_.back().is_numbered |= header.sequence_option != nullptr;
  ++batch_.back().count;
}

void PuntTracker::finish_batch() {
  for (const Punts& punts : batch_) {
    const LocalPort* port = ports_.find(punts.destination);
    if (port != nullptr && has_waiting_frames(*port->queue, punts.is_numbered)) {
      const auto [hold, is_new] = holds_.try_emplace(punts.group);
      if (is_new) {
        hold->second = {port->queue, add_outstanding_punt(*punts.group), punts.is_numbered};
      }
      hold->second.is_numbered |= punts.is_numbered;
    }
    subtract_punts(*punts.group, punts.ttl - kFirstPuntTtl, punts.count);
    if (port != nullptr) {
      check_overload(punts, *port->queue);
    }
  }
  batch_.clear();
  release_groups();
}

bool PuntTracker::has_waiting_frames(const ReceiveQueue& queue, bool is_numbered) const {
  return !queue.empty() || (is_numbered && has_open_gaps_());
}

uint32_t PuntTracker::add_outstanding_punt(FlowGroup& group) const {
  const uint32_t period = std::atomic_ref(maps_.tables->period).load();
  ++std::atomic_ref(group.punted_counts[period % 2]);
  return period;
}

void PuntTracker::subtract_punts(FlowGroup& group, uint32_t period, uint32_t count) const {
  if (!is_live_period(period, std::atomic_ref(maps_.tables->oldest_period).load())) {
    return;
  }
  // A packet that has missed the classifier can have such a TTL by chance.
  const std::atomic_ref punted_count(group.punted_counts[period % 2]);
  uint32_t value = punted_count.load();
  while (!punted_count.compare_exchange_weak(value, value - std::min(value, count))) {
  }
}

void PuntTracker::check_overload(const Punts& punts, const ReceiveQueue& queue) {
  const size_t size =
      get_punted_count(*punts.group) + (queue.is_stalled ? 0 : queue.get_frame_count());
  if (size < kMinOverloadSize || punts.ttl < kFirstPuntTtl + kFollowerTtlOffset) {
    backlogs_.erase(punts.group);
    return;
  }
  const Backlog new_backlog = {.start_size = size, .stagnant_since = context_.now};
  Backlog& backlog = backlogs_.try_emplace(punts.group, new_backlog).first->second;
  backlog.follower_count += punts.count;
  if (backlog.follower_count < kWindowSize) {
    return;
  }
  const bool is_stagnant = size + backlog.follower_count / 8 > backlog.start_size;
  backlog = is_stagnant
                ? Backlog{size, 0, backlog.stagnant_window_count + 1, backlog.stagnant_since}
                : new_backlog;
  if (backlog.stagnant_window_count < kStagnantWindowCount) {
    return;
  }
  const bool is_lasting = context_.now - backlog.stagnant_since >= kMinStagnationDuration;
  const Overload overload = uplink_.get_receive_queue_usage() >= kMaxQueueUsage ? Overload::kAll
                            : punts.is_tcp && is_lasting                        ? Overload::kTcp
                                                                                : Overload::kNone;
  if (const std::atomic_ref current(punts.group->overload); overload > current.load()) {
    current.store(overload);
    overloads_[punts.group] = uplink_.mark_backlog();
    backlogs_.erase(punts.group);
  }
}

void PuntTracker::release_groups() {
  absl::erase_if(waits_, [&](const auto& entry) {
    if (has_admitted_packets(*entry.first)) {
      return false;
    }
    --entry.second->kernel_wait_count;
    ports_.schedule_retry();
    return true;
  });
  absl::erase_if(holds_, [&](const auto& entry) {
    const auto& [group, hold] = entry;
    if (has_waiting_frames(*hold.queue, hold.is_numbered)) {
      return false;
    }
    subtract_punts(*group, hold.period, 1);
    return true;
  });
  // A count that outlasts the backlog is of dropped packets.
  absl::erase_if(overloads_, [&](const auto& entry) {
    const auto& [group, token] = entry;
    const auto hold = holds_.find(group);
    if (get_punted_count(*group) != 0 &&
        (!uplink_.is_backlog_read(token) ||
         (hold != holds_.end() && !hold->second.queue->is_stalled))) {
      return false;
    }
    std::atomic_ref(group->overload).store(Overload::kNone);
    return true;
  });
}

protocol::Time PuntTracker::get_deadline() const {
  if (maps_.requested_drain.load() != started_drain_) {
    return protocol::kDistantPast;
  }
  if (!waits_.empty()) {
    return polled_at_ + kWaitPollInterval;
  }
  return drain_token_ || !holds_.empty() || !overloads_.empty() ? polled_at_ + kPollInterval
                                                                : protocol::kNever;
}

bool PuntTracker::run_timers() {
  polled_at_ = context_.now;
  release_groups();
  return advance_drain();
}

bool PuntTracker::advance_drain() {
  if (const uint64_t drain = maps_.requested_drain.load(); drain != started_drain_) {
    // The confirmation follows in a later call, so the worker has run its pending tasks by then.
    started_drain_ = drain;
    drain_token_ = uplink_.mark_backlog();
    return false;
  }
  if (!drain_token_ || !uplink_.is_backlog_read(*drain_token_)) {
    return false;
  }
  drain_token_.reset();
  for (auto& [group, hold] : holds_) {
    const uint32_t earlier_period = std::exchange(hold.period, add_outstanding_punt(*group));
    subtract_punts(*group, earlier_period, 1);
  }
  maps_.confirmed_drains[context_.config.worker_index] = started_drain_;
  return true;
}

}  // namespace overlay::datapath
