#include "inventory/edit.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "inventory/reported_entries.h"
#include "inventory/rules.h"
#include "inventory/validation.h"
#include "inventory/vxlan_port.h"
#include "protocol/membership/vm_identity.h"
#include "protocol/migration/move_steps.h"

namespace overlay::inventory {
namespace {

using schema::InventoryEdit;

/// The inventory's messages have no map fields, so their encoding is deterministic.
template <typename Message>
bool is_equal(const Message& left, const Message& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

template <typename Entry>
const Entry& require_entry(const Entry* entry, std::string_view entry_type,
                           const std::string& name) {
  if (entry == nullptr) {
    reject_entry(entry_type, name, "not in the inventory");
  }
  return *entry;
}

/// Copies the fields that say where the VM is and has been.
void copy_placement(const schema::Vm& source, schema::Vm& vm) {
  vm.set_host_address(source.host_address());
  vm.set_next_host_address(source.next_host_address());
  vm.set_previous_host_address(source.previous_host_address());
  vm.set_version(source.version());
  vm.set_next_version(source.next_version());
  vm.set_run_version(source.run_version());
  *vm.mutable_former_host_addresses() = source.former_host_addresses();
  vm.set_awaited_revision(source.awaited_revision());
  vm.set_pulls_unmanaged_frames(source.pulls_unmanaged_frames());
  *vm.mutable_relay_host_addresses() = source.relay_host_addresses();
  vm.set_port_state(source.port_state());
  vm.set_origin_host_address(source.origin_host_address());
  vm.clear_old_interface();
  vm.clear_old_port_type();
}

/// True if `added` has the settings and the final host of `current`.
bool has_same_settings(const schema::Vm& current, schema::Vm added) {
  const bool has_same_host = get_final_location(current) == added.host_address();
  schema::Vm settings = current;
  copy_placement({}, settings);
  copy_placement({}, added);
  added.set_id(current.id());
  added.set_guest_id(current.guest_id());
  return has_same_host && is_equal(settings, added);
}

/// True if `vm` lists another device than `current` has on the host at `address`.
bool is_device_replaced(const schema::Vm& current, const schema::Vm& vm, uint32_t address) {
  return get_interface(current, address) != vm.interface() ||
         get_port_type(current, address) != vm.port_type();
}

/// Makes the moving `vm` keep the device that `current` has on its old host.
void keep_old_device(const schema::Vm& current, schema::Vm& vm) {
  const uint32_t address = get_initial_location(vm);
  vm.clear_old_interface();
  vm.clear_old_port_type();
  if (is_device_replaced(current, vm, address)) {
    vm.set_old_interface(get_interface(current, address));
    vm.set_old_port_type(get_port_type(current, address));
  }
}

/// Rejects `vm` if it replaces the device of `current` on `host`, where its guest may run.
void check_device_kept(const schema::Vm& current, const schema::Vm& vm, const schema::Host& host) {
  if (is_device_replaced(current, vm, host.address())) {
    reject_entry("vm", vm.name(),
                 fmt::format("its guest may be running on host '{}', and would lose its device "
                             "'{}'; keep that interface and port type, or stop the VM and pass "
                             "--cold to 'vm move'",
                             host.name(), get_interface(current, host.address())),
                 RequestError::kRefused);
  }
}

void erase_former_hosts(schema::Vm& vm, const auto& is_erased) {
  auto& addresses = *vm.mutable_former_host_addresses();
  addresses.erase(std::remove_if(addresses.begin(), addresses.end(), is_erased), addresses.end());
}

/// The name of the device of `vm` on `host`: its present one, or else one that is free there.
std::string select_interface(const schema::Vm& vm, const HostEntry& host) {
  std::string name = get_interface(vm, host.host.address());
  for (uint64_t suffix = vm.mac();
       host.interfaces.contains(name) && host.interfaces.at(name) != &vm; ++suffix) {
    name = fmt::format("vm{:012x}", suffix);
  }
  return name;
}

enum class MoveKind : uint8_t {
  kLive,
  kCold,
  /// An inventory file lists another host. That is a live move, unless the host is unmanaged: the
  /// file then follows a migration that is over.
  kListed,
};

class ChangePlanner {
 public:
  ChangePlanner(const Inventory& inventory, uint64_t revision, ReplaceMode mode,
                std::span<const schema::Vm> armed_vms)
      : inventory_(inventory), revision_(revision), is_recovery_(mode == ReplaceMode::kRecovery) {
    for (const schema::Vm& vm : armed_vms) {
      armed_vms_[{vm.vni(), vm.mac()}] = &vm;
    }
  }

  schema::InventoryChange plan(const InventoryEdit& edit) && {
    forces_moves_ = edit.forces_moves();
    plan_edit(edit);
    update_reported_tags();
    follow_network_tags();
    const Inventory empty_inventory;
    spread_vxlan_port(is_recovery_ ? empty_inventory : inventory_, change_);
    if (is_recovery_) {
      // The change lists every entry, and nothing of the backup may stand in its way.
      validate_change(empty_inventory, get_written_entries());
      supersede_lost_tables();
    } else {
      validate_change(inventory_, change_);
    }
    if (change_.ByteSizeLong() != 0 || is_recovery_) {
      change_.set_revision(revision_);
    }
    return std::move(change_);
  }

  schema::InventoryChange plan_armed_moves() && {
    for (const auto& [name, entry] : inventory_.get_hosts()) {
      listed_addresses_.insert(entry.host.address());
    }
    for (const auto& [key, armed] : armed_vms_) {
      if (const schema::Vm* current = inventory_.find_vm(key.first, key.second)) {
        schema::Vm vm = *current;
        if (recover_move(vm, inventory_.find_host(get_final_location(vm))->host)) {
          *change_.add_vms() = std::move(vm);
          change_.set_revision(revision_);
        }
      }
    }
    validate_change(inventory_, change_);
    return std::move(change_);
  }

 private:
  schema::InventoryChange get_written_entries() const {
    schema::InventoryChange written = change_;
    written.clear_removed_hosts();
    written.clear_removed_networks();
    written.clear_removed_vms();
    return written;
  }

  /// Any host may hold tables of the lost history, with any VNI.
  void supersede_lost_tables() {
    schema::VniHistory& history = *change_.add_histories();
    history.set_vni(kEveryUnusedVni);
    history.set_removal_revision(revision_);
    for (const schema::Host& host : change_.hosts()) {
      history.add_host_addresses(host.address());
      schema::Witness& witness = *change_.add_required_revisions();
      witness.set_address(host.address());
      witness.set_required_revision(revision_);
    }
  }

  void plan_edit(const InventoryEdit& edit) {
    switch (edit.kind_case()) {
      case InventoryEdit::kReplace:
        is_replacement_ = true;
        write_spec(edit.replace());
        return remove_unlisted_entries();
      case InventoryEdit::kAdd:
        return write_spec(edit.add());
      case InventoryEdit::kRemoveHosts:
        return remove_hosts(edit.remove_hosts());
      case InventoryEdit::kSetManaged: {
        schema::Host host = get_host(inventory_, edit.set_managed().name()).host;
        host.set_unmanaged(!edit.set_managed().value());
        if (edit.has_adoption()) {
          *host.mutable_adoption() = edit.adoption();
        }
        return write_host(host);
      }
      case InventoryEdit::kSetExempt: {
        schema::Host host = get_host(inventory_, edit.set_exempt().name()).host;
        host.set_exempt(edit.set_exempt().value());
        return write_host(host);
      }
      case InventoryEdit::kSetReportsPorts: {
        schema::Host host = get_host(inventory_, edit.set_reports_ports().name()).host;
        host.set_reports_ports(edit.set_reports_ports().value());
        return write_host(host);
      }
      case InventoryEdit::kSetVxlanPort: {
        schema::Host host = get_host(inventory_, edit.set_vxlan_port().name()).host;
        host.set_vxlan_port(edit.set_vxlan_port().port());
        return write_host(host);
      }
      case InventoryEdit::kRemoveNetwork:
        return remove_network(edit.remove_network());
      case InventoryEdit::kSetOmitTagsToFit: {
        schema::Network network = get_network(edit.set_omit_tags_to_fit().name()).network;
        network.set_omit_tags_to_fit(edit.set_omit_tags_to_fit().value());
        return write_network(network);
      }
      case InventoryEdit::kSetLossRepair: {
        schema::Network network = get_network(edit.set_loss_repair().name()).network;
        network.set_loss_repair(edit.set_loss_repair().value());
        return write_network(network);
      }
      case InventoryEdit::kRemoveVm:
        if (inventory_.find_vm(edit.remove_vm()) != nullptr) {
          change_.add_removed_vms(edit.remove_vm());
        }
        return;
      case InventoryEdit::kSetPolicy:
        return set_policy(edit.set_policy());
      case InventoryEdit::kAddRule:
        return edit_rules(edit.add_rule(), add_rule);
      case InventoryEdit::kRemoveRule:
        return edit_rules(edit.remove_rule(), remove_rule);
      case InventoryEdit::kRemoveTagName:
        if (inventory_.get_tag_names().find_value(edit.remove_tag_name())) {
          change_.add_removed_tag_names(edit.remove_tag_name());
        }
        return;
      case InventoryEdit::kSetTags: {
        schema::Vm vm = get_vm(inventory_, edit.set_tags().name());
        *vm.mutable_tags() = edit.set_tags().tags();
        return declare_vm(std::move(vm));
      }
      case InventoryEdit::kSetVmOptions:
        return set_vm_options(edit.set_vm_options());
      case InventoryEdit::kMoveVm:
        return move_vm(edit.move_vm());
      case InventoryEdit::KIND_NOT_SET:
        break;
    }
    throw RequestError(RequestError::kInvalid, "this controller does not support the edit");
  }

  const NetworkEntry& get_network(const std::string& name) const {
    return inventory::get_network(inventory_, name);
  }

  void edit_rules(const auto& edit, const auto& apply_edit) {
    schema::Network network = get_network(edit.network()).network;
    apply_edit(edit, network);
    normalize_rules(network);
    write_network(std::move(network));
  }

  /// The VMs whose libvirt metadata names a tag follow that name in the same change.
  void update_reported_tags() {
    const auto is_renumbered = [&](const schema::TagName& tag) {
      return inventory_.get_tag_names().find_value(tag.name()).has_value();
    };
    if (is_recovery_ || (change_.removed_tag_names().empty() &&
                         std::ranges::none_of(change_.tag_names(), is_renumbered))) {
      return;
    }
    TagNames names = inventory_.get_tag_names();
    names.apply_change(change_);
    const auto resolve_tags = [&](schema::Vm& vm) {
      if (const std::optional<std::string> name = resolve_reported_tags(names, vm)) {
        reject_entry(
            "vm", vm.name(),
            fmt::format("the metadata of its libvirt domain needs the tag name '{}'", *name),
            RequestError::kRefused);
      }
    };
    absl::flat_hash_set<std::string> planned_names(change_.removed_vms().begin(),
                                                   change_.removed_vms().end());
    for (schema::Vm& vm : *change_.mutable_vms()) {
      planned_names.insert(vm.name());
      resolve_tags(vm);
    }
    for (const auto& [name, current] : inventory_.get_vms()) {
      if (!current.reported_tag_names().empty() && !planned_names.contains(name)) {
        schema::Vm vm = current;
        resolve_tags(vm);
        write_vm(std::move(vm));
      }
    }
  }

  /// The reported VMs follow the tag settings of their network in the same change.
  void follow_network_tags() {
    if (is_recovery_) {
      return;
    }
    absl::flat_hash_map<std::string, schema::Vm*> planned_vms;
    std::optional<TagNames> names;
    for (const schema::Network& network : change_.networks()) {
      const NetworkEntry* current = inventory_.find_network(network.vni());
      if (current == nullptr ||
          (current->network.accepts_libvirt_tags() == network.accepts_libvirt_tags() &&
           std::ranges::equal(current->network.default_tags(), network.default_tags()))) {
        continue;
      }
      if (!names) {
        names.emplace(inventory_.get_tag_names()).apply_change(change_);
        for (const std::string& name : change_.removed_vms()) {
          planned_vms[name] = nullptr;
        }
        for (schema::Vm& vm : *change_.mutable_vms()) {
          planned_vms[vm.name()] = &vm;
        }
      }
      for (const auto& [mac, vm] : current->vms_by_mac) {
        if (const auto planned = planned_vms.find(vm->name()); planned == planned_vms.end()) {
          if (vm->is_reported()) {
            write_vm(apply_network_tags(*vm, current->network, network, *names));
          }
        } else if (schema::Vm* written = planned->second;
                   written != nullptr && written->is_reported()) {
          *written = apply_network_tags(*written, current->network, network, *names);
        }
      }
    }
  }

  schema::Host fill_vxlan_port(schema::Host host) const {
    if (host.vxlan_port() == 0) {
      host.set_vxlan_port(get_vxlan_port(inventory_));
    }
    return host;
  }

  void write_host(const schema::Host& listed_host) {
    schema::Host host = fill_vxlan_port(listed_host);
    const HostEntry* current = inventory_.find_host(host.name());
    if (host.unmanaged()) {
      host.clear_adoption();
    } else if (!host.has_adoption() && current != nullptr && current->host.has_adoption() &&
               current->host.address() == host.address()) {
      *host.mutable_adoption() = current->host.adoption();
    }
    if (is_recovery_ && current != nullptr && current->host.address() != host.address()) {
      change_.add_removed_hosts(host.name());
    }
    if (is_recovery_ || current == nullptr || !is_equal(current->host, host)) {
      *change_.add_hosts() = std::move(host);
    }
  }

  void write_network(schema::Network network) {
    network.set_is_reported(network.is_reported() && !has_operator_settings(network));
    const NetworkEntry* current = inventory_.find_network(network.vni());
    if (current != nullptr && current->network.name() != network.name() && !is_recovery_) {
      reject_entry(
          "network", network.name(),
          fmt::format("VNI {} belongs to network '{}'; {}", network.vni(), current->network.name(),
                      current->network.is_reported() ? "a host has reported it, so use that name"
                                                     : "remove that network first"),
          RequestError::kRefused);
    }
    if (is_recovery_ && inventory_.get_quarantines().contains(network.vni())) {
      change_.add_released_vnis(network.vni());
    }
    if (is_recovery_ || current == nullptr || !is_equal(current->network, network)) {
      *change_.add_networks() = std::move(network);
    }
  }

  void write_vm(schema::Vm vm) {
    if (!vm.is_reported() || vm.reported_tag_names_size() > vm.tags_size()) {
      vm.clear_reported_tag_names();
    }
    if (!vm.is_reported()) {
      vm.clear_domain_tags();
      vm.clear_has_chosen_address();
      vm.clear_is_contested();
    }
    const schema::Vm* current = inventory_.find_vm(vm.name());
    if (is_recovery_ || current == nullptr || !is_equal(*current, vm)) {
      *change_.add_vms() = std::move(vm);
    }
  }

  /// Rejects a duplicate, and an entry that an addition would change. One that it repeats passes.
  void check_is_new(std::string_view entry_type, const std::string& name, bool is_first,
                    bool differs_from_inventory) const {
    if (!is_first) {
      reject_entry(entry_type, name, "the name is used twice");
    }
    if (differs_from_inventory && !is_replacement_) {
      reject_entry(entry_type, name, "already in the inventory, with other settings",
                   RequestError::kRefused);
    }
  }

  void write_spec(const schema::InventorySpec& spec) {
    plan_tag_names(inventory_.get_tag_names(), spec.tag_names(), is_replacement_, change_);
    for (const schema::Host& host : spec.hosts()) {
      validate_host(host);
      const HostEntry* current = inventory_.find_host(host.name());
      check_is_new("host", host.name(), listed_hosts_.emplace(host.name(), &host).second,
                   current != nullptr && !is_equal(current->host, fill_vxlan_port(host)));
      listed_addresses_.insert(host.address());
      write_host(host);
    }
    for (const schema::Network& listed : spec.networks()) {
      validate_network(listed);
      schema::Network network = listed;
      normalize_rules(network);
      const NetworkEntry* current = inventory_.find_network(network.name());
      check_is_new(
          "network", network.name(), listed_networks_.emplace(network.name(), &listed).second,
          current != nullptr && !is_equal(current->network, network) &&
              !(current->network.is_reported() && current->network.vni() == network.vni()));
      if (const auto [owner, is_first] = listed_vnis_.emplace(network.vni(), &listed); !is_first) {
        reject_entry(
            "network", network.name(),
            fmt::format("VNI {} belongs to network '{}'", network.vni(), owner->second->name()));
      }
      write_network(std::move(network));
    }
    for (const schema::VmSpec& vm_spec : spec.vms()) {
      if (const auto network = listed_networks_.find(vm_spec.network());
          network != listed_networks_.end()) {
        listed_vm_keys_.emplace(network->second->vni(), vm_spec.vm().mac());
      }
    }
    for (const schema::VmSpec& vm_spec : spec.vms()) {
      write_vm_spec(vm_spec);
    }
    if (is_replacement_ && !is_recovery_) {
      discard_empty_reported_networks();
    }
  }

  /// An export can list a reported network that has since been removed with its last VM.
  void discard_empty_reported_networks() {
    absl::flat_hash_set<uint32_t> used_vnis;
    for (const schema::Vm& vm : change_.vms()) {
      used_vnis.insert(vm.vni());
    }
    auto& networks = *change_.mutable_networks();
    networks.erase(std::remove_if(networks.begin(), networks.end(),
                                  [&](const schema::Network& network) {
                                    return network.is_reported() &&
                                           inventory_.find_network(network.vni()) == nullptr &&
                                           !used_vnis.contains(network.vni());
                                  }),
                   networks.end());
  }

  /// True if this replacement leaves the reported VMs of the host `name` to its reports.
  bool keeps_reported_vms(const std::string& name) const {
    const auto listed = listed_hosts_.find(name);
    return is_replacement_ && !is_recovery_ && listed != listed_hosts_.end() &&
           listed->second->reports_ports() && inventory_.find_host(name) != nullptr;
  }

  void write_vm_spec(const schema::VmSpec& spec) {
    if (spec.vm().is_reported() && keeps_reported_vms(spec.host())) {
      return check_reported_vm_unedited(inventory_, spec.vm());
    }
    const std::string& name = spec.vm().name();
    schema::Vm vm = resolve_vm(spec);
    const schema::Vm* current = is_replacement_ ? nullptr : inventory_.find_vm(name);
    if (const schema::Vm* reported = find_replaced_report(vm)) {
      replaced_reports_.insert(reported->name());
      if (reported == current) {
        current = nullptr;
      } else if (!is_replacement_) {
        change_.add_removed_vms(reported->name());
      }
    }
    check_is_new("vm", name, listed_vms_.insert(name).second,
                 current != nullptr && !has_same_settings(*current, vm));
    if (current == nullptr) {
      write_vm(std::move(vm));
    }
  }

  /// The reported VM that has the address of the declared `vm`, or null.
  const schema::Vm* find_replaced_report(const schema::Vm& vm) const {
    const schema::Vm* owner = inventory_.find_vm(vm.vni(), vm.mac());
    return owner != nullptr && owner->is_reported() && !vm.is_reported() && !is_recovery_ &&
                   vm.port_type() == schema::PORT_TYPE_ADOPTED
               ? owner
               : nullptr;
  }

  bool is_host_kept(uint32_t address) const {
    return !is_replacement_ || listed_hosts_.contains(inventory_.find_host(address)->host.name());
  }

  /// Between hosts that report their ports, the listed host is only the first one.
  const schema::Host& select_host(const schema::Host& listed_host, schema::Vm& vm) const {
    const schema::Vm* current = inventory_.find_vm(vm.vni(), vm.mac());
    if (current == nullptr || is_recovery_ || !listed_host.reports_ports() ||
        vm.port_type() != schema::PORT_TYPE_ADOPTED || !follows_port(inventory_, *current) ||
        (current->name() != vm.name() && !current->is_reported()) ||
        !is_host_kept(get_final_location(*current))) {
      return listed_host;
    }
    const schema::Host& host = inventory_.find_host(get_final_location(*current))->host;
    if (!current->is_reported() &&
        (vm.interface().empty() || host.address() != listed_host.address())) {
      vm.set_interface(current->interface());
    }
    return host;
  }

  /// A VM keeps its ID under a new name or a new address. Hosts may hold IDs that a restored store
  /// lacks, so a recovery assigns none.
  uint64_t select_vm_id(const schema::Vm& vm) const {
    if (is_recovery_) {
      return 0;
    }
    if (is_replacement_ || find_replaced_report(vm) != nullptr) {
      const schema::Vm* owner = inventory_.find_vm(vm.vni(), vm.mac());
      if (owner != nullptr &&
          (owner->name() == vm.name() || get_final_location(*owner) == vm.host_address())) {
        return owner->id();
      }
      const schema::Vm* namesake = inventory_.find_vm(vm.name());
      if (namesake != nullptr && namesake->vni() == vm.vni() &&
          !listed_vm_keys_.contains(std::pair(namesake->vni(), namesake->mac()))) {
        return protocol::get_vm_id(*namesake);
      }
    }
    return protocol::make_vm_id(revision_, vm.mac());
  }

  /// Looks `name` up in the spec, and then in the inventory unless the spec replaces it.
  template <typename Message>
  const Message& resolve_name(const absl::flat_hash_map<std::string, const Message*>& listed,
                              const Message* current, std::string_view entry_type,
                              const std::string& name, const schema::Vm& vm) const {
    if (const auto entry = listed.find(name); entry != listed.end()) {
      return *entry->second;
    }
    if (current == nullptr || is_replacement_) {
      reject_entry("vm", vm.name(),
                   fmt::format("{} '{}' is not in the inventory", entry_type,
                               absl::CEscape(name.substr(0, 80))));
    }
    return *current;
  }

  schema::Vm resolve_vm(const schema::VmSpec& spec) {
    schema::Vm vm = spec.vm();
    const HostEntry* current_host = inventory_.find_host(spec.host());
    const NetworkEntry* current_network = inventory_.find_network(spec.network());
    const schema::Host& listed_host = resolve_name(
        listed_hosts_, current_host ? &current_host->host : nullptr, "host", spec.host(), vm);
    vm.set_vni(resolve_name(listed_networks_, current_network ? &current_network->network : nullptr,
                            "network", spec.network(), vm)
                   .vni());
    if (const schema::Vm* reported = find_replaced_report(vm)) {
      check_declared_port(*reported, vm, listed_host.address());
    }
    const schema::Host& host = select_host(listed_host, vm);
    copy_placement({}, vm);
    vm.set_host_address(host.address());
    vm.set_id(select_vm_id(vm));

    // The hosts know a VM by its VNI and MAC, so one that is only renamed keeps its placement.
    const schema::Vm* current = inventory_.find_vm(vm.vni(), vm.mac());
    const auto is_kept = std::bind_front(&ChangePlanner::is_host_kept, this);
    if (current != nullptr && (is_replacement_ || find_replaced_report(vm) != nullptr) &&
        !is_recovery_ &&
        (current->name() == vm.name() || get_final_location(*current) == host.address()) &&
        std::ranges::all_of(get_locations(*current), is_kept)) {
      copy_placement(*current, vm);
      vm.set_guest_id(current->guest_id());
      erase_former_hosts(vm, std::not_fn(is_kept));
      relocate_vm(*current, vm, host, MoveKind::kListed);
    } else if (!recover_move(vm, host)) {
      // A lagging host may have an earlier location of this VNI and MAC, which must be superseded.
      vm.set_version(revision_);
      vm.set_run_version(is_recovery_ ? 0 : revision_);
      set_origin(vm, inventory_.find_last_host(vm));
    }
    return vm;
  }

  /// Call when `vm` has got its host without a live move. Its guest has run on `origin`, or that is
  /// null.
  void set_origin(schema::Vm& vm, const HostEntry* origin) const {
    const NetworkEntry* network = inventory_.find_network(vm.vni());
    const bool has_connections = network != nullptr && network->network.stateful() &&
                                 !is_recovery_ && origin != nullptr && !origin->host.unmanaged() &&
                                 origin->host.address() != vm.host_address();
    vm.set_origin_host_address(has_connections ? origin->host.address() : 0);
  }

  /// Returns false unless the hosts still have a move of `vm` to `destination` armed.
  bool recover_move(schema::Vm& vm, const schema::Host& destination) {
    const auto entry = armed_vms_.find(std::pair(vm.vni(), vm.mac()));
    if (entry == armed_vms_.end()) {
      return false;
    }
    const schema::Vm& armed = *entry->second;
    if (armed.next_host_address() != destination.address() || destination.unmanaged() ||
        armed.host_address() == destination.address() || armed.previous_host_address() != 0 ||
        !listed_addresses_.contains(armed.host_address())) {
      return false;
    }
    copy_placement(armed, vm);
    erase_former_hosts(vm, [&](uint32_t address) { return !listed_addresses_.contains(address); });
    keep_old_device(armed, vm);
    add_move(vm);
    return true;
  }

  void add_move(const schema::Vm& vm) {
    schema::Move& move = *change_.add_moves();
    move.set_vm_name(vm.name());
    move.set_revision(revision_);
    move.set_is_forced(forces_moves_);
  }

  void set_policy(const InventoryEdit::SetPolicy& policy) {
    schema::Network network = get_network(policy.name()).network;
    if (policy.has_rules()) {
      *network.mutable_rules() = policy.rules().rules();
    }
    if (policy.has_default_deny()) {
      network.set_default_deny(policy.default_deny());
    }
    if (policy.has_default_tags()) {
      *network.mutable_default_tags() = policy.default_tags().tags();
    }
    if (policy.has_accepts_libvirt_tags()) {
      network.set_accepts_libvirt_tags(policy.accepts_libvirt_tags());
    }
    if (policy.has_stateful()) {
      network.set_stateful(policy.stateful());
    }
    if (policy.has_audit()) {
      network.set_audit(policy.audit());
    }
    validate_network(network);
    normalize_rules(network);
    write_network(network);
  }

  void set_vm_options(const InventoryEdit::SetVmOptions& options) {
    schema::Vm vm = get_vm(inventory_, options.name());
    if (options.has_rate_limit_mbit()) {
      vm.set_rate_limit_mbit(options.rate_limit_mbit());
    }
    if (options.has_broadcast_limit_fps()) {
      vm.set_broadcast_limit_fps(options.broadcast_limit_fps());
    }
    if (options.has_extra_macs()) {
      *vm.mutable_extra_macs() = options.extra_macs().macs();
    }
    if (options.has_is_gateway()) {
      vm.set_is_gateway(options.is_gateway());
    }
    declare_vm(std::move(vm));
  }

  void declare_vm(schema::Vm vm) {
    if (vm.has_chosen_address() && vm.is_contested()) {
      reject_entry("vm", vm.name(),
                   "guests of several hosts have chosen its address; declare one of them with "
                   "'overlayctl vm add --port adopted', its --host and its --interface",
                   RequestError::kRefused);
    }
    if (vm.has_chosen_address() && vm.interface().empty()) {
      reject_entry("vm", vm.name(),
                   "its guest has chosen its address, so a declared entry needs the name of its "
                   "port, and another VM of that host has that name as its interface",
                   RequestError::kRefused);
    }
    vm.clear_is_reported();
    write_vm(std::move(vm));
  }

  void move_vm(const InventoryEdit::MoveVm& move) {
    const schema::Vm& current = get_vm(inventory_, move.name());
    const HostEntry& destination = get_host(inventory_, move.host());
    schema::Vm vm = current;
    if (get_final_location(current) != destination.host.address()) {
      vm.clear_port_state();
    }
    vm.set_interface(move.interface().empty() ? select_interface(current, destination)
                                              : move.interface());
    if (const uint32_t address = destination.host.address();
        std::ranges::count(get_locations(current), address) != 0) {
      vm.set_port_type(get_port_type(current, address));
    }
    if (!move.is_cold() && current.host_address() == destination.host.address()) {
      check_device_kept(current, vm, destination.host);
    }
    relocate_vm(current, vm, destination.host, move.is_cold() ? MoveKind::kCold : MoveKind::kLive);
    write_vm(std::move(vm));
  }

  void set_single_location(schema::Vm& vm, uint32_t address) const {
    const schema::Vm* current = inventory_.find_vm(vm.vni(), vm.mac());
    const HostEntry* origin =
        current != nullptr ? inventory_.find_host(current->host_address()) : nullptr;
    protocol::relocate_vm(vm, address, revision_);
    set_origin(vm, origin);
    vm.clear_old_interface();
    vm.clear_old_port_type();
  }

  /// `vm` replaces `current`, and has its device on `destination`.
  void relocate_vm(const schema::Vm& current, schema::Vm& vm, const schema::Host& destination,
                   MoveKind kind) {
    const bool is_cold = kind == MoveKind::kCold;
    const bool is_moving = get_locations(vm).size() > 1;
    if (get_final_location(vm) == destination.address() && !(is_cold && is_moving)) {
      if (is_moving) {
        continue_move(current, vm);
      } else if (forces_moves_ && kind != MoveKind::kListed) {
        // The operator acknowledges for the hosts that cannot.
        protocol::advance_relay(vm, {.is_acknowledged = true});
      }
      return;
    }
    // The guest may already run on the new host, unreported, so only a forced move back cancels.
    const bool is_cancellation = forces_moves_ && get_initial_location(vm) == destination.address();
    if (is_cancellation && !is_cold) {
      check_device_kept(current, vm, destination);
    }
    if (is_cold) {
      vm.set_run_version(revision_);
    }
    const schema::Host& listed_source = inventory_.find_host(vm.host_address())->host;
    const schema::Host& source =
        resolve_name(listed_hosts_, &listed_source, "host", listed_source.name(), vm);
    const bool is_ordered = !source.unmanaged() && !destination.unmanaged();
    if (is_cold || is_cancellation || (kind == MoveKind::kListed && destination.unmanaged())) {
      set_single_location(vm, destination.address());
      if (is_ordered && source.address() != destination.address() &&
          !inventory_.list_unmanaged_members(vm.vni()).empty()) {
        protocol::await_acknowledgements(vm, source.address(), revision_);
      }
      return;
    }
    if (is_moving) {
      reject_entry("vm", vm.name(),
                   "its previous move has not finished; if that migration failed, cancel it by "
                   "moving the VM to its old host with --force",
                   RequestError::kRetryLater);
    }
    vm.clear_origin_host_address();
    protocol::arm_move(vm, destination.address(), is_ordered, revision_);
    keep_old_device(current, vm);
    add_move(vm);
  }

  void continue_move(const schema::Vm& current, schema::Vm& vm) {
    keep_old_device(current, vm);
    const auto move = inventory_.get_moves().find(current.name());
    if (move != inventory_.get_moves().end() &&
        (current.name() != vm.name() || (forces_moves_ && !move->second.is_forced()))) {
      schema::Move& kept = *change_.add_moves() = move->second;
      kept.set_vm_name(vm.name());
      kept.set_is_forced(kept.is_forced() || forces_moves_);
    }
  }

  void remove_unlisted_entries() {
    for (const auto& [name, entry] : inventory_.get_hosts()) {
      if (!listed_hosts_.contains(name)) {
        change_.add_removed_hosts(name);
      }
    }
    absl::flat_hash_set<uint32_t> kept_vnis;
    for (const auto& [name, vm] : inventory_.get_vms()) {
      if (listed_vms_.contains(name)) {
        continue;
      }
      if (!is_report_kept(vm)) {
        change_.add_removed_vms(name);
        continue;
      }
      kept_vnis.insert(vm.vni());
      schema::Vm kept = vm;
      erase_former_hosts(kept, [&](uint32_t address) { return !is_host_kept(address); });
      write_vm(std::move(kept));
    }
    for (const auto& [vni, entry] : inventory_.get_networks()) {
      if (!listed_vnis_.contains(vni) && !kept_vnis.contains(vni)) {
        change_.add_removed_networks(vni);
      }
    }
  }

  /// A file need not list a reported VM, nor its network if that is reported too.
  bool is_report_kept(const schema::Vm& vm) const {
    if (!vm.is_reported() || replaced_reports_.contains(vm.name())) {
      return false;
    }
    const schema::Network& network = inventory_.find_network(vm.vni())->network;
    return keeps_reported_vms(inventory_.find_host(get_final_location(vm))->host.name()) &&
           std::ranges::all_of(get_locations(vm),
                               [&](uint32_t address) { return is_host_kept(address); }) &&
           (listed_vnis_.contains(vm.vni()) ||
            (network.is_reported() && !listed_networks_.contains(network.name())));
  }

  void remove_hosts(const InventoryEdit::RemoveHosts& removal) {
    AddressSet addresses;
    for (const std::string& name : removal.names()) {
      if (inventory_.is_former_host(name)) {
        continue;
      }
      const HostEntry& entry = get_host(inventory_, name);
      if (addresses.insert(entry.host.address()).second) {
        change_.add_removed_hosts(name);
      }
    }
    const auto is_removed = [&](uint32_t address) { return addresses.contains(address); };
    for (const auto& [name, vm] : inventory_.get_vms()) {
      auto remaining = get_locations(vm);
      const auto removed = std::ranges::find_if(remaining, is_removed);
      const bool loses_port = removed != remaining.end();
      if (loses_port && !removal.with_vms()) {
        reject_entry("host", inventory_.find_host(*removed)->host.name(),
                     "it has VMs; move or remove them, or evict the host", RequestError::kRefused);
      }
      remaining.erase(std::remove_if(remaining.begin(), remaining.end(), is_removed),
                      remaining.end());
      if (remaining.empty()) {
        evict_vm(vm, addresses);
      } else if (loses_port || std::ranges::any_of(vm.former_host_addresses(), is_removed)) {
        schema::Vm& kept = *change_.add_vms() = vm;
        erase_former_hosts(kept, is_removed);
        if (loses_port) {
          kept.set_interface(get_interface(vm, remaining.front()));
          kept.set_port_type(get_port_type(vm, remaining.front()));
          set_single_location(kept, remaining.front());
        }
      }
    }
  }

  /// The cloud may restart the guest of `vm` on any host, where it must get the operator's settings
  /// and not those of a reported VM. Such an entry therefore stays, as that of a stopped VM.
  void evict_vm(const schema::Vm& vm, const AddressSet& evicted_addresses) {
    const NetworkEntry& network = *inventory_.find_network(vm.vni());
    const HostEntry* host = nullptr;
    if (!vm.is_reported() && follows_port(inventory_, vm) &&
        has_operator_settings(vm, network.network)) {
      host = select_reporting_host(network, evicted_addresses);
    }
    if (host == nullptr) {
      return change_.add_removed_vms(vm.name());
    }
    schema::Vm& kept = *change_.add_vms() = vm;
    copy_placement({}, kept);
    kept.set_host_address(host->host.address());
    kept.set_version(revision_);
    kept.set_run_version(revision_);
    kept.set_port_state(schema::PORT_STATE_ABSENT);
    // On `host`, the name may be that of another guest's port.
    kept.clear_interface();
  }

  /// Prefers a member of `network`, and then a managed host. Returns null if no host reports.
  const HostEntry* select_reporting_host(const NetworkEntry& network,
                                         const AddressSet& excluded_addresses) const {
    const auto get_rank = [&](const HostEntry& entry) {
      return std::pair(network.port_counts.contains(entry.host.address()), !entry.host.unmanaged());
    };
    const HostEntry* selected = nullptr;
    for (const auto& [name, entry] : inventory_.get_hosts()) {
      if (entry.host.reports_ports() && !excluded_addresses.contains(entry.host.address()) &&
          (selected == nullptr || get_rank(entry) > get_rank(*selected))) {
        selected = &entry;
      }
    }
    return selected;
  }

  void remove_network(const InventoryEdit::RemoveNetwork& removal) {
    if (inventory_.find_network(removal.name()) == nullptr) {
      return;
    }
    const NetworkEntry& entry = get_network(removal.name());
    if (!removal.with_vms() && !entry.vms_by_mac.empty()) {
      reject_entry("network", removal.name(), "it has VMs; remove them, or pass --with-vms",
                   RequestError::kRefused);
    }
    change_.add_removed_networks(entry.network.vni());
    for (const auto& [mac, vm] : entry.vms_by_mac) {
      change_.add_removed_vms(vm->name());
    }
  }

  const Inventory& inventory_;
  const uint64_t revision_;
  const bool is_recovery_;
  bool is_replacement_ = false;
  bool forces_moves_ = false;
  absl::flat_hash_map<std::string, const schema::Host*> listed_hosts_;
  absl::flat_hash_map<std::string, const schema::Network*> listed_networks_;
  absl::flat_hash_map<uint32_t, const schema::Network*> listed_vnis_;
  absl::flat_hash_set<std::string> listed_vms_;
  /// The reported VMs that a listed one replaces.
  absl::flat_hash_set<std::string> replaced_reports_;
  /// The VNI and MAC of each VM whose network the spec lists too.
  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> listed_vm_keys_;
  AddressSet listed_addresses_;
  /// By VNI and MAC.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, const schema::Vm*> armed_vms_;
  schema::InventoryChange change_;
};

}  // namespace

schema::InventoryChange plan_change(const Inventory& inventory, const InventoryEdit& edit,
                                    uint64_t revision, ReplaceMode mode,
                                    std::span<const schema::Vm> armed_vms) {
  return ChangePlanner(inventory, revision, mode, armed_vms).plan(edit);
}

schema::InventoryChange plan_armed_moves(const Inventory& inventory, uint64_t revision,
                                         std::span<const schema::Vm> armed_vms) {
  return ChangePlanner(inventory, revision, ReplaceMode::kNormal, armed_vms).plan_armed_moves();
}

std::string describe_names(std::string_view noun, const std::vector<std::string>& names) {
  constexpr size_t kMaxListedCount = 5;
  const auto listed = std::span(names).first(std::min(names.size(), kMaxListedCount));
  return fmt::format("{} {}{} ({}{})", names.size(), noun, names.size() == 1 ? "" : "s",
                     fmt::join(listed, ", "), listed.size() < names.size() ? ", ..." : "");
}

std::string describe_change(const Inventory& inventory, const schema::InventoryChange& change) {
  // By verb and noun.
  std::map<std::pair<std::string_view, std::string_view>, std::vector<std::string>> groups;
  for (const schema::Host& host : change.hosts()) {
    groups[{inventory.find_host(host.name()) ? "changed" : "added", "host"}].push_back(host.name());
  }
  for (const schema::Network& network : change.networks()) {
    groups[{inventory.find_network(network.vni()) ? "changed" : "added", "network"}].push_back(
        network.name());
  }
  for (const schema::Vm& vm : change.vms()) {
    const schema::Vm* current = inventory.find_vm(vm.name());
    std::string_view verb = "added";
    if (current != nullptr && get_final_location(*current) == get_final_location(vm)) {
      verb = "changed";
    } else if (current != nullptr) {
      verb = vm.next_host_address() != 0 ? "started moving" : "relocated";
    }
    groups[{verb, "VM"}].push_back(vm.name());
    // The file does not say whether this is a renamed VM or its replacement.
    if (const schema::Vm* owner = inventory.find_vm(vm.vni(), vm.mac());
        owner != nullptr && owner != current &&
        get_final_location(*owner) != get_final_location(vm)) {
      groups[{"gave another host, without a live move,", "MAC"}].push_back(
          fmt::format("from VM {} to VM {}", owner->name(), vm.name()));
    }
  }
  for (const schema::Vm& vm : change.vms()) {
    const schema::Vm* current = inventory.find_vm(vm.name());
    if (current != nullptr && get_final_location(*current) != get_final_location(vm) &&
        current->interface() != vm.interface()) {
      groups[{"chose", "new interface"}].push_back(
          fmt::format("{} for {}", vm.interface(), vm.name()));
    }
  }
  for (const schema::Move& move : change.moves()) {
    if (move.is_forced()) {
      groups[{"forced the move of", "VM"}].push_back(move.vm_name());
    }
  }
  for (const std::string& name : change.removed_hosts()) {
    groups[{"removed", "host"}].push_back(name);
  }
  for (const uint32_t vni : change.removed_networks()) {
    groups[{"removed", "network"}].push_back(inventory.find_network(vni)->network.name());
  }
  for (const std::string& name : change.removed_vms()) {
    groups[{"removed", "VM"}].push_back(name);
  }
  for (const schema::TagName& tag : change.tag_names()) {
    groups[{inventory.get_tag_names().find_value(tag.name()) ? "changed" : "added", "tag name"}]
        .push_back(tag.name());
  }
  for (const std::string& name : change.removed_tag_names()) {
    groups[{"removed", "tag name"}].push_back(name);
  }
  std::vector<std::string> parts;
  parts.reserve(groups.size());
  for (const auto& [key, names] : groups) {
    parts.push_back(fmt::format("{} {}", key.first, describe_names(key.second, names)));
  }
  if (const NetworkEntry* current = change.networks_size() == 1 && change.tag_names().empty()
                                        ? inventory.find_network(change.networks(0).vni())
                                        : nullptr) {
    parts.push_back(
        describe_rule_changes(current->network, change.networks(0), inventory.get_tag_names()));
    std::erase(parts, "");
  }
  return parts.empty() ? "no change to the inventory" : fmt::to_string(fmt::join(parts, "; "));
}

const HostEntry& get_host(const Inventory& inventory, const std::string& name) {
  return require_entry(inventory.find_host(name), "host", name);
}

const NetworkEntry& get_network(const Inventory& inventory, const std::string& name) {
  return require_entry(inventory.find_network(name), "network", name);
}

const schema::Vm& get_vm(const Inventory& inventory, const std::string& name) {
  return require_entry(inventory.find_vm(name), "vm", name);
}

}  // namespace overlay::inventory
