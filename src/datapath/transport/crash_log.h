// What one worker's next process needs to know about the last frames before a crash.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "datapath/vm_key.h"
#include "protocol/leases/inbound_peer.h"
#include "wire/frame_digest.h"

namespace overlay::datapath {

/// The newest entries. Those that a killed writer had appended are complete.
template <typename Entry, size_t kSize>
class EntryRing {
 public:
  /// The result is overwritten by a later call.
  Entry& append(const Entry& entry) {
    Entry& slot = entries_[appended_count_ % kSize];
    slot = entry;
    std::atomic_signal_fence(std::memory_order_release);
    ++appended_count_;
    return slot;
  }

  /// Oldest first.
  std::vector<Entry> list_entries() const {
    std::vector<Entry> entries;
    // The oldest slot may be half overwritten.
    for (uint64_t age = std::min<uint64_t>(appended_count_, kSize - 1); age != 0; --age) {
      entries.push_back(entries_[(appended_count_ - age) % kSize]);
    }
    return entries;
  }

  std::vector<Entry> take_entries() {
    std::vector<Entry> entries = list_entries();
    appended_count_ = 0;
    return entries;
  }

 private:
  uint64_t appended_count_;
  std::array<Entry, kSize> entries_;
};

/// These entries change with every frame, which is too often for the runtime record. They are in
/// shared memory instead, which is initially zero. A reader validates them.
struct CrashLog {
  /// Part of the file's name. Increment it with any change to the layout or the hashes.
  static constexpr int kVersion = 3;

  /// As in HeaderRecord.
  struct LargeFrame {
    /// protocol::kDistantPast once the frame is confirmed or signalled.
    protocol::Time sent_at;
    wire::Ipv4Address peer;
    uint32_t vni;
    uint16_t outer_size;
    uint16_t frame_size;
    uint16_t min_overhead;
    uint16_t path;
    std::array<uint8_t, wire::kDigestedSize> headers;
    wire::MacAddress trailer;
  };

  struct Receipt {
    protocol::Time received_at;
    uint64_t hash;
    wire::Ipv4Address peer;
    /// The source port less wire::kFirstLanePort.
    uint32_t port_offset;
  };

  /// Only release 0.4.0 writes it: a delivered copy of a frame, whose original may only be late.
  struct Retransmission {
    protocol::Time received_at;
    wire::Ipv4Address peer;
    uint32_t hash;
    uint16_t source_port;
    uint16_t number;
    uint32_t format;
  };

  struct FirstFragment {
    protocol::Time sent_at;
    VmKey source;
    uint64_t datagram_key;
    uint64_t flow_hash;
  };

  EntryRing<LargeFrame, 1024> large_frames;
  EntryRing<Receipt, 4096> receipts;
  EntryRing<Retransmission, 8192> retransmissions;
  EntryRing<FirstFragment, 1024> first_fragments;
  /// They are valid while the worker has a protocol::RecordKind::kInboundSnapshots entry.
  uint64_t snapshot_count;
  std::array<protocol::InboundSnapshot, 1024> snapshots;
};

}  // namespace overlay::datapath
