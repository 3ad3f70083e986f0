#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "datapath/too_big_signal.h"
#include "datapath/transport/sent_packets.h"
#include "protocol/transport/lane_table.h"

namespace overlay::datapath {

/// The frames toward one peer that a path may have dropped for their size, and that are not sent
/// again. The receiver's receipts tell which of them are lost, while the path is measured. A lost
/// frame then gets its too-big signal, or a suspected event if it fits.
///
/// Without receipts, the newest frames above the MTU get the signals, as many as the count lacks.
class SizeLosses {
 public:
  struct Environment {
    SentPacketStore& store;
    Counters& counters;
    std::vector<TooBigSignal>& signals;
    protocol::PeerSession& session;
    protocol::LaneTable& lanes;
    wire::Ipv4Address peer;
  };

  /// What the reports say about some consecutive packets.
  struct Evidence {
    /// None of them has arrived.
    bool is_certain = false;
    /// If this is not 0, so many frames are missing, and the others have raised the path's count
    /// from `start_count` to `end_count`.
    uint32_t missing_count = 0;
    uint32_t start_count = 0;
    uint32_t end_count = 0;
    /// A frame may be delivered after later ones, and so after `end_count`.
    bool may_be_late = false;
  };

  /// A path that keeps losing frames, as under congestion, is measured at most this often.
  static constexpr protocol::Duration kMinMeasurementInterval = std::chrono::milliseconds(20);

  explicit SizeLosses(const Environment& environment) : environment_(environment) {}

  /// The paths that must be measured.
  protocol::PathSet get_paths() const;
  /// True if a frame of `lane` up to `time` waits for its verdict on a path that can be measured.
  bool has_frames(uint8_t lane, protocol::Time time) const;
  /// False if no round of probes can complete on `path`.
  bool is_measurable(protocol::PathId path) const;

  /// Takes over the packet's crash entry. A packet that fits every path is ignored.
  void add_packet(protocol::PathId path, SentPacket& packet, const Evidence& evidence);
  /// Takes a frame that the previous process had not settled.
  void restore_frame(const CrashLog::LargeFrame& frame);
  /// The receiver has requested `frame`, so no earlier process of it has delivered that.
  void on_repair_sent(wire::Bytes frame, protocol::Time now);
  void on_receipt_reply(const wire::ControlMessage& reply, protocol::Time now);
  void purge_network(uint32_t vni);

  /// Signals the frames that have their verdict, asks for what the others need, and returns the
  /// next deadline. A receiver of release 0.4.0 `has_receipts` in no form that this class reads.
  protocol::Time send_requests(bool has_receipts, protocol::RequestSink& sink, protocol::Time now);

  void save(state::DeliveryTracker& saved) const;
  /// Saves a large packet whose copy a handover leaves out.
  void save_packet(protocol::PathId path, const SentPacket& packet,
                   state::DeliveryTracker& saved) const;
  void restore(const state::SizeLoss& saved);

 private:
  enum class Phase : uint8_t {
    /// No marker has followed the frame, or an earlier query is running.
    kAwaitingQuery,
    kQueried,
    /// The remaining phases wait for the measurement.
    kLost,
    kUnknown,
    kSettled,
  };

  struct Loss {
    CrashLog::LargeFrame frame;
    CrashLog::LargeFrame* crash_entry = nullptr;
    Evidence evidence;
    uint32_t frame_count = 1;
    protocol::LaneSet lanes = protocol::kAllLanes;
    Phase phase = Phase::kAwaitingQuery;
    /// An earlier query could overtake the frame in this host's kernel.
    protocol::Time query_time = protocol::kDistantPast;
  };

  /// A read of the receipts, page by page.
  struct Query {
    paths::ReceiptQuery request;
    std::vector<uint64_t> receipts;
    /// The receiver's process, or 0 before the first page.
    uint64_t incarnation = 0;
    /// Replies to earlier requests are for an earlier page.
    protocol::Time advanced_at;
    protocol::Time retry_at = protocol::kDistantPast;
    unsigned attempt_count = 0;
  };

  struct PathLosses {
    std::vector<Loss> losses;
    std::optional<Query> query;
  };

  void add_loss(const Loss& loss);
  /// Returns the next Loss::query_time.
  static protocol::Time start_query(PathLosses& entry, protocol::PathId path,
                                    protocol::Time passed_until, bool has_receipts,
                                    protocol::Time now);
  protocol::Time send_query(Query& query, protocol::RequestSink& sink, protocol::Time now) const;
  /// A frame without a receipt is lost if it was sent after `complete_since`, and was last
  /// transmitted after the receiver's start at `started_at`.
  void finish_query(PathLosses& entry, protocol::Time complete_since, protocol::Time started_at);
  protocol::Time settle_losses(protocol::PathId id, std::vector<Loss>& losses, protocol::Time now);
  /// `mtu` is empty for a path that could not be measured.
  void raise_signal(const CrashLog::LargeFrame& frame, std::optional<uint16_t> mtu);

  Environment environment_;
  std::map<protocol::PathId, PathLosses> paths_;
  size_t loss_count_ = 0;
  /// By wire::hash_sample(): when a frame was last repaired.
  absl::flat_hash_map<uint32_t, protocol::Time> repair_times_;
  protocol::Time repair_expiry_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
