// One worker's part of TransmitTables: it lets the classifier send the frames that Pipeline would
// only pass to a Peer, on the lanes that the peer has granted.
//
// Routes are made on demand. The first frame from a guest to a remote VM comes through the relay,
// and its route opens once the relay is empty. It ends when either VM changes, or when it is idle.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "datapath/adopted/kernel_lanes.h"
#include "datapath/adopted/kernel_source.h"
#include "datapath/adopted/packet_ring_reader.h"
#include "datapath/vm_key.h"
#include "wire/outer_settings.h"

namespace overlay::datapath {

class Tables;
class Uplink;
struct Context;
struct Vm;

class KernelSender final : public SendOffload {
 public:
  KernelSender(Context& context, const Uplink& uplink, const Tables& tables);

  /// Replaces the earlier tables. Null leaves all frames to the worker.
  void set_tables(std::shared_ptr<TransmitTables> tables);
  bool is_enabled() const { return shared_ != nullptr; }

  /// The worker has passed a frame between the primary addresses of the two VMs to their peer.
  void on_frame_sent(Vm& source, const Vm& destination);
  /// For a port that has a `kernel_source`: has the classifier send the TCP aggregates at the head
  /// of its relay, which is many times faster than sending their segments. Returns the result of
  /// this poll of the port, or nothing if the caller must read a batch.
  std::optional<size_t> return_aggregates(LocalPort& port);
  /// Enclose each read of a port that has a `kernel_source`, and the flush of its frames.
  void begin_port_read(LocalPort& port);
  void finish_port_read(LocalPort& port, size_t frame_count);

  /// Removes the routes from and to `vm`. Their frames are in the lanes' counts afterwards.
  void remove_routes(const Vm& vm);
  void remove_routes(LocalPort& port);
  void remove_peer(wire::Ipv4Address peer);
  /// Removes the routes from `port` to the host `peer`.
  void remove_routes(LocalPort& port, wire::Ipv4Address peer);
  void remove_all_routes();
  /// Call after the tables have changed.
  void follow_tables();

  /// Adds the classifier's frames to the counters of the worker and of its VMs.
  void collect_counts();
  protocol::Time get_deadline() const { return poll_at_; }
  void run_timers();

  void grant_lane(wire::Ipv4Address peer, uint8_t lane, const LaneGrant& grant) override;
  void revoke_lane(wire::Ipv4Address peer, uint8_t lane) override;
  uint32_t get_sent_count(wire::Ipv4Address peer, uint8_t lane) override;
  void collect_packets() override;

 private:
  struct Route {
    TransmitRoute* entry;
    KernelSource* source;
    wire::Ipv4Address peer;
    /// The worker has sent one of its frames since the last search for idle routes.
    bool is_used = true;
    /// It is among the KernelSource::blocked_routes.
    bool is_listed = false;
  };
  /// The destination, and the source's address.
  using RouteId = std::pair<VmKey, wire::MacAddress>;
  using Routes = absl::btree_map<RouteId, Route>;

  /// True if the worker has sent all frames of `route` that it has read.
  bool is_flushed(const Route& route) const;
  void add_blocked_route(Routes::iterator route);
  void write_settings();
  void follow_outer_settings();
  /// Returns the end of `routes_` if a table is full.
  Routes::iterator add_route(Vm& source, const Vm& destination);
  Routes::iterator remove_route(Routes::iterator route);
  template <typename Predicate>
  void remove_routes_if(Predicate predicate);
  /// Follows remove_route(): ends the admissions under those routes, and frees unused entries.
  void finish_removal();
  void remove_idle_routes();

  Context& context_;
  const Uplink& uplink_;
  const Tables& tables_;
  std::shared_ptr<TransmitTables> shared_;
  /// Those that `shared_` has.
  wire::OuterSettings outer_settings_;
  absl::flat_hash_map<wire::Ipv4Address, std::unique_ptr<KernelLanes>> peers_;
  /// Those with routes.
  std::vector<KernelLanes*> published_peers_;
  std::vector<std::unique_ptr<KernelSource>> sources_;
  Routes routes_;
  /// The peers of the routes that remove_route() has removed.
  std::vector<wire::Ipv4Address> changed_peers_;
  PacketRingReader ring_reader_;
  protocol::Time poll_at_ = protocol::kNever;
  /// Until then, a poll returns only one aggregate.
  protocol::Time long_return_at_ = protocol::kDistantPast;
  protocol::Time idle_check_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
