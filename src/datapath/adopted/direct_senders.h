#pragma once

#include <mutex>
#include <set>

#include "datapath/vm_key.h"
#include "wire/headers.h"

namespace overlay::datapath {

/// How a frame of an unmanaged host has come to a moved VM. The host changes to the direct way at
/// another time for each of the first three.
enum class InboundWay : uint8_t {
  kUnicast,
  /// To a further address of the VM.
  kFurtherUnicast,
  kBroadcast,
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
