#include "controller/adoption/host_access.h"

#include <fmt/format.h>

#include "common/address.h"
#include "controller/adoption/wave_adoption.h"
#include "controller/authentication.h"
#include "controller/call_status.h"
#include "controller/identity.h"
#include "inventory/edit.h"

namespace overlay::controller {
namespace {

bool is_permitted(const FleetState& state, const std::string& name,
                  const api::ChangeRequest& request) {
  // Every client sends one, to test the controller's release.
  if (request.has_report_inventory()) {
    return !request.report_inventory().has_version();
  }
  const protocol::HostRollout& host = state.rollout.hosts.at(name);
  // Only an operator lowers a target, and so permits the hand-back.
  const bool may_hand_back = host.target == schema::STAGE_LEGACY;
  if (const api::ChangeRequest::SetStage& command = request.set_stage(); request.has_set_stage()) {
    const api::HostSelector& selector = command.selector();
    return may_hand_back && command.stage() == schema::STAGE_LEGACY && !selector.is_all() &&
           selector.racks().empty() && std::ranges::equal(selector.hosts(), std::array{name});
  }
  const schema::InventoryEdit& edit = request.edit();
  const bool is_due = std::ranges::count(list_due_hosts(state.plan), name) != 0;
  if (edit.has_set_vxlan_port()) {
    return edit.set_vxlan_port().name() == name && is_due;
  }
  if (!edit.has_set_managed() || edit.set_managed().name() != name) {
    return false;
  }
  return (request.is_dry_run() && !request.checks_permission()) ||
         edit.set_managed().value() == host.is_managed ||
         (edit.set_managed().value() ? is_due : may_hand_back);
}

}  // namespace

std::optional<std::string> find_reporting_host(const grpc::ServerContext& context,
                                               const FleetState& state) {
  const std::optional<std::string> name = find_client_name(context, kHostUriPrefix);
  const inventory::HostEntry* entry = name ? state.inventory.find_host(*name) : nullptr;
  return entry != nullptr && entry->host.reports_ports() ? name : std::nullopt;
}

void check_host_request(const FleetState& state, const std::string& name,
                        const api::ChangeRequest& request) {
  if (!is_permitted(state, name, request)) {
    throw AccessError(fmt::format(
        "the certificate of host '{}' permits only its take-over in its wave of a rollout, and its "
        "hand-back after a rollback to legacy",
        name));
  }
}

void check_host_wait(const std::string& name, const api::WaitRequest& request) {
  if (request.needs_moves() || request.needs_waves() || request.needs_all_ports() ||
      !request.port_vms().empty() || request.needs_open_formats()) {
    throw AccessError(fmt::format(
        "the certificate of host '{}' permits only the waits of its take-over and its hand-back",
        name));
  }
}

void remove_foreign_details(const std::string& name, api::WaitResponse& response) {
  for (api::Blocker& blocker : *response.mutable_blockers()) {
    if (blocker.host() != name) {
      blocker.set_detail("overlayctl status shows an operator the cause");
    }
  }
}

schema::InventorySpec make_host_spec(const FleetState& state, const std::string& name) {
  if (state.lost_revision != 0) {
    throw inventory::RequestError(
        inventory::RequestError::kRefused,
        "the store was restored and its inventory is older than the hosts' tables");
  }
  const inventory::Inventory& inventory = state.inventory;
  const inventory::HostEntry& host = inventory::get_host(inventory, name);
  schema::InventorySpec spec;
  for (const auto& [host_name, entry] : inventory.get_hosts()) {
    *spec.add_hosts() = entry.host;
  }
  for (const auto& [vni, entry] : inventory.get_networks()) {
    schema::Network& network = *spec.add_networks();
    if (host.vnis.contains(vni)) {
      network = entry.network;
      for (const auto& [mac, vm] : entry.vms_by_mac) {
        schema::VmSpec& vm_spec = *spec.add_vms();
        *vm_spec.mutable_vm() = *vm;
        vm_spec.set_network(std::to_string(vni));
        vm_spec.set_host(inventory.find_host(inventory::get_final_location(*vm))->host.name());
      }
    }
    network.set_name(std::to_string(vni));
    network.set_vni(vni);
  }
  return spec;
}

api::FleetStatus make_host_status(const FleetState& state, const Presence& presence) {
  api::FleetStatus status;
  status.set_is_store_available(true);
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    api::HostState& host = *status.add_hosts();
    host.set_name(name);
    host.set_address(common::format_ipv4(entry.host.address()));
    host.set_is_managed(!entry.host.unmanaged());
    host.set_is_connected(presence.contains(name));
  }
  return status;
}

}  // namespace overlay::controller
