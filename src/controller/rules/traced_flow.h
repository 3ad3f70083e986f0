// The packet that an operator traces, and how the rules judge it and its reply.
#pragma once

#include <netinet/in.h>

#include "controller/fleet_state.h"

namespace overlay::controller {

/// It refers to the state that it is made from.
class TracedFlow {
 public:
  /// Throws RequestError.
  TracedFlow(const FleetState& state, const api::TraceRequest& request);

  const schema::Vm& get_source() const { return *source_; }
  const schema::Vm& get_destination() const { return *destination_; }
  /// False if the request names no protocol, and the VMs have no addresses of one family.
  bool is_ip() const { return has_addresses_ || request_.has_protocol(); }
  std::string build_frame() const;
  /// Sets the fields of `response` that concern the rules. The VMs must share a network.
  void judge_packets(api::TraceResponse& response) const;

 private:
  struct Endpoint {
    std::string ip;
    in6_addr address = {};
    /// For ICMP, the type of the messages that it receives.
    uint16_t port = 0;
  };

  void find_vms();
  void select_addresses();
  void select_ports();
  std::string describe_packet(bool is_reply) const;

  const FleetState& state_;
  const api::TraceRequest& request_;
  const schema::Vm* source_ = nullptr;
  const schema::Vm* destination_ = nullptr;
  Endpoint sender_;
  Endpoint receiver_;
  bool has_addresses_ = false;
  bool is_ipv6_ = false;
  uint8_t protocol_ = IPPROTO_NONE;
};

}  // namespace overlay::controller
