// A few of a network's denied frames, for the drop log. A slot keeps its first frame until a reader
// takes it, which limits the rate. A flood from one VM to one service occupies only one slot.
#pragma once

#include <array>

#include "policy/packet.h"

namespace overlay::policy {

struct DropSample {
  /// The primary addresses of the two VMs.
  wire::MacAddress source_mac;
  wire::MacAddress destination_mac;
  /// The source's IP address and directly behind it the destination's, 4 or 16 bytes each.
  std::array<uint8_t, 32> addresses;
  Packet packet;
  uint32_t rule_index;
};

struct DropSamples {
  static constexpr uint32_t kSlotCount = 16;

  struct Slot {
    uint64_t state;
    DropSample sample;
  };
  std::array<Slot, kSlotCount> slots;
};

/// Returns false if the frame's slot is occupied.
template <typename Reader>
OVERLAY_POLICY_STEP bool record_drop(DropSamples& samples, const Reader& reader,
                                     const Packet& packet, wire::MacAddress source_mac,
                                     wire::MacAddress destination_mac, uint32_t rule_index) {
  const uint64_t hash =
      wire::mix_bits(wire::mix_bits(source_mac + packet.service) ^ destination_mac);
  DropSamples::Slot& slot = samples.slots[mask_index(hash >> 32, DropSamples::kSlotCount - 1)];
  if (load_word(slot.state) != kSlotEmpty ||
      !replace_word(slot.state, kSlotEmpty, kSlotBeingWritten)) {
    return false;
  }
  DropSample& sample = slot.sample;
  sample.source_mac = source_mac;
  sample.destination_mac = destination_mac;
  sample.addresses = {};
  if (packet.ether_type == wire::kEtherTypeIpv4) {
    reader.read_bytes(packet.ip_offset + 12, sample.addresses.data(), 8);
  } else if (packet.ether_type == wire::kEtherTypeIpv6) {
    reader.read_bytes(packet.ip_offset + 8, sample.addresses.data(), 32);
  }
  sample.packet = packet;
  sample.rule_index = rule_index;
  return replace_word(slot.state, kSlotBeingWritten, kSlotReady);
}

}  // namespace overlay::policy
