#include "datapath/migration/move_notices.h"

namespace overlay::datapath {
namespace {

/// Longer than the routes of an undisturbed move take to open.
constexpr protocol::Duration kGrantCheckInterval = std::chrono::seconds(1);

}  // namespace

void MoveNotices::follow_tables(const std::set<VmKey>& moving_vms) {
  const wire::Ipv4Address address = moves_.get_address();
  std::map<VmKey, MovedVm> earlier_vms = std::exchange(moved_vms_, {});
  for (const VmKey key : moving_vms) {
    const Vm& vm = *moves_.tables.find_vm(key);
    if (!(vm.host == address && !vm.placement.is_settled()) && !vm.placement.has_left(address)) {
      continue;
    }
    MovedVm& moved = moved_vms_[key] = {&vm, vm.placement.get_current().version, moves_.engine.now};
    MovedVm earlier =
        earlier_vms[key].version == moved.version ? std::move(earlier_vms[key]) : moved;
    moved.checked_at = earlier.checked_at;
    for (const auto& [mac, member] : vm.network->vms) {
      for (const wire::Ipv4Address host : member->placement.list_hosts()) {
        moved.members[host] = earlier.members[host];
      }
    }
    // An old host that was retired in its silence must not lease to a sender that missed the move.
    if (vm.host == address) {
      const wire::Ipv4Address listed_host = vm.placement.get_listed().host;
      moved.members[listed_host] = earlier.members[listed_host];
      for (const wire::Ipv4Address host : vm.placement.get_former_hosts()) {
        moved.members[host] = earlier.members[host];
      }
    }
    moved.members.erase(0);
    moved.members.erase(address);
  }
}

bool MoveNotices::needs_notice(const MovedVm& moved, wire::Ipv4Address peer,
                               uint64_t incarnation) const {
  // On the new host, a peer that has never acknowledged has no grant, and can do no harm.
  const auto member = moved.members.find(peer);
  return member != moved.members.end() &&
         std::ranges::count(member->second.incarnations, incarnation) == 0 &&
         (!member->second.incarnations.empty() || moved.vm->placement.get_current().is_in_doubt() ||
          moved.vm->placement.has_left(moves_.get_address())) &&
         uses_routes(moves_.tables.find_peer(peer));
}

bool MoveNotices::is_informed(wire::Ipv4Address peer, uint64_t incarnation) const {
  return std::ranges::none_of(
      moved_vms_, [&](const auto& entry) { return needs_notice(entry.second, peer, incarnation); });
}

void MoveNotices::inform_peer(wire::Ipv4Address peer, uint64_t incarnation,
                              std::function<void()> retry) {
  const bool is_first = retries_[peer].insert_or_assign(incarnation, std::move(retry)).second;
  for (const auto& [key, moved] : moved_vms_) {
    if (needs_notice(moved, peer, incarnation)) {
      moves_.send_notice(*moved.vm, peer, is_first ? 0 : kRandomPathAttempt);
    }
  }
}

void MoveNotices::on_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) {
  moves_.forwarder.on_location_reply(sender, reply);
  const auto entry = moved_vms_.find({reply.vni(), reply.vm().mac()});
  if (entry != moved_vms_.end() && is_same_location(reply.vm(), *entry->second.vm)) {
    const auto& incarnations = reply.location_reply().incarnations();
    entry->second.members[sender].incarnations.assign(incarnations.begin(), incarnations.end());
  }
  if (const auto retries = retries_.extract(sender)) {
    for (const auto& [incarnation, retry] : retries.mapped()) {
      retry();
    }
  }
}

void MoveNotices::report_refusal(wire::Ipv4Address sender, const Vm& vm, const Vm* source) {
  if (!uses_routes(moves_.tables.find_peer(sender))) {
    return;
  }
  const protocol::Time now = moves_.engine.now;
  if (now - protocol::kMoveTimeout > refusal_timers_cleared_at_) {
    refusal_timers_.clear();
    refusal_timers_cleared_at_ = now;
  }
  protocol::MoveTimer& timer =
      refusal_timers_[{sender, vm.key, source != nullptr ? source->key.mac : 0}];
  if (timer.poll(now, refusal_timers_.size())) {
    moves_.send_notice(vm, sender, timer.get_attempt(), source);
  }
}

void MoveNotices::report_missing_grants(MovedVm& moved) {
  const Vm& vm = *moved.vm;
  if (moves_.engine.now >= moved.checked_at + kGrantCheckInterval) {
    moved.checked_at = moves_.engine.now;
    for (const auto& [mac, source] : vm.network->vms) {
      // A host that has not acknowledged the location gets notices anyway.
      const auto member = moved.members.find(source->host);
      if (!grants_.is_granted(vm, *source) &&
          (member == moved.members.end() || !member->second.incarnations.empty())) {
        moves_.send_notice(vm, source->host, kRandomPathAttempt, source.get());
      }
    }
  }
  moves_.schedule_update(moved.checked_at + kGrantCheckInterval);
}

void MoveNotices::send_notices() {
  for (auto& [key, moved] : moved_vms_) {
    if (moved.vm->host != moves_.get_address()) {
      continue;
    }
    if (moved.vm->port != nullptr && moved.vm->placement.get_current().previous_host == 0) {
      report_missing_grants(moved);
    }
    const size_t vm_count = std::ranges::count_if(
        moved.members, [](const auto& entry) { return entry.second.incarnations.empty(); });
    for (auto& [peer, member] : moved.members) {
      if (member.incarnations.empty() && moves_.may_send_paced_request() &&
          uses_routes(moves_.tables.find_peer(peer))) {
        if (member.timer.poll(moves_.engine.now, vm_count)) {
          moves_.send_notice(*moved.vm, peer, member.timer.get_attempt());
          moves_.on_paced_request();
        }
        moves_.schedule_update(member.timer.get_deadline(vm_count));
      }
    }
  }
}

}  // namespace overlay::datapath
