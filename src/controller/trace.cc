#include "controller/trace.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "controller/transport/path_evidence.h"
#include "datapath/policy.h"
#include "inventory/edit.h"
#include "inventory/mtu.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;

constexpr auto kTraceTimeout = std::chrono::seconds(8);
/// IEEE 802's first local experimental EtherType.
constexpr uint16_t kNonIpEtherType = 0x88B5;
constexpr size_t kMinFrameSize = 60;

void append_big_endian(std::string& frame, uint64_t value, int byte_count) {
  for (int shift = (byte_count - 1) * 8; shift >= 0; shift -= 8) {
    frame.push_back(static_cast<char>(value >> shift));
  }
}

template <typename Header>
void append_ip_header(std::string& frame, uint16_t ether_type, const Header& header) {
  append_big_endian(frame, ether_type, 2);
  frame.append(reinterpret_cast<const char*>(&header), sizeof(header));
}

std::span<const uint32_t> get_tags(const schema::Vm& vm) {
  return {vm.tags().data(), static_cast<size_t>(vm.tags_size())};
}

/// An IP header without a payload if both VMs have an address of one family, else a non-IP frame.
std::string build_frame(const schema::Vm& source, const schema::Vm& destination, bool& is_non_ip) {
  std::string frame;
  append_big_endian(frame, destination.mac(), ETH_ALEN);
  append_big_endian(frame, source.mac(), ETH_ALEN);
  const auto parse_addresses = [&](int family, void* source_address, void* destination_address) {
    return ::inet_pton(family, source.ip().c_str(), source_address) == 1 &&
           ::inet_pton(family, destination.ip().c_str(), destination_address) == 1;
  };
  is_non_ip = false;
  if (iphdr ipv4 = {}; parse_addresses(AF_INET, &ipv4.saddr, &ipv4.daddr)) {
    ipv4.version = 4;
    ipv4.ihl = sizeof(ipv4) / 4;
    ipv4.tot_len = htons(sizeof(ipv4));
    ipv4.ttl = IPDEFTTL;
    ipv4.protocol = IPPROTO_NONE;
    append_ip_header(frame, ETHERTYPE_IP, ipv4);
  } else if (ip6_hdr ipv6 = {}; parse_addresses(AF_INET6, &ipv6.ip6_src, &ipv6.ip6_dst)) {
    ipv6.ip6_vfc = 6 << 4;
    ipv6.ip6_nxt = IPPROTO_NONE;
    ipv6.ip6_hlim = IPDEFTTL;
    append_ip_header(frame, ETHERTYPE_IPV6, ipv6);
  } else {
    is_non_ip = true;
    append_big_endian(frame, kNonIpEtherType, 2);
  }
  frame.resize(std::max(frame.size(), kMinFrameSize));
  return frame;
}

/// `tag_count` is the number of tags that a frame of the largest size carries.
void add_report(const schema::TraceReport& report, size_t tag_count, bool has_loss_repair,
                api::TraceResponse& response) {
  const std::string remote_delivery = report.peer().is_unreachable() ? "unreachable" : "forwarded";
  const std::string delivery = report.is_local() ? "local" : remote_delivery;
  response.set_verdict(report.drop_reason().empty() ? delivery : report.drop_reason());
  response.set_is_allowed_by_policy(report.is_allowed_by_policy());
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
    const schema::Vm& source = inventory::get_vm(state.inventory, request.source_vm());
    const schema::Vm& destination = inventory::get_vm(state.inventory, request.destination_vm());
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
    response.set_are_replies_denied(
        !datapath::Policy(network).allows(get_tags(destination), get_tags(source)));
    if (state.inventory.find_host(source.host_address())->host.unmanaged()) {
      // Its kernel has no lanes to report, and applies no rules.
      response.set_is_allowed_by_policy(
          !is_destination_managed ||
          datapath::Policy(network).allows(get_tags(source), get_tags(destination)));
      response.set_are_replies_denied(is_destination_managed && response.are_replies_denied());
      return response.set_verdict(response.is_allowed_by_policy() ? "source_host_unmanaged"
                                                                  : "drop_policy");
    }
    tag_count = network.omit_tags_to_fit() ? 0 : source.tags_size();
    has_loss_repair = network.loss_repair();
    bool is_non_ip = false;
    command.mutable_trace()->mutable_source()->set_vni(source.vni());
    command.mutable_trace()->mutable_source()->set_mac(source.mac());
    command.mutable_trace()->set_frame(build_frame(source, destination, is_non_ip));
    response.set_is_non_ip(is_non_ip);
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
  if (response.verdict() == "forwarded" && is_destination_managed) {
    const std::string fault =
        find_destination_fault(*replica.get_directory().get_presence(), response.destination_host(),
                               request.destination_vm());
    response.set_verdict(fault.empty() ? response.verdict() : fault);
  }
  return response;
}

}  // namespace overlay::controller
