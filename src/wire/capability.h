// Protocols that a host announces in every control message.
#pragma once

#include <cstdint>

namespace overlay::wire {

/// Each value is a bit index on the wire.
enum class Capability : uint8_t {
  /// Reads a message's payload, and ignores message types and formats that it does not know.
  kPayloads = 0,
  /// Moves VMs route by route.
  kRoutes = 1,
  /// Releases its leases on request.
  kLeaseRelease = 2,
  /// Reports its inbound paths in replies, and fences them one by one.
  kPathFences = 4,
  /// Keeps the old format toward an exempt host at every stage.
  kExemptHosts = 8,
  /// Answers echo requests, and runs a ReachabilityCommand.
  kEcho = 9,
  /// Decodes the aliases of wire/address_alias.h.
  kAliases = 14,
  /// Obeys Assignment.offers_port_offloads.
  kPortOffloads = 16,
  /// Obeys Assignment.keeps_new_format and ReachabilityCommand.max_idle_peer_count.
  kNewFormatFallback = 17,
  /// Obeys Rule.protocol, Network.stateful and Network.audit, and answers a RuleCommand.
  kConnectionRules = 18,
  /// Takes the packets of a sender's classifier. Behind a virtual link, those can be aggregates or
  /// have unfinished checksums. Withheld while the host has the classifier of release 0.4.0.
  kOffloadedPackets = 19,
  // Bits 20 and 21 would make release 0.4.0 write numbers into reserved header bits.
  /// Reads the option of wire/sequence_number.h, and requests missing frames.
  kLossRepair = 22,
  /// Reports each path by a count and its last frame's headers, and reads such reports.
  kPathCounts = 23,
  /// Exchanges echoes also with a host that its tables lack.
  kEchoFromAnyHost = 24,
};

using CapabilitySet = uint32_t;

constexpr CapabilitySet to_set(Capability capability) {
  return CapabilitySet{1} << static_cast<uint8_t>(capability);
}
constexpr bool has_capability(CapabilitySet capabilities, Capability capability) {
  return (capabilities & to_set(capability)) != 0;
}

/// False for releases 0.2.0 and 0.3.0. Every later one has all capabilities up to kAliases.
constexpr bool is_supported_release(CapabilitySet capabilities) {
  return has_capability(capabilities, Capability::kAliases);
}

/// What this release announces.
inline constexpr CapabilitySet kLocalCapabilities =
    to_set(Capability::kPayloads) | to_set(Capability::kLeaseRelease) |
    to_set(Capability::kPathFences) | to_set(Capability::kRoutes) |
    to_set(Capability::kExemptHosts) | to_set(Capability::kEcho) | to_set(Capability::kAliases) |
    to_set(Capability::kLossRepair) | to_set(Capability::kNewFormatFallback) |
    to_set(Capability::kPathCounts) | to_set(Capability::kOffloadedPackets) |
    to_set(Capability::kConnectionRules) | to_set(Capability::kPortOffloads);

/// What it tells a controller. A control message has room only for the bits below 24.
inline constexpr CapabilitySet kHelloCapabilities =
    kLocalCapabilities | to_set(Capability::kEchoFromAnyHost);

}  // namespace overlay::wire
