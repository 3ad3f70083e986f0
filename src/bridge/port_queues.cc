#include "bridge/port_queues.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "bridge/residency.h"
#include "io/tap/interface.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Lets a frame that passed the classifier just before the hold reach its device.
constexpr auto kClassifierExitDelay = 200us;
constexpr auto kShaperTimeout = 20ms;
/// Ends a release that a sender keeps up with, or whose frames were dropped on the way.
constexpr auto kReleaseTimeout = 500ms;
/// After this time the classifier ignores a hold: its process has died or is stopped.
constexpr auto kHoldTimeout = 2s;
constexpr auto kRenewalInterval = 100ms;
/// As long as the longest queue of a port. A hold lasts while the change waits for the RTNL lock.
constexpr uint32_t kHoldQueuePackets = 32767;
constexpr size_t kMaxPacketSize = 1 << 17;

void renew_deadline(PortHold& hold) {
  store_shared(hold.deadline_ns,
               std::chrono::nanoseconds((Clock::now() + kHoldTimeout).time_since_epoch()).count());
}

/// Lets the hold expire once its queue is half full, because an overflow would lose frames.
void renew_deadline_until_stopped(const std::stop_token& stop_token, PortHold& hold) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kRenewalInterval,
                             [&] { return stop_token.stop_requested(); })) {
    if (std::atomic_ref(hold.gate).load() / kGateIncrement < kHoldQueuePackets / 2) {
      renew_deadline(hold);
    }
  }
}

}  // namespace

PortQueues::PortQueues(Netlink& netlink, Steering& steering)
    : netlink_(netlink),
      steering_(steering),
      hold_(steering.map_port_hold()),
      device_(common::check_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                       "open /dev/net/tun")) {
  ifreq request{};
  std::string_view("ovport%d").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  common::check_system_call(ioctl(device_.get(), TUNSETIFF, &request), "create a TAP device");
  common::check_system_call(
      ioctl(device_.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN),
      "enable offloads on a TAP device");
  ifindex_ = static_cast<int>(if_nametoindex(request.ifr_name));
  io::tap::configure_new_interface(request.ifr_name);
  netlink_.set_queue_length(ifindex_, kHoldQueuePackets);
}

PortQueues::~PortQueues() { steering_.forget_device(ifindex_); }

bool PortQueues::set_queue_length(int ifindex, uint32_t packet_count) {
  steering_.attach_device(
      ifindex_, {.role = kRolePortHold, .tunnel_ifindex = static_cast<uint32_t>(ifindex)});
  store_shared(hold_->port_ifindex, ifindex);
  store_shared(hold_->queue_ifindex, ifindex_);
  const std::jthread renewal(renew_deadline_until_stopped, std::ref(*hold_));
  renew_deadline(*hold_);
  store_shared(hold_->gate, kGateClosed);
  const absl::Cleanup release = [this] { release_frames(); };
  std::this_thread::sleep_for(kClassifierExitDelay);
  if (!wait_for_shaper(ifindex)) {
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
  std::vector<uint8_t> buffer(kMaxPacketSize);
  std::atomic_ref gate(hold_->gate);
  uint64_t released_count = 0;
  const uint64_t backlog_count = gate / kGateIncrement;
  for (auto deadline = Clock::now() + kReleaseTimeout;;) {
    if (Clock::now() > deadline) {
      gate = 0;
    }
    uint64_t gate_value = gate;
    if (const ssize_t size = read(device_.get(), buffer.data(), buffer.size()); size > 0) {
      // The write returns after the classifier has passed the frame to its port.
      if (write(device_.get(), buffer.data(), size) < 0) {
        spdlog::warn("cannot release a held frame of {} bytes", size);
      }
      if (++released_count <= std::min<uint64_t>(backlog_count, kHoldQueuePackets)) {
        deadline = Clock::now() + kReleaseTimeout;
      }
    } else if ((gate_value & kGateClosed) == 0 || (released_count >= gate_value / kGateIncrement &&
                                                   gate.compare_exchange_strong(gate_value, 0))) {
      return;
    }
  }
}

}  // namespace overlay::bridge
