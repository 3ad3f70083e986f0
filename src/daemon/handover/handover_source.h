// The old process's side of a handover. The protocol is described in handover.h.
#pragma once

#include <list>

#include "daemon/admin_server.h"
#include "daemon/handover/handover.h"
#include "daemon/heap_reserve.h"
#include "daemon/host_resources.h"
#include "daemon/leases/start_barrier.h"
#include "datapath/queue_copier.h"

namespace overlay::daemon {

class HandoverSource {
 public:
  struct Callbacks {
    /// Moves the workers' notifications into the host's state and event queues.
    Task collect_notifications;
    /// An attempt has ended, and this process still serves.
    Task on_aborted;
  };

  HandoverSource(const Config& config, EventLoop& loop, HostResources& host, StartBarrier& gate,
                 Callbacks callbacks);

  /// While true, the tables, the ports, the assignment, the gate's record and the state file must
  /// not change, apart from a save that is already in progress.
  bool is_active() const { return attempt_ != nullptr; }

  void handle_prepare(const admin::PrepareRequest& request, const AdminConnection& connection);
  void handle_copy_queues(const AdminConnection& connection);
  /// Once the new process has committed, these three end this process, or throw RestartRequest or
  /// ExitError.
  void handle_freeze(const admin::FreezeRequest& request, const AdminConnection& connection);
  void on_save_finished();
  /// The pending save waits for the disk, or for an earlier process's save.
  void on_save_delayed();
  void on_connection_closed();

 private:
  struct NewProcess {
    AdminConnection connection;
    pid_t pid = 0;
    common::FileDescriptor pidfd;
  };

  struct Attempt {
    Attempt(int memory_file, size_t state_size, datapath::ReceiveQueues& queues)
        : memory(memory_file, state_size), queue_copier(queues) {}

    HandoverMemory memory;
    datapath::QueueCopier queue_copier;
    HeapReserve heap;
    NewProcess process;
    std::chrono::milliseconds prepare_timeout{};
    /// Until then, `prepare_timeout` begins again if the new process is runnable.
    protocol::Time extension_deadline;
    std::vector<pthread_t> worker_threads;
    /// The new process reads what the classifier has delivered. Release 0.4.0 does not.
    bool reads_deliveries = true;
    std::vector<uint64_t> uplink_generations;
    std::map<datapath::VmKey, uint64_t> port_generations;
    /// Set once the new process has asked for the freeze.
    std::optional<std::chrono::milliseconds> freeze_timeout;
  };

  struct Refusal {
    std::string reason;
    bool is_retryable = false;
  };

  std::optional<Refusal> find_refusal(const admin::PrepareRequest& request) const;
  /// Answers with an error unless `connection` is that of the attempt.
  bool check_connection(const AdminConnection& connection) const;
  bool has_long_queues() const;
  void export_devices(Attempt& attempt, admin::Preparation& preparation,
                      DescriptorList& descriptors) const;
  void on_prepare_timeout();
  void freeze_if_ready();
  void freeze();
  /// Stops forwarding, and adds the engines' states to `state`.
  void export_engines(admin::FrozenState& state, DescriptorList& descriptors) const;
  [[noreturn]] void finish_committed_attempt() const;
  [[noreturn]] void restart_after_failed_commit() const;
  void send_frozen_state(admin::Response& response, DescriptorList& descriptors) const;
  void abort_attempt(const std::string& reason);
  void kill_hung_processes();

  const Config& config_;
  HostResources& host_;
  StartBarrier& gate_;
  Callbacks callbacks_;
  std::unique_ptr<Attempt> attempt_;
  bool is_save_delayed_ = false;
  /// Processes of aborted attempts. Until they close the connection, they hold this host's sockets.
  std::list<NewProcess> aborted_processes_;
  EventLoop::Timer prepare_timer_;
  EventLoop::Timer kill_timer_;
};

}  // namespace overlay::daemon
