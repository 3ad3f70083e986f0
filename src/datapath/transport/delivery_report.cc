#include "datapath/transport/delivery_report.h"

#include "datapath/compat/frame_hashes.h"

namespace overlay::datapath {
namespace {

/// An equal frame further behind is the last delivered one only if exactly as many frames are lost,
/// and that is not considered.
constexpr int kMaxAmbiguousDistance = 32;

uint32_t get_header_hash(const SentPacket& packet) {
  if (packet.header_hash == 0) {
    packet.header_hash =
        wire::hash_headers(wire::get_recorded_headers(packet.get_bytes()), packet.frame_size);
  }
  return packet.header_hash;
}

bool have_equal_headers(const SentPacket& left, const SentPacket& right) {
  return left.frame_size == right.frame_size &&
         std::ranges::equal(wire::get_recorded_headers(left.get_bytes()),
                            wire::get_recorded_headers(right.get_bytes()));
}

std::optional<wire::TcpRange> find_tcp_range(const SentPacket& packet) {
  return wire::find_tcp_range(packet.get_bytes(), packet.frame_size);
}

}  // namespace

std::optional<uint32_t> DeliveryReport::get_count() const {
  return report_.count() != 0 ? std::optional(report_.count()) : std::nullopt;
}

bool DeliveryReport::is_counted() const {
  return report_.fingerprint() <= wire::kNoFrameFingerprint;
}

DeliveryReport::Key DeliveryReport::get_key() const {
  if (!is_counted()) {
    return {report_.fingerprint(), report_.hash()};
  }
  return {report_.header_hash() != 0 ? report_.header_hash() : report_.tcp_end_key(),
          report_.hash(), report_.repeat_count()};
}

DeliveryReport::Key DeliveryReport::get_key(const SentPacket& packet) {
  return {packet.copied_size != 0 ? get_header_hash(packet) : 0, 0};
}

uint32_t DeliveryReport::match_packet(const SentPacket& packet) const {
  if (packet.copied_size == 0) {
    return 0;
  }
  if (!is_counted()) {
    return compat::is_last_frame(packet, report_) ? 1 : 0;
  }
  if (packet.frame_count == 1 && report_.header_hash() != 0) {
    const bool is_match = get_header_hash(packet) == report_.header_hash() &&
                          (report_.hash() == 0 || !packet.has_body() ||
                           wire::hash_body(packet.get_bytes()) == report_.hash());
    return is_match ? 1 : 0;
  }
  const std::optional<wire::TcpRange> range =
      report_.tcp_end_key() != 0 ? find_tcp_range(packet) : std::nullopt;
  if (!range || range->end_key - report_.tcp_end_key() >= range->payload_size) {
    return 0;
  }
  // Only the last segment is shorter, so the mean size is off by less than one segment in total.
  const uint64_t delivered_size = range->payload_size - (range->end_key - report_.tcp_end_key());
  return std::max<uint64_t>(delivered_size * packet.frame_count / range->payload_size, 1);
}

bool DeliveryReport::is_incomparable(const SentPacket& packet) const {
  return packet.copied_size == 0 || (is_offloaded() && !has_key()) ||
         (packet.frame_count > 1 && !find_tcp_range(packet));
}

bool DeliveryReport::has_repeat_count(const SentRing& ring, const Key& base_key,
                                      const SentPacket& last, uint32_t index) const {
  if (is_offloaded() || last.frame_count != 1) {
    return true;
  }
  const uint32_t repeat_count = report_.repeat_count();
  const uint32_t base_run_length =
      base_key.header_hash == report_.header_hash() ? base_key.repeat_count + 1 : 0;
  if (repeat_count >= index && repeat_count - index != base_run_length) {
    return false;
  }
  uint32_t distance = std::min<uint64_t>(index, uint64_t{repeat_count} + 1);
  for (const SentPacket* packet = ring.find_packet(index - distance).packet; packet != &last;
       packet = packet->next, --distance) {
    if (have_equal_headers(*packet, last) != (distance <= repeat_count)) {
      return false;
    }
  }
  return true;
}

bool DeliveryReport::has_nearby_match(const SentRing& ring, const Position& position,
                                      protocol::Time last_delivery) const {
  const SentPacket* packet = position.packet != nullptr ? position.packet->next : ring.head;
  // Among equal frames, a loss that the count hides changes nothing that a guest could notice.
  const SentPacket* first = position.packet != nullptr ? position.packet : packet;
  if (first != nullptr && !is_offloaded() && match_packet(*first) != 0) {
    while (packet != nullptr && packet->has_body() &&
           std::ranges::equal(packet->get_bytes(), first->get_bytes())) {
      packet = packet->next;
    }
  }
  for (int distance = 0;
       packet != nullptr && packet->sent_at <= last_delivery && distance < kMaxAmbiguousDistance;
       packet = packet->next, ++distance) {
    if (match_packet(*packet) != 0) {
      return true;
    }
  }
  return false;
}

std::optional<DeliveryReport::Position> DeliveryReport::find_counted_position(
    const SentRing& ring, const Key& base_key, protocol::Time last_delivery) const {
  if (!ring.base_count || !get_count()) {
    return std::nullopt;
  }
  const uint32_t new_count = report_.count() - *ring.base_count;
  if (new_count == 0) {
    const bool is_other_frame = has_key() && base_key.header_hash != 0 && !is_offloaded() &&
                                !get_key().is_same_frame(base_key);
    return is_other_frame ? std::nullopt : std::optional(Position{});
  }
  if (!is_counted()) {
    const SentPacket* packet = compat::find_digest_end(ring, report_, new_count, last_delivery);
    return packet != nullptr ? std::optional(Position{packet, 1, new_count}) : std::nullopt;
  }
  const auto [packet, index, earlier_count] = ring.find_frame(new_count - 1);
  if (packet == nullptr || packet->sent_at > last_delivery) {
    return std::nullopt;
  }
  const uint32_t frame_count = new_count - earlier_count;
  const bool is_verified = match_packet(*packet) == frame_count;
  if (is_verified ? !has_repeat_count(ring, base_key, *packet, index) : !is_incomparable(*packet)) {
    return std::nullopt;
  }
  return Position{packet, frame_count, new_count, is_verified};
}

std::optional<DeliveryReport::Position> DeliveryReport::find_complete_position(
    const SentRing& ring, uint32_t late_count) const {
  if (ring.tail == nullptr || !ring.base_count || !get_count() || !is_counted()) {
    return std::nullopt;
  }
  return report_.count() - *ring.base_count - ring.frame_count <= late_count
             ? std::optional(Position{ring.tail, ring.tail->frame_count, ring.frame_count})
             : std::nullopt;
}

bool DeliveryReport::is_complete(const SentRing& ring) const {
  // The cheap test comes first, because it fails for a busy path with a long ring.
  return ring.tail != nullptr && is_counted() &&
         match_packet(*ring.tail) == ring.tail->frame_count && find_complete_position(ring, 0);
}

std::optional<DeliveryReport::Position> DeliveryReport::find_newest_match(
    const SentRing& ring, protocol::Time last_delivery) const {
  std::optional<Position> position;
  uint32_t earlier_count = 0;
  for (const SentPacket* packet = has_key() ? ring.head : nullptr;
       packet != nullptr && packet->sent_at <= last_delivery; packet = packet->next) {
    if (const uint32_t frame_count = match_packet(*packet); frame_count != 0) {
      position = {packet, frame_count, earlier_count + frame_count};
    }
    earlier_count += packet->frame_count;
  }
  return position;
}

}  // namespace overlay::datapath
