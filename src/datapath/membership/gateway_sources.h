// A host without aliases does not say which VM has sent a frame. One from an unlisted address is
// the gateway's, unless it is from a VM that this host's tables do not list yet, or no longer list.
//
// Where the rules could tell the two apart, the first frames of each address wait. A managed sender
// must confirm that it has no VM with that address, and the witnesses this host's tables. An
// unmanaged sender cannot, so a controller must confirm the tables, and the witnesses report the
// addresses that its VMs take later.
#pragma once

#include "datapath/membership/revision_verifier.h"
#include "datapath/migration/moves.h"

namespace overlay::datapath {

class GatewaySources {
 public:
  /// Judges a released `frame` from the host `sender` by the current tables, and delivers it.
  using ReleaseHandler =
      std::function<void(wire::Ipv4Address sender, VmKey destination, wire::Bytes frame)>;

  struct Verdict {
    bool is_dropped = false;
    /// If not null, each copy of the frame that the rules allow goes to hold_frame().
    HoldQueue* queue = nullptr;
  };

  GatewaySources(const EngineTime& time, const EngineConfig& config, Counters& counters,
                 HoldPool& hold_pool, Tables& tables, Moves& moves, protocol::RevisionCheck& check,
                 ReleaseHandler on_release);
  ~GatewaySources();

  /// For a frame from the unlisted `address`, which `sender` has sent without an alias or tags.
  Verdict check_source(const Peer& sender, VmKey address);
  /// For any other frame from `address`. Returns the queue of the frames that it must not
  /// overtake, or null if there are none.
  HoldQueue* find_blocking_queue(const Peer& sender, VmKey address);
  void hold_frame(HoldQueue& queue, const Vm& destination, wire::Bytes frame);

  /// Call before `vm` is removed, or loses a further address.
  void on_vm_changing(const Vm& vm);
  void follow_tables();
  void on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply);

  protocol::Time get_deadline() const {
    return get_confirmation_times() != seen_confirmation_times_
               ? next_pass_at_
               : std::max(deadline_, next_pass_at_);
  }
  /// Sends the requests that are due, and releases frames.
  void run_timers();

  void save(state::Engine& saved) const;
  void restore(const state::Engine& saved);

 private:
  struct Source {
    wire::Ipv4Address host = 0;
    /// The time of the latest check_source(). Later frames in `queue` wait only for their order.
    protocol::Time used_at;
    /// The sender of those later frames.
    wire::Ipv4Address latest_host = 0;
    /// The tables must be confirmed as of this time. kDistantPast once they are.
    protocol::Time unwitnessed_since = protocol::kNever;
    /// The time of the latest request that `host` has answered.
    protocol::Time answered_at = protocol::kDistantPast;
    /// Until then, frames from the address may be those of a VM.
    protocol::Time blocked_until = protocol::kDistantPast;
    protocol::MoveTimer timer;
    HoldQueue queue;
  };
  struct Sources : std::map<wire::MacAddress, Source> {
    /// The time of the last pass of erase_idle_sources() that found the map full.
    protocol::Time evicted_at = protocol::kDistantPast;
  };

  std::pair<protocol::Time, protocol::Time> get_confirmation_times() const {
    return {check_.get_confirmed_at(), check_.get_controller_confirmed_at()};
  }
  Source* find_source(VmKey address);
  void erase_idle_sources(Sources& sources);
  void block_source(Source& source);
  /// The next frames from that address wait for a confirmation again.
  void revoke_confirmation(const schema::TakenAddress& address);
  /// The host's answer covers the frames up to this time. kNever if the host cannot be asked.
  protocol::Time get_answer_expiry(const Source& source) const;
  bool needs_answer(const Source& source) const;
  /// Returns false once the source waits for nothing.
  bool advance_source(VmKey address, Source& source);
  /// Those that arrived up to `end_time`, and then those that wait only for their order.
  void release_frames(Source& source, protocol::Time end_time);
  void schedule_pass();

  const EngineTime& time_;
  const EngineConfig& config_;
  Counters& counters_;
  HoldPool& hold_pool_;
  Tables& tables_;
  Moves& moves_;
  protocol::RevisionCheck& check_;
  ReleaseHandler on_release_;
  /// By VNI.
  std::map<uint32_t, Sources> networks_;
  /// The sources that hold frames or need an answer.
  std::set<VmKey> pending_addresses_;
  protocol::Time deadline_ = protocol::kNever;
  protocol::Time next_pass_at_ = protocol::kDistantPast;
  std::pair<protocol::Time, protocol::Time> seen_confirmation_times_ = {protocol::kDistantPast,
                                                                        protocol::kDistantPast};
  protocol::Time erased_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
