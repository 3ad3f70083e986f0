#include "datapath/adopted/receive_publisher.h"

namespace overlay::datapath {
namespace {

/// A source takes one system call, so a slice takes about 0.3 ms.
constexpr size_t kSliceSize = 128;
constexpr protocol::Duration kSliceInterval = std::chrono::microseconds(500);

EndpointKey to_endpoint_key(VmKey key) { return {key.mac, key.vni}; }

/// It is the same in every process.
uint64_t get_network_id(const Network& network) {
  uint64_t id = 0;
  for (const char character : network.name) {
    id = wire::mix_bits(id + 1) ^ character;
  }
  return id;
}

/// True if no frame from or for `vm` has another way than the direct one.
bool is_at_rest(const Vm& vm) {
  return !vm.is_moving && !vm.placement.awaits_acknowledgements() &&
         vm.placement.get_relay_hosts().empty();
}

template <typename Entries>
std::vector<VmKey> list_keys(const Entries& entries, uint32_t first_vni, uint32_t last_vni) {
  std::vector<VmKey> keys;
  for (auto entry = entries.lower_bound({first_vni, 0});
       entry != entries.end() && entry->first.vni <= last_vni; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

}  // namespace

ReceivePublisher::ReceivePublisher(Context& context, const Tables& tables,
                                   const protocol::Responder& responder, ReceiveMaps& maps)
    : context_(context), tables_(tables), responder_(responder), maps_(maps) {
  for (const auto& [key, source] : std::exchange(maps.inherited_sources, {})) {
    sources_[{key.vni, key.mac}] = source;
  }
  for (const auto& [key, destination] : maps.destinations->list_entries()) {
    destinations_[{key.vni, key.mac}] = destination;
  }
  // The earlier process may have ended between its changes of a port and of its destination.
  for (ReceivePort& port : maps.tables->ports) {
    if (port.mac != 0 && !destinations_.contains({port.vni, port.mac})) {
      std::atomic_ref(port.mac).store(0);
    }
  }
  update_peers();
  follow_networks(0, wire::kManagementVni);
}

void ReceivePublisher::follow_update(const schema::TableUpdate& update) {
  if (update.is_snapshot() || !update.hosts().empty() || !update.removed_hosts().empty()) {
    update_peers();
  }
  if (update.is_snapshot()) {
    follow_networks(0, wire::kManagementVni);
    return;
  }
  for (const uint32_t vni : update.removed_networks()) {
    follow_networks(vni, vni);
  }
  for (const schema::Network& network : update.networks()) {
    follow_networks(network.vni(), network.vni());
  }
  for (const schema::VmKey& key : update.removed_vms()) {
    follow_vm({key.vni(), key.mac()});
  }
  for (const schema::Vm& vm : update.vms()) {
    follow_vm({vm.vni(), vm.mac()});
  }
}

void ReceivePublisher::follow_vm(VmKey key) {
  update_destination(key);
  if (sources_.contains(key)) {
    update_source(key);
  } else {
    pending_sources_.push_back(key);
  }
}

void ReceivePublisher::follow_networks(uint32_t first_vni, uint32_t last_vni) {
  for (const VmKey key : list_keys(destinations_, first_vni, last_vni)) {
    update_destination(key);
  }
  for (const VmKey key : list_keys(sources_, first_vni, last_vni)) {
    // A source of another network matches no destination any more.
    const Network* network = tables_.find_network(key.vni);
    if (network != nullptr && get_network_id(*network) == sources_[key].network_id) {
      update_source(key);
    } else {
      pending_sources_.push_back(key);
    }
  }
  const auto& networks = tables_.get_networks();
  for (auto entry = networks.lower_bound(first_vni);
       entry != networks.end() && entry->first <= last_vni; ++entry) {
    for (const auto& [mac, vm] : entry->second->vms) {
      if (vm->port != nullptr) {
        update_destination(vm->key);
      } else if (!sources_.contains(vm->key)) {
        pending_sources_.push_back(vm->key);
      }
    }
  }
}

void ReceivePublisher::follow_assignment() {
  update_peers();
  for (const VmKey key : list_keys(destinations_, 0, wire::kManagementVni)) {
    update_destination(key);
  }
}

void ReceivePublisher::on_period_expired() {
  for (const VmKey key : list_keys(waiting_destinations_, 0, wire::kManagementVni)) {
    update_destination(key);
  }
}

protocol::Time ReceivePublisher::get_deadline() const {
  if (published_formats_ != get_formats()) {
    return protocol::kDistantPast;
  }
  return pending_sources_.empty() ? protocol::kNever : next_slice_at_;
}

void ReceivePublisher::run_timers() {
  if (published_formats_ != get_formats()) {
    update_peers();
  }
  if (pending_sources_.empty() || context_.now < next_slice_at_) {
    return;
  }
  for (size_t count = 0; count < kSliceSize && !pending_sources_.empty(); ++count) {
    update_source(pending_sources_.front());
    pending_sources_.pop_front();
  }
  next_slice_at_ = context_.clock.now() + kSliceInterval;
}

void ReceivePublisher::update_peers() {
  published_formats_ = get_formats();
  for (ReceivePeer& entry : maps_.tables->peers) {
    if (const wire::Ipv4Address address = std::atomic_ref(entry.address).load(); address == 0) {
      continue;
    } else if (const RemoteHost* host = tables_.find_host(address)) {
      update_peer(*host, entry);
    } else {
      maps_.remove_peer(entry);
    }
  }
}

void ReceivePublisher::update_peer(const RemoteHost& host, ReceivePeer& entry) const {
  Peer* peer = host.find_peer();
  const bool accepts_kernel_ports =
      peer != nullptr ? responder_.accepts(peer->get_inbound(), wire::kVxlan)
                      : responder_.accepts(protocol::InboundPeer(*context_.config.runtime_record,
                                                                 host.get_address()),
                                           wire::kVxlan);
  std::atomic_ref(entry.accepts_kernel_ports).store(accepts_kernel_ports ? 1 : 0);
}

std::optional<ReceiveSource> ReceivePublisher::make_source(const Vm& vm) {
  ReceivePeer* peer = vm.peer != nullptr && vm.port == nullptr && is_at_rest(vm)
                          ? maps_.get_or_add_peer(vm.host)
                          : nullptr;
  if (peer == nullptr && !sources_.contains(vm.key)) {
    return std::nullopt;
  }
  ReceiveSource source = {.key = to_endpoint_key(vm.key),
                          .network_id = get_network_id(*vm.network),
                          .tag_count = static_cast<uint32_t>(vm.tags.size())};
  std::ranges::copy(vm.tags, source.tags.begin());
  if (peer == nullptr) {
    return source;
  }
  update_peer(vm.peer.get_host(), *peer);
  source.host = vm.host;
  source.peer_index = peer - maps_.tables->peers.data();
  if (const wire::Codec* codec = context_.config.codecs[wire::kGeneve]) {
    constexpr size_t kFixedSize = wire::kFormatInfo[wire::kGeneve].fixed_header_size;
    std::array<uint8_t, wire::kMaxTunnelHeaderSize> header;
    source.option_size = codec->encode_header(vm.key.vni, vm.tags, header.data()) - kFixedSize;
    std::memcpy(source.option.data(), &header[kFixedSize], source.option_size);
  }
  return source;
}

void ReceivePublisher::update_source(VmKey key) {
  const Vm* vm = tables_.find_vm(key);
  const std::optional<ReceiveSource> source = vm != nullptr ? make_source(*vm) : std::nullopt;
  const auto published = sources_.find(key);
  if (published == sources_.end() ? !source : source == published->second) {
    return;
  }
  if (source && maps_.sources->set_entry(source->key, *source)) {
    sources_[key] = *source;
  } else {
    maps_.sources->remove_entry(to_endpoint_key(key));
    sources_.erase(key);
  }
}

void ReceivePublisher::update_destination(VmKey key) {
  const Vm* vm = tables_.find_vm(key);
  if (vm == nullptr || vm->port == nullptr || !vm->port->is_adopted) {
    remove_destination(key);
    return;
  }
  ReceivePort* port = maps_.find_port(key);
  port = port != nullptr ? port : maps_.add_port(key);
  if (port == nullptr) {
    return;
  }
  const size_t max_frame_size = vm->encapsulation->get_max_frame_size(context_.get_link_mtu());
  std::atomic_ref(port->max_frame_size).store(context_.clamps_mss ? max_frame_size : 0);

  ReceiveDestination destination = {
      .key = to_endpoint_key(key),
      .network_id = get_network_id(*vm->network),
      .port_index = static_cast<uint32_t>(port - maps_.tables->ports.data()),
      .has_rules = vm->network->policy.has_rules()};
  const auto published = destinations_.find(key);
  const bool is_published = published != destinations_.end();
  const bool may_open = is_at_rest(*vm) && vm->host == context_.config.address;
  destination.is_open =
      may_open && ((is_published && published->second.is_open != 0) || is_drained(*vm));
  if (!may_open || destination.is_open != 0) {
    waiting_destinations_.erase(key);
  }
  if (is_published && published->second == destination) {
    return;
  }
  destinations_[key] = destination;
  if (!maps_.destinations->set_entry(destination.key, destination)) {
    remove_destination(key);
  }
}

bool ReceivePublisher::is_drained(const Vm& vm) {
  const uint32_t period =
      waiting_destinations_.try_emplace(vm.key, maps_.tables->period).first->second;
  return static_cast<int32_t>(maps_.tables->oldest_period - period) > 0 && vm.port->queue->empty();
}

void ReceivePublisher::remove_destination(VmKey key) {
  waiting_destinations_.erase(key);
  if (const auto published = destinations_.find(key); published != destinations_.end()) {
    ReceivePort& port = maps_.tables->ports[published->second.port_index];
    maps_.destinations->remove_entry(to_endpoint_key(key));
    collect_counters(key, port);
    std::atomic_ref(port.mac).store(0);
    destinations_.erase(published);
  }
}

void ReceivePublisher::collect_counters() {
  for (const auto& [key, destination] : destinations_) {
    collect_counters(key, maps_.tables->ports[destination.port_index]);
  }
}

void ReceivePublisher::collect_counters(VmKey key, ReceivePort& port) {
  std::array<uint64_t, kReceiveCounterCount> counts;
  std::ranges::transform(port.counts, counts.begin(),
                         [](uint64_t& count) { return std::atomic_ref(count).exchange(0); });
  const uint64_t frame_count = counts[kKernelReceivedVxlan] + counts[kKernelReceivedGeneve];
  const uint64_t denied_count = counts[kKernelDeniedVxlan] + counts[kKernelDeniedGeneve];
  Counters& counters = context_.counters;
  counters[kReceivedVxlan] += counts[kKernelReceivedVxlan] + counts[kKernelDeniedVxlan];
  counters[kReceivedGeneve] += counts[kKernelReceivedGeneve] + counts[kKernelDeniedGeneve];
  counters[kDelivered] += frame_count;
  counters[kKernelDelivered] += frame_count;
  counters[kDropPolicy] += denied_count;
  counters[kMssClamped] += counts[kKernelClampedCount];
  counters[kDropOverload] += counts[kKernelOverloadDrops];
  counters[kDropFenced] += counts[kKernelFencedDrops];
  if (const Vm* vm = tables_.find_vm(key); vm != nullptr && vm->port != nullptr) {
    vm->port->counters[kVmReceivedFrames] += frame_count;
    vm->port->counters[kVmReceivedBytes] += counts[kKernelReceivedBytes];
    vm->port->counters[kVmReceivedDrops] += counts[kKernelOverloadDrops] + denied_count;
  }
}

}  // namespace overlay::datapath
