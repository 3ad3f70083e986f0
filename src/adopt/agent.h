// A host's agent. It follows the host's own tables and reports its ports. While the kernel has the
// traffic, it also keeps the forwarding entries current, acknowledges moves and reports arrivals.
#pragma once

#include <chrono>
#include <variant>

#include "adopt/adoption_runner.h"
#include "adopt/fdb_monitor.h"
#include "adopt/host_sync.h"
#include "adopt/port_watch.h"
#include "adopt/removed_addresses.h"
#include "daemon/membership/controller_client.h"
#include "daemon/membership/table_set.h"

namespace overlay::adopt {

/// The VNIs of this machine's VXLAN devices.
std::set<uint32_t> list_device_vnis();

class Agent {
 public:
  using Clock = std::chrono::steady_clock;

  /// Connects at once. `mode` is not AGENT_MODE_NONE. Without `port_options`, it reports no port.
  Agent(std::string host_name, daemon::ControllerConfig controller, SyncOptions options,
        schema::AgentMode mode, const std::optional<PortWatchOptions>& port_options = std::nullopt);

  /// Lets the controllers run take-over and hand-back with these arguments.
  void accept_commands(std::vector<std::string> arguments);

  /// For AGENT_MODE_SINGLE_RUN. Returns once the store has the acknowledgement. Throws RefusalError
  /// or common::InputError if a controller refuses the host, and else std::runtime_error.
  void run_once(Clock::duration timeout);
  /// Without `port_options`, returns once overlayd has the traffic. Besides reacting to tables and
  /// devices, it checks the entries and the ports after each `check_interval`.
  void run_continuously(Clock::duration check_interval, std::function<void()> on_first_tables);

 private:
  /// A message, or the end of an attempt to hold a stream.
  using Event = std::variant<schema::ControllerMessage, grpc::Status>;

  void push_event(Event event);
  void wait_for_events(Clock::time_point deadline, bool follows_devices);
  /// Returns true if the tables have changed.
  bool apply_events();
  void update_tables(const schema::ControllerMessage& message);
  schema::Hello make_hello();
  /// Applies the tables to the kernel and reports the result, as HostSync::apply_view().
  std::optional<SyncResult> apply_tables();
  void follow_owner(bool is_adopted);
  /// Returns false if overlayd has the traffic.
  bool update_entries();
  void update_ports();
  void start_command(const schema::Command& command);
  /// Sends the status if it has changed, or if `is_forced`.
  void send_status(bool is_forced);
  /// True if a VXLAN device has a VNI that neither the tables nor the stream's Hello had.
  bool has_new_vni() const;

  const std::string host_name_;
  const daemon::ControllerConfig controller_;
  const SyncOptions options_;
  const schema::AgentMode mode_;
  const uint64_t incarnation_;
  HostSync sync_{options_};
  RemovedAddresses removed_addresses_;
  bridge::LinkMonitor link_monitor_;
  FdbMonitor fdb_monitor_;
  std::optional<PortWatch> port_watch_;
  /// That of overlayd, if there is a `port_watch_`.
  std::filesystem::path runtime_directory_;
  bool was_adopted_ = false;
  Clock::time_point check_time_;
  /// When the entries are to follow `tables_`. time_point::max() if they have.
  Clock::time_point pass_time_ = Clock::time_point::max();
  /// The earliest pass for an update that has only the records of other hosts.
  Clock::time_point next_host_pass_time_;

  /// A network without a name is one for which the host has a device but no VM.
  daemon::TableSet tables_;
  /// The networks that the stream has had. One that leaves the tables still has entries.
  std::set<uint32_t> known_vnis_;
  /// The VNIs of the VXLAN devices, as the Hello lists them.
  std::set<uint32_t> announced_vnis_;
  /// As the Hello lists them.
  std::vector<uint32_t> machine_addresses_;
  /// The addresses of the moving VMs, whose entries are checked as soon as they change.
  std::set<uint64_t> watched_macs_;
  uint64_t history_id_ = 0;
  /// The stream has resumed from other tables than `tables_`, and is being closed.
  bool is_stream_stale_ = false;
  /// The open stream has sent `tables_`. Older ones could undo what the kernel has learned.
  bool are_tables_current_ = false;
  /// Why the last stream or attempt ended, unless tables have come since.
  std::optional<grpc::Status> close_status_;
  /// Its error is that of the forwarding entries.
  schema::HostStatus status_;
  std::string port_error_;
  schema::HostStatus sent_status_;

  std::mutex mutex_;
  std::vector<Event> events_;
  common::FileDescriptor event_descriptor_;
  /// Last, because their threads push events.
  daemon::ControllerClient client_;
  std::optional<AdoptionRunner> runner_;
};

}  // namespace overlay::adopt
