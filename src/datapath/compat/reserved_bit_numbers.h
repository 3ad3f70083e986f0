// Release 0.4.0 numbered every frame, from 1 to 8,191, in bits that VXLAN and Geneve reserve. Its
// senders continue until their next lease reply, so its successor reads those bits for a few
// seconds: to fill the gaps that it has inherited, and to deliver no frame twice.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "datapath/hold_pool.h"
#include "datapath/uplink.h"
#include "wire/frame_digest.h"

namespace overlay::datapath {

class ReservedBitNumbers {
 public:
  static constexpr uint32_t kMaxNumber = 0x1FFF;

  /// `formats` are those in which the previous process asked for numbers.
  void start_reading(wire::FormatSet formats, protocol::Time now) {
    formats_ = formats;
    expires_at_ = now + kMaxHoldTime;
  }
  /// The previous process has delivered a repeated frame, whose original may only be late.
  void add_repeated_frame(wire::Ipv4Address source, uint16_t source_port, uint32_t number,
                          uint32_t hash) {
    repeated_frames_.emplace(source, source_port, number, hash);
  }
  bool is_active() const { return formats_ != 0; }
  void expire_state(protocol::Time now) {
    if (is_active() && now >= expires_at_) {
      *this = {};
    }
  }

  /// 0 for a packet without a number.
  uint32_t get_number(const InboundPacket& packet) const { return get_field(packet) & kMaxNumber; }
  bool is_repeat(const InboundPacket& packet) const { return get_field(packet) > kMaxNumber; }
  /// True, once, for the original of a frame that add_repeated_frame() has named.
  bool take_late_original(const InboundPacket& packet, wire::Bytes frame) {
    return !repeated_frames_.empty() &&
           repeated_frames_.erase({packet.source, packet.source_port, get_number(packet),
                                   wire::identify_frame(frame).hash}) != 0;
  }

  /// The 32-bit number that is nearest to `reference` and stands for `number`.
  static uint32_t unwrap_number(uint32_t number, uint32_t reference) {
    const uint32_t distance = (number + kMaxNumber - wrap_number(reference)) % kMaxNumber;
    return reference + distance - (distance > kMaxNumber / 2 ? kMaxNumber : 0);
  }
  static uint32_t wrap_number(uint32_t number) { return (number - 1) % kMaxNumber + 1; }

 private:
  uint32_t get_field(const InboundPacket& packet) const {
    return wire::has_format(formats_, packet.format)
               ? (packet.payload[1] & 0x3F) << 8 | packet.payload[7]
               : 0;
  }

  wire::FormatSet formats_ = 0;
  protocol::Time expires_at_ = protocol::kDistantPast;
  absl::flat_hash_set<std::tuple<wire::Ipv4Address, uint16_t, uint32_t, uint32_t>> repeated_frames_;
};

}  // namespace overlay::datapath
