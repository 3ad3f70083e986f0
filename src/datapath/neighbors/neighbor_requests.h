// Sends an ARP request or a neighbor solicitation of a large network to the host of the address's
// last owner, instead of to every host. Guests still give every answer. If none reaches the
// requester in time, the other hosts get the request after all.
//
// Other guests update their caches from a request's sender fields. So a request is flooded if it
// is the first with those fields from that VM on this host.
#pragma once

#include <map>

#include "datapath/counters.h"
#include "datapath/neighbors/neighbor_table.h"

namespace overlay::datapath {

class Peer;
class Tables;
struct ValidatedFrame;
struct Vm;

class NeighborRequests {
 public:
  /// On a network with at most this many other hosts, every request is flooded.
  static constexpr size_t kMaxFloodedHostCount = 8;
  /// Covers a lease request in each direction. Guests repeat a request after 1 s.
  static constexpr protocol::Duration kAnswerTimeout = std::chrono::milliseconds(200);

  class Forwarder {
   public:
    virtual ~Forwarder() = default;
    /// These two send one copy of a broadcast. They keep no reference to `frame`.
    virtual void send_to_host(Vm& source, Peer& peer, const ValidatedFrame& frame) = 0;
    virtual void send_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame) = 0;
    /// Has the classifier punt the answers for `requester` until `end_time`.
    virtual void watch_answers(VmKey requester, protocol::Time end_time) = 0;
  };

  NeighborRequests(NeighborTable& table, Tables& tables, Forwarder& forwarder, Counters& counters)
      : table_(table), tables_(tables), forwarder_(forwarder), counters_(counters) {}

  /// For a group-addressed `frame` of a local VM that is not routed, after the local VMs have got
  /// it. The guest must not be able to change it. Returns false if the caller must flood it.
  bool direct_request(Vm& source, wire::Bytes frame, protocol::Time now);
  /// For a frame that the rules allow to `destination`. That is null for another host's broadcast.
  void on_frame_delivered(const Vm& source, const Vm* destination, wire::Bytes frame);

  protocol::Time get_deadline() const {
    return requests_.empty() ? protocol::kNever : requests_.begin()->first;
  }
  /// Floods an unanswered request to at most `max_host_count` further hosts.
  void run_timers(protocol::Time now, size_t max_host_count);

 private:
  struct DirectedRequest {
    NeighborTable::Request key;
    /// Empty if this host cannot see the answer. Only the guest's next request is then flooded.
    std::vector<uint8_t> frame;
    wire::Ipv4Address asked_host = 0;
    /// Set once it has timed out: the hosts up to this address have their copy.
    std::optional<wire::Ipv4Address> last_flooded_host;
  };

  /// Returns false if it has no further host.
  bool continue_flood(DirectedRequest& request, size_t max_host_count);

  NeighborTable& table_;
  Tables& tables_;
  Forwarder& forwarder_;
  Counters& counters_;
  /// By deadline.
  std::multimap<protocol::Time, DirectedRequest> requests_;
};

}  // namespace overlay::datapath
