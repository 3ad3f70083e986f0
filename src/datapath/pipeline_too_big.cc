// Tells a guest that its frame was too large.
#include "datapath/pipeline.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {

void Pipeline::route_too_big_signal(TooBigSignal& signal) {
  Vm* source = tables.find_vm({signal.vni, signal.sender});
  if (signal.sender == 0) {
    const DecodedFrame decoded = decode_sender(tables, signal.vni, context.config.address,
                                               ValidatedFrame::from_bytes(signal.headers),
                                               /*is_encoded=*/false, /*is_outbound=*/true);
    decoded.frame.copy_addresses(signal.headers.data());
    source = decoded.sender;
  }
  if (wire::is_directed_copy(signal.headers)) {
    const bool has_trailer = wire::has_directed_trailer(signal.headers);
    restore_directed_frame(tables, signal.vni, signal.headers, /*is_complete=*/false);
    if (has_trailer && signal.trailer != 0) {
      wire::store_mac(signal.headers.data(), signal.trailer | wire::kGroupBit);
      signal.frame_size -= wire::kDirectedTrailerSize;
      signal.max_frame_size -= wire::kDirectedTrailerSize;
    }
  }
  const ValidatedFrame frame = ValidatedFrame::from_bytes(signal.headers);
  if (source == nullptr && signal.sender == 0) {
    source = tables.find_sender({signal.vni, frame.source}, context.config.address);
  }
  if (source == nullptr) {
    return;
  }
  const uint32_t link_header_size = wire::get_link_header_size(frame.bytes);
  const uint32_t ip_mtu = signal.max_frame_size - std::min(link_header_size, signal.max_frame_size);
  std::array<uint8_t, wire::kMaxTooBigReplySize> buffer;
  const wire::Bytes headers = frame.bytes.first(std::min(frame.bytes.size(), kRecordedHeadersSize));
  if (signal.is_suspected) {
    observer_.on_suspected_too_big(source->key, headers, signal.frame_size, ip_mtu);
    return;
  }
  const size_t reply_size = wire::build_too_big_reply(frame.bytes, ip_mtu, buffer);
  const bool has_reply = reply_size != 0 && source->port != nullptr;
  if (!has_reply || source->port->is_departed) {
    observer_.on_too_big(source->key, headers, signal.frame_size, ip_mtu);
  }
  if (!has_reply) {
    return;
  }
  // The reply is this host's, not the destination's, so no tag rule applies to it. If the guest has
  // left, its new host pulls the reply.
  ports.deliver_too_big_reply(*source->port,
                              ValidatedFrame::from_bytes(wire::Bytes(buffer).first(reply_size)),
                              {{headers.begin(), headers.end()}, signal.frame_size, ip_mtu});
}

}  // namespace overlay::datapath
