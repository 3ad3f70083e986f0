#include "bridge/new_port_hold.h"

#include "bridge/residency.h"
#include "wire/headers.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;

constexpr auto kIdentificationTimeout = 1s;
/// Ends a release that the guest keeps up with, or whose frames were dropped on the way.
constexpr auto kReleaseTimeout = 500ms;
constexpr size_t kMaxStoredByteCount = 64 << 20;
constexpr size_t kAddressesSize = 12;
constexpr size_t kTagSize = 4;
/// The upper and lower halves of the port's ifindex, then those of the VNI.
constexpr size_t kTagCount = 4;

}  // namespace

NewPortHold::NewPortHold(Netlink& netlink, Steering& steering)
    : steering_(steering),
      gates_(steering.map_new_port_gates()),
      device_(netlink, steering, "ovnew%d", /*has_offloads=*/false),
      buffer_(HoldDevice::kMaxPacketSize) {}

NewPortHold::NewPortHold(Steering& steering, State state)
    : steering_(steering),
      gates_(steering.map_new_port_gates()),
      device_(steering, std::move(state.device)),
      buffer_(HoldDevice::kMaxPacketSize) {
  for (auto& [ifindex, frames] : state.frames) {
    for (const Frame& frame : frames) {
      stored_byte_count_ += frame.bytes.size();
    }
    backlogs_[ifindex].frames = std::move(frames);
  }
}

NewPortHold::State NewPortHold::export_state() const {
  State state = {.device = common::duplicate_descriptor(device_.get_descriptor())};
  for (const auto& [ifindex, backlog] : backlogs_) {
    state.frames[ifindex] = backlog.frames;
  }
  return state;
}

void NewPortHold::prepare_slots() {
  const int ifindex = device_.get_ifindex();
  // Another process has used the gates before this one, or during a handover that has failed.
  const bool is_new_owner = steering_.get_hold_device(kNewPortHoldDevice) != ifindex;
  for (uint32_t index = kFirstGuestSlot; index < kSlotCount; ++index) {
    const SteeringSlot& slot = steering_.get_slots()[index];
    uint64_t& gate = gates_->gates[index];
    if (slot.ifindex == 0) {
      store_shared(gate, kHoldActive);
    } else if (is_new_owner) {
      store_shared(gate, slot.mac == 0 ? load_shared(gate) & kHoldActive : 0);
    }
  }
  if (is_new_owner) {
    for (const auto& [other_ifindex, device] : steering_.list_devices()) {
      if (device.role == kRoleNewPortHold) {
        steering_.forget_device(other_ifindex);
      }
    }
    attach_device();
  }
}

void NewPortHold::attach_device() {
  const int ifindex = device_.get_ifindex();
  steering_.attach_device(ifindex, {.role = kRoleNewPortHold});
  steering_.set_hold_device(kNewPortHoldDevice, ifindex);
}

bool NewPortHold::has_frames(int ifindex) {
  read_frames();
  return backlogs_.contains(ifindex);
}

void NewPortHold::read_frames() {
  for (uint32_t count = 0; count < HoldDevice::kQueuePackets; ++count) {
    const std::span<uint8_t> packet = device_.read_packet(buffer_);
    if (packet.empty()) {
      return;
    }
    if (packet.size() < wire::kEthernetHeaderSize + kTagCount * kTagSize) {
      continue;
    }
    const auto load_tag = [&](size_t index) {
      return wire::load_big_endian<uint32_t>(&packet[kAddressesSize + index * kTagSize]);
    };
    // The host's own stack can send on the device.
    if (load_tag(1) >> 16 != wire::kEtherTypeVlan) {
      continue;
    }
    Backlog& backlog = backlogs_[static_cast<int>(load_tag(0) << 16 | (load_tag(1) & 0xffff))];
    if (stored_byte_count_ >= kMaxStoredByteCount) {
      count_drops(1);
      continue;
    }
    // The innermost tag stays, and gets the port's slot in release_port().
    backlog.frames.push_back({.vni = load_tag(2) << 16 | (load_tag(3) & 0xffff),
                              .bytes = {packet.begin(), packet.end()}});
    std::vector<uint8_t>& frame = backlog.frames.back().bytes;
    frame.erase(frame.begin() + kAddressesSize,
                frame.begin() + kAddressesSize + (kTagCount - 1) * kTagSize);
    stored_byte_count_ += frame.size();
  }
}

void NewPortHold::release_frames() {
  read_frames();
  const auto has_timed_out = [this, now = Clock::now()](int ifindex) {
    const auto backlog = backlogs_.find(ifindex);
    return backlog != backlogs_.end() && now - backlog->second.start_time > kIdentificationTimeout;
  };
  for (uint32_t index = kFirstGuestSlot; index < kSlotCount; ++index) {
    const SteeringSlot& slot = steering_.get_slots()[index];
    const auto ifindex = static_cast<int>(slot.ifindex);
    if (ifindex == 0) {
      continue;
    }
    if ((load_shared(gates_->gates[index]) & kHoldActive) == 0) {
      // Later frames have overtaken these.
      drop_backlog(ifindex);
    } else if (slot.mac != 0) {
      release_port(index, ifindex);
    } else if (has_timed_out(ifindex)) {
      store_shared(gates_->gates[index], 0);
    }
  }
  for (auto backlog = backlogs_.begin(); backlog != backlogs_.end();) {
    if (const int ifindex = (backlog++)->first; has_timed_out(ifindex)) {
      drop_backlog(ifindex);
    }
  }
}

void NewPortHold::release_port(uint32_t slot_index, int ifindex) {
  std::atomic_ref gate(gates_->gates[slot_index]);
  std::optional<uint32_t> port_vni;
  for (const auto deadline = Clock::now() + kReleaseTimeout;;) {
    const bool is_last_round = Clock::now() > deadline;
    read_frames();
    Backlog& backlog = backlogs_[ifindex];
    if (!port_vni && !backlog.frames.empty()) {
      port_vni = steering_.find_device(ifindex).value_or(SteeringDevice()).vni;
    }
    for (auto& [vni, frame] : std::exchange(backlog.frames, {})) {
      if (vni == port_vni) {
        wire::store_big_endian<uint16_t>(&frame[kAddressesSize + 2], slot_index);
        device_.write_packet(frame);
      } else {
        count_drops(1);
      }
      stored_byte_count_ -= frame.size();
    }
    uint64_t value = gate;
    read_frames();
    if (is_last_round || (backlog.frames.empty() && value < kHoldBacklogIncrement &&
                          gate.compare_exchange_strong(value, 0))) {
      break;
    }
  }
  gate = 0;
  drop_backlog(ifindex);
}

void NewPortHold::drop_backlog(int ifindex) {
  if (const auto backlog = backlogs_.extract(ifindex)) {
    count_drops(backlog.mapped().frames.size());
    for (const Frame& frame : backlog.mapped().frames) {
      stored_byte_count_ -= frame.bytes.size();
    }
  }
}

void NewPortHold::count_drops(size_t frame_count) {
  std::atomic_ref(steering_.get_state().drop_counts[kNoPort]) += frame_count;
}

}  // namespace overlay::bridge
