#pragma once

#include "datapath/move_context.h"
#include "protocol/move_timer.h"

namespace overlay::datapath {

/// The new host's part in the frames from unmanaged hosts to a VM whose old host is not retired.
///
/// An unmanaged host changes from the old host to the new one without a drain. So its first direct
/// frames wait until the new host has pulled what the old one had at their arrival.
class UnmanagedSenders {
 public:
  explicit UnmanagedSenders(MoveContext& moves) : moves_(moves) {}
  ~UnmanagedSenders();

  /// Returns false if the caller is to deliver `frame`, which the unmanaged host `sender` has sent.
  bool take_frame(wire::Ipv4Address sender, const Vm& destination, wire::Bytes frame);
  /// What the old host of `vm` had at `time` is in the port's queue.
  void on_pulled(VmKey vm, protocol::Time time);
  /// Releases the frames of the VMs whose old host is retired.
  void follow_tables();
  void send_requests();

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  struct Stream {
    wire::Ipv4Address sender;
    protocol::Time started_at;
    bool is_open = false;
    protocol::MoveTimer timer;
    HoldQueue queue;
  };

  bool has_old_host(const Vm* vm) const;
  /// Returns false if `vm` has got `frame` from its old host.
  bool admit_direct_copy(VmKey vm, wire::Ipv4Address sender, const ValidatedFrame& frame,
                         protocol::Time arrived_at);
  /// `vm` may be null.
  void release_frames(const Vm* vm, Stream& stream);

  MoveContext& moves_;
  /// By VM, sender and whether the frames are broadcasts, which change hosts at another time.
  std::map<std::tuple<VmKey, wire::Ipv4Address, bool>, Stream> streams_;
};

}  // namespace overlay::datapath
