// Keeps the IPv4 fragments of different ports apart in the host's kernel.
//
// A macvlan device makes the kernel reassemble multicast and broadcast IPv4 in the namespace of its
// lower device. All TAP devices share that namespace's queues, which are found by addresses,
// protocol and identification alone, and its memory limit. So a port holds such fragments until
// their datagram is complete, and then writes them unchanged while no other port does. The kernel
// reassembles within the write, and keeps nothing. With receive packet steering it would do so
// later and on another CPU, so the port then writes the reassembled datagram instead.
//
// An Ethernet uplink has no kernel in front of it, and reassembles outer fragments with this class.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "datapath/port.h"
#include "io/state.pb.h"
#include "protocol/time.h"

namespace overlay::io::tap {

/// Any thread may call it.
class FragmentBuffer {
 public:
  /// As net.ipv4.ipfrag_time.
  static constexpr protocol::Duration kTimeout = std::chrono::seconds(30);
  /// A sender's 16-bit identification wraps, and a stale fragment would then complete another
  /// datagram (RFC 4963). So a datagram is dropped once this many frames have followed its start.
  static constexpr uint64_t kMaxFrameDistance = 16384;
  /// Outer fragments of different tenants can have no checksum, and their sender's other packets
  /// also use identifications. A pause of the reader must not drop the datagram that it was
  /// reading, so one that no more than two batches of frames have followed lasts for a packet's
  /// lifetime.
  static constexpr protocol::Duration kOuterTimeout = std::chrono::milliseconds(100);
  /// Beyond either limit, the oldest datagram is dropped.
  static constexpr size_t kMaxDatagramCount = 256;
  static constexpr size_t kMaxByteCount = size_t{1} << 20;
  /// Of one datagram. All of them must fit into net.ipv4.ipfrag_high_thresh.
  static constexpr size_t kMaxFragmentCount = 512;
  /// An export is copied in the pause of a handover, so it has only the newest datagrams that
  /// start within this size.
  static constexpr size_t kMaxExportSize = size_t{256} << 10;
  /// A sender emits a datagram's fragments in one burst. So an export also omits a datagram whose
  /// latest fragment is this much older than that of its sender's newest datagram.
  static constexpr protocol::Duration kMaxInterleaveTime = std::chrono::milliseconds(20);

  /// kUplink always reassembles, and ignores the Ethernet header, which depends on the route.
  enum class Role : uint8_t { kPort, kUplink };
  explicit FragmentBuffer(Role role = Role::kPort)
      : role_(role), is_reassembling_(role == Role::kUplink) {}

  /// Returns false if the device cannot take a frame now.
  using WriteFunction = std::function<bool(wire::Bytes)>;

  /// True for every frame that a macvlan device would put into a reassembly queue.
  static bool is_multicast_fragment(wire::Bytes frame);

  /// Holds, drops or writes `frame`, which is an IPv4 fragment. Returns false, and does not
  /// keep `frame`, if the device has refused the first fragment of its complete datagram.
  bool add_fragment(wire::Bytes frame, protocol::Time now, const WriteFunction& write_frame);
  /// Writes all held fragments, for a device that no longer needs the buffer.
  void flush_fragments(const WriteFunction& write_frame);

  /// An uplink counts all frames that it receives.
  void count_frames(size_t count) {
    if (has_datagrams_.load(std::memory_order_relaxed)) [[unlikely]] {
      frame_count_ += count;
    }
  }
  void set_reassembly(bool is_enabled) { is_reassembling_ = is_enabled; }
  void remove_expired_datagrams(protocol::Time now);

  void export_fragments(state::TapPort& state) const;
  void import_fragments(const state::TapPort& state, protocol::Time now);
  /// As in Device.
  uint64_t get_generation() const;
  uint64_t get_drop_count() const { return drop_count_; }
  /// Adds the changes since the previous call to `discards`. Imported fragments are no change.
  void take_discards(datapath::Discards& discards);

 private:
  struct Datagram {
    /// The link header and the fields by which the kernel finds a queue.
    std::vector<uint8_t> key;
    protocol::Time start_time;
    uint64_t start_frame_count;
    protocol::Time latest_arrival_time = {};
    /// In the order of their arrival.
    std::vector<datapath::OwnedFrame> frames = {};
    /// Maps the start of each fragment's payload to its end. The ranges are disjoint.
    std::map<uint32_t, uint32_t> ranges = {};
    uint32_t received_size = 0;
    /// 0 until the last fragment has arrived.
    uint32_t total_size = 0;
  };
  using Iterator = std::list<Datagram>::iterator;

  bool is_expired(const Datagram& datagram, protocol::Time now) const;
  Iterator find_or_add_datagram(const std::vector<uint8_t>& key, protocol::Time now);
  /// Counts the frames from `first_dropped_index` on as dropped.
  void remove_datagram(Iterator datagram, size_t first_dropped_index = 0);
  void count_drop(wire::Bytes frame);
  void count_held_frame(wire::Bytes frame, int32_t sign);

  const Role role_;
  std::atomic<bool> is_reassembling_;
  std::atomic<bool> has_datagrams_ = false;
  std::atomic<uint64_t> frame_count_ = 0;
  std::atomic<uint64_t> drop_count_ = 0;
  /// Lets take_discards() skip the lock.
  std::atomic<bool> has_changes_ = false;
  /// Guards the members below.
  mutable std::mutex mutex_;
  /// Oldest first.
  std::list<Datagram> datagrams_;
  size_t byte_count_ = 0;
  uint64_t change_count_ = 0;
  datapath::Discards untaken_changes_;
};

}  // namespace overlay::io::tap
