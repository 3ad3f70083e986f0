#pragma once

#include "protocol/leases/request_timer.h"
#include "protocol/transport/lane_record.h"
#include "protocol/transport/path.h"

namespace overlay::protocol {

/// The frames that an earlier mapping of this host may have sent to one peer. They may belong to
/// any lane, so all lanes wait until they are fenced.
class EarlierMapping {
 public:
  enum class Phase : uint8_t {
    /// The next lease reply tells whether the peer has granted any lease to one.
    kUnknown,
    /// It has. No marker can be sent from another worker's ports, so they count as silent.
    kFencing,
    /// Another worker has settled them, so a fence would hit live paths. The next lease reply lists
    /// the fences that it has caused.
    kConfirming,
    kSettled,
  };

  explicit EarlierMapping(wire::Ipv4Address peer) : peer_(peer) {}

  bool is_settled() const { return phase_ == Phase::kSettled; }

  void mark_settled() { phase_ = Phase::kSettled; }
  paths::SenderMapping describe_mapping(LaneRecord& record, Time now) const;
  void on_lease_reply(const paths::Status& status, const PeerSession& session);
  void on_fence_reply(const paths::Status& status);
  /// Sends the requests that are due and returns the next deadline.
  Time send_requests(LaneRecord& record, const PathEnvironment& environment);

 private:
  RequestTimer fence_timer_;
  Time confirming_since_ = kNever;
  wire::Ipv4Address peer_;
  Phase phase_ = Phase::kUnknown;
  uint8_t settled_workers_ = 0;
  bool is_fence_refused_ = false;
};

}  // namespace overlay::protocol
