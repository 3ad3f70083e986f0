#include "controller/rules/traced_flow.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "controller/rules/enforcement.h"
#include "controller/rules/rule_reports.h"
#include "inventory/edit.h"
#include "inventory/request_error.h"
#include "policy/frame_judge.h"
#include "policy/policy.h"
#include "schema/rule_text.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;

/// IEEE 802's first local experimental EtherType.
constexpr uint16_t kNonIpEtherType = 0x88B5;
constexpr size_t kMinFrameSize = 60;
constexpr uint16_t kEphemeralPort = 49152;
/// Enough for TCP.
constexpr size_t kTransportHeaderSize = 20;
constexpr uint16_t kNeighborSolicitation = 135;
constexpr uint16_t kNeighborAdvertisement = 136;

void require_input(bool condition, const std::string& cause) {
  if (!condition) {
    throw RequestError(RequestError::kInvalid, cause);
  }
}

/// Returns the address family, or AF_UNSPEC if `text` is no address.
int parse_address(const std::string& text, in6_addr& address) {
  address = {};
  const int family = text.find(':') == std::string::npos ? AF_INET : AF_INET6;
  return ::inet_pton(family, text.c_str(), &address) == 1 ? family : AF_UNSPEC;
}

/// Returns the VM with the address `ip`, or else the gateway. `vni` is 0 for any network.
const schema::Vm& find_vm_by_ip(const inventory::Inventory& inventory, const std::string& ip,
                                uint32_t vni) {
  in6_addr expected_address = {};
  const int family = parse_address(ip, expected_address);
  if (family == AF_UNSPEC) {
    return inventory::get_vm(inventory, ip);
  }
  std::vector<const schema::Vm*> owners;
  const schema::Vm* gateway = nullptr;
  const auto match_vm = [&](const schema::Vm& vm) {
    if (in6_addr address = {}; parse_address(vm.ip(), address) == family &&
                               IN6_ARE_ADDR_EQUAL(&address, &expected_address)) {
      owners.push_back(&vm);
    }
  };
  if (vni != 0) {
    for (const auto& [mac, vm] : inventory.find_network(vni)->vms_by_mac) {
      match_vm(*vm);
      gateway = vm->is_gateway() ? vm : gateway;
    }
  } else {
    for (const auto& [name, vm] : inventory.get_vms()) {
      match_vm(vm);
    }
  }
  require_input(
      owners.size() <= 1,
      fmt::format("{} VMs have the ip {}; name the VM or pass --network", owners.size(), ip));
  require_input(!owners.empty() || gateway != nullptr,
                fmt::format("no VM has the ip {} in the inventory; name the VM, and pass the "
                            "address with --source-ip or --destination-ip",
                            ip));
  return owners.empty() ? *gateway : *owners.front();
}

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

policy::Tags get_tags(const schema::Vm& vm) {
  return {vm.tags().data(), static_cast<size_t>(vm.tags_size())};
}

/// Judges the packets for one VM as its host does.
class Receiver {
 public:
  Receiver(const FleetState& state, const schema::Vm& vm)
      : names_(state.inventory.get_tag_names()),
        network_(state.inventory.find_network(vm.vni())->network),
        host_(state.inventory.find_host(vm.host_address())->host),
        policy_(make_policy(state)) {}

  const policy::Policy& get_policy() const { return policy_; }
  bool is_delivered(policy::Verdict verdict) const {
    return verdict.is_allowed || policy_.is_audited();
  }

  api::RuleVerdict describe_verdict(policy::Verdict verdict, std::string flow) const {
    api::RuleVerdict description;
    description.set_is_allowed(verdict.is_allowed);
    description.set_flow(std::move(flow));
    if (host_.unmanaged()) {
      description.set_basis("unjudged");
    } else if (verdict.reason == policy::Reason::kExempt) {
      description.set_basis("exempt");
    } else {
      const bool has_rule = verdict.rule_index < network_.rules_size();
      const std::string basis = has_rule ? "rule" : "default";
      description.set_basis(verdict.reason == policy::Reason::kReply ? "connection" : basis);
      if (has_rule) {
        *description.mutable_rule() = make_rule_state(network_, verdict.rule_index, names_);
      }
    }
    return description;
  }

 private:
  policy::Policy make_policy(const FleetState& state) const {
    if (host_.unmanaged()) {
      return {};
    }
    schema::Network network = network_;
    if (lacks_connection_rules(state, host_.name())) {
      network.clear_stateful();
      network.clear_audit();
      for (schema::Rule& rule : *network.mutable_rules()) {
        rule.clear_protocol();
        rule.clear_ports();
        rule.clear_icmp_types();
        rule.clear_allow_protocol();
      }
    }
    return policy::Policy(network);
  }

  const inventory::TagNames& names_;
  const schema::Network& network_;
  const schema::Host& host_;
  const policy::Policy policy_;
};

policy::Packet make_resolution_packet(bool is_ipv6, bool is_reply) {
  if (is_ipv6) {
    return policy::make_packet(true, IPPROTO_ICMPV6, 0,
                               is_reply ? kNeighborAdvertisement : kNeighborSolicitation);
  }
  std::array<uint8_t, kMinFrameSize> frame = {};
  frame[2 * ETH_ALEN] = ETHERTYPE_ARP >> 8;
  frame[2 * ETH_ALEN + 1] = ETHERTYPE_ARP & 0xFF;
  return policy::parse_frame(frame);
}

}  // namespace

TracedFlow::TracedFlow(const FleetState& state, const api::TraceRequest& request)
    : state_(state), request_(request) {
  find_vms();
  select_addresses();
  select_ports();
}

void TracedFlow::find_vms() {
  const inventory::Inventory& inventory = state_.inventory;
  source_ = inventory.find_vm(request_.source_vm());
  destination_ = inventory.find_vm(request_.destination_vm());
  const auto find_vm = [&](const std::string& ip, const schema::Vm* peer, Endpoint& endpoint) {
    const uint32_t peer_vni = peer != nullptr ? peer->vni() : 0;
    endpoint.ip = ip;
    return &find_vm_by_ip(
        inventory, ip,
        request_.network().empty()
            ? peer_vni
            : inventory::get_network(inventory, request_.network()).network.vni());
  };
  if (source_ == nullptr) {
    source_ = find_vm(request_.source_vm(), destination_, sender_);
  }
  if (destination_ == nullptr) {
    destination_ = find_vm(request_.destination_vm(), source_, receiver_);
  }
}

void TracedFlow::select_addresses() {
  const auto select_address = [](const std::string& ip, const schema::Vm& vm, Endpoint& endpoint) {
    endpoint.ip = ip.empty() ? endpoint.ip : ip;
    endpoint.ip = endpoint.ip.empty() ? vm.ip() : endpoint.ip;
    const int family = parse_address(endpoint.ip, endpoint.address);
    require_input(ip.empty() || family != AF_UNSPEC,
                  fmt::format("'{:.80}' is not an IPv4 or IPv6 address", ip));
    return family;
  };
  const int source_family = select_address(request_.source_ip(), *source_, sender_);
  const int destination_family =
      select_address(request_.destination_ip(), *destination_, receiver_);
  has_addresses_ = source_family != AF_UNSPEC && source_family == destination_family;
  is_ipv6_ = source_family == AF_INET6 || destination_family == AF_INET6;
  if (schema::has_icmp_types(request_.protocol())) {
    has_addresses_ &= is_ipv6_ == (request_.protocol() == IPPROTO_ICMPV6);
    is_ipv6_ = request_.protocol() == IPPROTO_ICMPV6;
  }
  if (!has_addresses_) {
    sender_ = {source_->name()};
    receiver_ = {destination_->name()};
  }
}

void TracedFlow::select_ports() {
  require_input(std::max(request_.protocol(), request_.icmp_type()) <= UINT8_MAX &&
                    std::max(request_.source_port(), request_.destination_port()) <= UINT16_MAX,
                "the protocol or the ICMP type is above 255, or a port is above 65535");
  protocol_ = request_.has_protocol() ? request_.protocol() : uint8_t{IPPROTO_NONE};
  require_input(schema::has_ports(protocol_)
                    ? request_.destination_port() != 0
                    : request_.destination_port() == 0 && request_.source_port() == 0,
                "the protocols tcp, udp and sctp need a port, and no other has one");
  require_input(!request_.has_icmp_type() || schema::has_icmp_types(protocol_),
                "an ICMP type needs the protocol icmp or icmpv6");
  if (schema::has_ports(protocol_)) {
    sender_.port = request_.source_port() != 0 ? request_.source_port() : kEphemeralPort;
    receiver_.port = request_.destination_port();
  } else if (schema::has_icmp_types(protocol_)) {
    const uint32_t echo_request = schema::parse_icmp_type(protocol_, "echo-request");
    receiver_.port = request_.has_icmp_type() ? request_.icmp_type() : echo_request;
    sender_.port = policy::is_icmp_query(protocol_, receiver_.port)
                       ? policy::get_icmp_reply_type(receiver_.port)
                       : receiver_.port;
  }
}

std::string TracedFlow::build_frame() const {
  std::string frame;
  append_big_endian(frame, destination_->mac(), ETH_ALEN);
  append_big_endian(frame, source_->mac(), ETH_ALEN);
  std::string payload;
  if (schema::has_ports(protocol_)) {
    append_big_endian(payload, uint32_t{sender_.port} << 16 | receiver_.port, 4);
  } else if (schema::has_icmp_types(protocol_)) {
    append_big_endian(payload, receiver_.port, 1);
  } else if (is_ipv6_ && policy::get_header_flag(protocol_) != 0) {
    // The extension header's next header.
    append_big_endian(payload, IPPROTO_NONE, 1);
  }
  payload.resize(request_.has_protocol() ? kTransportHeaderSize : 0);
  if (!is_ip()) {
    append_big_endian(frame, kNonIpEtherType, 2);
  } else if (is_ipv6_) {
    ip6_hdr header = {.ip6_src = sender_.address, .ip6_dst = receiver_.address};
    header.ip6_vfc = 6 << 4;
    header.ip6_plen = htons(payload.size());
    header.ip6_nxt = protocol_;
    header.ip6_hlim = IPDEFTTL;
    append_ip_header(frame, ETHERTYPE_IPV6, header);
  } else {
    append_ip_header(frame, ETHERTYPE_IP,
                     iphdr{.ihl = sizeof(iphdr) / 4,
                           .version = 4,
                           .tot_len = htons(sizeof(iphdr) + payload.size()),
                           .ttl = IPDEFTTL,
                           .protocol = protocol_,
                           .saddr = sender_.address.s6_addr32[0],
                           .daddr = receiver_.address.s6_addr32[0]});
  }
  frame += payload;
  frame.resize(std::max(frame.size(), kMinFrameSize));
  return frame;
}

std::string TracedFlow::describe_packet(bool is_reply) const {
  const Endpoint& source = is_reply ? receiver_ : sender_;
  const Endpoint& destination = is_reply ? sender_ : receiver_;
  return schema::describe_flow(request_.has_protocol() ? std::optional(protocol_) : std::nullopt,
                               source.ip, source.port, destination.ip, destination.port);
}

void TracedFlow::judge_packets(api::TraceResponse& response) const {
  const policy::Tags source_tags = get_tags(*source_);
  const policy::Tags destination_tags = get_tags(*destination_);
  const Receiver responder(state_, *destination_);
  const Receiver opener(state_, *source_);
  const policy::Packet packet =
      policy::make_packet(is_ipv6_, protocol_, sender_.port, receiver_.port);
  const policy::Verdict request =
      responder.get_policy().judge_packet(source_tags, destination_tags, packet);
  *response.mutable_request() = responder.describe_verdict(request, describe_packet(false));
  response.set_is_allowed_by_policy(responder.is_delivered(request));
  response.set_is_audited(responder.get_policy().is_audited() || opener.get_policy().is_audited());
  if (!response.is_allowed_by_policy()) {
    return;
  }
  const policy::Verdict reply =
      opener.get_policy().judge_reply(source_tags, destination_tags, packet);
  *response.mutable_reply() = opener.describe_verdict(reply, describe_packet(true));
  const bool resolves_address =
      responder.is_delivered(responder.get_policy().judge_packet(
          source_tags, destination_tags, make_resolution_packet(is_ipv6_, false))) &&
      opener.is_delivered(opener.get_policy().judge_packet(destination_tags, source_tags,
                                                           make_resolution_packet(is_ipv6_, true)));
  response.set_are_replies_denied(!opener.is_delivered(reply) || !resolves_address);
}

}  // namespace overlay::controller
