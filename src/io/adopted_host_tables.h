// What the nftables tables `bridge overlayd` and `inet overlayd` of an adopted host have in common.
//
// They belong to no process, so they outlast every crash. The device keeper owns a mirror of each,
// which `nft flush ruleset` leaves: see table_backup.h. A mirror's chains run directly after the
// original's, and a flag on the packet tells them that the original has done the work.
#pragma once

#include <array>

#include "io/nftables.h"

namespace overlay::io {

inline constexpr const char* kAdoptedTableName = "overlayd";
/// NFPROTO_BRIDGE and NFPROTO_INET, whose header conflicts with the C library's.
inline constexpr std::array<uint8_t, 2> kAdoptedTableFamilies = {7, 1};

/// This chain opens ports, which only the original has the evidence for.
inline constexpr const char* kInputChain = "input";
inline constexpr const char* kSetFlagChain = "set-flag";
inline constexpr const char* kClearFlagChain = "clear-flag";
/// They have neither a hook nor rules in a mirror.
inline constexpr std::array kUnmirroredChains = {kInputChain, kSetFlagChain, kClearFlagChain};

/// A table that `nft -f` loads from a saved ruleset would be stale, and may even outlast the
/// adoption. So its chains jump to the empty kSavedCopyChain before they change or drop a packet.
/// The nft program loses the trailing space, and merges that chain with one that accepts.
inline constexpr std::string_view kSavedCopyChain = "accept-if-saved-copy ";
inline constexpr std::string_view kMergedSavedCopyChain =
    kSavedCopyChain.substr(0, kSavedCopyChain.size() - 1);

/// Replaces the table of `family` with one that has only those two chains.
void reset_adopted_table(nftables::Batch& batch, uint8_t family);
void add_saved_copy_rule(nftables::Batch& batch, uint8_t family, const std::string& chain);

}  // namespace overlay::io
