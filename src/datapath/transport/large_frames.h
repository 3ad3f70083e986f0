#pragma once

#include "datapath/context.h"
#include "protocol/transport/lane_table.h"

namespace overlay::datapath {

/// The frames toward one peer that a path may have dropped for their size. Each is confirmed, or
/// found lost and signalled.
///
/// The receiver keeps one digest for each source port. While a port carries both formats, the
/// digest matches neither path's log, and receipts settle them.
class LargeFrames {
 public:
  LargeFrames(Context& context, protocol::PeerSession& session, protocol::LaneTable& lanes,
              wire::Ipv4Address peer)
      : context_(context), session_(session), lanes_(lanes), peer_(peer) {}
  ~LargeFrames();

  protocol::PathSet get_unconfirmed_paths() const { return unconfirmed_paths_; }
  /// Formats whose paths must still be measured before their large frames are settled.
  wire::FormatSet get_measurable_formats() const;

  /// Returns true if send_requests() has work before `next_service`.
  bool add_frame(protocol::PathId path, uint8_t lane, const Encapsulation& encapsulation,
                 const ValidatedFrame& frame, size_t outer_size, protocol::Time next_service);
  /// The path's newest `count` frames were lost, and are sent again.
  void remove_newest_frames(protocol::PathId path, size_t count);
  /// The receiver has requested the frames with these wire::hash_large_frame() values.
  void on_retransmission(protocol::PathId path, const absl::flat_hash_set<uint64_t>& hashes) {
    if (!hashes.empty()) {
      get_log(path).on_retransmission(hashes, context_.now);
    }
  }
  void on_lease_request_sent() { count_since_request_ = 0; }
  void on_lease_reply(const wire::ControlMessage& reply);
  /// `reply` completed a round. `is_measured` is true if that completed a measurement.
  void on_round_complete(const wire::ControlMessage& reply, bool is_measured);
  void on_receipt_reply(const wire::ControlMessage& reply);
  /// An ICMP error, which anyone can forge, says that `path` is too small. Returns true if that
  /// started a measurement.
  bool on_too_big_hint(protocol::PathId path);

  /// Gives up old frames, starts the measurements that are due, asks for receipts, and returns the
  /// next deadline.
  protocol::Time send_requests(protocol::RequestSink& sink);
  /// Returns true if the lane's large frames sent up to `time` are confirmed or signalled. If not,
  /// the next send_requests() hastens that. After a move, their signals could no longer be routed.
  bool resolve_unacknowledged_frames(uint8_t lane, protocol::Time time);
  void purge_network(uint32_t vni);

  void save(state::Peer& saved) const;
  void restore_log(protocol::PathId path, const state::HeaderLog& saved);
  /// Takes a frame that the previous process had not settled, unless it is invalid.
  void restore_frame(const CrashLog::LargeFrame& frame);

 private:
  HeaderLog& get_log(protocol::PathId path) {
    if (logs_.empty()) [[unlikely]] {
      logs_.resize(protocol::kPathCount);
      context_.header_records.add_logs(logs_);
    }
    return logs_[path];
  }
  void append_record(const CrashLog::LargeFrame& frame, protocol::LaneSet lanes);
  bool is_measurable(protocol::PathId path) const;
  /// True if `path` had delivered all that it ever will when `request_time` was sent.
  bool is_closed(protocol::PathId path, protocol::Time request_time) const;
  HeaderLog::LossHandler get_loss_handler();
  /// The log of a source port that may read the receipts. Null if none has an audit.
  HeaderLog* find_auditing_log(uint8_t port_index);
  void expire_frames(protocol::PathId path);
  protocol::Time request_confirmation(protocol::PathId path);
  protocol::Time request_receipts(protocol::PathId path, protocol::RequestSink& sink);
  void update_unconfirmed_paths();

  Context& context_;
  protocol::PeerSession& session_;
  protocol::LaneTable& lanes_;
  wire::Ipv4Address peer_;
  protocol::PathSet unconfirmed_paths_ = 0;
  uint32_t count_since_request_ = 0;
  /// By path: the lanes whose frames its log may have.
  std::array<protocol::LaneSet, protocol::kPathCount> logged_lanes_ = {};
  /// By path. Empty until the peer is used.
  std::vector<HeaderLog> logs_;
};

}  // namespace overlay::datapath
