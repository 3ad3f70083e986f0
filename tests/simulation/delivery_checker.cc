#include "tests/simulation/delivery_checker.h"

#include "tests/simulation/size_checker.h"
#include "tests/simulation/world.h"
#include "wire/headers.h"

namespace overlay::simulation {
namespace {

/// The ID of the frame that `packet` carries, or whose too-big signal it carries.
std::optional<FrameId> find_frame_id(const Packet& packet) {
  wire::TunnelHeader header = {};
  if (packet.frame_id ||
      kAllCodecs[packet.format]->decode_header(packet.payload, header) != wire::DecodeResult::kOk ||
      header.is_control) {
    return packet.frame_id;
  }
  const std::optional<TooBigSignal> signal = parse_too_big_signal(header.frame);
  return signal ? std::optional(signal->id) : std::nullopt;
}

bool is_repairable(const World& world, const FrameRecord& frame, const Packet& packet) {
  const Fleet& fleet = world.fleet;
  return packet.format == wire::kGeneve &&
         fleet.networks[fleet.vms[fleet.flows[frame.flow].source_vm].network].has_loss_repair;
}

}  // namespace

FrameId DeliveryChecker::add_frame(int flow, size_t packet_size) {
  const Fleet& fleet = world_.fleet;
  const FlowSpec& spec = fleet.flows[flow];
  FrameRecord& frame = frames_.emplace_back(
      FrameRecord{.flow = flow, .packet_size = packet_size, .sent_at = world_.scheduler.now()});
  for (int vm = 0; vm < std::ssize(fleet.vms); ++vm) {
    const bool is_addressed =
        spec.destination_vm == kBroadcast ? vm != spec.source_vm : vm == spec.destination_vm;
    if (!is_addressed || fleet.vms[vm].network != fleet.vms[spec.source_vm].network) {
      continue;
    }
    if (fleet.is_denied(spec.source_vm)) {
      frame.denied_vms.push_back(vm);
    } else {
      frame.copies.push_back({vm});
    }
  }
  return frames_.size() - 1;
}

FrameRecord& DeliveryChecker::get_frame(FrameId id) {
  if (id >= frames_.size()) {
    world_.scheduler.fail("P6 corrupted", "no guest sent frame {}", id);
  }
  return frames_[id];
}

void DeliveryChecker::on_frame_taken(int host, FrameId id) {
  FrameRecord& frame = get_frame(id);
  world_.scheduler.trace("h{} takes frame {} of flow {}, {} IP bytes", host, id, frame.flow,
                         frame.packet_size);
  const rule::Nanoseconds now = world_.scheduler.now().count();
  frame.visits.push_back({{static_cast<uint32_t>(host), {now, now}}});
}

void DeliveryChecker::on_packet_sent(const Packet& packet, const wire::TunnelHeader& header) {
  const FrameId id = packet.frame_id.value();
  FrameRecord& frame = get_frame(id);
  const FlowSpec& flow = world_.fleet.flows[frame.flow];
  const VmSpec& vm = world_.fleet.vms[flow.source_vm];
  if (flow.destination_vm != kBroadcast &&
      header.frame.size() == wire::kEthernetHeaderSize + frame.packet_size) {
    for (FrameRecord::Visit& visit : frame.visits) {
      visit.has_left |= static_cast<int>(visit.location.host) == packet.source;
    }
  }
  frame.paths.emplace_back(packet.source, packet.source_port, packet.format);
  frame.destinations.push_back(packet.destination);
  frame.max_outer_size = std::max(frame.max_outer_size, packet.get_outer_size());
  if (header.vni != world_.fleet.get_vni(flow.source_vm)) {
    world_.scheduler.fail("P2 wrong network", "frame {} was sent with VNI {}", id, header.vni);
  }
  std::vector<uint32_t> tags;
  for (size_t offset = 0; offset < header.tags.size(); offset += 4) {
    tags.push_back(wire::load_big_endian<uint32_t>(&header.tags[offset]));
  }
  const bool may_omit_tags =
      packet.format == wire::kVxlan ||
      (world_.fleet.networks[vm.network].omits_tags_to_fit && frame.packet_size > 1000);
  if (!(tags.empty() && may_omit_tags) && std::ranges::count(vm.tag_history, tags) == 0) {
    world_.scheduler.fail("P6 wrong tag", "frame {} was sent with {} tags that its VM never had",
                          id, tags.size());
  }
}

void DeliveryChecker::on_packet_too_big(const Packet& packet) {
  if (packet.frame_id) {
    get_frame(*packet.frame_id).size_loss = {world_.scheduler.now(), packet.source,
                                             packet.destination};
  }
}

void DeliveryChecker::on_packet_read(const Packet& packet) {
  if (!packet.frame_id) {
    return;
  }
  const Instant now = world_.scheduler.now();
  rule::Location location = {
      static_cast<uint32_t>(packet.destination), {now.count(), now.count()}, packet.source};
  if (world_.checks_resend) {
    read_send_times_[{packet.source, packet.destination, packet.source_port, packet.format}].insert(
        packet.sent_at);
  }
  location.is_numbered = is_repairable(world_, get_frame(*packet.frame_id), packet);
  if (packet.overtaken_at) {
    location.overtaking = {rule::Effect::kLatency,
                           "excused: delay",
                           {packet.sent_at.count(), packet.overtaken_at->count()}};
  }
  get_frame(*packet.frame_id).visits.push_back({location});
  if (packet.has_expired) {
    expired_frame_times_[packet.destination] = now;
    excuse_packet(packet, "excused: delay");
  }
}

void DeliveryChecker::excuse_packet(const Packet& packet, const char* cause) {
  if (const std::optional<FrameId> id = find_frame_id(packet)) {
    get_frame(*id).drops.push_back({world_.scheduler.now(), packet.source, packet.destination,
                                    cause, is_repairable(world_, get_frame(*id), packet),
                                    packet.source_port, packet.format, packet.sent_at});
  }
}

bool DeliveryChecker::is_overtaken(const FrameRecord::Drop& drop, Duration interval) const {
  const auto path =
      read_send_times_.find({drop.source, drop.destination, drop.source_port, drop.format});
  if (path == read_send_times_.end()) {
    return false;
  }
  const auto next = path->second.lower_bound(drop.sent_at);
  return next != path->second.end() && *next <= drop.sent_at + interval;
}

void DeliveryChecker::on_host_killed(int host) {
  for (FrameRecord& frame : frames_) {
    for (auto& [location, has_left] : frame.visits) {
      if (static_cast<int>(location.host) == host) {
        location.departure_time = std::min(location.departure_time, world_.scheduler.now().count());
      }
    }
  }
}

void DeliveryChecker::on_counter_raised(int host, datapath::Counter counter, uint64_t increase) {
  using namespace datapath;
  const std::string_view name = kCounterInfo[counter].name;
  world_.scheduler.statistics[name] += increase;
  if (name.starts_with("drop_")) {
    world_.scheduler.trace("h{} counts {} {}", host, increase, name);
  }
  if (counter == kDropFormatMismatch && expired_frame_times_[host] != world_.scheduler.now()) {
    world_.scheduler.fail("P1 format mismatch", "host {} dropped a frame in a closed format", host);
  } else if (counter == kDropUnsupportedOption || counter == kDropSpoofedSource ||
             counter == kDropHoldOverflow) {
    world_.scheduler.fail("P6 lost", "host {} counted {}", host, name);
  }
}

bool DeliveryChecker::is_older_than_guest(FrameId id, int vm) const {
  const FrameRecord& frame = frames_[id];
  const int host = world_.guests[vm]->get_host();
  const Instant reboot_time = world_.history.hosts[host].last_reboot_time;
  const auto has_followed_reboot = [&](const FrameRecord& other) {
    const auto copy = std::ranges::find(other.copies, vm, &FrameRecord::Copy::vm);
    return other.flow == frame.flow && copy != other.copies.end() && copy->received_size != 0 &&
           copy->delivered_at.value_or(kEndOfTime) >= reboot_time;
  };
  return world_.scheduler.now() - frame.sent_at > protocol::kMaxPacketLifetime &&
         world_.history.guest_host[vm].has_value(reboot_time, reboot_time, host) &&
         std::none_of(frames_.begin() + static_cast<ptrdiff_t>(id) + 1, frames_.end(),
                      has_followed_reboot);
}

void DeliveryChecker::on_guest_received(int vm, wire::Bytes bytes) {
  Scheduler& scheduler = world_.scheduler;
  if (const std::optional<TooBigSignal> signal = parse_too_big_signal(bytes)) {
    on_too_big_signal(vm, *signal);
    return;
  }
  const FrameId id = read_frame_id(bytes);
  FrameRecord& frame = get_frame(id);
  scheduler.trace("vm{} receives frame {}", vm, id);
  const auto copy = std::ranges::find(frame.copies, vm, &FrameRecord::Copy::vm);
  if (copy == frame.copies.end()) {
    scheduler.fail("P2 wrong VM", "frame {} of flow {} reached vm{}", id, frame.flow, vm);
  }
  const std::optional<FramePart> part =
      match_frame_part(build_test_frame(world_.fleet, frame.flow, id, frame.packet_size), bytes);
  if (!part) {
    scheduler.fail("P6 corrupted", "frame {} reached vm{} with other contents", id, vm);
  }
  const ptrdiff_t run = world_.history.get_run(vm, scheduler.now());
  if (copy->run != run) {
    *copy = {.vm = vm, .run = run};
  }
  if (copy->delivered_at) {
    scheduler.fail("P6 duplicated", "frame {} of flow {} reached vm{} twice", id, frame.flow, vm);
  }
  const std::pair position(id, part->offset);
  const ptrdiff_t source_run =
      world_.history.get_run(world_.fleet.flows[frame.flow].source_vm, frame.sent_at);
  const auto [last, is_first] =
      last_received_.try_emplace({frame.flow, vm, source_run, run}, position);
  if (!is_first && position <= last->second &&
      (id == last->second.first || !is_older_than_guest(id, vm))) {
    scheduler.fail("P3 reordered", "frame {} of flow {} reached vm{} after frame {}", id,
                   frame.flow, vm, last->second.first);
  }
  last->second = std::max(last->second, position);
  copy->received_size += part->size;
  if (part->is_last && copy->received_size == part->offset + part->size) {
    copy->delivered_at = scheduler.now();
  }
}

void DeliveryChecker::on_too_big_signal(int vm, TooBigSignal signal) {
  FrameRecord& frame = get_frame(signal.id);
  world_.scheduler.trace("vm{} is told that frame {} exceeds MTU {}", vm, signal.id, signal.ip_mtu);
  if (vm != world_.fleet.flows[frame.flow].source_vm) {
    world_.scheduler.fail("P2 wrong VM", "the signal for frame {} reached vm{}", signal.id, vm);
  }
  check_too_big_signal(world_, frame, signal);
  frame.signalled_at = frame.signalled_at.value_or(world_.scheduler.now());
}

void DeliveryChecker::on_suspected_too_big(int vm, FrameId id) {
  FrameRecord& frame = get_frame(id);
  world_.scheduler.trace("vm{} is told that frame {} may have been too big", vm, id);
  if (vm != world_.fleet.flows[frame.flow].source_vm) {
    world_.scheduler.fail("P2 wrong VM", "the suspected signal for frame {} reached vm{}", id, vm);
  }
  frame.is_suspected = true;
  if (frame.size_loss) {
    frame.signalled_at = frame.signalled_at.value_or(world_.scheduler.now());
  }
}

}  // namespace overlay::simulation
