#include "io/fragment_masks.h"

#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netpacket/packet.h>

#include <random>

#include "io/adopted_host_tables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io {
namespace {

using namespace nftables;

/// Marks a packet that has its mask. No other has this type in a prerouting chain: the IP stack
/// drops it before the hook, and br_netfilter replaces it with PACKET_HOST until after the hook.
constexpr uint8_t kMaskedPacketType = PACKET_OTHERHOST;
constexpr int kIfindexBitCount = 31;
constexpr uint32_t kIpv4ChecksumOffset = 10;

struct IpVersion {
  uint8_t family;
  /// Both IPv4 addresses, or the IPv6 destination. Linux 7 stores only whole addresses.
  uint32_t masked_offset;
  uint32_t masked_size;
  const char* toggle_chain;
};

constexpr std::array<IpVersion, 2> kIpVersions = {
    {{NFPROTO_IPV4, 12, 8, "toggle-ipv4-mask"}, {NFPROTO_IPV6, 24, 16, "toggle-ipv6-mask"}}};

void put_version_match(nl_msg* message, const IpVersion& version) {
  put_meta_load(message, NFT_META_NFPROTO);
  put_comparison(message, NFT_CMP_EQ, view_bytes(version.family));
}

void put_bridge_match(nl_msg* message) {
  put_meta_load(message, NFT_META_IIFKIND);
  put_comparison(message, NFT_CMP_EQ, view_bytes(std::array<char, IFNAMSIZ>{"bridge"}));
}

/// XORs the addresses with `mask` if the input device's ifindex has the bit `bit_index`.
void put_toggle_rule(nl_msg* message, const IpVersion& version, int bit_index, uint64_t mask) {
  // With all other bits set, the nft program prints no operand as a device's name.
  constexpr uint32_t kAllBits = (uint32_t{1} << kIfindexBitCount) - 1;
  const uint32_t bit = uint32_t{1} << bit_index;
  put_meta_load(message, NFT_META_IIF);
  put_bitwise(message, view_bytes(bit), view_bytes(kAllBits ^ bit));
  put_comparison(message, NFT_CMP_EQ, view_bytes(kAllBits));
  put_payload_load(message, NFT_PAYLOAD_NETWORK_HEADER, version.masked_offset, version.masked_size);
  // The first half of an IPv6 address has its scope, on which the reassembly depends.
  put_bitwise(message, view_bytes(std::array{~uint64_t{0}, ~uint64_t{0}}).last(version.masked_size),
              view_bytes(std::array{uint64_t{0}, mask}).last(version.masked_size));
  put_expression(message, "payload", [&] {
    put_number(message, NFTA_PAYLOAD_SREG, NFT_REG_1);
    put_number(message, NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER);
    put_number(message, NFTA_PAYLOAD_OFFSET, version.masked_offset);
    put_number(message, NFTA_PAYLOAD_LEN, version.masked_size);
    if (version.family == NFPROTO_IPV4) {
      put_number(message, NFTA_PAYLOAD_CSUM_TYPE, NFT_PAYLOAD_CSUM_INET);
      put_number(message, NFTA_PAYLOAD_CSUM_OFFSET, kIpv4ChecksumOffset);
    }
  });
}

/// A bridge's mask is the XOR of one random value for each bit of its ifindex. So the rules name no
/// device, and cover a bridge from its creation on.
void add_toggle_chains(Batch& batch, const FragmentMaskSeed& seed) {
  std::seed_seq sequence = {seed[0], seed[0] >> 32, seed[1], seed[1] >> 32};
  std::mt19937_64 generator(sequence);
  for (const IpVersion& version : kIpVersions) {
    batch.add_chain(NFPROTO_INET, version.toggle_chain);
    for (int bit_index = 0; bit_index < kIfindexBitCount; ++bit_index) {
      batch.add_rule(NFPROTO_INET, version.toggle_chain, [&](nl_msg* message) {
        put_toggle_rule(message, version, bit_index, generator());
      });
    }
    // `nft -f` without a flush appends the saved rules, which would cancel the mask.
    batch.add_rule(NFPROTO_INET, version.toggle_chain,
                   [](nl_msg* message) { put_verdict(message, NF_ACCEPT); });
  }
}

void put_packet_type_match(nl_msg* message, uint32_t operation, uint8_t type) {
  put_meta_load(message, NFT_META_PKTTYPE);
  put_comparison(message, operation, view_bytes(type));
}

void put_packet_type_store(nl_msg* message, uint8_t type) {
  put_immediate(message, view_bytes(type));
  put_meta_store(message, NFT_META_PKTTYPE);
}

void add_toggle_rules(Batch& batch, const std::string& chain) {
  for (const IpVersion& version : kIpVersions) {
    batch.add_rule(NFPROTO_INET, chain, [&](nl_msg* message) {
      put_version_match(message, version);
      put_verdict(message, NFT_GOTO, version.toggle_chain);
    });
  }
}

void add_masking_chain(Batch& batch, const std::string& chain) {
  batch.add_chain(NFPROTO_INET, chain);
  add_saved_copy_rule(batch, NFPROTO_INET, chain);
  // Linux keeps the type of the host's own looped-back multicast, which therefore gets no mask.
  batch.add_rule(NFPROTO_INET, chain, [](nl_msg* message) {
    put_packet_type_store(message, kMaskedPacketType);
    put_packet_type_match(message, NFT_CMP_NEQ, kMaskedPacketType);
    put_verdict(message, NF_ACCEPT);
  });
  add_toggle_rules(batch, chain);
}

/// Derives the packet type from the destination MAC address again.
void add_unmasking_chain(Batch& batch, const std::string& chain) {
  using Mac = std::array<uint8_t, ETH_ALEN>;
  batch.add_chain(NFPROTO_INET, chain);
  add_saved_copy_rule(batch, NFPROTO_INET, chain);
  batch.add_rule(NFPROTO_INET, chain,
                 [](nl_msg* message) { put_packet_type_store(message, PACKET_HOST); });
  for (const auto& entry : {std::pair(Mac{1}, PACKET_MULTICAST),
                            std::pair(Mac{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, PACKET_BROADCAST)}) {
    batch.add_rule(NFPROTO_INET, chain, [&](nl_msg* message) {
      put_payload_load(message, NFT_PAYLOAD_LL_HEADER, 0, ETH_ALEN);
      put_bitwise(message, view_bytes(entry.first), view_bytes(Mac{}));
      put_comparison(message, NFT_CMP_EQ, view_bytes(entry.first));
      put_packet_type_store(message, entry.second);
    });
  }
  add_toggle_rules(batch, chain);
}

}  // namespace

void add_fragment_mask_table(Batch& batch, const FragmentMaskSeed& seed) {
  reset_adopted_table(batch, NFPROTO_INET);
  add_toggle_chains(batch, seed);
  add_masking_chain(batch, "add-mask");
  add_unmasking_chain(batch, "remove-mask");

  batch.add_chain(NFPROTO_INET, "before-reassembly", Hook{NF_INET_PRE_ROUTING, kAddMaskPriority});
  for (const IpVersion& version : kIpVersions) {
    batch.add_rule(NFPROTO_INET, "before-reassembly", [&](nl_msg* message) {
      put_version_match(message, version);
      put_fragment_match(message, version.family == NFPROTO_IPV4);
      put_bridge_match(message);
      put_packet_type_match(message, NFT_CMP_NEQ, kMaskedPacketType);
      put_verdict(message, NFT_GOTO, "add-mask");
    });
  }
  batch.add_chain(NFPROTO_INET, "after-reassembly", Hook{NF_INET_PRE_ROUTING, kRemoveMaskPriority});
  batch.add_rule(NFPROTO_INET, "after-reassembly", [](nl_msg* message) {
    put_packet_type_match(message, NFT_CMP_EQ, kMaskedPacketType);
    put_bridge_match(message);
    put_verdict(message, NFT_GOTO, "remove-mask");
  });
}

}  // namespace overlay::io
