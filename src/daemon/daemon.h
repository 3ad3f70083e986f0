// The control thread: it connects the controller, the disk, the admin socket and the workers.
#pragma once

#include <deque>

#include "common/system_error.h"
#include "daemon/admin_server.h"
#include "daemon/adopted/adopted_ports.h"
#include "daemon/adopted/owner_change_server.h"
#include "daemon/command_runner.h"
#include "daemon/handover/handover_source.h"
#include "daemon/link_watch.h"
#include "daemon/loop_thread.h"
#include "daemon/membership/controller_client.h"
#include "daemon/membership/provisional_tables.h"
#include "daemon/membership/start_check_runner.h"
#include "daemon/membership/start_sequence.h"
#include "daemon/membership/state_file.h"
#include "daemon/metrics_server.h"
#include "daemon/port_capture.h"
#include "daemon/status_report.h"

namespace overlay::daemon {

class Daemon {
 public:
  /// kRestart follows a RestartRequest in the same process.
  enum class StartMode : uint8_t { kColdStart, kRestart, kHandover };

  /// `on_ready` runs once the host is live.
  Daemon(const Config& config, const wire::CodecTable& codecs, StartMode mode, Task on_ready);

  /// Ends by throwing ExitError, RestartRequest, or another exception on a failure.
  [[noreturn]] void run_forever();

 private:
  HostResources open_host() const;
  DataPlane::Dependencies get_dependencies() { return {config_, codecs_, keys_, notifications_}; }
  std::unique_ptr<MetricsServer> start_metrics_server();
  ControllerClient::Callbacks make_controller_callbacks();
  schema::Hello make_hello() const;
  schema::HostStatus get_host_status() const;
  StatusSources get_status_sources() const;
  CounterMap collect_counters() const;

  bool has_controller_tables() const;
  void begin_start_sequence();
  void on_start_timeout();
  void restart_start_timer();
  /// Opens the uplinks for a start check, if the host needs one.
  void begin_start_check();
  void on_start_check_polled();
  void become_live_if_allowed();
  void become_live();
  void update_kept_sockets();
  void on_live();
  void start_witness_watch(Worker& worker);
  void on_witness_objection(const protocol::WitnessCheck::RevisionConflict& objection);
  /// Ends forwarding, and throws RestartRequest.
  void abandon_outdated_tables();

  void on_stream_joined(const std::string& endpoint);
  void on_stream_closed(const std::string& endpoint, const grpc::Status& status);
  void handle_controller_messages();
  void handle_controller_message(const schema::ControllerMessage& message);
  void start_save();
  void report_save_timeout();
  void on_save_finished(const std::string& error);
  void trim_heap();
  void refresh_engine_report();
  void send_status();
  void send_telemetry();
  void run_periodic_work();
  void follow_devices();

  void collect_move_progress();
  /// On the event thread, or while that is stopped.
  void collect_events();
  void handle_admin_request(const admin::Request& request, const AdminConnection& connection);
  void reload_control_keys();
  /// Keeps the present keys if the file is invalid.
  void try_reload_control_keys();
  void handle_signal();

  const Config& config_;
  const wire::CodecTable codecs_;
  const Task on_ready_;
  const uint64_t incarnation_;
  common::FileDescriptor signals_;
  std::vector<wire::ControlKey> keys_;
  mutable EventLoop loop_;
  io::Poller::Watch signal_watch_;
  /// Serves `host_.events` during run_forever(), except in the freeze of a handover. The control
  /// thread can wait for the kernel's RTNL lock for seconds, and a too-big event must not.
  mutable LoopThread event_thread_{loop_};
  /// Held while the tables change, and while the event thread reads the names of VMs in them.
  std::mutex tables_mutex_;
  WorkerNotifications notifications_;
  std::unique_ptr<MetricsServer> metrics_server_;
  DescriptorStoreClient keeper_{config_.runtime_directory};
  KeptSockets kept_sockets_{keeper_};
  LinkWatch link_watch_{loop_, io::tap::PersistentIsolation(/*has_owned_copy=*/false),
                        [this] { follow_devices(); }, [this] { keeper_.request_isolation(); }};
  /// A duplicate of the runtime directory's lock. With `state_file_` it outlives `host_`, so that
  /// at the exit a save on a hung disk delays the next process, but not the end of forwarding.
  /// Its number is reserved before `host_` opens any socket. Linux releases the files of a killed
  /// process from the highest number down, so the tunnel ports are free before the lock is.
  common::FileDescriptor save_lock_ = common::duplicate_descriptor(signals_.get());
  StateFile state_file_{config_};
  // Nothing below may fail for a reason that could have been found before a handover commits.
  HostResources host_;
  StartBarrier start_barrier_{*host_.record};
  HandoverSource handover_;
  AdoptedPorts adopted_ports_;
  OwnerChangeServer owner_changes_{config_, loop_, host_};
  PortCaptures captures_{[this](const auto& vms) { adopted_ports_.set_captured_vms(vms); }};
  AdminServer admin_server_;
  DropLog drop_log_{host_};
  CommandRunner commands_;
  /// Never null after the constructor.
  std::unique_ptr<StartSequence> start_sequence_;
  ProvisionalTables provisional_tables_{*host_.record, config_.uplink.address};
  /// From the latest objection to provisional tables.
  uint64_t required_revision_ = 0;
  /// Null unless the host is starting and asks its peers.
  std::unique_ptr<StartCheckRunner> start_check_;
  /// Why the host is not live yet.
  std::string start_error_;

  /// Empty while there is no usable stream.
  std::string controller_endpoint_;
  /// The last failure of each endpoint since the host last joined.
  std::map<std::string, std::string> endpoint_errors_;
  /// Why a controller has refused the build of this live host since it last joined.
  std::string build_refusal_;
  /// Messages wait here during a handover.
  std::deque<schema::ControllerMessage> controller_messages_;
  std::optional<std::string> sent_status_;
  std::optional<size_t> sent_telemetry_hash_;
  protocol::Duration report_interval_{};

  EventLoop::Timer start_timer_;
  /// The controllers' time to replace tables that a witness has found outdated.
  EventLoop::Timer objection_timer_;
  /// Pending for the first kSlowSaveDuration of a save.
  EventLoop::Timer slow_save_timer_;
  EventLoop::Timer save_timeout_timer_;
  EventLoop::Timer report_timer_;
  EventLoop::Timer periodic_timer_;
  EventLoop::Timer trim_timer_;
  ControllerClient controller_;
};

}  // namespace overlay::daemon
