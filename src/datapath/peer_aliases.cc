// Peer's frames from further addresses, and its directed copies.
#include "datapath/peer.h"
#include "wire/gateway_notice.h"

namespace overlay::datapath {

void Peer::transmit_with_aliases(uint8_t lane,
                                 const std::shared_ptr<const Encapsulation>& encapsulation,
                                 const PrebuiltHeader& header, ValidatedFrame frame, uint8_t ecn) {
  const bool is_directed = wire::is_multicast(frame.source);
  // A lost notice is not sent again, because its frame gets a new one on the new path.
  if (wire::is_gateway_notice(frame.destination, frame.source) ||
      !encode_addresses(encapsulation->source, frame)) {
    return;
  }
  if (!is_directed && wire::is_multicast(frame.source) && wire::is_multicast(frame.destination)) {
    const wire::MacAddress digest = wire::get_notice_digest(frame.bytes, encapsulation->source.mac);
    transmit_encoded_frame(lane, encapsulation, header, {wire::kGatewayNotice, 0, digest},
                           /*ecn=*/0);
  }
  transmit_encoded_frame(lane, encapsulation, header, frame, ecn);
}

}  // namespace overlay::datapath
