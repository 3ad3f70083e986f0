#include "datapath/membership/unknown_sources.h"

namespace overlay::datapath {
namespace {

constexpr protocol::Duration kHoldTime = protocol::kMaxPacketLifetime;
/// For each network of a sender. One that exceeds its share takes nothing from the others.
constexpr size_t kMaxSenderByteCount = 256 << 10;
constexpr size_t kMaxTotalByteCount = 8 * kMaxSenderByteCount;

/// The minimum bounds the number of packets, each of which every update visits.
size_t get_charged_size(const InboundPacket& packet) {
  return std::max<size_t>(packet.payload.size(), 1024);
}

template <typename Key>
size_t get_byte_count(const absl::flat_hash_map<Key, size_t>& byte_counts, const Key& key) {
  const auto entry = byte_counts.find(key);
  return entry != byte_counts.end() ? entry->second : 0;
}

template <typename Key>
void subtract_bytes(absl::flat_hash_map<Key, size_t>& byte_counts, const Key& key, size_t size) {
  if ((byte_counts[key] -= size) == 0) {
    byte_counts.erase(key);
  }
}

}  // namespace

bool UnknownSources::hold_packet(const InboundPacket& packet, VmKey source, bool is_admitted) {
  const size_t size = get_charged_size(packet);
  const bool has_entry = tables_.find_vm(source) != nullptr;
  if (!(has_reporting_host_ || has_entry) || tables_.find_network(source.vni) == nullptr) {
    return false;
  }
  const auto removal = removals_.find(source);
  const bool was_removed =
      removal != removals_.end() && time_.now - removal->second.time < kHoldTime;
  if (was_removed && removal->second.guest_id == 0) {
    return false;
  }
  const std::pair share(packet.source, source.vni);
  if (get_byte_count(share_byte_counts_, share) + size > kMaxSenderByteCount ||
      !free_capacity(source.vni, size)) {
    return false;
  }
  share_byte_counts_[share] += size;
  network_byte_counts_[source.vni] += size;
  total_byte_count_ += size;
  HeldPacket& held =
      packets_.emplace_back(HeldPacket{packet,
                                       {packet.payload.begin(), packet.payload.end()},
                                       source,
                                       time_.now,
                                       is_admitted,
                                       has_entry,
                                       was_removed ? removal->second.guest_id : 0});
  held.packet.payload = held.bytes;
  return true;
}

uint64_t UnknownSources::get_guest_id(VmKey key) const {
  const auto entry = guest_ids_.find(key);
  return entry != guest_ids_.end() ? entry->second : 0;
}

void UnknownSources::follow_guests(const schema::TableUpdate& update) {
  if (!update.removed_vms().empty()) {
    std::erase_if(removals_,
                  [&](const auto& entry) { return time_.now - entry.second.time >= kHoldTime; });
  }
  for (const schema::VmKey& removed : update.removed_vms()) {
    const VmKey key = {removed.vni(), removed.mac()};
    if (has_reporting_host_) {
      const uint64_t guest_id = get_guest_id(key);
      Removal& removal = removals_.try_emplace(key, Removal{time_.now, guest_id}).first->second;
      // After two guests in a row, a packet may be from either.
      removal = {time_.now, removal.guest_id == guest_id ? guest_id : 0};
    }
    guest_ids_.erase(key);
  }
  for (const uint32_t vni : update.removed_networks()) {
    guest_ids_.erase(guest_ids_.lower_bound({vni, 0}), guest_ids_.lower_bound({vni + 1, 0}));
  }
  if (update.is_snapshot()) {
    guest_ids_.clear();
  }
  for (const schema::Vm& vm : update.vms()) {
    if (vm.guest_id() != 0) {
      guest_ids_[{vm.vni(), vm.mac()}] = vm.guest_id();
    } else {
      guest_ids_.erase({vm.vni(), vm.mac()});
    }
  }
}

std::vector<UnknownSources::HeldPacket> UnknownSources::follow_update(
    const schema::TableUpdate& update) {
  has_reporting_host_ = (has_reporting_host_ && !update.is_snapshot()) ||
                        std::ranges::any_of(update.hosts(), &schema::Host::reports_ports);
  follow_guests(update);
  std::vector<HeldPacket> released;
  std::deque<HeldPacket> waiting;
  for (HeldPacket& held : packets_) {
    const Vm* source = tables_.find_vm(held.source);
    // The VNI may be another network's now.
    const bool is_outdated =
        time_.now - held.received_at >= kHoldTime || (held.had_entry && source == nullptr) ||
        (source != nullptr && held.required_guest_id != 0 &&
         held.required_guest_id != get_guest_id(held.source)) ||
        tables_.find_network(held.source.vni) == nullptr ||
        std::ranges::count(update.networks(), held.source.vni, &schema::Network::vni) != 0;
    const bool is_listed = source != nullptr &&
                           (!held.had_entry || source->placement.may_send_from(held.packet.source));
    if (!is_outdated && !is_listed) {
      waiting.push_back(std::move(held));
      continue;
    }
    return_share(held);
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
    return_share(packets_.front());
    ++counters_[kDropUnknownSource];
  }
}

bool UnknownSources::free_capacity(uint32_t vni, size_t size) {
  while (total_byte_count_ + size > kMaxTotalByteCount) {
    const auto largest = std::max_element(network_byte_counts_.begin(), network_byte_counts_.end(),
                                          [](const auto& first, const auto& second) {
                                            return std::pair(first.second, first.first) <
                                                   std::pair(second.second, second.first);
                                          });
    if (largest->second <= get_byte_count(network_byte_counts_, vni) + size) {
      return false;
    }
    const auto newest = std::find_if(packets_.rbegin(), packets_.rend(), [&](const auto& held) {
      return held.source.vni == largest->first;
    });
    return_share(*newest);
    packets_.erase(std::prev(newest.base()));
    ++counters_[kDropUnknownSource];
  }
  return true;
}

void UnknownSources::return_share(const HeldPacket& held) {
  const size_t size = get_charged_size(held.packet);
  total_byte_count_ -= size;
  subtract_bytes(share_byte_counts_, {held.packet.source, held.source.vni}, size);
  subtract_bytes(network_byte_counts_, held.source.vni, size);
}

}  // namespace overlay::datapath
