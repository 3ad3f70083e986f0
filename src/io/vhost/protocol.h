// The layouts and constants of the vhost-user protocol and of virtio 1.1 split rings.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <stdexcept>

namespace overlay::io::vhost {

static_assert(std::endian::native == std::endian::little, "virtio rings are little-endian");

/// The front end has violated the protocol, and loses its connection.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class Request : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogDescriptor = 7,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSendRarp = 19,
};

struct MessageHeader {
  Request request;
  uint32_t flags;
  uint32_t payload_size;
};
inline constexpr uint32_t kFlagVersionMask = 3;
inline constexpr uint32_t kFlagVersion = 1;
inline constexpr uint32_t kFlagReply = 4;
inline constexpr uint32_t kFlagNeedReply = 8;

struct RingState {
  uint32_t queue_index;
  uint32_t value;
};

struct RingAddresses {
  uint32_t queue_index;
  uint32_t flags;
  uint64_t descriptor_address;
  uint64_t used_address;
  uint64_t available_address;
  uint64_t log_address;
};
inline constexpr uint32_t kRingFlagLog = 1;

/// In the payload of kSetRingKick and kSetRingCall.
inline constexpr uint64_t kRingIndexMask = 0xFF;
inline constexpr uint64_t kRingNoDescriptor = 0x100;

struct RegionDescription {
  uint64_t guest_address;
  uint64_t size;
  uint64_t frontend_address;
  uint64_t file_offset;
};
inline constexpr size_t kMaxRegionCount = 8;
/// The regions follow their count and its padding.
inline constexpr size_t kRegionTableOffset = 8;
inline constexpr size_t kMaxPayloadSize =
    kRegionTableOffset + kMaxRegionCount * sizeof(RegionDescription);

struct LogDescription {
  uint64_t size;
  uint64_t file_offset;
};
inline constexpr uint64_t kLogPageSize = 4096;

inline constexpr uint64_t kFeatureHostChecksum = 1ULL << 0;
inline constexpr uint64_t kFeatureGuestChecksum = 1ULL << 1;
inline constexpr uint64_t kFeatureGuestTso4 = 1ULL << 7;
inline constexpr uint64_t kFeatureGuestTso6 = 1ULL << 8;
inline constexpr uint64_t kFeatureHostTso4 = 1ULL << 11;
inline constexpr uint64_t kFeatureHostTso6 = 1ULL << 12;
inline constexpr uint64_t kFeatureHostEcn = 1ULL << 13;
inline constexpr uint64_t kFeatureMergeableBuffers = 1ULL << 15;
inline constexpr uint64_t kFeatureGuestAnnounce = 1ULL << 21;
inline constexpr uint64_t kFeatureMultiqueue = 1ULL << 22;
inline constexpr uint64_t kFeatureLogAll = 1ULL << 26;
inline constexpr uint64_t kFeatureAnyLayout = 1ULL << 27;
inline constexpr uint64_t kFeatureIndirectDescriptors = 1ULL << 28;
inline constexpr uint64_t kFeatureProtocolFeatures = 1ULL << 30;
inline constexpr uint64_t kFeatureVersion1 = 1ULL << 32;
inline constexpr uint64_t kFeatureInOrder = 1ULL << 35;

/// With any of these, the virtio-net header of a transmitted packet can ask for work.
inline constexpr uint64_t kTransmitOffloadFeatures =
    kFeatureHostChecksum | kFeatureHostTso4 | kFeatureHostTso6 | kFeatureHostEcn;
inline constexpr uint64_t kReceiveOffloadFeatures =
    kFeatureGuestChecksum | kFeatureGuestTso4 | kFeatureGuestTso6;

inline constexpr uint64_t kProtocolFeatureMultiqueue = 1ULL << 0;
inline constexpr uint64_t kProtocolFeatureLogFile = 1ULL << 1;
inline constexpr uint64_t kProtocolFeatureRarp = 1ULL << 2;
inline constexpr uint64_t kProtocolFeatureReplyAck = 1ULL << 3;

/// The queue indexes of the first pair, named as the guest sees them. Further pairs follow it.
inline constexpr uint32_t kReceiveQueue = 0;
inline constexpr uint32_t kTransmitQueue = 1;
inline constexpr uint32_t kQueuesPerPair = 2;
/// A pair has four descriptors, and an ExportedDevice at most 200.
inline constexpr uint32_t kMaxQueuePairCount = 32;
inline constexpr uint32_t kMaxQueueSize = 32768;

struct Descriptor {
  uint64_t address;
  uint32_t size;
  uint16_t flags;
  uint16_t next;
};
inline constexpr uint16_t kDescriptorNext = 1;
inline constexpr uint16_t kDescriptorWrite = 2;
inline constexpr uint16_t kDescriptorIndirect = 4;

/// Starts the available ring and the used ring.
struct RingHeader {
  uint16_t flags;
  uint16_t index;
};
/// In the available ring it suppresses interrupts, and in the used ring kicks.
inline constexpr uint16_t kSuppressNotifications = 1;

struct UsedElement {
  uint32_t head;
  uint32_t written_size;
};

/// The virtio-net header ends with a buffer count unless the driver is legacy and cannot merge.
inline constexpr uint32_t kLegacyNetHeaderSize = 10;
inline constexpr uint32_t kNetHeaderSize = 12;

}  // namespace overlay::io::vhost
