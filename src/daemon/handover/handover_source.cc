#include "daemon/handover/handover_source.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <numeric>

#include "common/program.h"
#include "common/unix_socket.h"
#include "daemon/exit_status.h"
#include "daemon/format_names.h"
#include "daemon/handover/memory_file.h"
#include "daemon/process_state.h"
#include "daemon/realtime_priority.h"
#include "protocol/generation.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// Controller messages wait while the new process prepares.
constexpr std::chrono::milliseconds kPrepareTimeout = 2s;
/// Added to that for each address in the tables of each worker.
constexpr std::chrono::microseconds kAddressLoadTimeout = 10us;
/// For a process that only waits for a CPU.
constexpr std::chrono::milliseconds kMaxPrepareDuration = 60s;
constexpr std::chrono::milliseconds kMaxFreezeTimeout = 1s;
/// From the claim, which is one notification before the commit.
constexpr std::chrono::milliseconds kCommitTimeout = 500ms;
/// A hung process would keep the lock and the tunnel ports from a restart after a crash.
constexpr std::chrono::milliseconds kKillDelay = 5s;
/// Queue memory that may be left for the pause, which it prolongs by up to 0.3 ms.
constexpr size_t kMaxFrozenQueueSize = size_t{64} << 10;
constexpr size_t kMaxQueueRoundSize = size_t{4} << 20;
/// A larger state of an engine gets a file, so that the workers copy theirs in parallel.
constexpr size_t kMaxInlineStateSize = size_t{512} << 10;
/// Passing more can take so long that other tenants' rings overflow, or that kMaxFreezeTimeout
/// aborts the attempt. It is above the default hold capacity.
constexpr size_t kMaxEngineStateSize = size_t{24} << 20;

std::chrono::milliseconds get_prepare_timeout(const schema::TableUpdate& tables,
                                              uint32_t worker_count) {
  int64_t address_count = 0;
  for (const schema::Vm& vm : tables.vms()) {
    address_count += 1 + vm.extra_macs_size();
  }
  return kPrepareTimeout + std::chrono::floor<std::chrono::seconds>(kAddressLoadTimeout *
                                                                    address_count * worker_count);
}

template <typename Message>
void add_unsaved_record(Message& message, const RecordFile& record) {
  if (std::optional<std::string> entries = record.export_unsaved_entries()) {
    message.set_unsaved_record(*std::move(entries));
  }
}

admin::NewPortHold encode_port_hold(bridge::NewPortHold::State state, DescriptorList& descriptors) {
  admin::NewPortHold message;
  message.set_device_descriptor(descriptors.add(std::move(state.device)));
  for (const auto& [ifindex, frames] : state.frames) {
    for (const auto& [vni, bytes, read_time] : frames) {
      admin::NewPortHold::Frame& frame = *message.add_frames();
      frame.set_ifindex(ifindex);
      frame.set_vni(vni);
      frame.set_data(bytes.data(), bytes.size());
    }
  }
  return message;
}

void add_guest_queues(const HostResources& host, admin::Preparation& preparation,
                      DescriptorList& descriptors) {
  for (const auto& [ifindex, entry] : host.guest_queues) {
    if (const auto queues = entry.lock()) {
      admin::GuestQueues& message = *preparation.add_guest_queues();
      message.set_ifindex(ifindex);
      message.set_interface(queues->get_interface());
      for (const common::FileDescriptor& descriptor : queues->get_descriptors()) {
        message.add_descriptors(descriptors.add_duplicate(descriptor.get()));
      }
    }
  }
}

void set_vm_key(schema::VmKey& key, datapath::VmKey vm) {
  key.set_vni(vm.vni);
  key.set_mac(vm.mac);
}

}  // namespace

HandoverSource::HandoverSource(const Config& config, EventLoop& loop, HostResources& host,
                               StartBarrier& gate, Callbacks callbacks)
    : config_(config),
      host_(host),
      gate_(gate),
      callbacks_(std::move(callbacks)),
      prepare_timer_(loop, [this] { on_prepare_timeout(); }),
      kill_timer_(loop, [this] { kill_hung_processes(); }) {}

void HandoverSource::on_prepare_timeout() {
  const protocol::Time now = get_monotonic_time();
  if (!attempt_->freeze_timeout && now < attempt_->extension_deadline &&
      has_thread_in_state(attempt_->process.pid, "R")) {
    prepare_timer_.start(attempt_->prepare_timeout);
    return;
  }
  abort_attempt(fmt::format("{} within {} ms",
                            attempt_->freeze_timeout ? "a write of the state file did not finish"
                                                     : "it was not ready to freeze",
                            attempt_->prepare_timeout.count()));
}

std::optional<HandoverSource::Refusal> HandoverSource::find_refusal(
    const admin::PrepareRequest& request) const {
  // Release 0.4.0 introduced the first of these capabilities, and 0.3.0 the second.
  if (!wire::has_capability(request.capabilities(), wire::Capability::kAliases)) {
    return Refusal{fmt::format(
        "release {} cannot take over from release {}; hand over to release 0.4.0 first",
        wire::has_capability(request.capabilities(), wire::Capability::kRoutes) ? "0.3.0" : "0.2.0",
        OVERLAY_VERSION)};
  }
  if (is_active()) {
    return Refusal{"another handover is in progress", true};
  }
  if (request.host_name() != config_.name || request.address() != config_.uplink.address ||
      request.worker_count() != config_.uplink.worker_count) {
    return Refusal{fmt::format(
        "a handover cannot change name = \"{}\", address = \"{}\" or workers = {}; restart instead",
        config_.name, common::format_ipv4(config_.uplink.address), config_.uplink.worker_count)};
  }
  if (!host_.data_plane) {
    return Refusal{"the running process is not live yet", true};
  }
  const schema::Assignment& assignment = host_.state.get_assignment().value();
  if (!protocol::convert_assignment(assignment, request.generation())) {
    return Refusal{protocol::describe_generation_conflict(wire::kGeneration, request.generation())};
  }
  if (auto conflict = find_build_conflict(
          wire::convert_formats(request.build_formats(), request.generation()), assignment)) {
    return Refusal{*std::move(conflict)};
  }
  if (const schema::Host* exempt = host_.state.get_tables().find_exempt_peer();
      exempt != nullptr &&
      !wire::has_format(wire::convert_formats(request.build_formats(), request.generation()),
                        wire::kOldFormat)) {
    return Refusal{fmt::format("the new build cannot keep {} toward exempt host '{}'",
                               wire::kFormatInfo[wire::kOldFormat].title, exempt->name())};
  }
  const wire::FormatSet missing_formats =
      host_.data_plane->get_engine_report().open_formats &
      ~wire::convert_formats(request.build_formats(), request.generation());
  if (missing_formats == 0) {
    return std::nullopt;
  }
  const std::string names = fmt::to_string(fmt::join(get_format_names(missing_formats), ", "));
  const protocol::StageInfo& stage = get_stage_info(assignment);
  if ((stage.accepted_formats & missing_formats) != 0) {
    return Refusal{fmt::format(
        "the new build lacks {}, which stage {} accepts; move this host to stage legacy first",
        names, stage.name)};
  }
  return Refusal{fmt::format("the new build lacks {}, which is still open: {}", names,
                             host_.state.has_rejoined() ? "peers may hold leases for it"
                                                        : "the host has not reached a controller"),
                 true};
}

bool HandoverSource::has_long_queues() const {
  size_t byte_count = 0;
  for (const auto& [vm, queue] : host_.data_plane->get_receive_queues().list_queues()) {
    byte_count += queue->get_memory_size();
  }
  return byte_count > kMaxFrozenQueueSize;
}

void HandoverSource::handle_prepare(const admin::PrepareRequest& request,
                                    const AdminConnection& connection) {
  if (const auto refusal = find_refusal(request)) {
    send_error(connection, refusal->reason, refusal->is_retryable);
    return;
  }
  const std::vector<size_t> state_sizes = host_.data_plane->collect_from_workers(
      [](Worker& worker) { return worker.get_engine().estimate_state_size(); });
  if (std::ranges::max(state_sizes) > kMaxEngineStateSize) {
    send_error(connection,
               fmt::format("a worker holds over {} MiB of frames for silent peers or moving VMs, "
                           "and the pause to pass them on would cost other tenants frames",
                           kMaxEngineStateSize >> 20),
               true);
    return;
  }
  gate_.record_open_formats((config_.uplink.formats |
                             wire::convert_formats(request.build_formats(), request.generation())) &
                            wire::kAllFormats);

  common::FileDescriptor memory_file = HandoverMemory::create_file();
  const size_t state_size = std::reduce(state_sizes.begin(), state_sizes.end());
  auto attempt = std::make_unique<Attempt>(memory_file.get(), state_size,
                                           host_.data_plane->get_receive_queues());
  const pid_t pid = common::get_peer_credentials(connection.lock()->get_descriptor()).pid;
  attempt->process = {connection, pid, open_process(pid)};

  attempt->worker_threads = get_worker_threads(*host_.data_plane);
  attempt->reads_deliveries =
      wire::has_capability(request.capabilities(), wire::Capability::kPathCounts);

  admin::Response response;
  admin::Preparation& preparation = *response.mutable_preparation();
  DescriptorList descriptors;
  *preparation.mutable_assignment() = host_.state.get_assignment().value();
  *preparation.mutable_tables() = host_.state.get_tables().make_snapshot();
  attempt->prepare_timeout = get_prepare_timeout(preparation.tables(), request.worker_count());
  attempt->extension_deadline = get_monotonic_time() + kMaxPrepareDuration;
  preparation.set_release(OVERLAY_VERSION);
  const std::vector<uint32_t>& dscp_values = config_.dscp_classes.get_values();
  preparation.mutable_dscp_classes()->Assign(dscp_values.begin(), dscp_values.end());
  preparation.set_lock_descriptor(descriptors.add_duplicate(host_.lock.get()));
  preparation.set_admin_listener_descriptor(descriptors.add_duplicate(host_.admin_listener.get()));
  preparation.set_event_listener_descriptor(
      descriptors.add_duplicate(host_.events->get_listener()));
  preparation.set_memory_descriptor(descriptors.add(std::move(memory_file)));
  preparation.set_state_size(state_size);
  preparation.set_has_long_queues(has_long_queues());
  add_unsaved_record(preparation, *host_.record);
  export_devices(*attempt, preparation, descriptors);
  add_guest_queues(host_, preparation, descriptors);
  if (const auto hold = host_.new_port_hold.lock()) {
    *preparation.mutable_new_port_hold() = encode_port_hold(hold->export_state(), descriptors);
  }
  if (send_response(connection, response, descriptors)) {
    spdlog::info("preparing a handover to process {}", pid);
    attempt_ = std::move(attempt);
    prepare_timer_.start(attempt_->prepare_timeout);
    attempt_->heap.prefault_memory(state_size);
    for (uint32_t index = 0; index < config_.uplink.worker_count; ++index) {
      attempt_->heap.prefault_memory(state_sizes[index], [&](const Task& task) {
        host_.data_plane->run_on_worker(index, [&](Worker&) { task(); });
      });
    }
  }
}

// One device for each task, so that forwarding continues between them.
void HandoverSource::export_devices(Attempt& attempt, admin::Preparation& preparation,
                                    DescriptorList& descriptors) const {
  for (auto& [generation, uplink] : host_.data_plane->collect_from_workers([](Worker& worker) {
         return std::pair(worker.get_uplink().get_generation(),
                          worker.get_uplink().export_device());
       })) {
    attempt.uplink_generations.push_back(generation);
    *preparation.add_uplinks() = encode_device(std::move(uplink), descriptors);
  }
  for (const auto& item : host_.data_plane->get_ports().get_entries()) {
    const PortTable::Entry& entry = item.second;
    admin::Port& port = *preparation.add_ports();
    set_vm_key(*port.mutable_vm(), item.first);
    port.set_worker_index(entry.worker_index);
    host_.data_plane->run_on_worker(entry.worker_index, [&](Worker&) {
      attempt.port_generations[item.first] = entry.port->get_generation();
      *port.mutable_device() = encode_device(entry.port->export_device(), descriptors);
    });
  }
}

bool HandoverSource::check_connection(const AdminConnection& connection) const {
  const bool is_current = is_active() && attempt_->process.connection.lock() == connection.lock();
  if (!is_current) {
    send_error(connection, "the running process has aborted the handover", true);
  }
  return is_current;
}

void HandoverSource::handle_copy_queues(const AdminConnection& connection) {
  if (!check_connection(connection)) {
    return;
  }
  admin::Response response;
  admin::QueueChanges& changes = *response.mutable_queue_changes();
  datapath::QueueCopier::Round round = attempt_->queue_copier.copy_changes(kMaxQueueRoundSize);
  changes.set_changes(std::move(round.changes));
  // After a short round, the queues have had little time to grow.
  changes.set_has_long_queues(round.byte_count > kMaxFrozenQueueSize);
  prepare_timer_.start(attempt_->prepare_timeout);
  send_response(connection, response);
}

void HandoverSource::handle_freeze(const admin::FreezeRequest& request,
                                   const AdminConnection& connection) {
  if (!check_connection(connection)) {
    return;
  }
  attempt_->freeze_timeout =
      std::min(std::chrono::milliseconds(request.timeout_ms()), kMaxFreezeTimeout);
  freeze_if_ready();
}

void HandoverSource::on_save_finished() {
  is_save_delayed_ = false;
  freeze_if_ready();
}

void HandoverSource::on_save_delayed() {
  is_save_delayed_ = true;
  freeze_if_ready();
}

// A save that finished after the commit could replace a newer one that the new process confirmed.
void HandoverSource::freeze_if_ready() {
  if (is_active() && attempt_->freeze_timeout && (!host_.state.is_saving() || is_save_delayed_)) {
    freeze();
  }
}

void HandoverSource::on_connection_closed() {
  if (is_active() && attempt_->process.connection.expired()) {
    abort_attempt("it closed the connection");
  }
}

void HandoverSource::freeze() {
  admin::Response response;
  admin::FrozenState& state = *response.mutable_frozen_state();
  for (uint32_t index = 0; index < config_.uplink.worker_count; ++index) {
    state.add_engine_states();
  }
  DescriptorList descriptors;
  try {
    callbacks_.collect_notifications();
    host_.events->prepare_export(state, descriptors);
  } catch (const std::runtime_error& error) {
    abort_attempt(error.what());
    return;
  }
  // Such a process would report the classifier's frames as missing, and its fences would not stop
  // them. After an abort, the next renewal restores the lease.
  if (!attempt_->reads_deliveries) {
    host_.data_plane->end_receive_lease();
  }
  std::optional<RealtimePriority> priority(attempt_->worker_threads);
  const protocol::Time freeze_time = get_monotonic_time();
  state.set_freeze_time_ns(freeze_time.time_since_epoch().count());
  std::string failure;
  try {
    export_engines(state, descriptors);
    // A large state takes about as long to import as to export. One in a file takes twice that.
    const int timeout_factor = state.engine_state_descriptors().empty() ? 2 : 4;
    send_frozen_state(response, descriptors);
    const auto timeout = std::min(attempt_->freeze_timeout.value() +
                                      std::chrono::floor<std::chrono::milliseconds>(
                                          timeout_factor * (get_monotonic_time() - freeze_time)),
                                  kMaxFreezeTimeout);
    failure = attempt_->process.connection.lock()->wait_until_readable(timeout)
                  ? "it gave up"
                  : fmt::format("it did not commit within {} ms", timeout.count());
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  if (!attempt_->memory.try_abort()) {
    attempt_->process.connection.lock()->wait_until_readable(kCommitTimeout);
    if (!attempt_->memory.try_revoke_claim()) {
      priority.reset();
      finish_committed_attempt();
    }
    kill_process(attempt_->process.pidfd);
    failure = "it died or hung before its commit";
  }
  host_.data_plane->resume_forwarding();
  host_.events->write_queues();
  abort_attempt(failure);
}

void HandoverSource::export_engines(admin::FrozenState& state, DescriptorList& descriptors) const {
  std::vector<common::FileDescriptor> files(config_.uplink.worker_count);
  host_.data_plane->pause_forwarding([&](Worker& worker) {
    std::string engine_state = worker.get_engine().export_state();
    worker.get_uplink().prepare_sender_change();
    if (engine_state.size() > kMaxInlineStateSize) {
      files[worker.get_index()] = write_memory_file(engine_state);
    } else {
      state.set_engine_states(worker.get_index(), std::move(engine_state));
    }
  });
  for (uint32_t index = 0; index < files.size(); ++index) {
    if (files[index]) {
      (*state.mutable_engine_state_descriptors())[index] = descriptors.add(std::move(files[index]));
    }
  }
}

void HandoverSource::finish_committed_attempt() const {
  const NewProcess& process = attempt_->process;
  try {
    admin::Request request;
    process.connection.lock()->receive_message(request, kKillDelay);
  } catch (const std::runtime_error& error) {
    spdlog::error("process {} failed after its commit: {}", process.pid, error.what());
    kill_process(process.pidfd);
    // The lock and the tunnel ports are free once it has ended.
    pollfd entry = {.fd = process.pidfd.get(), .events = POLLIN};
    ::poll(&entry, 1, kKillDelay.count());
    restart_after_failed_commit();
  }
  ::sd_notifyf(0, "MAINPID=%d", process.pid);
  spdlog::info("handed over to process {}", process.pid);
  // The destructors would only take CPU time from the new process.
  std::_Exit(0);
}

void HandoverSource::restart_after_failed_commit() const {
  RecordFile record(config_.runtime_directory);
  record.take_ownership();
  StartBarrier gate(record);
  // Until it completes, the new process keeps this one's assignment and so grants no other format.
  if (host_.state.has_rejoined() &&
      (get_stage_info(host_.state.get_assignment().value()).accepted_formats &
       ~config_.uplink.formats) == 0) {
    gate.record_open_formats(config_.uplink.formats);
  }
  if (gate.compute_lease_delay(config_.uplink.formats) > 0s) {
    throw ExitError(common::kExitFailure,
                    "this build would have to wait at the start gate; start the new build again");
  }
  spdlog::info("starting again as after a crash");
  throw RestartRequest();
}

void HandoverSource::send_frozen_state(admin::Response& response,
                                       DescriptorList& descriptors) const {
  admin::FrozenState& state = *response.mutable_frozen_state();
  for (const auto& worker : host_.data_plane->get_workers()) {
    if (worker->get_uplink().get_generation() !=
        attempt_->uplink_generations[worker->get_index()]) {
      throw std::runtime_error("the uplink reconnected during the handover");
    }
    state.add_uplink_positions(worker->get_uplink().export_position());
  }
  for (const auto& [vm, entry] : host_.data_plane->get_ports().get_entries()) {
    admin::Port& port = *state.add_ports();
    set_vm_key(*port.mutable_vm(), vm);
    port.set_worker_index(entry.worker_index);
    if (entry.port->get_generation() != attempt_->port_generations.at(vm)) {
      *port.mutable_device() = encode_device(entry.port->export_device(), descriptors);
    }
    port.set_position(entry.port->export_position());
  }
  add_unsaved_record(state, *host_.record);
  callbacks_.collect_notifications();
  host_.events->export_queues(state, descriptors);
  attempt_->memory.store_frozen_state(response);
  attempt_->process.connection.lock()->send_message(response, descriptors);
}

void HandoverSource::abort_attempt(const std::string& reason) {
  spdlog::warn("aborted the handover to process {}: {}", attempt_->process.pid, reason);
  prepare_timer_.cancel();
  if (attempt_->freeze_timeout) {
    send_error(attempt_->process.connection, "the running process aborted: " + reason, true);
  }
  std::erase_if(aborted_processes_,
                [](const NewProcess& process) { return process.connection.expired(); });
  aborted_processes_.push_back(std::move(attempt_->process));
  kill_timer_.start(kKillDelay);
  attempt_.reset();
  callbacks_.on_aborted();
}

void HandoverSource::kill_hung_processes() {
  for (const NewProcess& process : std::exchange(aborted_processes_, {})) {
    if (!process.connection.expired()) {
      spdlog::warn("killing process {}, which hangs in an aborted handover", process.pid);
      kill_process(process.pidfd);
    }
  }
}

}  // namespace overlay::daemon
