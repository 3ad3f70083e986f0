// The nftables table `inet overlayd`, which keeps the fragments of different bridges apart.
//
// With br_netfilter, connection tracking reassembles bridged datagrams in queues that all bridges
// share, and tenants reuse addresses. So directly before the reassembly, a fragment's addresses are
// XORed with a secret mask of its bridge, and directly after it they are restored. The firewall
// and the tracking see the original packets, in their own zones. See journal/bridge-isolation.md.
#pragma once

#include <array>

#include "io/nftables.h"

namespace overlay::io {

/// NF_IP_PRI_CONNTRACK_DEFRAG and NF_IP6_PRI_CONNTRACK_DEFRAG.
inline constexpr int kReassemblyPriority = -400;
/// The mirror's chains have the next higher priorities.
inline constexpr int kAddMaskPriority = kReassemblyPriority - 2;
inline constexpr int kRemoveMaskPriority = kReassemblyPriority + 1;
inline constexpr int kLastMaskedPriority = kRemoveMaskPriority + 1;

/// No tenant may know it. A datagram whose fragments straddle a change of it is lost.
using FragmentMaskSeed = std::array<uint64_t, 2>;

/// Appends the commands that replace the table.
void add_fragment_mask_table(nftables::Batch& batch, const FragmentMaskSeed& seed);

}  // namespace overlay::io
