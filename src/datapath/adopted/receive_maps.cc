#include "datapath/adopted/receive_maps.h"

#include "protocol/transport/path_id.h"
#include "wire/flow_hash.h"

namespace overlay::datapath {
namespace {

/// An element's index follows from its key, so a new process finds those of the earlier one.
template <typename Element, size_t kCount, typename Predicate>
Element* probe_elements(std::array<Element, kCount>& elements, uint64_t key, Predicate predicate) {
  constexpr size_t kProbeCount = 64;
  const size_t first_index = wire::mix_bits(key) >> 32;
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    if (Element& element = elements[(first_index + probe * probe) % kCount]; predicate(element)) {
      return &element;
    }
  }
  return nullptr;
}

uint64_t get_probe_key(VmKey vm) {
  return vm.mac ^ uint64_t { vm.vni } << 40;
}

}  // namespace

ReceiveMaps::ReceiveMaps(
    std::shared_ptr<ReceiveTables> tables,
    std::unique_ptr<ClassifierMap<EndpointKey, ReceiveSource>> sources,
    std::unique_ptr<ClassifierMap<EndpointKey, ReceiveDestination>> destinations,
    std::unique_ptr<ClassifierMap<DeliveryKey, PathDeliveries>> deliveries)
    : tables(std::move(tables)),
      sources(std::move(sources)),
      destinations(std::move(destinations)),
      deliveries(std::move(deliveries)),
      inherited_sources(this->sources->list_entries()) {}

bool ReceiveMaps::set_expiry(protocol::Time time) {
  std::atomic_ref(tables->expiry_ns).store(time.time_since_epoch().count());
  return std::atomic_ref(tables->has_traffic).load() != 0 && is_idle.exchange(false);
}

ReceivePort* ReceiveMaps::find_port(VmKey vm) const {
  return vm.mac == 0 ? nullptr
                     : probe_elements(tables->ports, get_probe_key(vm), [&](ReceivePort& port) {
                         return std::atomic_ref(port.mac).load() == vm.mac &&
                                std::atomic_ref(port.vni).load() == vm.vni;
                       });
}

// NOLINTNEXTLINE(readability-make-member-function-const): it changes `tables`.
ReceivePort* ReceiveMaps::add_port(VmKey vm) {
  ReceivePort* port = probe_elements(tables->ports, get_probe_key(vm),
                                     [](const ReceivePort& port) { return port.mac == 0; });
  if (port != nullptr) {
    // The groups' counts expire with their period.
    for (uint64_t& count : port->counts) {
      std::atomic_ref(count).store(0);
    }
    std::atomic_ref(port->vni).store(vm.vni);
    std::atomic_ref(port->mac).store(vm.mac);
  }
  return port;
}

ReceivePeer* ReceiveMaps::find_peer(wire::Ipv4Address address) const {
  return probe_elements(tables->peers, address, [&](ReceivePeer& peer) {
    return std::atomic_ref(peer.address).load() == address;
  });
}

ReceivePeer* ReceiveMaps::get_or_add_peer(wire::Ipv4Address address) {
  const std::scoped_lock lock(peer_mutex_);
  ReceivePeer* peer = find_peer(address);
  if (peer == nullptr) {
    peer = probe_elements(tables->peers, address,
                          [](const ReceivePeer& peer) { return peer.address == 0; });
    if (peer != nullptr) {
      *peer = {};
      std::atomic_ref(peer->address).store(address);
    }
  }
  return peer;
}

void ReceiveMaps::remove_peer(ReceivePeer& peer) {
  const std::scoped_lock lock(peer_mutex_);
  const wire::Ipv4Address address = std::atomic_ref(peer.address).exchange(0);
  for (uint16_t worker = 0; worker < wire::kMaxWorkerCount; ++worker) {
    protocol::visit_paths(std::atomic_ref(peer.recorded_paths[worker]).load(), [&](protocol::PathId
                                                                                       path) {
      deliveries->remove_entry({address, worker, path});
      deliveries->remove_entry({address, worker, static_cast<uint16_t>(path | kSettledPathFlag)});
    });
  }
}

}  // namespace overlay::datapath
