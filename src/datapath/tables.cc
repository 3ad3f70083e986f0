#include "datapath/tables.h"

#include <set>

namespace overlay::datapath {

Tables::Tables(Context& context, Transmitter& transmitter, PeerSchedule& schedule,
               LocalPorts& ports)
    : context_(context), transmitter_(transmitter), schedule_(schedule), ports_(ports) {}

void Tables::apply(const schema::TableUpdate& update, VmListener& listener) {
  revision_ = update.revision();
  update_boot_revision();
  const schema::TableUpdate snapshot_removals =
      update.is_snapshot() ? get_removals(update) : schema::TableUpdate();
  const schema::TableUpdate& removals = update.is_snapshot() ? snapshot_removals : update;
  commit_staged_entries(update);
  remove_entries(removals, listener);
  if (update.is_snapshot() || update.has_witness_list()) {
    witness_list_ = update.witness_list();
  }

  bool have_peers_changed = !removals.removed_hosts().empty();
  for (const schema::Host& host : update.hosts()) {
    if (host.address() == context_.config.address) {
      set_unmanaged(host.unmanaged());
      continue;
    }
    std::unique_ptr<RemoteHost>& remote = hosts_[host.address()];
    if (!remote) {
      remote = create_host(host.address());
      have_peers_changed = true;
    }
    const RemoteHost::Entry entry = {host.underlay_mtu(), host.unmanaged(), host.exempt()};
    have_peers_changed |= configure_host(*remote, entry);
    remote->entry = entry;
  }
  have_peers_changed |= expire_owner_overrides();
  if (have_peers_changed) {
    link_peers(/*skips_staged_networks=*/removals.removed_hosts().empty());
  }
  const std::unique_ptr<StagedEntries> staged = std::move(staged_);
  for (const schema::Network& network : update.networks()) {
    if (!staged->networks.contains(network.vni())) {
      set_network(network, listener);
    }
  }
  for (int index = 0; index < update.vms_size(); ++index) {
    const schema::Vm& vm = update.vms(index);
    if (!staged->is_vm_staged[index] ||
        (!learned_locations_.empty() && learned_locations_.contains({vm.vni(), vm.mac()}))) {
      set_vm(vm, listener);
    }
  }
  absl::erase_if(learned_locations_,
                 [&](const auto& entry) { return !is_plausible(entry.first, entry.second); });
}

bool Tables::configure_host(RemoteHost& host, RemoteHost::Entry entry) {
  entry.is_unmanaged |= has_missed_hand_back(host.get_address());
  return host.configure_peer(entry);
}

std::unique_ptr<Peer> Tables::create_peer(wire::Ipv4Address address) {
  auto peer = staged_ && staged_->peers.contains(address)
                  ? std::move(staged_->peers.extract(address).mapped())
                  : std::make_unique<Peer>(context_, transmitter_, schedule_, *this, address);
  peers_[address] = peer.get();
  return peer;
}

void Tables::create_all_peers() {
  for (const wire::Ipv4Address address : list_host_addresses()) {
    find_host(address)->get_peer();
  }
}

std::vector<wire::Ipv4Address> Tables::list_host_addresses() const {
  std::vector<wire::Ipv4Address> addresses;
  addresses.reserve(hosts_.size());
  for (const auto& [address, host] : hosts_) {
    addresses.push_back(address);
  }
  std::ranges::sort(addresses);
  return addresses;
}

void Tables::override_owner(Peer& peer, bool is_unmanaged, uint64_t revision) {
  uint64_t& expiry_revision = owner_override_revisions_[peer.get_address()];
  expiry_revision = std::max(expiry_revision, revision);
  if (peer.is_unmanaged() != is_unmanaged) {
    peer.set_unmanaged(is_unmanaged);
    link_peers();
  }
}

bool Tables::expire_owner_overrides() {
  bool has_owner_changed = false;
  absl::erase_if(owner_override_revisions_, [&](const auto& entry) {
    const auto& [address, expiry_revision] = entry;
    if (expiry_revision > revision_) {
      return false;
    }
    if (RemoteHost* host = find_host(address); host != nullptr && host->entry) {
      has_owner_changed |= configure_host(*host, *host->entry);
    }
    return true;
  });
  return has_owner_changed;
}

void Tables::update_boot_revision() {
  constexpr protocol::RecordKey kKey = {protocol::RecordKind::kBootRevision};
  protocol::RuntimeRecord& record = *context_.config.runtime_record;
  const std::optional<uint64_t> recorded = protocol::decode_number(record.find_entry(kKey));
  boot_revision_ = std::min(recorded.value_or(revision_), revision_);
  if (recorded != boot_revision_ && !context_.config.is_starting) {
    record.put_entry(kKey, protocol::encode_number(static_cast<int64_t>(boot_revision_)));
  }
}

schema::TableUpdate Tables::get_removals(const schema::TableUpdate& snapshot) const {
  std::set<wire::Ipv4Address> addresses;
  std::set<uint32_t> vnis;
  std::set<VmKey> keys;
  for (const schema::Host& host : snapshot.hosts()) {
    addresses.insert(host.address());
  }
  for (const schema::Network& network : snapshot.networks()) {
    vnis.insert(network.vni());
  }
  for (const schema::Vm& vm : snapshot.vms()) {
    if (networks_.contains(vm.vni())) {
      keys.insert({vm.vni(), vm.mac()});
    }
  }

  schema::TableUpdate removals;
  for (const wire::Ipv4Address address : list_host_addresses()) {
    if (!addresses.contains(address)) {
      removals.add_removed_hosts(address);
    }
  }
  for (const auto& [vni, network] : networks_) {
    if (!vnis.contains(vni)) {
      removals.add_removed_networks(vni);
    }
    for (const auto& [mac, vm] : network->vms) {
      if (!keys.contains(vm->key)) {
        schema::VmKey& key = *removals.add_removed_vms();
        key.set_vni(vni);
        key.set_mac(mac);
      }
    }
  }
  return removals;
}

void Tables::remove_entries(const schema::TableUpdate& update, VmListener& listener) {
  for (const schema::VmKey& key : update.removed_vms()) {
    if (Vm* vm = find_vm({key.vni(), key.mac()})) {
      remove_vm(*vm, listener);
    }
  }
  for (uint32_t vni : update.removed_networks()) {
    remove_network(vni, listener);
  }
  for (wire::Ipv4Address address : update.removed_hosts()) {
    RemoteHost* host = find_host(address);
    // Tables from before a move may lack the VM's new host.
    if (std::ranges::none_of(learned_locations_, [&](const auto& entry) {
          return entry.second.version > revision_ && entry.second.host == address;
        })) {
      on_peer_removed(address);
      if (Peer* peer = host != nullptr ? host->find_peer() : nullptr) {
        peer->revoke_offloaded_lanes();
      }
      peers_.erase(address);
      hosts_.erase(address);
    } else if (host != nullptr) {
      // Without an entry, nothing could configure it later.
      host->get_peer();
      host->entry.reset();
    }
  }
}

Peer& Tables::get_or_add_peer(wire::Ipv4Address address) {
  if (Peer* peer = find_peer(address)) {
    return *peer;
  }
  Peer& peer = (hosts_[address] = create_host(address))->get_peer();
  peer.configure({});
  link_peers();
  return peer;
}

Vm* Tables::find_sender(VmKey address, wire::Ipv4Address host) const {
  if (Vm* vm = find_vm(address)) {
    return vm;
  }
  const Network* network = find_network(address.vni);
  return network != nullptr ? network->extra_addresses.find_sender(address.mac, host) : nullptr;
}

bool Tables::has_address(const Vm& vm, VmKey address) const {
  const ExtraAddresses& extra_addresses = vm.network->extra_addresses;
  return address == vm.key ||
         (address.vni == vm.key.vni && find_vm(address) == nullptr &&
          (extra_addresses.find_alias(address.mac) != nullptr
               ? extra_addresses.find_alias(address.mac) == &vm
               : std::ranges::count(extra_addresses.get_candidates(address.mac), &vm) != 0));
}

bool Tables::is_plausible(VmKey key, const protocol::Location& location) const {
  const Vm* vm = find_vm(key);
  return vm != nullptr ? vm->placement.is_plausible(location, revision_)
                       : protocol::Placement().is_plausible(location, revision_);
}

bool Tables::is_new_location(VmKey key, const protocol::Location& location) const {
  const auto learned = learned_locations_.find(key);
  return (learned == learned_locations_.end() || location.is_newer_than(learned->second)) &&
         is_plausible(key, location);
}

void Tables::learn_location(VmKey key, const protocol::Location& location, VmListener& listener) {
  learned_locations_[key] = location;
  if (Vm* vm = find_vm(key)) {
    set_placement(*vm, vm->placement, listener);
    on_location_learned(key);
  }
}

void Tables::set_network(const schema::Network& entry, VmListener& listener) {
  if (entry.vni() >= wire::kManagementVni) {
    return;
  }
  // Another name on a known VNI is another tenant: this host missed the deletion.
  if (const auto known = networks_.find(entry.vni());
      known != networks_.end() && known->second->name != entry.name()) {
    remove_network(entry.vni(), listener);
  }
  std::unique_ptr<Network>& network = networks_[entry.vni()];
  if (!network) {
    network = std::make_unique<Network>();
  }
  network->name = entry.name();
  network->policy = policy::Policy(entry);
  network->are_members_current = false;
  bool has_new_headers =
      std::exchange(network->may_omit_tags, entry.omit_tags_to_fit()) != entry.omit_tags_to_fit();
  if (std::exchange(network->has_loss_repair, entry.loss_repair()) != entry.loss_repair()) {
    network->loss_repair_ended_at =
        entry.loss_repair() ? network->loss_repair_ended_at : context_.now;
    has_new_headers = true;
  }
  for (const auto& [mac, vm] : network->vms) {
    if (has_new_headers) {
      vm->encapsulation = nullptr;
    }
    set_local(*vm, vm->port != nullptr);
  }
}

void Tables::remove_network(uint32_t vni, VmListener& listener) {
  const auto entry = networks_.find(vni);
  if (entry == networks_.end()) {
    return;
  }
  for (Network& network = *entry->second; !network.vms.empty();) {
    remove_vm(*network.vms.begin()->second, listener);
  }
  networks_.erase(entry);
  // The VNI may be given to another tenant, so nothing of this one may leave later.
  context_.hold_pool.drop_if([&](const HeldFrame& frame) { return frame.owner.vni == vni; },
                             kDropUnknownDestination);
  context_.sent_packets.purge_network(vni, context_.now);
  for (const auto& [address, peer] : peers_) {
    peer->purge_network(vni);
  }
}

void Tables::set_vm(const schema::Vm& entry, VmListener& listener) {
  const auto network_entry = networks_.find(entry.vni());
  if (network_entry == networks_.end() || entry.tags_size() > int{wire::kMaxTagCount}) {
    return;
  }
  Network& network = *network_entry->second;
  std::unique_ptr<Vm>& vm = network.vms[entry.mac()];
  if (!vm) {
    vm = std::make_unique<Vm>();
    vm->key = {entry.vni(), entry.mac()};
    vm->network = &network;
    vm_index_.insert_entry(*vm);
  } else if (!std::ranges::equal(vm->extra_macs, entry.extra_macs())) {
    on_addresses_changing(*vm);
  }
  if (!std::ranges::equal(vm->tags, entry.tags())) {
    vm->tags.assign(entry.tags().begin(), entry.tags().end());
    vm->encapsulation = nullptr;
  }
  set_placement(*vm, protocol::Placement(entry), listener);
  network.extra_addresses.set_vm(*vm, entry, context_.config.shared_state->address_owners);
  network.are_members_current = false;
  if (vm->port != nullptr) {
    ports_.configure_port(*vm->port, entry);
  }
}

void Tables::set_placement(Vm& vm, protocol::Placement placement, VmListener& listener) {
  const wire::Ipv4Address address = context_.config.address;
  if (placement.get_listed().host == address && predates_boot(placement.get_next())) {
    placement.learn_location(placement.get_in_doubt());
  }
  if (const auto learned = learned_locations_.find(vm.key);
      learned != learned_locations_.end() && placement.is_plausible(learned->second, revision_)) {
    const bool is_ahead = learned->second.version > placement.get_current().version;
    placement.learn_location(learned->second);
    if (learned->second.host != address) {
      get_or_add_peer(learned->second.host);
    }
    // Both hosts of an ordered move are managed, so tables that miss it may also miss an adoption.
    // A location that is settled, or that a cold move has introduced, can be on an unmanaged host.
    const uint64_t move_revision = (learned->second.version + 1) / 2;
    if (is_ahead && move_revision > revision_ && !learned->second.is_settled &&
        learned->second.version != learned->second.run_version) {
      for (const wire::Ipv4Address host : {learned->second.host, learned->second.previous_host}) {
        if (Peer* peer = find_peer(host); peer != nullptr && peer->is_unmanaged()) {
          override_owner(*peer, /*is_unmanaged=*/false, move_revision);
        }
      }
    }
  }
  const protocol::PortRole role = placement.get_role(address);
  if (vm.host != placement.get_current().host || vm.is_moving != placement.is_moving() ||
      vm.needs_grants == placement.is_settled() ||
      (vm.port != nullptr) != (role != protocol::PortRole::kNone)) {
    on_location_changing(vm);
  }
  listener.on_placement_changing(vm, placement);
  vm.host = placement.get_current().host;
  vm.peer = PeerPointer(find_host(vm.host));
  vm.is_moving = placement.is_moving();
  vm.is_routed = !placement.is_settled() || role == protocol::PortRole::kArmed;
  vm.needs_grants = !placement.is_settled();
  vm.placement = std::move(placement);
  vm.network->are_members_current = false;
  set_local(vm, role != protocol::PortRole::kNone);
  if (vm.port != nullptr) {
    vm.port->is_departed = role == protocol::PortRole::kDeparted;
    const wire::Ipv4Address next_host = vm.placement.get_next().host;
    vm.port->is_leaving =
        role == protocol::PortRole::kCurrent && next_host != 0 && next_host != address;
  }
}

void Tables::remove_vm(Vm& vm, VmListener& listener) {
  on_addresses_changing(vm);
  on_location_changing(vm);
  listener.on_vm_removed(vm);
  set_local(vm, false);
  vm_index_.erase_entry(vm);
  vm.network->extra_addresses.remove_vm(vm);
  vm.network->are_members_current = false;
  vm.network->vms.erase(wire::MacAddress(vm.key.mac));
}

void Tables::set_local(Vm& vm, bool is_local) {
  if (const std::optional<FrameOptions> options = std::exchange(vm.counted_options, {})) {
    context_.option_usage.remove_vm(*options);
  }
  if (is_local) {
    vm.counted_options = {static_cast<uint8_t>(vm.tags.size()), vm.network->has_loss_repair};
    context_.option_usage.add_vm(*vm.counted_options);
    vm.port = &ports_.get_or_create(vm.key);
    vm.port->vm = &vm;
    ports_.get_enforcer().configure_port(*vm.port, vm);
    get_encapsulation(vm);
  } else if (vm.port != nullptr) {
    vm.port->vm = nullptr;
    ports_.get_enforcer().clear_port(*vm.port);
    ports_.release(*std::exchange(vm.port, nullptr));
  }
}

bool Tables::has_local_further_addresses() const {
  return std::ranges::any_of(ports_.get_all(), [](const auto& entry) {
    const Vm* vm = entry.second->vm;
    return vm != nullptr &&
           (!vm->extra_macs.empty() || vm->network->extra_addresses.get_gateway() == vm);
  });
}

bool Tables::has_missed_hand_back(wire::Ipv4Address address) const {
  const protocol::RecordKey key = {protocol::RecordKind::kHandBack, address};
  const std::optional<uint64_t> revision =
      protocol::decode_number(context_.config.runtime_record->find_entry(key));
  if (revision && *revision <= revision_) {
    context_.config.runtime_record->erase_entry(key);
  }
  return revision > revision_;
}

void Tables::learn_owner(Peer& peer, bool is_unmanaged, uint64_t revision) {
  if (revision <= revision_ || peer.is_unmanaged() == is_unmanaged) {
    return;
  }
  // After a hand-back the peer's overlayd may stop, so the next process could not ask it.
  const protocol::RecordKey key = {protocol::RecordKind::kHandBack, peer.get_address()};
  if (is_unmanaged) {
    context_.config.runtime_record->put_entry(
        key, protocol::encode_number(static_cast<int64_t>(revision)));
  } else {
    context_.config.runtime_record->erase_entry(key);
  }
  override_owner(peer, is_unmanaged, revision);
}

void Tables::link_peers(bool skips_staged_networks) {
  for (const auto& [vni, network] : networks_) {
    network->are_members_current = false;
    if (skips_staged_networks && staged_->networks.contains(vni)) {
      continue;
    }
    for (const auto& [mac, vm] : network->vms) {
      vm->peer = PeerPointer(find_host(vm->host));
    }
  }
}

void Tables::set_unmanaged(bool is_unmanaged) {
  // Peers settle their large frames this soon after a hand-back begins. Engine::advance_flush()
  // ends that time earlier if the kernel is about to get the traffic.
  constexpr protocol::Duration kHandBackDuration = std::chrono::milliseconds(500);
  if (std::exchange(context_.is_unmanaged, is_unmanaged) == is_unmanaged) {
    return;
  }
  if (!is_unmanaged || context_.policy.is_joined) {
    create_all_peers();
  }
  if (is_unmanaged) {
    context_.taken_over_at = protocol::kNever;
    context_.kernel_may_receive_at =
        context_.policy.is_joined ? context_.now + kHandBackDuration : context_.now;
    // The kernel decodes no aliases, and a notice makes a sender stop using them.
    for (const auto& [address, peer] : peers_) {
      peer->send_stage_notices();
      // A cookie makes idle workers ask too, so that they need no controller to learn of this.
      for (uint8_t worker = 0; worker < wire::kMaxWorkerCount && context_.policy.is_joined;
           ++worker) {
        peer->send_stage_notice(worker, protocol::make_path_id(wire::kOldFormat, 0),
                                {context_.config.incarnation, protocol::write_time(context_.now)});
      }
    }
    return;
  }
  const bool has_kernel_frames =
      context_.now >= std::exchange(context_.kernel_may_receive_at, protocol::kNever) &&
      context_.config.shares_kernel_port;
  if (has_kernel_frames) {
    context_.kernel_received_until = context_.now;
  }
  const protocol::Time taken_over_at = std::min(
      context_.now, context_.release_schedule ? context_.release_schedule->get_change_time()
                                              : context_.taken_over_at);
  for (const auto& [address, peer] : peers_) {
    // A sender whose tables lag learns of the adoption from the lease reply that this prompts.
    peer->send_stage_notices();
    peer->get_inbound().invalidate_receipts(context_.now);
    peer->get_inbound_aliases().on_lease_request(/*uses_aliases=*/false, context_.now);
    if (has_kernel_frames) {
      peer->get_inbound().on_kernel_frames(taken_over_at, context_.now);
    }
    for (uint8_t worker = 0; worker < wire::kMaxWorkerCount; ++worker) {
      const uint16_t port = wire::kFirstLanePort + worker * wire::kLaneCount;
      if (wire::select_receive_worker(address, port, context_.config.worker_count) ==
          context_.config.worker_index) {
        peer->get_inbound().expire_fences(worker, context_.uplink_read_until);
      }
    }
  }
}

void Tables::update_members(Network& network) const {
  if (std::exchange(network.are_members_current, true)) {
    return;
  }
  std::set<wire::Ipv4Address> addresses;
  std::set<wire::Ipv4Address> directed_addresses;
  const auto is_unmanaged = [&](wire::Ipv4Address address) {
    const RemoteHost* host = find_host(address);
    return host != nullptr && host->is_unmanaged();
  };
  for (const auto& [mac, vm] : network.vms) {
    addresses.insert({vm->host, vm->placement.get_unordered_host()});
    if (!vm->placement.is_settled()) {
      // A retired host may not know it yet, and would keep a shared copy for the VM.
      const protocol::Location& listed = vm->placement.get_listed();
      directed_addresses.insert(
          {vm->host, vm->placement.get_current().previous_host, listed.host, listed.previous_host});
    }
  }
  std::erase_if(directed_addresses, is_unmanaged);
  network.local_vms.clear();
  network.directed_vms.clear();
  network.routed_vms.clear();
  std::set<wire::Ipv4Address> unmanaged_addresses;
  for (const auto& [mac, vm] : network.vms) {
    if (vm->port != nullptr) {
      network.local_vms.push_back(vm.get());
    }
    if (vm->peer != nullptr ? directed_addresses.contains(vm->host) : vm->needs_grants) {
      network.directed_vms.push_back(vm.get());
    }
    if (!is_unmanaged(vm->host) || unmanaged_addresses.insert(vm->host).second) {
      network.routed_vms.push_back(vm.get());
    }
  }
  network.peers.clear();
  for (wire::Ipv4Address address : addresses) {
    if (RemoteHost* host = find_host(address);
        host != nullptr && !directed_addresses.contains(address)) {
      network.peers.emplace_back(host);
    }
  }
}

const std::shared_ptr<const Encapsulation>& Tables::get_encapsulation(Vm& vm) const {
  if (!vm.encapsulation) {
    vm.encapsulation =
        std::make_shared<Encapsulation>(vm.key, vm.tags, vm.network->may_omit_tags,
                                        context_.config.codecs, vm.network->has_loss_repair);
  }
  return vm.encapsulation;
}

}  // namespace overlay::datapath
