#include "tests/simulation/size_checker.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

/// How long a signal may be false after an MTU rises.
constexpr Duration kSignalTimeout = 2s;
/// The same bound while round trips are slow or control messages are lost.
constexpr Duration kDegradedSignalTimeout = 8s;

size_t get_overhead(wire::Format format, size_t tag_count, bool has_loss_repair) {
  constexpr size_t kBaseOverhead = 20 + 8 + 8 + 14;
  return kBaseOverhead + (format == wire::kGeneve && tag_count != 0 ? 4 + 4 * tag_count : 0) +
         (format == wire::kGeneve && has_loss_repair ? 12 : 0);
}

using Period = std::pair<Instant, Instant>;

/// True if no fault can have kept a probe or its reply from passing.
bool is_pair_undisturbed(const World& world, int source, int destination, Period period) {
  const auto is_ever_set = [&](const auto& timeline) {
    return timeline.has_period(period.first, period.second,
                               [](auto value, Duration) { return value != decltype(value){}; });
  };
  const PairHistory& pair = world.history.pairs[source][destination];
  const HostHistory& host = world.history.hosts[source];
  return !world.fleet.hosts[source].starts_unmanaged && !is_ever_set(host.is_down) &&
         !is_ever_set(host.is_paused) && !is_ever_set(pair.control_loss_share) &&
         !is_ever_set(pair.extra_round_trip) && !is_ever_set(pair.has_dead_route) &&
         std::ranges::none_of(pair.is_blocked, is_ever_set);
}

/// True if a source port of the same worker carried `outer_size` throughout `period`.
bool has_wider_path(const Link& link, wire::Format format, int port, size_t outer_size,
                    Period period) {
  const auto paths =
      std::span(link.paths[format]).subspan(port - port % wire::kLaneCount, wire::kLaneCount);
  return std::ranges::any_of(paths, [&](const Link::Path& path) {
    return !link.routes[path.route].mtu.has_period(
        period.first, period.second, [&](uint32_t mtu, Duration) { return mtu < outer_size; });
  });
}

bool is_explained_by_link(World& world, const FrameRecord& frame, uint32_t ip_mtu,
                          const rule::Location& location, int destination) {
  const int source = static_cast<int>(location.host);
  const Instant now = world.scheduler.now();
  const Instant read_at(location.arrival_time.start);
  const bool is_degraded = world.history.pairs[source][destination].is_degraded.has_value(
      read_at - kDegradedSignalTimeout, now, true);
  const Instant start = read_at - (is_degraded ? kDegradedSignalTimeout : kSignalTimeout);
  const VmSpec& vm = world.fleet.vms[world.fleet.flows[frame.flow].source_vm];
  const Link& link = world.underlay.get_link(source, destination);
  const Instant scan_start = read_at - kDegradedSignalTimeout;
  const bool is_undisturbed = is_pair_undisturbed(world, source, destination, {scan_start, now}) &&
                              is_pair_undisturbed(world, destination, source, {scan_start, now});
  for (wire::Format format : wire::kFormats) {
    for (int port = 0; port < kSourcePortCount; ++port) {
      const Link::Path& path = link.paths[format][port];
      // The path to an unmanaged host has a configured MTU. Any other must have been in use.
      const bool is_candidate =
          path.last_sent >= start ||
          (format == wire::kVxlan && world.fleet.hosts[destination].starts_unmanaged);
      if (!is_candidate) {
        continue;
      }
      for (const std::vector<uint32_t>& tags : vm.tag_history) {
        const size_t overhead = get_overhead(
            format, world.fleet.networks[vm.network].omits_tags_to_fit ? 0 : tags.size(),
            world.fleet.networks[vm.network].has_loss_repair);
        const size_t outer_size = std::max(frame.packet_size + overhead, frame.max_outer_size);
        const Timeline<uint32_t>& path_mtu = link.routes[path.route].mtu;
        if (ip_mtu + overhead < outer_size &&
            (frame.max_outer_size != 0 || !is_undisturbed ||
             !has_wider_path(link, format, port, outer_size, {scan_start, now})) &&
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

}  // namespace

void check_too_big_signal(World& world, const FrameRecord& frame, TooBigSignal signal) {
  const FlowSpec& flow = world.fleet.flows[frame.flow];
  bool is_explained = false;
  std::vector<rule::Location> locations;
  std::ranges::transform(frame.visits, std::back_inserter(locations),
                         &FrameRecord::Visit::location);
  // The VM's later hosts fetch its unsent frames, and may refuse them.
  for (int host = 0; host < world.fleet.get_host_count() && !locations.empty(); ++host) {
    if (world.history.guest_host[flow.source_vm].has_value(frame.sent_at, world.scheduler.now(),
                                                           host)) {
      locations.push_back({static_cast<uint32_t>(host), locations.front().arrival_time});
    }
  }
  for (const rule::Location& location : locations) {
    for (int destination = 0; destination < world.fleet.get_host_count(); ++destination) {
      const bool is_possible_destination =
          flow.destination_vm == kBroadcast ||
          world.history.placements[flow.destination_vm][destination].is_located.has_value(
              kLongAgo, world.scheduler.now(), true);
      is_explained = is_explained ||
                     (static_cast<int>(location.host) != destination && is_possible_destination &&
                      is_explained_by_link(world, frame, signal.ip_mtu, location, destination));
    }
  }
  if (!is_explained) {
    world.scheduler.fail("P5 false signal",
                         "frame {} of flow {} with {} IP bytes got a signal with MTU {}", signal.id,
                         frame.flow, frame.packet_size, signal.ip_mtu);
  }
}

}  // namespace overlay::simulation
