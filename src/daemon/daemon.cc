#include "daemon/daemon.h"

#include <fcntl.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "bridge/adoption_record.h"
#include "common/unix_socket.h"
#include "daemon/exit_status.h"
#include "daemon/format_names.h"
#include "daemon/handover/handover_target.h"
#include "daemon/released_names.h"
#include "daemon/signals.h"
#include "protocol/state_fields.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::TableSource;

constexpr uint32_t kHostApiVersion = 1;
/// Telemetry, and retries of failed saves and ports.
constexpr protocol::Duration kPeriodicInterval = 1s;
/// This long after the last packet every lease has expired, so the engines' reports stay the same.
constexpr protocol::Duration kIdleDuration = protocol::kFormatCloseDelay + 3 * kPeriodicInterval;
/// While a stage or a move is taking effect, the engines are asked at doubling intervals.
constexpr protocol::Duration kMinReportInterval = 2ms;
constexpr protocol::Duration kMaxReportInterval = 100ms;
/// Freed memory is returned once no save has followed for this long.
constexpr protocol::Duration kTrimDelay = 2s;
/// Once a save has taken this long, state-copy follows the changes without it.
constexpr protocol::Duration kSlowSaveDuration = 250ms;
constexpr protocol::Duration kSaveTimeout = 5s;
/// Only queued frames make the heap larger than this.
constexpr size_t kMaxBusyTrimBytes = size_t{48} << 20;

size_t read_anonymous_memory_size() {
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  size_t shared_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count >> shared_page_count;
  return (resident_page_count - shared_page_count) * ::getpagesize();
}

StartSequence::StreamError classify_stream_error(const grpc::Status& status) {
  switch (status.error_code()) {
    case grpc::StatusCode::NOT_FOUND:
      return StartSequence::StreamError::kUnknownHost;
    case grpc::StatusCode::DATA_LOSS:
      return StartSequence::StreamError::kRestoredStore;
    default:
      return StartSequence::StreamError::kOther;
  }
}

protocol::RevisionCheck& get_revision_check(Worker& worker) {
  return worker.get_engine().get_witnesses().get_revision_check();
}

void set_has_controller(Worker& worker, bool has_controller) {
  get_revision_check(worker).set_has_controller(has_controller);
}

}  // namespace

Daemon::Daemon(const Config& config, const wire::CodecTable& codecs, StartMode mode, Task on_ready)
    : config_(config),
      codecs_(codecs),
      on_ready_(std::move(on_ready)),
      incarnation_(generate_incarnation()),
      signals_(open_signal_descriptor()),
      keys_(load_control_keys(config.control_key_file)),
      signal_watch_(loop_.watch_descriptor(signals_.get(), [this] { handle_signal(); })),
      notifications_(
          [this] {
            event_thread_.get_loop().post_task([this] {
              collect_events();
              host_.events->write_queues();
            });
          },
          [this] { loop_.post_task([this] { collect_move_progress(); }); }),
      metrics_server_(start_metrics_server()),
      host_(mode == StartMode::kHandover
                ? take_over_host(get_dependencies(), event_thread_.get_loop(), on_ready_)
                : open_host()),
      handover_(config, loop_, host_, start_barrier_,
                {.collect_notifications =
                     [this] {
                       event_thread_.stop();
                       collect_events();
                       collect_move_progress();
                     },
                 .on_aborted =
                     [this] {
                       event_thread_.start();
                       loop_.post_task([this] { handle_controller_messages(); });
                     }}),
      adopted_ports_(config, loop_, host_, [this] { return handover_.is_active(); }),
      admin_server_(loop_, host_.admin_listener.get(),
                    {.on_request = std::bind_front(&Daemon::handle_admin_request, this),
                     .on_connection_closed =
                         [this] {
                           handover_.on_connection_closed();
                           owner_changes_.on_connection_closed();
                           captures_.end_closed_captures(host_.data_plane.get());
                         }}),
      commands_(loop_, host_, drop_log_,
                [this](schema::CommandResult result) {
                  schema::HostMessage message;
                  *message.mutable_result() = std::move(result);
                  controller_.send_message(std::move(message));
                }),
      start_timer_(loop_, [this] { on_start_timeout(); }),
      objection_timer_(loop_, [this] { abandon_outdated_tables(); }),
      slow_save_timer_(loop_,
                       [this] {
                         start_save();
                         handover_.on_save_delayed();
                       }),
      save_timeout_timer_(loop_, [this] { report_save_timeout(); }),
      report_timer_(loop_, [this] { refresh_engine_report(); }),
      periodic_timer_(loop_, [this] { run_periodic_work(); }),
      trim_timer_(loop_, [this] { trim_heap(); }),
      controller_(config.controller, make_hello(), make_controller_callbacks()) {
  ::dup3(host_.lock.get(), save_lock_.get(), O_CLOEXEC);
  periodic_timer_.start(kPeriodicInterval);
  if (host_.data_plane) {
    start_sequence_ = std::make_unique<StartSequence>(host_.state, StartSequence::Options{},
                                                      get_monotonic_time());
    start_sequence_->on_live();
    // The old process may have acknowledged a reload since this one read the file.
    try_reload_control_keys();
    host_.events->write_queues();
    host_.data_plane->run_on_workers([this](Worker& worker) { start_witness_watch(worker); });
    on_live();
    // The old process's redirect ends with that process.
    adopted_ports_.set_uplink(host_.data_plane->get_workers().front()->get_uplink());
    complete_handover(host_);
    if (adopted_ports_.has_classifier()) {
      keeper_.replace_earlier_keeper();
    }
    update_kept_sockets();
    trim_timer_.start(kTrimDelay);
    return;
  }
  // After a restart, the process has a port that may be newer than the saved tables.
  if (mode == StartMode::kColdStart) {
    wire::set_vxlan_port(host_.state.get_tables().get_vxlan_port());
  }
  begin_start_sequence();
}

void Daemon::run_forever() {
  try {
    event_thread_.start();
    loop_.run_forever();
  } catch (...) {
    event_thread_.stop();
    if (host_.data_plane) {
      host_.data_plane->stop_forwarding();
    }
    collect_events();
    host_.events->save_events();
    throw;
  }
}

HostResources Daemon::open_host() const {
  common::FileDescriptor lock = lock_runtime_directory(config_.runtime_directory);
  const std::optional<SavedState> saved = StateFile(config_).load_newest_state();
  // A stale disk can miss `finalize`, but cannot invent it.
  if (saved && saved->assignment.finalized()) {
    if (const auto conflict = find_build_conflict(config_.uplink.formats, saved->assignment)) {
      throw ExitError(kExitBuildRefused, *conflict);
    }
  }
  auto record = std::make_shared<RecordFile>(config_.runtime_directory);
  record->take_ownership();
  HostState state(config_.uplink.address, saved);
  release_local_names(*record, state.get_tables(), config_.uplink.address);
  return {.lock = std::move(lock),
          .admin_listener = common::listen_unix(config_.runtime_directory / "admin.sock",
                                                SOCK_SEQPACKET | SOCK_NONBLOCK),
          .events = std::make_unique<EventStream>(
              event_thread_.get_loop(),
              common::listen_unix(config_.runtime_directory / "events.sock",
                                  SOCK_STREAM | SOCK_NONBLOCK),
              config_.runtime_directory),
          .state = std::move(state),
          .record = std::move(record)};
}

std::unique_ptr<MetricsServer> Daemon::start_metrics_server() {
  if (!config_.metrics_address) {
    return nullptr;
  }
  return std::make_unique<MetricsServer>(*config_.metrics_address, loop_,
                                         [this] { return format_metrics(get_status_sources()); });
}

ControllerClient::Callbacks Daemon::make_controller_callbacks() {
  return {.on_joined =
              [this](const std::string& endpoint) {
                loop_.post_task([this, endpoint] { on_stream_joined(endpoint); });
              },
          .on_message =
              [this](schema::ControllerMessage message) {
                loop_.post_task([this, message = std::move(message)]() mutable {
                  controller_messages_.push_back(std::move(message));
                  handle_controller_messages();
                });
              },
          .on_closed =
              [this](const std::string& endpoint, const grpc::Status& status) {
                loop_.post_task([this, endpoint, status] { on_stream_closed(endpoint, status); });
              }};
}

schema::Hello Daemon::make_hello() const {
  schema::Hello hello;
  hello.set_api_version(kHostApiVersion);
  hello.set_host_name(config_.name);
  hello.set_address(config_.uplink.address);
  hello.set_incarnation(incarnation_);
  hello.set_capabilities(wire::kHelloCapabilities);
  hello.set_generation(wire::kGeneration);
  hello.set_build_formats(config_.uplink.formats);
  hello.set_software_version(OVERLAY_VERSION);
  hello.set_underlay_mtu(config_.underlay_mtu);
  host_.state.fill_hello(hello);
  // Saved tables may predate a hand-back during which overlayd was stopped.
  if (hello.held_host().has_adoption() && !host_.state.has_rejoined() &&
      !bridge::has_adoption_record(config_.state_directory)) {
    hello.mutable_held_host()->clear_adoption();
  }
  return hello;
}

schema::HostStatus Daemon::get_host_status() const {
  schema::HostStatus status = host_.state.get_status();
  if (status.error().empty() && host_.data_plane) {
    status.set_error(host_.data_plane->get_error());
  } else if (status.error().empty()) {
    status.set_error(start_error_);
  }
  if (status.error().empty()) {
    status.set_error(adopted_ports_.get_error());
  }
  if (status.error().empty()) {
    status.set_error(build_refusal_);
  }
  if (status.error().empty()) {
    status.set_error(host_.record->get_error());
    status.set_is_error_nonblocking(!status.error().empty());
  }
  if (host_.data_plane) {
    const std::vector<std::string>& names = host_.data_plane->get_ports().get_failed_vms();
    status.mutable_failed_vms()->Assign(names.begin(), names.end());
  }
  for (const std::string& name : adopted_ports_.get_failed_vms()) {
    status.add_failed_vms(name);
  }
  status.set_error(replace_invalid_utf8(status.error()));
  return status;
}

StatusSources Daemon::get_status_sources() const {
  return {config_,
          host_,
          get_host_status(),
          controller_endpoint_,
          [this] { return collect_counters(); },
          adopted_ports_.get_fast_path_status()};
}

CounterMap Daemon::collect_counters() const {
  CounterMap counters = host_.data_plane->collect_counters();
  adopted_ports_.add_counters(counters);
  return counters;
}

bool Daemon::has_controller_tables() const {
  return start_sequence_->get_table_source() == TableSource::kController;
}

void Daemon::begin_start_sequence() {
  const StateFile::CopyStatus copy_status = state_file_.read_copy_status();
  if (copy_status == StateFile::CopyStatus::kProvisional) {
    provisional_tables_.restore_mark();
  }
  host_.events->load_events();
  const StartSequence::Options options = {
      .build_formats = config_.uplink.formats,
      .table_source =
          find_table_source(host_.state, copy_status != StateFile::CopyStatus::kMissing),
      .is_revision_outdated =
          provisional_tables_.is_outdated(host_.state.get_tables().get_revision()),
      .lease_delay = start_barrier_.compute_lease_delay(config_.uplink.formats),
      .fence_delay = start_barrier_.compute_fence_delay()};
  start_sequence_ = std::make_unique<StartSequence>(host_.state, options, get_monotonic_time());
  if (options.fence_delay > 0s) {
    spdlog::info("waiting {} ms, until the previous process's fence has expired",
                 options.fence_delay / 1ms);
  }
  if (options.lease_delay > 0s) {
    spdlog::info("waiting up to {} ms, until no peer holds a lease for {}",
                 options.lease_delay / 1ms,
                 fmt::join(get_format_names(start_sequence_->get_leaving_formats()), ", "));
  }
  restart_start_timer();
  become_live_if_allowed();
}

void Daemon::on_start_timeout() {
  start_sequence_->on_timeout(get_monotonic_time());
  restart_start_timer();
  become_live_if_allowed();
}

void Daemon::restart_start_timer() {
  if (const protocol::Time deadline = start_sequence_->get_deadline();
      deadline != protocol::kNever) {
    start_timer_.start(deadline - get_monotonic_time());
  }
}

void Daemon::begin_start_check() {
  kept_sockets_.fetch_sockets(config_.uplink);
  if (!start_sequence_->may_keep_sockets()) {
    kept_sockets_.close_sockets();
  }
  const std::optional<StartSequence::CheckPlan> plan =
      start_sequence_->plan_check(kept_sockets_.has_uplinks());
  if (start_check_ || !plan) {
    return;
  }
  if (std::string wait = start_sequence_->describe_table_wait(); !wait.empty()) {
    start_error_ = std::move(wait);
    spdlog::info("{}", start_error_);
  }
  const auto start_runner = [&](wire::FormatSet formats) {
    start_check_ = std::make_unique<StartCheckRunner>(
        config_.uplink, DataPlane::make_engine_config(get_dependencies(), host_.record),
        host_.state.get_tables().make_snapshot(),
        datapath::StartCheck::Options{start_sequence_->get_table_source(), formats}, loop_,
        [this] { on_start_check_polled(); });
    adopted_ports_.set_uplink(start_check_->get_first_uplink());
  };
  try {
    start_runner(plan->leaving_formats);
  } catch (const std::system_error& error) {
    if (plan->leaving_formats == 0) {
      throw;
    }
    // Another program may have the port of a format that this build lacks. The leases still expire.
    spdlog::warn("cannot ask the lease holders: {}", error.what());
    if (plan->needs_witnesses) {
      start_runner(0);
    }
  }
}

void Daemon::on_start_check_polled() {
  const protocol::WitnessCheck& check = start_check_->get_check().get_witness_check();
  if (check.get_phase() == protocol::WitnessCheck::Phase::kOutdated && !has_controller_tables()) {
    const std::string error = fmt::format(
        "waiting for a controller: the saved tables have revision {}, and witness {} requires {}",
        host_.state.get_tables().get_revision(), common::format_ipv4(check.get_objection().witness),
        check.get_objection().required_revision);
    if (std::exchange(start_error_, error) != error) {
      spdlog::warn("{}", error);
    }
  }
  loop_.post_task([this] { become_live_if_allowed(); });
}

void Daemon::become_live_if_allowed() {
  if (!start_sequence_->may_open_uplinks()) {
    return;
  }
  begin_start_check();
  const auto result = start_check_ ? start_check_->get_result() : StartSequence::CheckResult{};
  if (start_sequence_->get_phase(result) == StartSequence::Phase::kReady) {
    become_live();
  }
}

void Daemon::become_live() {
  start_sequence_->on_live();
  const HostState& state = host_.state;
  const schema::Assignment& assignment = state.get_assignment().value();
  start_barrier_.record_open_formats(config_.uplink.formats);
  if (start_sequence_->get_table_source() == TableSource::kEarlierBoot) {
    provisional_tables_.mark_provisional(start_check_->get_check().get_witness_check());
  }
  const bool is_short_restart = kept_sockets_.has_uplinks();
  host_.data_plane = std::make_unique<DataPlane>(
      get_dependencies(), host_.record,
      start_check_ ? start_check_->release_uplinks() : kept_sockets_.open_uplinks(config_.uplink));
  start_check_.reset();
  adopted_ports_.set_uplink(host_.data_plane->get_workers().front()->get_uplink());
  const schema::TableUpdate snapshot = state.get_tables().make_snapshot();
  if (has_controller_tables()) {
    host_.data_plane->get_ports().remove_abandoned_devices(state.get_tables());
  }
  host_.data_plane->get_ports().follow_assignment(assignment);
  host_.data_plane->apply_changes({.tables = &snapshot}, state.get_tables());
  // Until the devices are bound, a new port's frames are dropped and those of a new VXLAN device
  // are not counted. After a short restart, the queued frames are more urgent.
  if (adopted_ports_.has_classifier() && !is_short_restart) {
    adopted_ports_.update_ports();
  }
  host_.data_plane->start_forwarding([&](Worker& worker) {
    start_witness_watch(worker);
    worker.get_engine().restore_assignment(assignment);
    if (state.has_rejoined()) {
      worker.get_engine().set_assignment(assignment);
    }
    worker.get_engine().replay_crash_log();
  });
  adopted_ports_.update_ports();
  update_kept_sockets();
  // Restored tables may be in only one of the two files, and a crash must not look like a reboot.
  if (!has_controller_tables()) {
    host_.state.mark_unsaved();
    start_save();
  }
  on_ready_();
  on_live();
}

void Daemon::update_kept_sockets() {
  if (adopted_ports_.has_classifier()) {
    kept_sockets_.store_sockets(*host_.data_plane, adopted_ports_.get_redirect());
  } else {
    kept_sockets_.remove_sockets();
  }
}

void Daemon::on_live() {
  spdlog::info("live with {} ports, at table revision {}{}",
               host_.data_plane->get_ports().get_entries().size(),
               host_.state.get_tables().get_revision(),
               host_.state.has_rejoined() ? "" : ", before reaching a controller");
  report_interval_ = {};
  refresh_engine_report();
}

void Daemon::start_witness_watch(Worker& worker) {
  get_revision_check(worker).on_controller_query = [this](protocol::Time time) {
    loop_.post_task([this, time] {
      schema::HostMessage message;
      message.set_table_query(protocol::write_time(time));
      controller_.send_message(std::move(message));
    });
  };
  set_has_controller(worker, !controller_endpoint_.empty() && host_.state.has_rejoined());
  provisional_tables_.start_watch(worker, host_.state.get_tables(), [this](const auto& objection) {
    loop_.post_task([this, objection] { on_witness_objection(objection); });
  });
}

// During a handover the objection is left to the new process, or to its repetition.
void Daemon::on_witness_objection(const protocol::WitnessCheck::RevisionConflict& objection) {
  if (has_controller_tables() || handover_.is_active()) {
    return;
  }
  if (objection.is_urgent) {
    provisional_tables_.suspend_forwarding(*host_.data_plane);
  }
  if (objection_timer_.is_pending()) {
    return;
  }
  spdlog::warn("the saved tables have revision {}, and witness {} requires {}",
               host_.state.get_tables().get_revision(), common::format_ipv4(objection.witness),
               objection.required_revision);
  required_revision_ = objection.required_revision;
  // The witness may only have been the first to reach a controller that has just returned.
  controller_.skip_backoff();
  objection_timer_.start(kRejoinTimeout);
}

void Daemon::abandon_outdated_tables() {
  if (has_controller_tables()) {
    return;
  }
  // If the handover fails, a host that has suspended forwarding hears no further objection.
  if (handover_.is_active()) {
    objection_timer_.start(kRejoinTimeout);
    return;
  }
  spdlog::error("no controller has replaced the outdated tables; forwarding stops until one does");
  provisional_tables_.record_objection(required_revision_);
  state_file_.remove_copy();
  throw RestartRequest();
}

void Daemon::on_stream_joined(const std::string& endpoint) {
  spdlog::info("joined controller {}", endpoint);
  controller_endpoint_ = endpoint;
  endpoint_errors_.clear();
  start_sequence_->on_stream_joined();
  build_refusal_.clear();
  sent_status_.reset();
  sent_telemetry_hash_.reset();
}

void Daemon::on_stream_closed(const std::string& endpoint, const grpc::Status& status) {
  if (status.error_code() == grpc::StatusCode::FAILED_PRECONDITION) {
    build_refusal_ =
        fmt::format("controller {} refused this build: {}", endpoint, status.error_message());
    // The controller's inventory may be wrong, and an exit would cut off every VM.
    if (!host_.data_plane) {
      throw ExitError(kExitBuildRefused, build_refusal_);
    }
  }
  const std::string error = status.ok() ? "the stream ended" : status.error_message();
  if (std::exchange(endpoint_errors_[endpoint], error) != error) {
    spdlog::warn("controller {}: {}", endpoint, error);
  }
  start_sequence_->on_stream_closed(classify_stream_error(status),
                                    endpoint_errors_.size() == config_.controller.endpoints.size());
  if (host_.data_plane) {
    host_.data_plane->run_on_workers([](Worker& worker) { set_has_controller(worker, false); });
  }
  controller_endpoint_.clear();
  // The next stream starts with what the host lacks, and the assignment.
  controller_messages_.clear();
  commands_.cancel_commands();
  become_live_if_allowed();
}

void Daemon::handle_controller_messages() {
  if (handover_.is_active()) {
    return;
  }
  for (const schema::ControllerMessage& message : std::exchange(controller_messages_, {})) {
    if (!controller_endpoint_.empty()) {
      handle_controller_message(message);
    }
  }
  adopted_ports_.update_ports();
  controller_.set_hello(make_hello());
  start_save();
  become_live_if_allowed();
  report_interval_ = {};
  refresh_engine_report();
}

void Daemon::handle_controller_message(const schema::ControllerMessage& message) {
  const schema::Assignment& assignment = message.assignment();
  if (host_.state.is_stale(message) || !schema::Stage_IsValid(assignment.stage())) {
    spdlog::warn(
        "leaving controller {}: its assignment (epoch {}, stage {}) is stale or unknown, or its "
        "delta is for other tables",
        std::exchange(controller_endpoint_, {}), assignment.epoch(), int{assignment.stage()});
    controller_.close_stream();
    return;
  }
  std::unique_lock tables_lock(tables_mutex_);
  const HostState::Changes changes = host_.state.on_controller_message(message);
  tables_lock.unlock();
  if (const uint16_t port = host_.state.get_tables().get_vxlan_port();
      message.has_tables() && port != wire::get_vxlan_port()) {
    spdlog::info("the fleet's VXLAN port is {}", port);
    wire::set_vxlan_port(port);
    // The uplinks have the previous port. The controller changes it only while no host forwards.
    if (host_.data_plane || start_check_ || kept_sockets_.has_uplinks()) {
      throw RestartRequest();
    }
  }
  if (message.has_tables()) {
    start_sequence_->on_controller_tables();
    start_error_.clear();
    if (start_check_) {
      start_check_->apply_tables(host_.state.get_tables().make_snapshot());
    }
  }
  if (changes.assignment != nullptr) {
    spdlog::info("assigned stage {} at epoch {}{}", get_stage_info(assignment).name,
                 assignment.epoch(), assignment.finalized() ? ", finalized" : "");
  }
  if (host_.data_plane) {
    if (changes.assignment != nullptr) {
      start_barrier_.record_open_formats(config_.uplink.formats);
    }
    host_.data_plane->get_ports().follow_assignment(host_.state.get_assignment().value());
    host_.data_plane->apply_changes(changes, host_.state.get_tables());
  }
  if (changes.tables != nullptr) {
    adopted_ports_.invalidate_networks(*changes.tables);
  }
  if (message.has_tables()) {
    provisional_tables_.mark_current(host_.data_plane.get());
  }
  // Every stream starts with an assignment.
  if (host_.data_plane && message.has_assignment()) {
    host_.data_plane->run_on_workers([](Worker& worker) { set_has_controller(worker, true); });
  }
  if (host_.data_plane && message.answered_table_query() != 0) {
    host_.data_plane->run_on_workers([&](Worker& worker) {
      get_revision_check(worker).on_controller_answer(
          protocol::read_time(static_cast<int64_t>(message.answered_table_query())));
    });
  }
  if (message.has_command()) {
    commands_.start_command(message.command());
  }
}

void Daemon::start_save() {
  // The next process of this boot would trust the copy.
  if (handover_.is_active() ||
      (!host_.data_plane && start_sequence_->get_table_source() == TableSource::kEarlierBoot)) {
    return;
  }
  if (std::optional<SavedState> state = host_.state.start_save(state_file_.can_append())) {
    state_file_.start_save(*std::move(state), provisional_tables_.is_provisional(),
                           [this](const std::string& error) {
                             loop_.post_task([this, error] { on_save_finished(error); });
                           });
    slow_save_timer_.start(kSlowSaveDuration);
    save_timeout_timer_.start(kSaveTimeout);
  } else if (!slow_save_timer_.is_pending() && (state = host_.state.take_unsaved_state())) {
    state_file_.save_copy(*std::move(state), provisional_tables_.is_provisional());
  }
}

void Daemon::report_save_timeout() {
  const std::string error = fmt::format("cannot save the state: {} has not answered for {} s",
                                        config_.state_directory.string(), kSaveTimeout / 1s);
  spdlog::error("{}", error);
  host_.state.on_save_timeout(error);
  send_status();
}

void Daemon::on_save_finished(const std::string& error) {
  if (!error.empty() && error != host_.state.get_status().error()) {
    spdlog::error("{}", error);
  }
  slow_save_timer_.cancel();
  save_timeout_timer_.cancel();
  host_.state.on_save_finished(error);
  send_status();
  handover_.on_save_finished();
  if (error.empty()) {
    start_save();
  }
  // Snapshots are much larger than anything else that the process allocates.
  trim_timer_.start(kTrimDelay);
}

// malloc_trim() holds each worker's arena while it returns the free pages, which takes tens of
// milliseconds after a flood.
void Daemon::trim_heap() {
  if (host_.data_plane && !host_.data_plane->is_idle_for(kTrimDelay) &&
      read_anonymous_memory_size() > kMaxBusyTrimBytes) {
    trim_timer_.start(kTrimDelay);
  } else {
    ::malloc_trim(0);
  }
}

void Daemon::refresh_engine_report() {
  if (host_.data_plane) {
    const EngineReport report = host_.data_plane->get_engine_report();
    host_.state.on_engine_report(report);
    if (!handover_.is_active()) {
      start_barrier_.record_open_formats(report.open_formats);
    }
    if (host_.state.is_waiting_for_engine()) {
      report_interval_ = std::clamp(2 * report_interval_, kMinReportInterval, kMaxReportInterval);
      report_timer_.start(report_interval_);
    }
  }
  send_status();
}

void Daemon::send_status() {
  if (controller_endpoint_.empty() || !host_.state.has_rejoined() ||
      !controller_messages_.empty()) {
    return;
  }
  schema::HostMessage message;
  *message.mutable_status() = get_host_status();
  if (std::string encoded = message.SerializeAsString(); encoded != sent_status_) {
    sent_status_ = std::move(encoded);
    controller_.send_message(std::move(message));
  }
}

void Daemon::send_telemetry() {
  schema::HostMessage message;
  schema::HostTelemetry& telemetry = *message.mutable_telemetry();
  for (schema::PeerReport& peer : host_.data_plane->summarize_peers()) {
    *telemetry.add_peers() = std::move(peer);
  }
  // A protobuf map has no stable encoding, so the counters are hashed separately.
  std::string content = telemetry.SerializeAsString();
  for (const auto& [name, value] : collect_counters()) {
    (*telemetry.mutable_counters())[name] = value;
    fmt::format_to(std::back_inserter(content), "{},", value);
  }
  const size_t hash = std::hash<std::string>()(content);
  if (std::exchange(sent_telemetry_hash_, hash) != hash) {
    controller_.send_message(std::move(message));
  }
}

void Daemon::follow_devices() {
  if (host_.data_plane && !handover_.is_active()) {
    host_.data_plane->follow_devices(link_watch_.get_links());
  }
}

void Daemon::run_periodic_work() {
  periodic_timer_.start(kPeriodicInterval);
  link_watch_.update_isolation();
  if (!host_.state.is_saving() && state_file_.can_repair_copy()) {
    host_.state.mark_unsaved();
  }
  start_save();
  if (!host_.data_plane) {
    return;
  }
  // The workers have a fixed MTU. They can start again while the kernel has all traffic.
  if (host_.state.get_tables().is_unmanaged(config_.uplink.address) && !handover_.is_active() &&
      !adopted_ports_.has_classifier() && read_current_mtu(config_) != config_.underlay_mtu) {
    spdlog::info("the underlay's MTU is no longer {}", config_.underlay_mtu);
    throw RestartRequest();
  }
  if (!handover_.is_active()) {
    host_.record->compact_log();
    drop_log_.collect_frames();
    update_kept_sockets();
    send_status();
  }
  if (!handover_.is_active() && host_.data_plane->check_devices(link_watch_.get_links())) {
    send_status();
  }
  if (!handover_.is_active() && host_.data_plane->get_ports().may_lack_ports()) {
    host_.data_plane->apply_changes({}, host_.state.get_tables());
    adopted_ports_.invalidate_all_networks();
    send_status();
  }
  const bool is_idle = host_.data_plane->is_idle_for(kIdleDuration);
  if (!is_idle) {
    refresh_engine_report();
  }
  if (!controller_endpoint_.empty() &&
      (adopted_ports_.has_new_kernel_frames() || !is_idle || !sent_telemetry_hash_)) {
    send_telemetry();
  }
}

void Daemon::collect_events() {
  const WorkerNotifications::Batch batch = notifications_.take_batch();
  const std::lock_guard lock(tables_mutex_);
  const auto& vms = host_.state.get_tables().get_vms();
  for (const TooBigEvent& event : batch.too_big_events) {
    const auto vm = vms.find({event.vm.vni, event.vm.mac});
    host_.events->queue_event(
        format_too_big_event(event, vm != vms.end() ? vm->second.name() : ""));
  }
  host_.events->count_lost_events(batch.lost_event_count);
}

void Daemon::collect_move_progress() {
  if (notifications_.take_move_progress()) {
    refresh_engine_report();
    start_save();
  }
}

void Daemon::handle_admin_request(const admin::Request& request,
                                  const AdminConnection& connection) {
  admin::Response response;
  switch (request.kind_case()) {
    case admin::Request::kPrepare:
      if (owner_changes_.is_active()) {
        return send_error(connection, "an owner change is in progress", /*is_retryable=*/true);
      }
      return handover_.handle_prepare(request.prepare(), connection);
    case admin::Request::kCopyQueues:
      return handover_.handle_copy_queues(connection);
    case admin::Request::kFreeze:
      return handover_.handle_freeze(request.freeze(), connection);
    case admin::Request::kFlush:
      return owner_changes_.handle_flush(request.flush(), connection);
    case admin::Request::kOwnerChange:
      if (handover_.is_active() && !request.owner_change().has_wait()) {
        return send_error(connection, "a handover is in progress", /*is_retryable=*/true);
      }
      return owner_changes_.handle_request(request.owner_change(), connection);
    case admin::Request::kEcho:
      return commands_.start_echoes(request.echo(), connection);
    case admin::Request::kGetStatus:
      refresh_engine_report();
      response.set_status_json(format_status_json(get_status_sources()));
      break;
    case admin::Request::kBindPorts:
      for (const std::string& problem : adopted_ports_.reload_classifier()) {
        response.add_problems(replace_invalid_utf8(problem));
      }
      update_kept_sockets();
      break;
    case admin::Request::kCapture:
      *response.mutable_captured_frames() =
          captures_.handle_request(request.capture(), connection, host_.data_plane.get());
      break;
    case admin::Request::kReloadKeys:
      reload_control_keys();
      break;
    case admin::Request::kComplete:
    case admin::Request::KIND_NOT_SET:
      response.set_error("overlayd " OVERLAY_VERSION " did not expect this request");
  }
  send_response(connection, response);
}

void Daemon::reload_control_keys() {
  keys_ = load_control_keys(config_.control_key_file);
  if (host_.data_plane) {
    host_.data_plane->run_on_workers(
        [this](Worker& worker) { worker.get_engine().set_control_keys(keys_); });
  }
  if (start_check_) {
    start_check_->set_control_keys(keys_);
  }
  spdlog::info("loaded {} control keys", keys_.size());
}

void Daemon::try_reload_control_keys() {
  try {
    reload_control_keys();
  } catch (const common::InputError& error) {
    spdlog::error("keeping the previous control keys: {}", error.what());
  }
}

void Daemon::handle_signal() {
  const int number = read_signal(signals_.get());
  if (number == SIGTERM || number == SIGINT) {
    owner_changes_.run_after_change(
        [number] { throw ExitError(0, fmt::format("stopping on signal {}", number)); });
  }
  if (number == SIGHUP) {
    try_reload_control_keys();
  }
}

}  // namespace overlay::daemon
