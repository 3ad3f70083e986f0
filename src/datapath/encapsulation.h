#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "datapath/vm_key.h"
#include "protocol/time.h"
#include "wire/copy.h"
#include "wire/sequence_number.h"

namespace overlay::datapath {

struct PrebuiltHeader {
  /// Longer than any header, so that it can be copied whole in vector-sized steps.
  std::array<uint8_t, 96> bytes = {};
  uint8_t size = 0;
};
static_assert(sizeof(PrebuiltHeader::bytes) >=
              wire::kMaxTunnelHeaderSize + wire::kSequenceOptionSize);

/// The tunnel headers for one VM's frames. The VNI and the tags come from here, never from a frame.
/// It is immutable, so a held frame keeps the tags that its VM had when it was sent.
struct Encapsulation : std::enable_shared_from_this<Encapsulation> {
  Encapsulation(VmKey source, std::vector<uint32_t> tags, bool may_omit_tags,
                const wire::CodecTable& codecs, bool has_loss_repair = false)
      : source(source),
        has_loss_repair(has_loss_repair),
        tags(std::move(tags)),
        may_omit_tags(may_omit_tags) {
    for (wire::Format format : wire::kFormats) {
      if (const wire::Codec* codec = codecs[format]) {
        tagged[format].size =
            codec->encode_header(source.vni, this->tags, tagged[format].bytes.data());
        untagged[format].size = codec->encode_header(source.vni, {}, untagged[format].bytes.data());
        if (has_loss_repair && wire::has_sequence_option(format)) {
          for (PrebuiltHeader* header : {&tagged[format], &untagged[format]}) {
            header->size = wire::append_sequence_option(header->bytes.data(), header->size);
          }
        }
      }
    }
  }

  /// The largest frame that fits `link_mtu` in every format.
  size_t get_max_frame_size(size_t link_mtu) const {
    return link_mtu - wire::kOuterHeaderSize -
           std::ranges::max(may_omit_tags ? untagged : tagged, {}, &PrebuiltHeader::size).size;
  }

  std::array<PrebuiltHeader, wire::kFormatCount> tagged;
  std::array<PrebuiltHeader, wire::kFormatCount> untagged;
  VmKey source;
  /// The Geneve headers end with a sequence option.
  bool has_loss_repair;
  std::vector<uint32_t> tags;
  bool may_omit_tags;
  /// For the SentPacketStore of its worker: the time of the last SentPacket that points to it, or
  /// kDistantPast while the store has no reference.
  mutable protocol::Time recorded_at = protocol::kDistantPast;
};

/// A frame whose MAC addresses have been read once and validated. The guest can still rewrite
/// `bytes`, so every copy takes its first 12 bytes from the two fields.
struct ValidatedFrame {
  wire::Bytes bytes;
  wire::MacAddress destination;
  wire::MacAddress source;

  static constexpr size_t kAddressesSize = 12;

  static ValidatedFrame from_bytes(wire::Bytes bytes) {
    // Two loads of 8 bytes, which both lie within the addresses.
    constexpr uint64_t kMacMask = (uint64_t{1} << 48) - 1;
    return {bytes, wire::load_big_endian<uint64_t>(bytes.data()) >> 16,
            wire::load_big_endian<uint64_t>(bytes.data() + 4) & kMacMask};
  }

  void copy_addresses(uint8_t* output) const {
    const wire::MacAddress source_mac = source;
    wire::store_big_endian<uint64_t>(output, destination << 16 | source_mac >> 32);
    wire::store_big_endian<uint32_t>(output + 8, source_mac);
  }

  /// Copies the first `size` bytes, which include the addresses.
  void copy_to(uint8_t* output, size_t size) const {
    copy_addresses(output);
    std::memmove(output + kAddressesSize, bytes.data() + kAddressesSize, size - kAddressesSize);
  }
};

}  // namespace overlay::datapath
