#include "protocol/migration/move_steps.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

/// Bounds the entry of a VM that keeps moving beside a host that never acknowledges.
constexpr int kMaxRelayHostCount = 8;

bool has_relay_host(const schema::Vm& vm, uint32_t address) {
  return std::ranges::count(vm.relay_host_addresses(), address) != 0;
}

void add_relay_host(schema::Vm& vm, uint32_t address) {
  if (has_relay_host(vm, address)) {
    return;
  }
  // A host that has never acknowledged sends to the oldest one.
  if (vm.relay_host_addresses_size() == kMaxRelayHostCount) {
    remove_relay_host(vm, vm.relay_host_addresses(1));
  }
  vm.add_relay_host_addresses(address);
}

void clear_previous_host(schema::Vm& vm) {
  if (vm.pulls_unmanaged_frames()) {
    add_relay_host(vm, vm.previous_host_address());
  }
  vm.clear_pulls_unmanaged_frames();
  vm.clear_previous_host_address();
}

ptrdiff_t count_departures(const schema::Vm& vm, uint32_t address) {
  return std::ranges::count(vm.former_host_addresses(), address);
}

void record_arrival(schema::Vm& vm) {
  if (!is_unordered_move(vm)) {
    vm.set_version(vm.next_version());
    if (count_departures(vm, vm.host_address()) < 2) {
      vm.add_former_host_addresses(vm.host_address());
    }
  }
  vm.set_previous_host_address(vm.host_address());
  vm.set_host_address(vm.next_host_address());
  remove_relay_host(vm, vm.host_address());
  vm.clear_next_host_address();
  vm.clear_next_version();
  vm.clear_port_state();
}

}  // namespace

MovePhase get_move_phase(const schema::Vm& vm) {
  if (vm.next_host_address() != 0) {
    return MovePhase::kArmed;
  }
  if (vm.previous_host_address() != 0) {
    return MovePhase::kArrived;
  }
  return vm.former_host_addresses().empty() ? MovePhase::kSettled : MovePhase::kRetired;
}

bool is_unordered_move(const schema::Vm& vm) {
  return vm.next_host_address() != 0 ? vm.next_version() == 0
                                     : vm.previous_host_address() != 0 &&
                                           count_departures(vm, vm.previous_host_address()) == 0;
}

void arm_move(schema::Vm& vm, uint32_t address, bool is_ordered, uint64_t revision) {
  vm.set_next_host_address(address);
  vm.set_next_version(is_ordered ? revision : 0);
  if (!is_ordered) {
    vm.clear_former_host_addresses();
  }
}

void relocate_vm(schema::Vm& vm, uint32_t address, uint64_t revision) {
  vm.set_host_address(address);
  vm.set_version(revision);
  vm.clear_next_host_address();
  vm.clear_next_version();
  clear_previous_host(vm);
  remove_relay_host(vm, address);
}

schema::MoveProgress find_move_progress(
    const google::protobuf::RepeatedPtrField<schema::MoveReport>& reports, const schema::Vm& vm) {
  const auto report = std::ranges::find_if(reports, [&](const schema::MoveReport& other) {
    return other.vm().vni() == vm.vni() && other.vm().mac() == vm.mac();
  });
  return report == reports.end() ? schema::MOVE_PROGRESS_NONE : report->progress();
}

std::optional<std::string_view> advance_move(schema::Vm& vm, const MoveEvidence& evidence) {
  switch (get_move_phase(vm)) {
    case MovePhase::kArmed:
      if (evidence.progress >= schema::MOVE_PROGRESS_ARRIVED) {
        record_arrival(vm);
        return "recorded the arrival";
      }
      break;
    case MovePhase::kArrived:
      if (is_unordered_move(vm) ? evidence.is_saved_everywhere
                                : evidence.progress >= schema::MOVE_PROGRESS_RETIRED) {
        clear_previous_host(vm);
        vm.clear_old_interface();
        vm.clear_old_port_type();
        return "finished the move";
      }
      break;
    case MovePhase::kRetired:
      if (evidence.progress >= schema::MOVE_PROGRESS_GRANTED && evidence.is_saved_everywhere) {
        vm.clear_former_host_addresses();
        return "released the former hosts";
      }
      break;
    case MovePhase::kSettled:
      break;
  }
  return std::nullopt;
}

void await_acknowledgements(schema::Vm& vm, uint32_t old_host, uint64_t revision) {
  vm.set_awaited_revision(revision);
  if (vm.previous_host_address() == old_host) {
    vm.set_pulls_unmanaged_frames(true);
  } else {
    add_relay_host(vm, old_host);
  }
}

void remove_relay_host(schema::Vm& vm, uint32_t address) {
  auto& addresses = *vm.mutable_relay_host_addresses();
  addresses.erase(std::remove(addresses.begin(), addresses.end(), address), addresses.end());
}

std::optional<std::string_view> advance_relay(schema::Vm& vm, const RelayEvidence& evidence) {
  if (evidence.is_acknowledged ||
      (!vm.pulls_unmanaged_frames() && vm.relay_host_addresses().empty())) {
    vm.clear_awaited_revision();
    vm.clear_pulls_unmanaged_frames();
    vm.clear_relay_host_addresses();
    return "stopped waiting for unmanaged hosts";
  }
  if (!vm.pulls_unmanaged_frames()) {
    return std::nullopt;
  }
  // A frame that the previous host queues after the last pull is lost, so its relay begins first.
  if (has_relay_host(vm, vm.previous_host_address())) {
    vm.set_pulls_unmanaged_frames(!evidence.is_applied);
    return evidence.is_applied ? std::optional("ended the pull") : std::nullopt;
  }
  if (evidence.has_timed_out) {
    add_relay_host(vm, vm.previous_host_address());
    return "started the relay";
  }
  return std::nullopt;
}

}  // namespace overlay::protocol
