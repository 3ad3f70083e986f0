#include "daemon/handover/handover_target.h"

#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/adopted/receive_lease.h"
#include "daemon/exit_status.h"
#include "daemon/handover/handover.h"
#include "daemon/handover/memory_file.h"
#include "daemon/heap_reserve.h"
#include "daemon/policy/policy_store.h"
#include "daemon/realtime_priority.h"
#include "daemon/signals.h"
#include "datapath/queue_copier.h"
#include "protocol/generation.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// Longer than kFormatCloseDelay, so that a downgrade can follow a stage change at once.
constexpr std::chrono::milliseconds kRetryDuration = 12s;
constexpr std::chrono::milliseconds kRetryInterval = 100ms;
constexpr std::chrono::milliseconds kResponseTimeout = 10s;
/// A new process that hangs in the freeze stops traffic for this long. It grows by half after
/// each attempt that ran out of it, so that a handover also completes on an overloaded machine.
constexpr std::chrono::milliseconds kFirstFreezeTimeout = 5ms;
/// Queues can grow as fast as they are copied, until their flood is shed.
constexpr std::chrono::milliseconds kQueueCopyTimeout = 1500ms;

class RetryableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

admin::Response call_old_process(AdminChannel& channel, const admin::Request& request,
                                 DescriptorList& descriptors) {
  admin::Response response = channel.call_daemon(request, kResponseTimeout, &descriptors);
  if (response.is_retryable()) {
    throw RetryableError(response.error());
  }
  if (!response.error().empty()) {
    throw std::runtime_error(response.error());
  }
  return response;
}

/// Throws unless the old process, which has not named its release, runs 0.4.0.
void check_old_release(AdminChannel& channel) {
  admin::Request request;
  request.mutable_get_status();
  const std::string release =
      nlohmann::json::parse(channel.call_daemon(request, kResponseTimeout).status_json())
          .at("version");
  if (release == "0.2.0" || release == "0.3.0") {
    throw std::runtime_error(fmt::format(
        "the running process has release {}, which is no longer supported; upgrade through 0.4.0",
        release));
  }
}

template <typename Message>
void update_record(RecordFile& record, const Message& message) {
  record.catch_up(message.has_unsaved_record() ? std::optional(message.unsaved_record())
                                               : std::nullopt);
}

void import_port(HostResources& host, const admin::Port& port, DescriptorList& descriptors) {
  host.data_plane->import_port(
      host.state.get_tables().get_vms().at({port.vm().vni(), port.vm().mac()}),
      host.state.get_tables(), decode_device(port.device(), descriptors), port.worker_index());
}

std::vector<std::unique_ptr<io::Uplink>> import_uplinks(const io::UplinkConfig& config,
                                                        const admin::Preparation& preparation,
                                                        DescriptorList& descriptors) {
  std::vector<io::ExportedDevice> uplinks;
  for (const admin::Device& uplink : preparation.uplinks()) {
    uplinks.push_back(decode_device(uplink, descriptors));
  }
  try {
    return io::import_uplinks(config, std::move(uplinks));
  } catch (const std::system_error& error) {
    // The process of an earlier handover may still hold the port of a format that this build adds.
    if (error.code() == std::errc::address_in_use) {
      throw RetryableError(error.what());
    }
    throw;
  }
}

bridge::NewPortHold::State decode_port_hold(const admin::NewPortHold& message,
                                            DescriptorList& descriptors) {
  bridge::NewPortHold::State state = {.device = descriptors.take(message.device_descriptor())};
  for (const admin::NewPortHold::Frame& frame : message.frames()) {
    state.frames[frame.ifindex()].push_back(
        {frame.vni(), {frame.data().begin(), frame.data().end()}});
  }
  return state;
}

// Not on the workers' threads, which have the priority and the CPUs of those that still forward.
void load_tables(DataPlane& data_plane, const schema::TableUpdate& tables) {
  std::vector<std::future<void>> results;
  for (const auto& worker : data_plane.get_workers()) {
    results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async,
                                 [&] { worker->get_engine().apply_tables(tables); }));
  }
  data_plane.get_shared_state().neighbors.follow_update(tables);
  for (std::future<void>& result : results) {
    result.get();
  }
}

HostResources import_preparation(const DataPlane::Dependencies& dependencies, EventLoop& loop,
                                 const admin::Preparation& preparation,
                                 DescriptorList& descriptors) {
  if (!std::ranges::equal(preparation.dscp_classes(),
                          dependencies.config.dscp_classes.get_values())) {
    throw std::runtime_error(
        fmt::format("a handover cannot change dscp_classes = [{}]; restart instead",
                    fmt::join(preparation.dscp_classes(), ", ")));
  }
  const io::UplinkConfig& uplink_config = dependencies.config.uplink;
  const auto record = std::make_shared<RecordFile>(dependencies.config.runtime_directory);
  update_record(*record, preparation);
  HostResources host = {
      .lock = descriptors.take(preparation.lock_descriptor()),
      .admin_listener = descriptors.take(preparation.admin_listener_descriptor()),
      .events = std::make_unique<EventStream>(
          loop, descriptors.take(preparation.event_listener_descriptor()),
          dependencies.config.runtime_directory),
      .state = {uplink_config.address,
                SavedState{protocol::require_own_generation(preparation.assignment()),
                           preparation.tables()}},
      .record = record};
  wire::set_vxlan_port(host.state.get_tables().get_vxlan_port());
  host.data_plane = std::make_unique<DataPlane>(
      dependencies, record, import_uplinks(uplink_config, preparation, descriptors));
  host.data_plane->get_ports().follow_assignment(preparation.assignment());
  host.state.mark_unsaved();
  host.data_plane->get_policies().follow_tables(preparation.tables(), host.state.get_tables());
  load_tables(*host.data_plane, preparation.tables());
  for (const admin::Port& port : preparation.ports()) {
    import_port(host, port, descriptors);
  }
  if (preparation.has_new_port_hold()) {
    host.inherited_port_hold = decode_port_hold(preparation.new_port_hold(), descriptors);
  }
  for (const admin::GuestQueues& message : preparation.guest_queues()) {
    for (const uint32_t index : message.descriptors()) {
      auto& [interface, queues] = host.inherited_guest_queues[message.ifindex()];
      interface = message.interface();
      queues.push_back(descriptors.take(index));
    }
  }
  return host;
}

void copy_queues(AdminChannel& channel, HostResources& host) {
  admin::Request request;
  request.mutable_copy_queues();
  DescriptorList descriptors;
  const protocol::Time deadline = get_monotonic_time() + kQueueCopyTimeout;
  for (bool has_long_queues = true; has_long_queues && get_monotonic_time() < deadline;) {
    const admin::Response response = call_old_process(channel, request, descriptors);
    datapath::apply_queue_changes(response.queue_changes().changes(),
                                  host.data_plane->get_receive_queues());
    has_long_queues = response.queue_changes().has_long_queues();
  }
  spdlog::info("handover: copied the ports' queues");
}

void import_frozen_state(HostResources& host, const admin::FrozenState& state,
                         DescriptorList& descriptors) {
  update_record(*host.record, state);
  for (const admin::Port& port : state.ports()) {
    if (port.has_device()) {
      import_port(host, port, descriptors);
    }
    const datapath::VmKey vm = {port.vm().vni(), port.vm().mac()};
    host.data_plane->get_ports().get_entries().at(vm).port->import_position(port.position());
  }
  const Worker::Group& workers = host.data_plane->get_workers();
  if (std::cmp_not_equal(state.engine_states_size(), workers.size()) ||
      std::cmp_not_equal(state.uplink_positions_size(), workers.size())) {
    throw std::runtime_error("the frozen state is for a different number of workers");
  }
  std::vector<common::FileDescriptor> files(workers.size());
  for (const auto& [index, descriptor] : state.engine_state_descriptors()) {
    files.at(index) = descriptors.take(descriptor);
  }
  for (const auto& worker : workers) {
    worker->get_uplink().import_position(state.uplink_positions(worker->get_index()));
    if (!files[worker->get_index()]) {
      worker->get_engine().import_state(state.engine_states(worker->get_index()));
    }
  }
  if (!state.engine_state_descriptors().empty()) {
    spdlog::info("handover: importing {} large engine state(s) in parallel",
                 state.engine_state_descriptors_size());
    host.data_plane->run_on_workers([&](Worker& worker) {
      if (const common::FileDescriptor& file = files[worker.get_index()]) {
        worker.get_engine().import_state(read_memory_file(file));
      }
    });
  }
  host.events->import_queues(state, descriptors);
}

HostResources attempt_handover(const DataPlane::Dependencies& dependencies, EventLoop& loop,
                               const Task& report_ready,
                               std::chrono::milliseconds& freeze_timeout) {
  const Config& config = dependencies.config;
  AdminChannel channel = AdminChannel::connect_to_daemon(config.runtime_directory);
  admin::Request request;
  request.mutable_prepare()->set_host_name(config.name);
  request.mutable_prepare()->set_address(config.uplink.address);
  request.mutable_prepare()->set_build_formats(config.uplink.formats);
  request.mutable_prepare()->set_worker_count(config.uplink.worker_count);
  request.mutable_prepare()->set_accepts_state_files(true);
  request.mutable_prepare()->set_generation(wire::kGeneration);
  request.mutable_prepare()->set_capabilities(wire::kLocalCapabilities);
  DescriptorList descriptors;
  const admin::Response prepared = call_old_process(channel, request, descriptors);
  spdlog::info("handover: loading the tables and devices of the running process");
  const admin::Preparation& preparation = prepared.preparation();
  if (preparation.release().empty()) {
    check_old_release(channel);
  }
  const size_t state_size = preparation.state_size();
  HandoverMemory memory(descriptors.take(preparation.memory_descriptor()).get(), state_size);
  HostResources host = import_preparation(dependencies, loop, preparation, descriptors);

  if (const auto* uplink = std::get_if<io::UdpUplinkConfig>(&dependencies.config.uplink.device);
      uplink != nullptr && uplink->shares_vxlan_port()) {
    prepare_receive_maps(*host.data_plane);
  }

  const HeapReserve heap;
  heap.prefault_memory(state_size);
  if (preparation.has_long_queues()) {
    copy_queues(channel, host);
  }
  spdlog::info("handover: requesting the freeze");
  const RealtimePriority priority(get_worker_threads(*host.data_plane));
  request.mutable_freeze()->set_timeout_ms(freeze_timeout.count());
  admin::Response frozen = call_old_process(channel, request, descriptors);
  memory.load_frozen_state(frozen);
  import_frozen_state(host, frozen.frozen_state(), descriptors);
  if (is_termination_pending()) {
    throw std::runtime_error("interrupted by a signal");
  }
  if (!memory.try_claim()) {
    throw RetryableError(
        fmt::format("not ready within the {} ms freeze",
                    std::exchange(freeze_timeout, freeze_timeout * 3 / 2).count()));
  }
  report_ready();
  if (!memory.try_commit()) {
    throw std::runtime_error("the running process has resumed");
  }
  host.record->take_ownership();
  host.data_plane->start_forwarding();
  const protocol::Time freeze_time(protocol::Duration(frozen.frozen_state().freeze_time_ns()));
  spdlog::info("handover: committed; forwarding paused for {} us",
               (get_monotonic_time() - freeze_time) / 1us);
  host.previous_process = std::move(channel);
  return host;
}

}  // namespace

HostResources take_over_host(const DataPlane::Dependencies& dependencies, EventLoop& loop,
                             const Task& report_ready) {
  const protocol::Time deadline = get_monotonic_time() + kRetryDuration;
  std::chrono::milliseconds freeze_timeout = kFirstFreezeTimeout;
  std::string last_error;
  while (get_monotonic_time() < deadline && !is_termination_pending()) {
    try {
      return attempt_handover(dependencies, loop, report_ready, freeze_timeout);
    } catch (const RetryableError& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        spdlog::info("handover: retrying: {}", last_error);
      }
      // The old process reports whatever the discarded engines observed.
      dependencies.notifications.take_batch();
    } catch (const std::exception& error) {
      last_error = error.what();
      break;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  throw ExitError(kExitHandoverFailed,
                  "handover failed: " + (last_error.empty() ? "interrupted" : last_error));
}

void complete_handover(HostResources& host) {
  admin::Request request;
  request.set_version(kAdminVersion);
  request.mutable_complete();
  try {
    host.previous_process.value().send_message(request);
  } catch (const std::system_error& error) {
    spdlog::warn("the old process has already ended: {}", error.what());
  }
  host.previous_process.reset();
}

}  // namespace overlay::daemon
