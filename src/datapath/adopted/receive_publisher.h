// Keeps the classifier's sources, destinations and peers equal to worker 0's tables. What a change
// forbids is removed at once. What it allows is added in slices, and is punted until then.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "datapath/adopted/receive_maps.h"
#include "datapath/tables.h"

namespace overlay::datapath {

class ReceivePublisher {
 public:
  /// Continues with the entries that `maps` has.
  ReceivePublisher(Context& context, const Tables& tables, const protocol::Responder& responder,
                   ReceiveMaps& maps);

  /// Call after `update` has been applied.
  void follow_update(const schema::TableUpdate& update);
  void follow_vm(VmKey key);
  void follow_assignment();
  /// Opens the destinations that have waited for the end of a period.
  void on_period_expired();
  bool has_waiting_destinations() const { return !waiting_destinations_.empty(); }

  protocol::Time get_deadline() const;
  void run_timers();

  /// Adds the classifier's new counts to the engine's and the VMs' counters.
  void collect_counters();
  /// Calls `visit` with the ReceivePort of each destination.
  template <typename Visitor>
  void visit_ports(Visitor visit) {
    for (const auto& [key, destination] : destinations_) {
      visit(maps_.tables->ports[destination.port_index]);
    }
  }

 private:
  /// For the networks from `first_vni` to `last_vni`, in which anything may have changed.
  void follow_networks(uint32_t first_vni, uint32_t last_vni);
  void update_peers();
  void update_peer(const RemoteHost& host, ReceivePeer& entry) const;
  std::optional<ReceiveSource> make_source(const Vm& vm);
  void update_source(VmKey key);
  void update_destination(VmKey key);
  /// False until no frame for `vm` can be in a queue without a count.
  bool is_drained(const Vm& vm);
  void remove_destination(VmKey key);
  void collect_counters(VmKey key, ReceivePort& port);
  std::pair<wire::FormatSet, wire::FormatSet> get_formats() const {
    return {responder_.get_offered_formats(), responder_.get_closing_formats()};
  }

  Context& context_;
  const Tables& tables_;
  const protocol::Responder& responder_;
  ReceiveMaps& maps_;
  /// Copies of the classifier's entries.
  absl::btree_map<VmKey, ReceiveSource> sources_;
  absl::btree_map<VmKey, ReceiveDestination> destinations_;
  /// Closed destinations that could be open, and the period that must expire first.
  absl::btree_map<VmKey, uint32_t> waiting_destinations_;
  std::deque<VmKey> pending_sources_;
  protocol::Time next_slice_at_ = protocol::kDistantPast;
  std::pair<wire::FormatSet, wire::FormatSet> published_formats_;
};

}  // namespace overlay::datapath
