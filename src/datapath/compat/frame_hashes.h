// Release 0.4.0 has no counts. It names a path's last frame by hashes, and reports sums of hashes.
// Frames are hashed only while their peer runs that release.
#pragma once

#include "datapath/transport/sent_packets.h"

namespace overlay::datapath::compat {

/// For a frame from a sender of that release. `port_offset` is its source port less
/// wire::kFirstLanePort, and `crash_log` may be null.
void record_frame_hashes(protocol::InboundWorker& worker, wire::Ipv4Address peer,
                         uint16_t port_offset, protocol::PathId path, wire::Bytes frame,
                         size_t outer_size, CrashLog* crash_log, protocol::Time now);

/// These two read the `report` of a receiver of that release.
bool is_last_frame(const SentPacket& packet, const paths::LastFrame& report);
/// The last frame, if the hashes of `ring` up to it add up to `sum`. Otherwise null.
const SentPacket* find_digest_end(const SentRing& ring, const paths::LastFrame& report,
                                  uint32_t sum, protocol::Time last_delivery);

/// The unconfirmed large frames in a handover from that release, unless it has passed on their
/// copies.
std::vector<state::SizeLoss> list_uncopied_large_frames(const state::Peer& saved);

}  // namespace overlay::datapath::compat
