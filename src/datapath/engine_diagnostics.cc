// Engine's answers to telemetry, preflight and trace requests.
#include "datapath/engine_implementation.h"
#include "datapath/peer_report.h"
#include "policy/frame_judge.h"

namespace overlay::datapath {

std::vector<schema::PeerReport> Engine::summarize_peers() const {
  const Pipeline& pipeline = implementation_->begin_operation();
  std::vector<schema::PeerReport> reports;
  for (const auto& [address, peer] : pipeline.tables.get_peers()) {
    if (peer->has_recent_frames()) {
      reports.push_back(
          make_peer_summary(*peer, pipeline.context.config.worker_index, pipeline.context.now));
    }
  }
  return reports;
}

void Engine::start_probe(wire::Ipv4Address peer, uint32_t lane_count) {
  if (Peer* entry = implementation_->begin_operation().tables.find_peer(peer)) {
    entry->start_probe(lane_count);
    implementation_->complete_operation();
  }
}

bool Engine::is_probing(wire::Ipv4Address peer) const {
  const Peer* entry = implementation_->pipeline.tables.find_peer(peer);
  return entry != nullptr && entry->is_probing();
}

void Engine::send_echo_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index) {
  implementation_->begin_operation();
  get_echo_handler().send_request(peer, format, port_index);
  implementation_->complete_operation();
}

EchoHandler& Engine::get_echo_handler() {
  return implementation_->pipeline.control.get_echo_handler();
}

std::optional<schema::PeerReport> Engine::describe_peer(wire::Ipv4Address peer) const {
  const Pipeline& pipeline = implementation_->begin_operation();
  const Peer* entry = pipeline.tables.find_peer(peer);
  return entry == nullptr
             ? std::nullopt
             : std::optional(make_peer_report(*entry, pipeline.context.config.worker_index,
                                              pipeline.context.now));
}

schema::TraceReport Engine::trace_frame(VmKey source, wire::Bytes frame) const {
  const Pipeline& pipeline = implementation_->begin_operation();
  schema::TraceReport report;
  const auto drop = [&](Counter reason) {
    report.set_drop_reason(std::string(kCounterInfo[reason].name));
    return report;
  };
  const Vm* source_vm = pipeline.tables.find_vm(source);
  if (source_vm == nullptr || source_vm->port == nullptr) {
    return drop(kDropUnknownSource);
  }
  if (frame.size() < wire::kEthernetHeaderSize) {
    return drop(kDropMalformed);
  }
  const ValidatedFrame addresses = ValidatedFrame::from_bytes(frame);
  if (addresses.source != source.mac) {
    return drop(kDropSpoofedSource);
  }
  const Vm* destination = pipeline.tables.find_vm({source.vni, addresses.destination});
  if (destination == nullptr || destination == source_vm ||
      (destination->peer == nullptr && destination->port == nullptr)) {
    return drop(kDropUnknownDestination);
  }
  report.set_is_local(destination->peer == nullptr);
  if (destination->peer != nullptr) {
    const wire::FlowInfo flow = wire::classify_flow(frame);
    report.set_lane(Peer::select_lane(
        pipeline.context.config.dscp_classes.apply_to_hash(flow.hash, flow.dscp)));
    report.set_outer_source_port(wire::kFirstLanePort +
                                 pipeline.context.config.worker_index * wire::kLaneCount +
                                 destination->peer->get_port_index(report.lane()));
    *report.mutable_peer() = make_peer_report(
        *destination->peer, pipeline.context.config.worker_index, pipeline.context.now);
  }
  const policy::Policy& policy = destination->network->policy;
  report.set_is_allowed_by_policy(
      policy.is_audited() ||
      policy.judge_packet(source_vm->tags, destination->tags, policy::parse_frame(frame))
          .is_allowed);
  return report.is_allowed_by_policy() ? report : drop(kDropPolicy);
}

}  // namespace overlay::datapath
