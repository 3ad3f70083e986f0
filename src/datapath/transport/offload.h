// The interfaces to classifiers that send and deliver tenant frames in place of a worker. The
// worker still owns the protocol: it grants lanes and paths, and reads counts and headers back.
//
// All counts are of frames on the wire, so a TSO or GRO packet counts once for each segment. They
// wrap at 2^32, and no other event resets them. Times are those of the engine's Clock.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/transport/path_id.h"
#include "protocol/transport/receipt_log.h"
#include "wire/frame_sample.h"

namespace overlay::datapath {

/// A classifier records this many bytes of a packet, from the inner Ethernet header on.
using wire::kRecordedHeadersSize;

/// A frame that a marker has not found may be in a kernel's queue for this long, without a fault.
inline constexpr protocol::Duration kOffloadQueueTime = std::chrono::milliseconds(20);

/// The terms on which a classifier may send a lane's frames.
struct LaneGrant {
  protocol::PathId path = 0;
  /// The limit for each segment, with its outer headers.
  uint16_t max_outer_size = 0;
  protocol::Time expires_at = protocol::kDistantPast;
  /// The peer is unmanaged and reports nothing, so the packets need no records.
  bool is_unleased = false;

  bool operator==(const LaneGrant&) const = default;
};

/// The record of a packet that a classifier has sent.
struct OffloadedPacket {
  uint8_t lane = 0;
  /// The lane's sent count before this packet.
  uint32_t number = 0;
  protocol::Time sent_at;
  uint32_t vni = 0;
  /// The size of the whole inner frame, before segmentation.
  uint32_t frame_size = 0;
  uint16_t segment_count = 1;
  /// The size of the largest segment, with its outer headers.
  uint16_t outer_size = 0;
  /// The first kRecordedHeadersSize bytes, or the whole frame. Only a whole frame of one segment is
  /// ever sent again. Its TCP or UDP checksum may be partial.
  wire::Bytes bytes;
};

/// One worker's classifier for sent frames. The worker calls it from its own thread.
class SendOffload {
 public:
  virtual ~SendOffload() = default;

  /// The worker has given all the lane's earlier frames to the uplink, and holds none. A further
  /// call renews the grant or changes its size. Only revoke_lane() precedes another path. The grant
  /// stays if the worker holds later frames, so the classifier must not let their VM overtake them.
  virtual void grant_lane(wire::Ipv4Address peer, uint8_t lane, const LaneGrant& grant) = 0;
  /// No packet is admitted after this call, so get_sent_count() is final.
  virtual void revoke_lane(wire::Ipv4Address peer, uint8_t lane) = 0;
  /// The frames that the classifier has admitted. Those that the worker sends are not included.
  virtual uint32_t get_sent_count(wire::Ipv4Address peer, uint8_t lane) = 0;
  /// Passes each new record to Peer::on_offloaded_packet(), in the order of their times. Records
  /// may be missing. Their frames are then neither sent again nor signalled as too big.
  virtual void collect_packets() = 0;
};

/// What a classifier has delivered from one path.
struct OffloadedDeliveries {
  uint32_t frame_count = 0;
  /// An aggregate counts once.
  uint32_t packet_count = 0;
  /// The remaining fields describe the last packet. A `last_frame_size` of 0 means that they
  /// changed during the read, or that there is none.
  protocol::Time last_delivered_at = protocol::kDistantPast;
  uint32_t last_frame_size = 0;
  /// A UDP aggregate has the size and the payload of its last datagram, behind its own headers.
  uint32_t last_segment_count = 1;
  std::array<uint8_t, kRecordedHeadersSize> last_headers = {};
  /// Whether that packet has arrived after all that the worker gets from the path, whichever was
  /// delivered first. Empty if only the times can tell.
  std::optional<bool> is_last_on_path = std::nullopt;
};

/// A classifier's newest receipts for one path.
struct OffloadedReceipts {
  struct Entry {
    /// It rises with each entry, and stays the same in a later read.
    uint64_t position;
    /// Its count is at least OffloadedDeliveries::frame_count after the frame.
    protocol::Receipt receipt;
  };

  std::vector<Entry> entries = {};
  /// A frame that has arrived until then may have no receipt.
  protocol::Time complete_since = protocol::kNever;
};

/// One worker's classifier for received frames. `sender_worker` is the peer's worker, which the
/// source port names. A packet that the classifier passes to the worker is not counted.
class ReceiveOffload {
 public:
  virtual ~ReceiveOffload() = default;

  /// From now on the classifier delivers only from `paths`, and passes the packets of other paths
  /// to the worker. No path of a managed peer is granted at first.
  virtual void grant_paths(wire::Ipv4Address peer, uint8_t sender_worker,
                           protocol::PathSet paths) = 0;
  /// True once no packet of a path that grant_paths() has removed can still be delivered or
  /// counted. The worker polls this before it answers a fence request.
  virtual bool is_revocation_complete(wire::Ipv4Address peer, uint8_t sender_worker) = 0;
  /// A packet is counted behind the last queue in which a later one could overtake it.
  virtual OffloadedDeliveries read_deliveries(wire::Ipv4Address peer, uint8_t sender_worker,
                                              protocol::PathId path) = 0;
  virtual OffloadedReceipts read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                          protocol::PathId path) = 0;
};

}  // namespace overlay::datapath
