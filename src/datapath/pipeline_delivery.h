// The steps that frames from ports and from tunnels share: the policy, and the local port.
#pragma once

#include <algorithm>

#include "datapath/pipeline.h"

namespace overlay::datapath {

/// The hosts that a broadcast reaches in one poll: about 100 microseconds on a kernel uplink.
constexpr size_t kBroadcastStepSize = 8;

/// The state of this many peers stays in the processor's caches without a prefetch.
constexpr size_t kMaxCachedPeerCount = 8;

inline bool has_valid_size(wire::Bytes frame) {
  return frame.size() >= wire::kEthernetHeaderSize && frame.size() <= wire::kMaxFrameSize;
}

/// True if the Linux bridge has already given the frame to `destination`, unless the classifier of
/// the adoption tracks `source_mac`. It then annotates broadcasts, and discards second copies.
inline bool is_bridged(const Vm& source, const Vm& destination, wire::MacAddress source_mac) {
  return source_mac != source.key.mac && source.port->is_adopted && destination.port->is_adopted;
}

/// True while the classifier gives the frames from `source` for `destination` to overlayd.
inline bool is_diverted(const Vm& source, const Vm& destination) {
  return source.port->has_bridge() && source.port->device->bridge->is_diverted(destination.key.mac);
}

/// True if a frame in `format` has a tag option whenever its VM has tags.
inline bool always_carries_tags(const Network& network, wire::Format format) {
  return wire::kFormatInfo[format].tag_option_header_size != 0 && !network.may_omit_tags;
}

/// SenderTags::possible_senders for `packet`, which is from `mac` and has no alias. Its tag
/// `option` may be empty.
std::vector<policy::Tags> match_possible_senders(const Network& network, wire::Bytes option,
                                                 const InboundPacket& packet, wire::MacAddress mac);

inline void Pipeline::check_stalled_uplink() {
  if (context.is_uplink_stalled) [[unlikely]] {
    context.is_uplink_stalled = uplink_.is_stalled();
  }
}

[[gnu::always_inline]] inline void Pipeline::deliver_allowed_frame(const Vm& source,
                                                                   const SourceTags& tags,
                                                                   const Vm& destination,
                                                                   wire::Bytes frame) {
  if (tags.hold_queue != nullptr) [[unlikely]] {
    gateway_sources.hold_frame(*tags.hold_queue, destination, frame);
    return;
  }
  if ((destination.is_moving || tags.may_have_relay) &&
      moves.take_inbound_frame(source, destination, frame, tags.is_relayed)) [[unlikely]] {
    return;
  }
  // The guest's new host tells a late frame by the grant of its VM.
  if (destination.is_moving && destination.port->is_departed &&
      wire::load_mac(&frame[6]) != source.key.mac) [[unlikely]] {
    ports.queue_for_transfer(*destination.port, frame, source.key.mac);
    return;
  }
  ports.deliver(*destination.port, frame);
}

[[gnu::always_inline]] inline void Pipeline::deliver(const Vm& source, const SourceTags& tags,
                                                     const Vm& destination, wire::Bytes frame) {
  if (destination.port->rules.network != nullptr &&
      (destination.is_moving || tags.may_have_relay) && tags.hold_queue == nullptr &&
      moves.hold_unjudged_frame(source, destination, frame, tags.is_relayed)) [[unlikely]] {
    return;
  }
  if (const auto& network = destination.port->rules.network;
      network == nullptr || network->count_steady_frame(tags.sender.allowing_rule) ||
      ports.get_enforcer().admit_frame(source, tags.sender, destination, frame)) [[likely]] {
    if (wire::may_be_neighbor_message(frame)) [[unlikely]] {
      neighbor_requests.on_frame_delivered(source, &destination, frame);
    }
    deliver_allowed_frame(source, tags, destination, frame);
  }
}

}  // namespace overlay::datapath
