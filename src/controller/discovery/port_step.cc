#include "controller/discovery/port_step.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/migration/move_step.h"
#include "inventory/edit.h"
#include "inventory/reported_port.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;

/// Keeps one host's credential from filling the inventory.
constexpr size_t kMaxHostPortCount = 4096;

PortStep make_step(schema::InventoryChange change) {
  return {PortStep::kChanged, std::move(change)};
}

class PortPlanner {
 public:
  PortPlanner(const inventory::Inventory& inventory, const inventory::HostEntry& host,
              const schema::ReportedPort& port, uint64_t revision, const IsHostLost& is_host_lost)
      : inventory_(inventory),
        host_(host),
        address_(host.host.address()),
        vm_(inventory.find_vm(port.vm().vni(), port.vm().mac())),
        port_(port),
        revision_(revision),
        is_host_lost_(is_host_lost) {
    // A stopped VM needs the interface that an operator has given it. The agent marks this port.
    if (const schema::Vm* holder = find_interface_holder();
        holder != nullptr && !holder->is_reported() &&
        (vm_ == nullptr || port.is_assigned() || inventory::has_shared_address(*vm_))) {
      port_.clear_interface();
    }
  }

  PortStep plan_step() const {
    if (!schema::PortState_IsValid(port_.state())) {
      refuse_port(fmt::format("port state {} is unknown", static_cast<int>(port_.state())));
    }
    const bool is_listed_here =
        vm_ != nullptr && (vm_->host_address() == address_ || vm_->next_host_address() == address_);
    if (!is_listed_here && is_absent()) {
      return {};
    }
    if (!is_listed_here) {
      check_port_address();
    }
    if (vm_ == nullptr) {
      return awaits_guest() ? PortStep{PortStep::kAwaitingGuest} : add_vm();
    }
    if (!is_listed_here && is_left_behind() && !has_owner_gone()) {
      return {PortStep::kPending};
    }
    check_identity(is_listed_here ? address_ : vm_->host_address());
    if (!is_listed_here) {
      return claim_vm();
    }
    if (vm_->next_host_address() == 0) {
      return update_vm();
    }
    return vm_->host_address() == address_ ? follow_old_port() : follow_new_port();
  }

 private:
  [[noreturn]] static void refuse_port(const std::string& cause) {
    throw RequestError(RequestError::kRetryLater, cause);
  }

  bool is_absent() const { return port_.state() == schema::PORT_STATE_ABSENT; }
  bool awaits_guest() const { return port_.guest_location() == schema::GUEST_LOCATION_ELSEWHERE; }
  /// True if the port looks like the one that every migration leaves on its old host for a while.
  bool is_left_behind() const {
    return port_.state() == schema::PORT_STATE_LEAVING || vm_->previous_host_address() == address_;
  }
  /// True if the guest does not run on the VM's host_address.
  bool has_owner_gone() const {
    const inventory::HostEntry& owner = *inventory_.find_host(vm_->host_address());
    return vm_->port_state() == schema::PORT_STATE_ABSENT ||
           (owner.host.reports_ports() && is_host_lost_(owner));
  }
  /// An operator may arm a move long before the hypervisors act, so no report cancels that one.
  bool is_move_reported() const { return inventory_.get_moves().at(vm_->name()).is_reported(); }

  const schema::Network& get_network() const {
    return inventory_.find_network(port_.vm().vni())->network;
  }

  /// A guest must not escape its entry by sending from another address first.
  void check_port_address() const {
    constexpr uint64_t kFirstByteUnit = uint64_t{1} << 40;
    for (uint64_t first_byte = 0; port_.port_mac() != 0 && first_byte < 256; first_byte += 2) {
      const schema::Vm* vm = inventory_.find_vm(
          port_.vm().vni(), first_byte * kFirstByteUnit + port_.port_mac() % kFirstByteUnit);
      if (vm != nullptr && vm != vm_) {
        refuse_port(fmt::format("the port's own address is that of vm '{}'", vm->name()));
      }
    }
  }

  void check_identity(uint32_t listed_address) const {
    if (inventory::get_port_type(*vm_, listed_address) != schema::PORT_TYPE_ADOPTED) {
      refuse_port(fmt::format("vm '{}' has its address, but no adopted port", vm_->name()));
    }
    if (const std::string problem = inventory::find_identity_problem(*vm_, address_, port_);
        !is_absent() && !problem.empty()) {
      refuse_port(problem);
    }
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

  PortStep write_vm(schema::Vm vm) const {
    if (vm.SerializeAsString() == inventory_.find_vm(vm.name())->SerializeAsString()) {
      return {};
    }
    schema::InventoryChange change;
    change.set_revision(revision_);
    *change.add_vms() = std::move(vm);
    inventory::validate_change(inventory_, change);
    return make_step(std::move(change));
  }

  PortStep remove_vm() const {
    schema::InventoryEdit edit;
    edit.set_remove_vm(vm_->name());
    return make_step(inventory::plan_change(inventory_, edit, revision_));
  }

  /// Hosts reuse interface names, and the entry of another VM may still have the port's.
  const schema::Vm* find_interface_holder() const {
    const auto holder = host_.interfaces.find(port_.interface());
    return holder == host_.interfaces.end() || holder->second == vm_ ||
                   holder->second->port_type() != schema::PORT_TYPE_ADOPTED ||
                   inventory::get_locations(*holder->second).size() > 1
               ? nullptr
               : holder->second;
  }

  PortStep free_interface(schema::Vm holder) const {
    holder.clear_interface();
    return write_vm(std::move(holder));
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

  PortStep add_vm() const {
    if (const schema::Vm* holder = find_interface_holder()) {
      return free_interface(*holder);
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
    return make_step(inventory::plan_change(inventory_, edit, revision_));
  }

  PortStep update_vm() const {
    // A guest can replace another between two reports, and must not get its connections.
    const bool has_other_guest = get_network().stateful() && vm_->guest_id() != 0 &&
                                 port_.guest_id() != 0 && vm_->guest_id() != port_.guest_id();
    if (vm_->is_reported() && (is_absent() || has_other_guest)) {
      return remove_vm();
    }
    if (const schema::Vm* holder = find_interface_holder()) {
      return free_interface(*holder);
    }
    return write_vm(apply_port(*vm_, get_network()));
  }

  /// For the old host of an armed move. Its port outlasts a domain that has left, because overlayd
  /// keeps the TAP device open for the unread frames.
  PortStep follow_old_port() const {
    const bool has_migration_ended =
        is_move_reported() && port_.state() == schema::PORT_STATE_RUNNING;
    if (has_migration_ended && port_.has_domain()) {
      return cancel_move();
    }
    schema::Vm updated = *vm_;
    updated.set_port_state(is_absent() || has_migration_ended ? schema::PORT_STATE_ABSENT
                                                              : schema::PORT_STATE_RUNNING);
    return write_vm(std::move(updated));
  }

  /// For the new host of an armed move.
  PortStep follow_new_port() const {
    if (is_absent()) {
      return is_move_reported() ? cancel_move() : PortStep();
    }
    if (port_.has_domain()) {
      // The new host blocks a port whose domain has other tags than the entry.
      schema::Vm updated = apply_port(*vm_, get_network());
      updated.set_port_state(vm_->port_state());
      updated.set_interface(vm_->interface());
      updated.set_guest_mtu(vm_->guest_mtu());
      if (PortStep step = write_vm(std::move(updated)); step.outcome == PortStep::kChanged) {
        return step;
      }
    }
    // A paused or idle guest sends no frame that would show its arrival. A host that is only cut
    // off from the controllers may still run it, and so may one whose move an operator has armed.
    if (port_.guest_location() == schema::GUEST_LOCATION_HERE
            ? has_owner_gone()
            : is_move_reported() && !awaits_guest() &&
                  vm_->port_state() == schema::PORT_STATE_ABSENT) {
      schema::InventoryChange change;
      add_move_step(inventory_, *vm_, {schema::MOVE_PROGRESS_ARRIVED}, revision_, change);
      return make_step(std::move(change));
    }
    return {PortStep::kPending};
  }

  /// The cloud waits for no absent host, so the move is forced.
  PortStep move_vm(uint32_t address, bool is_cold) const {
    schema::InventoryEdit edit;
    edit.set_forces_moves(true);
    edit.mutable_move_vm()->set_name(vm_->name());
    edit.mutable_move_vm()->set_host(inventory_.find_host(address)->host.name());
    edit.mutable_move_vm()->set_is_cold(is_cold);
    if (address == inventory::get_initial_location(*vm_) && !is_cold) {
      edit.mutable_move_vm()->set_interface(inventory::get_interface(*vm_, address));
    } else {
      edit.mutable_move_vm()->set_interface(port_.interface());
    }
    schema::InventoryChange change = inventory::plan_change(inventory_, edit, revision_);
    for (schema::Vm& moved : *change.mutable_vms()) {
      moved.clear_port_state();
      // Another guest with the same address gets none of the VM's connections.
      if (inventory::has_shared_address(moved)) {
        moved.clear_origin_host_address();
        moved.set_is_contested(moved.is_contested() || (is_cold && !has_owner_gone()));
      }
    }
    for (schema::Move& move : *change.mutable_moves()) {
      move.set_is_reported(true);
    }
    return make_step(std::move(change));
  }

  PortStep cancel_move() const { return move_vm(vm_->host_address(), /*is_cold=*/false); }

  PortStep take_vm(bool is_cold) const {
    if (const schema::Vm* holder = find_interface_holder()) {
      return free_interface(*holder);
    }
    check_port_count();
    return move_vm(address_, is_cold);
  }

  /// Only the word of the VM's present host, or its loss, lets another host have an address that a
  /// hypervisor or an operator has assigned. Any other goes to its last sender, as on a bridge.
  PortStep claim_vm() const {
    const inventory::HostEntry& owner = *inventory_.find_host(inventory::get_final_location(*vm_));
    if (!owner.host.reports_ports()) {
      refuse_port(
          fmt::format("vm '{}' is on host '{}', which reports no ports; use 'overlayctl vm move'",
                      vm_->name(), owner.host.name()));
    }
    const bool is_armed = vm_->next_host_address() != 0;
    if (is_armed && is_host_lost_(owner)) {
      return cancel_move();
    }
    if (!awaits_guest() && has_owner_gone()) {
      return take_vm(/*is_cold=*/true);
    }
    if (is_armed) {
      refuse_port(fmt::format("vm '{}' is moving to host '{}'", vm_->name(), owner.host.name()));
    }
    if (vm_->port_state() == schema::PORT_STATE_ABSENT) {
      return {PortStep::kAwaitingGuest};
    }
    if (vm_->port_state() == schema::PORT_STATE_LEAVING &&
        port_.guest_location() != schema::GUEST_LOCATION_HERE) {
      return take_vm(/*is_cold=*/false);
    }
    // The destination of a migration under Incus can be reported before its source.
    const bool may_await_guest =
        port_.has_domain() && port_.guest_location() != schema::GUEST_LOCATION_HERE;
    if (!inventory::has_shared_address(*vm_) || awaits_guest() || may_await_guest) {
      refuse_port(fmt::format("vm '{}' still runs on host '{}'", vm_->name(), owner.host.name()));
    }
    if (port_.is_assigned()) {
      return remove_vm();
    }
    return port_.is_sending() ? take_vm(/*is_cold=*/true) : PortStep{PortStep::kStandby};
  }

  const inventory::Inventory& inventory_;
  const inventory::HostEntry& host_;
  const uint32_t address_;
  /// The entry with the port's address, or null.
  const schema::Vm* const vm_;
  schema::ReportedPort port_;
  const uint64_t revision_;
  const IsHostLost& is_host_lost_;
};

}  // namespace

PortStep plan_port_step(const inventory::Inventory& inventory, const inventory::HostEntry& host,
                        const schema::ReportedPort& port, uint64_t revision,
                        const IsHostLost& is_host_lost) {
  return PortPlanner(inventory, host, port, revision, is_host_lost).plan_step();
}

}  // namespace overlay::controller
