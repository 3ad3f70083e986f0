#pragma once

#include <map>
#include <vector>

#include "protocol/time.h"
#include "wire/bytes.h"

namespace overlay::protocol {

/// Keeps a sender that has missed a VM's move, or has forgotten it in a reboot, from sending by the
/// old location. The old host would lose its frames, and the new one would repeat its broadcasts.
///
/// A host sends only under a lease. So the old host need not wait for a silent one beyond that
/// lease, provided that it tells the host of the move before it grants another.
class MoveGate {
 public:
  /// The VM has left or reached this host in `epoch`.
  void on_move(uint64_t epoch) {
    if (epoch > epoch_) {
      *this = {};
      epoch_ = epoch;
    }
  }
  /// `peer`, whose workers have `incarnations`, knows the new location.
  void on_acknowledged(wire::Ipv4Address peer, std::vector<uint64_t> incarnations, Time now);
  /// A peer that has restarted may have forgotten.
  bool is_informed(wire::Ipv4Address peer, uint64_t incarnation) const;
  bool has_acknowledged(wire::Ipv4Address peer) const { return peers_.contains(peer); }
  /// True if `peer` may send uninformed: its routes have no grant yet, and the old host still logs.
  bool is_open_for(wire::Ipv4Address peer) const { return is_open_ && !has_acknowledged(peer); }

  /// When no frame that `peer` sent uninformed is left in the underlay.
  Time get_quiet_time(wire::Ipv4Address peer, Time last_granted) const;
  void close() { is_open_ = false; }

 private:
  struct Acknowledgement {
    Time first_time;
    std::vector<uint64_t> incarnations;
  };

  std::map<wire::Ipv4Address, Acknowledgement> peers_;
  uint64_t epoch_ = 0;
  bool is_open_ = true;
};

}  // namespace overlay::protocol
