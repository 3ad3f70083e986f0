#include "datapath/transport/gap.h"

#include <algorithm>

#include "protocol/state_fields.h"
#include "protocol/transport/path_messages.h"

namespace overlay::datapath {
namespace {

/// Keeps the positions of earlier numbers positive.
constexpr int64_t kFirstPosition = int64_t{1} << 32;

/// The position that follows the packet with `key`.
int64_t get_end_position(int64_t key) { return (key + 1) / 2; }

}  // namespace

void Gap::reset_stream(uint32_t stream_id, uint32_t next_number, bool is_synchronized) {
  skip_all();
  stream_id_ = stream_id;
  next_position_ = kFirstPosition + next_number;
  is_synchronized_ = is_synchronized;
}

protocol::Time Gap::get_oldest_time() const {
  const auto get_time = [](const auto& entry) { return entry.second.held_at; };
  return get_time(*std::ranges::min_element(held_, {}, get_time));
}

uint32_t Gap::get_end_number() const {
  return static_cast<uint32_t>(held_.empty() ? next_position_
                                             : get_end_position(held_.rbegin()->first));
}

void Gap::add_packet(int64_t key, Packet packet) {
  byte_count_ += packet.payload.size();
  vnis_.insert(packet.vni);
  held_.emplace(key, std::move(packet));
}

bool Gap::hold_packet(uint32_t number, Packet packet) {
  int64_t key = 2 * to_position(number);
  if (!packet.is_frame()) {
    // A marker follows every packet that arrived before it, even if those have overtaken it.
    key = std::max(key, 2 * to_position(get_end_number()));
  } else if (held_.contains(++key) || (is_synchronized_ && key < 2 * next_position_)) {
    return false;
  }
  packet.overtaking_count = overtaking_count_;
  add_packet(key, std::move(packet));
  if (is_synchronized_) {
    advance_position(next_position_);
  }
  return true;
}

void Gap::append_packet(Packet packet) {
  skip_all();
  packet.overtaking_count = overtaking_count_;
  byte_count_ += packet.payload.size();
  vnis_.insert(packet.vni);
  ready_.push_back(std::move(packet));
}

void Gap::advance_position(int64_t position) {
  while (!held_.empty() && held_.begin()->first / 2 <= position) {
    auto node = held_.extract(held_.begin());
    position = std::max(position, get_end_position(node.key()));
    ready_.push_back(std::move(node.mapped()));
  }
  next_position_ = position;
}

void Gap::skip_until(uint32_t number) {
  advance_position(std::max(next_position_, to_position(number)));
}

void Gap::skip_all() {
  is_synchronized_ = true;
  skip_until(get_end_number());
}

size_t Gap::synchronize(uint32_t first_unrepeated, uint32_t first_undelivered) {
  is_synchronized_ = true;
  const size_t count = std::erase_if(held_, [&](const auto& entry) {
    const bool is_repeated =
        entry.second.is_frame() && entry.first / 2 < to_position(first_unrepeated);
    byte_count_ -= is_repeated ? entry.second.payload.size() : 0;
    return is_repeated;
  });
  advance_position(to_position(first_undelivered));
  return count;
}

std::vector<Gap::Packet> Gap::take_ready_packets() {
  for (Packet& packet : ready_) {
    byte_count_ -= packet.payload.size();
    packet.role = is_overtaken(packet) ? wire::FrameRole::kOvertakenRepair : packet.role;
  }
  return std::exchange(ready_, {});
}

paths::Retransmission Gap::list_missing_frames(uint32_t number, bool may_extend) const {
  paths::Retransmission request;
  request.set_stream_id(stream_id_);
  request.set_first_number(get_next_number());
  request.set_is_unsynchronized(!is_synchronized_);
  if (!is_synchronized_) {
    return request;
  }
  const int64_t last_position = held_.rbegin()->first / 2;
  int64_t position = std::max(next_position_, to_position(number));
  for (; position < last_position && request.offsets_size() < protocol::kMaxRequestedFrameCount;
       ++position) {
    if (!held_.contains(2 * position + 1)) {
      request.add_offsets(position - next_position_);
    }
  }
  if (may_extend && position < last_position) {
    // A marker does not end the run of missing frames.
    auto next = held_.lower_bound(2 * position + 1);
    while (next != held_.end() && !next->second.is_frame()) {
      ++next;
    }
    request.set_further_count(
        std::min<int64_t>((next != held_.end() ? next->first / 2 : last_position) - position,
                          protocol::kMaxFurtherFrameCount));
    position += request.further_count();
  }
  request.set_end_number(position);
  return request;
}

void Gap::save(const state::HeldPacket& path, state::Engine& saved) const {
  const int64_t first_position =
      held_.empty() ? next_position_ : std::min(next_position_, held_.begin()->first / 2);
  for (const auto& [key, packet] : held_) {
    if (packet.payload.empty()) {
      continue;
    }
    state::HeldPacket& held = *saved.add_reordered_packets() = path;
    held.set_payload(packet.payload.data(), packet.payload.size());
    held.set_ecn(packet.ecn);
    held.set_is_marker(!packet.is_frame());
    held.set_held_at(protocol::write_time(packet.held_at));
    held.set_index(key - 2 * first_position);
    held.set_is_gap_confirmed(true);
    held.set_stream_id(stream_id_);
    held.set_next_number(first_position);
    held.set_is_unsynchronized(!is_synchronized_);
    held.set_is_overtaken(is_overtaken(packet));
  }
}

void Gap::restore_packet(const state::HeldPacket& saved, Packet packet) {
  packet.role = saved.is_overtaken() ? wire::FrameRole::kOvertakenRepair : packet.role;
  add_packet(2 * next_position_ + saved.index(), std::move(packet));
}

}  // namespace overlay::datapath
