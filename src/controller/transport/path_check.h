// Tests whether the pairs of hosts can do with one format alone. Traffic shows only the pairs that
// are busy and the format that they use, so the pairs exchange an echo.
#pragma once

#include "controller/transport/path_evidence.h"
#include "controller/transport/path_prober.h"

namespace overlay::controller {

class Replica;

/// False for an overlayd of release 0.5.0 or earlier, which answers only the hosts of its tables.
bool can_echo_any_host(const FleetState& state, const std::string& name);

/// Covers both directions between each of `host_names` and the managed hosts that share a network
/// with it or are its witnesses, so that a host without VMs is checked too.
///
/// The new format must pass on every pair. The old format is needed for a rollback, which must work
/// during a failure, so there a pair fails only if the rollback is what would cut it off: it
/// answers in the new format and not in the old one. No host then waits for a slow one.
class PathCheck {
 public:
  struct Result {
    /// Empty if every pair has passed.
    std::vector<api::Blocker> blockers;
    /// Those of `host_names` that may give up the other format. For the new format, all or none.
    std::set<std::string> passed_hosts;
  };

  /// `sampled_hosts` ask only their active peers and a few idle ones, which is enough to find a
  /// filter on a host or a rack. For the old format, the hosts that have passed after
  /// `first_timeout` end the first round.
  PathCheck(Replica& replica, wire::Format format, std::set<std::string> host_names,
            std::set<std::string> sampled_hosts = {}, Clock::duration first_timeout = {})
      : replica_(replica),
        format_(format),
        host_names_(std::move(host_names)),
        sampled_hosts_(std::move(sampled_hosts)),
        first_timeout_(first_timeout) {}

  /// Also covers the pairs that share no network, if both hosts have kEchoFromAnyHost.
  void cover_all_pairs() { covers_all_pairs_ = true; }

  /// Tests the pairs that have not passed in an earlier round. Blocks. The result is undefined if
  /// the round was cancelled.
  Result run_round(const std::function<bool()>& is_cancelled);

 private:
  struct Host {
    uint32_t address = 0;
    bool is_connected = false;
    /// It is tested with every other such host.
    bool echoes_any_host = false;
  };
  /// Source and destination.
  using Pair = std::pair<std::string, std::string>;
  struct Failure {
    std::string source;
    uint32_t destination;
    Symptom symptom;
  };

  void read_hosts();
  Clock::duration get_echo_timeout() const;
  /// The hosts that `name` has in its tables, and so can probe.
  inventory::AddressSet find_listed_peers(const std::string& name) const;
  std::vector<std::string> find_peers(const std::string& name) const;
  std::vector<api::Blocker> find_absent_hosts() const;
  std::vector<api::Blocker> find_fallbacks() const;
  bool is_failure(wire::FormatSet answering_formats) const;
  bool can_probe(const std::string& name) const;
  std::map<std::string, schema::RemoteResult> run_echo_commands(
      const std::map<std::string, schema::Command>& commands, Clock::duration timeout,
      const std::function<bool()>& is_cancelled);
  void echo_untested_hosts(Clock::duration timeout, const std::function<bool()>& is_cancelled);
  void echo_doubtful_pairs(const std::function<bool()>& is_cancelled);
  std::vector<Failure> probe_doubtful_pairs(const std::function<bool()>& is_cancelled);
  void locate_failures(const std::vector<Failure>& failures, std::vector<api::Blocker>& blockers);
  std::set<std::string> find_passed_hosts() const;

  Replica& replica_;
  const wire::Format format_;
  const std::set<std::string> host_names_;
  const std::set<std::string> sampled_hosts_;
  const Clock::duration first_timeout_;
  bool covers_all_pairs_ = false;
  /// The hosts that have yet to ask their peers. Empty before the first round.
  std::optional<std::set<std::string>> untested_hosts_;
  std::set<Pair> unverified_pairs_;
  /// The pairs that had passed at the first failure. A large fleet has a million.
  std::optional<PathEvidence> successes_;

  // These four belong to one round.
  /// The managed hosts.
  std::map<std::string, Host> hosts_;
  absl::flat_hash_map<uint32_t, std::string> names_by_address_;
  /// By host name.
  std::map<std::string, std::string> errors_;
  /// An error or a cancellation has left batches of echo commands for the next round.
  bool has_skipped_commands_ = false;
};

}  // namespace overlay::controller
