#include "controller/trace.h"

#include <fmt/format.h>

#include "controller/rules/traced_flow.h"
#include "controller/transport/path_evidence.h"
#include "inventory/mtu.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;

constexpr auto kTraceTimeout = std::chrono::seconds(8);
constexpr const char* kDeniedVerdict = "drop_policy";

/// `tag_count` is the number of tags that a frame of the largest size carries.
void add_report(const schema::TraceReport& report, size_t tag_count, bool has_loss_repair,
                api::TraceResponse& response) {
  const std::string remote_delivery = report.peer().is_unreachable() ? "unreachable" : "forwarded";
  const std::string delivery = report.is_local() ? "local" : remote_delivery;
  // The receiving host applies the rules, so the source host's opinion does not count.
  if (!report.drop_reason().empty() && report.drop_reason() != kDeniedVerdict) {
    response.set_verdict(report.drop_reason());
  } else {
    response.set_verdict(response.is_allowed_by_policy() ? delivery : kDeniedVerdict);
  }
  response.set_lane(report.lane());
  response.set_outer_source_port(report.outer_source_port());
  response.set_round_trip_us(report.peer().round_trip_us());
  for (const schema::LeaseReport& lease : report.peer().leases()) {
    api::TraceResponse::Lease& result = *response.add_leases();
    result.set_format(get_format_name(lease.format()));
    result.set_remaining_ms(lease.remaining_ms());
    result.set_is_unreachable(lease.is_unreachable());
  }
  for (const schema::BadPath& path : report.peer().bad_paths()) {
    *response.add_bad_paths() =
        describe_bad_path(response.source_host(), response.destination_host(), path);
  }
  // PathReport::lane is the index of a source port. A re-steered lane uses another lane's.
  const uint32_t port_index =
      (report.outer_source_port() - wire::kFirstLanePort) % wire::kLaneCount;
  for (const schema::PathReport& path : report.peer().paths()) {
    if (path.lane() == port_index && path.is_current() && path.format() < wire::kFormatCount) {
      const uint32_t overhead = inventory::get_overhead(static_cast<wire::Format>(path.format()),
                                                        tag_count, has_loss_repair);
      response.set_format(get_format_name(path.format()));
      response.set_path_mtu(path.path_mtu());
      response.set_inner_mtu(std::max(path.path_mtu(), overhead) - overhead);
    }
  }
}

/// The source host knows nothing about an idle peer, or about a peer's ports.
std::string find_destination_fault(const Presence& presence, const std::string& host_name,
                                   const std::string& vm_name) {
  const auto host = presence.find(host_name);
  if (!host) {
    return "destination_host_absent";
  }
  return std::ranges::count(host->second.failed_vms, vm_name) != 0 ? "destination_port_failed" : "";
}

}  // namespace

api::TraceResponse run_trace(Replica& replica, const api::TraceRequest& request) {
  api::TraceResponse response;
  schema::Command command;
  size_t tag_count = 0;
  bool has_loss_repair = false;
  bool is_destination_managed = false;
  replica.read_state([&](const FleetState& state) {
    const TracedFlow flow(state, request);
    const schema::Vm& source = flow.get_source();
    const schema::Vm& destination = flow.get_destination();
    response.set_source_vm(source.name());
    response.set_destination_vm(destination.name());
    const schema::Network& network = state.inventory.find_network(source.vni())->network;
    response.set_network(network.name());
    response.set_vni(network.vni());
    response.set_source_host(state.inventory.find_host(source.host_address())->host.name());
    response.set_destination_host(
        state.inventory.find_host(destination.host_address())->host.name());
    is_destination_managed =
        !state.inventory.find_host(destination.host_address())->host.unmanaged();
    if (source.vni() != destination.vni()) {
      return response.set_verdict("different_networks");
    }
    flow.judge_packets(response);
    if (state.inventory.find_host(source.host_address())->host.unmanaged()) {
      // Its kernel has no lanes to report.
      return response.set_verdict(response.is_allowed_by_policy() ? "source_host_unmanaged"
                                                                  : kDeniedVerdict);
    }
    tag_count = network.omit_tags_to_fit() ? 0 : source.tags_size();
    has_loss_repair = network.loss_repair();
    command.mutable_trace()->mutable_source()->set_vni(source.vni());
    command.mutable_trace()->mutable_source()->set_mac(source.mac());
    command.mutable_trace()->set_frame(flow.build_frame());
    response.set_is_non_ip(!flow.is_ip());
  });
  if (!command.has_trace()) {
    return response;
  }

  const std::string host_name = response.source_host();
  if (!replica.get_directory().get_presence()->contains(host_name)) {
    throw RequestError(RequestError::kRefused,
                       fmt::format("the source host '{}' is not connected", host_name));
  }
  const schema::RemoteResult result =
      replica.get_broker().run_commands({{host_name, command}}, kTraceTimeout).at(host_name);
  if (!result.error().empty()) {
    throw RequestError(RequestError::kRefused,
                       fmt::format("host '{}': {}", host_name, result.error()));
  }
  add_report(result.trace(), tag_count, has_loss_repair, response);
  if ((response.verdict() == "forwarded" || response.verdict() == "local") &&
      is_destination_managed) {
    const std::string fault =
        find_destination_fault(*replica.get_directory().get_presence(), response.destination_host(),
                               response.destination_vm());
    response.set_verdict(fault.empty() ? response.verdict() : fault);
  }
  return response;
}

}  // namespace overlay::controller
