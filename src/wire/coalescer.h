#pragma once

#include <array>
#include <span>

#include "wire/headers.h"
#include "wire/offload_header.h"

namespace overlay::wire::offload {

/// The headers of one packet that stands for several frames. Its payload is that of each frame
/// after its first `offload.header_size` bytes.
struct CoalescedPacket {
  static constexpr size_t kMaxHeadersSize = kEthernetHeaderSize + kIpv6HeaderSize + 60;

  OffloadHeader offload;
  std::array<uint8_t, kMaxHeadersSize> headers;
};

/// Returns how many leading `frames` are consecutive segments of one TCP stream, with correct
/// checksums, such that segmenting `packet` reproduces them. If that is 1, `packet` is unspecified.
size_t coalesce_frames(std::span<const Bytes> frames, CoalescedPacket& packet);

}  // namespace overlay::wire::offload
