// What one worker's next process needs to know about the last frames before a crash.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "common/prefetch.h"
#include "datapath/vm_key.h"
#include "protocol/leases/inbound_peer.h"

namespace overlay::datapath {

/// The newest entries. Those that a killed writer had appended are complete.
template <typename Entry, size_t kSize>
class EntryRing {
 public:
  /// True if the entries that were appended before get_appended_count() was `count` are replaced.
  bool are_overwritten(uint64_t count) const { return appended_count_ - count >= kSize; }
  uint64_t get_appended_count() const { return appended_count_; }

  /// The result is overwritten by a later call.
  Entry& append(const Entry& entry) {
    return append_in_place([&](Entry& slot) { slot = entry; });
  }
  /// The same for the entry that `fill` writes.
  Entry& append_in_place(const auto& fill) {
    Entry& slot = entries_[appended_count_ % kSize];
    common::prefetch_object(&entries_[(appended_count_ + 2) % kSize]);
    fill(slot);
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

  /// In no order, and with entries that were never written.
  std::span<Entry> get_slots() { return entries_; }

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
  /// Part of the file's name. Increment it with any change other than a new last member.
  static constexpr int kVersion = 3;

  /// What a late too-big signal needs to know about a frame.
  struct LargeFrame {
    /// protocol::kDistantPast once the frame is confirmed or signalled.
    protocol::Time sent_at;
    wire::Ipv4Address peer;
    uint32_t vni;
    uint16_t outer_size;
    uint16_t frame_size;
    /// Outer and tunnel header bytes in the smallest form that this frame may take.
    uint16_t min_overhead;
    uint16_t path;
    std::array<uint8_t, wire::kRecordedHeadersSize> headers;
    /// See TooBigSignal.
    wire::MacAddress trailer;
  };

  struct Receipt {
    protocol::Time received_at;
    wire::Ipv4Address peer;
    /// The source port less wire::kFirstLanePort.
    uint32_t port_offset;
    protocol::Receipt receipt;
  };

  struct LastHeaders {
    wire::Ipv4Address peer;
    uint16_t worker;
    uint16_t path;
    protocol::HeaderSlot slot;
  };

  /// The receipt of a frame from release 0.4.0.
  struct LargeFrameHash {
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

  /// Keeps the next process from judging the frame of `sent_at` again. `entry` may be null.
  static void clear_entry(LargeFrame* entry, protocol::Time sent_at) {
    if (entry != nullptr && entry->sent_at == sent_at) {
      entry->sent_at = protocol::kDistantPast;
    }
  }

  EntryRing<LargeFrame, 1024> large_frames;
  EntryRing<LargeFrameHash, 4096> large_frame_hashes;
  EntryRing<Retransmission, 8192> retransmissions;
  EntryRing<FirstFragment, 1024> first_fragments;
  /// They are valid while the worker has a protocol::RecordKind::kInboundSnapshots entry.
  uint64_t snapshot_count;
  std::array<protocol::InboundSnapshot, 1024> snapshots;
  // The file of release 0.4.0 ends here.
  EntryRing<Receipt, 4096> receipts;
  /// Each is valid with the snapshot of its worker.
  uint64_t last_headers_count;
  std::array<LastHeaders, 2048> last_headers;
};

}  // namespace overlay::datapath
