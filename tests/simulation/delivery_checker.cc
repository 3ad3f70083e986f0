#include "tests/simulation/delivery_checker.h"

#include "tests/simulation/size_checker.h"
#include "tests/simulation/world.h"
#include "wire/headers.h"

namespace overlay::simulation {
namespace {

constexpr Duration kHoldTimeout = 5s;
constexpr Duration kMinHoldTimeout = kHoldTimeout * 98 / 100;
/// A host looks for expired frames every 250 ms.
constexpr Duration kExpiryDelay = 400ms;
/// A pair that is connected for this long must forward what it holds: it may have to wait out the
/// packet lifetime, and then needs a lease and an MTU.
constexpr Duration kRecoveryTime = 3s;
/// Covers a lease and two MTU searches on the slowest paths, and is less than the packet lifetime.
constexpr Duration kMaxDelay = 1500ms;
/// A move gives up only frames that are at least this old.
constexpr Duration kMinLateAge = 3s;

}  // namespace

FrameId DeliveryChecker::add_frame(int flow, size_t packet_size) {
  const Fleet& fleet = world_.fleet;
  const FlowSpec& spec = fleet.flows[flow];
  FrameRecord& frame = frames_.emplace_back(FrameRecord{.flow = flow, .packet_size = packet_size});
  for (int vm = 0; vm < std::ssize(fleet.vms) && !fleet.is_denied(spec.source_vm); ++vm) {
    const bool is_addressed =
        spec.destination_vm == kBroadcast ? vm != spec.source_vm : vm == spec.destination_vm;
    if (is_addressed && fleet.vms[vm].network == fleet.vms[spec.source_vm].network) {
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
  frame.taken_at = frame.first_read_at[host] = frame.read_at[host] = world_.scheduler.now();
  frame.is_held[host] = true;
}

void DeliveryChecker::on_packet_sent(const Packet& packet, const wire::TunnelHeader& header) {
  const FrameId id = packet.frame_id.value();
  FrameRecord& frame = get_frame(id);
  const FlowSpec& flow = world_.fleet.flows[frame.flow];
  const VmSpec& vm = world_.fleet.vms[flow.source_vm];
  if (flow.destination_vm != kBroadcast &&
      header.frame.size() == wire::kEthernetHeaderSize + frame.packet_size) {
    frame.is_held[packet.source] = false;
  }
  frame.max_outer_size = std::max(frame.max_outer_size, packet.get_outer_size());
  if (!world_.hosts[packet.source]->is_unmanaged()) {
    flow_lanes_[frame.flow] |= 1U << packet.source_port % wire::kLaneCount;
  }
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

void DeliveryChecker::on_packet_too_big(const Packet& packet, int route) {
  if (packet.frame_id) {
    get_frame(*packet.frame_id).size_loss = {
        world_.scheduler.now(), packet.source, packet.destination,
        packet.format,          route,         packet.get_outer_size()};
  }
}

void DeliveryChecker::on_packet_read(const Packet& packet) {
  if (!packet.frame_id) {
    return;
  }
  const Instant now = world_.scheduler.now();
  FrameRecord& frame = get_frame(*packet.frame_id);
  frame.first_read_at[packet.destination] = frame.first_read_at[packet.destination].value_or(now);
  frame.read_at[packet.destination] = now;
  frame.is_held[packet.destination] = true;
  // The format was blocked behind this packet, so the sender may have had it fenced.
  if (world_.history.pairs[packet.source][packet.destination].is_blocked[packet.format].has_value(
          frame.read_at[packet.source].value(), now, true) &&
      world_.history.pairs[packet.source][packet.destination].is_degraded.has_value(
          frame.read_at[packet.source].value() - protocol::kMaxPacketLifetime, now, true)) {
    excuse_packet(packet, "excused: straggler on a blocked format");
  }
}

void DeliveryChecker::excuse_packet(const Packet& packet, const char* excuse) {
  if (packet.frame_id) {
    FrameRecord& frame = get_frame(*packet.frame_id);
    frame.was_dropped = true;
    for (FrameRecord::Copy& copy : frame.copies) {
      if (world_.history.placements[copy.vm][packet.destination].is_located.has_value(
              frame.taken_at.value(), world_.scheduler.now(), true)) {
        copy.excuse = excuse;
      }
    }
  }
}

void DeliveryChecker::on_host_killed(int host) {
  for (FrameRecord& frame : frames_) {
    if (std::exchange(frame.is_held[host], false)) {
      for (FrameRecord::Copy& copy : frame.copies) {
        copy.excuse = "excused: killed host";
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
    drop_times_[{host, counter}].insert(world_.scheduler.now());
  }
  if (counter == kDropHoldTimeout || counter == kDropPortOverflow) {
    last_timeouts_[host] = world_.scheduler.now();
  } else if (counter == kDropFormatMismatch) {
    world_.scheduler.fail("P1 format mismatch", "host {} dropped a frame in a closed format", host);
  } else if (counter == kDropUnsupportedOption || counter == kDropSpoofedSource ||
             counter == kDropHoldOverflow) {
    world_.scheduler.fail("P6 lost", "host {} counted {}", host, name);
  }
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
  if (copy->is_delivered && has_met_stale_tables(frame, vm) &&
      world_.fleet.flows[frame.flow].destination_vm == kBroadcast) {
    ++scheduler.statistics["excused: broadcast repeated by stale tables"];
    return;
  }
  if (copy->is_delivered) {
    scheduler.fail("P6 duplicated", "frame {} of flow {} reached vm{} twice", id, frame.flow, vm);
  }
  const std::pair position(id, part->offset);
  const auto [last, is_first] = last_received_.try_emplace({frame.flow, vm}, position);
  if (!is_first && position <= last->second && !has_met_stale_tables(frame, vm) &&
      !has_met_stale_tables(frames_[last->second.first], vm)) {
    scheduler.fail("P3 reordered", "frame {} of flow {} reached vm{} after frame {}", id,
                   frame.flow, vm, last->second.first);
  }
  last->second = std::max(last->second, position);
  check_delay(frame, id, vm);
  copy->received_size += part->size;
  copy->is_delivered = part->is_last && copy->received_size == part->offset + part->size;
}

void DeliveryChecker::check_delay(const FrameRecord& frame, FrameId id, int vm) const {
  const History& history = world_.history;
  const Instant start = frame.taken_at.value();
  const Instant now = world_.scheduler.now();
  const int source_vm = world_.fleet.flows[frame.flow].source_vm;
  if (now - start <= kMaxDelay || history.has_moved[vm] || history.has_moved[source_vm] ||
      history.is_guest_stalled[vm].has_value(start, now, true)) {
    return;
  }
  const int source = world_.fleet.vms[source_vm].initial_host;
  const int destination = world_.fleet.vms[vm].initial_host;
  const PairHistory& pair = history.pairs[source][destination];
  const auto was_true = [&](const Timeline<bool>& timeline) {
    return timeline.has_value(start - kRecoveryTime, now, true);
  };
  if (!pair.is_connected.has_value(start, now, false) && !was_true(pair.is_degraded) &&
      std::ranges::none_of(pair.is_blocked, was_true) &&
      std::ranges::none_of(history.pairs[destination][source].is_blocked, was_true)) {
    world_.scheduler.fail("P6 delayed", "frame {} was taken at {:.6f}", id, to_seconds(start));
  }
}

void DeliveryChecker::on_too_big_signal(int vm, TooBigSignal signal) {
  FrameRecord& frame = get_frame(signal.id);
  world_.scheduler.trace("vm{} is told that frame {} exceeds MTU {}", vm, signal.id, signal.ip_mtu);
  if (vm != world_.fleet.flows[frame.flow].source_vm) {
    world_.scheduler.fail("P2 wrong VM", "the signal for frame {} reached vm{}", signal.id, vm);
  }
  check_too_big_signal(world_, frame, signal, flow_lanes_[frame.flow]);
  frame.has_too_big_signal = true;
}

void DeliveryChecker::on_suspected_too_big(int vm, FrameId id) {
  FrameRecord& frame = get_frame(id);
  world_.scheduler.trace("vm{} is told that frame {} may have been too big", vm, id);
  if (vm != world_.fleet.flows[frame.flow].source_vm) {
    world_.scheduler.fail("P2 wrong VM", "the suspected signal for frame {} reached vm{}", id, vm);
  }
  frame.has_too_big_signal |= frame.size_loss.has_value();
  frame.suspecting_vm = vm;
}

bool DeliveryChecker::has_met_stale_tables(const FrameRecord& frame, int vm,
                                           Timeline<bool> PlacementHistory::*flag) const {
  for (int moved_vm : {vm, world_.fleet.flows[frame.flow].source_vm}) {
    for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
      if (frame.read_at[host] &&
          (world_.history.placements[moved_vm][host].*flag)
              .has_value(*frame.first_read_at[host], *frame.read_at[host] + kHoldTimeout, true)) {
        return true;
      }
    }
  }
  return false;
}

bool DeliveryChecker::has_outage_toward(int vm, int host, Instant start, Instant end) const {
  for (int destination = 0; destination < world_.fleet.get_host_count(); ++destination) {
    const PairHistory& pair = world_.history.pairs[host][destination];
    if (world_.history.placements[vm][destination].is_located.has_value(start, end, true) &&
        (pair.is_connected.has_value(start, end, false) ||
         pair.is_degraded.has_value(start, end, true))) {
      return true;
    }
  }
  return false;
}

bool DeliveryChecker::was_refused_as_late(const FrameRecord& frame, int vm, int host) const {
  // It was refused on arrival, or when its holder learned of its own withdrawal.
  const Instant read_at = frame.read_at[host].value();
  // A host cannot tell that a broadcast was also for a VM that has left it.
  const Timeline<bool>& is_located = world_.history.placements[vm][host].is_located;
  if (world_.fleet.flows[frame.flow].destination_vm == kBroadcast &&
      is_located.has_value(*frame.taken_at, *frame.taken_at, true) &&
      is_located.has_value(*frame.taken_at, read_at, false)) {
    for (int sender = 0; sender < world_.fleet.get_host_count(); ++sender) {
      if (frame.read_at[sender] && world_.history.pairs[sender][host].is_degraded.has_value(
                                       *frame.taken_at, read_at, true)) {
        return true;
      }
    }
  }
  const auto times = drop_times_.find({host, datapath::kDropLateAfterMove});
  const Instant earliest_drop = std::max(read_at, *frame.taken_at + kMinLateAge);
  if (times == drop_times_.end() ||
      times->second.lower_bound(earliest_drop) == times->second.end()) {
    return false;
  }
  const Instant dropped_at = *times->second.lower_bound(earliest_drop);
  const Instant taken_at = frame.taken_at.value();
  if (dropped_at - read_at > 3 * kHoldTimeout &&
      !world_.history.pairs[host][host].is_connected.has_value(read_at, dropped_at, false)) {
    return false;
  }
  for (int holder = 0; holder < world_.fleet.get_host_count(); ++holder) {
    if (frame.read_at[holder] && has_outage_toward(vm, holder, taken_at, dropped_at)) {
      return true;
    }
  }
  return false;
}

bool DeliveryChecker::is_moving(int vm, Instant start, Instant end) const {
  return std::ranges::count_if(world_.history.placements[vm], [&](const auto& placement) {
           return placement.is_located.has_value(start, end, true);
         }) > 1;
}

bool DeliveryChecker::has_timed_out_after_move(const FrameRecord& frame, int vm, int host) const {
  const Instant read_at = frame.read_at[host].value();
  const int source_vm = world_.fleet.flows[frame.flow].source_vm;
  const auto times = drop_times_.find({host, datapath::kDropHoldTimeout});
  const auto is_explained = [&](Instant end) {
    // The frame joined its last queue then. It can wait for each of its two VMs before that.
    Instant start = std::max(read_at, end - kHoldTimeout - kExpiryDelay);
    // A paused host drops nothing until it resumes, so the frame may have joined before the pause.
    const auto is_paused_since = [&](Instant time) {
      return !world_.history.pairs[host][host].is_connected.has_value(time, end - 1ms, true);
    };
    const auto is_either_moving = [&](Instant time) {
      return is_moving(vm, time - kExpiryDelay, end) ||
             is_moving(source_vm, time - kExpiryDelay, end);
    };
    while (!is_either_moving(start) && start - kExpiryDelay > read_at &&
           is_paused_since(start + kHoldTimeout)) {
      start -= kExpiryDelay;
    }
    const Instant deadline = read_at + 3 * kHoldTimeout;
    // A pause also postpones the end of those two waits, and with it the start of the last one.
    const Instant latest_start = deadline - kHoldTimeout;
    const bool was_start_postponed =
        start > latest_start &&
        !world_.history.pairs[host][host].is_connected.has_value(latest_start, start, true);
    return (end <= deadline || is_paused_since(deadline) || was_start_postponed) &&
           is_either_moving(start) &&
           (has_waited_out_outage(frame, vm, host, start, end) ||
            // A stalled drain ends just before its frames expire, if the new host answers then.
            has_outage_toward(vm, host, end - 2 * kExpiryDelay, end));
  };
  return times != drop_times_.end() &&
         std::any_of(times->second.lower_bound(read_at + kMinHoldTimeout), times->second.end(),
                     is_explained);
}

bool DeliveryChecker::has_timed_out(const FrameRecord& frame, int vm, int host) const {
  const FlowSpec& flow = world_.fleet.flows[frame.flow];
  // A move does not wait the whole timeout for the frames from its VM, or for earlier broadcasts.
  const auto is_awaited_by_move = [&](Instant start) {
    for (int other = 0; other < std::ssize(world_.fleet.vms); ++other) {
      const bool is_awaiting = other == flow.source_vm ||
                               (flow.destination_vm == kBroadcast &&
                                world_.fleet.vms[other].network == world_.fleet.vms[vm].network);
      if (is_awaiting && is_moving(other, frame.taken_at.value(), start + kHoldTimeout)) {
        return true;
      }
    }
    return false;
  };
  const auto has_waited = [&](Instant start, Duration duration) {
    return has_waited_out_outage(frame, vm, host, start, start + duration);
  };
  const Instant first_read_at = frame.first_read_at[host].value();
  const Instant read_at = frame.read_at[host].value();
  return has_waited(first_read_at, kMinHoldTimeout) || has_waited(read_at, kMinHoldTimeout) ||
         (last_timeouts_[host] >= read_at &&
          std::ranges::any_of(
              std::array{frame.taken_at.value(), first_read_at, read_at}, [&](Instant start) {
                return is_awaited_by_move(start) && has_waited(start, protocol::kMaxPacketLifetime);
              }));
}

bool DeliveryChecker::has_waited_out_outage(const FrameRecord& frame, int vm, int host,
                                            Instant start, Instant end) const {
  const History& history = world_.history;
  if (last_timeouts_[host] < end) {
    return false;
  }
  if (history.is_guest_stalled[vm].has_value(start, end, true) &&
      history.pairs[host][host].is_connected.has_value(start, end, false)) {
    return true;  // The host paused before the guest read again.
  }
  for (int destination = 0; destination < world_.fleet.get_host_count(); ++destination) {
    const PairHistory& pair = history.pairs[host][destination];
    if (history.placements[vm][destination].is_located.has_value(frame.taken_at.value(), end,
                                                                 true) &&
        (!pair.is_connected.has_value(start, end, true, std::min(kRecoveryTime, end - start)) ||
         pair.is_degraded.has_value(start, end, true))) {
      return true;
    }
  }
  return false;
}

const char* DeliveryChecker::find_excuse(const FrameRecord& frame,
                                         const FrameRecord::Copy& copy) const {
  if (copy.excuse != nullptr) {
    return copy.excuse;
  }
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    if (frame.is_held[host] &&
        (has_timed_out(frame, copy.vm, host) || has_timed_out_after_move(frame, copy.vm, host))) {
      return "excused: held through an outage";
    }
    if (frame.is_held[host] && was_refused_as_late(frame, copy.vm, host)) {
      return "excused: late after a move";
    }
  }
  if (has_met_stale_tables(frame, copy.vm)) {
    return "excused: missed move";
  }
  return has_met_stale_tables(frame, copy.vm, &PlacementHistory::has_missed_retarget)
             ? "excused: missed retarget"
             : nullptr;
}

void DeliveryChecker::check_all_frames() const {
  auto& statistics = world_.scheduler.statistics;
  for (size_t id = 0; id < frames_.size(); ++id) {
    const FrameRecord& frame = frames_[id];
    if (!frame.taken_at) {
      world_.scheduler.fail("P6 lost", "no host took frame {} of flow {}", id, frame.flow);
    }
    // Judged last, because a frame in a fenced format is lost before it reaches its receiver.
    const auto is_excused = [&](const FrameRecord::Copy& copy) {
      return find_excuse(frame, copy) != nullptr;
    };
    if (frame.suspecting_vm && !frame.size_loss && !frame.was_dropped &&
        std::ranges::none_of(frame.copies, is_excused) &&
        !has_met_stale_tables(frame, *frame.suspecting_vm)) {
      world_.scheduler.fail("P5 false suspicion", "frame {} was not lost", id);
    }
    for (const FrameRecord::Copy& copy : frame.copies) {
      if (copy.is_delivered || frame.has_too_big_signal) {
        ++statistics[copy.is_delivered ? "frames delivered" : "frames refused as too big"];
      } else if (const char* excuse = find_excuse(frame, copy)) {
        ++statistics[excuse];
      } else if (frame.size_loss) {
        check_silent_size_loss(world_, frame, id);
        ++statistics["excused: too big during an outage"];
      } else {
        world_.scheduler.fail("P6 lost", "frame {} of flow {}, taken at {:.6f}, never reached vm{}",
                              id, frame.flow, to_seconds(*frame.taken_at), copy.vm);
      }
    }
  }
}

}  // namespace overlay::simulation
