#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "datapath/uplink.h"
#include "protocol/engine_state.pb.h"
#include "protocol/paths.pb.h"
#include "protocol/time.h"
#include "wire/sequence_number.h"

namespace overlay::datapath {

/// The packets that wait on one path for earlier numbers, and those that are ready to be delivered.
/// Positions are sequence numbers that do not wrap.
class Gap {
 public:
  struct Packet {
    /// Empty for a notice, which only shows that earlier frames were sent.
    std::vector<uint8_t> payload;
    protocol::Time held_at;
    /// wire::kManagementVni for a marker or notice.
    uint32_t vni = wire::kManagementVni;
    uint8_t ecn = 0;
    wire::FrameRole role = wire::FrameRole::kOriginal;
    /// Gap::overtaking_count_ when it arrived.
    uint64_t overtaking_count = 0;

    bool is_frame() const { return vni != wire::kManagementVni; }
  };

  /// Makes the held packets ready, and awaits `next_number` of another stream. Unless that number
  /// `is_synchronized`, it is only a guess, and every packet waits for synchronize().
  void reset_stream(uint32_t stream_id, uint32_t next_number, bool is_synchronized);
  uint32_t get_stream_id() const { return stream_id_; }
  uint32_t get_next_number() const { return static_cast<uint32_t>(next_position_); }
  bool is_synchronized() const { return is_synchronized_; }
  bool has_held_packets() const { return !held_.empty(); }
  size_t get_byte_count() const { return byte_count_; }
  protocol::Time get_oldest_time() const;
  /// The number after the last held frame, or that of the last held marker.
  uint32_t get_end_number() const;

  /// Returns false for a frame whose number is held or passed.
  bool hold_packet(uint32_t number, Packet packet);
  /// Skips all missing frames, and makes `packet` ready after the held ones.
  void append_packet(Packet packet);
  /// Frames before `number` are no longer awaited.
  void skip_until(uint32_t number);
  void skip_all();
  /// Discards the frames before `first_unrepeated`, and returns their count. Those before
  /// `first_undelivered` are not awaited.
  size_t synchronize(uint32_t first_unrepeated, uint32_t first_undelivered);

  /// True if a frame of `vni` without a number must follow the held ones.
  bool has_network(uint32_t vni) const { return vnis_.contains(vni); }
  /// A frame without a number has been delivered before the packets that are here now.
  void on_overtaking_frame() { ++overtaking_count_; }
  /// A packet that such a frame has overtaken has the role wire::FrameRole::kOvertakenRepair in the
  /// result.
  std::vector<Packet> take_ready_packets();

  /// Lists the missing frames from `number` on. With `may_extend`, the sender may add further ones.
  paths::Retransmission list_missing_frames(uint32_t number, bool may_extend) const;

  /// `path` has the fields that identify the path.
  void save(const state::HeldPacket& path, state::Engine& saved) const;
  void restore_packet(const state::HeldPacket& saved, Packet packet);

 private:
  int64_t to_position(uint32_t number) const {
    return next_position_ + wire::get_sequence_distance(get_next_number(), number);
  }
  bool is_overtaken(const Packet& packet) const {
    return packet.overtaking_count != overtaking_count_ ||
           packet.role == wire::FrameRole::kOvertakenRepair;
  }
  void add_packet(int64_t key, Packet packet);
  void advance_position(int64_t position);

  uint32_t stream_id_ = wire::kNoStreamId;
  bool is_synchronized_ = true;
  int64_t next_position_ = 0;
  /// By twice the position, plus 1 for a frame, which follows the markers with its number.
  std::multimap<int64_t, Packet> held_;
  std::vector<Packet> ready_;
  size_t byte_count_ = 0;
  uint64_t overtaking_count_ = 0;
  absl::flat_hash_set<uint32_t> vnis_;
};

}  // namespace overlay::datapath
