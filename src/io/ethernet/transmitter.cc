#include "io/ethernet/transmitter.h"

#include <bit>
#include <ctime>

#include "io/copy.h"
#include "wire/udp_port.h"
#include "wire/wide_checksum.h"

namespace overlay::io::ethernet {
namespace {

/// The formats whose header carries tags, which a checksum protects.
wire::FormatSet get_tagged_formats() {
  wire::FormatSet formats = 0;
  for (const wire::Format format : wire::kFormats) {
    formats |= wire::kFormatInfo[format].tag_option_header_size != 0 ? wire::to_set(format) : 0;
  }
  return formats;
}

using datapath::OutboundPacket;
using protocol::Time;
using namespace std::chrono_literals;

constexpr size_t kOuterSize = wire::kEthernetHeaderSize + wire::kOuterHeaderSize;
constexpr size_t kMinFrameSize = 60;
/// A full-size packet on every lane to 1,000 peers takes 26 MB.
constexpr size_t kMaxBacklogBytes = size_t{64} << 20;
constexpr size_t kMaxBytesPerNeighbor = size_t{256} << 10;
/// Beyond this total, each next hop may still queue kMinBytesPerNeighbor.
constexpr size_t kMaxUnresolvedBytes = size_t{4} << 20;
constexpr size_t kMinBytesPerNeighbor = size_t{4} << 10;
constexpr size_t kMaxNeighborCount = 65536;
/// A known MAC address stays in use while it is being refreshed.
constexpr auto kNeighborLifetime = 30s;
constexpr auto kRefreshRetryInterval = 1s;
constexpr auto kIcmpInterval = 200us;
constexpr int kIcmpBurstSize = 1000;
/// The most frames that a link is assumed to queue beyond the backlog.
constexpr double kMaxRingFrameCount = 4096;
constexpr auto kRateMeasurementDuration = 100ms;

uint32_t get_frame_size(const OutboundPacket& packet) {
  return kOuterSize + packet.header_size + packet.body.size();
}

/// A queued frame expires kMaxQueueTime after this.
Time compute_queue_time(Time now, bool is_unleased) {
  return is_unleased ? now + Transmitter::kMaxUnleasedQueueTime - Transmitter::kMaxQueueTime : now;
}

void export_queue(const FrameQueue& queue, wire::Ipv4Address next_hop,
                  state::EthernetPosition& position) {
  for (size_t index = 0; index < queue.get_frame_count(); ++index) {
    state::QueuedFrame& entry = *position.add_outbound();
    entry.set_frame(queue.get_frame(index).data(), queue.get_frame(index).size());
    entry.set_queued_at_ns(queue.get_queue_time(index).time_since_epoch().count());
    entry.set_next_hop(next_hop);
  }
}

}  // namespace

Time read_coarse_clock() {
  timespec reading;
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &reading);
  return Time(std::chrono::seconds(reading.tv_sec) + std::chrono::nanoseconds(reading.tv_nsec));
}

Transmitter::Transmitter(const EthernetConfig& config, HostIdentity host, uint32_t worker_index,
                         Link& link, ClockFunction read_clock)
    : config_(config),
      host_(host),
      first_port_(wire::kFirstLanePort + worker_index * wire::kLaneCount),
      checksummed_formats_(config.geneve_checksum ? get_tagged_formats() : 0),
      destination_ports_{wire::get_udp_port(wire::kFormats[0]),
                         wire::get_udp_port(wire::kFormats[1])},
      link_(&link),
      read_clock_(read_clock) {
  if (config.prefix_length > 32) {
    throw std::runtime_error("the uplink's prefix length exceeds 32");
  }
}

inline uint16_t Transmitter::compute_checksum(const OutboundPacket& packet) const {
  const uint32_t udp_size = wire::kUdpHeaderSize + packet.header_size + packet.body.size();
  const uint32_t body_sum = wire::sum_bytes(packet.body);
  const uint16_t checksum = wire::fold_checksum(
      uint64_t{host_.address} + packet.destination + wire::kProtocolUdp + 2 * uint64_t{udp_size} +
      first_port_ + packet.lane + destination_ports_[packet.format] +
      wire::sum_bytes({packet.header.data(), packet.header_size}) +
      // At an odd offset, the bytes of each word change places.
      (packet.header_size % 2 == 0 ? body_sum : std::rotl(body_sum, 8)));
  // RFC 768: 0 stands for no checksum.
  return checksum != 0 ? checksum : UINT16_MAX;
}

// Inlining would spill registers, and GCC reloads some of those with a wider load, which waits
// until the earlier stores to the link's buffers have completed.
[[gnu::noinline]] void Transmitter::write_frame(const OutboundPacket& packet, wire::MacAddress mac,
                                                uint16_t checksum,
                                                uint8_t* __restrict output) const {
  constexpr uint64_t kProtocolWord = wire::Ipv4Header().time_to_live << 8 | wire::kProtocolUdp;
  const wire::Bytes header(packet.header.data(), packet.header_size);
  const uint64_t destination = packet.destination;
  const uint64_t udp_size = wire::kUdpHeaderSize + header.size() + packet.body.size();
  const uint64_t ip_size = wire::kIpv4HeaderSize + udp_size;
  const uint64_t first_ip_word = 0x4500 | packet.traffic_class;
  // The 42 bytes of the Ethernet, IPv4 and UDP headers, in six stores.
  wire::store_big_endian(output + 40, checksum);
  wire::store_big_endian(output, mac << 16 | host_.mac >> 32);
  wire::store_big_endian(output + 8,
                         host_.mac << 32 | uint64_t{wire::kEtherTypeIpv4} << 16 | first_ip_word);
  wire::store_big_endian(output + 16,
                         ip_size << 48 | uint64_t{wire::kDontFragment} << 16 | kProtocolWord);
  const uint64_t ip_checksum = wire::fold_checksum(first_ip_word + ip_size + wire::kDontFragment +
                                                   kProtocolWord + host_.address + destination);
  wire::store_big_endian(output + 24,
                         ip_checksum << 48 | uint64_t{host_.address} << 16 | destination >> 16);
  wire::store_big_endian(output + 32,
                         destination << 48 | (uint64_t{first_port_} + packet.lane) << 32 |
                             uint64_t{destination_ports_[packet.format]} << 16 | udp_size);
  const wire::Bytes body = packet.body;
  uint8_t* payload = output + kOuterSize;
  // Header sizes alternate unpredictably in a mixed fleet. The body overwrites the excess.
  constexpr size_t kHeaderCopySize = 48;
  if (header.size() <= kHeaderCopySize && header.size() + body.size() >= kHeaderCopySize)
      [[likely]] {
    std::memcpy(payload, header.data(), kHeaderCopySize);
  } else {
    copy_bytes(payload, header);
  }
  copy_bytes(payload + header.size(), body);
}

void Transmitter::write_single_frame(const OutboundPacket& packet, wire::MacAddress mac,
                                     uint8_t* output) const {
  write_frame(packet, mac,
              wire::has_format(checksummed_formats_, packet.format) ? compute_checksum(packet) : 0,
              output);
}

size_t Transmitter::send_packets(std::span<const OutboundPacket> packets) {
  flush_backlog();
  const uint64_t earlier_drop_count = link_drop_count_ + unresolved_drop_count_;
  const Time now = config_.next_hop_mac ? Time() : read_clock_();
  Batch batch;
  for (const OutboundPacket& packet : packets) {
    const wire::MacAddress mac =
        config_.next_hop_mac ? *config_.next_hop_mac : resolve_or_queue(packet, now);
    if (mac == 0) [[unlikely]] {
      continue;
    }
    batch.packets[batch.count] = &packet;
    batch.macs[batch.count] = mac;
    batch.sizes[batch.count] = get_frame_size(packet);
    batch.checksum_mask |= uint64_t{wire::has_format(checksummed_formats_, packet.format)}
                           << batch.count;
    batch.long_mask |= uint64_t{batch.sizes[batch.count] > kMaxShortFrameSize} << batch.count;
    if (++batch.count == batch.packets.size()) {
      send_batch(batch);
      batch.count = batch.checksum_mask = batch.long_mask = 0;
    }
  }
  send_batch(batch);
  return link_drop_count_ + unresolved_drop_count_ - earlier_drop_count;
}

[[gnu::flatten]] void Transmitter::send_batch(const Batch& batch) {
  std::array<uint16_t, datapath::kBatchSize> checksums = {};
  uint64_t short_mask = batch.checksum_mask & ~batch.long_mask;
  const uint64_t long_mask = batch.checksum_mask & batch.long_mask;
  const size_t sent_count = link_->write_frames(
      std::span(batch.sizes).first(backlog_.is_empty() ? batch.count : 0),
      [&](size_t index) { return batch.packets[index]->body; },
      [&](size_t index, uint8_t* buffer) {
        // Formats alternate at random in a mixed fleet, so a loop over a mask mispredicts less than
        // a test of each packet. It runs while the link's first buffers are on their way.
        for (; short_mask != 0; short_mask &= short_mask - 1) {
          const size_t short_index = std::countr_zero(short_mask);
          checksums[short_index] = compute_checksum(*batch.packets[short_index]);
        }
        // A long frame is summed just before its copy, so that it is loaded into the L1 cache once.
        const OutboundPacket& packet = *batch.packets[index];
        write_frame(packet, batch.macs[index],
                    (long_mask >> index & 1) != 0 ? compute_checksum(packet) : checksums[index],
                    buffer);
      });
  is_link_down_ = is_link_down_ && sent_count == 0;
  for (size_t index = sent_count; index < batch.count; ++index) {
    if (uint8_t* output = append_to_backlog(batch.sizes[index], read_clock_(),
                                            batch.packets[index]->is_unleased)) {
      write_single_frame(*batch.packets[index], batch.macs[index], output);
    }
  }
}

uint8_t* Transmitter::append_to_backlog(size_t size, Time time, bool is_unleased) {
  if (backlog_.get_byte_count() + size > kMaxBacklogBytes) {
    ++link_drop_count_;
    return nullptr;
  }
  if (backlog_.is_empty()) {
    protocol::advance_time(blocked_since_, std::min(time, read_clock_()));
  }
  return backlog_.append_frame(size, compute_queue_time(time, is_unleased));
}

void Transmitter::send_backlog() {
  const Time now = read_clock_();
  const Time limit = now - kMaxQueueTime;
  is_link_down_ |= !backlog_.is_empty() && blocked_since_ < limit;
  while (true) {
    if (const size_t expired_count = backlog_.remove_older_than(limit); expired_count != 0) {
      link_timeout_count_ += expired_count;
      expired_until_ = limit;
    }
    std::array<wire::Bytes, datapath::kBatchSize> frames;
    const size_t max_count = std::min(frames.size(), backlog_.get_frame_count());
    size_t count = 0;
    // An expired frame can follow an unleased one.
    for (; count < max_count && backlog_.get_queue_time(count) >= limit; ++count) {
      frames[count] = backlog_.get_frame(count);
    }
    const size_t sent_count = link_->send_frames(std::span(frames).first(count));
    if (sent_count == 0) {
      return;
    }
    backlog_.remove_oldest(sent_count);
    measure_link_rate(sent_count, now);
    blocked_since_ = now;
    is_link_down_ = false;
  }
}

void Transmitter::measure_link_rate(size_t frame_count, Time now) {
  measured_frame_count_ += static_cast<double>(frame_count);
  measured_duration_ += now - std::clamp(blocked_since_, now - kMaxQueueTime, now);
  while (measured_frame_count_ > kMaxRingFrameCount ||
         measured_duration_ > kRateMeasurementDuration) {
    measured_frame_count_ /= 2;
    measured_duration_ /= 2;
  }
  const auto ring_duration = std::chrono::duration_cast<protocol::Duration>(
      measured_duration_ * (kMaxRingFrameCount / measured_frame_count_));
  saturated_until_ =
      now + std::min<protocol::Duration>(ring_duration, protocol::kMaxPacketLifetime);
}

wire::Ipv4Address Transmitter::get_next_hop(wire::Ipv4Address destination) const {
  const bool is_on_link =
      uint64_t{destination ^ host_.address} >> (32 - config_.prefix_length) == 0;
  return is_on_link ? destination : config_.gateway;
}

wire::MacAddress Transmitter::resolve_or_queue(const OutboundPacket& packet, Time now) {
  const wire::Ipv4Address next_hop = get_next_hop(packet.destination);
  if (const auto entry = neighbors_.find(next_hop); entry != neighbors_.end()) [[likely]] {
    if (now >= entry->second.refresh_time) [[unlikely]] {
      entry->second.refresh_time = now + kRefreshRetryInterval;
      send_arp_request(next_hop);
    }
    return entry->second.mac;
  }
  if (next_hop == 0) {
    ++unresolved_drop_count_;
    return 0;
  }
  const auto [entry, is_new] = unresolved_.try_emplace(next_hop);
  if (is_new) {
    send_arp_request(next_hop);
  }
  const size_t limit =
      unresolved_byte_count_ < kMaxUnresolvedBytes ? kMaxBytesPerNeighbor : kMinBytesPerNeighbor;
  if (entry->second.get_byte_count() >= limit) {
    ++unresolved_drop_count_;
  } else {
    write_single_frame(packet, 0,
                       entry->second.append_frame(get_frame_size(packet),
                                                  compute_queue_time(now, packet.is_unleased)));
    unresolved_byte_count_ += get_frame_size(packet);
  }
  return 0;
}

void Transmitter::learn_neighbor(const ArpPacket& packet) {
  const wire::Ipv4Address address = packet.sender_address;
  const bool is_relevant =
      neighbors_.contains(address) || unresolved_.contains(address) ||
      (packet.target_address == host_.address && neighbors_.size() < kMaxNeighborCount);
  if (!is_relevant || address == 0 || packet.sender_mac == 0 ||
      wire::is_multicast(packet.sender_mac)) {
    return;
  }
  const Time now = read_clock_();
  neighbors_[address] = {packet.sender_mac, now + kNeighborLifetime};
  auto entry = unresolved_.extract(address);
  if (!entry) {
    return;
  }
  FrameQueue& queue = entry.mapped();
  unresolved_byte_count_ -= queue.get_byte_count();
  unresolved_drop_count_ += queue.remove_older_than(now - kMaxQueueTime);
  if (backlog_.is_empty()) {
    blocked_since_ = now;  // These frames have waited for ARP, not for the link.
  }
  for (; !queue.is_empty(); queue.remove_oldest(1)) {
    if (uint8_t* output = append_to_backlog(queue.get_frame(0).size(), queue.get_queue_time(0))) {
      copy_bytes(output, queue.get_frame(0));
      wire::store_mac(output, packet.sender_mac);
    }
  }
  flush_backlog();
}

void Transmitter::run_timers() {
  flush_backlog();
  if (backlog_.is_empty()) {
    backlog_ = {};  // Frees the memory of a burst.
  }
  const Time limit = read_clock_() - kMaxQueueTime;
  unresolved_byte_count_ = 0;
  for (auto entry = unresolved_.begin(); entry != unresolved_.end();) {
    unresolved_drop_count_ += entry->second.remove_older_than(limit);
    unresolved_byte_count_ += entry->second.get_byte_count();
    if (entry->second.is_empty()) {
      unresolved_.erase(entry++);
    } else {
      send_arp_request((entry++)->first);
    }
  }
}

void Transmitter::send_arp(wire::MacAddress destination, const ArpPacket& packet) {
  if (uint8_t* output = append_to_backlog(kMinFrameSize, read_clock_())) {
    write_arp_packet(
        wire::write_ethernet_header(output, destination, host_.mac, wire::kEtherTypeArp), packet);
    flush_backlog();
  }
}

void Transmitter::send_arp_request(wire::Ipv4Address address) {
  ++arp_request_count_;
  send_arp(wire::kBroadcastMac, {kArpRequest, host_.mac, host_.address, 0, address});
}

void Transmitter::send_arp_reply(const ArpPacket& request) {
  send_arp(request.sender_mac,
           {kArpReply, host_.mac, host_.address, request.sender_mac, request.sender_address});
}

void Transmitter::send_port_unreachable(wire::MacAddress source_mac, wire::Ipv4Address source,
                                        wire::Bytes packet) {
  constexpr size_t kHeadersSize = wire::kIpv4HeaderSize + wire::kIcmpHeaderSize;
  constexpr size_t kMaxReplySize = 576;
  const Time now = read_clock_();
  if (now < next_icmp_time_) {
    return;
  }
  next_icmp_time_ = std::max(next_icmp_time_, now - kIcmpBurstSize * kIcmpInterval) + kIcmpInterval;
  const wire::Bytes quote = packet.first(std::min(packet.size(), kMaxReplySize - kHeadersSize));
  const uint16_t total_size = kHeadersSize + quote.size();
  uint8_t* output = append_to_backlog(wire::kEthernetHeaderSize + total_size, now);
  if (output == nullptr) {
    return;
  }
  output = wire::write_ethernet_header(output, source_mac, host_.mac, wire::kEtherTypeIpv4);
  uint8_t* icmp =
      wire::write_ipv4_header(output, {host_.address, source, wire::kProtocolIcmp, total_size});
  icmp[0] = wire::kIcmpUnreachable;
  icmp[1] = wire::kIcmpCodePortUnreachable;
  const uint8_t* end = copy_bytes(icmp + wire::kIcmpHeaderSize, quote);
  wire::store_big_endian(icmp + 2, wire::compute_checksum({icmp, end}));
  flush_backlog();
}

void Transmitter::export_position(state::EthernetPosition& position) const {
  for (const auto& [address, neighbor] : neighbors_) {
    position.add_neighbor_addresses(address);
    position.add_neighbor_macs(neighbor.mac);
  }
  export_queue(backlog_, 0, position);
  for (const auto& [next_hop, queue] : unresolved_) {
    export_queue(queue, next_hop, position);
  }
}

void Transmitter::import_position(const state::EthernetPosition& position) {
  const Time refresh_time = read_clock_() + kNeighborLifetime;
  const int count = std::min(position.neighbor_addresses_size(), position.neighbor_macs_size());
  neighbors_.reserve(count);
  for (int index = 0; index < count; ++index) {
    neighbors_[position.neighbor_addresses(index)] = {position.neighbor_macs(index), refresh_time};
  }
  for (const state::QueuedFrame& entry : position.outbound()) {
    const size_t size = entry.frame().size();
    if (size < wire::kEthernetHeaderSize || size > kMaxLinkFrameSize) {
      throw std::runtime_error("the exported position of the uplink has a frame of invalid size");
    }
    FrameQueue& queue = entry.next_hop() == 0 ? backlog_ : unresolved_[entry.next_hop()];
    entry.frame().copy(reinterpret_cast<char*>(queue.append_frame(
                           size, Time(protocol::Duration(entry.queued_at_ns())))),
                       size);
    unresolved_byte_count_ += entry.next_hop() == 0 ? 0 : size;
  }
}

void Transmitter::append_counters(std::vector<DeviceCounter>& counters) const {
  add_counter(counters, "arp_requests", arp_request_count_);
  add_counter(counters, "drop_link_full", link_drop_count_);
  add_counter(counters, "drop_link_timeout", link_timeout_count_);
  add_counter(counters, "drop_unresolved_neighbor", unresolved_drop_count_);
}

}  // namespace overlay::io::ethernet
