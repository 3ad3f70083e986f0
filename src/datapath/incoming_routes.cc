#include "datapath/incoming_routes.h"

#include "datapath/move_record.h"
#include "datapath/outgoing_routes.h"
#include "protocol/safeguard.h"
#include "protocol/state_fields.h"

namespace overlay::datapath {

const Vm* IncomingRoutes::find_source(const wire::MoveMessage& request) const {
  const Vm* source = moves_.tables.find_vm({destination_.key.vni, request.source().mac()});
  return source != nullptr && is_same_location(request.source(), *source) &&
                 is_same_location(request.vm(), destination_)
             ? source
             : nullptr;
}

bool IncomingRoutes::needs_sync(wire::MacAddress source) const {
  const protocol::Grant* grant = moves_.find_grant(destination_, source);
  return destination_.placement.get_current().previous_host != 0 &&
         (grant == nullptr || !grant->is_cut) && is_enabled(protocol::Safeguard::kPullBeforeGrant);
}

void IncomingRoutes::on_request(const wire::MoveMessage& message) {
  const Vm* source = find_source(message);
  if (source == nullptr) {
    return;
  }
  if (!needs_sync(source->key.mac)) {
    grant_route(message);
    return;
  }
  // A retransmission keeps its sync, which may take longer than the sender's interval.
  std::vector<PendingRequest>& requests = pending_requests_[source->key.mac];
  auto pending = std::ranges::find_if(requests, [&](const PendingRequest& other) {
    return other.message.source().epoch() == message.source().epoch() &&
           other.message.open_request().SerializeAsString() ==
               message.open_request().SerializeAsString();
  });
  if (pending == requests.end()) {
    moves_.engine.update_time();
    pending = requests.insert(pending, {.sync_id = protocol::write_time(moves_.engine.now)});
  }
  pending->message = message;
  wire::MoveMessage sync = make_move_message(destination_, source, message.attempt() / 4);
  sync.mutable_sync_request()->set_id(pending->sync_id);
  sync.mutable_sync_request()->set_is_last(message.open_request().lanes() == wire::kAllLanes);
  moves_.send_message(destination_.placement.get_current().previous_host, std::move(sync));
}

void IncomingRoutes::on_synced(const wire::TransferRecord::Synced& synced) {
  for (PendingRequest& pending : pending_requests_[synced.source_mac()]) {
    if (pending.sync_id == synced.id() && !pending.synced_sequence) {
      pending.synced_sequence = moves_.shared.get_sequence();
    }
  }
}

void IncomingRoutes::grant_route(const wire::MoveMessage& request) {
  const Vm* source = find_source(request);
  if (source == nullptr) {
    return;
  }
  const protocol::Grant* previous = moves_.find_grant(destination_, source->key.mac);
  GrantEvent event = {destination_.key, source->key.mac, previous ? *previous : protocol::Grant()};
  event.grant.extend(source->placement.get_current(), request.open_request());
  if (previous == nullptr || *previous != event.grant) {
    if (!record_grant(*moves_.engine.config.runtime_record, event)) {
      return;
    }
    moves_.grants[{event.destination, event.source}] = event.grant;
    moves_.publish_event(event);
  }
  wire::MoveMessage reply = make_move_message(destination_, source, request.attempt() / 2);
  *reply.mutable_open_reply()->mutable_request() = request.open_request();
  reply.mutable_open_reply()->set_is_cut(event.grant.is_cut);
  moves_.send_reply(source->host, std::move(reply));
}

std::vector<const Vm*> IncomingRoutes::list_ungranted_sources() const {
  std::vector<const Vm*> sources;
  for (const auto& [mac, source] : destination_.network->vms) {
    if (source.get() == &destination_ ||
        (source->placement.is_settled() && destination_.placement.is_settled())) {
      continue;
    }
    const protocol::Grant* grant = moves_.find_grant(destination_, mac);
    if ((grant == nullptr || !grant->is_complete(source->placement.get_current())) &&
        moves_.uses_routes(source->host)) {
      sources.push_back(source.get());
    }
  }
  return sources;
}

void IncomingRoutes::update_routes() {
  for (auto entry = pending_requests_.begin(); entry != pending_requests_.end();) {
    std::erase_if(entry->second, [&](const PendingRequest& pending) {
      const bool is_ready =
          !needs_sync(entry->first) ||
          (pending.synced_sequence && moves_.is_applied(*pending.synced_sequence));
      if (is_ready) {
        grant_route(pending.message);
      }
      return is_ready;
    });
    entry = entry->second.empty() ? pending_requests_.erase(entry) : std::next(entry);
  }
  if (prompt_timer_.poll(moves_.engine.now, destination_.network->vms.size())) {
    const std::vector<const Vm*> sources = list_ungranted_sources();
    has_ungranted_sources_ = !sources.empty();
    for (const Vm* source : sources) {
      wire::MoveMessage prompt =
          make_move_message(destination_, source, prompt_timer_.get_attempt());
      prompt.mutable_open_prompt();
      moves_.send_message(source->host, prompt);
      // The source's host may be dead, and its guest on the next one.
      if (const wire::Ipv4Address next_host = source->placement.get_next().host) {
        moves_.send_message(next_host, prompt);
      }
    }
  }
  if (has_ungranted_sources_) {
    moves_.schedule_update(prompt_timer_.get_deadline());
  }
}

}  // namespace overlay::datapath
