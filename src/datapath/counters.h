#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "wire/format.h"

namespace overlay::datapath {

// X(enumerator, name, description). Every dropped frame has a counter whose name starts with drop_.
#define OVERLAY_COUNTERS(X)                                                                       \
  X(kSentVxlan, wire::kFormatInfo[0].sent_counter_name, "Tenant frames sent in the format")       \
  X(kSentGeneve, wire::kFormatInfo[1].sent_counter_name, "Tenant frames sent in the format")      \
  X(kKernelSent, "kernel_sent", "The sent tenant frames that never left the kernel")              \
  X(kReceivedVxlan, wire::kFormatInfo[0].received_counter_name,                                   \
    "Tenant frames received in the format")                                                       \
  X(kReceivedGeneve, wire::kFormatInfo[1].received_counter_name,                                  \
    "Tenant frames received in the format")                                                       \
  X(kDelivered, "delivered", "Frames given to a guest")                                           \
  X(kKernelDelivered, "kernel_delivered", "The part of those that never left the kernel")         \
  X(kRelayed, "relayed", "Frames passed to the new host of a moving VM")                          \
  X(kHeld, "held", "Frames that waited for a lease, a drain, a probe or a guest")                 \
  X(kFragmented, "fragmented", "IPv4 packets without DF that were fragmented")                    \
  X(kTagsOmitted, "tags_omitted", "Frames sent without the tag option in order to fit")           \
  X(kMssClamped, "mss_clamped", "TCP SYN segments whose MSS option was lowered")                  \
  X(kDeferred, "deferred", "Frames that waited in a port's queue for the worker's time")          \
  X(kTooBig, "too_big", "Frames refused with a too-big signal")                                   \
  X(kTooBigLate, "too_big_late", "Too-big signals for frames sent before a path's MTU fell")      \
  X(kTooBigSuspected, "too_big_suspected", "Large frames lost on a path that carries them now")   \
  X(kHeaderLogOverflow, "header_log_overflow", "Large frames sent without keeping their headers") \
  X(kCopiesEvicted, "copies_evicted", "Unacknowledged copies given up for lack of memory")        \
  X(kControlSent, "control_sent", "Control messages sent")                                        \
  X(kControlReceived, "control_received", "Authentic control messages received")                  \
  X(kLaneSwitches, "lane_switches", "Lanes that changed format")                                  \
  X(kLaneReroutes, "lane_reroutes", "Lanes that changed their source port")                       \
  X(kResent, "resent", "Frames sent again because their path had lost or delayed them")           \
  X(kDuplicates, "duplicates", "Numbered frames that arrived again, or after their timeout")      \
  X(kFallbacks, "fallbacks", "Times a format stopped answering while another one answered")       \
  X(kFences, "fences", "Silent paths that a peer fenced on request")                              \
  X(kNeighborRequestsDirected, "neighbor_requests_directed",                                      \
    "ARP requests and neighbor solicitations sent to one host instead of all")                    \
  X(kNeighborRequestsUnanswered, "neighbor_requests_unanswered",                                  \
    "The part of those that were flooded after a timeout")                                        \
  X(kDropMalformed, "drop_malformed", "Truncated, oversize or invalid frames and headers")        \
  X(kDropUnsupportedOption, "drop_unsupported_option", "Unknown critical or oversize options")    \
  X(kDropFormatMismatch, "drop_format_mismatch", "Frames in a format that is closed")             \
  X(kDropFenced, "drop_fenced", "Frames that arrived on a fenced path")                           \
  X(kDropControlInvalid, "drop_control_invalid", "Control messages that are not authentic")       \
  X(kDropSpoofedSource, "drop_spoofed_source", "Frames whose source MAC is not the port's")       \
  X(kDropUnknownSource, "drop_unknown_source", "Packets from a VM or host not in the inventory")  \
  X(kDropUnknownDestination, "drop_unknown_destination", "Frames for no VM on their network")     \
  X(kDropPolicy, "drop_policy", "Frames denied by a tag rule")                                    \
  X(kDropEcn, "drop_ecn", "Congestion-marked packets whose inner packet is not ECN-capable")      \
  X(kEcnUnused, "ecn_unused", "Packets whose outer and inner ECN fields no tunnel combines")      \
  X(kDropHoldOverflow, "drop_hold_overflow", "Frames evicted from a full hold queue")             \
  X(kDropHoldTimeout, "drop_hold_timeout", "Frames held for a peer that did not answer")          \
  X(kDropPortOverflow, "drop_port_overflow", "Frames that a guest did not accept in time")        \
  X(kDropOverload, "drop_overload",                                                               \
    "Frames of the heaviest sources, beyond the worker's capacity")                               \
  X(kDropLimit, "drop_limit", "Frames over their VM's rate or broadcast limit")                   \
  X(kDropLateAfterMove, "drop_late_after_move", "Frames that a move stopped waiting for")         \
  X(kDropUplink, "drop_uplink", "Packets that the uplink could not send")

enum Counter : uint8_t {
#define OVERLAY_ENUMERATOR(enumerator, name, description) enumerator,
  OVERLAY_COUNTERS(OVERLAY_ENUMERATOR)
#undef OVERLAY_ENUMERATOR
      kCounterCount
};

/// Counters that exist once per format follow each other in format order.
constexpr size_t get_format_counter(Counter first, size_t format) { return first + format; }

struct CounterInfo {
  std::string_view name;
  std::string_view description;
};

inline constexpr std::array<CounterInfo, kCounterCount> kCounterInfo = {{
#define OVERLAY_INFO(enumerator, name, description) {name, description},
    OVERLAY_COUNTERS(OVERLAY_INFO)
#undef OVERLAY_INFO
}};

using Counters = std::array<uint64_t, kCounterCount>;

}  // namespace overlay::datapath
