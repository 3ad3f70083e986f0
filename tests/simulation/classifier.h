// The kernel's side of a host's lanes and paths: a model of the classifier behind the interfaces of
// datapath/transport/offload.h. It outlives a process, and its packets spend time in the kernel, so
// that requests and other VMs' frames overtake them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "datapath/encapsulation.h"
#include "datapath/transport/offload.h"
#include "tests/simulation/packet.h"

namespace overlay::datapath {
class Pipeline;
}

namespace overlay::simulation {

class Host;
struct World;

class Classifier final : public datapath::ReceiveOffload {
 public:
  Classifier(World& world, Host& host);
  ~Classifier() override;

  /// The longest that a packet stays in the kernel.
  Duration get_max_delay() const { return max_delay_; }
  /// Connects the engine of a new `worker`, which inherits no lane.
  void attach_worker(uint32_t worker, datapath::Pipeline& pipeline);
  /// Call before the workers end without a successor. Their routes and grants stay.
  void detach_workers();
  /// Loses the packets in the kernel, the counts and the grants.
  void reset();

  /// Takes the frame that `vm` has just sent in `flow`. Returns false to punt it.
  bool send_frame(int flow, const Buffer& frame);
  /// A punted frame of `vm` follows those that are still in the kernel.
  bool has_unsent_frames(int vm) const { return unsent_frames_.contains(vm); }
  /// Returns false to punt `packet`.
  bool receive_packet(const Packet& packet);

  void grant_paths(wire::Ipv4Address peer, uint8_t sender_worker, protocol::PathSet paths) override;
  bool is_revocation_complete(wire::Ipv4Address peer, uint8_t sender_worker) override;
  datapath::OffloadedDeliveries read_deliveries(wire::Ipv4Address peer, uint8_t sender_worker,
                                                protocol::PathId path) override;
  datapath::OffloadedReceipts read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                            protocol::PathId path) override;

 private:
  class Sender;

  struct Route {
    wire::Ipv4Address peer;
    std::shared_ptr<const datapath::Encapsulation> encapsulation;
  };
  /// A source VM's host and tags, as the receiver's tables have them.
  struct Origin {
    wire::Ipv4Address host;
    std::vector<uint32_t> tags;
  };
  struct Receipts {
    uint32_t admitted_count = 0;
    std::vector<datapath::OffloadedReceipts::Entry> entries;
  };
  /// A peer's address and worker index.
  using PeerWorker = std::pair<wire::Ipv4Address, uint8_t>;
  using InboundPath = std::pair<PeerWorker, protocol::PathId>;

  static InboundPath get_inbound_path(const Packet& packet);
  std::optional<Route> find_route(const FlowSpec& flow) const;
  std::optional<Origin> find_origin(const FlowSpec& flow) const;
  bool is_admitted(const Packet& packet, const wire::TunnelHeader& header, int flow) const;
  Duration draw_kernel_delay();
  /// Runs `action` after `delay`, unless the host loses power first.
  void run_in_kernel(Duration delay, std::function<void()> action);
  void transmit_first_packet(int vm);
  void record_receipt(const Packet& packet);
  void deliver_first_packet(int vm);

  World& world_;
  Host& host_;
  Duration max_delay_;
  uint64_t boot_count_ = 0;
  /// By worker. Empty without a process.
  std::vector<datapath::Pipeline*> pipelines_;
  std::map<uint32_t, std::unique_ptr<Sender>> senders_;
  /// By flow: what the last process has left.
  std::map<int, Route> orphaned_routes_;
  std::map<int, Origin> orphaned_origins_;
  Instant orphaned_at_ = kLongAgo;
  /// The admitted packets that are still in the kernel, by local VM. No queue is empty.
  std::map<int, std::deque<Packet>> unsent_frames_;
  std::map<int, std::deque<Packet>> undelivered_frames_;
  std::map<PeerWorker, protocol::PathSet> granted_paths_;
  std::map<InboundPath, datapath::OffloadedDeliveries> deliveries_;
  std::map<InboundPath, Receipts> receipts_;
  /// The paths whose newest tenant packet was punted.
  std::set<InboundPath> punted_paths_;
};

}  // namespace overlay::simulation
