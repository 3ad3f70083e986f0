// Decides when a starting host may forward. It does no I/O and reads no clock, so the daemon and
// the simulation run the same code.
//
//   at get_deadline():  on_timeout(now)
//   after any event:    if (plan = plan_check(...)) start a datapath::StartCheck, unless one runs;
//                       if (get_phase(its result) == Phase::kReady) forward, and call on_live()
#pragma once

#include "daemon/membership/host_state.h"
#include "protocol/membership/table_source.h"
#include "protocol/time.h"

namespace overlay::daemon {

/// Unless a witness confirms the saved tables, a starting host gives the controllers this long to
/// answer before it forwards from them.
inline constexpr protocol::Duration kRejoinTimeout = std::chrono::milliseconds(500);

/// The source of the tables that `state` has restored. `has_state_copy` is true if a process of
/// this boot has saved them.
protocol::TableSource find_table_source(const HostState& state, bool has_state_copy);

class StartSequence {
 public:
  /// The first condition that is not met. A host can return to an earlier phase until it is live.
  enum class Phase : uint8_t {
    /// The host has no tables and assignment under which this build may run.
    kAwaitingState,
    /// A peer may hold a lease for a format that this build lacks.
    kAwaitingLeases,
    /// The previous process's fence has not expired.
    kAwaitingFence,
    /// The saved tables are not trusted. A witness or kRejoinTimeout can still change that.
    kAwaitingConfirmation,
    /// Only a controller's tables are trusted.
    kAwaitingController,
    kReady,
    kLive,
  };

  enum class StreamError : uint8_t {
    /// The controller's inventory lacks this host.
    kUnknownHost,
    /// The controller's inventory is that of a backup.
    kRestoredStore,
    kOther,
  };

  struct Options {
    wire::FormatSet build_formats = 0;
    protocol::TableSource table_source = protocol::TableSource::kThisBoot;
    /// A witness has objected to the revision of the saved tables since the boot.
    bool is_revision_outdated = false;
    /// The longest wait for the holders of leases for formats that the build lacks.
    protocol::Duration lease_delay{};
    protocol::Duration fence_delay{};
  };

  /// What a start check must ask the peers.
  struct CheckPlan {
    wire::FormatSet leaving_formats = 0;
    bool needs_witnesses = false;

    bool operator==(const CheckPlan&) const = default;
  };

  /// Both are false without a start check.
  struct CheckResult {
    bool has_left_formats = false;
    bool are_tables_confirmed = false;
  };

  /// `state` must outlive the sequence.
  StartSequence(const HostState& state, const Options& options, protocol::Time now);

  void on_timeout(protocol::Time now);
  void on_stream_joined();
  /// `have_all_failed` is true if each endpoint has failed since the host last joined.
  void on_stream_closed(StreamError error, bool have_all_failed);
  void on_controller_tables() { table_source_ = protocol::TableSource::kController; }
  void on_live() { is_live_ = true; }

  Phase get_phase(CheckResult check) const;
  /// True from kAwaitingLeases to kReady. Only then may the host open its uplinks.
  bool may_open_uplinks() const { return !is_live_ && has_usable_state(); }
  /// False if the host must discard the previous process's sockets, with their frames.
  bool may_keep_sockets() const;
  /// Empty if the host needs no start check. Valid if may_open_uplinks().
  std::optional<CheckPlan> plan_check(bool has_kept_sockets) const;
  /// kNever once no timeout is pending.
  protocol::Time get_deadline() const;
  protocol::TableSource get_table_source() const { return table_source_; }
  /// The formats that the build lacks, until every lease for them has expired.
  wire::FormatSet get_leaving_formats() const;
  /// What tables of an earlier boot wait for. Empty for other tables.
  std::string describe_table_wait() const;

 private:
  bool has_usable_state() const;
  bool needs_controller() const;
  bool may_trust_tables(bool is_confirmed) const;

  const HostState& state_;
  const wire::FormatSet build_formats_;
  const bool is_revision_outdated_;
  /// Such a peer cannot object to tables of an earlier boot. They may be from a backup, and so may
  /// the witnesses'.
  const bool has_unmanaged_peer_;
  protocol::TableSource table_source_;
  bool is_absent_from_inventory_ = false;
  bool have_all_streams_failed_ = false;
  bool is_live_ = false;
  // Each is kNever once it has passed.
  protocol::Time lease_deadline_;
  protocol::Time fence_deadline_;
  protocol::Time rejoin_deadline_;
};

}  // namespace overlay::daemon
