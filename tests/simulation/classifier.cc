#include "tests/simulation/classifier.h"

#include "datapath/migration/outgoing_routes.h"
#include "datapath/pipeline.h"
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

/// How long the classifier delivers without a process.
constexpr Duration kOrphanTimeout = 4s;
/// KernelReceiver trusts the order of a punt and a delivery for this long.
constexpr Duration kMaxRecordAge = 2s;
/// A worker reads the classifier's records at least this often.
constexpr Duration kRecordPollInterval = 10ms;

datapath::VmKey get_key(const Fleet& fleet, int vm) {
  return {fleet.get_vni(vm), fleet.vms[vm].mac};
}

bool is_settled(const datapath::Vm* vm) {
  return vm != nullptr && !vm->is_moving && !vm->placement.awaits_acknowledgements() &&
         vm->placement.get_relay_hosts().empty();
}

wire::TunnelHeader decode_header(const Packet& packet) {
  wire::TunnelHeader header = {};
  kAllCodecs[packet.format]->decode_header(packet.payload, header);
  return header;
}

}  // namespace

/// One worker's lanes, and the records of their packets.
class Classifier::Sender final : public datapath::SendOffload {
 public:
  struct Lane {
    std::optional<datapath::LaneGrant> grant;
    uint32_t sent_count = 0;
  };
  struct Record {
    wire::Ipv4Address peer;
    datapath::OffloadedPacket packet;
    Buffer bytes;
  };

  void grant_lane(wire::Ipv4Address peer, uint8_t lane, const datapath::LaneGrant& grant) override {
    lanes[{peer, lane}].grant = grant;
  }
  void revoke_lane(wire::Ipv4Address peer, uint8_t lane) override {
    lanes[{peer, lane}].grant.reset();
  }
  uint32_t get_sent_count(wire::Ipv4Address peer, uint8_t lane) override {
    return lanes[{peer, lane}].sent_count;
  }
  void collect_packets() override {
    for (Record& record : std::exchange(records, {})) {
      record.packet.bytes = record.bytes;
      if (datapath::Peer* peer = pipeline->tables.find_peer(record.peer)) {
        peer->on_offloaded_packet(record.packet);
      }
    }
  }

  /// Null without a process.
  datapath::Pipeline* pipeline = nullptr;
  std::map<std::pair<wire::Ipv4Address, uint8_t>, Lane> lanes;
  std::vector<Record> records;
};

Classifier::Classifier(World& world, Host& host)
    : world_(world),
      host_(host),
      max_delay_(world.scheduler.random.draw_choice<Duration>({100us, 1ms, 5ms})) {}

Classifier::~Classifier() = default;

void Classifier::attach_worker(uint32_t worker, datapath::Pipeline& pipeline) {
  if (worker == 0) {
    pipelines_.clear();
    senders_.clear();
  }
  pipelines_.push_back(&pipeline);
  senders_[worker] = std::make_unique<Sender>();
  senders_[worker]->pipeline = &pipeline;
  pipeline.context.send_offload = senders_[worker].get();
  pipeline.context.receive_offload = this;
}

void Classifier::detach_workers() {
  if (pipelines_.empty()) {
    return;
  }
  orphaned_routes_.clear();
  orphaned_origins_.clear();
  for (int flow = 0; flow < std::ssize(world_.fleet.flows); ++flow) {
    if (const std::optional<Route> route = find_route(world_.fleet.flows[flow])) {
      orphaned_routes_[flow] = *route;
    }
    if (const std::optional<Origin> origin = find_origin(world_.fleet.flows[flow])) {
      orphaned_origins_[flow] = *origin;
    }
  }
  orphaned_at_ = world_.scheduler.now();
  pipelines_.clear();
}

void Classifier::reset() {
  ++boot_count_;
  senders_.clear();
  orphaned_routes_.clear();
  orphaned_origins_.clear();
  unsent_frames_.clear();
  undelivered_frames_.clear();
  granted_paths_.clear();
  deliveries_.clear();
  receipts_.clear();
  punted_paths_.clear();
}

Duration Classifier::draw_kernel_delay() {
  Random& random = world_.scheduler.random;
  return random.draw_duration(1us, random.draw_chance(0.02) ? max_delay_ : 100us);
}

void Classifier::run_in_kernel(Duration delay, std::function<void()> action) {
  world_.scheduler.run_after(delay, [this, boot_count = boot_count_, action = std::move(action)] {
    if (boot_count == boot_count_) {
      action();
    }
  });
}

std::optional<Classifier::Route> Classifier::find_route(const FlowSpec& flow) const {
  if (flow.destination_vm == kBroadcast || flow.kind == FlowKind::kNotIp) {
    return std::nullopt;
  }
  const uint32_t worker = host_.get_polling_worker(flow.source_vm);
  datapath::Tables& tables = pipelines_.at(worker)->tables;
  const datapath::Vm* source = tables.find_vm(get_key(world_.fleet, flow.source_vm));
  const datapath::Vm* destination = tables.find_vm(get_key(world_.fleet, flow.destination_vm));
  if (source == nullptr || source->port == nullptr || source->is_moving ||
      source->encapsulation->has_loss_repair || destination == nullptr ||
      destination->peer == nullptr || destination->port != nullptr ||
      datapath::needs_route(*source, *destination) ||
      destination->peer->may_hold_frames_of(source->key) ||
      host_.get_worker(worker).has_unsent_frames(flow.source_vm)) {
    return std::nullopt;
  }
  return Route{destination->peer->get_address(), source->encapsulation};
}

bool Classifier::send_frame(int flow, const Buffer& frame) {
  const FlowSpec& spec = world_.fleet.flows[flow];
  const int vm = spec.source_vm;
  const uint32_t worker = host_.get_polling_worker(vm);
  std::optional<Route> route;
  if (!pipelines_.empty()) {
    route = find_route(spec);
  } else if (const auto entry = orphaned_routes_.find(flow); entry != orphaned_routes_.end()) {
    route = entry->second;
  }
  if (!route || !senders_.contains(worker) || !world_.guests[vm]->transmit_queue.empty()) {
    return false;
  }
  Sender& sender = *senders_.at(worker);
  const uint8_t lane_index = datapath::Peer::select_lane(wire::classify_flow(frame).hash);
  Sender::Lane& lane = sender.lanes[{route->peer, lane_index}];
  const protocol::Time now = host_.get_clock().now();
  if (!lane.grant || now >= lane.grant->expires_at) {
    return false;
  }
  const wire::Format format = protocol::get_format(lane.grant->path);
  const datapath::PrebuiltHeader& header = route->encapsulation->tagged[format];
  Packet packet = {
      .source = host_.get_index(),
      .destination = get_host_index(route->peer),
      .source_port = static_cast<uint16_t>(wire::kFirstLanePort + worker * wire::kLaneCount +
                                           protocol::get_port_index(lane.grant->path)),
      .format = format,
      .payload = {header.bytes.begin(), header.bytes.begin() + header.size}};
  packet.payload.insert(packet.payload.end(), frame.begin(), frame.end());
  if (packet.get_outer_size() > lane.grant->max_outer_size) {
    return false;
  }
  ++world_.scheduler.statistics["frames sent by a classifier"];
  world_.delivery_checker.on_frame_taken(host_.get_index(), read_frame_id(frame));
  world_.filter_checker.on_frame_taken(vm, read_frame_id(frame));
  world_.scheduler.trace("h{} admits frame {} to lane {}", host_.get_index(), read_frame_id(frame),
                         lane_index);
  if (!lane.grant->is_unleased && !pipelines_.empty()) {
    if (sender.records.empty()) {
      host_.run_in_process(world_.scheduler.random.draw_duration(100us, kRecordPollInterval),
                           [this, worker] { host_.get_worker(worker).collect_records(); });
    }
    sender.records.push_back({route->peer,
                              {.lane = lane_index,
                               .number = lane.sent_count,
                               .sent_at = now,
                               .vni = world_.fleet.get_vni(vm),
                               .frame_size = static_cast<uint32_t>(frame.size()),
                               .outer_size = static_cast<uint16_t>(packet.get_outer_size())},
                              frame});
  }
  ++lane.sent_count;
  unsent_frames_[vm].push_back(std::move(packet));
  run_in_kernel(draw_kernel_delay(), [this, vm] { transmit_first_packet(vm); });
  return true;
}

void Classifier::transmit_first_packet(int vm) {
  std::deque<Packet>& queue = unsent_frames_.at(vm);
  world_.underlay.send_packet(std::move(queue.front()));
  queue.pop_front();
  if (queue.empty()) {
    unsent_frames_.erase(vm);
    host_.on_guest_frame(vm);
  }
}

Classifier::InboundPath Classifier::get_inbound_path(const Packet& packet) {
  const uint16_t port_offset = packet.source_port - wire::kFirstLanePort;
  return {{get_host_address(packet.source), port_offset / wire::kLaneCount},
          protocol::make_path_id(packet.format, port_offset)};
}

std::optional<Classifier::Origin> Classifier::find_origin(const FlowSpec& flow) const {
  if (flow.destination_vm == kBroadcast || world_.fleet.is_denied(flow.source_vm) ||
      host_.has_unread_frames(flow.destination_vm)) {
    return std::nullopt;
  }
  std::optional<Origin> origin;
  for (datapath::Pipeline* pipeline : pipelines_) {
    const datapath::Vm* source = pipeline->tables.find_vm(get_key(world_.fleet, flow.source_vm));
    const datapath::Vm* destination =
        pipeline->tables.find_vm(get_key(world_.fleet, flow.destination_vm));
    // A flow group stays punted until the workers have delivered its earlier packets.
    if (!is_settled(source) || !is_settled(destination) || destination->port == nullptr ||
        !destination->port->queue->empty() || pipeline->repair_receiver.has_open_gaps()) {
      return std::nullopt;
    }
    origin = {source->host, source->tags};
  }
  return origin;
}

bool Classifier::is_admitted(const Packet& packet, const wire::TunnelHeader& header,
                             int flow) const {
  const FlowSpec& spec = world_.fleet.flows[flow];
  const auto [sender, path] = get_inbound_path(packet);
  const auto grant = granted_paths_.find(sender);
  if (grant == granted_paths_.end() || !protocol::has_path(grant->second, path) ||
      header.sequence_option != nullptr ||
      wire::classify_flow(header.frame).part != wire::FlowInfo::Part::kWhole) {
    return false;
  }
  std::optional<Origin> origin;
  if (!pipelines_.empty()) {
    origin = find_origin(spec);
  } else if (const auto entry = orphaned_origins_.find(flow);
             entry != orphaned_origins_.end() &&
             world_.scheduler.now() - orphaned_at_ < kOrphanTimeout) {
    origin = entry->second;
  }
  // The port of a stalled guest queues frames, which only a worker's port does here.
  return origin && origin->host == sender.first &&
         (header.tags.empty() || header.tags.size() == 4 * origin->tags.size()) &&
         wire::load_mac(header.frame.data()) == world_.fleet.vms[spec.destination_vm].mac &&
         wire::load_mac(&header.frame[6]) == world_.fleet.vms[spec.source_vm].mac &&
         world_.guests[spec.destination_vm]->get_host() == host_.get_index() &&
         !world_.guests[spec.destination_vm]->is_stalled();
}

bool Classifier::receive_packet(const Packet& packet) {
  if (!packet.frame_id) {
    return false;
  }
  const int flow = world_.delivery_checker.get_frames()[*packet.frame_id].flow;
  const int vm = world_.fleet.flows[flow].destination_vm;
  const bool is_from_lane = wire::is_lane_port(packet.source_port);
  if (is_from_lane && is_admitted(packet, decode_header(packet), flow)) {
    ++world_.scheduler.statistics["frames delivered by a classifier"];
    world_.scheduler.trace("h{} admits frame {}", host_.get_index(), *packet.frame_id);
    world_.delivery_checker.on_packet_read(packet);
    punted_paths_.erase(get_inbound_path(packet));
    record_receipt(packet);
    undelivered_frames_[vm].push_back(packet);
    run_in_kernel(draw_kernel_delay(), [this, vm] { deliver_first_packet(vm); });
    return true;
  }
  if (is_from_lane) {
    punted_paths_.insert(get_inbound_path(packet));
  }
  while (undelivered_frames_.contains(vm)) {
    deliver_first_packet(vm);
  }
  return false;
}

void Classifier::record_receipt(const Packet& packet) {
  const InboundPath path = get_inbound_path(packet);
  Receipts& receipts = receipts_[path];
  ++receipts.admitted_count;
  if (packet.get_outer_size() > protocol::kMinPathMtu) {
    const wire::Bytes frame = decode_header(packet).frame;
    receipts.entries.push_back({receipts.admitted_count,
                                {wire::get_frame_sample(frame), receipts.admitted_count,
                                 static_cast<uint16_t>(frame.size()), path.second}});
  }
}

void Classifier::deliver_first_packet(int vm) {
  const auto queue = undelivered_frames_.find(vm);
  if (queue == undelivered_frames_.end()) {
    return;
  }
  const Packet packet = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) {
    undelivered_frames_.erase(queue);
  }
  const wire::Bytes frame = decode_header(packet).frame;
  datapath::OffloadedDeliveries& deliveries = deliveries_[get_inbound_path(packet)];
  ++deliveries.frame_count;
  ++deliveries.packet_count;
  deliveries.last_delivered_at = host_.get_clock().now();
  deliveries.last_frame_size = frame.size();
  deliveries.last_headers = {};
  std::ranges::copy(wire::get_recorded_headers(frame), deliveries.last_headers.begin());
  world_.delivery_checker.on_guest_received(vm, frame);
}

void Classifier::grant_paths(wire::Ipv4Address peer, uint8_t sender_worker,
                             protocol::PathSet paths) {
  granted_paths_[{peer, sender_worker}] = paths;
}

bool Classifier::is_revocation_complete(wire::Ipv4Address peer, uint8_t sender_worker) {
  const PeerWorker sender = {peer, sender_worker};
  for (const auto& [vm, packets] : undelivered_frames_) {
    for (const Packet& packet : packets) {
      const InboundPath path = get_inbound_path(packet);
      if (path.first == sender && !protocol::has_path(granted_paths_[sender], path.second)) {
        return false;
      }
    }
  }
  return true;
}

datapath::OffloadedDeliveries Classifier::read_deliveries(wire::Ipv4Address peer,
                                                          uint8_t sender_worker,
                                                          protocol::PathId path) {
  const InboundPath key = {{peer, sender_worker}, path};
  const auto entry = deliveries_.find(key);
  if (entry == deliveries_.end()) {
    return {};
  }
  datapath::OffloadedDeliveries deliveries = entry->second;
  if (host_.get_clock().now() - deliveries.last_delivered_at < kMaxRecordAge) {
    deliveries.is_last_on_path = !punted_paths_.contains(key);
  }
  return deliveries;
}

datapath::OffloadedReceipts Classifier::read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                                      protocol::PathId path) {
  return {receipts_[{{peer, sender_worker}, path}].entries, protocol::kDistantPast};
}

}  // namespace overlay::simulation
