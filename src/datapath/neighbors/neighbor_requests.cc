#include "datapath/neighbors/neighbor_requests.h"

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// A request that follows an equal one within this time is a retry.
constexpr protocol::Duration kRetryWindow = 3s;
/// A late answer still teaches the owner of its address.
constexpr protocol::Duration kAnswerWatchDuration = 1s;
/// Further requests, and larger ones, are flooded at once.
constexpr size_t kMaxRequestCount = 16384;
constexpr size_t kMaxRequestSize = 128;

NeighborTable::Owner make_owner(const Vm& source, const wire::NeighborMessage& message) {
  return {source.key.mac, message.claimed_mac, source.host};
}

}  // namespace

bool NeighborRequests::direct_request(Vm& source, wire::Bytes frame, protocol::Time now) {
  const std::optional<wire::NeighborMessage> message = wire::parse_neighbor_message(frame);
  if (!message) {
    return false;
  }
  const Network& network = *source.network;
  const uint32_t vni = source.key.vni;
  const bool is_new_claim = table_.set_owner(vni, message->claimed_address,
                                             make_owner(source, *message), network.vms.size());
  if (!message->target_address || network.peers.size() <= kMaxFloodedHostCount) {
    return false;
  }
  forwarder_.watch_answers(source.key, now + kAnswerWatchDuration);
  const NeighborTable::Request key = {source.key, *message->target_address};
  const Vm* owner = tables_.find_vm({vni, table_.find_owner(vni, key.target).vm});
  if (is_new_claim || owner == nullptr || owner == &source || owner->is_moving ||
      (owner->peer == nullptr && owner->port == nullptr) ||
      std::ranges::count(network.directed_vms, owner) != 0 || frame.size() > kMaxRequestSize ||
      requests_.size() >= kMaxRequestCount) {
    return false;
  }
  const bool is_answer_bridged =
      owner->port != nullptr && owner->port->is_adopted && source.port->is_adopted;
  const protocol::Time deadline = now + (is_answer_bridged ? kRetryWindow : kAnswerTimeout);
  if (!table_.add_request(key, deadline)) {
    return false;
  }
  requests_.emplace(
      deadline,
      DirectedRequest{.key = key,
                      .frame = {frame.begin(), is_answer_bridged ? frame.begin() : frame.end()},
                      .asked_host = owner->host});
  ++counters_[kNeighborRequestsDirected];
  const ValidatedFrame request = ValidatedFrame::from_bytes(frame);
  if (owner->peer != nullptr) {
    forwarder_.send_to_host(source, *owner->peer, request);
  }
  return true;
}

void NeighborRequests::on_frame_delivered(const Vm& source, const Vm* destination,
                                          wire::Bytes frame) {
  const std::optional<wire::NeighborMessage> message = wire::parse_neighbor_message(frame);
  if (!message) {
    return;
  }
  const uint32_t vni = source.key.vni;
  const size_t vm_count = source.network->vms.size();
  if (source.peer != nullptr) {
    table_.set_owner(vni, message->claimed_address, make_owner(source, *message), vm_count);
  } else if (table_.find_owner(vni, message->claimed_address).vm != source.key.mac) {
    table_.set_owner(vni, message->claimed_address, {.vm = source.key.mac}, vm_count);
  }
  if (destination != nullptr) {
    table_.complete_request({destination->key, message->claimed_address});
  }
}

void NeighborRequests::run_timers(protocol::Time now, size_t max_host_count) {
  while (get_deadline() <= now) {
    auto& [deadline, request] = *requests_.begin();
    if (!request.last_flooded_host && table_.expire_request(request.key, deadline) &&
        !request.frame.empty()) {
      ++counters_[kNeighborRequestsUnanswered];
      request.last_flooded_host = 0;
    }
    const bool is_flooded = request.last_flooded_host.has_value();
    if (!is_flooded || !continue_flood(request, max_host_count)) {
      requests_.erase(requests_.begin());
    }
    if (is_flooded) {
      return;
    }
  }
}

bool NeighborRequests::continue_flood(DirectedRequest& request, size_t max_host_count) {
  Vm* source = tables_.find_vm(request.key.requester);
  const wire::NeighborMessage message = wire::parse_neighbor_message(request.frame).value();
  // The sender's address may have failed over since, and this frame would take it back.
  if (source == nullptr || source->port == nullptr || source->is_routed ||
      table_.find_owner(source->key.vni, message.claimed_address) != make_owner(*source, message)) {
    return false;
  }
  Network& network = *source->network;
  tables_.update_members(network);
  const ValidatedFrame frame = ValidatedFrame::from_bytes(request.frame);
  auto peer = std::ranges::upper_bound(
      network.peers, *request.last_flooded_host, {},
      [](const PeerPointer& entry) { return entry.get_host().get_address(); });
  for (; max_host_count != 0 && peer != network.peers.end(); --max_host_count, ++peer) {
    request.last_flooded_host = (*peer)->get_address();
    if (request.last_flooded_host != request.asked_host) {
      forwarder_.send_to_host(*source, **peer, frame);
    }
  }
  if (peer != network.peers.end()) {
    return true;
  }
  for (Vm* destination : network.directed_vms) {
    if (destination->peer != nullptr && destination->host != request.asked_host) {
      forwarder_.send_to_vm(*source, *destination, frame);
    }
  }
  return false;
}

}  // namespace overlay::datapath
