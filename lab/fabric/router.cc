#include "lab/fabric/router.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "wire/flow_hash.h"

namespace overlay::fabric {
namespace {

using check::WireOutcome;

constexpr uint16_t kForgedMtu = 1200;

/// Queue 0 has all other traffic, so delaying a controller or one port delays nothing else.
size_t get_queue_index(const RoutedPacket& packet) {
  return packet.has_own_path() ? 1 + packet.path_index * wire::kFormatCount + packet.format : 0;
}

}  // namespace

Router::Router(const Config& config, uint32_t thread_index, Counters& counters,
               RouterOutput& output)
    : config_(config),
      counters_(counters),
      output_(output),
      random_(config.seed ^ (uint64_t{config.machine_index} << 40) ^
              (uint64_t{thread_index} << 32)) {}

void Router::route_frame(EndpointIndex source, Attachment attachment, wire::Bytes frame,
                         int64_t now_ns) {
  const std::optional<ParsedPacket> parsed = parse_packet(frame);
  if (!parsed) {
    return;
  }
  counters_.count_sent_packet(*parsed);
  RoutedPacket packet{*parsed, source, source};
  const bool is_arp = packet.packet_class == PacketClass::kArp;
  if (const auto entry = config_.endpoints_by_address.find(packet.destination);
      entry != config_.endpoints_by_address.end()) {
    packet.destination_index = entry->second;
  } else if (!is_arp || packet.destination != kGatewayAddress) {
    output_.on_packet_dropped(packet, WireOutcome::kUndeliverable);
    return;
  }
  if (!is_arp) {
    forward_packet(packet, now_ns);
  } else if (apply_rules(packet).drops) {
    output_.on_packet_dropped(packet, WireOutcome::kDroppedByRule);
  } else if (packet.destination != config_.endpoints[source].address) {
    const RecordKind kind =
        attachment == Attachment::kTap ? RecordKind::kTapArpReply : RecordKind::kVhostUserArpReply;
    append_record(output_.get_batch(source),
                  {.due_ns = now_ns, .destination = source, .kind = kind}, build_arp_reply(packet));
  }
}

Router::Pair& Router::get_pair(const RoutedPacket& packet) {
  const auto [entry, is_new] =
      pairs_.try_emplace(uint32_t{packet.source_index} << 16 | packet.destination_index);
  if (is_new) {
    entry->second.last_due_ns.resize(1 + config_.paths.size() * wire::kFormatCount);
  }
  return entry->second;
}

uint32_t Router::select_path(const ParsedPacket& packet) const {
  const std::array<uint32_t, 3> key = {
      packet.source, packet.destination,
      uint32_t{packet.source_port} << 16 | wire::kFormatInfo[packet.format].udp_port};
  return (XXH3_64bits_withSeed(key.data(), sizeof(key), config_.seed) >> 32) *
             config_.paths.size() >>
         32;
}

RuleEffect Router::apply_rules(const RoutedPacket& packet) {
  RuleEffect effect;
  for (const auto& rule : rules_) {
    if (rule->match.matches(packet) &&
        (rule->match.probability == 1 ||
         std::bernoulli_distribution(rule->match.probability)(random_)) &&
        rule->admit_packet()) {
      effect.merge(rule->effect);
      if (rule->effect.notifies) {
        output_.on_rule_matched(*rule, packet);
      }
    }
  }
  return effect;
}

void Router::forward_packet(RoutedPacket& packet, int64_t now_ns) {
  Pair& pair = get_pair(packet);
  PathConfig path{.delay_ns = config_.paths[0].delay_ns, .mtu = config_.mtu};
  if (packet.has_own_path()) {
    packet.path_index = select_path(packet);
    path = config_.paths[packet.path_index];
  }
  if (packet.packet_class == PacketClass::kTenant &&
      packet.inner_frame.size() >= wire::kEthernetHeaderSize) {
    const size_t lane = wire::classify_flow(packet.inner_frame).hash % pair.lanes[0].size();
    for (const wire::Format format : wire::kFormats) {
      packet.is_format_switch |= format != packet.format && pair.lanes[format][lane];
      pair.lanes[format][lane] = format == packet.format;
    }
  }
  const RuleEffect effect = apply_rules(packet);
  const uint16_t mtu = effect.mtu.value_or(path.mtu);
  if (packet.is_tunnel()) {
    output_.on_path_selected(packet, mtu);
  }
  // A router would fragment a packet without DF and its receiver reassemble it, so it passes whole.
  const bool is_too_big = packet.get_ip_size() > mtu && !packet.is_fragmentation_allowed;

  if (effect.drops || effect.rejects) {
    output_.on_packet_dropped(packet, WireOutcome::kDroppedByRule);
    if (!effect.drops) {
      send_icmp_error(packet, build_icmp_error(packet, IcmpError::kPortUnreachable, 0), now_ns);
    }
  } else if (is_too_big) {
    output_.on_packet_dropped(packet, WireOutcome::kTooBig);
    if (effect.sends_icmp.value_or(path.sends_icmp)) {
      send_icmp_error(packet, build_icmp_error(packet, IcmpError::kTooBig, mtu), now_ns);
    }
  } else {
    int64_t& due_ns = pair.last_due_ns[get_queue_index(packet)];
    due_ns =
        std::max(due_ns, now_ns + effect.delay_ns.value_or(path.delay_ns) + effect.extra_delay_ns);
    schedule_packet(packet, effect, {.due_ns = due_ns, .destination = packet.destination_index});
    if (effect.forged_icmp && packet.is_tunnel()) {
      const Frame error = build_icmp_error(packet, *effect.forged_icmp, kForgedMtu);
      send_icmp_error(packet, forge_packet(*parse_packet(error), random_()), now_ns);
    }
  }
}

void Router::schedule_packet(const RoutedPacket& packet, const RuleEffect& effect,
                             RecordHeader header) {
  header.kind = packet.is_tunnel_error ? RecordKind::kTunnelError : RecordKind::kOther;
  RecordHeader copy_header = header;
  if (packet.is_tunnel()) {
    header.kind = RecordKind::kTunnel;
    copy_header.kind = RecordKind::kTunnelCopy;
  }
  if (effect.forges && (packet.packet_class == PacketClass::kControl || packet.is_tunnel_error)) {
    append_frame(packet.source_index, copy_header, forge_packet(packet, random_()));
  }
  wire::Bytes frame = packet.frame;
  Frame marked_frame;
  if (effect.ecn) {
    marked_frame.assign(frame.begin(), frame.end());
    set_ecn(marked_frame, *effect.ecn);
    frame = marked_frame;
  }
  append_frame(packet.source_index, header, frame);
  if (effect.duplicates) {
    append_frame(packet.source_index, copy_header, frame);
  }
  if (effect.replay_delay_ns) {
    copy_header.due_ns += *effect.replay_delay_ns;
    append_frame(packet.source_index, copy_header, frame);
  }
}

void Router::send_icmp_error(const RoutedPacket& cause, wire::Bytes error, int64_t now_ns) {
  if (cause.packet_class != PacketClass::kIcmp) {
    RoutedPacket packet{*parse_packet(error), cause.destination_index, cause.source_index};
    forward_packet(packet, now_ns);
  }
}

void Router::append_frame(EndpointIndex source, const RecordHeader& header, wire::Bytes frame) {
  const wire::MutableBytes copy =
      append_record(output_.get_batch(header.destination), header, frame);
  wire::write_ethernet_header(copy.data(),
                              derive_mac(config_.endpoints[header.destination].address),
                              derive_mac(config_.endpoints[source].address), wire::kEtherTypeIpv4);
}

}  // namespace overlay::fabric
