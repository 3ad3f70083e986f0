#include "daemon/data_plane.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include <barrier>
#include <future>

#include "common/system_error.h"
#include "daemon/event_loop.h"
#include "daemon/policy/policy_store.h"
#include "datapath/adopted/receive_maps.h"
#include "datapath/adopted/transmit_tables.h"
#include "datapath/policy/rule_enforcer.h"
#include "datapath/transport/crash_log.h"
#include "datapath/transport/inbound_snapshots.h"
#include "io/mapping.h"

namespace overlay::daemon {
namespace {

std::future<void> post_function(Worker& worker, const DataPlane::WorkerFunction& function) {
  auto task = std::make_shared<std::packaged_task<void()>>([&] { function(worker); });
  std::future<void> result = task->get_future();
  worker.post_task([task] { (*task)(); });
  return result;
}

/// Null after an error, such as a full directory, which must not keep the host from forwarding.
std::shared_ptr<datapath::CrashLog> map_crash_log(const Config& config, uint32_t worker_index) {
  using datapath::CrashLog;
  const std::filesystem::path path =
      config.runtime_directory / fmt::format("crash-log-v{}-{}", CrashLog::kVersion, worker_index);
  try {
    const std::shared_ptr<uint8_t> memory = io::map_allocated_file(path, sizeof(CrashLog));
    return std::reinterpret_pointer_cast<CrashLog>(memory);
  } catch (const std::system_error& error) {
    spdlog::warn("a restart may lose too-big signals or reorder fragments: {}", error.what());
    return nullptr;
  }
}

}  // namespace

uint64_t generate_incarnation() {
  uint64_t incarnation = 0;
  common::check_system_call(::getrandom(&incarnation, sizeof(incarnation), 0), "getrandom");
  return incarnation;
}

void merge_peer_summary(schema::PeerReport& total, const schema::PeerReport& part) {
  total.set_address(part.address());
  total.set_active_formats(total.active_formats() | part.active_formats());
  total.set_is_fallback(total.is_fallback() || part.is_fallback());
  total.set_is_unreachable(total.is_unreachable() || part.is_unreachable());
  total.set_answering_formats(total.answering_formats() | part.answering_formats());
  total.mutable_bad_paths()->MergeFrom(part.bad_paths());
  if (part.min_path_mtu() != 0 &&
      (total.min_path_mtu() == 0 || part.min_path_mtu() < total.min_path_mtu())) {
    total.set_min_path_mtu(part.min_path_mtu());
  }
}

datapath::EngineConfig DataPlane::make_engine_config(
    const Dependencies& dependencies, const std::shared_ptr<protocol::RuntimeRecord>& record) {
  const Config& config = dependencies.config;
  const auto* udp_config = std::get_if<io::UdpUplinkConfig>(&config.uplink.device);
  return {.address = config.uplink.address,
          .underlay_mtu = config.underlay_mtu,
          .codecs = dependencies.codecs,
          .control_keys = dependencies.control_keys,
          .incarnation = generate_incarnation(),
          .worker_count = config.uplink.worker_count,
          .dscp_classes = config.dscp_classes,
          .hold_capacity_bytes = config.hold_capacity_bytes,
          .runtime_record = record,
          .shares_kernel_port = udp_config != nullptr && udp_config->shares_vxlan_port()};
}

DataPlane::DataPlane(const Dependencies& dependencies,
                     const std::shared_ptr<protocol::RuntimeRecord>& record,
                     std::vector<std::unique_ptr<io::Uplink>> uplinks)
    : ports_(dependencies.config, *record) {
  const Config& config = dependencies.config;
  datapath::EngineConfig engine_config = make_engine_config(dependencies, record);
  shared_state_ = engine_config.shared_state;
  const auto reload_tables = [this] {
    run_on_workers([](Worker& worker) { worker.get_engine().reload_connection_tables(); });
  };
  const auto deliver_probes = [this](datapath::VmKey vm, const auto& probes) {
    if (is_forwarding_) {
      run_on_worker(0, [&](Worker& worker) { worker.get_engine().deliver_probes(vm, probes); });
    }
  };
  policies_ = std::make_unique<PolicyStore>(
      config.runtime_directory, config.uplink.address, shared_state_->connection_tables,
      PolicyStore::WorkerCalls{reload_tables, deliver_probes});
  datapath::move_snapshots(*record, engine_config.worker_count,
                           [&](uint32_t index) { return map_crash_log(config, index); });
  for (uint32_t index = 0; index < uplinks.size(); ++index) {
    engine_config.incarnation = generate_incarnation();
    engine_config.worker_index = index;
    engine_config.crash_log = map_crash_log(config, index);
    workers_.push_back(std::make_unique<Worker>(config, engine_config, std::move(uplinks[index]),
                                                dependencies.notifications, workers_));
  }
}

DataPlane::~DataPlane() {
  stop_forwarding();
  for (const auto& worker : workers_) {
    worker->join_thread();
  }
}

void DataPlane::run_on_workers(const WorkerFunction& function) {
  std::vector<std::future<void>> results;
  for (const auto& worker : workers_) {
    results.push_back(post_function(*worker, function));
  }
  for (const auto& result : results) {
    result.wait();
  }
  for (auto& result : results) {
    result.get();
  }
}

void DataPlane::run_on_worker(uint32_t index, const WorkerFunction& function) {
  post_function(*workers_.at(index), function).get();
}

void DataPlane::attach_port(Worker& worker, datapath::VmKey vm) const {
  const PortTable::Entry& entry = ports_.get_entries().at(vm);
  worker.attach_port(vm, *entry.port, entry.worker_index == worker.get_index());
}

void DataPlane::apply_changes(HostState::Changes changes, const TableSet& tables) {
  if (changes.tables != nullptr) {
    shared_state_->neighbors.follow_update(*changes.tables);
  }
  // An update with fewer VMs takes about a millisecond.
  constexpr int kMinStagedVmCount = 1000;
  if (changes.tables != nullptr && changes.tables->vms_size() >= kMinStagedVmCount) {
    run_on_workers([&](Worker& worker) { worker.get_engine().start_staging(*changes.tables); });
    const auto stage_slice = [&](Worker& worker) {
      return int{worker.get_engine().stage_tables(*changes.tables)};
    };
    while (std::ranges::count(collect_from_workers(stage_slice), 0) != 0) {
    }
  }
  // Between two rounds the workers forward, and pass on the packets that belong to others.
  for (std::vector<char> is_read(workers_.size(), changes.tables == nullptr);
       std::ranges::count(is_read, false) != 0;) {
    run_on_workers([&](Worker& worker) {
      is_read[worker.get_index()] = is_read[worker.get_index()] || worker.read_backlog();
    });
  }
  // A new port may reuse the socket path or the interface of an obsolete one.
  if (const auto obsolete_ports = ports_.find_obsolete_ports(tables); !obsolete_ports.empty()) {
    run_on_workers([&](Worker& worker) {
      for (const datapath::VmKey vm : obsolete_ports) {
        worker.detach_port(vm);
      }
    });
    for (const datapath::VmKey vm : obsolete_ports) {
      ports_.remove_port(vm);
    }
  }
  if (changes.tables != nullptr) {
    policies_->follow_tables(*changes.tables, tables);
  }
  const std::vector<datapath::VmKey> created_ports = ports_.create_missing_ports(tables);
  run_on_workers([&](Worker& worker) {
    if (changes.tables != nullptr) {
      worker.get_engine().apply_tables(*changes.tables);
    }
    for (const datapath::VmKey vm : created_ports) {
      attach_port(worker, vm);
    }
    if (changes.assignment != nullptr) {
      worker.get_engine().set_assignment(*changes.assignment);
    }
  });
}

bool DataPlane::check_devices(const io::LinkTable& links) {
  std::string error = ports_.check_ports(links);
  const io::DeviceHealth uplink_health = workers_[0]->get_uplink().check_health();
  if (uplink_health.needs_reopen) {
    spdlog::info("opening the uplink again: {}", uplink_health.error);
    stop_forwarding();
    run_on_workers([](Worker& worker) { worker.get_uplink().reopen_device(); });
    start_forwarding();
  } else if (!uplink_health.error.empty()) {
    error = "the uplink is down: " + uplink_health.error;
  } else if (error.empty()) {
    error = uplink_health.partial_error;
  }
  policies_->run_periodic_work();
  error = error.empty() ? policies_->get_error() : error;
  if (!error.empty() && error != device_error_) {
    spdlog::error("{}", error);
  }
  return std::exchange(device_error_, error) != error;
}

void DataPlane::import_port(const schema::Vm& vm, const TableSet& tables,
                            io::ExportedDevice exported, uint32_t worker_index) {
  if (worker_index >= workers_.size()) {
    throw std::runtime_error(fmt::format("VM '{}' has worker index {}", vm.name(), worker_index));
  }
  const datapath::VmKey key = {vm.vni(), vm.mac()};
  if (ports_.get_entries().contains(key)) {
    for (const auto& worker : workers_) {
      worker->detach_port(key);
    }
  }
  ports_.import_port(vm, tables, std::move(exported), worker_index);
  for (const auto& worker : workers_) {
    attach_port(*worker, key);
  }
}

void DataPlane::set_route_mtus(const std::map<wire::Ipv4Address, uint32_t>& mtus) {
  if (mtus == route_mtus_) {
    return;
  }
  route_mtus_ = mtus;
  if (is_forwarding_) {
    run_on_workers([&](Worker& worker) { worker.get_engine().set_route_mtus(route_mtus_); });
  }
}

void DataPlane::set_transmit_tables(const std::shared_ptr<datapath::TransmitTables>& tables) {
  if (tables == transmit_tables_) {
    return;
  }
  withdraw_transmit_tables();
  transmit_tables_ = tables;
  if (is_forwarding_) {
    share_transmit_tables();
  }
}

void DataPlane::withdraw_transmit_tables() {
  if (std::exchange(are_transmit_tables_shared_, false)) {
    run_on_workers([](Worker& worker) { worker.get_engine().set_transmit_tables(nullptr); });
  }
}

void DataPlane::share_transmit_tables() {
  if (transmit_tables_ != nullptr && !std::exchange(are_transmit_tables_shared_, true)) {
    datapath::reset_transmit_tables(*transmit_tables_, generate_incarnation(),
                                    get_monotonic_time());
    run_on_workers(
        [this](Worker& worker) { worker.get_engine().set_transmit_tables(transmit_tables_); });
  }
}

void DataPlane::set_receive_maps(std::shared_ptr<datapath::ReceiveMaps> maps) {
  receive_maps_ = std::move(maps);
  are_receive_maps_new_ = !is_forwarding_;
  if (is_forwarding_) {
    run_on_workers([&](Worker& worker) { worker.get_engine().set_receive_maps(receive_maps_); });
  }
}

void DataPlane::end_receive_lease() {
  if (receive_maps_) {
    receive_maps_->set_expiry(get_monotonic_time());
  }
}

void DataPlane::start_forwarding(const WorkerFunction& on_started) {
  is_forwarding_ = true;
  share_transmit_tables();
  run_on_workers([&](Worker& worker) {
    worker.start_forwarding();
    on_started(worker);
    worker.get_engine().set_route_mtus(route_mtus_);
    if (are_receive_maps_new_) {
      worker.get_engine().set_receive_maps(receive_maps_);
    }
  });
  are_receive_maps_new_ = false;
}

void DataPlane::stop_forwarding() {
  is_forwarding_ = false;
  pause_forwarding(&Worker::stop_forwarding);
}

void DataPlane::pause_forwarding(const WorkerFunction& on_paused) {
  std::barrier barrier(static_cast<ptrdiff_t>(workers_.size()));
  run_on_workers([&](Worker& worker) {
    barrier.arrive_and_wait();
    worker.handle_redirected_packets();
    worker.get_engine().finish_broadcasts();
    worker.pause_forwarding();
    barrier.arrive_and_wait();
    on_paused(worker);
  });
}

bool DataPlane::is_idle_for(protocol::Duration duration) const {
  const protocol::Time start_time = get_monotonic_time() - duration;
  return std::ranges::all_of(
      workers_, [&](const auto& worker) { return worker->get_last_activity_time() < start_time; });
}

EngineReport DataPlane::get_engine_report() {
  EngineReport total = {.is_assignment_in_effect = true};
  for (const EngineReport& report : collect_from_workers([](Worker& worker) {
         const datapath::Engine& engine = worker.get_engine();
         return EngineReport{engine.is_assignment_in_effect(), engine.is_hand_back_pending(),
                             engine.get_open_formats(), engine.get_move_reports()};
       })) {
    total.is_assignment_in_effect &= report.is_assignment_in_effect;
    total.is_hand_back_pending |= report.is_hand_back_pending;
    total.open_formats |= report.open_formats;
    total.moves.insert(total.moves.end(), report.moves.begin(), report.moves.end());
  }
  return total;
}

CounterMap DataPlane::collect_counters() {
  CounterMap total;
  for (const CounterMap& counters : collect_from_workers([](Worker& worker) {
         CounterMap counters;
         worker.add_counters(counters);
         return counters;
       })) {
    for (const auto& [name, value] : counters) {
      total[name] += value;
    }
  }
  return total;
}

VmCounterMap DataPlane::collect_vm_counters() {
  VmCounterMap total;
  for (const VmCounterMap& part :
       collect_from_workers([](Worker& worker) { return worker.get_vm_counters(); })) {
    for (const auto& [vm, counters] : part) {
      std::ranges::transform(total[vm], counters, total[vm].begin(), std::plus());
    }
  }
  for (auto& [vm, counters] : total) {
    const bridge::GuestDrops drops = ports_.get_guests().get_drops(vm);
    counters[datapath::kVmSentDrops] += drops.sent_count;
    counters[datapath::kVmReceivedDrops] += drops.received_count;
  }
  return total;
}

policy::RuleCounts DataPlane::collect_rule_counters() {
  policy::RuleCounts total;
  policies_->add_rule_counts(total);
  for (const policy::RuleCounts& part : collect_from_workers([](Worker& worker) {
         policy::RuleCounts counts;
         worker.get_engine().get_rule_enforcer().add_rule_counts(counts);
         return counts;
       })) {
    for (const auto& [key, count] : part) {
      total[key] += count;
    }
  }
  return total;
}

std::vector<policy::DropEvent> DataPlane::take_drop_events() {
  std::vector<policy::DropEvent> events;
  policies_->take_drop_events(events);
  if (shared_state_->has_drop_samples.exchange(false)) {
    for (uint32_t index = 0; index < workers_.size(); ++index) {
      run_on_worker(index, [&](Worker& worker) {
        worker.get_engine().get_rule_enforcer().take_drop_events(events);
      });
    }
  }
  return events;
}

std::vector<schema::PeerReport> DataPlane::summarize_peers() {
  std::map<wire::Ipv4Address, schema::PeerReport> totals;
  for (const auto& summaries :
       collect_from_workers([](Worker& worker) { return worker.get_engine().summarize_peers(); })) {
    for (const schema::PeerReport& summary : summaries) {
      merge_peer_summary(totals[summary.address()], summary);
    }
  }
  std::vector<schema::PeerReport> peers;
  peers.reserve(totals.size());
  for (auto& [address, total] : totals) {
    peers.push_back(std::move(total));
  }
  return peers;
}

}  // namespace overlay::daemon
