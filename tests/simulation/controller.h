// The controller: the product's Rollout, the tables, the steps of a VM move, and a stream to each
// host that delays messages and may break.
#pragma once

#include <array>

#include "daemon/table_set.h"
#include "protocol/rollout.h"
#include "schema/host_api.pb.h"
#include "tests/simulation/fleet.h"

namespace overlay::simulation {

struct World;

class Controller {
 public:
  explicit Controller(World& world);

  // The operator.

  /// Applies `command` and sends what follows from it. Returns false if the rollout refuses it.
  bool change_rollout(const std::function<void(protocol::Rollout&)>& command);
  const protocol::Rollout& get_rollout() const { return rollout_; }
  static std::string get_host_name(int host) { return fmt::format("h{}", host); }
  void set_managed(int host, bool is_managed);
  /// Publishes the VM's current tags.
  void publish_tags(int vm);
  /// Refused while the VM is moving or, unless `is_forced`, while a host is absent.
  void start_move(int vm, int new_host, bool is_forced);
  bool is_moving() const { return !moves_.empty(); }

  // Faults.

  void disconnect_host(int host, Duration duration);
  void delay_stream(int host, Duration duration);

  // The hosts.

  /// Lets every host without a stream try to open one.
  void accept_hosts();
  void close_stream(int host);
  void send_status(int host, const schema::HostStatus& status);
  /// Call when the tables of a host may have changed.
  void record_stale_tables();

 private:
  struct Stream {
    uint64_t id = 0;
    bool is_open = false;
    bool has_joined = false;
    Instant blocked_until = kLongAgo;
    Instant absent_since{};
    /// Messages in both directions arrive in order, none before this time.
    Instant last_arrival = kLongAgo;
    schema::HostStatus status;
    std::string sent_assignment;
  };

  struct Move {
    enum class Step : uint8_t { kAuthorizing, kMigrating, kSettling, kWithdrawing, kFinished };
    int vm;
    int old_host;
    int new_host;
    /// Absent hosts are skipped.
    bool is_forced;
    Step step = Step::kAuthorizing;
    uint64_t revision = 0;
    Instant step_start{};
    /// When each host was last seen without the step's revision.
    std::array<Instant, kMaxHostCount> last_lagged_at = {};
    /// When an earlier move of the network was last seen unfinished.
    Instant last_followed_at = kLongAgo;
  };

  /// Runs `action` at the other end of the stream, unless the stream closes first.
  void transmit(int host, std::function<void()> action);
  void send_message(int host, schema::ControllerMessage message);
  void join_host(int host, const schema::Hello& hello);
  schema::Host describe_host(int host) const;
  schema::Vm get_vm(int vm) const;
  void publish_vm(const schema::Vm& vm);
  void publish_update(schema::TableUpdate update);
  void advance_move(Move& move);
  void start_step(Move& move, Move::Step step, const schema::Vm& entry);
  /// True if `host` has been absent for the skip timeout during the move's current step.
  bool is_gone(const Move& move, int host) const;
  /// True once the controller stops waiting for the hosts to finish the current step.
  bool is_step_complete(Move& move);

  World& world_;
  protocol::Rollout rollout_;
  daemon::TableSet tables_;
  std::array<Stream, kMaxHostCount> streams_;
  /// By VM.
  std::map<int, Move> moves_;
  /// By VM: the revisions that authorized its last migration, and that retargeted the senders
  /// before its last withdrawal.
  std::map<int, uint64_t> authorization_revisions_;
  /// The latter is by host, because the new host must have the withdrawal too.
  std::map<int, std::array<uint64_t, kMaxHostCount>> retarget_revisions_;
};

}  // namespace overlay::simulation
