#include "io/adopted_host_tables.h"

#include <netinet/in.h>

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::io {
namespace {

using namespace nftables;

constexpr uint32_t kFlagMask = 0xb0a8'0000;

uint32_t get_flag_bits(FlagState state) { return state == FlagState::kSet ? 0xa0a0'0000 : 0; }

}  // namespace

static_assert(kAdoptedTableFamilies == std::array<uint8_t, 2>{NFPROTO_BRIDGE, NFPROTO_INET});

void put_flag_match(nl_msg* message, FlagState state) {
  put_meta_load(message, NFT_META_PRIORITY);
  put_bitwise(message, view_bytes(kFlagMask), view_bytes(uint32_t{0}));
  put_comparison(message, NFT_CMP_EQ, view_bytes(get_flag_bits(state)));
}

void put_flag_store(nl_msg* message, FlagState state) {
  put_meta_load(message, NFT_META_PRIORITY);
  put_bitwise(message, view_bytes(~kFlagMask), view_bytes(get_flag_bits(state)));
  put_meta_store(message, NFT_META_PRIORITY);
}

void reset_adopted_table(Batch& batch, uint8_t family) {
  batch.remove_table(family);
  batch.add_table(family);
  batch.add_chain(family, std::string(kSavedCopyChain));
  batch.add_chain(family, std::string(kMergedSavedCopyChain));
  batch.add_rule(family, std::string(kMergedSavedCopyChain),
                 [](nl_msg* message) { put_verdict(message, NF_ACCEPT); });
}

void add_saved_copy_rule(Batch& batch, uint8_t family, const std::string& chain) {
  batch.add_rule(family, chain, [](nl_msg* message) {
    put_verdict(message, NFT_JUMP, std::string(kSavedCopyChain));
  });
}

}  // namespace overlay::io
