// Finds the peers that do not answer in the new format, with one small packet for each that does.
#pragma once

#include <span>
#include <vector>

#include "datapath/engine.h"

namespace overlay::daemon {

/// Of one worker, and used on its thread.
class ReachabilityCheck {
 public:
  /// With kMaxMarkerCountPerStep, 2,000 markers a second.
  static constexpr protocol::Duration kStepInterval = std::chrono::milliseconds(10);

  ReachabilityCheck(std::span<const wire::Ipv4Address> peers, protocol::Time start_time)
      : start_time_(start_time) {
    for (const wire::Ipv4Address address : peers) {
      pending_peers_.push_back({address, start_time});
    }
  }

  void run_step(datapath::Engine& engine, protocol::Time now) {
    size_t marker_count = 0;
    std::erase_if(pending_peers_, [&](PendingPeer& peer) {
      if (marker_count == kMaxMarkerCountPerStep || now < peer.due_time) {
        return false;
      }
      if (engine.has_answered_since(peer.address, start_time_)) {
        return true;
      }
      if (peer.attempt_count == kMaxAttemptCount) {
        silent_peers_.push_back(peer.address);
        return true;
      }
      engine.send_reachability_marker(peer.address, peer.attempt_count);
      peer.due_time = now + kFirstTimeout * (1 << peer.attempt_count++);
      ++marker_count;
      return false;
    });
  }
  bool is_finished() const { return pending_peers_.empty(); }
  const std::vector<wire::Ipv4Address>& get_silent_peers() const { return silent_peers_; }

 private:
  static constexpr size_t kMaxMarkerCountPerStep = 20;
  static constexpr unsigned kMaxAttemptCount = 4;
  static constexpr protocol::Duration kFirstTimeout = std::chrono::milliseconds(80);

  struct PendingPeer {
    wire::Ipv4Address address;
    protocol::Time due_time;
    unsigned attempt_count = 0;
  };

  protocol::Time start_time_;
  std::vector<PendingPeer> pending_peers_;
  std::vector<wire::Ipv4Address> silent_peers_;
};

}  // namespace overlay::daemon
