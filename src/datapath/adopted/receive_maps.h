// The classifier's receive maps, as all workers of a process share them.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "datapath/adopted/kernel_receipts.h"
#include "datapath/adopted/receive_tables.h"
#include "datapath/vm_key.h"
#include "protocol/time.h"

namespace overlay::datapath {

/// A hash map that the classifier reads. Any thread may call it.
template <typename Key, typename Value>
class ClassifierMap {
 public:
  virtual ~ClassifierMap() = default;
  virtual std::map<Key, Value> list_entries() const = 0;
  virtual std::optional<Value> find_entry(const Key& key) const = 0;
  /// Returns false, with no entry for `key`, if the map is full.
  virtual bool set_entry(const Key& key, const Value& value) = 0;
  virtual void remove_entry(const Key& key) = 0;
};

class ReceiveMaps {
 public:
  /// How long the classifier delivers without a renewal. It covers a restart of overlayd.
  static constexpr protocol::Duration kLeaseDuration = std::chrono::seconds(5);
  static constexpr protocol::Duration kRenewalInterval = std::chrono::seconds(1);

  ReceiveMaps(std::shared_ptr<ReceiveTables> tables,
              std::unique_ptr<ClassifierMap<EndpointKey, ReceiveSource>> sources,
              std::unique_ptr<ClassifierMap<EndpointKey, ReceiveDestination>> destinations,
              std::unique_ptr<ClassifierMap<DeliveryKey, PathDeliveries>> deliveries);

  /// For the thread that applies the tables, every kRenewalInterval. Returns true if worker 0 must
  /// be woken, because the classifier has traffic again.
  bool set_expiry(protocol::Time time);

  /// Each of these four returns null if there is no such element, or no free one.
  ReceivePort* find_port(VmKey vm) const;
  /// Only worker 0 adds and frees ports.
  ReceivePort* add_port(VmKey vm);
  ReceivePeer* find_peer(wire::Ipv4Address address) const;
  ReceivePeer* get_or_add_peer(wire::Ipv4Address address);
  void remove_peer(ReceivePeer& peer);

  const std::shared_ptr<ReceiveTables> tables;
  const std::unique_ptr<ClassifierMap<EndpointKey, ReceiveSource>> sources;
  const std::unique_ptr<ClassifierMap<EndpointKey, ReceiveDestination>> destinations;
  const std::unique_ptr<ClassifierMap<DeliveryKey, PathDeliveries>> deliveries;
  /// Null while the programs are those of release 0.5.0.
  std::atomic<std::shared_ptr<const KernelReceipts>> receipts;
  /// Tells these maps from those of another classifier.
  uint32_t id = 0;
  /// What an earlier process has left. Listing them takes too long for a worker.
  std::map<EndpointKey, ReceiveSource> inherited_sources;

  /// No period ends while this is set.
  std::atomic<bool> is_idle = false;
  /// Each worker reads its uplink's backlog when this changes, and then confirms the value.
  std::atomic<uint64_t> requested_drain = 0;
  std::array<std::atomic<uint64_t>, wire::kMaxWorkerCount> confirmed_drains = {};

 private:
  std::mutex peer_mutex_;
};

}  // namespace overlay::datapath
