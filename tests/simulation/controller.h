// The controller: the product's Rollout, the tables, the steps of a VM move, and a stream to each
// host that delays messages and may break.
#pragma once

#include <array>
#include <set>

#include "daemon/membership/table_set.h"
#include "protocol/rollout.h"
#include "schema/host_api.pb.h"
#include "tests/simulation/fleet.h"

namespace overlay::simulation {

struct World;

enum class VmEdit : uint8_t {
  kColdMove,
  /// The guest stops, and the VM is later added on another host or the same one.
  kRemoval,
  /// The VM is removed and added again while its guest runs.
  kReaddition,
  kRename,
};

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
  /// Refused while the VM is moving, or while its new host or, unless `is_forced`, its old one is
  /// absent. If `is_cancelled`, the guest stays.
  void start_move(int vm, int new_host, bool is_forced, bool is_cancelled);
  /// Does nothing while the guest is stopped or migrates, or the VM is removed. A stopped guest
  /// starts on `new_host` once that has saved the edit, as with `--wait --skip-absent`.
  void edit_vm(VmEdit edit, int vm, int new_host);
  /// True until every VM has settled and its guest runs.
  bool is_moving() const { return !moves_.empty() || !edited_vms_.empty(); }

  // Faults.

  void disconnect_host(int host, Duration duration);
  void delay_stream(int host, Duration duration);

  // The hosts.

  /// Lets every host without a stream try to open one.
  void accept_hosts();
  void close_stream(int host);
  void send_status(int host, const schema::HostStatus& status);

 private:
  struct Stream {
    uint64_t id = 0;
    bool is_open = false;
    bool has_joined = false;
    Instant blocked_until = kLongAgo;
    /// Messages in both directions arrive in order, none before this time.
    Instant last_arrival = kLongAgo;
    schema::HostStatus status;
    std::string sent_assignment;
  };

  struct Move {
    int old_host;
    int new_host;
    bool is_forced;
    bool is_cancelled;
    bool is_guest_migrating = false;
    /// That of the last step.
    uint64_t revision = 0;
  };

  /// Runs `action` at the other end of the stream, unless the stream closes first.
  void transmit(int host, std::function<void()> action);
  void send_message(int host, const schema::ControllerMessage& message);
  void join_host(int host, const schema::Hello& hello);
  schema::WitnessList make_witness_list(uint64_t revision) const;
  schema::Host describe_host(int host) const;
  schema::Vm get_vm(int vm) const;
  bool is_listed(int vm) const;
  void publish_vm(const schema::Vm& vm);
  void publish_update(schema::TableUpdate update);
  void poll_move(int vm);
  void remove_vm(int vm);
  /// Publishes `entry`, which has its only port on `host`, and ends any live move of `vm`.
  void publish_relocation(int vm, schema::Vm entry, int host);
  /// Ends the edit of `vm` once `host` has saved `revision`.
  void poll_edit(int vm, int host, uint64_t revision);
  /// Returns true once the hosts that `vm move --wait` waits for have applied the move.
  bool is_armed(const Move& move) const;

  World& world_;
  protocol::Rollout rollout_;
  daemon::TableSet tables_;
  std::array<Stream, kMaxHostCount> streams_;
  /// By VM.
  std::map<int, Move> moves_;
  /// The VMs with an unfinished edit.
  std::set<int> edited_vms_;
};

}  // namespace overlay::simulation
