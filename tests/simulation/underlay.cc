#include "tests/simulation/underlay.h"

#include "protocol/transport/path_messages.h"
#include "tests/simulation/world.h"
#include "wire/move_message.h"

namespace overlay::simulation {
namespace {

using ErrorKind = datapath::UplinkError::Kind;

constexpr size_t kMaxRecordedPacketCount = 256;
/// The jitter is up to a route's delay divided by this.
constexpr int kJitterDivisor = 8;
/// What a 576-byte ICMP error leaves of the UDP payload.
constexpr size_t kMaxQuoteSize = 520;

/// A VXLAN-only build tests for an unmanaged host by sending a VXLAN control message to the Geneve
/// port.
bool decode_packet(const Packet& packet, wire::TunnelHeader& header) {
  return kAllCodecs[packet.format]->decode_header(packet.payload, header) ==
             wire::DecodeResult::kOk ||
         (wire::kVxlanCodec.decode_header(packet.payload, header) == wire::DecodeResult::kOk &&
          header.is_control);
}

std::string get_type_name(wire::MessageType type) {
  static const std::map<int, std::string> kNames = {
      {0, "lease"},    {2, "marker"},   {4, "fence"},   {8, "notice"},      {10, "receipts"},
      {16, "witness"}, {18, "release"}, {32, "move"},   {64, "path-fence"}, {66, "mapping-fence"},
      {68, "gap"},     {70, "gap-end"}, {72, "segment"}};
  const auto entry = kNames.find(static_cast<int>(type) & ~1);
  return entry == kNames.end() ? "other" : entry->second;
}

/// The fields of the payload that concern fences, as far as they are set.
std::string describe_fences(const wire::ControlMessage& message) {
  using protocol::parse_payload;
  using enum wire::MessageType;
  const wire::MessageType type = message.type;
  std::string text;
  if (type == kLeaseRequest || type == protocol::kMappingFenceRequest) {
    const auto mapping = parse_payload<paths::SenderMapping>(message);
    text = mapping.is_unsettled() ? fmt::format(" unsettled {:x}", mapping.mapping()) : "";
  } else if (type == kMarker) {
    text = parse_payload<paths::Marker>(message).lifts_fence() ? " lifts" : "";
  } else if (type == protocol::kPathFenceRequest) {
    text = fmt::format(" paths {:x}", parse_payload<paths::FenceRequest>(message).paths());
  } else if (type == kLeaseReply || type == kMarkerReply || type == protocol::kPathFenceReply ||
             type == protocol::kMappingFenceReply) {
    const auto status = parse_payload<paths::Status>(message);
    text += status.fenced_paths() != 0 ? fmt::format(" fenced {:x}", status.fenced_paths()) : "";
    text += status.has_earlier_mapping() ? " earlier-mapping" : "";
    for (const paths::LastFrame& frame : status.last_frames()) {
      text += fmt::format(" [{} idle {} us, count {:x}, last {:x}]", frame.path(), frame.idle_us(),
                          frame.count(), frame.header_hash() | frame.fingerprint());
    }
  }
  return text;
}

/// A chunk's data is replaced by its size.
std::string describe_move_batch(const std::vector<uint8_t>& payload) {
  wire::MoveBatch batch;
  batch.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  for (wire::MoveMessage& message : *batch.mutable_messages()) {
    if (message.has_chunk()) {
      message.mutable_chunk()->set_data(std::to_string(message.chunk().data().size()));
    }
  }
  return batch.ShortDebugString();
}

std::string describe_packet(const Packet& packet, const wire::TunnelHeader& header) {
  const std::string path = fmt::format("h{}>h{} {}/{} size {}", packet.source, packet.destination,
                                       wire::kFormatInfo[packet.format].name,
                                       packet.get_port_index(), packet.get_outer_size());
  if (packet.frame_id) {
    return fmt::format("{} frame {}", path, *packet.frame_id);
  }
  const auto message =
      wire::decode_control_frame(header.frame, get_host_address(packet.source),
                                 get_host_address(packet.destination), {&kControlKey, 1});
  if (!message) {
    return path + " invalid control message";
  }
  if (message->type == wire::kMoveBatch) {
    return fmt::format("{} move {}", path, describe_move_batch(message->payload));
  }
  std::string text =
      fmt::format("{} {}{} about {}/{} nonce {}", path, get_type_name(message->type),
                  wire::is_reply(message->type) ? "-reply" : "",
                  wire::kFormatInfo[message->format].name, message->lane, message->nonce);
  if (wire::is_reply(message->type)) {
    text += fmt::format(" granted {} offered {} open {} probe {}", message->is_granted,
                        message->offered_formats, message->open_formats, message->probe_size);
  }
  return text + describe_fences(*message);
}

}  // namespace

wire::FormatSet Link::get_blocked_formats() const {
  wire::FormatSet formats = 0;
  for (wire::Format format : wire::kFormats) {
    formats |= block_counts[format] > 0 ? wire::to_set(format) : 0;
  }
  return formats;
}

Duration Link::get_max_base_delay() const {
  const Duration delay = std::ranges::max_element(routes, {}, &Route::delay)->delay;
  return delay + delay / kJitterDivisor;
}

Duration Link::get_max_extra_delay() const {
  return std::ranges::max_element(routes, {}, &Route::extra_delay)->extra_delay +
         std::ranges::max(format_delays);
}

Underlay::Underlay(World& world) : world_(world) {
  Random& random = world.scheduler.random;
  const Duration max_delay = random.draw_choice<Duration>({500us, 5ms, 30ms});
  // With uneven weights, a fault on one route can hit every lane of a format and spare the other.
  const double first_route_share = random.draw_choice({0.0, 0.0, 0.85});
  const double small_mtu_share = random.draw_choice({0.0, 0.3});
  for (auto& row : links_) {
    for (Link& link : row) {
      for (Route& route : link.routes) {
        // An unmanaged host cannot be probed, so its paths must have the configured MTU.
        const bool is_small =
            random.draw_chance(small_mtu_share) && !world.fleet.hosts[0].starts_unmanaged;
        route = {
            .delay = random.draw_duration(max_delay / 20, max_delay),
            .mtu = Timeline<uint32_t>(is_small ? random.draw_integer(1200, world.fleet.underlay_mtu)
                                               : world.fleet.underlay_mtu),
            .sends_icmp = random.draw_chance(0.5)};
      }
      for (auto& paths : link.paths) {
        for (Link::Path& path : paths) {
          path.route =
              random.draw_chance(first_route_share) ? 0 : random.draw_integer(0, kRouteCount - 1);
        }
      }
    }
  }
}

void Underlay::send_packet(Packet packet) {
  Scheduler& scheduler = world_.scheduler;
  packet.sent_at = scheduler.now();
  wire::TunnelHeader header = {};
  if (packet.destination < 0 || packet.destination >= world_.fleet.get_host_count() ||
      packet.destination == packet.source || !decode_packet(packet, header)) {
    scheduler.fail("P6 corrupted", "host {} sent an invalid packet to host {}", packet.source,
                   packet.destination);
  }
  // A too-big signal crosses the underlay when it follows a moved VM.
  const bool is_tenant_frame = !header.is_control && !parse_too_big_signal(header.frame);
  if (is_tenant_frame) {
    packet.frame_id = read_frame_id(header.frame);
  }
  if (scheduler.is_tracing()) {
    scheduler.trace("send {}", describe_packet(packet, header));
  }
  Link& link = get_link(packet.source, packet.destination);
  link.paths[packet.format][packet.get_port_index()].last_sent = scheduler.now();
  if (is_tenant_frame) {
    world_.stage_checker.on_frame_sent(packet);
    world_.delivery_checker.on_packet_sent(packet, header);
    world_.filter_checker.on_frame_sent(packet);
  } else if (header.is_control) {
    ++control_packet_count_;
    world_.stage_checker.on_control_message_sent(packet, header.frame);
    if (wire::peek_message_type(header.frame) == protocol::kRetransmissionRequest) {
      world_.history.pairs[packet.destination][packet.source].gap_request_times.push_back(
          scheduler.now());
    }
    while (auto trigger = triggers_.extract(wire::peek_message_type(header.frame).value())) {
      scheduler.run_after({}, std::bind_front(trigger.mapped(), packet.source, packet.destination));
    }
    if (recorded_packets_.size() < kMaxRecordedPacketCount) {
      recorded_packets_.push_back(packet);
    } else if (scheduler.random.draw_chance(0.1)) {
      scheduler.random.draw_element(recorded_packets_) = packet;
    }
    if (scheduler.random.draw_chance(link.control_loss_share)) {
      scheduler.trace("lost: control loss");
      return;
    }
    if (scheduler.random.draw_chance(link.control_duplication_share)) {
      forward_packet(packet);
    }
  }
  forward_packet(std::move(packet));
}

void Underlay::forward_packet(Packet packet) {
  Scheduler& scheduler = world_.scheduler;
  Link& link = get_link(packet.source, packet.destination);
  Link::Path& path = link.paths[packet.format][packet.get_port_index()];
  const Route& route = link.routes[path.route];
  if (link.block_counts[packet.format] > 0) {
    scheduler.trace("lost: blocked");
    world_.delivery_checker.excuse_packet(packet, kBlockedPathCause);
    return;
  }
  if (link.dead_route == path.route) {
    scheduler.trace("lost: black hole");
    world_.delivery_checker.excuse_packet(packet, kBlackHoleCause);
    return;
  }
  if (packet.get_outer_size() > route.mtu.get_value()) {
    scheduler.trace("lost: MTU {}", route.mtu.get_value());
    world_.delivery_checker.on_packet_too_big(packet);
    if (route.sends_icmp) {
      send_icmp_error(ErrorKind::kTooBig, std::move(packet), route.delay);
    }
    return;
  }
  const Duration jitter(scheduler.random.draw_integer(0, route.delay.count() / kJitterDivisor));
  path.last_arrival =
      std::max(path.last_arrival, scheduler.now() + route.delay + route.extra_delay +
                                      link.format_delays[packet.format] + jitter);
  world_.filter_checker.on_packet_forwarded(packet, path.last_arrival);
  scheduler.run_at(path.last_arrival, [this, packet = std::move(packet)]() mutable {
    deliver_packet(std::move(packet));
  });
}

void Underlay::deliver_packet(Packet packet) {
  Host& host = *world_.hosts[packet.destination];
  const Instant now = world_.scheduler.now();
  Instant& latest = get_link(packet.source, packet.destination).latest_delivered_send_time;
  packet.overtaken_at = latest > packet.sent_at ? std::optional(now) : std::nullopt;
  latest = std::max(latest, packet.sent_at);
  const bool is_bound = wire::has_format(host.get_bound_formats(), packet.format);
  packet.has_expired = now - packet.sent_at > protocol::kMaxPacketLifetime;
  // Leases and reboots may assume the packet lifetime. Order between running hosts may not.
  if (packet.frame_id && packet.has_expired &&
      (!is_bound ||
       std::max(world_.history.hosts[packet.source].last_reboot_time,
                world_.history.hosts[packet.destination].last_reboot_time) >= packet.sent_at)) {
    world_.delivery_checker.excuse_packet(packet, "excused: delay");
    return;
  }
  if ((host.get_classifier() != nullptr && host.get_classifier()->receive_packet(packet)) ||
      host.receive_starting_packet(packet)) {
    return;
  }
  if (is_bound) {
    host.receive_packet(std::move(packet));
    return;
  }
  if (host.get_bound_formats() != 0 && packet.frame_id) {
    world_.scheduler.fail("P1 format mismatch",
                          "frame {} reached live host {}, whose build lacks {}", *packet.frame_id,
                          packet.destination, wire::kFormatInfo[packet.format].name);
  }
  world_.delivery_checker.excuse_packet(packet, "excused: receiver not live");
  if (host.sends_port_unreachable()) {
    Link& link = get_link(packet.destination, packet.source);
    if (link.get_blocked_formats() != wire::kAllFormats) {
      send_icmp_error(ErrorKind::kPortUnreachable, std::move(packet), link.routes[0].delay);
    }
  }
}

void Underlay::send_icmp_error(ErrorKind kind, Packet packet, Duration delay) {
  packet.payload.resize(std::min(packet.payload.size(), kMaxQuoteSize));
  world_.scheduler.run_after(delay, [this, kind, packet = std::move(packet)] {
    world_.hosts[packet.source]->receive_icmp_error(kind, packet);
  });
}

void Underlay::run_after_message(wire::MessageType type, MessageAction action) {
  const auto run_once = [pending = std::make_shared<MessageAction>(std::move(action))](
                            int source, int destination) {
    if (*pending) {
      std::exchange(*pending, nullptr)(source, destination);
    }
  };
  triggers_.emplace(type, run_once);
  world_.scheduler.run_after(kTriggerTimeout, std::bind_front(run_once, 0, 1));
}

void Underlay::replay_control_packet() {
  if (!recorded_packets_.empty()) {
    const Packet& packet = world_.scheduler.random.draw_element(recorded_packets_);
    if (world_.scheduler.is_tracing()) {
      wire::TunnelHeader header = {};
      decode_packet(packet, header);
      world_.scheduler.trace("replay {}", describe_packet(packet, header));
    }
    forward_packet(packet);
  }
}

void Underlay::forge_icmp_error() {
  Random& random = world_.scheduler.random;
  if (!recorded_packets_.empty()) {
    Packet packet = random.draw_element(recorded_packets_);
    if (random.draw_chance(0.3)) {
      random.draw_element(packet.payload) ^= 0x55;
    }
    const ErrorKind kind = random.draw_choice({ErrorKind::kPortUnreachable, ErrorKind::kTooBig});
    // This one is exactly what an unmanaged host sends, and only a machine on the path can forge
    // it.
    const bool is_unmanaged_evidence =
        kind == ErrorKind::kPortUnreachable && packet.format == wire::kGeneve &&
        world_.fleet.hosts[packet.destination].starts_unmanaged &&
        !world_.hosts[packet.source]->has_rejoined_since_start() &&
        world_.scheduler.now() - packet.sent_at < protocol::kLeaseDuration;
    if (!is_unmanaged_evidence) {
      send_icmp_error(kind, std::move(packet), {});
    }
  }
}

}  // namespace overlay::simulation
