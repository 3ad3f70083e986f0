#pragma once

#include "datapath/migration/move_context.h"
#include "protocol/migration/transfer.h"

namespace overlay::datapath {

/// A retired old host's side of a live move, once its tables have removed the VM's port.
///
/// It keeps what a sender that missed the move has sent, until the new host pulls once more.
class RemovedPorts {
 public:
  explicit RemovedPorts(MoveContext& moves) : moves_(moves) {}

  /// Call before `placement` removes the port of `vm`.
  void retain_queue(const Vm& vm, const protocol::Placement& placement);
  /// `destination` has no port, and the rules allow `frame`. Returns false if it is not kept.
  bool retain_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                    wire::Bytes frame);
  /// Call on one worker only.
  void answer_pull(wire::Ipv4Address sender, const wire::MoveMessage& message);
  void expire_frames();

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  bool is_retired(const protocol::Placement& placement) const;
  bool add_frame(VmKey vm, uint64_t version, wire::Bytes frame, protocol::Time received_at);
  void extend_expiry();

  MoveContext& moves_;
  /// By VM and version.
  std::map<std::pair<VmKey, uint64_t>, protocol::TransferWriter> writers_;
  /// After this time, no frame that this worker has kept and no pull that it has answered is left.
  protocol::Time expires_at_ = protocol::kDistantPast;
  protocol::Time next_expiry_at_ = protocol::kNever;
};

}  // namespace overlay::datapath
