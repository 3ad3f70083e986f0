#include "datapath/membership/unknown_sources.h"

namespace overlay::datapath {
namespace {

constexpr protocol::Duration kHoldTime = protocol::kMaxPacketLifetime;
/// A sender that exceeds its share takes nothing from the others.
constexpr size_t kMaxSenderByteCount = 256 << 10;
constexpr size_t kMaxTotalByteCount = 8 * kMaxSenderByteCount;

/// The minimum bounds the number of packets, each of which every update visits.
size_t get_charged_size(const InboundPacket& packet) {
  return std::max<size_t>(packet.payload.size(), 1024);
}

}  // namespace

bool UnknownSources::hold_packet(const InboundPacket& packet, VmKey source, bool is_admitted) {
  const size_t size = get_charged_size(packet);
  if (!has_reporting_host_ || total_byte_count_ + size > kMaxTotalByteCount ||
      tables_.find_network(source.vni) == nullptr) {
    return false;
  }
  if (const auto removal = removal_times_.find(source);
      removal != removal_times_.end() && time_.now - removal->second < kHoldTime) {
    return false;
  }
  size_t& byte_count = byte_counts_[packet.source];
  if (byte_count + size > kMaxSenderByteCount) {
    return false;
  }
  byte_count += size;
  total_byte_count_ += size;
  HeldPacket& held = packets_.emplace_back(HeldPacket{
      packet, {packet.payload.begin(), packet.payload.end()}, source, time_.now, is_admitted});
  held.packet.payload = held.bytes;
  return true;
}

std::vector<UnknownSources::HeldPacket> UnknownSources::follow_update(
    const schema::TableUpdate& update) {
  has_reporting_host_ = (has_reporting_host_ && !update.is_snapshot()) ||
                        std::ranges::any_of(update.hosts(), &schema::Host::reports_ports);
  if (has_reporting_host_ && !update.removed_vms().empty()) {
    std::erase_if(removal_times_,
                  [&](const auto& entry) { return time_.now - entry.second >= kHoldTime; });
    for (const schema::VmKey& vm : update.removed_vms()) {
      removal_times_[{vm.vni(), vm.mac()}] = time_.now;
    }
  }
  std::vector<HeldPacket> released;
  std::deque<HeldPacket> waiting;
  for (HeldPacket& held : packets_) {
    // The VNI may be another network's now.
    const bool is_outdated =
        time_.now - held.received_at >= kHoldTime ||
        tables_.find_network(held.source.vni) == nullptr ||
        std::ranges::count(update.networks(), held.source.vni, &schema::Network::vni) != 0;
    if (!is_outdated && tables_.find_vm(held.source) == nullptr) {
      waiting.push_back(std::move(held));
      continue;
    }
    return_share(held.packet);
    if (is_outdated) {
      ++counters_[kDropUnknownSource];
    } else {
      released.push_back(std::move(held));
    }
  }
  packets_ = std::move(waiting);
  return released;
}

protocol::Time UnknownSources::get_deadline() const {
  return packets_.empty() ? protocol::kNever : packets_.front().received_at + kHoldTime;
}

void UnknownSources::drop_expired_packets() {
  for (; time_.now >= get_deadline(); packets_.pop_front()) {
    return_share(packets_.front().packet);
    ++counters_[kDropUnknownSource];
  }
}

void UnknownSources::return_share(const InboundPacket& packet) {
  total_byte_count_ -= get_charged_size(packet);
  if ((byte_counts_[packet.source] -= get_charged_size(packet)) == 0) {
    byte_counts_.erase(packet.source);
  }
}

}  // namespace overlay::datapath
