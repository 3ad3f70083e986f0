#include "bridge/packet_hold.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "wire/headers.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr const char* kMapName = "owner_hold_map";
/// A released packet that does not reach its device within this time was dropped on the way.
constexpr auto kBacklogTimeout = 200ms;
/// A CPU drops the packets beyond netdev_max_backlog, which is 1,000 by default.
constexpr uint64_t kMaxBacklogCount = 256;
constexpr auto kOpenTimeout = 10s;
/// One long queue delays the others by this many packets.
constexpr int kReleaseBatchSize = 64;
/// Behind the virtio-net header and two addresses.
constexpr size_t kOuterTagOffset = 10 + 12;

}  // namespace

PacketHold::PacketHold(Netlink& netlink, Steering& steering, const Destinations& destinations,
                       size_t capacity_bytes)
    : state_(steering.get_state()),
      destinations_(destinations),
      capacity_bytes_(capacity_bytes),
      device_(netlink, steering, "ovhold%d", /*has_offloads=*/true) {
  // An earlier process may have ended with the gate closed.
  std::atomic_ref(state_.gate).store(0);
  steering.attach_device(get_ifindex(), {.role = kRoleHoldQueue});
  HashMap<int, int>(steering.get_egress_program(), kMapName).set_entry(0, get_ifindex());
}

PacketHold::~PacketHold() {
  while (!queues_.empty()) {
    open_gate(queues_.begin()->first);
  }
}

uint64_t& PacketHold::get_gate(uint32_t gate_index) const {
  return gate_index == kHostHoldIndex ? state_.gate : destinations_.get_gate(gate_index);
}

void PacketHold::close_gate(uint32_t gate_index) {
  queues_[gate_index];
  std::atomic_ref(get_gate(gate_index)).fetch_or(kHoldActive);
}

void PacketHold::remove_oldest_packet(Queue& queue) {
  const size_t size = sizeof(Packet) + queue.packets.front().bytes.size();
  queue.byte_count -= size;
  byte_count_ -= size;
  queue.packets.pop_front();
}

void PacketHold::collect_packets() {
  // This many reads take every packet that the device had at the first.
  for (uint32_t count = 0; count < HoldDevice::kQueuePackets; ++count) {
    const std::span<uint8_t> bytes = device_.read_packet(buffer_);
    if (bytes.empty()) {
      return;
    }
    // The host's own stack can send on the device too.
    if (bytes.size() < kOuterTagOffset + 4 ||
        wire::load_big_endian<uint16_t>(&bytes[kOuterTagOffset]) != wire::kEtherTypeVlan) {
      continue;
    }
    const auto queue = queues_.find(wire::load_big_endian<uint16_t>(&bytes[kOuterTagOffset + 2]));
    if (queue == queues_.end()) {
      ++dropped_count_;
      continue;
    }
    queue->second.packets.push_back({Clock::now(), {bytes.begin(), bytes.end()}});
    queue->second.byte_count += sizeof(Packet) + bytes.size();
    byte_count_ += sizeof(Packet) + bytes.size();
    ++held_count_;
    for (; byte_count_ > capacity_bytes_; ++dropped_count_) {
      remove_oldest_packet(std::ranges::max_element(queues_, {}, [](const auto& entry) {
                             return entry.second.byte_count;
                           })->second);
    }
  }
}

uint64_t PacketHold::wait_for_backlog(uint32_t gate_index, uint64_t max_count) {
  bool& has_lost_count = queues_.at(gate_index).has_lost_count;
  for (const auto deadline = Clock::now() + kBacklogTimeout;; std::this_thread::yield()) {
    const uint64_t value = std::atomic_ref(get_gate(gate_index)).load();
    if (has_lost_count || value / kHoldBacklogIncrement <= max_count) {
      return value;
    }
    if (Clock::now() > deadline) {
      spdlog::warn("released packets have not reached their device");
      has_lost_count = true;
    }
  }
}

bool PacketHold::release_packets(uint32_t gate_index, const IsDue& is_due) {
  const auto entry = queues_.find(gate_index);
  if (entry == queues_.end()) {
    return true;
  }
  Queue& queue = entry->second;
  for (int count = 0; count < kReleaseBatchSize; ++count) {
    if (queue.packets.empty()) {
      // The gate counts each packet, so the exchange fails if one was held after this value. Newer
      // packets would also overtake the released ones that wait in another CPU's backlog.
      uint64_t value = wait_for_backlog(gate_index, 0);
      collect_packets();
      if (queue.packets.empty() &&
          std::atomic_ref(get_gate(gate_index)).compare_exchange_strong(value, 0)) {
        queues_.erase(entry);
        return true;
      }
    } else if (is_due(queue.packets.front().held_at)) {
      device_.write_packet(queue.packets.front().bytes);
      remove_oldest_packet(queue);
      ++released_count_;
      wait_for_backlog(gate_index, kMaxBacklogCount);
    } else {
      break;
    }
  }
  return false;
}

void PacketHold::open_gate(uint32_t gate_index) {
  const auto deadline = Clock::now() + kOpenTimeout;
  while (!release_packets(gate_index, [](protocol::Time) { return true; })) {
    if (Clock::now() > deadline) {
      std::atomic_ref(get_gate(gate_index)).fetch_and(~kHoldActive);
      for (Queue& queue = queues_.at(gate_index); !queue.packets.empty(); ++dropped_count_) {
        remove_oldest_packet(queue);
      }
      queues_.erase(gate_index);
    }
    collect_packets();
  }
}

bool has_packet_hold(const Steering& steering) {
  return find_map(steering.get_egress_program(), kMapName) &&
         HashMap<int, int>(steering.get_egress_program(), kMapName).find_entry(0);
}

}  // namespace overlay::bridge
