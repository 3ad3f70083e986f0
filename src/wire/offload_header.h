#pragma once

#include <cstddef>
#include <cstdint>

namespace overlay::wire::offload {

/// struct virtio_net_hdr, which precedes each packet on a TAP device with IFF_VNET_HDR.
struct OffloadHeader {
  uint8_t flags = 0;
  uint8_t segmentation_type = 0;
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

/// The checksum field holds only the sum of the pseudo-header.
inline constexpr uint8_t kNeedsChecksum = 1;

inline constexpr uint8_t kSegmentationNone = 0;
inline constexpr uint8_t kSegmentationTcpIpv4 = 1;
inline constexpr uint8_t kSegmentationTcpIpv6 = 4;
inline constexpr uint8_t kSegmentationUdp = 5;
inline constexpr uint8_t kSegmentationEcn = 0x80;

inline constexpr size_t kIpv4SizeOffset = 2;
inline constexpr size_t kIpv4IdentificationOffset = 4;
inline constexpr size_t kIpv4ChecksumOffset = 10;
inline constexpr size_t kIpv6SizeOffset = 4;

inline constexpr size_t kUdpSizeOffset = 4;
inline constexpr size_t kUdpChecksumOffset = 6;

inline constexpr size_t kTcpHeaderSize = 20;
inline constexpr size_t kTcpSequenceOffset = 4;
inline constexpr size_t kTcpDataOffsetOffset = 12;
inline constexpr size_t kTcpFlagsOffset = 13;
inline constexpr size_t kTcpChecksumOffset = 16;
inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpPush = 0x08;
inline constexpr uint8_t kTcpAck = 0x10;
inline constexpr uint8_t kTcpWindowReduced = 0x80;

}  // namespace overlay::wire::offload
