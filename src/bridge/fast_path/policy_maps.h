// The memory in which overlayd gives the classifier the networks' rules, and shares the VMs'
// connection tables with it. A change of a layout needs new names for the maps.
//
//   PolicyDirectory: VNI -> PublishedNetwork -> compiled rules, counters
//                                            -> PublishedVm -> ConnectionTable
//
// Only the counters, the drop samples and the connection tables change in place. Anything else is
// written anew, and takes effect by one store to the directory.
#pragma once

#include "policy/compiled_rules.h"
#include "policy/connection_table.h"
#include "policy/drop_samples.h"

namespace overlay::bridge {

/// It is a policy::ConnectionTable or a policy::ProbeOverflow, or has published networks in its
/// first policy::kBlockSize bytes. The verifier cannot know that no value lies behind those.
struct PolicyBlock {
  alignas(64) uint8_t bytes[(sizeof(policy::ConnectionTable) + 4095) / 4096 * 4096];
};

static_assert(sizeof(PolicyBlock) == 531 * 4096, "the maps of release 0.5.0 have this size");

/// A chunk is an array of blocks. overlayd creates them on demand, so a host without rules has
/// none.
inline constexpr uint32_t kMaxChunkCount = 256;
inline constexpr uint32_t kMaxChunkSize = 256;
/// The chunk's index times kMaxChunkSize, plus the block's index in it. Chunk 0 does not exist.
using BlockId = uint16_t;

/// A hash table with linear probing. An entry is 0 if it is free, and otherwise has the VNI in bits
/// 40-63, the BlockId in bits 24-39 and the offset of the PublishedNetwork.
struct PolicyDirectory {
  static constexpr uint32_t kEntryCount = 1 << 14;
  static constexpr uint32_t kProbeCount = 16;
  /// It matches no VNI, but does not end a search.
  static constexpr uint64_t kRemovedEntry = UINT64_MAX;

  /// With BlockId 0, one of these replaces the offset. It stands for a network's rules until no
  /// packet in flight and no other map can still expect them.
  enum Tombstone : uint8_t {
    /// The network has no rules any more, so every frame is allowed.
    kUnrestricted = 1,
    /// The classifier cannot apply the network's rules.
    kUnavailable,
  };

  OVERLAY_POLICY_STEP static bool has_rules(uint64_t entry) { return (entry >> 24 & 0xffff) != 0; }
  OVERLAY_POLICY_STEP static bool is_unrestricted(uint64_t entry) {
    return entry << 24 >> 24 == kUnrestricted;
  }

  OVERLAY_POLICY_STEP uint64_t& get_entry(uint32_t vni, uint32_t step) {
    return entries[policy::mask_index((wire::mix_bits(vni) >> 32) + step, kEntryCount - 1)];
  }

  uint64_t entries[kEntryCount];
};

/// Its offsets are from the start of the block.
struct PublishedNetwork {
  /// A VM is in one of this many consecutive elements of the index.
  static constexpr uint32_t kProbeCount = 4;

  OVERLAY_POLICY_STEP uint32_t get_index_offset(wire::MacAddress mac, uint32_t step) const {
    return vm_index_offset +
           (((wire::mix_bits(mac + vm_index_seed) >> 32) + step) & vm_index_mask) * 8;
  }

  uint32_t rules_offset;
  /// A uint64_t for each policy::Verdict::rule_index.
  uint32_t frame_counts_offset;
  /// Each element is 0, or has a VM's address in bits 16-63 and its PublishedVm's index.
  uint32_t vm_index_offset;
  uint32_t vm_index_mask;
  uint32_t vm_index_seed;
  uint32_t vms_offset;
  policy::DropSamples samples;
  /// The block with the host's policy::ProbeOverflow. 0 if there is none.
  uint32_t probe_overflow_block;
};

/// An adopted VM of this host.
struct PublishedVm {
  policy::EndpointRules rules;
  /// 0 if the VM has no connection table.
  uint32_t table_block;
};

static_assert(sizeof(policy::ProbeOverflow) <= policy::kBlockSize);
static_assert(sizeof(PublishedNetwork) <= sizeof(PolicyBlock) - policy::kBlockSize);

}  // namespace overlay::bridge
