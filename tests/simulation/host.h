// A machine, its disk and the overlayd process on it. The decisions are the product's (Engine,
// HostState, StartSequence, StartCheck); this class only replaces the threads, files and streams
// around them.
#pragma once

#include <memory>

#include "daemon/membership/start_sequence.h"
#include "tests/simulation/classifier.h"
#include "tests/simulation/start_check_driver.h"
#include "tests/simulation/unmanaged_host.h"
#include "tests/simulation/worker.h"

namespace overlay::simulation {

class Host {
 public:
  Host(World& world, int index);

  // Operations and faults.

  void start_process(wire::FormatSet build_formats);
  /// Kills the process, or stops the kernel forwarding of an unmanaged host.
  void kill_process();
  /// Also resets the clock and the runtime directory.
  void lose_power();
  /// While no process runs: gives the next one the other worker count, and so other ports.
  void change_worker_count();
  void erase_disk() { disk_history_.clear(); }
  /// Rolls the disk back to a random earlier save.
  void revert_disk();
  void fill_disk(Duration duration);
  void pause_process(Duration duration);
  /// Returns false if the new build may not take over. With `fails`, the new process dies after the
  /// export and the old one carries on.
  bool hand_over(wire::FormatSet build_formats, bool fails);

  // The environment.

  void receive_packet(Packet packet);
  /// Returns false unless a start check has the socket of `packet`, and takes the packet.
  bool receive_starting_packet(Packet& packet);
  void receive_icmp_error(datapath::UplinkError::Kind kind, const Packet& packet);
  void on_guest_frame(int vm);
  /// Gives the host a fast path. Call before its first process starts.
  void add_classifier() { classifier_ = std::make_unique<Classifier>(world_, *this); }
  /// Null without a fast path.
  Classifier* get_classifier() { return classifier_.get(); }
  /// True if a socket holds a tenant frame for `vm`.
  bool has_unread_frames(int vm) const;
  void on_guest_state_changed(int vm);
  void on_controller_message(const schema::ControllerMessage& message);
  /// Empty unless a process runs and can open a stream.
  std::optional<schema::Hello> make_hello();

  // The workers.

  /// Runs `action` in the current process: after any pause, and never if the process has ended.
  void run_in_process(Duration delay, std::function<void()> action);
  void start_if_ready();
  int get_index() const { return index_; }
  HostClock& get_clock() { return clock_; }
  const auto& get_shared_state() const { return shared_state_; }
  Worker& get_worker(uint32_t index) { return *workers_.at(index); }
  GuestPort& get_port(int vm) { return ports_.try_emplace(vm, world_, vm, index_).first->second; }
  uint32_t get_polling_worker(int vm) const { return vm % sockets_.size(); }
  void on_move_progress();
  void wake_worker(uint32_t index);
  const auto& get_runtime_record() const { return runtime_record_; }
  std::shared_ptr<datapath::CrashLog> get_crash_log(uint32_t worker);

  // The checkers.

  bool is_unmanaged() const { return unmanaged_host_ != nullptr; }
  bool has_process() const { return state_.has_value(); }
  bool is_suspended() const { return is_suspended_; }
  bool is_serving() const { return get_bound_formats() != 0 && !is_suspended_; }
  /// The formats of a live host, else 0.
  wire::FormatSet get_bound_formats() const;
  wire::FormatSet get_build_formats() const { return build_formats_; }
  bool sends_port_unreachable() const;
  /// A handover does not count as a start.
  bool has_rejoined_since_start() const { return has_rejoined_since_start_; }
  /// Empty until the process has rejoined.
  std::optional<schema::Stage> get_stage() const;
  uint64_t get_table_revision() const { return state_ ? state_->get_tables().get_revision() : 0; }
  /// Null unless the current process has confirmed its latest assignment.
  const schema::Assignment* get_confirmed_assignment() const {
    return status_.has_confirmed_assignment() ? &status_.confirmed_assignment() : nullptr;
  }
  const daemon::SavedState* get_disk() const {
    return disk_history_.empty() ? nullptr : &disk_history_.back();
  }

 private:
  void resume_process();
  void schedule_start_timeout();
  /// Starts the check unless it runs, and returns its result so far.
  daemon::StartSequence::CheckResult run_start_check(const daemon::StartSequence::CheckPlan& plan);
  std::vector<std::shared_ptr<Worker>> create_workers(wire::FormatSet build_formats);
  void finish_handover(wire::FormatSet build_formats, const std::vector<std::string>& states);
  void close_sockets(wire::FormatSet formats, bool is_planned);
  wire::FormatSet get_open_formats() const;
  /// Saves what is unsaved and reports the status if it changed.
  void update_status();

  World& world_;
  int index_;
  HostClock clock_;
  std::vector<daemon::SavedState> disk_history_;
  /// The highest table revision that the disk had before it was rolled back.
  uint64_t reverted_revision_ = 0;
  Instant disk_full_until_ = kLongAgo;
  /// The record in the runtime directory.
  std::optional<wire::FormatSet> recorded_open_formats_;
  std::optional<daemon::SavedState> state_copy_;
  std::shared_ptr<protocol::RuntimeRecord> runtime_record_ =
      std::make_shared<protocol::RuntimeRecord>();
  /// A real boot takes longer than the packets that a fence discards stay in the underlay.
  Instant booted_at_ = kLongAgo;
  std::vector<std::unique_ptr<Sockets>> sockets_;
  std::unique_ptr<UnmanagedHost> unmanaged_host_;
  std::unique_ptr<Classifier> classifier_;

  uint64_t process_id_ = 0;
  wire::FormatSet build_formats_ = wire::to_set(wire::kVxlan);
  std::optional<daemon::HostState> state_;
  std::map<int, GuestPort> ports_;
  std::shared_ptr<datapath::SharedState> shared_state_;
  /// By worker.
  std::map<uint32_t, std::shared_ptr<datapath::CrashLog>> crash_logs_;
  /// Empty until the host is live.
  std::vector<std::shared_ptr<Worker>> workers_;
  std::shared_ptr<StartCheckDriver> start_check_;
  std::unique_ptr<daemon::StartSequence> start_sequence_;
  bool lacks_current_witness_ = false;
  bool has_rejoined_since_start_ = false;
  bool is_suspended_ = false;
  bool is_status_poll_scheduled_ = false;
  std::vector<std::function<void()>> suspended_actions_;
  schema::HostStatus status_;
  std::string sent_status_;
};

}  // namespace overlay::simulation
