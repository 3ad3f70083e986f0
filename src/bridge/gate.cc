#include "bridge/gate.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "common/system_error.h"
#include "wire/headers.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kDeadlineMargin = 1s;
/// A held packet that does not reach the queue within this time was dropped on the way.
constexpr auto kEnqueueTimeout = 200ms;
/// Bounds the release when packets arrive faster than they are released.
constexpr auto kReleaseTimeout = 10s;
/// A CPU drops the packets beyond netdev_max_backlog, which is 1,000 by default.
constexpr uint64_t kMaxBacklogCount = 256;
constexpr size_t kMaxPacketSize = 1 << 17;
constexpr size_t kVirtioHeaderSize = 10;

uint64_t get_time_ns() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

uint64_t decode_held_count(uint64_t gate_value) {
  return gate_value % kGateBacklogIncrement / kGateIncrement;
}

}  // namespace

Gate::Gate(Netlink& netlink, Steering& steering)
    : state_(steering.get_state()),
      hold_queue_(common::check_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                           "open /dev/net/tun")) {
  // An earlier command may have died with the gate closed.
  std::atomic_ref(state_.gate).store(0);

  ifreq request{};
  std::string_view("ovhold%d").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  common::check_system_call(ioctl(hold_queue_.get(), TUNSETIFF, &request), "create the hold queue");
  // With offloads, a guest's TCP segmentation packet stays one packet.
  common::check_system_call(
      ioctl(hold_queue_.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN),
      "enable offloads on the hold queue");
  const int ifindex = static_cast<int>(if_nametoindex(request.ifr_name));
  steering.attach_hold_queue(ifindex);
  netlink.remove_qdisc(ifindex);
  netlink.set_queue_length(ifindex, kCapacityPackets);
  netlink.set_link_up(ifindex, true);
}

void Gate::release_abandoned_queue(common::FileDescriptor hold_queue) {
  try {
    const std::optional<Steering> steering = Steering::find_classifier();
    if (!steering) {
      return;
    }
    SteeringState& state = steering->get_state();
    ifreq request{};
    common::check_system_call(ioctl(hold_queue.get(), TUNGETIFF, &request), "query the hold queue");
    if (if_nametoindex(request.ifr_name) == state.hold_queue_ifindex &&
        (std::atomic_ref(state.gate).load() & kGateClosed) != 0 &&
        get_time_ns() < std::atomic_ref(state.gate_deadline_ns).load()) {
      spdlog::warn("overlay-adopt has ended during a hold; releasing its packets");
      Gate(state, std::move(hold_queue)).release_packets();
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot release the packets that overlay-adopt has held: {}", error.what());
  }
}

void Gate::close_gate() {
  state_.released_count = 0;
  state_.close_time_ns = get_time_ns();
  extend_deadline({});
  std::atomic_ref(state_.gate).store(kGateClosed);
}

void Gate::extend_deadline(std::chrono::nanoseconds duration) {
  std::atomic_ref(state_.gate_deadline_ns)
      .store(get_time_ns() + (duration + kDeadlineMargin).count());
}

std::chrono::nanoseconds Gate::get_hold_duration() const {
  return std::chrono::nanoseconds(state_.open_time_ns - state_.close_time_ns);
}

uint64_t Gate::get_held_count() const {
  return decode_held_count(std::atomic_ref(state_.gate).load());
}

void Gate::inject_packet(uint32_t slot, uint64_t destination_mac, wire::Bytes packet) {
  constexpr uint64_t kSourceMac = 0x020000000001;
  std::vector<uint8_t> buffer(kVirtioHeaderSize + ETH_HLEN + 4);
  uint8_t* frame = &buffer[kVirtioHeaderSize];
  wire::store_mac(frame, destination_mac);
  wire::store_mac(frame + ETH_ALEN, kSourceMac);
  wire::store_big_endian<uint32_t>(frame + ETH_HLEN - 2, ETH_P_8021Q << 16 | slot);
  wire::store_big_endian<uint16_t>(frame + ETH_HLEN + 2, ETH_P_IP);
  buffer.insert(buffer.end(), packet.begin(), packet.end());
  common::check_system_call(write(hold_queue_.get(), buffer.data(), buffer.size()),
                            "write to the hold queue");
}

bool Gate::release_packet(wire::MutableBytes buffer) {
  const ssize_t size = read(hold_queue_.get(), buffer.data(), buffer.size());
  if (size < 0) {
    return false;
  }
  // The host's own IPv6 stack also sends on the device. Only held packets have a VLAN tag.
  const wire::Bytes frame = buffer.first(size).subspan(kVirtioHeaderSize);
  if (wire::load_big_endian<uint16_t>(&frame[2 * ETH_ALEN]) == ETH_P_8021Q) {
    // The write returns once the packet is with its owner, or counted as in a backlog.
    if (write(hold_queue_.get(), buffer.data(), size) < 0) {
      spdlog::warn("release a held packet of {} bytes: {}", size, std::strerror(errno));
    }
    ++state_.released_count;
  }
  return true;
}

bool Gate::wait_for_backlog(uint64_t max_count) const {
  const auto is_exceeded = [&] {
    const uint64_t gate = std::atomic_ref(state_.gate).load();
    return (gate & kGateClosed) != 0 && gate / kGateBacklogIncrement > max_count;
  };
  for (const auto deadline = Clock::now() + kEnqueueTimeout; is_exceeded();) {
    if (Clock::now() > deadline) {
      spdlog::warn("released packets have not reached their device; some may be reordered");
      return false;
    }
    std::this_thread::yield();
  }
  return true;
}

void Gate::release_packets() {
  std::vector<uint8_t> buffer(kMaxPacketSize);
  std::atomic_ref gate(state_.gate);
  auto enqueue_deadline = Clock::time_point::max();
  bool is_backlog_moving = true;
  for (const auto release_deadline = Clock::now() + kReleaseTimeout;;) {
    extend_deadline({});
    auto gate_value = gate.load();
    const bool is_closed = (gate_value & kGateClosed) != 0;
    if (is_closed && Clock::now() > release_deadline) {
      spdlog::warn("packets arrive faster than they are released; some will be reordered");
      gate.store(0);
    }
    if (release_packet(buffer)) {
      is_backlog_moving = is_backlog_moving && wait_for_backlog(kMaxBacklogCount);
      continue;
    }
    if (!is_closed) {
      return;
    }
    // Newer packets in the same backlog would find the gate open, and overtake the released ones.
    is_backlog_moving = is_backlog_moving && wait_for_backlog(0);
    state_.open_time_ns = get_time_ns();
    const uint64_t held_count = decode_held_count(gate_value);
    if (state_.released_count >= held_count) {
      enqueue_deadline = Clock::time_point::max();
      gate.compare_exchange_strong(gate_value, 0);
    } else if (enqueue_deadline == Clock::time_point::max()) {
      // The classifier counts a packet before it enqueues it.
      enqueue_deadline = Clock::now() + kEnqueueTimeout;
    } else if (Clock::now() > enqueue_deadline) {
      spdlog::warn("{} held packets were dropped", held_count - state_.released_count);
      state_.released_count = held_count;
    } else {
      std::this_thread::yield();
    }
  }
}

}  // namespace overlay::bridge
