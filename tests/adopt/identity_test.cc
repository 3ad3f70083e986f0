#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bridge/device_identity.h"
#include "bridge/port_identity.h"
#include "bridge/tap_marks.h"
#include "tests/adopt/private_network.h"

namespace overlay::bridge {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr uint64_t kWeb = 0x525400000001;
constexpr uint64_t kDatabase = 0x525400000002;
constexpr uint64_t kUnlisted = 0x525400000003;
constexpr uint64_t kRandomAddress = 0x3a0102030405;

TEST(PortIdentityTest, EachKindOfEvidenceGivesTheExpectedVm) {
  struct Case {
    std::string description, name;
    uint64_t address;
    std::set<uint64_t> source_macs;
    uint64_t current_mac, expected_without_rules, expected_with_rules;
  };
  const uint64_t web_address = get_port_address(kWeb);
  const std::vector<Case> cases = {
      {"libvirt's address", "vnet9", web_address, {}, 0, kWeb, kWeb},
      {"address against name and source", "vnet1", web_address, {kDatabase}, 0, kWeb, kWeb},
      {"name and source", "vnet0", kRandomAddress, {kWeb}, 0, kWeb, kWeb},
      {"name alone", "vnet0", kRandomAddress, {}, 0, kWeb, 0},
      {"swapped name", "vnet1", kRandomAddress, {kWeb}, 0, kWeb, 0},
      {"renamed in the inventory", "vnet9", kRandomAddress, {kWeb}, kWeb, kWeb, kWeb},
      {"confirmed port that spoofs", "vnet9", kRandomAddress, {kWeb, kDatabase}, kWeb, kWeb, kWeb},
      {"stale name, unlisted source", "vnet0", kRandomAddress, {kUnlisted}, kWeb, 0, 0},
      {"stale name, unlisted address", "vnet0", get_port_address(kUnlisted), {}, 0, 0, 0},
  };
  for (const Case& test : cases) {
    const Link link{.ifindex = 5, .name = test.name, .mac = test.address};
    const std::vector<PortEvidence> ports = {{&link, test.source_macs, test.current_mac}};
    const InterfaceByMac vms = {{kWeb, "vnet0"}, {kDatabase, "vnet1"}};
    EXPECT_EQ(identify_ports(ports, vms, false)[5], test.expected_without_rules)
        << test.description;
    EXPECT_EQ(identify_ports(ports, vms, true)[5], test.expected_with_rules) << test.description;
  }
}

TEST(PortIdentityTest, SourceAddressTakesNoVmFromItsPort) {
  const Link owner{.ifindex = 1, .name = "vnet0", .mac = kRandomAddress, .has_carrier = true};
  const Link other{.ifindex = 2, .name = "vnet7", .mac = kRandomAddress, .has_carrier = true};
  const std::vector<PortEvidence> ports = {{&owner, {kWeb}, kWeb}, {&other, {kWeb}}};
  EXPECT_EQ(identify_ports(ports, {{kWeb, ""}}, false), (std::map<int, uint64_t>{{1, kWeb}}));
}

using DeviceIdentityTest = adopt::PrivateNetworkTest;

TEST_F(DeviceIdentityTest, TapDeviceIsRefusedToAnotherNetworkOrAddress) {
  run_shell("ip tuntap add tap0 mode tap; ip tuntap add tap1 mode tap");
  for (const char* interface : {"tap0", "tap0", "tap1"}) {
    claim_tap_device({7, kWeb, "blue", 1, interface});
  }
  for (const TapOwner& other : {TapOwner{8, kWeb, "blue", 1, "tap0"},
                                {7, kDatabase, "blue", 1, "tap0"},
                                {7, kWeb, "red", 1, "tap0"}}) {
    EXPECT_THAT([&] { claim_tap_device(other); },
                ThrowsMessage<std::runtime_error>(HasSubstr("tap0 belongs to another VM")));
  }
  run_shell("ip link delete tap0; ip tuntap add tap0 mode tap");
  claim_tap_device({8, kWeb, "blue", 1, "tap0"});
}

TEST_F(DeviceIdentityTest, RemovingTheNamedMarkReleasesTheDevice) {
  run_shell("ip tuntap add tap0 mode tap");
  claim_tap_device({7, 5, "blue", 1, "tap0"});
  run_shell(fmt::format("ip link property del dev tap0 altname overlay-vni7-mac000000000005-{}",
                        Netlink().get_link("tap0").ifindex));
  claim_tap_device({7, 5, "red", 1, "tap0"});
  EXPECT_THROW(claim_tap_device({7, 5, "blue", 1, "tap0"}), std::runtime_error);
}

TEST_F(DeviceIdentityTest, MarkOfRelease030IsAcceptedAndCompleted) {
  run_shell(
      "ip tuntap add tap0 mode tap;"
      "ip link property add dev tap0 altname overlay-vni7-mac000000000005-2");
  claim_tap_device({7, 5, "blue", 1, "tap0"});
  EXPECT_THROW(claim_tap_device({7, 5, "red", 1, "tap0"}), std::runtime_error);
}

}  // namespace
}  // namespace overlay::bridge
