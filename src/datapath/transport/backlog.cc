#include "datapath/transport/backlog.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

/// Every peer with a backlog advances in every step, however many there are.
constexpr uint32_t kMinStepFrameCount = 4;
constexpr Duration kMaxPause = 50ms;
constexpr Duration kCongestionCheckInterval = 1ms;
/// A switch's backlog is younger, and a window would add round trips to its delay.
constexpr Duration kMinPacedAge = 10ms;

uint64_t get_flow_bit(VmKey source, uint32_t flow_hash) {
  return uint64_t{1} << (wire::mix_bits(source.mac ^ uint64_t{flow_hash} << 32 ^ source.vni) >> 58);
}

}  // namespace

Backlog::~Backlog() {
  edit_queues([&](HoldQueue& queue) { context_.hold_pool.clear(queue, kDropUnknownDestination); });
}

Backlog::NetworkQueue& Backlog::get_queue(size_t lane, uint32_t vni) {
  lanes_.resize(wire::kLaneCount);
  has_queues_ = true;
  NetworkQueue& network = lanes_[lane].networks[vni];
  if (network.queue.empty()) {
    network.queue.group = &group_;
    network.queue.reachable_until = reachable_until_;
    network.flows = network.sources = 0;
  }
  return network;
}

bool Backlog::has_frames(size_t lane) const {
  return group_.frame_count != 0 &&
         std::ranges::any_of(lanes_[lane].networks,
                             [](const auto& entry) { return !entry.second.queue.empty(); });
}

void Backlog::visit_queues(size_t lane, const std::function<void(const HoldQueue&)>& visit) const {
  if (group_.frame_count == 0) {
    return;
  }
  for (const auto& [vni, network] : lanes_[lane].networks) {
    if (!network.queue.empty()) {
      visit(network.queue);
    }
  }
}

void Backlog::edit_queues(const std::function<void(HoldQueue&)>& edit) {
  for (LaneQueues& lane : lanes_) {
    for (auto& [vni, network] : lane.networks) {
      network.flows = network.sources = UINT64_MAX;
      edit(network.queue);
    }
  }
}

Time Backlog::get_oldest_time(size_t lane) const {
  Time time = protocol::kNever;
  visit_queues(lane,
               [&](const HoldQueue& queue) { time = std::min(time, queue.front()->enqueued_at); });
  return time;
}

protocol::LaneSet Backlog::get_holding_lanes() const {
  protocol::LaneSet lanes = 0;
  for (size_t lane = 0; lane < lanes_.size() && group_.frame_count != 0; ++lane) {
    lanes |= has_frames(lane) ? 1U << lane : 0;
  }
  return lanes;
}

bool Backlog::may_hold_flow(size_t lane, VmKey source, uint32_t flow_hash) const {
  const auto entry = lanes_[lane].networks.find(source.vni);
  return entry != lanes_[lane].networks.end() && !entry->second.queue.empty() &&
         (entry->second.flows & get_flow_bit(source, flow_hash)) != 0 &&
         (entry->second.sources & get_flow_bit(source, 0)) != 0;
}

bool Backlog::may_hold_frames_of(VmKey source) const {
  return group_.frame_count != 0 && std::ranges::any_of(lanes_, [&](const LaneQueues& lane) {
           const auto entry = lane.networks.find(source.vni);
           return entry != lane.networks.end() && !entry->second.queue.empty() &&
                  (entry->second.sources & get_flow_bit(source, 0)) != 0;
         });
}

bool Backlog::add_frame(size_t lane, HeldFrame* frame, uint32_t flow_hash) {
  const bool is_first = !has_frames(lane);
  last_added_at_ = context_.now;
  if (is_first) {
    large_frame_lanes_ &= ~(1U << lane);
  }
  large_frame_lanes_ |=
      wire::kOuterHeaderSize + frame->size > protocol::kBasePathMtu ? 1U << lane : 0;
  NetworkQueue& network = get_queue(lane, frame->owner.vni);
  network.flows |= get_flow_bit(frame->owner, flow_hash);
  network.sources |= get_flow_bit(frame->owner, 0);
  // Frames that pile up while the lanes are blocked are the backlog itself.
  added_count_ += limit_ != Limit::kNone ? 1 : 0;
  // Frames for a peer that answers wait only for this protocol, whose messages can be lost.
  const bool is_large_and_live = context_.now < reachable_until_ && !context_.is_uplink_stalled &&
                                 group_.byte_count > context_.config.hold_capacity_bytes / 8;
  if (protocol::has_lane(switch_lanes_, lane) || is_large_and_live) {
    context_.hold_pool.extend_capacity(context_.now + 2 * kMaxPause);
  }
  context_.hold_pool.push(network.queue, frame);
  return is_first || (limit_ == Limit::kWindow && stalled_since_ == protocol::kNever);
}

void Backlog::append_frames(size_t lane, HoldQueue& frames) {
  while (!frames.empty()) {
    NetworkQueue& network = get_queue(lane, frames.front()->owner.vni);
    network.flows = network.sources = UINT64_MAX;
    context_.hold_pool.push(network.queue, context_.hold_pool.pop(frames));
  }
}

void Backlog::add_lost_frames(size_t lane, HoldQueue& frames) {
  lanes_.resize(wire::kLaneCount);
  lanes_[lane].lost_before = context_.now;
  std::vector<HeldFrame*> lost_frames;
  while (!frames.empty()) {
    lost_frames.push_back(context_.hold_pool.pop(frames));
  }
  for (; !lost_frames.empty(); lost_frames.pop_back()) {
    NetworkQueue& network = get_queue(lane, lost_frames.back()->owner.vni);
    network.flows = network.sources = UINT64_MAX;
    context_.hold_pool.push_front(network.queue, lost_frames.back());
  }
}

bool Backlog::holds_earlier_frame(size_t lane, Time time) const {
  return has_frames(lane) && get_oldest_time(lane) <= std::max(time, lanes_[lane].lost_before);
}

Time Backlog::get_release_time() const {
  const Time now = context_.now;
  if (stalled_since_ != protocol::kNever) {
    return now + std::clamp((now - stalled_since_) / 8, kCongestionCheckInterval, kMaxPause);
  }
  if (limit_ == Limit::kNone) {
    return protocol::kNever;
  }
  if (context_.pacing_deficit != 0) {
    return now + kCongestionCheckInterval;
  }
  return limit_ == Limit::kWindow ? window_.get_deadline(now) : now;
}

bool Backlog::start_release(const protocol::PeerSession& session) {
  can_reply_ = !session.is_unleased();
  reachable_until_ =
      can_reply_ ? session.get_answered_until() + protocol::kLeaseDuration : protocol::kNever;
  for (LaneQueues& lane :
       std::span(lanes_).first(std::exchange(has_queues_, false) ? lanes_.size() : 0)) {
    std::erase_if(lane.networks, [](const auto& entry) { return entry.second.queue.empty(); });
    for (auto& [vni, network] : lane.networks) {
      network.queue.reachable_until = reachable_until_;
      has_queues_ = true;
    }
  }
  window_.advance_window(session.get_answered_until(), session.get_answered_route(), context_.now);
  if (context_.is_uplink_stalled && get_holding_lanes() != 0) {
    stalled_since_ = std::min(stalled_since_, context_.now);
    added_count_ = 0;
    return false;
  }
  stalled_since_ = protocol::kNever;
  if (limit_ != Limit::kNone && context_.pacing_deficit != 0) {
    return false;
  }
  limit_ = Limit::kNone;
  // Otherwise the turns that the window refuses could always end at the same network.
  last_vni_ = served_vni_;
  step_budget_ = std::max(context_.release_quota, kMinStepFrameCount) + added_count_;
  return true;
}

std::optional<Backlog::Turn> Backlog::select_turn(protocol::LaneSet lanes) {
  std::optional<Turn> turn;
  // A pseudorandom first lane, so that no network's turns always fall on the same one.
  const uint64_t first_lane = wire::mix_bits(++turn_count_) >> 32;
  for (size_t step = 0; step < lanes_.size() && lanes != 0 && step_budget_ != 0; ++step) {
    const uint8_t lane = (first_lane + step) % lanes_.size();
    const auto& networks = lanes_[lane].networks;
    if (protocol::has_lane(lanes, lane) && !networks.empty()) {
      const auto next = networks.upper_bound(last_vni_);
      const uint32_t vni = (next != networks.end() ? next : networks.begin())->first;
      // The differences wrap around, so the last network comes last.
      turn = !turn || vni - last_vni_ - 1 < turn->vni - last_vni_ - 1 ? Turn{lane, vni} : turn;
    }
  }
  if (turn) {
    last_vni_ = turn->vni;
  }
  return turn;
}

const HeldFrame* Backlog::get_first_frame(Turn turn) {
  auto& networks = lanes_[turn.lane].networks;
  const auto entry = networks.find(turn.vni);
  const HeldFrame* frame = entry != networks.end() ? entry->second.queue.front() : nullptr;
  if (frame == nullptr) {
    networks.erase(turn.vni);
  }
  return step_budget_ != 0 ? frame : nullptr;
}

Duration Backlog::get_age(Time time) const {
  Time oldest_time = time - kMinPacedAge;
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    oldest_time = std::min(oldest_time, get_oldest_time(lane));
  }
  return time - oldest_time;
}

bool Backlog::is_paced(const HeldFrame& frame) const {
  return can_reply_ && added_count_ == 0 && context_.now - frame.enqueued_at > kMinPacedAge;
}

bool Backlog::admit_frame(const HeldFrame& frame, const protocol::PeerSession& session) {
  if (!is_paced(frame)) {
    return true;
  }
  if (window_.is_idle(context_.now)) {
    window_.start_backlog(group_.frame_count, get_age(context_.now), session.get_round_trip(),
                          context_.now);
  }
  const bool is_admitted = window_.get_allowance(context_.now) != 0;
  limit_ = is_admitted ? limit_ : Limit::kWindow;
  return is_admitted;
}

HeldFrame* Backlog::release_frame(Turn turn) {
  HeldFrame* frame = context_.hold_pool.pop(lanes_[turn.lane].networks.at(turn.vni).queue);
  served_vni_ = turn.vni;
  if (is_paced(*frame)) {
    window_.on_frame_sent(context_.now);
  }
  added_count_ -= added_count_ != 0 ? 1 : 0;
  // A further frame could expire in the queue of a stalled uplink.
  step_budget_ = context_.is_uplink_stalled ? 0 : step_budget_ - 1;
  context_.release_quota -= context_.release_quota != 0 ? 1 : 0;
  resent_at_ = is_lost_frame(turn.lane, *frame) ? context_.now : resent_at_;
  return frame;
}

bool Backlog::finish_release() {
  added_count_ = 0;
  limit_ = std::exchange(step_budget_, 0) == 0 ? Limit::kStep : limit_;
  if (limit_ == Limit::kWindow) {
    window_.update_held_rate(group_.frame_count, get_age(last_added_at_));
    // The pool would otherwise evict what it was extended for, only because of the pace.
    context_.hold_pool.extend_capacity(window_.get_deadline(context_.now) + kMaxPause);
  }
  return limit_ != Limit::kNone && window_.needs_reply() && !window_.is_idle(context_.now);
}

void Backlog::set_timeout(Duration timeout) {
  if (timeout > kMaxHoldTime) {
    context_.hold_pool.extend_capacity(context_.now + protocol::kMaxPacketLifetime);
  }
  for (LaneQueues& lane : lanes_) {
    for (auto& [vni, network] : lane.networks) {
      HoldQueue& queue = network.queue;
      queue.can_expire = timeout <= kMaxHoldTime || queue.empty() ||
                         context_.now - queue.front()->enqueued_at > timeout;
    }
  }
}

void Backlog::reserve_switch_memory(protocol::LaneSet switching_lanes) {
  switch_lanes_ = switching_lanes | (switch_lanes_ & get_holding_lanes());
  if (switch_lanes_ != 0) {
    context_.hold_pool.extend_capacity(context_.now + 2 * kMaxPause);
  }
}

}  // namespace overlay::datapath
