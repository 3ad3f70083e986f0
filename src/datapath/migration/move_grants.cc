#include "datapath/migration/move_grants.h"

#include "protocol/migration/route.h"
#include "protocol/safeguard.h"

namespace overlay::datapath {
namespace {

using protocol::get_owned_lanes;
using protocol::PortRole;

protocol::RecordKey make_record_key(VmKey destination, wire::MacAddress source) {
  return {protocol::RecordKind::kMoveRoute, destination.vni, destination.mac, source};
}

/// `destination` and `source` are null if the tables of the host at `address` lack them.
bool is_obsolete(const wire::Grant& grant, const Vm* destination, const Vm* source,
                 wire::Ipv4Address address) {
  if (destination == nullptr || (destination->port == nullptr && destination->host != address)) {
    return true;
  }
  // The source may be added again, and its host may miss both changes.
  if (source == nullptr) {
    return destination->placement.is_settled();
  }
  // A stopped VM changes hosts without a grant.
  return source->placement.is_settled() && is_enabled(protocol::Safeguard::kGrantPruning) &&
         (get_owned_lanes(grant, source->host) | get_owned_lanes(grant, 0)) != wire::kAllLanes;
}

/// A sender that takes this host for unmanaged neither announces the arrival of `source` nor asks
/// for a grant. One whose tables miss the adoption learns of it from its next lease request.
bool may_send_without_grant(const Context& engine, const Vm& source, wire::Ipv4Address sender) {
  return (engine.is_unmanaged ||
          engine.now - protocol::kFormatCloseDelay < engine.kernel_received_until) &&
         (sender == source.host || sender == source.placement.get_next().host);
}

}  // namespace

const wire::Grant& MoveGrants::get_grant(const Vm& destination, wire::MacAddress source) const {
  const auto entry = grants_.find({destination.key, source});
  return entry == grants_.end() ? wire::Grant::default_instance() : entry->second;
}

wire::LaneSet MoveGrants::get_lanes(const Vm& destination, wire::MacAddress source,
                                    wire::Ipv4Address host) const {
  return get_owned_lanes(get_grant(destination, source), host);
}

bool MoveGrants::is_granted(const Vm& destination, const Vm& source) const {
  return &source == &destination || !uses_routes(source.peer) ||
         get_lanes(destination, source.key.mac, source.host) == wire::kAllLanes;
}

bool MoveGrants::admits_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                              wire::Bytes frame, bool is_shared) const {
  const wire::Ipv4Address address = moves_.get_address();
  const protocol::Placement& placement = destination.placement;
  const PortRole role = placement.get_role(address);
  const Port* device = destination.port->device;
  const GuestState guest_state =
      device != nullptr ? device->get_guest_state() : GuestState::kUnknown;
  if ((role == PortRole::kDeparted && moves_.get_old_host(destination) != address) ||
      (is_shared && placement.get_unordered_host() != 0 && guest_state == GuestState::kDetached)) {
    return false;
  }
  if (sender == address) {
    // Every other VM gets a copy of its own.
    return role == PortRole::kCurrent && placement.is_settled();
  }
  if (Peer* peer = moves_.tables.find_peer(sender); !uses_routes(peer)) {
    // Unicast from an unmanaged host precedes the guest only as the second copy of a flood.
    if (role == PortRole::kArmed && guest_state != GuestState::kAttached) {
      if (!wire::is_multicast(wire::load_mac(frame.data()))) {
        moves_.shared.unicast_copies.record_flood(destination.key, frame, moves_.engine.now);
        peer->measure_unleased_round_trip();
      }
      return false;
    }
    // An unmanaged host may not flood to the VM's new host yet.
    return !is_shared || role == PortRole::kCurrent ||
           (role == PortRole::kDeparted && !placement.has_relay_host(address));
  }
  const wire::Grant& grant = get_grant(destination, source.key.mac);
  // The VM was on this port when it last settled.
  const bool is_settled_port = role == PortRole::kCurrent && !placement.get_current().is_in_doubt()
                                   ? placement.is_settled()
                                   : role != PortRole::kArmed && placement.was_settled();
  if (is_shared && !is_settled_port) {
    // Until the sender has drained, the VM may also have got the broadcast on its previous host.
    return get_owned_lanes(grant, sender) == wire::kAllLanes;
  }
  const wire::LaneSet lanes = Peer::get_possible_lanes(frame);
  if ((lanes & get_owned_lanes(grant, sender)) != 0) {
    return true;
  }
  if ((lanes & get_owned_lanes(grant, 0)) == 0 && sender != source.placement.get_unordered_host() &&
      !may_send_without_grant(moves_.engine, source, sender)) {
    return false;
  }
  // The lane has no owner: the sender has not heard of a move, or a reboot has lost its grant.
  if (is_settled_port) {
    return true;
  }
  // On a newer port the frame may be one that was given up in an earlier stay. But a guest that was
  // here in a reboot has restarted, and a sender that was cut off has yet to ask for its grant
  // again.
  const bool has_rebooted = moves_.engine.now - protocol::kFormatCloseDelay <
                            moves_.engine.config.runtime_record->get_complete_since();
  const bool is_listed = placement.get_listed().host == address;
  const bool may_lack_grant =
      has_rebooted ||
      moves_.tables.predates_boot(is_listed                  ? placement.get_listed()
                                  : role == PortRole::kArmed ? placement.get_next()
                                                             : placement.get_current());
  // The tables may be older than the guest's arrival.
  const bool has_arrived =
      is_listed || role == PortRole::kCurrent || guest_state == GuestState::kAttached;
  return placement.has_returned(address)
             ? may_lack_grant && has_arrived
             : may_lack_grant || (is_listed && placement.get_current().previous_host == 0);
}

void MoveGrants::grant_lanes(const Vm& destination, const Vm& source, wire::LaneSet lanes,
                             unsigned attempt, bool is_previous_informed) {
  wire::MoveMessage message = make_move_message(destination, &source, attempt);
  message.set_is_previous_informed(is_previous_informed);
  *message.mutable_grant() = get_grant(destination, source.key.mac);
  if ((lanes & ~get_owned_lanes(message.grant(), source.host)) != 0) {
    protocol::assign_lanes(*message.mutable_grant(), lanes, source.host);
    moves_.engine.config.runtime_record->put_entry(make_record_key(destination.key, source.key.mac),
                                                   message.SerializeAsString());
    apply_grant(message);
    moves_.publish_event(0, message);
  }
  moves_.send_reply(source.host, std::move(message));
}

void MoveGrants::apply_grant(const wire::MoveMessage& message) {
  grants_[{{message.vni(), message.vm().mac()}, message.source().mac()}] = message.grant();
}

void MoveGrants::prune_grants(const Vm* cleared_port) {
  const wire::Ipv4Address address = moves_.get_address();
  absl::erase_if(grants_, [&](const auto& entry) {
    const auto& [key, source_mac] = entry.first;
    const Vm* destination = moves_.tables.find_vm(key);
    const Vm* source = moves_.tables.find_vm({key.vni, source_mac});
    const bool has_ended = cleared_port != nullptr
                               ? destination == cleared_port
                               : is_obsolete(entry.second, destination, source, address);
    if (has_ended) {
      moves_.engine.config.runtime_record->erase_entry(make_record_key(key, source_mac));
    }
    return has_ended;
  });
}

}  // namespace overlay::datapath
