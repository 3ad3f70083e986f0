// What NeighborRequests needs of the pipeline.
#include "datapath/pipeline_delivery.h"

namespace overlay::datapath {

void Pipeline::send_to_host(Vm& source, Peer& peer, const ValidatedFrame& frame) {
  if (control.get_sender_limits().admit_frame(peer, source, frame.source)) {
    peer.send(source.encapsulation, frame);
    transmitter.flush();
  }
}

void Pipeline::send_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame) {
  forward_to_vm(source, destination, frame);
  transmitter.flush();
}

void Pipeline::watch_answers(VmKey requester, protocol::Time end_time) {
  kernel_receiver.punt_neighbor_messages(requester, end_time);
}

void Pipeline::flood_unanswered_requests() {
  neighbor_requests.run_timers(context.now, kBroadcastStepSize);
}

}  // namespace overlay::datapath
