#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

bool is_connected(World& world, int source, int destination) {
  const Host& sender = *world.hosts[source];
  const Host& receiver = *world.hosts[destination];
  if (!sender.is_serving() || !receiver.is_serving()) {
    return false;
  }
  const wire::FormatSet blocked =
      world.underlay.get_link(source, destination).get_blocked_formats();
  const wire::FormatSet blocked_back =
      world.underlay.get_link(destination, source).get_blocked_formats();
  if (source == destination || (blocked | blocked_back) == 0) {
    return true;  // P1: whatever the stages and builds are.
  }
  const std::optional<schema::Stage> sender_stage = sender.get_stage();
  const std::optional<schema::Stage> receiver_stage = receiver.get_stage();
  if (!sender_stage || !receiver_stage) {
    return false;
  }
  const wire::FormatSet shared = sender.get_build_formats() & receiver.get_build_formats();
  const wire::FormatSet usable = shared & protocol::kStageInfo[*sender_stage].sent_formats &
                                 protocol::kStageInfo[*receiver_stage].accepted_formats;
  return (usable & ~blocked) != 0 && (shared & ~blocked_back) != 0;
}

void record_pair(World& world, int source, int destination) {
  const Instant now = world.scheduler.now();
  const Link& link = world.underlay.get_link(source, destination);
  const Link& return_link = world.underlay.get_link(destination, source);
  PairHistory& pair = world.history.pairs[source][destination];
  pair.is_connected.set_value(now, is_connected(world, source, destination));
  pair.is_cut.set_value(now, !pair.is_connected.get_value() && world.hosts[source]->is_serving() &&
                                 world.hosts[destination]->is_serving());
  pair.extra_round_trip.set_value(now,
                                  link.get_max_extra_delay() + return_link.get_max_extra_delay());
  pair.control_loss_share.set_value(
      now, std::max(link.control_loss_share, return_link.control_loss_share));
  pair.is_degraded.set_value(now, pair.extra_round_trip.get_value() > kDegradedRoundTrip ||
                                      pair.control_loss_share.get_value() > kDegradedLossShare);
  for (wire::Format format : wire::kFormats) {
    pair.is_blocked[format].set_value(now, link.block_counts[format] > 0);
  }
  pair.has_unbound_port.set_value(now, (world.hosts[source]->get_build_formats() &
                                        ~world.hosts[destination]->get_build_formats()) != 0);
  pair.has_dead_route.set_value(now, link.dead_route.has_value());
}

}  // namespace

World::World(uint64_t seed, bool is_tracing, int loss_repair_network_count)
    : scheduler(seed, is_tracing), fleet(scheduler.random, loss_repair_network_count) {
  for (int vm = 0; vm < std::ssize(fleet.vms); ++vm) {
    guests.push_back(std::make_unique<Guest>(*this, vm));
    scheduler.trace("vm{}: network {}, h{}, {} tags", vm, fleet.vms[vm].network,
                    fleet.vms[vm].initial_host, fleet.vms[vm].tag_history[0].size());
  }
  for (int host = 0; host < fleet.get_host_count(); ++host) {
    hosts.push_back(std::make_unique<Host>(*this, host));
    const HostSpec& spec = fleet.hosts[host];
    scheduler.trace("h{}: {} workers, clock rate {}, poll latency {:.6f}, unmanaged {}", host,
                    spec.worker_count, spec.clock_rate, to_seconds(spec.max_poll_latency),
                    spec.starts_unmanaged);
  }
  for (int flow = 0; flow < std::ssize(fleet.flows); ++flow) {
    const FlowSpec& spec = fleet.flows[flow];
    scheduler.trace("flow {}: vm{} to vm{}, kind {}", flow, spec.source_vm, spec.destination_vm,
                    static_cast<int>(spec.kind));
  }
  record_connectivity();
}

void World::record_connectivity() {
  for (int source = 0; source < fleet.get_host_count(); ++source) {
    HostHistory& host = history.hosts[source];
    host.is_down.set_value(scheduler.now(), hosts[source]->get_bound_formats() == 0);
    host.is_paused.set_value(scheduler.now(), hosts[source]->is_suspended());
    if (hosts[source]->has_process()) {
      host.table_revision.set_value(scheduler.now(), hosts[source]->get_table_revision());
    }
    for (int destination = 0; destination < fleet.get_host_count(); ++destination) {
      record_pair(*this, source, destination);
      filter_checker.on_connectivity_changed(source, destination);
    }
  }
}

void World::start_bursts(int host) {
  for (int flow = 0; flow < std::ssize(fleet.flows); ++flow) {
    const FlowSpec& spec = fleet.flows[flow];
    const bool uses_host = spec.destination_vm == kBroadcast ||
                           guests[spec.source_vm]->get_host() == host ||
                           guests[spec.destination_vm]->get_host() == host;
    if (uses_host && scheduler.random.draw_chance(flow == 0 ? 0.6 : 0.2)) {
      scheduler.run_after({},
                          [this, flow] { guests[fleet.flows[flow].source_vm]->start_burst(flow); });
    }
  }
}

}  // namespace overlay::simulation
