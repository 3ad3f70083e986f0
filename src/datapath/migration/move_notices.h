#pragma once

#include <set>

#include "datapath/migration/move_grants.h"
#include "protocol/migration/move_timer.h"

namespace overlay::datapath {

/// Keeps a host that has missed a VM's move, or has forgotten it in a reboot, from sending by the
/// old location. The old host would lose its frames, and the new one would repeat its broadcasts.
///
/// The new host tells every host of the network. A host sends only under a lease, so the old host
/// need not wait for a silent one beyond that lease if it tells that host before it grants another.
///
/// A sender that lacks a grant is told so too, whatever made the two hosts disagree.
class MoveNotices {
 public:
  MoveNotices(MoveContext& moves, const MoveGrants& grants) : moves_(moves), grants_(grants) {}

  void follow_tables(const std::set<VmKey>& moving_vms);
  /// True if the worker `incarnation` of `peer` knows all that it must before it gets a lease.
  bool is_informed(wire::Ipv4Address peer, uint64_t incarnation) const;
  /// Tells `peer` what it lacks, and calls `retry` after its reply. Only the last `retry` is kept.
  void inform_peer(wire::Ipv4Address peer, uint64_t incarnation, std::function<void()> retry);
  void on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);
  /// Sends `sender` a rate-limited notice of `vm`. `source` is that of MoveContext::send_notice().
  void report_refusal(wire::Ipv4Address sender, const Vm& vm, const Vm* source);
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
    uint64_t version = 0;
    /// When report_missing_grants() last ran, or the version began.
    protocol::Time checked_at = protocol::kDistantPast;
    /// The other hosts of its network and, on the new host, those that it has left.
    std::map<wire::Ipv4Address, Member> members = {};
  };

  bool needs_notice(const MovedVm& moved, wire::Ipv4Address peer, uint64_t incarnation) const;
  /// An idle sender gets no refusal, and the VM does not settle without its grant.
  void report_missing_grants(MovedVm& moved);

  MoveContext& moves_;
  const MoveGrants& grants_;
  std::map<VmKey, MovedVm> moved_vms_;
  /// By peer and incarnation.
  std::map<wire::Ipv4Address, std::map<uint64_t, std::function<void()>>> retries_;
  /// By sender, VM and source MAC, which is 0 if the notice has no source.
  std::map<std::tuple<wire::Ipv4Address, VmKey, wire::MacAddress>, protocol::MoveTimer>
      refusal_timers_;
  protocol::Time refusal_timers_cleared_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
