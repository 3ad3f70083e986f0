#include "controller/rollout/peer_sampler.h"

#include <fmt/format.h>

#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

using controller::PeerSampler;
using PeerSamplerTest = InventoryFixture;

TEST_F(PeerSamplerTest, TheSampleIsEvenlySpacedAmongTheEligiblePeers) {
  for (uint32_t index = 0; index < 40; ++index) {
    apply_edit(fmt::format("add {{ networks {{ name: 'n{}' vni: {} }} }}", index, 10 + index));
  }
  // One network spans two thirds of these hosts, and the others have a few each.
  for (uint32_t index = 0; index < 200; ++index) {
    apply_edit(fmt::format("add {{ hosts {{ name: 'h{}' address: {} }} }}", index,
                           0x0A000001 + index * 7 % 200));
    for (const uint32_t network : {index % 3 == 0 ? 1U : 0U, 2 + index * index % 38}) {
      apply_edit(
          fmt::format("add {{ vms {{ vm {{ name: 'v{0}-{1}' mac: {2} guest_mtu: 1500 }} network: "
                      "'n{1}' host: 'h{0}' }} }}",
                      index, network, 2 + index));
    }
  }
  const auto is_eligible = [](uint32_t address) { return address % 5 != 0; };
  PeerSampler sampler(inventory_, is_eligible);
  for (const auto& [name, host] : inventory_.get_hosts()) {
    const AddressSet all_peers = inventory_.find_peers(host);
    std::vector<uint32_t> peers;
    std::ranges::copy_if(all_peers, std::back_inserter(peers), is_eligible);
    std::ranges::sort(peers);
    std::rotate(peers.begin(), std::ranges::lower_bound(peers, host.host.address()), peers.end());
    EXPECT_EQ(sampler.sample_peers(host, 0).addresses, peers) << name;

    std::vector<uint32_t> expected(std::min<size_t>(16, peers.size()));
    for (size_t index = 0; index < expected.size(); ++index) {
      expected[index] = peers[index * peers.size() / expected.size()];
    }
    const PeerSampler::Sample sample = sampler.sample_peers(host, 16);
    EXPECT_EQ(sample.addresses, expected) << name;
    EXPECT_EQ(sample.peer_count, all_peers.size()) << name;
  }
}

}  // namespace
}  // namespace overlay::inventory
