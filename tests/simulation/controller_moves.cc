// The operator and the hypervisor of a VM move, around the controller's own steps.
#include "protocol/migration/move_steps.h"
#include "protocol/safeguard.h"
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

using protocol::MovePhase;

constexpr Duration kPollInterval = 5ms;

}  // namespace

void Controller::start_move(int vm, int new_host, bool is_forced, bool is_cancelled) {
  if (edited_vms_.contains(vm)) {
    return;
  }
  const int old_host = world_.guests[vm]->get_host();
  schema::Vm entry = get_vm(vm);
  const MovePhase phase = protocol::get_move_phase(entry);
  if (phase == MovePhase::kArmed || phase == MovePhase::kArrived || new_host == old_host ||
      !(is_forced || (streams_[old_host].has_joined && streams_[new_host].has_joined))) {
    return;
  }
  world_.scheduler.trace("vm{} moves from h{} to h{}, forced {}, cancelled {}", vm, old_host,
                         new_host, is_forced, is_cancelled);
  world_.history.has_moved[vm] = true;
  world_.history.placements[vm][new_host].is_located.set_value(world_.scheduler.now(), true);
  const uint64_t revision = tables_.get_revision() + 1;
  protocol::arm_move(entry, get_host_address(new_host), /*is_ordered=*/true, revision);
  publish_vm(entry);
  if (moves_
          .insert_or_assign(vm, Move{old_host, new_host, is_forced, is_cancelled, false, revision})
          .second) {
    poll_move(vm);
  }
}

bool Controller::is_armed(const Move& move) const {
  const auto has_saved = [&](int host) {
    return streams_[host].status.saved_revision() >= move.revision;
  };
  return has_saved(move.new_host) &&
         (has_saved(move.old_host) || (move.is_forced && !streams_[move.old_host].has_joined));
}

void Controller::edit_vm(VmEdit edit, int vm, int new_host) {
  Guest& guest = *world_.guests[vm];
  Scheduler& scheduler = world_.scheduler;
  if (edited_vms_.contains(vm)) {
    return;
  }
  schema::Vm entry = get_vm(vm);
  if (edit == VmEdit::kRename) {
    scheduler.trace("vm{} is renamed", vm);
    ++scheduler.statistics["renames"];
    entry.set_name(fmt::format("vm{}-{}", vm, tables_.get_revision()));
    if (!is_enabled(protocol::Safeguard::kRenameKeepsPlacement)) {
      protocol::relocate_vm(entry, entry.host_address(), tables_.get_revision() + 1);
    }
    publish_vm(entry);
    return;
  }
  const int old_host = guest.get_host();
  if (guest.is_migrating() || (edit == VmEdit::kColdMove && new_host == old_host &&
                               protocol::get_move_phase(entry) == MovePhase::kSettled)) {
    return;
  }
  new_host = edit == VmEdit::kReaddition ? old_host : new_host;
  scheduler.trace("vm{} is edited: kind {}, from h{} to h{}", vm, static_cast<int>(edit), old_host,
                  new_host);
  edited_vms_.insert(vm);
  world_.history.has_moved[vm] = true;
  world_.history.edits[vm].push_back(
      {.started_at = scheduler.now(),
       .starts_run =
           edit != VmEdit::kReaddition || protocol::get_move_phase(entry) != MovePhase::kSettled});
  world_.start_bursts(old_host);
  if (edit != VmEdit::kReaddition) {
    guest.stop_run();
  }
  if (new_host != old_host) {
    // A residence there may have ended with the guest's departure, and another begins.
    world_.history.placements[vm][new_host].is_located.set_value(scheduler.now(), false);
  }
  if (edit == VmEdit::kColdMove) {
    ++scheduler.statistics["cold moves"];
    protocol::relocate_vm(entry, get_host_address(new_host), tables_.get_revision() + 1);
    publish_relocation(vm, entry, new_host);
    return;
  }
  ++scheduler.statistics["removals"];
  remove_vm(vm);
  scheduler.run_after(scheduler.random.draw_duration(100us, 8s), [=, this]() mutable {
    entry.clear_former_host_addresses();
    protocol::relocate_vm(entry, get_host_address(new_host), tables_.get_revision() + 1);
    publish_relocation(vm, entry, new_host);
  });
}

void Controller::remove_vm(int vm) {
  schema::TableUpdate update;
  schema::VmKey& key = *update.add_removed_vms();
  key.set_vni(world_.fleet.get_vni(vm));
  key.set_mac(world_.fleet.vms[vm].mac);
  publish_update(update);
}

void Controller::publish_relocation(int vm, schema::Vm entry, int host) {
  entry.set_run_version(tables_.get_revision() + 1);
  publish_vm(entry);
  const uint64_t revision = tables_.get_revision();
  world_.scheduler.trace("vm{} is on h{} in revision {}", vm, host, revision);
  world_.history.edits[vm].back().revision = revision;
  for (int other = 0; other < world_.fleet.get_host_count(); ++other) {
    world_.history.placements[vm][other].is_located.set_value(world_.scheduler.now(),
                                                              other == host);
  }
  if (const auto move = moves_.find(vm); move != moves_.end()) {
    move->second.new_host = host;
    move->second.revision = revision;
  }
  poll_edit(vm, host, revision);
}

void Controller::poll_edit(int vm, int host, uint64_t revision) {
  if (streams_[host].status.saved_revision() < revision) {
    world_.scheduler.run_after(kPollInterval, [=, this] { poll_edit(vm, host, revision); });
    return;
  }
  edited_vms_.erase(vm);
  world_.history.edits[vm].back().finished_at = world_.scheduler.now();
  world_.guests[vm]->set_host(host);
  world_.start_bursts(host);
}

void Controller::poll_move(int vm) {
  if (!is_listed(vm)) {
    moves_.erase(vm);
    return;
  }
  Move& move = moves_.at(vm);
  schema::Vm entry = get_vm(vm);
  const MovePhase phase = protocol::get_move_phase(entry);
  const auto set_unlocated = [&](int host) {
    world_.history.placements[vm][host].is_located.set_value(world_.scheduler.now(), false);
  };
  if (phase == MovePhase::kSettled) {
    moves_.erase(vm);
    return;
  }
  world_.scheduler.run_after(kPollInterval, [this, vm] { poll_move(vm); });
  if (phase == MovePhase::kArmed && !move.is_guest_migrating) {
    if (is_armed(move) && move.is_cancelled) {
      protocol::relocate_vm(entry, entry.host_address(), tables_.get_revision() + 1);
      publish_vm(entry);
      set_unlocated(std::exchange(move.new_host, move.old_host));
    } else if (is_armed(move)) {
      move.is_guest_migrating = true;
      world_.start_bursts(move.old_host);
      world_.guests[vm]->migrate(move.new_host);
    }
    return;
  }

  const uint64_t revision = phase == MovePhase::kRetired ? tables_.get_revision() : move.revision;
  const schema::HostStatus& status = streams_[move.new_host].status;
  const protocol::MoveEvidence evidence = {
      .progress = status.applied_revision() >= revision
                      ? protocol::find_move_progress(status.moves(), entry)
                      : schema::MOVE_PROGRESS_NONE,
      .is_saved_everywhere = std::ranges::all_of(
          std::span(streams_).first(world_.fleet.get_host_count()),
          [&](const Stream& stream) { return stream.status.saved_revision() >= revision; })};
  if (const std::optional<std::string_view> step = protocol::advance_move(entry, evidence)) {
    publish_vm(entry);
    move.revision = tables_.get_revision();
    world_.scheduler.trace("vm{}: {} in revision {}", vm, *step, move.revision);
    if (phase == MovePhase::kArrived) {
      set_unlocated(move.old_host);
      ++world_.scheduler.statistics["moves"];
    }
  }
}

}  // namespace overlay::simulation
