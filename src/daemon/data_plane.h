// The workers and their ports, as the control thread sees them. Every method returns once all
// workers have done their part.
#pragma once

#include <functional>

#include "daemon/membership/host_state.h"
#include "daemon/port_table.h"
#include "daemon/worker.h"
#include "policy/drop_event.h"
#include "policy/rule_counts.h"

namespace overlay::daemon {

class PolicyStore;

uint64_t generate_incarnation();

/// Adds one worker's summary fields to those of the others.
void merge_peer_summary(schema::PeerReport& total, const schema::PeerReport& part);

class DataPlane {
 public:
  using WorkerFunction = std::function<void(Worker&)>;

  struct Dependencies {
    const Config& config;
    wire::CodecTable codecs;
    const std::vector<wire::ControlKey>& control_keys;
    WorkerNotifications& notifications;
  };

  /// The configuration of worker 0.
  static datapath::EngineConfig make_engine_config(
      const Dependencies& dependencies, const std::shared_ptr<protocol::RuntimeRecord>& record);

  /// The workers start out stopped, and without ports.
  DataPlane(const Dependencies& dependencies,
            const std::shared_ptr<protocol::RuntimeRecord>& record,
            std::vector<std::unique_ptr<io::Uplink>> uplinks);
  ~DataPlane();

  /// Runs `function` on every worker's thread at once, and passes an exception on.
  void run_on_workers(const WorkerFunction& function);
  void run_on_worker(uint32_t index, const WorkerFunction& function);
  /// Returns the results by worker index. They must not be bool.
  template <typename Function>
  auto collect_from_workers(Function function) {
    std::vector<std::invoke_result_t<Function, Worker&>> results(workers_.size());
    run_on_workers([&](Worker& worker) { results[worker.get_index()] = function(worker); });
    return results;
  }
  /// For use while the workers are stopped.
  const Worker::Group& get_workers() const { return workers_; }
  const PortTable& get_ports() const { return ports_; }
  PortTable& get_ports() { return ports_; }
  datapath::ReceiveQueues& get_receive_queues() const { return shared_state_->receive_queues; }
  datapath::AddressOwners& get_address_owners() const { return shared_state_->address_owners; }
  PolicyStore& get_policies() const { return *policies_; }
  datapath::SharedState& get_shared_state() const { return *shared_state_; }

  /// Gives the engines `changes`, and makes the ports match `tables`, which includes the changes.
  /// Without changes, it retries ports that could not be created.
  void apply_changes(HostState::Changes changes, const TableSet& tables);
  /// Follows the deletion and the return of the kernel's devices. apply_changes() then creates the
  /// ports. Also runs the PolicyStore's periodic work. Returns true if get_error() has changed.
  bool check_devices(const io::LinkTable& links);
  void follow_devices(const io::LinkTable& links) { ports_.follow_devices(links); }
  /// Why the uplink or a port carries no traffic. Empty if all work.
  const std::string& get_error() const {
    return device_error_.empty() ? ports_.get_error() : device_error_;
  }
  /// For use while the workers are stopped. Replaces any earlier port of the VM.
  void import_port(const schema::Vm& vm, const TableSet& tables, io::ExportedDevice exported,
                   uint32_t worker_index);

  /// See datapath::Engine::set_route_mtus().
  void set_route_mtus(const std::map<wire::Ipv4Address, uint32_t>& mtus);
  /// Lets the classifier with `tables`, which may be null, send the frames of adopted ports. The
  /// previous process's lanes in them stay open until the workers forward.
  void set_transmit_tables(const std::shared_ptr<datapath::TransmitTables>& tables);
  /// Ends the classifier's sending until the next start_forwarding(). stop_forwarding() alone lets
  /// it continue until the leases end.
  void withdraw_transmit_tables();

  /// `on_started` runs on each worker before its first poll.
  void start_forwarding(const WorkerFunction& on_started = [](Worker&) {});
  void stop_forwarding();
  bool is_forwarding() const { return is_forwarding_; }
  /// `on_paused` runs on each worker once all have paused, with no packet between two of them.
  void pause_forwarding(const WorkerFunction& on_paused);
  void resume_forwarding() { run_on_workers(&Worker::resume_forwarding); }

  /// Lets the classifier with `maps`, which may be null, deliver received frames. Stopped workers
  /// get them before their first poll, because their reports must include those frames.
  void set_receive_maps(std::shared_ptr<datapath::ReceiveMaps> maps);
  const std::shared_ptr<datapath::ReceiveMaps>& get_receive_maps() const { return receive_maps_; }
  /// Ends the classifier's deliveries until the workers forward again.
  void end_receive_lease();

  /// True if no worker has handled a packet or a timer for `duration`. It wakes none of them.
  bool is_idle_for(protocol::Duration duration) const;
  EngineReport get_engine_report();
  CounterMap collect_counters();
  VmCounterMap collect_vm_counters();
  /// Of the workers and the classifier, for the present rules.
  policy::RuleCounts collect_rule_counters();
  /// Returns samples of the frames that were denied since the last call. It wakes the workers only
  /// if they have some.
  std::vector<policy::DropEvent> take_drop_events();
  std::vector<schema::PeerReport> summarize_peers();

 private:
  void attach_port(Worker& worker, datapath::VmKey vm) const;
  void share_transmit_tables();

  PortTable ports_;
  std::shared_ptr<datapath::SharedState> shared_state_;
  std::unique_ptr<PolicyStore> policies_;
  Worker::Group workers_;
  std::string device_error_;
  std::shared_ptr<datapath::TransmitTables> transmit_tables_;
  /// The workers have `transmit_tables_`.
  bool are_transmit_tables_shared_ = false;
  std::shared_ptr<datapath::ReceiveMaps> receive_maps_;
  /// The workers do not have `receive_maps_` yet.
  bool are_receive_maps_new_ = false;
  std::map<wire::Ipv4Address, uint32_t> route_mtus_;
  bool is_forwarding_ = false;
};

}  // namespace overlay::daemon
