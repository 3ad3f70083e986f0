#pragma once

#include "datapath/migration/move_context.h"

namespace overlay::datapath {

/// True if the VM awaits acknowledgements, or has arrived on `host` since that host's tables. Those
/// of its old host may then list a relay already.
bool may_have_relay(const protocol::Placement& placement, wire::Ipv4Address host);

/// An unmanaged host sends to a moved VM's old host until its forwarding entries change. For as
/// long as the tables list the old host as a relay host, it passes those frames on.
///
/// A relayed frame has masked MAC addresses. That marks it and names the unmanaged host at no cost
/// in size. A broadcast keeps its destination, and is for every VM that its relay host serves.
class StaleEntryRelay {
 public:
  struct RelayedFrame {
    const Vm* source = nullptr;
    /// With its original addresses.
    ValidatedFrame frame;
    /// Empty if the frame is no relayed one.
    std::vector<const Vm*> destinations;
  };

  explicit StaleEntryRelay(MoveContext& moves) : moves_(moves) {}

  /// True if may_have_relay() holds for no VM from or on this host.
  bool empty() const { return awaiting_vms_.empty(); }
  void on_placement_changing(const Vm& vm, const protocol::Placement& placement);
  void on_vm_removed(const Vm& vm);

  /// For a packet from the kernel of the host of `source`. Returns false if this host's own ports
  /// may be meant too. `destination` may be null.
  bool relay_frame(const InboundPacket& packet, const Vm& source, const Vm* destination,
                   wire::Bytes frame);
  /// For a packet from the managed host `sender`.
  RelayedFrame decode_frame(wire::Ipv4Address sender, uint32_t vni, wire::Bytes frame) const;

 private:
  /// The VMs of `awaiting_vms_` in one network.
  std::vector<const Vm*> list_awaiting_vms(uint32_t vni) const;
  void send_frame(wire::Ipv4Address host, const InboundPacket& packet, const Vm& source,
                  const ValidatedFrame& frame);

  MoveContext& moves_;
  std::set<VmKey> awaiting_vms_;
  /// By VNI and masked source. Unflushed packets point to them.
  std::map<VmKey, std::shared_ptr<const Encapsulation>> encapsulations_;
};

}  // namespace overlay::datapath
