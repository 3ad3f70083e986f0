// The verdict on a frame for a local VM, and the tracking of a frame from one.
//
// overlayd and the classifier each supply a `Steps` object for the frame and the local VM:
//
//   const RulesHeader& get_header()
//   Verdict match_rules(const EndpointRules& source, const EndpointRules& destination, Service)
//   bool has_port_condition(rule_index, protocol)
//   bool may_open_connection(Service)                 for the local VM
//   Phase update_connection(ConnectionKey, Transitions)
//   bool handle_unknown_reply()                       see unknown_replies.h
//   bool is_learning()                                the table's state is kLearning
//   const Packet& parse_quoted_packet()               for an ICMP error
//
// The classifier makes them functions of their own, which the verifier then checks only once.
#pragma once

#include "policy/compiled_rules.h"
#include "policy/connection_table.h"

namespace overlay::policy {

/// The transitions for a packet that a VM sends, or 0 if it has no connection.
OVERLAY_POLICY_STEP Transitions select_sent_transitions(const RulesHeader& header,
                                                        const Packet& packet) {
  if (packet.kind == PacketKind::kDatagram || packet.kind == PacketKind::kEchoRequest) {
    return header.is_audited != 0 ? tabulate_transitions(Event::kSentDatagramInAudit)
                                  : tabulate_transitions(Event::kSentDatagram);
  }
  if (packet.kind != PacketKind::kTcpSegment) {
    return 0;
  }
  const uint8_t flags = packet.tcp_flags;
  if ((flags & kTcpReset) != 0) {
    return tabulate_transitions(Event::kSentReset);
  }
  if ((flags & kTcpSyn) != 0) {
    return (flags & kTcpAck) != 0 ? tabulate_transitions(Event::kSentSynAck)
                                  : tabulate_transitions(Event::kSentSyn);
  }
  return (flags & kTcpFin) != 0 ? tabulate_transitions(Event::kSentFin)
                                : tabulate_transitions(Event::kSentSegment);
}

/// For each frame that a VM of a stateful network sends, before it is forwarded.
template <typename Steps>
OVERLAY_POLICY_STEP void track_sent_packet(Steps& steps, const Packet& packet) {
  const Transitions transitions = select_sent_transitions(steps.get_header(), packet);
  // A later rule could let the VM resume an accepted connection as its own.
  if (transitions == tabulate_transitions(Event::kSentSynAck) ||
      (transitions != 0 && steps.may_open_connection(packet.service))) {
    steps.update_connection(make_connection_key(packet, /*is_sent=*/true), transitions);
  }
}

OVERLAY_POLICY_STEP Transitions select_received_transitions(const Packet& packet) {
  return (packet.tcp_flags & kTcpReset) != 0 ? tabulate_transitions(Event::kReceivedReset)
         : (packet.tcp_flags & kTcpFin) != 0 ? tabulate_transitions(Event::kReceivedFin)
                                             : tabulate_transitions(Event::kReceivedReply);
}

OVERLAY_POLICY_STEP bool may_be_reply(const Packet& packet) {
  return packet.kind == PacketKind::kTcpSegment
             ? (packet.tcp_flags & (kTcpAck | kTcpReset)) != 0
             : packet.kind == PacketKind::kDatagram || packet.kind == PacketKind::kEchoReply;
}

/// An error is related if it quotes a packet of a connection that the VM has opened, or the VM's
/// reply to a connection that the error's sender may open.
template <typename Steps>
OVERLAY_POLICY_STEP Verdict judge_icmp_error(Steps& steps, const EndpointRules& peer,
                                             const EndpointRules& vm, const Packet& error) {
  const Packet& quoted = steps.parse_quoted_packet();
  if (quoted.source_address != error.destination_address || quoted.kind < PacketKind::kTcpSegment ||
      quoted.kind > PacketKind::kEchoReply) {
    return {};
  }
  if (quoted.kind != PacketKind::kEchoReply) {
    const Verdict verdict = steps.match_rules(vm, peer, quoted.service);
    if (verdict.is_allowed &&
        is_opened_by_vm(steps.update_connection(make_connection_key(quoted, /*is_sent=*/true),
                                                tabulate_transitions(Event::kQuery)))) {
      return verdict;
    }
  }
  return quoted.kind != PacketKind::kEchoRequest
             ? steps.match_rules(peer, vm, get_reverse_service(quoted))
             : Verdict{};
}

/// For a denied datagram of a flow that the peer has opened, and that the VM may open too. True if
/// the VM's next datagram must count as a request of its own, and not as an answer that would keep
/// the peer's flow alive without its rule. `denial` and `opening` are the two directions' verdicts.
template <typename Steps>
OVERLAY_POLICY_STEP bool may_reverse_flow(Steps& steps, const Packet& packet,
                                          const ConnectionKey& key, Verdict denial,
                                          Verdict opening) {
  return packet.source_port == packet.destination_port ||
         steps.has_port_condition(opening.rule_index, packet.protocol) ||
         (denial.rule_index == steps.get_header().rule_count &&
          steps.update_connection(make_default_flow_key(key),
                                  tabulate_transitions(Event::kQuery)) == Phase::kAcceptedFlow);
}

/// `verdict` is that of the rules alone.
template <typename Steps>
OVERLAY_POLICY_STEP Verdict judge_by_connection(Steps& steps, const RulesHeader& header,
                                                const EndpointRules& peer, const EndpointRules& vm,
                                                const Packet& packet, Verdict verdict) {
  const ConnectionKey key = make_connection_key(packet, /*is_sent=*/false);
  if (verdict.is_allowed) {
    if ((packet.tcp_flags & (kTcpFin | kTcpReset)) != 0) [[unlikely]] {
      steps.update_connection(key, select_received_transitions(packet));
    }
  } else if (may_be_reply(packet)) {
    const Verdict opening = steps.match_rules(vm, peer, get_reverse_service(packet));
    const Phase phase = opening.is_allowed
                            ? steps.update_connection(key, select_received_transitions(packet))
                            : Phase::kAcceptedFlow;
    if (is_opened_by_vm(phase) || (phase == Phase::kAbsent && steps.handle_unknown_reply())) {
      return {opening.rule_index, Reason::kReply, true};
    }
    if (opening.is_allowed && packet.kind == PacketKind::kDatagram &&
        phase == Phase::kAcceptedFlow && may_reverse_flow(steps, packet, key, verdict, opening)) {
      steps.update_connection(key, tabulate_transitions(Event::kEndedFlow));
    }
  } else if (packet.kind == PacketKind::kIcmpError) {
    if (const Verdict related = judge_icmp_error(steps, peer, vm, packet); related.is_allowed) {
      return {related.rule_index, Reason::kRelated, true};
    }
  }
  // Otherwise the VM's answer would open a flow, which would outlast the removal of this rule.
  // An audit delivers denied datagrams too. Its first ones can be replies of an untracked flow.
  if (packet.kind == PacketKind::kDatagram &&
      (verdict.is_allowed || (header.is_audited != 0 && !steps.is_learning())) &&
      steps.may_open_connection(get_reverse_service(packet))) {
    steps.update_connection(key, verdict.is_allowed
                                     ? tabulate_transitions(Event::kAcceptedDatagram)
                                     : tabulate_transitions(Event::kAuditedDatagram));
    if (verdict.is_allowed) {
      steps.update_connection(make_default_flow_key(key),
                              verdict.rule_index == header.rule_count
                                  ? tabulate_transitions(Event::kAcceptedDatagram)
                                  : tabulate_transitions(Event::kEndedFlow));
    }
  }
  return verdict;
}

/// For a frame from `peer` to the local `vm`.
template <typename Steps>
OVERLAY_POLICY_STEP Verdict judge_received_packet(Steps& steps, const RulesHeader& header,
                                                  const EndpointRules& peer,
                                                  const EndpointRules& vm, const Packet& packet) {
  Verdict verdict = {};
  if (header.is_stateful == 0 || packet.kind != PacketKind::kExempt) [[likely]] {
    verdict = steps.match_rules(peer, vm, packet.service);
    if (header.is_stateful != 0) {
      verdict = judge_by_connection(steps, header, peer, vm, packet, verdict);
    }
  }
  if (!verdict.is_allowed && header.is_stateful != 0 && is_exempt(packet)) [[unlikely]] {
    verdict = steps.match_rules(peer, vm, packet.service | kExemptFlag);
    if (verdict.is_allowed || verdict.rule_index == header.rule_count) {
      verdict = {0, Reason::kExempt, true};
    }
  }
  if (packet.fragment == FragmentKind::kNone || header.needs_connection_table == 0) [[likely]] {
    return verdict;
  }
  if (packet.fragment == FragmentKind::kFirst && verdict.is_allowed) {
    steps.update_connection(make_datagram_key(packet),
                            tabulate_transitions(Event::kAllowedFirstFragment));
  } else if (packet.fragment == FragmentKind::kLater && !verdict.is_allowed &&
             steps.update_connection(make_datagram_key(packet),
                                     tabulate_transitions(Event::kQuery)) == Phase::kFragmented) {
    return {0, Reason::kFragment, true};
  }
  return verdict;
}

}  // namespace overlay::policy
