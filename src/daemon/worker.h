// One forwarding thread: an engine, its uplink and the ports that it owns. It never touches the
// controller, and its only file is the runtime record.
//
// Any thread may call post_task(). The other methods belong to the worker's thread, except that
// the control thread may use get_engine() while the worker is stopped.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>

#include "daemon/adopted/redirect_queue.h"
#include "daemon/config.h"
#include "daemon/poll_budget.h"
#include "daemon/port_scheduler.h"
#include "daemon/task_queue.h"
#include "daemon/worker_notifications.h"
#include "datapath/engine.h"
#include "io/device.h"

namespace overlay::daemon {

using CounterMap = std::map<std::string, uint64_t, std::less<>>;
using VmCounterMap = std::map<datapath::VmKey, datapath::VmCounters>;

class Worker final : private datapath::Clock, private datapath::EngineObserver {
 public:
  using Group = std::vector<std::unique_ptr<Worker>>;

  struct FlushRequest {
    /// No callback is called later.
    protocol::Time deadline;
    std::set<wire::Ipv4Address> peers;
    Task on_received_packets_delivered;
    /// Called for each of `peers` with the result of Engine::advance_flush().
    std::function<void(wire::Ipv4Address, protocol::Time)> on_peer_flushed;
  };

  /// Starts the thread, which only runs tasks until start_forwarding(). `group` holds every worker
  /// of the process, by index.
  Worker(const Config& config, datapath::EngineConfig engine_config,
         std::unique_ptr<io::Uplink> uplink, WorkerNotifications& notifications,
         const Group& group);
  ~Worker() override;

  void post_task(Task task) { tasks_.post_task(std::move(task)); }
  /// Control thread. The worker must be stopped.
  void join_thread();

  /// Any thread. The last time that the worker handled a packet or a timer.
  protocol::Time get_last_activity_time() const {
    return last_activity_time_.load(std::memory_order_relaxed);
  }

  uint32_t get_index() const { return index_; }
  datapath::Engine& get_engine() { return engine_; }
  io::Uplink& get_uplink() { return *uplink_; }

  /// Every worker attaches every port, and its owner also polls it.
  void attach_port(datapath::VmKey vm, io::Port& port, bool is_owner);
  void detach_port(datapath::VmKey vm);

  void start_forwarding();
  /// Call once no worker polls any more, and before any of them stops.
  void handle_redirected_packets();
  void stop_forwarding();
  /// Like stop_forwarding(), but faster, because the devices stay started. The worker runs only
  /// tasks until resume_forwarding() or stop_forwarding().
  void pause_forwarding();
  void resume_forwarding();
  /// See Engine::read_backlog().
  bool read_backlog();

  /// Reports when the input that is pending now has been forwarded.
  void start_flush(FlushRequest request);
  void add_counters(CounterMap& counters) const;
  /// This worker's part of every port's counters.
  VmCounterMap get_vm_counters() const;
  /// Does nothing if the VM has no port.
  void set_frame_observer(datapath::VmKey vm, std::shared_ptr<datapath::FrameObserver> observer);

 private:
  /// A device is either polled or has its notifications enabled.
  struct Source {
    io::Device* device = nullptr;
    bool is_polled = false;
    protocol::Time last_input_time;
  };

  struct PortSlot : Source {
    datapath::VmKey vm{};
    datapath::Engine::PortId id = 0;
    bool is_owner = false;
    uint32_t flush_polls_left = 0;
    /// The last batch had frames for other hosts.
    bool has_sent_outbound_frames = false;
    PortScheduler::Account account;
  };

  struct Flush {
    FlushRequest request;
    uint64_t backlog_token;
    /// When the uplink's backlog had been read.
    protocol::Time received_at = protocol::kNever;
    /// Each frame from the ports has been sent, or is in its peer's backlog.
    bool are_ports_read = false;
    /// When each peer's backlog was first empty after that.
    std::map<wire::Ipv4Address, protocol::Time> sent_times = {};
  };

  protocol::Time now() override;
  void on_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                  uint32_t ip_mtu) override;
  void on_suspected_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                            uint32_t ip_mtu) override;
  void on_move_progress() override;
  void wake_worker(uint32_t worker_index) override;
  void on_redirect(uint32_t worker_index, const datapath::InboundPacket& packet) override;

  void run_loop();
  void run_iteration();
  size_t poll_ports();
  /// True if a full link is backpressure for the port now.
  bool must_wait_for_link(const PortSlot& slot) const;
  /// The frames that the engine has sent or held so far.
  uint64_t count_outbound_frames() const;
  /// Reads one batch or, if the worker has other work that the uplink's queue has waited behind,
  /// as much as it can in kMaxReadDuration.
  size_t read_uplink();
  size_t poll_uplink();
  void log_unused_ecn();
  void wait_for_input(size_t frame_count);
  void arm_idle_devices(protocol::Duration idle_duration);
  bool arm_if_idle(Source& source, protocol::Duration idle_duration) const;
  void start_polling(Source& source) const;
  void start_polling_port(PortSlot& slot);
  void start_port(PortSlot& slot);
  void publish_guest_states();
  void update_guest_state(datapath::VmKey vm);
  /// Returns true once every callback has been called.
  bool advance_flush(Flush& flush);
  void finish_flushes();

  const uint32_t index_;
  const protocol::Duration coalesce_interval_;
  WorkerNotifications& notifications_;
  const Group& group_;
  io::Poller poller_;
  TaskQueue tasks_{poller_};
  RedirectQueue redirects_;
  std::unique_ptr<io::Uplink> uplink_;
  datapath::Engine engine_;

  Source uplink_source_;
  std::map<datapath::VmKey, PortSlot> ports_;
  std::vector<PortSlot*> polled_ports_;
  std::vector<datapath::VmKey> changed_ports_;
  std::vector<Flush> flushes_;
  CounterMap detached_port_counters_;
  PollBudget poll_budget_;
  PortScheduler port_scheduler_;
  /// The last poll of the uplink returned a full batch.
  bool is_uplink_backlogged_ = false;
  uint64_t logged_unused_ecn_count_ = 0;
  protocol::Time next_ecn_log_time_ = protocol::kDistantPast;
  /// The engine's timers left work that is due at once, such as deferred deliveries.
  bool is_engine_backlogged_ = false;
  /// The last round skipped a port because of must_wait_for_link().
  bool has_waiting_port_ = false;
  /// The time of the last round of polls.
  protocol::Time round_time_;
  protocol::Time last_dispatch_time_;
  std::atomic<protocol::Time> last_activity_time_;
  bool are_devices_started_ = false;
  bool is_forwarding_ = false;
  bool should_exit_ = false;
  std::thread thread_;
};

}  // namespace overlay::daemon
