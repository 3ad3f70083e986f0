#include "daemon/membership/host_state.h"

namespace overlay::daemon {

std::optional<std::string> find_build_conflict(wire::FormatSet build_formats,
                                               const schema::Assignment& assignment) {
  const wire::Format format = assignment.finalized() ? wire::kNewFormat : wire::kOldFormat;
  if (!wire::has_format(build_formats, format)) {
    return std::string("the rollout is ") + (assignment.finalized() ? "" : "not ") +
           "finalized and this build lacks " + std::string(wire::kFormatInfo[format].title) +
           "; run overlayd";
  }
  return std::nullopt;
}

std::optional<SavedState> select_newest_state(std::optional<SavedState> saved,
                                              std::optional<SavedState> copy) {
  const bool is_copy_newest = saved && copy &&
                              copy->assignment.epoch() >= saved->assignment.epoch() &&
                              copy->tables.revision() >= saved->tables.revision();
  return is_copy_newest ? std::move(copy) : std::move(saved);
}

HostState::HostState(wire::Ipv4Address address, const std::optional<SavedState>& restored)
    : address_(address) {
  if (restored) {
    assignment_ = restored->assignment;
    tables_.apply_update(restored->tables);
  }
}

bool HostState::is_stale(const schema::ControllerMessage& message) const {
  if (const schema::Resumption& resumption = message.resumption();
      message.has_resumption() &&
      (!assignment_ || resumption.revision() != tables_.get_revision() ||
       resumption.history_id() != assignment_->revision_history_id())) {
    return true;
  }
  return message.has_assignment() && assignment_ &&
         message.assignment().epoch() < assignment_->epoch();
}

HostState::Changes HostState::on_controller_message(const schema::ControllerMessage& message) {
  Changes changes;
  if (message.has_tables()) {
    if (message.has_resumption()) {
      resumed_update_ = tables_.apply_resumption(message.tables());
      changes.tables = &resumed_update_;
    } else if (!tables_.is_repeated_by(message.tables())) {
      // A snapshot of 1,000 peers stops a worker for 2 ms.
      changes.tables = &message.tables();
      tables_.apply_update(message.tables());
    }
    if (changes.tables != nullptr) {
      record_unsaved_update(*changes.tables);
    }
    ++version_;
    if (message.tables().is_snapshot()) {
      forget_revisions();
    }
  }
  const bool offers_offloads = assignment_ && assignment_->offers_port_offloads();
  schema::Assignment assignment = message.assignment();
  assignment.set_offers_port_offloads(offers_offloads);
  if (message.has_assignment() &&
      (!has_rejoined() || assignment.SerializeAsString() != assignment_->SerializeAsString())) {
    changes.assignment = &assignment_.emplace(std::move(assignment));
    assignment_version_ = ++version_;
    report_.is_assignment_in_effect = false;
  }
  // It is saved and never cleared: QEMU refuses a port that lacks a feature of its guest.
  if (message.allows_port_offloads() && assignment_ && !offers_offloads) {
    assignment_->set_offers_port_offloads(true);
    ++version_;
  }
  return changes;
}

// A snapshot may come from a restored store, where the same revisions mean different tables.
void HostState::forget_revisions() {
  applied_revision_ = settled_revision_ = finished_save_.revision = 0;
  if (pending_save_) {
    pending_save_->revision = 0;
  }
}

void HostState::record_unsaved_update(const schema::TableUpdate& update) {
  // Bounds the memory while the disk hangs.
  constexpr size_t kMaxUpdateCount = 256;
  if (unsaved_updates_ && !update.is_snapshot() && unsaved_updates_->size() < kMaxUpdateCount) {
    unsaved_updates_->push_back(update);
  } else {
    unsaved_updates_.reset();
  }
}

void HostState::on_engine_report(const EngineReport& report) {
  report_ = report;
  version_ += tables_.set_retired_moves(report.moves) ? 1 : 0;
  applied_revision_ = tables_.get_revision();
  if (!report.is_hand_back_pending) {
    settled_revision_ = applied_revision_;
  }
}

std::optional<SavedState> HostState::start_save(bool allows_delta) {
  if (pending_save_ || finished_save_.version == version_ || !assignment_ || !tables_.is_loaded()) {
    return std::nullopt;
  }
  pending_save_ = Save{version_, tables_.get_revision()};
  taken_version_ = version_;
  auto updates = std::exchange(unsaved_updates_, std::vector<schema::TableUpdate>());
  if (!allows_delta || !updates) {
    return SavedState{*assignment_, tables_.make_snapshot()};
  }
  SavedState delta = {.assignment = *assignment_, .updates = std::move(updates)};
  tables_.add_retired_moves(delta.tables);
  return delta;
}

std::optional<SavedState> HostState::take_unsaved_state() {
  if (!pending_save_ || std::exchange(taken_version_, version_) == version_) {
    return std::nullopt;
  }
  return SavedState{assignment_.value(), tables_.make_snapshot()};
}

void HostState::on_save_finished(const std::string& error) {
  if (error.empty()) {
    finished_save_ = pending_save_.value();
  } else {
    unsaved_updates_.reset();
  }
  pending_save_.reset();
  save_error_ = error;
}

bool HostState::is_waiting_for_engine() const {
  return report_.is_hand_back_pending || (has_rejoined() && !report_.is_assignment_in_effect);
}

void HostState::fill_hello(schema::Hello& hello) const {
  hello.set_table_revision(tables_.get_revision());
  hello.set_can_resume(true);
  tables_.add_held_ports(hello);
  schema::ArmedMoves& armed_moves = *hello.mutable_armed_moves();
  for (const auto& [key, vm] : tables_.get_vms()) {
    if (vm.next_host_address() != 0) {
      *armed_moves.add_vms() = vm;
    }
  }
  for (const auto& [vni, network] : tables_.get_networks()) {
    schema::Network& listed = *hello.add_networks();
    listed.set_vni(vni);
    listed.set_name(network.name());
  }
  if (assignment_) {
    *hello.mutable_saved_assignment() = *assignment_;
  }
}

schema::HostStatus HostState::get_status() const {
  schema::HostStatus status;
  if (has_rejoined() && finished_save_.version >= assignment_version_ &&
      report_.is_assignment_in_effect) {
    *status.mutable_confirmed_assignment() = *assignment_;
  }
  status.set_applied_revision(applied_revision_);
  status.set_saved_revision(std::min(finished_save_.revision, applied_revision_));
  status.set_settled_revision(std::min(settled_revision_, finished_save_.revision));
  status.set_signalled_revision(settled_revision_);
  status.mutable_moves()->Add(report_.moves.begin(), report_.moves.end());
  status.set_open_formats(report_.open_formats);
  status.set_error(save_error_);
  return status;
}

}  // namespace overlay::daemon
