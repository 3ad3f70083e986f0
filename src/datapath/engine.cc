#include "datapath/engine.h"

#include <fmt/format.h>
#include <sodium.h>

#include "datapath/engine_implementation.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::kNever;
using protocol::Time;

constexpr protocol::Duration kExpiryInterval = 250ms;
constexpr protocol::Duration kAssignmentCheckInterval = 20ms;
constexpr uint32_t kMaxUnderlayMtu = 9216 + 100;

EngineConfig validate_config(EngineConfig config) {
  if (sodium_init() < 0) {
    throw std::runtime_error("libsodium could not be initialized");
  }
  if (config.underlay_mtu < protocol::kBasePathMtu || config.underlay_mtu > kMaxUnderlayMtu) {
    throw std::invalid_argument(fmt::format("underlay_mtu {} is outside {} to {}",
                                            config.underlay_mtu, protocol::kBasePathMtu,
                                            kMaxUnderlayMtu));
  }
  if (config.control_keys.empty() || wire::get_formats(config.codecs) == 0) {
    throw std::invalid_argument("an engine needs a control key and a codec");
  }
  return config;
}

}  // namespace

Engine::Implementation::Implementation(EngineConfig config, Clock& clock, Uplink& uplink,
                                       EngineObserver& observer)
    : pipeline(validate_config(std::move(config)), clock, uplink, observer) {
  apply_assignment({}, false);
}

void Engine::Implementation::apply_assignment(const schema::Assignment& new_assignment,
                                              bool is_from_controller) {
  if (!schema::Stage_IsValid(new_assignment.stage())) {
    throw std::runtime_error(fmt::format("stage {} is unknown", int{new_assignment.stage()}));
  }
  Context& context = pipeline.context;
  assignment = new_assignment;
  context.policy = protocol::make_send_policy(wire::get_formats(context.config.codecs), assignment,
                                              is_from_controller);
  context.clamps_mss = assignment.stage() >= schema::STAGE_EXPANDED;
  const bool has_new_offer = is_from_controller && pipeline.responder.set_assignment(assignment);
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    peer->apply_policy();
    if (has_new_offer) {
      peer->send_stage_notices();
    }
  }
  pipeline.kernel_receiver.follow_assignment();
  is_in_effect = false;
  assignment_check_at = is_from_controller ? context.now : kNever;
}

bool Engine::Implementation::drain_forbidden_frames() {
  const Context& context = pipeline.context;
  const protocol::StageInfo& stage = protocol::kStageInfo[assignment.stage()];
  const Time horizon = context.now - protocol::kSilenceDuration;
  bool is_drained = stage.allows_unleased || context.last_unleased <= horizon;
  for (wire::Format format : wire::kFormats) {
    const bool is_last_resort = wire::has_format(context.policy.last_resort_formats, format);
    if (context.last_sent[format] <= horizon ||
        wire::has_format(stage.accepted_formats | context.policy.sent_formats, format) ||
        (is_last_resort && format == wire::kOldFormat)) {
      continue;
    }
    for (const auto& [address, peer] : pipeline.tables.get_peers()) {
      is_drained &= peer->get_inbound().is_exempt() ||
                    (is_last_resort && peer->get_session().get_target() == format) ||
                    peer->get_session().get_last_sent(format) <= horizon ||
                    peer->release_format(format, protocol::kDistantPast);
    }
  }
  return is_drained;
}

void Engine::Implementation::check_assignment() {
  const Time now = pipeline.context.now;
  const bool is_drained = drain_forbidden_frames();
  complete_operation();
  const wire::FormatSet usable_formats = pipeline.responder.get_open_formats() |
                                         pipeline.context.policy.sent_formats |
                                         pipeline.context.policy.last_resort_formats;
  is_in_effect = is_drained && pipeline.responder.get_close_time() == kNever &&
                 std::ranges::none_of(pipeline.tables.get_peers(), [&](const auto& entry) {
                   Peer& peer = *entry.second;
                   return !peer.get_inbound().is_exempt() &&
                          (peer.get_session().has_disallowed_lease(now) ||
                           (peer.get_unconfirmed_formats() & ~usable_formats) != 0);
                 });
  assignment_check_at = is_in_effect ? kNever : now + kAssignmentCheckInterval;
}

void Engine::Implementation::complete_operation() {
  pipeline.complete_batch();
  schedule_expiry();
}

void Engine::Implementation::schedule_expiry() {
  if (expiry_at == kNever && !pipeline.context.hold_pool.empty()) {
    expiry_at = pipeline.context.now + kExpiryInterval;
  }
}

Engine::Engine(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer)
    : implementation_(
          std::make_unique<Implementation>(std::move(config), clock, uplink, observer)) {}

Engine::~Engine() = default;

void Engine::prefault_memory() {
  Context& context = implementation_->pipeline.context;
  context.sent_packets.prefault_memory(context.config.worker_count);
}

bool Engine::read_backlog() {
  Pipeline& pipeline = implementation_->pipeline;
  std::optional<uint64_t>& token = implementation_->backlog_token;
  const bool is_read = (pipeline.moves.empty() && !token) || pipeline.read_uplink_backlog(token);
  implementation_->schedule_expiry();
  return is_read;
}

void Engine::start_staging(const schema::TableUpdate& update) {
  implementation_->begin_operation().tables.start_staging(update);
}

bool Engine::stage_tables(const schema::TableUpdate& update) {
  return implementation_->begin_operation().tables.stage_slice(update);
}

void Engine::apply_tables(const schema::TableUpdate& update) {
  Pipeline& pipeline = implementation_->begin_operation();
  pipeline.send_affected_copies(update);
  pipeline.moves.apply_tables(update);
  pipeline.fenced_frames.follow_tables();
  pipeline.gateway_sources.follow_tables();
  // Before the kernel may deliver the later frames of these VMs.
  pipeline.release_unknown_sources(update);
  pipeline.kernel_sender.follow_tables();
  pipeline.kernel_receiver.follow_update(update);
  implementation_->complete_operation();
}

void Engine::restore_assignment(const schema::Assignment& assignment) {
  implementation_->begin_operation();
  implementation_->apply_assignment(assignment, !is_enabled(protocol::Safeguard::kDiskDistrust));
  implementation_->complete_operation();
}

void Engine::set_assignment(const schema::Assignment& assignment) {
  implementation_->begin_operation();
  implementation_->apply_assignment(assignment, true);
  implementation_->complete_operation();
  implementation_->check_assignment();
}

bool Engine::is_assignment_in_effect() const { return implementation_->is_in_effect; }

wire::FormatSet Engine::get_open_formats() const {
  const Pipeline& pipeline = implementation_->pipeline;
  const Context& context = pipeline.context;
  return pipeline.responder.get_open_formats() | context.policy.sent_formats |
         (implementation_->is_in_effect && !implementation_->assignment.keeps_new_format()
              ? 0
              : implementation_->get_recent_formats());
}

wire::FormatSet Engine::Implementation::get_recent_formats() const {
  const Context& context = pipeline.context;
  wire::FormatSet formats = is_in_effect ? 0 : context.policy.last_resort_formats;
  for (wire::Format format : wire::kFormats) {
    const auto uses_format = [&](const auto& entry) {
      return entry.second->get_session().get_expiry(format) > context.now ||
             wire::has_format(entry.second->get_unconfirmed_formats(), format);
    };
    if ((!is_in_effect && context.now - context.last_sent[format] < protocol::kSilenceDuration) ||
        std::ranges::any_of(pipeline.tables.get_peers(), uses_format)) {
      formats |= wire::to_set(format);
    }
  }
  return formats;
}

bool Engine::is_hand_back_pending() const {
  return std::ranges::any_of(implementation_->pipeline.tables.get_peers(), [](const auto& entry) {
    return entry.second->is_hand_back_pending();
  });
}

bool Engine::has_held_frames() const {
  const Pipeline& pipeline = implementation_->pipeline;
  return !pipeline.context.hold_pool.empty() || pipeline.ports.has_queued_frames();
}

std::vector<schema::MoveReport> Engine::get_move_reports() const {
  return implementation_->pipeline.moves.get_reports();
}

void Engine::set_release_schedule(std::shared_ptr<const ReleaseSchedule> schedule) {
  Pipeline& pipeline = implementation_->begin_operation();
  if (const auto earlier = std::exchange(pipeline.context.release_schedule, std::move(schedule))) {
    pipeline.context.taken_over_at = earlier->get_change_time();
  }
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    peer->apply_policy();
  }
  implementation_->complete_operation();
}

void Engine::set_transmit_tables(std::shared_ptr<TransmitTables> tables) {
  Pipeline& pipeline = implementation_->begin_operation();
  pipeline.kernel_sender.set_tables(std::move(tables));
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    peer->apply_policy();
  }
  implementation_->complete_operation();
}

void Engine::set_route_mtus(std::map<wire::Ipv4Address, uint32_t> mtus) {
  if (mtus == implementation_->pipeline.context.route_mtus) {
    return;
  }
  Pipeline& pipeline = implementation_->begin_operation();
  const auto previous_mtus = std::exchange(pipeline.context.route_mtus, std::move(mtus));
  for (const auto* entries : {&previous_mtus, &std::as_const(pipeline.context.route_mtus)}) {
    for (const auto& [address, mtu] : *entries) {
      if (Peer* peer = pipeline.tables.find_peer(address)) {
        peer->apply_route_mtu();
      }
    }
  }
  implementation_->complete_operation();
}

void Engine::set_receive_maps(std::shared_ptr<ReceiveMaps> maps) {
  implementation_->begin_operation().kernel_receiver.set_maps(std::move(maps));
}

void Engine::collect_kernel_counts() const {
  implementation_->pipeline.kernel_receiver.collect_counters();
  implementation_->pipeline.kernel_sender.collect_counts();
}

bool Engine::has_held_frames(wire::Ipv4Address address) const {
  const Peer* peer = implementation_->pipeline.tables.find_peer(address);
  return peer != nullptr && peer->has_held_frames();
}

bool Engine::has_frames_outside_backlogs() const {
  return implementation_->pipeline.context.hold_pool.has_ungrouped_frames();
}

bool Engine::has_queued_frames() const {
  return implementation_->pipeline.ports.has_queued_frames();
}

std::optional<Time> Engine::advance_flush(wire::Ipv4Address address, Time time) {
  Pipeline& pipeline = implementation_->begin_operation();
  if (Context& context = pipeline.context; context.is_unmanaged) {
    // The owner changes right after this flush, and the receipts lack what the kernel delivers.
    context.kernel_may_receive_at = std::min(context.kernel_may_receive_at, context.now);
    context.taken_over_at = protocol::kNever;
  }
  Peer* peer = pipeline.tables.find_peer(address);
  const Time last_sent =
      peer != nullptr ? peer->get_session().get_last_sent() : protocol::kDistantPast;
  Flush flush = {.requested_at = time, .sent_at = time};
  // A peer that has been dead for long must not block the flush.
  const bool is_flushed =
      peer == nullptr || time - last_sent >= kMaxHoldTime || peer->advance_flush(flush);
  implementation_->complete_operation();
  return is_flushed ? std::optional(last_sent) : std::nullopt;
}

void Engine::set_control_keys(std::vector<ControlKey> keys) {
  if (keys.empty()) {
    throw std::invalid_argument("an engine needs a control key");
  }
  implementation_->pipeline.context.config.control_keys = std::move(keys);
}

Engine::PortId Engine::attach_port(VmKey vm, Port& port, bool is_polled) {
  Pipeline& pipeline = implementation_->begin_operation();
  pipeline.send_affected_copies();
  std::vector<LocalPort*>& attached = implementation_->attached_ports;
  LocalPort& local_port = pipeline.ports.get_or_create(vm);
  if (local_port.device != nullptr) {
    throw std::logic_error(fmt::format("VM {:012x} on VNI {} already has a port", vm.mac, vm.vni));
  }
  local_port.device = &port;
  local_port.is_polled = is_polled;
  pipeline.moves.follow_tables();
  const auto id = static_cast<PortId>(std::ranges::find(attached, nullptr) - attached.begin());
  attached.resize(std::max<size_t>(attached.size(), id + 1));
  attached[id] = &local_port;
  update_guest_state(id);
  return id;
}

void Engine::detach_port(PortId id) {
  LocalPort& port = *std::exchange(implementation_->attached_ports.at(id), nullptr);
  implementation_->pipeline.finish_broadcast(port);
  implementation_->pipeline.send_affected_copies();
  implementation_->pipeline.kernel_sender.remove_routes(port);
  port.input.drop_unsent_frames();
  port.device = nullptr;
  port.is_polled = false;
  implementation_->begin_operation().moves.follow_tables();
  implementation_->complete_operation();
  implementation_->pipeline.ports.release(port);
}

void Engine::update_guest_state(PortId id) {
  Pipeline& pipeline = implementation_->begin_operation();
  LocalPort& port = *implementation_->attached_ports.at(id);
  port.has_had_guest |= port.device->get_guest_state() != GuestState::kDetached;
  if (!pipeline.moves.empty()) {
    pipeline.moves.request_update();
  }
  if (!port.queue->empty()) {
    pipeline.ports.schedule_retry();
  }
  implementation_->complete_operation();
}

size_t Engine::poll_port(PortId id) {
  LocalPort& port = *implementation_->attached_ports[id];
  if (!port.can_poll()) [[unlikely]] {
    return kBatchSize;  // The worker polls again after the scheduler's next turn.
  }
  const size_t frame_count = implementation_->pipeline.poll_port(port);
  implementation_->schedule_expiry();
  return frame_count;
}

bool Engine::has_unsent_frames(PortId id) const {
  const LocalPort& port = *implementation_->attached_ports[id];
  return !port.input.get_unsent_frames().empty() || !port.broadcast.peers.empty();
}

bool Engine::needs_poll(PortId id) const {
  const LocalPort& port = *implementation_->attached_ports[id];
  return has_unsent_frames(id) || port.input.needs_read() ||
         (port.kernel_source != nullptr && !port.kernel_source->blocked_routes.empty());
}

bool Engine::has_transmit_credit(PortId id) const {
  return implementation_->pipeline.context.hold_pool.has_transmit_credit(
      implementation_->attached_ports[id]->key);
}

bool Engine::is_waiting_for_link(PortId id) const {
  const Context& context = implementation_->pipeline.context;
  return !has_transmit_credit(id) && context.hold_pool.is_waiting_for_reachable_peer(
                                         implementation_->attached_ports[id]->key, context.now);
}

void Engine::finish_broadcasts() {
  implementation_->pipeline.finish_broadcasts();
  implementation_->schedule_expiry();
}

const VmCounters& Engine::get_vm_counters(PortId id) const {
  return implementation_->attached_ports.at(id)->counters;
}

void Engine::set_frame_observer(PortId id, std::shared_ptr<FrameObserver> observer) {
  LocalPort& port = *implementation_->attached_ports.at(id);
  port.observer = std::move(observer);
  implementation_->pipeline.kernel_sender.remove_routes(port);
}

size_t Engine::poll_uplink() {
  const size_t packet_count = implementation_->pipeline.poll_uplink();
  implementation_->schedule_expiry();
  return packet_count;
}

void Engine::handle_redirected_packet(const InboundPacket& packet) {
  implementation_->begin_operation().handle_packets({&packet, 1});
  implementation_->complete_operation();
}

Time Engine::get_next_deadline() const {
  const Pipeline& pipeline = implementation_->pipeline;
  const auto& timers = pipeline.schedule.timers;
  return std::min({timers.empty() ? kNever : timers.top().first, pipeline.ports.get_deadline(),
                   pipeline.moves.get_deadline(), pipeline.control.get_deadline(),
                   pipeline.gateway_sources.get_deadline(), pipeline.unknown_sources.get_deadline(),
                   pipeline.kernel_sender.get_deadline(), pipeline.kernel_receiver.get_deadline(),
                   pipeline.neighbor_requests.get_deadline(), implementation_->expiry_at,
                   implementation_->assignment_check_at});
}

void Engine::run_timers() {
  Pipeline& pipeline = implementation_->begin_operation();
  const Time now = pipeline.context.now;
  // Before anything is sent: after a long pause, held frames may be too old to send.
  if (now >= implementation_->expiry_at) {
    implementation_->expiry_at = kNever;
    pipeline.context.hold_pool.expire(now);
  }
  pipeline.resume_release();
  pipeline.kernel_sender.run_timers();
  if (now >= pipeline.control.get_deadline()) {
    pipeline.poll_uplink();
  }
  for (auto& timers = pipeline.schedule.timers; !timers.empty() && timers.top().first <= now;
       timers.pop()) {
    if (Peer* peer = pipeline.tables.find_peer(timers.top().second)) {
      peer->on_timer(timers.top().first);
    }
  }
  pipeline.kernel_receiver.run_timers();
  pipeline.ports.send_waiting_frames();
  if (now >= pipeline.gateway_sources.get_deadline()) {
    pipeline.gateway_sources.run_timers();
  }
  pipeline.unknown_sources.drop_expired_packets();
  if (now >= pipeline.neighbor_requests.get_deadline()) {
    pipeline.flood_unanswered_requests();
  }
  if (now >= pipeline.moves.get_deadline()) {
    pipeline.send_affected_copies();
    pipeline.moves.update_moves();
    pipeline.resume_bridging();
  }
  implementation_->complete_operation();
  if (now >= implementation_->assignment_check_at) {
    implementation_->check_assignment();
  }
}

const Counters& Engine::get_counters() const { return implementation_->pipeline.context.counters; }

}  // namespace overlay::datapath
