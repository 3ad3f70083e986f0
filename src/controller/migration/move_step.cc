#include "controller/migration/move_step.h"

namespace overlay::controller {

std::optional<std::string_view> add_move_step(const inventory::Inventory& inventory, schema::Vm vm,
                                              const protocol::MoveEvidence& evidence,
                                              uint64_t revision, schema::InventoryChange& change) {
  const bool is_ordered_arrival = vm.next_version() != 0;
  const std::optional<std::string_view> step = protocol::advance_move(vm, evidence);
  if (!step) {
    return std::nullopt;
  }
  change.set_revision(revision);
  if (is_ordered_arrival && !inventory.list_unmanaged_members(vm.vni()).empty()) {
    protocol::await_acknowledgements(vm, vm.previous_host_address(), revision);
  }
  if (vm.previous_host_address() != 0) {
    (*change.add_moves() = inventory.get_moves().at(vm.name())).set_revision(revision);
  }
  *change.add_vms() = std::move(vm);
  return step;
}

}  // namespace overlay::controller
