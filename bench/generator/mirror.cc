#include "bench/generator/mirror.h"

#include <algorithm>

#include "bench/generator/addressing.h"
#include "wire/copy.h"
#include "wire/headers.h"
#include "wire/sequence_number.h"

namespace overlay::bench {
namespace {

constexpr size_t kBaseTunnelHeaderSize = 8;
constexpr size_t kOuterAddressOffset = wire::kEthernetHeaderSize + 12;
constexpr size_t kUdpChecksumOffset = wire::kEthernetHeaderSize + wire::kIpv4HeaderSize + 6;

/// Copies two adjacent fields in swapped order, which changes no checksum.
template <size_t FieldSize>
void swap_fields(uint8_t* output, const uint8_t* input) {
  std::memcpy(output, input + FieldSize, FieldSize);
  std::memcpy(output + FieldSize, input, FieldSize);
}

}  // namespace

Mirror::Mirror(std::span<UplinkQueue> queues, size_t queue_index, const wire::ControlKey& key)
    : queues_(queues), queue_index_(queue_index), key_(key) {}

void Mirror::reflect_packets() {
  UplinkQueue& own_queue = queues_[queue_index_];
  std::array<wire::Bytes, kBatchSize> frames;
  std::unique_lock own_lock(own_queue);
  const size_t count = own_queue.device->receive(frames);
  own_lock.unlock();
  if (count == 0) {
    return;
  }
  packets_.clear();
  uint32_t queue_mask = 0;
  for (const wire::Bytes frame : std::span(frames).first(count)) {
    if (const auto packet = check_packet(frame)) {
      packets_.push_back(*packet);
      queue_mask |= 1U << packet->queue_index;
    }
  }
  for (; queue_mask != 0; queue_mask &= queue_mask - 1) {
    const size_t index = std::countr_zero(queue_mask);
    const std::lock_guard lock(queues_[index]);
    for (const TunnelPacket& packet : packets_) {
      if (packet.queue_index == index) {
        send_reflection(packet, *queues_[index].device);
      }
    }
    queues_[index].device->flush();
  }
  own_lock.lock();
  own_queue.device->release();
}

std::optional<Mirror::TunnelPacket> Mirror::check_packet(wire::Bytes bytes) {
  if (bytes.size() < wire::kEthernetHeaderSize ||
      wire::load_big_endian<uint16_t>(&bytes[12]) != wire::kEtherTypeIpv4) {
    return std::nullopt;
  }
  const auto datagram = wire::parse_ipv4_udp(bytes.subspan(wire::kEthernetHeaderSize));
  if (!datagram || datagram->payload.size() < wire::kMaxTunnelHeaderSize / 2) {
    invalid_count.add(1);
    return std::nullopt;
  }
  const uint8_t* tunnel = datagram->payload.data();
  const bool is_geneve = datagram->destination_port == wire::kFormatInfo[wire::kGeneve].udp_port;
  const uint32_t vni = wire::load_big_endian<uint32_t>(tunnel + 4) >> 8;
  const bool is_control = vni == wire::kManagementVni;
  const bool has_tags = is_geneve && !is_control;
  const size_t options_size = kTagOption.size() + (has_loss_repair ? wire::kSequenceOptionSize : 0);
  const uint8_t* inner = tunnel + kBaseTunnelHeaderSize + (has_tags ? options_size : 0);
  const uint32_t peer_index = datagram->ip.destination - kFirstPeerAddress;
  if (is_control) {
    inner += is_geneve ? (tunnel[0] & 0x3FU) * 4 : 0;
    control_count.add(1);
  } else {
    frame_counts[is_geneve ? wire::kGeneve : wire::kVxlan].add(1);
    const bool is_header_valid =
        is_geneve ? tunnel[0] == options_size / 4 &&
                        std::memcmp(tunnel + kBaseTunnelHeaderSize, kTagOption.data(),
                                    kTagOption.size()) == 0
                  : datagram->destination_port == wire::kFormatInfo[wire::kVxlan].udp_port;
    if (!is_header_valid || datagram->ip.source != kHostAddress ||
        get_remote_mac(peer_index) != wire::load_mac(inner) ||
        get_local_mac(vni - kFirstVni) != wire::load_mac(inner + 6)) {
      invalid_count.add(1);
    }
  }
  const uint32_t queue_index =
      queues_.size() == 1 ? 0
                          : wire::select_receive_worker(datagram->ip.destination,
                                                        datagram->source_port, queues_.size());
  return TunnelPacket{bytes, peer_index, static_cast<uint16_t>(inner - bytes.data()),
                      static_cast<uint8_t>(queue_index), is_control};
}

void Mirror::send_reflection(const TunnelPacket& packet, FrameDevice& device) {
  uint8_t* output = device.reserve_frame();
  if (output == nullptr) {
    // The ring is larger than the window, so only a host that has stopped reading fills it.
    return;
  }
  const uint8_t* input = packet.bytes.data();
  wire::copy_bytes(output, packet.bytes);
  swap_fields<6>(output, input);
  swap_fields<4>(output + kOuterAddressOffset, input + kOuterAddressOffset);
  if (packet.is_control) {
    reflect_control_message(packet.peer_index,
                            {output + packet.inner_offset, output + packet.bytes.size()});
    wire::store_big_endian<uint16_t>(output + kUdpChecksumOffset, 0);
  } else {
    swap_fields<6>(output + packet.inner_offset, input + packet.inner_offset);
  }
  device.commit_frame(packet.bytes.size());
}

void Mirror::reflect_control_message(uint32_t peer_index, wire::MutableBytes frame) {
  const wire::Ipv4Address peer_address = kFirstPeerAddress + peer_index;
  auto message = wire::decode_control_frame(frame, kHostAddress, peer_address, std::span(&key_, 1));
  if (!message) {
    invalid_count.add(1);
    return;
  }
  if (wire::is_reply(message->type) && !has_only_geneve_peers && !is_geneve_peer(peer_index)) {
    // This peer answers as a host at the legacy stage does.
    message->offered_formats = message->open_formats = wire::to_set(wire::kVxlan);
    message->is_granted &= message->format == wire::kVxlan;
  }
  wire::encode_control_frame(*message, peer_address, kHostAddress, key_, frame);
}

}  // namespace overlay::bench
