#pragma once

#include <chrono>
#include <cstdint>
#include <set>

#include "common/file_descriptor.h"

namespace overlay::io {

/// Exchanges ICMP echoes with peers: the only probe that an unmanaged host answers.
class EchoProber {
 public:
  explicit EchoProber(uint32_t source_address);

  /// Returns the subset of `peers` that answer a new request within `timeout`.
  std::set<uint32_t> probe_peers(const std::set<uint32_t>& peers, std::chrono::nanoseconds timeout);
  /// For a caller that has its own timers. A reply to an earlier probe_peers() does not count.
  void send_request(uint32_t peer);
  /// Returns the peers whose replies have arrived since the last call. Does not wait.
  std::set<uint32_t> receive_replies();
  /// The devices on which the replies have arrived.
  const std::set<int>& get_arrival_ifindexes() const { return arrival_ifindexes_; }

 private:
  common::FileDescriptor socket_;
  /// The identifier and sequence number of the current round.
  uint32_t round_id_;
  std::set<int> arrival_ifindexes_;
};

}  // namespace overlay::io
