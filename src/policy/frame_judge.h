// judge.h for a frame in this process's memory.
#pragma once

#include "policy/judge.h"
#include "policy/unknown_replies.h"

namespace overlay::policy {

struct FrameReader {
  wire::Bytes frame;

  uint32_t get_size() const { return frame.size(); }
  [[gnu::always_inline]] bool read_bytes(uint32_t offset, void* output, uint32_t size) const {
    if (size_t{offset} + size > frame.size()) [[unlikely]] {
      return false;
    }
    std::memcpy(output, frame.data() + offset, size);
    return true;
  }
  bool skip_header(Packet& packet, IpPayload& payload) const {
    return skip_extension_header(*this, packet, payload);
  }
};

[[gnu::always_inline]] inline Packet parse_frame(wire::Bytes frame) {
  Packet packet;
  if (parse_link_headers(FrameReader{frame}, -1, packet)) [[likely]] {
    parse_ip_packet(FrameReader{frame}, /*is_quoted=*/false, packet);
  }
  return packet;
}

/// Returns a packet that opens a connection, without addresses. For ICMP, `destination_port` is the
/// type.
Packet make_packet(bool is_ipv6, uint8_t protocol, uint16_t source_port, uint16_t destination_port);

/// Adds an entry whose last packet was at `time`.
InsertResult insert_connection(ConnectionTable& table, const ConnectionKey& key, Phase phase,
                               Ticks time, Ticks now);

/// The `Steps` of judge.h.
struct FrameSteps {
  RulesView rules;
  const EndpointRules& vm;
  /// Null stands for a table that stays empty.
  ConnectionTable* table = nullptr;
  Ticks now = 0;
  ProbeOverflow* probe_overflow = nullptr;

  const RulesHeader& get_header() const { return rules.get_header(); }
  [[gnu::always_inline]] Verdict match_rules(const EndpointRules& source,
                                             const EndpointRules& destination,
                                             Service service) const {
    return policy::match_rules(rules, source, destination, service);
  }
  bool has_port_condition(uint32_t rule_index, uint8_t protocol) const {
    return policy::has_port_condition(rules, rule_index, protocol);
  }
  [[gnu::always_inline]] bool may_open_connection(Service service) const {
    return policy::may_open_connection(rules, vm, service);
  }
  [[gnu::always_inline]] Phase update_connection(const ConnectionKey& key,
                                                 Transitions transitions) const {
    if (table == nullptr) [[unlikely]] {
      return Phase::kAbsent;
    }
    return policy::update_connection(*table, key, transitions, now, [&](Phase phase) {
      return insert_connection(*table, key, phase, now, now);
    });
  }

  /// `packet` is parse_frame() of `frame`.
  [[gnu::always_inline]] Verdict judge_frame(const EndpointRules& peer, wire::Bytes frame,
                                             const Packet& packet) const;
};

Packet parse_quoted_packet(wire::Bytes frame, const Packet& error);

inline Verdict FrameSteps::judge_frame(const EndpointRules& peer, wire::Bytes frame,
                                       const Packet& packet) const {
  struct ReceiveSteps : FrameSteps {
    wire::Bytes frame;
    const Packet& packet;

    bool handle_unknown_reply() const {
      return table != nullptr &&
             policy::handle_unknown_reply(*table, probe_overflow, FrameReader{frame}, packet, -1);
    }
    bool is_learning() const {
      return table != nullptr && load_word(table->tracking_state) == kLearning;
    }
    Packet parse_quoted_packet() const { return policy::parse_quoted_packet(frame, packet); }
  } steps = {*this, frame, packet};
  return judge_received_packet(steps, rules.get_header(), peer, vm, packet);
}

}  // namespace overlay::policy
