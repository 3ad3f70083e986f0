#include "datapath/pipeline.h"

#include "datapath/pipeline_delivery.h"

namespace overlay::datapath {
namespace {

/// Held frames that leave between two polls: about a millisecond's work on a kernel uplink.
constexpr uint32_t kReleaseQuota = 256;
/// On a congested uplink, the ports may forward this many frames for each held one that leaves.
constexpr size_t kPortWeight = 4;

}  // namespace

Pipeline::Pipeline(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer)
    : context(std::move(config), clock),
      transmitter(context, uplink),
      ports(context, uplink, observer),
      kernel_sender(context, uplink, tables),
      tables(context, transmitter, schedule, ports),
      responder(wire::get_formats(context.config.codecs), context.config.incarnation, context.now),
      moves(context, transmitter, ports, tables, observer, *this),
      fenced_frames(context, uplink, tables, responder,
                    [this](const InboundPacket& packet) {
                      handle_packets({&packet, 1});
                      ports.flush();
                    }),
      repair_receiver(context, transmitter, uplink, tables,
                      [this](std::span<const InboundPacket> packets) {
                        handle_packets(packets);
                        ports.flush();
                      }),
      control(context, transmitter, uplink, tables, moves, responder, fenced_frames,
              repair_receiver, observer),
      gateway_sources(context, context.config, context.counters, context.hold_pool, tables, moves,
                      control.get_witnesses().get_revision_check(),
                      std::bind_front(&Pipeline::deliver_released_frame, this)),
      kernel_receiver(*this, uplink, observer),
      uplink_(uplink),
      observer_(observer) {
  tables.on_addresses_changing = std::bind_front(&GatewaySources::on_vm_changing, &gateway_sources);
  tables.on_location_changing = [this](const Vm& vm) { kernel_sender.remove_routes(vm); };
  tables.on_location_learned = std::bind_front(&KernelReceiver::follow_vm, &kernel_receiver);
  tables.on_peer_removed = std::bind_front(&KernelSender::remove_peer, &kernel_sender);
  control.get_sender_limits().on_limit = [this](wire::Ipv4Address peer, VmKey source) {
    if (LocalPort* port = ports.find(source)) {
      kernel_sender.remove_routes(*port, peer);
    }
  };
  uplink.set_kernel_host_predicate([this](wire::Ipv4Address address) {
    const Peer* peer = tables.find_peer(address);
    return peer != nullptr && context.now < peer->get_kernel_frames_end();
  });
  control.register_handler(wire::kMoveBatch, MessageRole::kRequest, moves);
}

void Pipeline::resume_release() {
  check_stalled_uplink();
  if (context.pacing_deficit != 0 && !uplink_.is_congested()) [[unlikely]] {
    context.pacing_deficit = 0;
  }
}

void Pipeline::complete_batch() {
  context.release_quota = kReleaseQuota;
  while (!schedule.ready.empty() || !context.too_big_signals.empty()) {
    moves.detect_stalls();
    // Servicing a peer can append to the list.
    for (size_t index = 0; index < schedule.ready.size(); ++index) {
      if (Peer* peer = tables.find_peer(schedule.ready[index])) {
        peer->run_protocol();
      }
    }
    schedule.ready.clear();
    for (TooBigSignal& signal : std::exchange(context.too_big_signals, {})) {
      route_too_big_signal(signal);
    }
  }
  transmitter.flush();
  if (context.release_quota != kReleaseQuota && context.pacing_deficit == 0 &&
      uplink_.is_congested()) {
    context.pacing_deficit = kPortWeight * (kReleaseQuota - context.release_quota);
  }
  ports.reset_copies();
}

}  // namespace overlay::datapath
