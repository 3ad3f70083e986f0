#include "datapath/adopted/kernel_sender.h"

#include <atomic>
#include <bit>

#include "datapath/adopted/transmit_admission.h"
#include "datapath/migration/outgoing_routes.h"
#include "datapath/pipeline_delivery.h"
#include "datapath/tables.h"
#include "wire/udp_port.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Duration kFirstPollDelay = 10ms;
/// A relay runs empty only while the worker serves it faster than its guest sends. So one poll may
/// take this long, and other ports and the uplink then get kReturnPause.
constexpr protocol::Duration kMaxReturnDuration = 3ms;
constexpr protocol::Duration kReturnPause = 1ms;
/// A route without a frame is removed after one or two of these.
constexpr protocol::Duration kIdleCheckInterval = 5s;

uint16_t get_first_source_port(const EngineConfig& config) {
  return wire::kFirstLanePort + config.worker_index * wire::kLaneCount;
}

/// False if the worker must see each frame from `source`.
bool can_offload(const Vm& source) {
  return source.port->has_bridge() && source.port->is_polled && source.port->observer == nullptr &&
         !source.is_moving && !source.encapsulation->has_loss_repair;
}

void free_route(TransmitRoute& route) {
  std::atomic_ref(route.state).store(0);
  std::atomic_ref(route.key.source).store(0);
  std::atomic_ref(route.key.destination).store(0);
}

/// Takes each step of Peer::prefetch_for_record() in its own pass.
void prefetch_lanes(const Tables& tables, std::span<const PacketRingReader::RecordLane> lanes) {
  std::array<const RemoteHost*, PacketRingReader::kPrefetchedRecordCount> hosts;
  for (size_t index = 0; index < lanes.size(); ++index) {
    hosts[index] = tables.find_host(lanes[index].peer);
    common::prefetch_object(hosts[index]);
  }
  const auto run_step = [&]<int kStep>() {
    for (size_t index = 0; index < lanes.size(); ++index) {
      if (const Peer* peer = hosts[index] != nullptr ? hosts[index]->find_peer() : nullptr) {
        peer->prefetch_for_record<kStep>(lanes[index].lane);
      }
    }
  };
  [&]<int... kSteps>(std::integer_sequence<int, kSteps...>) {
    (run_step.template operator()<kSteps>(), ...);
  }
  (std::make_integer_sequence<int, 4>());
}

}  // namespace

void reset_transmit_tables(TransmitTables& tables, uint64_t ring_key, protocol::Time now) {
  tables.inherited_until_ns = 0;
  for (RouteBucket& bucket : tables.buckets) {
    for (TransmitRoute& route : bucket.routes) {
      if (load_shared(route.key.destination) != 0) {
        free_route(route);
      }
    }
  }
  for (TransmitPeer& peer : tables.peers) {
    if (load_shared(peer.address) == 0) {
      continue;
    }
    for (TransmitLane& lane : peer.lanes) {
      const auto terms = std::bit_cast<LaneTerms>(static_cast<uint32_t>(load_shared(lane.word)));
      if (terms.max_outer_size != 0) {
        tables.inherited_until_ns = std::max(
            tables.inherited_until_ns, std::min(lane.expiry_ns, now.time_since_epoch().count()));
      }
      std::atomic_ref(lane.word).store(
          std::bit_cast<uint32_t>(LaneTerms{.version = terms.version + 1U}));
    }
    std::atomic_ref(peer.address).store(0);
  }
  for (TransmitSource& source : tables.sources) {
    std::atomic_ref(source.first_source_port).store(0);
  }
  std::atomic_ref(tables.ring.key).store(ring_key);
  std::atomic_ref(tables.ring.byte_cost_ns).store(PacketRing::kMinByteCostNs);
}

KernelSender::KernelSender(Context& context, const Uplink& uplink, const Tables& tables)
    : context_(context), uplink_(uplink), tables_(tables) {}

void KernelSender::set_tables(std::shared_ptr<TransmitTables> tables) {
  remove_all_routes();
  shared_ = std::move(tables);
  if (shared_ != nullptr) {
    context_.send_offload = this;
    ring_reader_.skip_records(shared_->ring);
    write_settings();
    if (const int64_t time_ns = shared_->inherited_until_ns; time_ns != 0) {
      const protocol::Time time{protocol::Duration(time_ns)};
      context_.lane_record.advance_start_time(time);
      context_.last_unleased = context_.last_unleased != protocol::Time()
                                   ? std::max(context_.last_unleased, time)
                                   : protocol::Time();
    }
  }
}

void KernelSender::write_settings() {
  // Every worker writes the same values, because any other may be idle.
  outer_settings_ = wire::get_outer_settings();
  TransmitSettings& settings = shared_->settings;
  const wire::DscpClasses& classes = context_.config.dscp_classes;
  settings.host_address = context_.config.address;
  settings.time_to_live = outer_settings_.get_time_to_live();
  for (const wire::Format format : wire::kFormats) {
    settings.udp_ports[format] = wire::get_udp_port(format);
  }
  for (uint8_t index = 0; index < wire::kLaneCount; ++index) {
    settings.traffic_classes[index] = outer_settings_.apply_dscp(classes.get_port_dscp(index) << 2);
    for (size_t dscp = 0; dscp < std::size(settings.lanes); ++dscp) {
      settings.lanes[dscp][index] = classes.empty() ? index : classes.apply_to_hash(index, dscp);
    }
  }
}

void KernelSender::follow_outer_settings() {
  if (shared_ != nullptr && outer_settings_ != wire::get_outer_settings()) {
    write_settings();
  }
}

void KernelSender::on_frame_sent(Vm& source, const Vm& destination) {
  follow_outer_settings();
  auto route = routes_.find({destination.key, source.key.mac});
  if (route == routes_.end() && (route = add_route(source, destination)) == routes_.end()) {
    return;
  }
  route->second.source->on_frame_sent();
  add_blocked_route(route);
}

void KernelSender::add_blocked_route(Routes::iterator route) {
  Route& state = route->second;
  state.is_used = true;
  if (!std::exchange(state.is_listed, true)) {
    state.source->blocked_routes.push_back({route->first.first.mac});
  }
}

bool KernelSender::is_flushed(const Route& route) const {
  return !uplink_.has_queued_packets(route.peer) &&
         !tables_.find_peer(route.peer)->may_hold_frames_of(route.source->get_port().key);
}

std::optional<size_t> KernelSender::return_aggregates(LocalPort& port) {
  if (!port.input.get_unsent_frames().empty()) {
    return std::nullopt;
  }
  KernelSource& source = *port.kernel_source;
  const protocol::Time end_time =
      context_.now + (context_.now >= long_return_at_ ? kMaxReturnDuration : protocol::Duration{});
  for (size_t count = 0;; ++count) {
    // Otherwise the batch that follows finds the relay empty.
    if (count != 0) {
      source.may_be_empty = true;
      begin_port_read(port);
    }
    const std::optional<wire::Bytes> aggregate = port.device->peek_aggregate();
    if (!aggregate && count != 0) {
      finish_port_read(port, 0);
      return count;
    }
    if (!aggregate || aggregate->empty()) {
      return std::nullopt;
    }
    const auto route = routes_.find(
        {{port.key.vni, wire::load_mac(aggregate->data())}, wire::load_mac(&(*aggregate)[6])});
    if (route == routes_.end() || route->second.source != &source || !is_flushed(route->second) ||
        !source.return_aggregate(*aggregate, context_.now)) {
      return std::nullopt;
    }
    add_blocked_route(route);
    context_.update_time();
    if (context_.now >= end_time) {
      long_return_at_ = count != 0 ? context_.now + kReturnPause : long_return_at_;
      source.may_be_empty = true;
      return kBatchSize;
    }
  }
}

KernelSender::Routes::iterator KernelSender::add_route(Vm& source, const Vm& destination) {
  const wire::Ipv4Address address = destination.peer->get_address();
  const auto peer = peers_.find(address);
  const RouteKey key = make_route_key(source.key.vni, source.key.mac, destination.key.mac);
  RouteBucket& bucket = get_bucket(*shared_, key);
  // Another worker has the route until it has given up the port.
  if (!can_offload(source) || needs_route(source, destination) || destination.port != nullptr ||
      peer == peers_.end() || find_route(bucket, key) != nullptr) {
    return routes_.end();
  }
  TransmitRoute* entry = std::ranges::find_if(bucket.routes, [&](TransmitRoute& candidate) {
    uint64_t free = 0;
    return std::atomic_ref(candidate.key.destination)
        .compare_exchange_strong(free, key.destination);
  });
  if (entry == std::end(bucket.routes)) {
    return routes_.end();
  }
  KernelLanes& lanes = *peer->second;
  if (!lanes.is_published() && lanes.publish_lanes(*shared_)) {
    published_peers_.push_back(&lanes);
  }
  if (source.port->kernel_source == nullptr && lanes.is_published()) {
    if (auto created = KernelSource::create_source(
            *shared_, *source.port, get_first_source_port(context_.config), context_.counters)) {
      sources_.push_back(std::move(created));
    }
  }
  KernelSource* sender = source.port->kernel_source;
  if (sender == nullptr || !lanes.is_published()) {
    free_route(*entry);
    changed_peers_.push_back(address);
    finish_removal();
    return routes_.end();
  }
  ++lanes.route_count;
  ++sender->route_count;
  std::atomic_ref(entry->key.source).store(key.source);
  std::atomic_ref(entry->state)
      .store(kRoutePuntIncrement | kRouteValid | lanes.get_index(*shared_) << kRoutePeerShift |
             sender->get_index(*shared_));
  poll_at_ = std::min(poll_at_, context_.now + kFirstPollDelay);
  return routes_.emplace(RouteId{destination.key, source.key.mac}, Route{entry, sender, address})
      .first;
}

void KernelSender::begin_port_read(LocalPort& port) {
  KernelSource& source = *port.kernel_source;
  if (port.input.has_limits()) {
    source.collect_counts(context_.now);
  }
  if (!source.may_be_empty) {
    return;
  }
  for (KernelSource::BlockedRoute& blocked : source.blocked_routes) {
    TransmitRoute& entry = *routes_.at({{port.key.vni, blocked.destination}, port.key.mac}).entry;
    const uint64_t state = std::atomic_ref(entry.state).load();
    const bool is_punting = std::atomic_ref(get_bucket(*shared_, entry.key).punting_count) != 0;
    blocked.state = is_punting ? 0 : state;
  }
}

void KernelSender::finish_port_read(LocalPort& port, size_t frame_count) {
  KernelSource& source = *port.kernel_source;
  const bool has_states = std::exchange(source.may_be_empty, frame_count < kBatchSize);
  if (frame_count != 0) {
    source.limit_followers(context_.now);
    if (port.input.has_limits()) {
      source.collect_counts(context_.now);
    }
    return;
  }
  if (!has_states) {
    return;
  }
  // A route that stays blocked is listed again at its next frame.
  bool has_new_punt = false;
  for (const auto& [destination, state] : source.blocked_routes) {
    Route& route = routes_.at({{port.key.vni, destination}, port.key.mac});
    route.is_listed = false;
    if (uint64_t expected = state; is_flushed(route)) {
      has_new_punt |=
          state == 0 || !std::atomic_ref(route.entry->state)
                             .compare_exchange_strong(expected, state % kRoutePuntIncrement);
    }
  }
  source.blocked_routes.clear();
  if (!has_new_punt) {
    source.on_relay_empty();
  }
}

KernelSender::Routes::iterator KernelSender::remove_route(Routes::iterator route) {
  const auto& [id, state] = *route;
  free_route(*state.entry);
  --state.source->route_count;
  if (state.is_listed) {
    std::erase_if(state.source->blocked_routes,
                  [mac = id.first.mac](const auto& blocked) { return blocked.destination == mac; });
  }
  --peers_.at(state.peer)->route_count;
  changed_peers_.push_back(state.peer);
  return routes_.erase(route);
}

template <typename Predicate>
void KernelSender::remove_routes_if(Predicate predicate) {
  for (auto route = routes_.begin(); route != routes_.end();) {
    route = predicate(route->second) ? remove_route(route) : std::next(route);
  }
  finish_removal();
}

void KernelSender::finish_removal() {
  if (changed_peers_.empty()) {
    return;
  }
  std::ranges::sort(changed_peers_);
  changed_peers_.erase(std::unique(changed_peers_.begin(), changed_peers_.end()),
                       changed_peers_.end());
  for (const wire::Ipv4Address address : std::exchange(changed_peers_, {})) {
    KernelLanes& lanes = *peers_.at(address);
    if (lanes.route_count != 0) {
      lanes.restart_admissions();
    } else if (lanes.is_published()) {
      lanes.withdraw_lanes();
      std::erase(published_peers_, &lanes);
    }
  }
  std::erase_if(sources_, [&](const std::unique_ptr<KernelSource>& source) {
    if (source->route_count == 0) {
      source->free_entry(context_.now);
    }
    return source->route_count == 0;
  });
}

void KernelSender::remove_routes(const Vm& vm) {
  for (auto route = routes_.lower_bound({vm.key, 0});
       route != routes_.end() && route->first.first == vm.key;) {
    route = remove_route(route);
  }
  finish_removal();
  if (vm.port != nullptr) {
    remove_routes(*vm.port);
  }
}

void KernelSender::remove_routes(LocalPort& port) {
  if (const KernelSource* source = port.kernel_source) {
    remove_routes_if([&](const Route& route) { return route.source == source; });
  }
}

void KernelSender::remove_routes(LocalPort& port, wire::Ipv4Address peer) {
  if (const KernelSource* source = port.kernel_source) {
    remove_routes_if(
        [&](const Route& route) { return route.source == source && route.peer == peer; });
  }
}

void KernelSender::remove_peer(wire::Ipv4Address peer) {
  if (peers_.contains(peer)) {
    remove_routes_if([&](const Route& route) { return route.peer == peer; });
    peers_.erase(peer);
  }
}

void KernelSender::remove_all_routes() {
  remove_routes_if([](const Route&) { return true; });
}

void KernelSender::follow_tables() {
  std::vector<LocalPort*> changed_ports;
  for (const std::unique_ptr<KernelSource>& source : sources_) {
    source->write_limit();
    if (!source->has_current_headers()) {
      changed_ports.push_back(&source->get_port());
    }
  }
  for (LocalPort* port : changed_ports) {
    remove_routes(*port);
  }
}

void KernelSender::remove_idle_routes() {
  remove_routes_if([](Route& route) {
    const std::atomic_ref state(route.entry->state);
    // The count of a route that stays blocked must not wrap.
    if (is_blocked(state.load())) {
      state.store(state.load() % kRoutePuntIncrement | kRoutePuntIncrement);
    }
    const bool has_classifier_frames = (state.fetch_and(~kRouteUsed) & kRouteUsed) != 0;
    return !std::exchange(route.is_used, false) && !has_classifier_frames;
  });
}

void KernelSender::collect_counts() {
  for (KernelLanes* lanes : published_peers_) {
    lanes->collect_counts();
  }
  for (const std::unique_ptr<KernelSource>& source : sources_) {
    source->collect_counts(context_.now);
  }
}

void KernelSender::run_timers() {
  follow_outer_settings();
  if (context_.now < poll_at_) {
    return;
  }
  collect_packets();
  for (const std::unique_ptr<KernelSource>& source : sources_) {
    source->collect_counts(context_.now);
  }
  if (context_.now >= idle_check_at_) {
    idle_check_at_ = context_.now + kIdleCheckInterval;
    remove_idle_routes();
  }
  poll_at_ = routes_.empty()
                 ? protocol::kNever
                 : context_.now + ring_reader_.adapt_to_rate(shared_->ring, context_.now);
}

void KernelSender::grant_lane(wire::Ipv4Address peer, uint8_t lane, const LaneGrant& grant) {
  std::unique_ptr<KernelLanes>& lanes = peers_[peer];
  if (lanes == nullptr) {
    lanes = std::make_unique<KernelLanes>(peer, context_.counters);
  }
  lanes->set_grant(lane, grant);
}

void KernelSender::revoke_lane(wire::Ipv4Address peer, uint8_t lane) {
  if (const auto lanes = peers_.find(peer); lanes != peers_.end()) {
    lanes->second->set_grant(lane, {});
  }
}

uint32_t KernelSender::get_sent_count(wire::Ipv4Address peer, uint8_t lane) {
  const auto lanes = peers_.find(peer);
  return lanes != peers_.end() ? lanes->second->get_sent_count(lane) : 0;
}

void KernelSender::collect_packets() {
  if (shared_ == nullptr) {
    return;
  }
  const auto add_record = [this](wire::Ipv4Address address, const OffloadedPacket& packet) {
    if (Peer* peer = tables_.find_peer(address)) {
      peer->on_offloaded_packet(packet);
    }
  };
  PacketRingReader::Prefetcher prefetch;
  if (published_peers_.size() > kMaxCachedPeerCount) {
    prefetch = std::bind_front(prefetch_lanes, std::cref(tables_));
  }
  ring_reader_.read_records(shared_->ring, get_first_source_port(context_.config), add_record,
                            prefetch);
}

}  // namespace overlay::datapath
