#include <gtest/gtest.h>
#include <sched.h>

#include "bridge/fast_path/policy_publisher.h"
#include "bridge/steering.h"
#include "schema/rule.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;

class Publisher : public ::testing::Test {
 protected:
  static NetworkRules make_rules(uint32_t tag) {
    schema::Network network;
    network.add_rules()->set_source_tag(tag);
    return {policy::Policy(network), {{.mac = 0x020000000001}}};
  }

  /// Searches as the classifier does.
  bool is_published(uint32_t vni, uint32_t tag) const {
    uint64_t entry = 0;
    for (uint32_t step = 0; step < PolicyDirectory::kProbeCount && entry >> 40 != vni; ++step) {
      entry = directory->get_entry(vni, step);
      if (entry == 0) {
        return false;
      }
    }
    if (!PolicyDirectory::has_rules(entry)) {
      return false;
    }
    const uint8_t* block = blocks.get_block(entry >> 24 & 0xffff)->bytes;
    const auto& network = reinterpret_cast<const PublishedNetwork&>(block[entry & 0xffffff]);
    const NetworkRules rules = make_rules(tag);
    return std::ranges::equal(rules.policy.get_bytes(), std::span(block + network.rules_offset,
                                                                  rules.policy.get_bytes().size()));
  }

  const int unshare_result = common::check_system_call(unshare(CLONE_NEWNET), "unshare");
  Netlink netlink;
  Steering steering = Steering::install_classifier(netlink, {.hook_type = HookType::kClsact});
  const int program = steering.get_ingress_program();
  const std::shared_ptr<PolicyDirectory> directory = std::static_pointer_cast<PolicyDirectory>(
      map_array(program, "policy_map", sizeof(PolicyDirectory)));
  PolicyBlocks blocks{program};
  protocol::Time now;
};

TEST_F(Publisher, EditsOfManyNetworksKeepTheOthersAndReuseTheirMemory) {
  constexpr uint32_t kNetworkCount = 2000;
  PolicyPublisher publisher(program, blocks);
  for (uint32_t round = 0; round < 20; ++round, now += 1s) {
    // Every tenth network never changes, so it would keep its block in use.
    for (uint32_t vni = 1; vni <= kNetworkCount; ++vni) {
      if (vni % 10 != 0 && (vni + round) % 3 == 0) {
        publisher.remove_network(vni, now);
      } else {
        publisher.publish_network(vni, make_rules(vni % 10 == 0 ? vni : round), now);
      }
    }
    publisher.reclaim_blocks(now);
    for (uint32_t vni = 1; vni <= kNetworkCount; ++vni) {
      ASSERT_EQ(is_published(vni, vni % 10 == 0 ? vni : round),
                vni % 10 == 0 || (vni + round) % 3 != 0)
          << "VNI " << vni << " in round " << round;
    }
  }
  for (int count = 0; count < 10; ++count, now += 1s) {
    publisher.reclaim_blocks(now);
  }
  // The networks need 4.5 MB.
  EXPECT_LE(blocks.list_owners().size(), 5);
}

TEST_F(Publisher, InheritedRulesApplyUntilTheyAreReplaced) {
  {
    PolicyBlocks earlier_blocks(program);
    PolicyPublisher earlier(program, earlier_blocks);
    earlier.publish_network(1, make_rules(1), now);
    earlier.publish_network(2, make_rules(2), now);
  }
  blocks.map_chunks();
  PolicyPublisher publisher(program, blocks);
  publisher.publish_network(1, make_rules(3), now);
  publisher.reclaim_blocks(now += 1h);
  EXPECT_TRUE(is_published(1, 3));
  EXPECT_TRUE(is_published(2, 2));
  EXPECT_EQ(blocks.list_owners().size(), 2);

  publisher.remove_inherited_networks(now);
  EXPECT_FALSE(is_published(2, 2));
  publisher.reclaim_blocks(now + PolicyPublisher::kReuseDelay);
  EXPECT_TRUE(is_published(1, 3));
  EXPECT_EQ(blocks.list_owners().size(), 1);
}

TEST_F(Publisher, AWeakPointerToATableExpiresBeforeItsBlockIsReused) {
  const BlockId id = blocks.allocate_block({1, 0x020000000001, 0});
  std::shared_ptr<policy::ConnectionTable> table = blocks.share_table(id);
  const std::weak_ptr<policy::ConnectionTable> reference = table;
  EXPECT_TRUE(blocks.is_referenced(id));
  table.reset();
  EXPECT_FALSE(blocks.is_referenced(id));
  EXPECT_TRUE(reference.expired());
}

}  // namespace
}  // namespace overlay::bridge
