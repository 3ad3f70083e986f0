#pragma once

#include "protocol/lane_record.h"
#include "protocol/path.h"
#include "protocol/request_timer.h"

namespace overlay::protocol {

/// The frames that an earlier epoch of this host may have sent to one peer. They may belong to any
/// lane, so all lanes wait until they are drained or fenced.
class EarlierEpoch {
 public:
  enum class Phase : uint8_t {
    /// The next lease reply tells whether the peer has granted any lease to one.
    kUnknown,
    /// It has. No marker can be sent from another worker's ports, so they count as silent.
    kFencing,
    /// Only get_paths() may hold them, and markers drain those.
    kDraining,
    /// They were sent by other workers to a peer that cannot fence.
    kAwaitingSilence,
    /// Another worker has settled them, so a fence would hit live paths. The next lease reply lists
    /// the fences that it has caused.
    kConfirming,
    kSettled,
  };

  explicit EarlierEpoch(wire::Ipv4Address peer) : peer_(peer) {}

  Phase get_phase() const { return phase_; }
  bool is_settled() const { return phase_ == Phase::kSettled; }
  /// True once get_paths() lists all that this worker waits for.
  bool is_recordable() const { return is_settled() || phase_ == Phase::kDraining; }
  PathSet get_paths() const { return paths_; }
  bool covers_all_workers() const { return covers_all_workers_; }

  void set_paths(PathSet paths, bool covers_all_workers);
  void on_path_drained(PathId path) { set_paths(paths_ & ~to_path_set(path), covers_all_workers_); }
  paths::SenderEpoch describe_epoch(LaneRecord& record, Time now) const;
  void on_lease_reply(const paths::Status& status, const PeerSession& session, LaneRecord& record);
  void on_fence_reply(const paths::Status& status);
  /// Sends the requests that are due and returns the next deadline.
  Time send_requests(LaneRecord& record, const PathEnvironment& environment);

 private:
  PathSet paths_ = 0;
  RequestTimer fence_timer_;
  Time confirming_since_ = kNever;
  wire::Ipv4Address peer_;
  Phase phase_ = Phase::kUnknown;
  uint8_t settled_workers_ = 0;
  bool is_fence_refused_ = false;
  bool covers_all_workers_ = false;
};

}  // namespace overlay::protocol
