#include "tests/simulation/size_checker.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

/// How late a signal may be after an MTU falls, and how long it may be false after one rises.
constexpr Duration kSignalTimeout = 2s;
/// The same bound while round trips are slow or control messages are lost.
constexpr Duration kDegradedSignalTimeout = 8s;
/// Clock drift keeps a sender from placing a receiver's restart more exactly. The delay of
/// the reply that reports its uptime adds to this.
constexpr Duration kRestartUncertainty = 100ms;
/// A sender keeps a frame's headers for this long without contact.
constexpr Duration kRecordLifetime = 5s;

size_t get_overhead(wire::Format format, size_t tag_count) {
  constexpr size_t kBaseOverhead = 20 + 8 + 8 + 14;
  return kBaseOverhead + (format == wire::kGeneve && tag_count != 0 ? 4 + 4 * tag_count : 0);
}

bool is_explained_by_link(World& world, const FrameRecord& frame, uint32_t ip_mtu, uint32_t lanes,
                          int source, int destination) {
  const Instant now = world.scheduler.now();
  const Instant read_at = frame.read_at[source].value();
  const bool is_degraded = world.history.pairs[source][destination].is_degraded.has_value(
      read_at - kDegradedSignalTimeout, now, true);
  const Instant start = read_at - (is_degraded ? kDegradedSignalTimeout : kSignalTimeout);
  const VmSpec& vm = world.fleet.vms[world.fleet.flows[frame.flow].source_vm];
  const Link& link = world.underlay.get_link(source, destination);
  for (wire::Format format : wire::kFormats) {
    for (int port = 0; port < kSourcePortCount; ++port) {
      const Link::Path& path = link.paths[format][port];
      // The path to a stock host has a configured MTU. Any other must have been in use.
      const bool is_candidate =
          path.last_sent >= start ||
          (format == wire::kVxlan && world.fleet.hosts[destination].starts_unmanaged);
      if (!is_candidate || (lanes != 0 && (lanes >> port % wire::kLaneCount & 1) == 0)) {
        continue;
      }
      for (const std::vector<uint32_t>& tags : vm.tag_history) {
        const size_t overhead = get_overhead(
            format, world.fleet.networks[vm.network].omits_tags_to_fit ? 0 : tags.size());
        const size_t outer_size = std::max(frame.packet_size + overhead, frame.max_outer_size);
        const Timeline<uint32_t>& path_mtu = link.routes[path.route].mtu;
        if (ip_mtu + overhead < outer_size &&
            path_mtu.has_period(start, now,
                                [&](uint32_t mtu, Duration) { return outer_size > mtu; }) &&
            path_mtu.has_period(start, now,
                                [&](uint32_t mtu, Duration) { return ip_mtu + overhead <= mtu; })) {
          return true;
        }
      }
    }
  }
  return false;
}

bool has_outage(const World& world, const FrameRecord::SizeLoss& loss, Instant end) {
  const PairHistory& pair = world.history.pairs[loss.source][loss.destination];
  return pair.is_connected.has_value(loss.time, end, false) ||
         pair.is_blocked[loss.format].has_value(loss.time, end, true) ||
         pair.receiver_build_formats.has_period(loss.time, end,
                                                [&](wire::FormatSet formats, Duration) {
                                                  return !wire::has_format(formats, loss.format);
                                                });
}

bool is_degraded(const World& world, const FrameRecord::SizeLoss& loss) {
  return world.history.pairs[loss.source][loss.destination].is_degraded.has_value(
      loss.time - kSignalTimeout, loss.time + kSignalTimeout, true);
}

}  // namespace

void check_too_big_signal(World& world, const FrameRecord& frame, TooBigSignal signal,
                          uint32_t lanes) {
  const Instant now = world.scheduler.now();
  const FlowSpec& flow = world.fleet.flows[frame.flow];
  bool is_explained = false;
  for (int source = 0; source < world.fleet.get_host_count(); ++source) {
    for (int destination = 0; destination < world.fleet.get_host_count() && frame.read_at[source];
         ++destination) {
      const bool is_possible_destination =
          flow.destination_vm == kBroadcast || world.history.has_moved[flow.destination_vm] ||
          world.fleet.vms[flow.destination_vm].initial_host == destination;
      is_explained = is_explained || (source != destination && is_possible_destination &&
                                      is_explained_by_link(world, frame, signal.ip_mtu, lanes,
                                                           source, destination));
    }
  }
  if (!is_explained) {
    world.scheduler.fail("P5 false signal",
                         "frame {} of flow {} with {} IP bytes got a signal with MTU {}", signal.id,
                         frame.flow, frame.packet_size, signal.ip_mtu);
  }
  if (const auto& loss = frame.size_loss;
      loss && !frame.has_too_big_signal && now > loss->time + kSignalTimeout &&
      !has_outage(world, *loss, now) && !is_degraded(world, *loss) &&
      !world.history.is_guest_stalled[flow.source_vm].has_value(loss->time, now, true) &&
      !world.history.has_moved[flow.source_vm]) {
    world.scheduler.fail("P5 late signal", "frame {} was dropped at {:.6f}", signal.id,
                         to_seconds(loss->time));
  }
}

void check_silent_size_loss(World& world, const FrameRecord& frame, FrameId id) {
  const FrameRecord::SizeLoss& loss = frame.size_loss.value();
  // A filter, a slow path or a brief outage delays the signal, but does not excuse it.
  const bool is_delayed =
      is_degraded(world, loss) || has_outage(world, loss, loss.time + kSignalTimeout);
  const Instant deadline = loss.time + (is_delayed ? kDegradedSignalTimeout : kSignalTimeout);
  const Timeline<bool>& is_connected =
      world.history.pairs[loss.source][loss.destination].is_connected;
  const Duration uncertainty =
      kRestartUncertainty + (is_degraded(world, loss) ? protocol::kMaxPacketLifetime : Duration{});
  const auto has_crashed = [&](int host) {
    return std::ranges::any_of(world.history.crash_times[host], [&](Instant time) {
      return time >= loss.time - uncertainty && time <= deadline;
    });
  };
  // On a slow path a search takes longer than any such period of contact.
  const bool has_lost_contact =
      (is_degraded(world, loss) && is_connected.has_value(loss.time, deadline, false)) ||
      !is_connected.has_value(loss.time,
                              loss.time + (is_delayed ? kRecordLifetime : kSignalTimeout), true,
                              kSignalTimeout);
  if (!has_crashed(loss.source) && !has_crashed(loss.destination) && !has_lost_contact) {
    world.scheduler.fail("P5 silent",
                         "frame {} was dropped from h{} to h{} at {:.6f} and got no signal", id,
                         loss.source, loss.destination, to_seconds(loss.time));
  }
}

}  // namespace overlay::simulation
