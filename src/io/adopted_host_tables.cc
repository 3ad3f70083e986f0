#include "io/adopted_host_tables.h"

#include <netinet/in.h>

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::io {

using namespace nftables;

static_assert(kAdoptedTableFamilies == std::array<uint8_t, 2>{NFPROTO_BRIDGE, NFPROTO_INET});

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
