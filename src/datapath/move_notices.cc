#include "datapath/move_notices.h"

#include "protocol/state_fields.h"

namespace overlay::datapath {

using protocol::MoveGate;

void MoveNotices::follow_tables(const std::set<VmKey>& moving_vms) {
  const std::map<VmKey, MovedVm> earlier_vms = std::exchange(moved_vms_, {});
  for (const VmKey key : moving_vms) {
    const Vm& vm = *moves_.tables.find_vm(key);
    const bool has_arrived = vm.host == moves_.get_address() && !vm.placement.is_settled();
    if (!has_arrived && !vm.placement.has_left(moves_.get_address())) {
      continue;
    }
    MovedVm& moved = moved_vms_[key] = {.vm = &vm};
    for (const auto& [mac, member] : vm.network->vms) {
      for (const wire::Ipv4Address host : member->placement.list_hosts()) {
        moved.members.insert(host);
      }
    }
    moved.members.erase(moves_.get_address());
  }
  for (const auto& [key, moved] : earlier_vms) {
    if (!moved_vms_.contains(key) && moves_.engine.config.worker_index == 0) {
      moves_.shared.erase_gate(key);
    }
  }
}

void MoveNotices::send_notice(const Vm& vm, wire::Ipv4Address peer, unsigned attempt) {
  wire::MoveMessage notice = make_move_message(vm, nullptr, attempt);
  notice.mutable_location_request()->set_nonce(protocol::write_time(moves_.engine.now));
  moves_.send_message(peer, std::move(notice));
}

bool MoveNotices::may_grant_lease(wire::Ipv4Address peer, uint64_t incarnation) {
  moves_.shared.on_lease_requested(peer, moves_.engine.now);
  bool may_grant = true;
  for (const auto& entry : moved_vms_) {
    const Vm& vm = *entry.second.vm;
    if (!entry.second.members.contains(peer) || !moves_.uses_routes(peer)) {
      continue;
    }
    const auto [is_informed, is_open] = moves_.shared.use_gate(vm.key, [&](MoveGate& gate) {
      return std::pair(gate.is_informed(peer, incarnation), gate.is_open_for(peer));
    });
    if (!is_informed) {
      send_notice(vm, peer, lease_notice_count_++);
      moves_.schedule_update(moves_.engine.now);
      may_grant &= is_open && (vm.placement.get_current().previous_host == moves_.get_address() ||
                               !vm.placement.has_left(moves_.get_address()));
    }
  }
  return may_grant;
}

void MoveNotices::on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  const auto entry = moved_vms_.find({reply.vni(), reply.vm().mac()});
  if (entry == moved_vms_.end() || !is_same_location(reply.vm(), *entry->second.vm)) {
    return;
  }
  const auto& incarnations = reply.location_reply().incarnations();
  moves_.shared.use_gate(entry->first, [&](MoveGate& gate) {
    gate.on_acknowledged(sender, {incarnations.begin(), incarnations.end()}, moves_.engine.now);
  });
}

void MoveNotices::send_notices() {
  for (auto& [key, moved] : moved_vms_) {
    const Vm& vm = *moved.vm;
    if (moved.timer.poll(moves_.engine.now, vm.network->vms.size())) {
      moved.has_pending_notices = false;
      for (const wire::Ipv4Address peer : moved.members) {
        // The new host's reply says when this one is retired.
        const bool is_awaited =
            (peer == vm.host && vm.placement.get_current().previous_host == moves_.get_address()) ||
            !moves_.shared.use_gate(key,
                                    [&](MoveGate& gate) { return gate.has_acknowledged(peer); });
        if (is_awaited && moves_.uses_routes(peer)) {
          send_notice(vm, peer, moved.timer.get_attempt());
          moved.has_pending_notices = true;
        }
      }
    }
    if (moved.has_pending_notices) {
      moves_.schedule_update(moved.timer.get_deadline());
    }
  }
}

}  // namespace overlay::datapath
