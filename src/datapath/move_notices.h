#pragma once

#include <set>

#include "datapath/move_context.h"
#include "protocol/move_timer.h"

namespace overlay::datapath {

/// Keeps a host that has missed a VM's move, or has forgotten it in a reboot, from sending by the
/// old location. The old host would lose its frames, and the new one would repeat its broadcasts.
///
/// The new host tells every host of the network. A host sends only under a lease, so the old host
/// need not wait for a silent one beyond that lease if it tells that host before it grants another.
class MoveNotices {
 public:
  explicit MoveNotices(MoveContext& moves) : moves_(moves) {}

  void follow_tables(const std::set<VmKey>& moving_vms);
  /// True if the worker `incarnation` of `peer` knows all that it must before it gets a lease.
  bool is_informed(wire::Ipv4Address peer, uint64_t incarnation) const;
  /// Tells `peer` what it lacks, and calls `retry` after its reply. Only the last `retry` is kept.
  void inform_peer(wire::Ipv4Address peer, uint64_t incarnation, std::function<void()> retry);
  void on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);
  /// One worker calls this.
  void send_notices();

 private:
  struct Member {
    /// Those that have acknowledged the location.
    std::vector<uint64_t> incarnations;
    protocol::MoveTimer timer;
  };

  /// A VM that has left or reached this host.
  struct MovedVm {
    const Vm* vm = nullptr;
    uint64_t epoch = 0;
    /// The other hosts of its network and, on the new host, those that it has left.
    std::map<wire::Ipv4Address, Member> members = {};
  };

  bool needs_notice(const MovedVm& moved, wire::Ipv4Address peer, uint64_t incarnation) const;

  MoveContext& moves_;
  std::map<VmKey, MovedVm> moved_vms_;
  /// By peer and incarnation.
  std::map<wire::Ipv4Address, std::map<uint64_t, std::function<void()>>> retries_;
};

}  // namespace overlay::datapath
