#include "bridge/port_queues.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "bridge/residency.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Lets a frame that passed the classifier just before the hold reach its device.
constexpr auto kClassifierExitDelay = 200us;
constexpr auto kShaperTimeout = 20ms;
/// Ends a release that a sender keeps up with.
constexpr auto kReleaseTimeout = 500ms;

}  // namespace

PortQueues::PortQueues(Netlink& netlink, Steering& steering)
    : netlink_(netlink),
      steering_(steering),
      hold_(steering.map_port_hold()),
      device_(netlink, steering, "ovport%d", /*has_offloads=*/true) {}

bool PortQueues::set_queue_length(int port_ifindex, int ifindex, uint32_t packet_count) {
  steering_.attach_device(
      device_.get_ifindex(),
      {.role = kRolePortHold, .tunnel_ifindex = static_cast<uint32_t>(port_ifindex)});
  // A process that died in a change has left the gate closed.
  std::atomic_ref(hold_->gate) &= ~kHoldActive;
  store_shared(hold_->port_ifindex, port_ifindex);
  steering_.set_hold_device(kPortHoldDevice, device_.get_ifindex());
  std::atomic_ref(hold_->gate) |= kHoldActive;
  const absl::Cleanup release = [this] { release_frames(); };
  std::this_thread::sleep_for(kClassifierExitDelay);
  if ((port_ifindex != ifindex && !wait_for_shaper(port_ifindex)) || !wait_for_shaper(ifindex)) {
    return false;
  }
  netlink_.set_queue_length(ifindex, packet_count);
  return true;
}

bool PortQueues::wait_for_shaper(int ifindex) {
  for (const auto deadline = Clock::now() + kShaperTimeout;
       netlink_.get_shaper_backlog(ifindex).value_or(0) != 0; std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > deadline) {
      return false;
    }
  }
  return true;
}

void PortQueues::release_frames() {
  std::vector<uint8_t> buffer(HoldDevice::kMaxPacketSize);
  std::atomic_ref gate(hold_->gate);
  uint64_t released_count = 0;
  for (auto deadline = Clock::now() + kReleaseTimeout;;) {
    if (Clock::now() > deadline) {
      gate &= ~kHoldActive;
    }
    uint64_t gate_value = gate;
    if (const std::span<uint8_t> packet = device_.read_packet(buffer); !packet.empty()) {
      device_.write_packet(packet);
      if (++released_count <= HoldDevice::kQueuePackets) {
        deadline = Clock::now() + kReleaseTimeout;
      }
    } else if (gate_value < kHoldBacklogIncrement && gate.compare_exchange_strong(gate_value, 0)) {
      // No frame was on its way to the device when that was found empty, and none has come since.
      return;
    }
  }
}

}  // namespace overlay::bridge
