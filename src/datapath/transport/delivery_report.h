#pragma once

#include <optional>

#include "datapath/transport/sent_packets.h"
#include "protocol/paths.pb.h"

namespace overlay::datapath {

/// A receiver's report on one path, as its sender reads it: how many frames have arrived, and which
/// of them was the last. A count alone cannot say that, because earlier frames may be lost.
class DeliveryReport {
 public:
  /// Names a frame. It is all zeros if the receiver cannot.
  struct Key {
    uint32_t header_hash = 0;
    uint32_t body_hash = 0;
    uint32_t repeat_count = 0;

    bool is_same_frame(const Key& other) const {
      return header_hash != 0 && header_hash == other.header_hash && body_hash == other.body_hash;
    }
  };

  /// The place of the last delivered frame in a ring.
  struct Position {
    /// Null if the frame precedes the ring.
    const SentPacket* packet = nullptr;
    /// The frames of `packet` up to that one, and those of the whole ring.
    uint32_t packet_frame_count = 0;
    uint32_t ring_frame_count = 0;
    /// False if only the count points to the frame. After a loss, the true position is later.
    bool is_verified = true;

    bool is_end_of(const SentRing& ring) const {
      return packet == ring.tail &&
             (packet == nullptr || packet_frame_count == packet->frame_count);
    }
  };

  explicit DeliveryReport(const paths::LastFrame& report) : report_(report) {}

  protocol::PathId get_path() const { return report_.path(); }
  /// Empty if the receiver withholds it.
  std::optional<uint32_t> get_count() const;
  Key get_key() const;
  bool has_key() const { return get_key().header_hash != 0; }
  /// True if a classifier may deliver the path's frames.
  bool is_offloaded() const { return report_.is_offloaded(); }
  /// False for release 0.4.0, whose count is a sum of hashes.
  bool is_counted() const;
  /// The key of a report whose last frame is `packet`.
  static Key get_key(const SentPacket& packet);

  /// The position that the count implies if no frame is lost, unless the last frame contradicts it.
  /// `base_key` names the frame before the ring. No delivered frame was sent after `last_delivery`.
  std::optional<Position> find_counted_position(const SentRing& ring, const Key& base_key,
                                                protocol::Time last_delivery) const;
  /// The end of the ring, if the count includes all its frames and up to `late_count` earlier ones.
  /// A classifier's records can have another order than the wire, so the last frame does not count.
  std::optional<Position> find_complete_position(const SentRing& ring, uint32_t late_count) const;
  /// True if the count includes exactly the frames of `ring`, and names the last of them.
  bool is_complete(const SentRing& ring) const;
  /// True if the last delivered frame may as well be one shortly behind `position`, and a guest
  /// would notice the difference.
  bool has_nearby_match(const SentRing& ring, const Position& position,
                        protocol::Time last_delivery) const;
  /// The newest frame that looks like the last delivered one.
  std::optional<Position> find_newest_match(const SentRing& ring,
                                            protocol::Time last_delivery) const;

 private:
  /// If the last delivered frame may be in `packet`, its frames up to that one. Otherwise 0.
  uint32_t match_packet(const SentPacket& packet) const;
  /// True if as many frames before `last` have its headers as the receiver has counted. Otherwise
  /// the count has led to the wrong one of several equal frames. `index` is its index in `ring`.
  bool has_repeat_count(const SentRing& ring, const Key& base_key, const SentPacket& last,
                        uint32_t index) const;
  /// True if neither side has what match_packet() needs.
  bool is_incomparable(const SentPacket& packet) const;

  const paths::LastFrame& report_;
};

}  // namespace overlay::datapath
