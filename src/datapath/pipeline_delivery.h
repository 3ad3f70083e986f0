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

/// `tags` is the tag option, or empty to use the inventory's tags.
inline Policy::RuleSet match_source_rules(const Vm& source, wire::Bytes tags) {
  std::array<uint32_t, wire::kMaxTagCount> option_tags;
  const size_t tag_count = std::min(tags.size() / sizeof(uint32_t), option_tags.size());
  for (size_t index = 0; index < tag_count; ++index) {
    option_tags[index] = wire::load_big_endian<uint32_t>(&tags[index * sizeof(uint32_t)]);
  }
  return source.network->policy.match_source(
      tags.empty() ? Policy::Tags(source.tags) : Policy::Tags(option_tags.data(), tag_count));
}

/// True if a frame in `format` has a tag option whenever its VM has tags.
inline bool always_carries_tags(const Network& network, wire::Format format) {
  return wire::kFormatInfo[format].tag_option_header_size != 0 && !network.may_omit_tags;
}

/// SourceTags::possible_senders for `packet`, which has neither an alias nor a tag option, and is
/// from `mac`.
std::vector<Policy::RuleSet> match_possible_senders(const Network& network,
                                                    const InboundPacket& packet,
                                                    wire::MacAddress mac);

inline void Pipeline::check_stalled_uplink() {
  if (context.is_uplink_stalled) [[unlikely]] {
    context.is_uplink_stalled = uplink_.is_stalled();
  }
}

[[gnu::always_inline]] inline bool Pipeline::check_policy(const Policy::RuleSet& source_rules,
                                                          const SourceTags& tags,
                                                          const Vm& destination) {
  const auto is_allowed = [&](const Policy::RuleSet& rules) {
    return destination.network->policy.allows_match(rules, destination.destination_rules);
  };
  if (tags.possible_senders.empty() ? is_allowed(source_rules)
                                    : std::ranges::all_of(tags.possible_senders, is_allowed)) {
    return true;
  }
  ++context.counters[kDropPolicy];
  ++destination.port->counters[kVmReceivedDrops];
  return false;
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
  const Policy& policy = destination.network->policy;
  if (policy.allows_all() ||
      check_policy(match_source_rules(source, tags.option), tags, destination)) [[likely]] {
    deliver_allowed_frame(source, tags, destination, frame);
  }
}

}  // namespace overlay::datapath
