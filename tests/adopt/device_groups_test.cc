#include "bridge/device_groups.h"

#include <gmock/gmock.h>

#include "wire/udp_port.h"

namespace overlay::bridge {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;
using Members = std::pair<std::set<int>, std::set<uint32_t>>;

constexpr uint64_t kPortMac = 0xfe5400000001;

/// Network N has the bridge 10 N, and behind it a VXLAN device, a port and a relay. All ports have
/// one address.
class DeviceGroupsTest : public ::testing::Test {
 protected:
  DeviceGroupsTest() {
    for (const uint32_t vni : {1, 2, 3}) {
      const int bridge = static_cast<int>(10 * vni);
      add_link({.ifindex = bridge, .kind = "bridge"});
      add_link({.ifindex = bridge + 1,
                .kind = "vxlan",
                .master_ifindex = bridge,
                .vxlan = VxlanSettings{.vni = vni, .udp_port = wire::get_vxlan_port()}});
      add_link({.ifindex = bridge + 2, .kind = "tun", .master_ifindex = bridge, .mac = kPortMac});
      add_link({.ifindex = bridge + 3, .kind = "tun"});
      keys_[vni] = {.names = {std::to_string(bridge + 3)}, .port_macs = {kPortMac}};
    }
    update_groups({.vnis = {1, 2, 3}});
  }

  void add_link(Link link) {
    link.name = std::to_string(link.ifindex);
    links_.set_link(std::move(link));
  }

  std::vector<Members> update_groups(const DeviceSet& changes) {
    std::vector<Members> groups;
    const DeviceGroups::Sources sources = {links_,
                                           [&](int ifindex) { return recorded_vnis_[ifindex]; },
                                           [&](uint32_t vni) { return keys_[vni]; }};
    for (const auto& [id, members] : groups_.update_groups(changes, sources).new_groups) {
      groups.emplace_back(members.ifindexes, members.vnis);
    }
    return groups;
  }

  LinkIndex links_;
  std::map<uint32_t, NetworkKeys> keys_;
  std::map<int, uint32_t> recorded_vnis_;
  DeviceGroups groups_;
};

TEST_F(DeviceGroupsTest, AChangeConcernsOneNetworkAlthoughTenantsShareAddresses) {
  const Members expected = {{20, 21, 22, 23}, {2}};
  EXPECT_THAT(update_groups({.vnis = {2}}), ElementsAre(expected));
  for (const int ifindex : expected.first) {
    EXPECT_THAT(update_groups({.ifindexes = {ifindex}}), ElementsAre(expected));
  }
}

TEST_F(DeviceGroupsTest, AMovedPortJoinsItsTwoNetworksUntilItsEntryFollows) {
  recorded_vnis_[12] = 1;
  add_link({.ifindex = 12, .kind = "tun", .master_ifindex = 20});
  EXPECT_THAT(update_groups({.ifindexes = {12}}),
              ElementsAre(Members{{10, 11, 12, 13, 20, 21, 22, 23}, {1, 2}}));
  recorded_vnis_[12] = 2;
  EXPECT_THAT(update_groups({.vnis = {1}}),
              UnorderedElementsAre(Members{{10, 11, 13}, {1}}, Members{{12, 20, 21, 22, 23}, {2}}));
}

TEST_F(DeviceGroupsTest, ADeletedDeviceIsListedOnceWithItsFormerGroup) {
  links_.remove_link(12);
  EXPECT_THAT(update_groups({.ifindexes = {12}}),
              UnorderedElementsAre(Members{{10, 11, 13}, {1}}, Members{{12}, {}}));
  EXPECT_THAT(update_groups({.vnis = {1}}), ElementsAre(Members{{10, 11, 13}, {1}}));
}

TEST_F(DeviceGroupsTest, ABridgeWithoutATunnelMayBelongToEveryNetworkWithItsPortsAddress) {
  keys_[3].port_macs.clear();
  update_groups({.vnis = {3}});
  links_.remove_link(11);
  EXPECT_THAT(
      update_groups({.ifindexes = {11}}),
      UnorderedElementsAre(Members{{10, 12, 13, 20, 21, 22, 23}, {1, 2}}, Members{{11}, {}}));
}

TEST_F(DeviceGroupsTest, AFirewallBridgeBelongsToTheNetworkOfItsVethPeer) {
  add_link({.ifindex = 40, .kind = "bridge"});
  add_link({.ifindex = 41, .kind = "veth", .master_ifindex = 40, .parent_ifindex = 42});
  add_link({.ifindex = 42, .kind = "veth", .master_ifindex = 30, .parent_ifindex = 41});
  EXPECT_THAT(update_groups({.ifindexes = {40}}),
              ElementsAre(Members{{30, 31, 32, 33, 40, 41, 42}, {3}}));
}

}  // namespace
}  // namespace overlay::bridge
