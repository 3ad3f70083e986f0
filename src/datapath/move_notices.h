#pragma once

#include <set>

#include "datapath/move_context.h"

namespace overlay::datapath {

/// Tells the hosts of a network where the VMs are that have left or reached this host, and
/// withholds leases from those that may not know. See protocol::MoveGate.
class MoveNotices {
 public:
  explicit MoveNotices(MoveContext& moves) : moves_(moves) {}

  void follow_tables(const std::set<VmKey>& moving_vms);
  bool may_grant_lease(wire::Ipv4Address peer, uint64_t incarnation);
  /// Worker 0 calls these two.
  void on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);
  void send_notices();

 private:
  struct MovedVm {
    const Vm* vm = nullptr;
    std::set<wire::Ipv4Address> members = {};
    protocol::MoveTimer timer = protocol::MoveTimer();
    bool has_pending_notices = false;
  };

  void send_notice(const Vm& vm, wire::Ipv4Address peer, unsigned attempt);

  MoveContext& moves_;
  std::map<VmKey, MovedVm> moved_vms_;
  unsigned lease_notice_count_ = 0;
};

}  // namespace overlay::datapath
