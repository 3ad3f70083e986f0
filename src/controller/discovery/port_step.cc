#include "controller/discovery/port_step.h"

#include <fmt/format.h>

#include <algorithm>

#include "inventory/edit.h"
#include "inventory/reported_port.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;
using Step = std::optional<schema::InventoryChange>;

/// Keeps one host's credential from filling the inventory.
constexpr size_t kMaxHostPortCount = 4096;

class PortPlanner {
 public:
  PortPlanner(const inventory::Inventory& inventory, const inventory::HostEntry& host,
              const schema::ReportedPort& port, uint64_t revision, const IsHostLost& is_host_lost)
      : inventory_(inventory),
        host_(host),
        address_(host.host.address()),
        port_(port),
        revision_(revision),
        is_host_lost_(is_host_lost) {}

  Step plan_step() const {
    if (!schema::PortState_IsValid(port_.state())) {
      refuse_port(fmt::format("port state {} is unknown", static_cast<int>(port_.state())));
    }
    const schema::Vm* vm = inventory_.find_vm(port_.vm().vni(), port_.vm().mac());
    const bool is_listed_here =
        vm != nullptr && std::ranges::count(inventory::get_locations(*vm), address_) != 0;
    // The port that a guest leaves behind claims nothing.
    if (!is_listed_here && port_.state() != schema::PORT_STATE_RUNNING) {
      return std::nullopt;
    }
    if (vm == nullptr) {
      return add_vm();
    }
    if (inventory::get_port_type(*vm, is_listed_here ? address_ : vm->host_address()) !=
        schema::PORT_TYPE_ADOPTED) {
      refuse_port(fmt::format("vm '{}' has its address, but no adopted port", vm->name()));
    }
    if (port_.state() != schema::PORT_STATE_ABSENT) {
      if (const std::string problem = inventory::find_identity_problem(*vm, address_, port_);
          !problem.empty()) {
        refuse_port(problem);
      }
    }
    if (!is_listed_here) {
      return claim_vm(*vm);
    }
    if (vm->next_host_address() != 0) {
      return has_migration_failed(*vm) ? cancel_move(*vm) : update_arriving_vm(*vm);
    }
    return vm->host_address() == address_ ? update_vm(*vm) : std::nullopt;
  }

 private:
  [[noreturn]] static void refuse_port(const std::string& cause) {
    throw RequestError(RequestError::kRetryLater, cause);
  }

  const schema::Network& get_network() const {
    return inventory_.find_network(port_.vm().vni())->network;
  }

  schema::Vm apply_port(schema::Vm vm, const schema::Network& network) const {
    vm = inventory::apply_reported_port(std::move(vm), network, port_);
    if (const auto name = inventory::resolve_reported_tags(inventory_.get_tag_names(), vm)) {
      refuse_port(
          fmt::format("the tags in its domain's metadata are not 32-bit integers or known "
                      "names; '{:.80}' needs 'overlayctl tag add'",
                      *name));
    }
    return vm;
  }

  Step write_vm(schema::Vm vm) const {
    schema::InventoryChange change;
    change.set_revision(revision_);
    *change.add_vms() = std::move(vm);
    inventory::validate_change(inventory_, change);
    return change;
  }

  /// Hosts reuse interface names, and the entry of a stopped VM may still have this one.
  Step free_interface(const schema::Vm* vm) const {
    const auto holder = host_.interfaces.find(port_.interface());
    if (holder == host_.interfaces.end() || holder->second == vm ||
        holder->second->port_type() != schema::PORT_TYPE_ADOPTED ||
        inventory::get_locations(*holder->second).size() > 1) {
      return std::nullopt;
    }
    schema::Vm previous_vm = *holder->second;
    previous_vm.clear_interface();
    return write_vm(std::move(previous_vm));
  }

  void check_port_count() const {
    size_t port_count = 0;
    for (const uint32_t vni : host_.vnis) {
      port_count += inventory_.find_network(vni)->port_counts.at(address_);
    }
    if (port_count >= kMaxHostPortCount) {
      refuse_port(fmt::format("a host can report at most {} ports", kMaxHostPortCount));
    }
  }

  Step add_vm() const {
    if (Step step = free_interface(nullptr)) {
      return step;
    }
    check_port_count();
    schema::InventoryEdit edit;
    const inventory::NetworkEntry* entry = inventory_.find_network(port_.vm().vni());
    const schema::Network& network = entry != nullptr
                                         ? entry->network
                                         : *edit.mutable_add()->add_networks() =
                                               inventory::make_reported_network(port_.vm().vni());
    schema::Vm vm = inventory::make_reported_vm(port_);
    schema::VmSpec& spec = *edit.mutable_add()->add_vms();
    *spec.mutable_vm() = apply_port(std::move(vm), network);
    spec.set_network(network.name());
    spec.set_host(host_.host.name());
    return inventory::plan_change(inventory_, edit, revision_);
  }

  Step update_vm(const schema::Vm& vm) const {
    // A guest can replace another between two reports, and must not get its connections.
    const bool has_other_guest = get_network().stateful() && vm.guest_id() != 0 &&
                                 port_.guest_id() != 0 && vm.guest_id() != port_.guest_id();
    if (vm.is_reported() && (port_.state() == schema::PORT_STATE_ABSENT || has_other_guest)) {
      schema::InventoryEdit edit;
      edit.set_remove_vm(vm.name());
      return inventory::plan_change(inventory_, edit, revision_);
    }
    if (Step step = free_interface(&vm)) {
      return step;
    }
    schema::Vm updated = apply_port(vm, get_network());
    return updated.SerializeAsString() != vm.SerializeAsString() ? write_vm(std::move(updated))
                                                                 : std::nullopt;
  }

  /// The new host blocks a port whose domain has other tags than the entry.
  Step update_arriving_vm(const schema::Vm& vm) const {
    if (vm.next_host_address() != address_ || !port_.has_domain()) {
      return std::nullopt;
    }
    schema::Vm updated = apply_port(vm, get_network());
    updated.set_port_state(vm.port_state());
    updated.set_interface(vm.interface());
    return updated.SerializeAsString() != vm.SerializeAsString() ? write_vm(std::move(updated))
                                                                 : std::nullopt;
  }

  /// The cloud waits for no absent host, so the move is forced.
  schema::InventoryChange move_vm(const schema::Vm& vm, uint32_t address, bool is_cold) const {
    schema::InventoryEdit edit;
    edit.set_forces_moves(true);
    edit.mutable_move_vm()->set_name(vm.name());
    edit.mutable_move_vm()->set_host(inventory_.find_host(address)->host.name());
    edit.mutable_move_vm()->set_is_cold(is_cold);
    if (address == inventory::get_initial_location(vm) && !is_cold) {
      edit.mutable_move_vm()->set_interface(inventory::get_interface(vm, address));
    } else {
      edit.mutable_move_vm()->set_interface(port_.interface());
    }
    schema::InventoryChange change = inventory::plan_change(inventory_, edit, revision_);
    for (schema::Vm& moved : *change.mutable_vms()) {
      moved.clear_port_state();
    }
    for (schema::Move& move : *change.mutable_moves()) {
      move.set_is_reported(true);
    }
    return change;
  }

  /// An operator may arm a move long before the hypervisors act. The old port outlasts a domain
  /// that has left, because overlayd keeps its TAP device open for the unread frames.
  bool has_migration_failed(const schema::Vm& vm) const {
    return inventory_.get_moves().at(vm.name()).is_reported() &&
           (vm.host_address() == address_
                ? port_.state() == schema::PORT_STATE_RUNNING && port_.has_domain()
                : port_.state() == schema::PORT_STATE_ABSENT);
  }

  Step cancel_move(const schema::Vm& vm) const {
    return move_vm(vm, vm.host_address(), /*is_cold=*/false);
  }

  /// Only the word of the VM's present host, or its loss, lets another host have the VM.
  Step claim_vm(const schema::Vm& vm) const {
    const inventory::HostEntry& owner = *inventory_.find_host(inventory::get_final_location(vm));
    if (!owner.host.reports_ports()) {
      refuse_port(
          fmt::format("vm '{}' is on host '{}', which reports no ports; use 'overlayctl vm move'",
                      vm.name(), owner.host.name()));
    }
    if (vm.next_host_address() != 0) {
      if (is_host_lost_(owner)) {
        return cancel_move(vm);
      }
      refuse_port(fmt::format("vm '{}' is moving to host '{}'", vm.name(), owner.host.name()));
    }
    const bool is_cold = vm.port_state() == schema::PORT_STATE_ABSENT || is_host_lost_(owner);
    if (!is_cold && vm.port_state() != schema::PORT_STATE_LEAVING) {
      refuse_port(fmt::format("vm '{}' still runs on host '{}'", vm.name(), owner.host.name()));
    }
    if (Step step = free_interface(&vm)) {
      return step;
    }
    check_port_count();
    return move_vm(vm, address_, is_cold);
  }

  const inventory::Inventory& inventory_;
  const inventory::HostEntry& host_;
  const uint32_t address_;
  const schema::ReportedPort& port_;
  const uint64_t revision_;
  const IsHostLost& is_host_lost_;
};

}  // namespace

Step plan_port_step(const inventory::Inventory& inventory, const inventory::HostEntry& host,
                    const schema::ReportedPort& port, uint64_t revision,
                    const IsHostLost& is_host_lost) {
  return PortPlanner(inventory, host, port, revision, is_host_lost).plan_step();
}

}  // namespace overlay::controller
