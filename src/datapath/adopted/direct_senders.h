#pragma once

#include <mutex>
#include <set>

#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

/// How a frame of an unmanaged host has come to a moved VM. The host changes to the direct way at
/// another time for each of the first three. The numbers are stored in the runtime record.
enum class InboundWay : uint8_t {
  kBroadcast,
  kUnicast,
  /// To a further address of the VM.
  kFurtherUnicast,
  /// Through a StaleEntryRelay.
  kRelay,
};

struct InboundStreamKey {
  VmKey vm;
  wire::Ipv4Address sender;
  InboundWay way;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const InboundStreamKey&) const = default;
};

inline InboundWay get_direct_way(VmKey vm, wire::MacAddress destination) {
  if (wire::is_multicast(destination)) {
    return InboundWay::kBroadcast;
  }
  return destination == vm.mac ? InboundWay::kUnicast : InboundWay::kFurtherUnicast;
}

/// The entry is written before the VM, in its stay of `version`, gets the first direct frame of the
/// stream. Pulled frames would repeat or follow that one, and are discarded. For sender 0, the
/// entry holds the VM's recent BroadcastCopies.
inline protocol::RecordKey make_direct_stream_key(const InboundStreamKey& key, uint64_t version) {
  return {protocol::RecordKind::kDirectFlood, uint64_t{key.vm.vni} << 32 | key.sender,
          uint64_t{static_cast<uint8_t>(key.way)} << 48 | key.vm.mac, version};
}

inline VmKey get_direct_stream_vm(const protocol::RecordKey& key) {
  return {static_cast<uint32_t>(key.first >> 32), key.second & 0xffffffffffff};
}

/// The streams of which some worker delivers the direct frames. A relayed frame would repeat or
/// follow those. All workers share one instance.
class DirectSenders {
 public:
  void insert(const InboundStreamKey& key) {
    const std::scoped_lock lock(mutex_);
    keys_.insert(key);
  }
  void erase(const InboundStreamKey& key) {
    const std::scoped_lock lock(mutex_);
    keys_.erase(key);
  }
  bool contains(const InboundStreamKey& key) {
    const std::scoped_lock lock(mutex_);
    return keys_.contains(key);
  }

 private:
  std::mutex mutex_;
  std::set<InboundStreamKey> keys_;
};

}  // namespace overlay::datapath
