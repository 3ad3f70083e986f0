// What Peer does for every frame. These functions are not inlined into their callers' loops: GCC
// then spills narrow values and reloads them wider, and such a load waits for all earlier stores.
#include "datapath/peer.h"

namespace overlay::datapath {

void Peer::send(const std::shared_ptr<const Encapsulation>& encapsulation,
                const ValidatedFrame& frame, const wire::FlowInfo& flow, uint32_t broadcast_id) {
  const uint32_t flow_hash = get_flow_hash(encapsulation->source, flow);
  const uint8_t lane = select_lane(flow_hash);
  const Admission admission = admissions_[lane];
  const wire::Format format = protocol::get_format(admission.path);
  const PrebuiltHeader& header = encapsulation->tagged[format];
  if (wire::kOuterHeaderSize + header.size + frame.bytes.size() <= admission.max_outer_size &&
      context_.now < renewal_times_[format] && !context_.is_uplink_stalled) [[likely]] {
    transmit_frame(lane, encapsulation, header, frame, flow.ecn);
  } else {
    send_on_slow_path(encapsulation, frame, flow_hash, broadcast_id);
  }
}

[[gnu::noinline]] void Peer::transmit_encoded_frame(
    size_t lane, const std::shared_ptr<const Encapsulation>& encapsulation,
    const PrebuiltHeader& header, const ValidatedFrame& frame, uint8_t ecn) {
  const protocol::PathId path = admissions_[lane].path;
  if (get_offloaded_lanes() != 0 && !session_.is_unleased()) [[unlikely]] {
    // The records of the flow's earlier frames must precede that of this one.
    context_.send_offload->collect_packets();
  }
  const wire::MutableBytes sent_header =
      transmitter_.add_frame(address_, protocol::get_port_index(path), protocol::get_format(path),
                             header, frame, ecn, session_.is_unleased());
  if (encapsulation->has_loss_repair || repair_sender_ != nullptr) [[unlikely]] {
    number_frame(path, encapsulation, sent_header, frame);
  }
  if (unstamped_lanes_ == 0) {
    transmitter_.notify_after_flush(*this);
  }
  unstamped_lanes_ |= 1U << lane;
  const size_t outer_size = wire::kOuterHeaderSize + header.size + frame.bytes.size();
  track_packet(path,
               {.encapsulation = encapsulation.get(),
                .sent_at = context_.now,
                .frame_size = static_cast<uint32_t>(frame.bytes.size()),
                .outer_size = static_cast<uint16_t>(outer_size),
                .lane = static_cast<uint8_t>(lane)},
               frame);
  if (--heartbeat_countdown_ == 0) [[unlikely]] {
    on_heartbeat_due(protocol::get_format(path));
  }
  transmitter_.flush_if_full();
}

}  // namespace overlay::datapath
