#include "datapath/membership/gateway_sources.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::kDistantPast;
using protocol::kNever;

/// A sender's answer is valid for this long, and traffic renews it after half of that.
constexpr protocol::Duration kAnswerLifetime = 1s;
/// The default ageing time of a Linux bridge.
constexpr protocol::Duration kIdleTimeout = 300s;
/// In each network. A gateway can send from any number of addresses.
constexpr size_t kMaxSourceCount = 4096;
/// Bounds the cost of the passes over a network that has kMaxSourceCount sources.
constexpr protocol::Duration kEvictionInterval = 10ms;
/// Bounds the cost of the passes over the pending sources.
constexpr protocol::Duration kPassTimePerSource = 2us;
constexpr protocol::Duration kExpiryPollInterval = 100ms;

}  // namespace

GatewaySources::GatewaySources(const EngineTime& time, const EngineConfig& config,
                               Counters& counters, HoldPool& hold_pool, Tables& tables,
                               Moves& moves, protocol::RevisionCheck& check,
                               ReleaseHandler on_release)
    : time_(time),
      config_(config),
      counters_(counters),
      hold_pool_(hold_pool),
      tables_(tables),
      moves_(moves),
      check_(check),
      on_release_(std::move(on_release)) {
  check_.on_address_taken = std::bind_front(&GatewaySources::revoke_confirmation, this);
}

GatewaySources::~GatewaySources() {
  for (auto& [vni, sources] : networks_) {
    for (auto& [mac, source] : sources) {
      hold_pool_.clear(source.queue, kDropUnknownSource);
    }
  }
}

GatewaySources::Source* GatewaySources::find_source(VmKey address) {
  const auto network = networks_.find(address.vni);
  if (network == networks_.end()) {
    return nullptr;
  }
  const auto entry = network->second.find(address.mac);
  return entry != network->second.end() ? &entry->second : nullptr;
}

void GatewaySources::erase_idle_sources(Sources& sources) {
  const protocol::Time now = time_.now;
  const bool is_full = sources.size() >= kMaxSourceCount;
  protocol::Time& last_pass_at = is_full ? sources.evicted_at : erased_at_;
  if (now - (is_full ? kEvictionInterval : kAnswerLifetime) < last_pass_at) {
    return;
  }
  last_pass_at = now;
  const protocol::Duration timeout = is_full ? kAnswerLifetime : kIdleTimeout;
  std::erase_if(sources, [&](const auto& entry) {
    const Source& source = entry.second;
    return source.queue.empty() && now >= source.blocked_until && now - source.used_at > timeout;
  });
}

protocol::Time GatewaySources::get_answer_expiry(const Source& source) const {
  const Peer* peer = tables_.find_peer(source.host);
  return peer != nullptr && uses_routes(peer) ? source.answered_at + kAnswerLifetime : kNever;
}

bool GatewaySources::needs_answer(const Source& source) const {
  return source.used_at + kAnswerLifetime / 2 > get_answer_expiry(source) &&
         time_.now - source.used_at < kMaxHoldTime;
}

GatewaySources::Verdict GatewaySources::check_source(const Peer& sender, VmKey address) {
  const protocol::Time now = time_.now;
  Sources& sources = networks_[address.vni];
  if (!sources.contains(address.mac)) {
    erase_idle_sources(sources);
    if (sources.size() >= kMaxSourceCount) {
      return {.is_dropped = true};
    }
  }
  Source& source = sources[address.mac];
  const bool is_idle = now - std::exchange(source.used_at, now) > kIdleTimeout;
  if (std::exchange(source.host, sender.get_address()) != sender.get_address() || is_idle) {
    source.unwitnessed_since = kNever;
    source.answered_at = kDistantPast;
  }
  if (!uses_routes(&sender)) {
    check_.extend_polling(now + kIdleTimeout);
  }
  const bool is_blocked = now < source.blocked_until;
  if (source.unwitnessed_since != kDistantPast && !is_blocked) {
    source.unwitnessed_since = std::min(source.unwitnessed_since, now);
    if (uses_routes(&sender)) {
      check_.request_confirmation(now, now + kMaxHoldTime);
    }
  }
  const bool is_held = !is_blocked && (source.unwitnessed_since != kDistantPast ||
                                       !source.queue.empty() || now > get_answer_expiry(source));
  if ((is_held || needs_answer(source)) && pending_addresses_.insert(address).second) {
    source.timer = protocol::MoveTimer();
    schedule_pass();
  } else if (deadline_ == kNever && needs_answer(source)) {
    schedule_pass();
  }
  return {.is_dropped = is_blocked, .queue = is_held ? &source.queue : nullptr};
}

HoldQueue* GatewaySources::find_blocking_queue(const Peer& sender, VmKey address) {
  Source* source = pending_addresses_.contains(address) ? find_source(address) : nullptr;
  if (source == nullptr || source->queue.empty()) {
    return nullptr;
  }
  source->latest_host = sender.get_address();
  return &source->queue;
}

void GatewaySources::hold_frame(HoldQueue& queue, const Vm& destination, wire::Bytes frame) {
  ++counters_[kHeld];
  HoldPool& pool = hold_pool_;
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  // The encapsulation only identifies `destination`.
  pool.push(queue, pool.allocate(validated, destination.encapsulation,
                                 {destination.key.vni, validated.source}, time_.now));
}

void GatewaySources::block_source(Source& source) {
  // The lease and a packet's lifetime.
  source.blocked_until = time_.now + protocol::kFormatCloseDelay;
  source.unwitnessed_since = kNever;
}

void GatewaySources::revoke_confirmation(const schema::TakenAddress& address) {
  const auto revoke = [&](Source& source) {
    if (uses_routes(tables_.find_peer(source.host))) {
      return;
    }
    source.unwitnessed_since = kNever;
    if (!source.queue.empty()) {
      source.unwitnessed_since = time_.now;
    }
  };
  if (address.mac() == 0) {
    for (auto& [vni, sources] : networks_) {
      for (auto& [mac, source] : sources) {
        revoke(source);
      }
    }
  } else if (Source* source = find_source({address.vni(), address.mac()})) {
    revoke(*source);
  }
}

void GatewaySources::on_vm_changing(const Vm& vm) {
  const Vm* gateway = vm.network->extra_addresses.get_gateway();
  if (gateway == nullptr || gateway == &vm || !vm.placement.may_send_from(gateway->host)) {
    return;
  }
  Sources& sources = networks_[vm.key.vni];
  erase_idle_sources(sources);
  // follow_tables() forgets those that are still listed.
  block_source(sources[vm.key.mac]);
  for (const wire::MacAddress mac : vm.extra_macs) {
    block_source(sources[mac]);
  }
}

void GatewaySources::follow_tables() {
  check_.set_tables(tables_.get_witness_list(), config_.address, tables_.get_revision());
  for (auto entry = networks_.begin(); entry != networks_.end();) {
    auto& [vni, sources] = *entry;
    const Network* network = tables_.find_network(vni);
    for (auto source = sources.begin(); source != sources.end();) {
      if (network != nullptr && network->extra_addresses.get_gateway() != nullptr &&
          !network->vms.contains(source->first) &&
          !network->extra_addresses.is_listed(source->first)) {
        ++source;
        continue;
      }
      release_frames(source->second, kNever);
      source = sources.erase(source);
    }
    entry = sources.empty() ? networks_.erase(entry) : std::next(entry);
  }
  if (!pending_addresses_.empty()) {
    schedule_pass();
  }
}

void GatewaySources::on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  Source* source = find_source({reply.vni(), reply.vm().mac()});
  const protocol::Time request_time{protocol::Duration(reply.location_reply().nonce())};
  if (source == nullptr || source->host != sender || request_time > time_.now ||
      request_time <= source->answered_at) {
    return;
  }
  source->answered_at = request_time;
  if (reply.vm().host() != 0) {
    block_source(*source);
  }
  schedule_pass();
}

void GatewaySources::release_frames(Source& source, protocol::Time end_time) {
  HoldPool& pool = hold_pool_;
  while (!source.queue.empty()) {
    const protocol::Time enqueued_at = source.queue.front()->enqueued_at;
    const bool needs_confirmation = enqueued_at <= source.used_at;
    if (needs_confirmation && enqueued_at > end_time) {
      return;
    }
    HeldFrame* held = pool.pop(source.queue);
    on_release_(needs_confirmation ? source.host : source.latest_host, held->encapsulation->source,
                held->get_bytes());
    pool.free(held);
  }
}

bool GatewaySources::advance_source(VmKey address, Source& source) {
  const protocol::Time now = time_.now;
  const bool is_managed = uses_routes(tables_.find_peer(source.host));
  if (source.unwitnessed_since <=
      (is_managed ? check_.get_confirmed_at() : check_.get_controller_confirmed_at())) {
    source.unwitnessed_since = kDistantPast;
  } else if (!is_managed && !source.queue.empty()) {
    check_.ask_controller(now);
  }
  const bool is_blocked = now < source.blocked_until;
  while (is_blocked && !source.queue.empty() &&
         source.queue.front()->enqueued_at <= source.used_at) {
    hold_pool_.free(hold_pool_.pop(source.queue));
    ++counters_[kDropUnknownSource];
  }
  release_frames(
      source, source.unwitnessed_since == kDistantPast ? get_answer_expiry(source) : kDistantPast);
  if (!source.queue.empty()) {
    // The hold pool drops unconfirmed frames without notice, which unblocks those behind them.
    deadline_ = std::min(deadline_, now + kExpiryPollInterval);
  }
  if (needs_answer(source)) {
    if (source.timer.poll(now, pending_addresses_.size())) {
      moves_.request_location(source.host, address, source.timer.get_attempt());
    }
    deadline_ = std::min(deadline_, source.timer.get_deadline(pending_addresses_.size()));
    return true;
  }
  return !source.queue.empty();
}

void GatewaySources::schedule_pass() { deadline_ = std::min(deadline_, time_.now); }

void GatewaySources::run_timers() {
  deadline_ = kNever;
  seen_confirmation_times_ = get_confirmation_times();
  next_pass_at_ = time_.now + kPassTimePerSource * pending_addresses_.size();
  std::erase_if(pending_addresses_, [&](VmKey address) {
    Source* source = find_source(address);
    return source == nullptr || !advance_source(address, *source);
  });
}

void GatewaySources::save(state::Engine& saved) const {
  for (const auto& [vni, sources] : networks_) {
    for (const auto& [mac, source] : sources) {
      state::GatewaySource& saved_source = *saved.add_gateway_sources();
      saved_source.mutable_address()->set_vni(vni);
      saved_source.mutable_address()->set_mac(mac);
      saved_source.set_host(source.host);
      saved_source.set_is_witnessed(source.unwitnessed_since == kDistantPast);
      saved_source.set_blocked_until(protocol::write_time(source.blocked_until));
      for (const HeldFrame* frame = source.queue.front(); frame != nullptr; frame = frame->next) {
        saved_source.add_destinations(frame->encapsulation->source.mac);
        saved_source.add_frames(frame->get_bytes().data(), frame->size);
      }
    }
  }
}

void GatewaySources::restore(const state::Engine& saved) {
  for (const state::GatewaySource& saved_source : saved.gateway_sources()) {
    const VmKey address = {saved_source.address().vni(), saved_source.address().mac()};
    Source& source = networks_[address.vni][address.mac];
    source.host = saved_source.host();
    source.used_at = time_.now;
    source.unwitnessed_since = saved_source.is_witnessed() ? kDistantPast : kNever;
    source.blocked_until = protocol::read_time(saved_source.blocked_until());
    if (saved_source.is_witnessed() && !uses_routes(tables_.find_peer(source.host))) {
      check_.extend_polling(time_.now + kIdleTimeout);
    }
    protocol::check_state(saved_source.frames_size() == saved_source.destinations_size(),
                          "number of a gateway's frames");
    const Peer* sender = tables_.find_peer(source.host);
    for (int index = 0; sender != nullptr && index < saved_source.frames_size(); ++index) {
      const std::string& frame = saved_source.frames(index);
      protocol::check_state(
          frame.size() >= wire::kEthernetHeaderSize && frame.size() <= wire::kMaxFrameSize,
          "gateway's frame");
      const Vm* destination = tables_.find_vm({address.vni, saved_source.destinations(index)});
      if (destination != nullptr && destination->port != nullptr &&
          !check_source(*sender, address).is_dropped) {
        hold_frame(source.queue, *destination,
                   {reinterpret_cast<const uint8_t*>(frame.data()), frame.size()});
        pending_addresses_.insert(address);
        schedule_pass();
      }
    }
  }
}

}  // namespace overlay::datapath
