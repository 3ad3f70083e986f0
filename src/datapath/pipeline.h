// The path of a frame.
//
// From a port:    check the source MAC -> look up (VNI, destination MAC) -> Peer or local port.
// From a tunnel:  decode -> check the format and the source -> look up -> policy -> local port.
//
// Every step runs on one thread and keeps the order of a batch.
#pragma once

#include "datapath/control_handler.h"

namespace overlay::datapath {

class Pipeline final : private MoveForwarder {
 public:
  Pipeline(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer);

  size_t poll_port(LocalPort& port);
  size_t poll_uplink();
  void handle_packet(const InboundPacket& packet);

  /// Routes signals, services peers and sends what is batched. It ends every public operation, so
  /// that nothing is batched between them.
  void complete_batch();

  // In order of construction.
  Context context;
  Transmitter transmitter;
  PeerSchedule schedule;
  LocalPorts ports;
  Tables tables;
  protocol::Responder responder;
  Moves moves;
  ControlHandler control;

 private:
  void forward_held_frame(const HeldFrame& frame) override;
  void read_port_empty(LocalPort& port) override;

  /// Forwards one batch from a port, and leaves peers that need service scheduled.
  size_t forward_port_batch(LocalPort& port);
  void forward(Vm& source, const ValidatedFrame& frame);
  void forward_to_moving_vm(Vm& source, Vm& destination, const ValidatedFrame& frame);
  void broadcast(Vm& source, const ValidatedFrame& frame);
  void receive_frame(const InboundPacket& packet, const wire::TunnelHeader& header);
  /// Applies the policy. `tags` is the tag option, or empty to use the inventory's tags.
  void deliver(const Vm& source, wire::Bytes tags, const Vm& destination, wire::Bytes frame);
  void deliver_broadcast(const Vm& source, wire::Bytes tags, wire::Bytes frame);
  void route_too_big_signal(const TooBigSignal& signal);

  Uplink& uplink_;
  EngineObserver& observer_;
  uint32_t broadcast_count_ = 0;
};

}  // namespace overlay::datapath
