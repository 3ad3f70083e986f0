#include "datapath/backlog.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

/// A fraction of any uplink's receive queue.
constexpr uint32_t kWindowFrameCount = 1024;
/// Every peer with a backlog advances in every step, however many there are.
constexpr uint32_t kMinStepFrameCount = 4;
/// Keeps a backlog shrinking on a slow or lossy path.
constexpr Duration kMaxPause = 50ms;
constexpr Duration kCongestionCheckInterval = 1ms;
/// A switch's backlog is younger, and a pause would add a round trip to its delay.
constexpr Duration kMinPausedAge = 10ms;

uint64_t get_flow_bit(VmKey source, uint32_t flow_hash) {
  return uint64_t{1} << (wire::mix_bits(source.mac ^ uint64_t{flow_hash} << 32 ^ source.vni) >> 58);
}

}  // namespace

Backlog::Backlog(Context& context) : context_(context) {
  for (LaneQueue& lane : lanes_) {
    lane.queue.group = &group_;
  }
}

Backlog::~Backlog() {
  for (LaneQueue& lane : lanes_) {
    context_.hold_pool.clear(lane.queue, kDropUnknownDestination);
  }
}

HoldQueue& Backlog::edit_queue(size_t lane) {
  lanes_[lane].flows = lanes_[lane].sources = UINT64_MAX;
  return lanes_[lane].queue;
}

protocol::LaneSet Backlog::get_holding_lanes() const {
  protocol::LaneSet lanes = 0;
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    lanes |= lanes_[lane].queue.empty() ? 0 : 1U << lane;
  }
  return lanes;
}

bool Backlog::may_hold_flow(size_t index, VmKey source, uint32_t flow_hash) const {
  const LaneQueue& lane = lanes_[index];
  return !lane.queue.empty() && (lane.flows & get_flow_bit(source, flow_hash)) != 0 &&
         (lane.sources & get_flow_bit(source, 0)) != 0;
}

void Backlog::add_frame(size_t index, HeldFrame* frame, uint32_t flow_hash) {
  LaneQueue& lane = lanes_[index];
  if (lane.queue.empty()) {
    lane.flows = lane.sources = 0;
    large_frame_lanes_ &= ~(1U << index);
  }
  large_frame_lanes_ |=
      wire::kOuterHeaderSize + frame->size > protocol::kBasePathMtu ? 1U << index : 0;
  lane.flows |= get_flow_bit(frame->owner, flow_hash);
  lane.sources |= get_flow_bit(frame->owner, 0);
  ++added_count_;
  if (protocol::has_lane(switch_lanes_, index)) {
    context_.hold_pool.extend_capacity(context_.now + 2 * kMaxPause);
  }
  context_.hold_pool.push(lane.queue, frame);
}

void Backlog::add_lost_frames(size_t lane, HoldQueue& frames) {
  HoldPool& pool = context_.hold_pool;
  HoldQueue& queue = edit_queue(lane);
  lanes_[lane].lost_before = context_.now;
  while (!queue.empty()) {
    pool.push(frames, pool.pop(queue));
  }
  while (!frames.empty()) {
    pool.push(queue, pool.pop(frames));
  }
}

bool Backlog::holds_earlier_frame(size_t index, Time time) const {
  const LaneQueue& lane = lanes_[index];
  return !lane.queue.empty() && lane.queue.front()->enqueued_at <= std::max(time, lane.lost_before);
}

Time Backlog::get_release_time(Time answered_until) const {
  if (stalled_since_ != protocol::kNever) {
    return context_.now +
           std::clamp((context_.now - stalled_since_) / 8, kCongestionCheckInterval, kMaxPause);
  }
  if (!is_releasing_) {
    return protocol::kNever;
  }
  return std::max(answered_until >= paused_at_ ? protocol::kDistantPast : paused_at_ + kMaxPause,
                  context_.release_debt != 0 ? context_.now + kCongestionCheckInterval
                                             : protocol::kDistantPast);
}

bool Backlog::start_release(Time answered_until) {
  for (LaneQueue& lane : lanes_) {
    lane.queue.reachable_until =
        can_reply_ ? answered_until + protocol::kLeaseDuration : protocol::kNever;
  }
  if (context_.is_uplink_stalled && get_holding_lanes() != 0) {
    stalled_since_ = std::min(stalled_since_, context_.now);
    added_count_ = 0;
    return false;
  }
  stalled_since_ = protocol::kNever;
  if (is_releasing_ && context_.now < get_release_time(answered_until)) {
    return false;
  }
  // Frames that piled up while the lanes were blocked do not count as new.
  const uint32_t new_count = is_releasing_ ? added_count_ : 0;
  added_count_ = 0;
  window_budget_ = (is_releasing_ && window_budget_ != 0 ? window_budget_ : kWindowFrameCount);
  window_budget_ += new_count;
  step_budget_ =
      std::min(window_budget_, std::max(context_.release_quota, kMinStepFrameCount) + new_count);
  return true;
}

HeldFrame* Backlog::release_frame(size_t lane) {
  --window_budget_;
  // A further frame could expire in the queue of a stalled uplink.
  step_budget_ = context_.is_uplink_stalled ? 0 : step_budget_ - 1;
  context_.release_quota -= context_.release_quota != 0 ? 1 : 0;
  HeldFrame* frame = context_.hold_pool.pop(lanes_[lane].queue);
  resent_at_ = frame->enqueued_at <= lanes_[lane].lost_before ? context_.now : resent_at_;
  return frame;
}

bool Backlog::finish_release(bool can_reply) {
  can_reply_ = can_reply;
  is_releasing_ = std::exchange(step_budget_, 0) == 0;
  const auto is_old = [&](const LaneQueue& lane) {
    return !lane.queue.empty() && context_.now - lane.queue.front()->enqueued_at > kMinPausedAge;
  };
  if (window_budget_ != 0 || !can_reply || std::ranges::none_of(lanes_, is_old)) {
    return false;
  }
  paused_at_ = context_.now;
  return true;
}

void Backlog::set_timeout(Duration timeout) {
  if (timeout > kMaxHoldTime) {
    context_.hold_pool.extend_capacity(context_.now + protocol::kMaxPacketLifetime);
  }
  for (LaneQueue& lane : lanes_) {
    lane.queue.can_expire = timeout <= kMaxHoldTime || lane.queue.empty() ||
                            context_.now - lane.queue.front()->enqueued_at > timeout;
  }
}

void Backlog::reserve_switch_memory(protocol::LaneSet switching_lanes) {
  switch_lanes_ = switching_lanes | (switch_lanes_ & get_holding_lanes());
  if (switch_lanes_ != 0) {
    context_.hold_pool.extend_capacity(context_.now + 2 * kMaxPause);
  }
}

}  // namespace overlay::datapath
