#include "datapath/departure_notices.h"

#include "protocol/safeguard.h"
#include "protocol/state_fields.h"

namespace overlay::datapath {

using protocol::DepartureGate;

void DepartureNotices::follow_tables(const std::set<VmKey>& moving_vms) {
  const std::map<VmKey, DepartedVm> earlier_vms = std::exchange(departed_vms_, {});
  for (const VmKey key : moving_vms) {
    const Vm& vm = *moves_.tables.find_vm(key);
    if (!vm.placement.has_left(moves_.get_address())) {
      continue;
    }
    DepartedVm& departed = departed_vms_[key] = {.vm = &vm};
    for (const auto& [mac, member] : vm.network->vms) {
      for (const wire::Ipv4Address host : member->placement.list_hosts()) {
        departed.members.insert(host);
      }
    }
    departed.members.erase(moves_.get_address());
  }
  for (const auto& [key, departed] : earlier_vms) {
    if (!departed_vms_.contains(key) && moves_.engine.config.worker_index == 0) {
      moves_.shared.erase_gate(key);
    }
  }
}

void DepartureNotices::send_notice(const Vm& vm, wire::Ipv4Address peer, unsigned attempt) {
  wire::MoveMessage notice = make_move_message(vm, nullptr, attempt);
  notice.mutable_location_request()->set_nonce(protocol::write_time(moves_.engine.now));
  moves_.send_message(peer, std::move(notice));
}

bool DepartureNotices::may_grant_lease(wire::Ipv4Address peer, uint64_t incarnation) {
  moves_.shared.on_lease_requested(peer, moves_.engine.now);
  bool may_grant = true;
  for (const auto& entry : departed_vms_) {
    const Vm& vm = *entry.second.vm;
    if (!entry.second.members.contains(peer) || !moves_.uses_routes(peer)) {
      continue;
    }
    const auto [is_informed, is_logged] = moves_.shared.use_gate(vm.key, [&](DepartureGate& gate) {
      return std::pair(gate.is_informed(peer, incarnation), gate.is_open_for(peer));
    });
    if (!is_informed) {
      send_notice(vm, peer, lease_notice_count_++);
      moves_.schedule_update(moves_.engine.now);
      may_grant &= is_logged && vm.placement.get_current().previous_host == moves_.get_address();
    }
  }
  return may_grant || !is_enabled(protocol::Safeguard::kDepartureGate);
}

void DepartureNotices::on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  const auto entry = departed_vms_.find({reply.vni(), reply.vm().mac()});
  if (entry == departed_vms_.end() || !is_same_location(reply.vm(), *entry->second.vm)) {
    return;
  }
  const auto& incarnations = reply.location_reply().incarnations();
  moves_.shared.use_gate(entry->first, [&](DepartureGate& gate) {
    gate.on_acknowledged(sender, {incarnations.begin(), incarnations.end()}, moves_.engine.now);
  });
}

void DepartureNotices::send_notices() {
  for (auto& [key, departed] : departed_vms_) {
    const Vm& vm = *departed.vm;
    if (departed.timer.poll(moves_.engine.now)) {
      departed.has_pending_notices = false;
      for (const wire::Ipv4Address peer : departed.members) {
        // The new host's reply says when this one is retired.
        const bool is_awaited =
            (peer == vm.host && vm.placement.get_current().previous_host == moves_.get_address()) ||
            !moves_.shared.use_gate(
                key, [&](DepartureGate& gate) { return gate.has_acknowledged(peer); });
        if (is_awaited && moves_.uses_routes(peer)) {
          send_notice(vm, peer, departed.timer.get_attempt());
          departed.has_pending_notices = true;
        }
      }
    }
    if (departed.has_pending_notices) {
      moves_.schedule_update(departed.timer.get_deadline());
    }
  }
}

}  // namespace overlay::datapath
