#pragma once

#include "datapath/adopted/direct_senders.h"
#include "datapath/migration/move_context.h"
#include "protocol/migration/move_timer.h"

namespace overlay::datapath {

/// The new host's part in the frames from unmanaged hosts to a moved VM.
///
/// Such a host's frames are first pulled from the old host, then relayed by it, and at any time
/// begin to come directly, without a drain. So the first frames of each way wait for the last ones
/// of the earlier ways.
class UnmanagedSenders {
 public:
  explicit UnmanagedSenders(MoveContext& moves) : moves_(moves) {}
  ~UnmanagedSenders();

  /// Returns false if the caller is to deliver `frame`, which the unmanaged host `sender` has sent.
  bool take_frame(wire::Ipv4Address sender, const Vm& destination, wire::Bytes frame,
                  bool is_relayed);
  /// Call before the rules judge `frame`, since its connection may still be on the old host.
  /// Returns true if it is held, and then judged at its release.
  bool hold_unjudged_frame(wire::Ipv4Address sender, const Vm& destination, wire::Bytes frame,
                           bool is_relayed);
  /// What the old host of `vm` had at `time` is in the port's queue.
  void on_pulled(VmKey vm, protocol::Time time);
  void on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);
  /// Releases the frames of the VMs that get frames only directly.
  void follow_tables();
  void update_streams();

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  enum class Phase : uint8_t {
    /// Waits for a pull from the old host.
    kPulling,
    /// Waits for a round trip to each relay host.
    kDraining,
    kOpen,
  };

  struct Stream {
    Phase phase = Phase::kPulling;
    /// From then on, the earlier frames have reached the hosts that the phase waits for.
    protocol::Time request_time;
    /// The end of kDraining, also once that has passed.
    protocol::Time deadline = protocol::kNever;
    std::set<wire::Ipv4Address> undrained_hosts;
    protocol::MoveTimer timer;
    HoldQueue queue;
  };

  bool has_old_host(const Vm* vm) const;
  /// True if frames may reach `vm` here in more than one way.
  bool has_detour(const Vm* vm) const;
  /// Returns false if `vm` has got `frame` in another way, or a newer one.
  bool admit_frame(const InboundStreamKey& key, const ValidatedFrame& frame,
                   protocol::Time arrived_at);
  /// Records a flood if two of the held unicast frames have also come through an earlier host. One
  /// such frame is no evidence: a guest may have sent it twice, while its host's entry changed.
  void detect_flood(VmKey vm, const HoldQueue& queue);
  /// Returns false if the stream of `key` is open.
  bool hold_unless_open(const InboundStreamKey& key, const Vm& vm, const ValidatedFrame& frame);
  void open_stream(const InboundStreamKey& key);
  void hold_frame(const InboundStreamKey& key, const Vm& vm, const ValidatedFrame& frame);
  void start_drain(const InboundStreamKey& key, const Vm& vm, Stream& stream);
  /// `vm` may be null.
  void release_frames(const InboundStreamKey& key, const Vm* vm, Stream& stream);
  void send_requests(const Vm& vm, Stream& stream);

  MoveContext& moves_;
  std::map<InboundStreamKey, Stream> streams_;
  /// Those of `streams_` that are not open.
  std::set<InboundStreamKey> waiting_keys_;
  /// A released frame is passing through the pipeline again, for its verdict.
  bool is_releasing_ = false;
};

}  // namespace overlay::datapath
