// What telemetry, preflight and trace say about a peer.
#pragma once

#include "datapath/peer.h"

namespace overlay::datapath {

schema::PeerReport make_peer_summary(const Peer& peer, uint32_t worker_index, protocol::Time now);
/// The summary, with the leases and every path.
schema::PeerReport make_peer_report(const Peer& peer, uint32_t worker_index, protocol::Time now);

}  // namespace overlay::datapath
