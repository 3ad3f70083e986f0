#include "tests/simulation/host.h"

#include "datapath/transport/crash_log.h"
#include "datapath/transport/inbound_snapshots.h"
#include "protocol/paths.pb.h"
#include "protocol/safeguard.h"
#include "protocol/stage.h"
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

using daemon::StartSequence;
using protocol::TableSource;

constexpr Duration kStatusPollInterval = 50ms;

}  // namespace

Host::Host(World& world, int index)
    : world_(world), index_(index), clock_(world.scheduler, world.fleet.hosts[index].clock_rate) {
  for (uint32_t worker = 0; worker < world.fleet.hosts[index].worker_count; ++worker) {
    sockets_.push_back(std::make_unique<Sockets>(world, index, worker));
  }
  if (world.fleet.hosts[index].starts_unmanaged) {
    unmanaged_host_ = std::make_unique<UnmanagedHost>(world, index);
  }
}

void Host::run_in_process(Duration delay, std::function<void()> action) {
  world_.scheduler.run_after(delay, [this, process_id = process_id_, action = std::move(action)] {
    if (process_id != process_id_) {
      return;
    }
    if (is_suspended_) {
      suspended_actions_.push_back(action);
    } else {
      action();
    }
  });
}

void Host::start_process(wire::FormatSet build_formats) {
  world_.scheduler.trace("h{} starts build {}, disk: {}", index_, build_formats,
                         get_disk() ? get_disk()->assignment.ShortDebugString() : "empty");
  build_formats_ = build_formats;
  state_.emplace(get_host_address(index_),
                 daemon::select_newest_state(get_disk() ? std::optional(*get_disk()) : std::nullopt,
                                             state_copy_));
  // The tables of an unmanaged host name no witness, so only a controller can outdate them.
  lacks_current_witness_ = state_->get_tables().is_unmanaged(get_host_address(index_)) &&
                           get_table_revision() < reverted_revision_;
  const bool is_disk_trusted = state_copy_ || !is_enabled(protocol::Safeguard::kWitnessCheck);
  const StartSequence::Options options = {
      .build_formats = build_formats,
      .table_source = lacks_current_witness_ && !is_disk_trusted
                          ? TableSource::kEarlierBoot
                          : daemon::find_table_source(*state_, is_disk_trusted),
      .lease_delay = protocol::get_start_delay(build_formats, recorded_open_formats_)};
  runtime_record_->start_recording(clock_.now());
  has_rejoined_since_start_ = false;
  start_sequence_ = std::make_unique<StartSequence>(*state_, options, clock_.now());
  if (!world_.awaits_controller) {
    start_sequence_->on_stream_closed(StartSequence::StreamError::kOther, /*have_all_failed=*/true);
  }
  schedule_start_timeout();
  run_in_process(std::max(booted_at_ - world_.scheduler.now(), Duration{}),
                 [this] { start_if_ready(); });
}

void Host::schedule_start_timeout() {
  const protocol::Time deadline = start_sequence_->get_deadline();
  if (deadline == protocol::kNever) {
    return;
  }
  run_in_process(clock_.to_instant(deadline) - world_.scheduler.now(), [this, deadline] {
    start_sequence_->on_timeout(deadline);
    schedule_start_timeout();
    start_if_ready();
  });
}

StartSequence::CheckResult Host::run_start_check(const StartSequence::CheckPlan& plan) {
  if (!start_check_) {
    start_check_ = std::make_shared<StartCheckDriver>(
        world_, *this,
        datapath::StartCheck::Options{start_sequence_->get_table_source(), plan.leaving_formats},
        sockets_, state_->get_tables().make_snapshot());
    start_check_->wake();
  }
  // The protocol assumes that a host on a restored disk reaches a controller or a witness with
  // current tables. An outdated witness would confirm the disk, so here the controller is first.
  lacks_current_witness_ |= get_table_revision() < reverted_revision_ &&
                            std::ranges::any_of(world_.hosts, [&](const auto& other) {
                              return other.get() != this && other->has_process() &&
                                     other->get_table_revision() <= get_table_revision();
                            });
  const datapath::StartCheck& check = start_check_->get_check();
  return {.has_left_formats = check.has_left_formats(),
          .are_tables_confirmed = check.are_tables_confirmed() && !lacks_current_witness_};
}

bool Host::receive_starting_packet(Packet& packet) {
  const bool is_bound =
      start_check_ && wire::has_format(start_check_->get_formats(), packet.format);
  if (is_bound) {
    start_check_->receive_packet(std::move(packet));
  }
  return is_bound;
}

void Host::start_if_ready() {
  if (world_.scheduler.now() < booted_at_ || !start_sequence_->may_open_uplinks()) {
    return;
  }
  const auto plan = start_sequence_->plan_check(/*has_kept_sockets=*/false);
  if (start_sequence_->get_phase(plan ? run_start_check(*plan) : StartSequence::CheckResult{}) !=
      StartSequence::Phase::kReady) {
    return;
  }
  start_sequence_->on_live();
  world_.scheduler.statistics["starts after a release"] += plan && plan->leaving_formats != 0;
  world_.scheduler.statistics["starts after a witness check"] += plan && plan->needs_witnesses;
  const schema::Assignment& assignment = state_->get_assignment().value();
  if (std::exchange(start_check_, nullptr)) {
    close_sockets(wire::kAllFormats & ~build_formats_, true);
  }
  world_.history.crash_times[index_].push_back(world_.scheduler.now());
  world_.scheduler.trace("h{} is live", index_);
  datapath::move_snapshots(*runtime_record_, sockets_.size(),
                           [&](uint32_t worker) { return get_crash_log(worker); });
  workers_ = create_workers(build_formats_);
  for (const auto& worker : workers_) {
    if (state_->has_rejoined()) {
      worker->get_engine().set_assignment(assignment);
    } else {
      worker->get_engine().restore_assignment(assignment);
    }
    worker->get_engine().replay_crash_log();
    worker->wake();
  }
  world_.record_connectivity();
  world_.start_bursts(index_);
  update_status();
}

std::vector<std::shared_ptr<Worker>> Host::create_workers(wire::FormatSet build_formats) {
  workers_.clear();
  ports_.clear();
  shared_state_ = std::make_shared<datapath::SharedState>();
  std::vector<std::shared_ptr<Worker>> workers;
  const schema::TableUpdate snapshot = state_->get_tables().make_snapshot();
  for (uint32_t index = 0; index < sockets_.size(); ++index) {
    Worker& worker = *workers.emplace_back(
        std::make_shared<Worker>(world_, *this, index, build_formats, *sockets_[index]));
    if (classifier_) {
      classifier_->attach_worker(index, worker.get_pipeline());
    }
    worker.get_engine().apply_tables(snapshot);
    worker.update_ports(state_->get_tables());
  }
  return workers;
}

void Host::kill_process() {
  world_.scheduler.trace("h{} is killed", index_);
  world_.history.crash_times[index_].push_back(world_.scheduler.now());
  ++process_id_;
  unmanaged_host_.reset();
  start_check_.reset();
  start_sequence_.reset();
  if (classifier_) {
    classifier_->detach_workers();
  }
  workers_.clear();
  state_.reset();
  status_.Clear();
  is_suspended_ = is_status_poll_scheduled_ = false;
  suspended_actions_.clear();
  close_sockets(wire::kAllFormats, false);
  world_.delivery_checker.on_host_killed(index_);
  world_.controller.close_stream(index_);
  world_.record_connectivity();
}

void Host::close_sockets(wire::FormatSet formats, bool is_planned) {
  for (const auto& sockets : sockets_) {
    for (wire::Format format : wire::kFormats) {
      if (!wire::has_format(formats, format)) {
        continue;
      }
      for (const Packet& packet : sockets->close_socket(format)) {
        // A lease may assume the packet lifetime, as when the packet arrives after the closing.
        if (is_planned && packet.has_expired) {
          world_.delivery_checker.excuse_packet(packet, "excused: delay");
          continue;
        }
        if (is_planned && packet.frame_id) {
          world_.scheduler.fail("P1 format mismatch",
                                "a handover on host {} closed the socket that held frame {}",
                                index_, *packet.frame_id);
        }
        world_.delivery_checker.excuse_packet(packet, "excused: killed host");
      }
    }
  }
}

void Host::lose_power() {
  kill_process();
  for (const auto& [key, value] : runtime_record_->list_entries(protocol::RecordKind::kFence)) {
    if (paths::InboundEntry entry; entry.ParseFromString(value) && entry.fenced_paths() != 0) {
      const protocol::Time fenced_at{Duration(entry.fenced_at())};
      booted_at_ = std::max(booted_at_, clock_.to_instant(fenced_at + protocol::kFenceDuration));
    }
  }
  clock_.reboot();
  if (classifier_) {
    classifier_->reset();
  }
  recorded_open_formats_.reset();
  state_copy_.reset();
  runtime_record_ = std::make_shared<protocol::RuntimeRecord>();
  crash_logs_.clear();
  world_.history.hosts[index_].crash_log_loss_times.push_back(world_.scheduler.now());
}

std::shared_ptr<datapath::CrashLog> Host::get_crash_log(uint32_t worker) {
  std::shared_ptr<datapath::CrashLog>& log = crash_logs_[worker];
  log = log ? log : std::make_shared<datapath::CrashLog>();
  return log;
}

void Host::change_worker_count() {
  if (sockets_.size() == 1) {
    sockets_.push_back(std::make_unique<Sockets>(world_, index_, 1));
  } else {
    sockets_.pop_back();
  }
  world_.fleet.hosts[index_].worker_count = sockets_.size();
  world_.scheduler.trace("h{} gets {} workers", index_, sockets_.size());
}

void Host::revert_disk() {
  if (!disk_history_.empty()) {
    reverted_revision_ = std::max(reverted_revision_, get_disk()->tables.revision());
    disk_history_.resize(world_.scheduler.random.draw_integer(1, disk_history_.size()));
  }
}

void Host::fill_disk(Duration duration) { disk_full_until_ = world_.scheduler.now() + duration; }

void Host::pause_process(Duration duration) {
  is_suspended_ = true;
  world_.record_connectivity();
  world_.scheduler.run_after(duration, [this, process_id = process_id_] {
    if (process_id == process_id_) {
      resume_process();
    }
  });
}

void Host::resume_process() {
  world_.scheduler.trace("h{} resumes", index_);
  is_suspended_ = false;
  for (auto& action : std::exchange(suspended_actions_, {})) {
    action();
  }
  Random& random = world_.scheduler.random;
  for (const auto& worker : workers_) {
    // The threads of a paused process do not all get a CPU at once.
    worker->resume_after(workers_.size() > 1 && random.draw_chance(0.5)
                             ? random.draw_duration(100us, 20ms)
                             : Duration{});
  }
  world_.record_connectivity();
}

bool Host::hand_over(wire::FormatSet build_formats, bool fails) {
  if (workers_.empty() || is_suspended_ || (get_open_formats() & ~build_formats) != 0 ||
      daemon::find_build_conflict(build_formats, state_->get_assignment().value())) {
    return false;
  }
  world_.scheduler.trace("h{} hands over to build {}, fails: {}", index_, build_formats, fails);
  std::vector<std::string> states;
  for (const auto& worker : workers_) {
    worker->drain_redirected_packets();
    worker->get_engine().finish_broadcasts();
  }
  for (const auto& worker : workers_) {
    states.push_back(worker->export_state());
  }
  is_suspended_ = true;
  world_.scheduler.run_after(world_.scheduler.random.draw_duration(100us, 10ms),
                             [=, this, process_id = process_id_] {
                               if (process_id != process_id_) {
                                 return;
                               }
                               if (!fails) {
                                 finish_handover(build_formats, states);
                               }
                               resume_process();
                             });
  return true;
}

void Host::finish_handover(wire::FormatSet build_formats, const std::vector<std::string>& states) {
  ++process_id_;
  suspended_actions_.clear();
  is_status_poll_scheduled_ = false;
  world_.controller.close_stream(index_);
  close_sockets(build_formats_ & ~build_formats, true);
  build_formats_ = build_formats;
  const daemon::SavedState inherited = {state_->get_assignment().value(),
                                        state_->get_tables().make_snapshot()};
  state_.emplace(get_host_address(index_), inherited);
  workers_ = create_workers(build_formats);
  for (size_t index = 0; index < workers_.size(); ++index) {
    workers_[index]->import_state(states[index]);
  }
  ++world_.scheduler.statistics["handovers"];
  update_status();
}

void Host::receive_packet(Packet packet) {
  if (unmanaged_host_) {
    unmanaged_host_->receive_packet(packet);
    return;
  }
  const uint32_t worker = wire::select_receive_worker(get_host_address(packet.source),
                                                      packet.source_port, workers_.size());
  sockets_[worker]->add_packet(std::move(packet));
  workers_[worker]->wake();
}

void Host::receive_icmp_error(datapath::UplinkError::Kind kind, const Packet& packet) {
  const size_t worker = packet.get_port_index() / wire::kLaneCount;
  if (packet.source_port >= wire::kFirstLanePort && worker < workers_.size()) {
    sockets_[worker]->add_error(kind, packet);
    workers_[worker]->wake();
  }
}

void Host::on_guest_frame(int vm) {
  if (unmanaged_host_) {
    unmanaged_host_->forward_guest_frames(vm);
  } else if (!workers_.empty()) {
    workers_[get_polling_worker(vm)]->wake();
  }
}

bool Host::has_unread_frames(int vm) const {
  return std::ranges::any_of(sockets_,
                             [&](const auto& sockets) { return sockets->has_frames(vm); });
}

void Host::on_guest_state_changed(int vm) {
  run_in_process(world_.scheduler.random.draw_duration(1us, 1ms), [this, vm] {
    for (const auto& worker : workers_) {
      worker->update_guest_state(vm);
    }
  });
}

void Host::on_move_progress() {
  run_in_process(10us, [this] { update_status(); });
}

void Host::wake_worker(uint32_t index) {
  if (index < workers_.size()) {
    workers_[index]->wake();
  }
}

std::optional<schema::Hello> Host::make_hello() {
  if (!state_ || is_suspended_) {
    return std::nullopt;
  }
  schema::Hello hello;
  hello.set_build_formats(build_formats_);
  if (const std::optional<schema::Assignment>& assignment = state_->get_assignment()) {
    *hello.mutable_saved_assignment() = *assignment;
  }
  sent_status_.clear();
  return hello;
}

void Host::on_controller_message(const schema::ControllerMessage& message) {
  run_in_process({}, [this, message] {
    if (state_->is_stale(message)) {
      world_.controller.close_stream(index_);
      return;
    }
    for (const auto& worker : workers_) {
      if (message.has_tables()) {
        worker->read_backlog();
      }
    }
    const daemon::HostState::Changes changes = state_->on_controller_message(message);
    has_rejoined_since_start_ = true;
    if (message.has_tables()) {
      start_sequence_->on_controller_tables();
    }
    if (message.has_tables() && start_check_) {
      start_check_->get_check().apply_tables(state_->get_tables().make_snapshot());
      start_check_->wake();
    }
    world_.scheduler.trace(
        "h{} applies revision {}, assignment {}", index_, state_->get_tables().get_revision(),
        changes.assignment ? changes.assignment->ShortDebugString() : "unchanged");
    for (const auto& worker : workers_) {
      if (changes.tables != nullptr) {
        worker->get_engine().apply_tables(*changes.tables);
        worker->update_ports(state_->get_tables());
      }
      if (changes.assignment != nullptr) {
        worker->get_engine().set_assignment(*changes.assignment);
      }
      worker->wake();
    }
    start_if_ready();
    world_.record_connectivity();
    world_.start_bursts(index_);
    update_status();
  });
}

wire::FormatSet Host::get_open_formats() const {
  wire::FormatSet formats = 0;
  for (const auto& worker : workers_) {
    formats |= worker->get_engine().get_open_formats();
  }
  return formats;
}

void Host::update_status() {
  if (!workers_.empty()) {
    daemon::EngineReport report = {.is_assignment_in_effect = true,
                                   .open_formats = get_open_formats()};
    for (const auto& worker : workers_) {
      report.is_assignment_in_effect &= worker->get_engine().is_assignment_in_effect();
      report.is_hand_back_pending |= worker->get_engine().is_hand_back_pending();
      std::ranges::move(worker->get_engine().get_move_reports(), std::back_inserter(report.moves));
    }
    recorded_open_formats_ = report.open_formats;
    state_->on_engine_report(report);
  }
  if (std::optional<daemon::SavedState> saved = state_->start_save()) {
    state_copy_ = saved;
    const bool is_full = world_.scheduler.now() < disk_full_until_;
    run_in_process(is_full ? 500ms : world_.scheduler.random.draw_duration(100us, 100ms),
                   [this, is_full, saved = std::move(*saved)] {
                     if (!is_full) {
                       disk_history_.push_back(saved);
                     }
                     state_->on_save_finished(is_full ? "the disk is full" : "");
                     update_status();
                   });
  }
  if (state_->is_waiting_for_engine() && !std::exchange(is_status_poll_scheduled_, true)) {
    run_in_process(kStatusPollInterval, [this] {
      is_status_poll_scheduled_ = false;
      update_status();
    });
  }
  status_ = state_->get_status();
  if (std::string serialized = status_.SerializeAsString(); serialized != sent_status_) {
    sent_status_ = std::move(serialized);
    world_.stage_checker.on_status_reported(index_);
    world_.controller.send_status(index_, status_);
  }
}

wire::FormatSet Host::get_bound_formats() const {
  return unmanaged_host_ || !workers_.empty() ? build_formats_ : 0;
}

bool Host::sends_port_unreachable() const {
  return unmanaged_host_ || world_.fleet.hosts[index_].sends_port_unreachable;
}

std::optional<schema::Stage> Host::get_stage() const {
  if (!state_ || !state_->has_rejoined()) {
    return std::nullopt;
  }
  return state_->get_assignment().value().stage();
}

}  // namespace overlay::simulation
