// Import, forwarding entries and preconditions, against real bridges and VXLAN devices.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/if_link.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "adopt/host_sync.h"
#include "adopt/import.h"
#include "adopt/preconditions.h"
#include "adopt/uplink_check.h"
#include "adopt/vxlan_settings.h"
#include "inventory/inventory_file.h"
#include "tests/adopt/private_network.h"

namespace overlay::adopt {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;
using ::testing::UnorderedElementsAre;

std::string format_vm(std::string_view name, std::string_view host, int mac_suffix,
                      std::string_view keys = "") {
  return fmt::format(
      "[[vm]]\nname = '{}'\nnetwork = 'shop'\nhost = '{}'\nmac = '02:00:00:00:00:{:02x}'\n{}\n",
      name, host, mac_suffix, keys);
}

schema::InventorySpec parse_fleet(const std::string& vms) {
  return inventory::parse_inventory(R"(
    host = [{ name = "local", address = "192.0.2.1", managed = false },
            { name = "east", address = "192.0.2.2" }, { name = "west", address = "192.0.2.3" }]
    network = [{ name = "shop", vni = 7 }]
    )" + vms,
                                    "fleet.toml")
      .spec;
}

class UnmanagedHostTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    run_shell(R"(
      ip tuntap add uplink mode tap
      ip link set uplink mtu 1600 up
      ip address add 192.0.2.1/24 dev uplink
      ip link add br7 up type bridge
      ip link add vx7 master br7 mtu 1450 up type vxlan id 7 dstport 4789 local 192.0.2.1 nolearning
      ip tuntap add vnet0 mode tap
      ip link set vnet0 address 3a:00:00:00:00:01 master br7 up
      bridge fdb add 02:00:00:00:00:01 dev vnet0 master static)");
  }

  schema::InventorySpec run_import(schema::InventorySpec spec = {}, ImportOptions options = {}) {
    options.host_name = "local";
    import_host(options, netlink_.list_links(), read_networks(), spec);
    return inventory::parse_inventory(inventory::format_inventory(spec), "imported").spec;
  }

  HostView build_view(const std::string& remote_vms) {
    return build_host_view(parse_fleet(local_vm_ + remote_vms), "local");
  }

  /// Applies the plan, checks that nothing is left to do, and returns the plan as text.
  std::vector<std::string> run_sync(const HostView& view, bool is_forced = false) {
    const std::vector<FdbChange> changes =
        plan_fdb_changes(view, read_networks(), is_forced).changes;
    apply_fdb_changes(netlink_, changes);
    EXPECT_THAT(plan_fdb_changes(view, read_networks(), is_forced).changes, IsEmpty());
    std::vector<std::string> lines;
    std::ranges::transform(changes, std::back_inserter(lines), format_fdb_change);
    return lines;
  }

  std::vector<std::string> list_problems(std::set<uint64_t> ignored_macs = {},
                                         bool has_dscp_classes = false) {
    return list_take_over_problems({netlink_, build_view(""), netlink_.list_links(), 1600,
                                    has_dscp_classes, std::move(ignored_macs)},
                                   read_networks());
  }

  /// The view of a controller's inventory, in which the VM `name` has these addresses.
  HostView build_moving_view(const std::string& remote_vms, const std::string& name,
                             uint32_t host_address, uint32_t next_host_address,
                             uint32_t previous_host_address = 0) {
    schema::InventorySpec spec = parse_fleet(local_vm_ + remote_vms);
    for (schema::VmSpec& entry : *spec.mutable_vms()) {
      if (entry.vm().name() == name) {
        entry.set_host("east");
        entry.mutable_vm()->set_host_address(host_address);
        entry.mutable_vm()->set_next_host_address(next_host_address);
        entry.mutable_vm()->set_previous_host_address(previous_host_address);
      }
    }
    return build_host_view(spec, "local");
  }

  /// vnet0 has a carrier while the result is open.
  static common::FileDescriptor start_guest() {
    auto tap = common::check_descriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC), "open tun");
    ifreq request{};
    std::string_view("vnet0").copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    common::check_system_call(ioctl(tap.get(), TUNSETIFF, &request), "TUNSETIFF");
    return tap;
  }

  static constexpr uint32_t kLocal = 0xC0000201, kEast = 0xC0000202, kWest = 0xC0000203;
  const std::string local_vm_ =
      format_vm("web", "local", 1, "port = 'adopted'\ninterface = 'vnet0'\ntags = [5]");
};

TEST_F(UnmanagedHostTest, ImportDescribesHostNetworkAndVm) {
  run_shell("ip link add other type vxlan id 8 dstport 8472");
  const auto expected = inventory::parse_inventory(R"(
    host = [{ name = "local", address = "192.0.2.1", managed = false, underlay_mtu = 1600 }]
    network = [{ name = "vni-7", vni = 7 }]
    [[vm]]
    name = "local-vnet0"
    network = "vni-7"
    host = "local"
    mac = "02:00:00:00:00:01"
    port = "adopted"
    interface = "vnet0"
    mtu = 1450)",
                                                   "expected")
                            .spec;
  EXPECT_EQ(run_import().DebugString(), expected.DebugString());
}

TEST_F(UnmanagedHostTest, ImportKeepsWhatTheInventorySaysOfKnownEntries) {
  const schema::InventorySpec known = parse_fleet(format_vm("db", "east", 2) + local_vm_);
  EXPECT_EQ(inventory::format_inventory(run_import(known)), inventory::format_inventory(known));
}

TEST_F(UnmanagedHostTest, ImportSkipsASilentPortAndRefusesAnAmbiguousOne) {
  run_shell("ip tuntap add silent mode tap; ip link set silent master br7");
  const schema::InventorySpec spec = run_import();
  ASSERT_EQ(spec.vms_size(), 1);
  EXPECT_EQ(spec.vms(0).vm().interface(), "vnet0");
  const ImportOptions options{.mac_by_interface = {{"silent", 0x020000000009}}};
  EXPECT_THAT(inventory::format_inventory(run_import({}, options)), HasSubstr("local-silent"));
  run_shell("bridge fdb add 02:00:00:00:00:08 dev vnet0 master static");
  EXPECT_THAT([&] { run_import({}, options); },
              ThrowsMessage<std::runtime_error>(HasSubstr("2 MAC addresses on port vnet0")));
}

TEST_F(UnmanagedHostTest, ImportListsTheFurtherAddressesOfAPortAndTakeOverAcceptsThem) {
  run_shell(R"(
    ip link set vnet0 address fe:00:00:00:00:01
    bridge fdb add 00:00:5e:00:01:07 dev vnet0 master static)");
  schema::InventorySpec spec;
  import_host({.host_name = "local"}, netlink_.list_links(), read_networks(), spec);
  EXPECT_EQ(spec.vms(0).vm().mac(), 0x020000000001);
  EXPECT_THAT(spec.vms(0).vm().extra_macs(), ElementsAre(0x00005e000107));
  EXPECT_THAT(
      list_take_over_problems(
          {netlink_, build_host_view(spec, "local"), netlink_.list_links(), 1600}, read_networks()),
      IsEmpty());
}

TEST_F(UnmanagedHostTest, MetadataDeviceIsRefused) {
  run_shell("ip link add shared type vxlan external dstport 4789");
  EXPECT_THAT([&] { read_networks(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("shared uses external")));
}

TEST_F(UnmanagedHostTest, ForcedSyncFollowsAdditionMoveAndRemoval) {
  EXPECT_THAT(run_sync(build_view(format_vm("db", "east", 2)), /*is_forced=*/true),
              ElementsAre("fdb replace 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.2",
                          "fdb replace 02:00:00:00:00:02 dev vx7 master static",
                          "fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.2"));
  EXPECT_THAT(run_sync(build_view(format_vm("db", "west", 2)), /*is_forced=*/true),
              ElementsAre("fdb replace 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.3",
                          "fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.3",
                          "fdb del 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.2"));
  EXPECT_THAT(
      run_sync(build_view(""), /*is_forced=*/true),
      UnorderedElementsAre("fdb del 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.3",
                           "fdb del 02:00:00:00:00:02 dev vx7 master static",
                           "fdb del 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.3"));
}

TEST_F(UnmanagedHostTest, SyncRemovesOnlyTheFloodDestinationsThatItHasAdded) {
  run_shell("bridge fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.3");
  HostSync sync({});
  sync.apply_view(build_view(format_vm("db", "east", 2) + format_vm("mail", "west", 3)));
  run_shell("test $(bridge fdb show dev vx7 | grep -c ^00:00:00:00:00:00) = 2");
  sync.apply_view(build_view(""));
  run_shell(R"sh(test "$(bridge fdb show dev vx7 | grep ' dst ' | cut -d' ' -f1-3)" = \
                 "00:00:00:00:00:00 dst 192.0.2.3")sh");
}

TEST_F(UnmanagedHostTest, SyncWritesNoPermanentEntryForAVmOnAnUnmanagedHost) {
  HostView view = build_view(format_vm("db", "east", 2));
  run_sync(view);
  view.managed_addresses.erase(kEast);
  EXPECT_THAT(run_sync(view),
              ElementsAre("fdb del 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.2",
                          "fdb del 02:00:00:00:00:02 dev vx7 master static"));
}

TEST_F(UnmanagedHostTest, SyncUnpinsTheEntriesOfRelease040) {
  run_shell(R"(
    bridge fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.2
    bridge fdb add 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.3
    bridge fdb add 02:00:00:00:00:02 dev vx7 master static sticky)");
  HostView view = build_view(format_vm("db", "east", 2));
  view.managed_addresses.erase(kWest);
  EXPECT_THAT(run_sync(view),
              ElementsAre("fdb replace 02:00:00:00:00:02 dev vx7 self permanent dst 192.0.2.2",
                          "fdb replace 02:00:00:00:00:02 dev vx7 master static"));
}

TEST_F(UnmanagedHostTest, SyncDoesNotUndoWhatTheKernelHasLearnedFromAnUnmanagedHost) {
  run_shell("ip link set vx7 type vxlan learning");
  HostView view = build_view(format_vm("db", "east", 2));
  view.managed_addresses.clear();
  run_sync(view);
  for (const bool is_forced : {false, true}) {
    run_shell(R"(
      bridge fdb replace 02:00:00:00:00:02 dev vx7 self dynamic extern_learn dst 192.0.2.3)");
    EXPECT_THAT(run_sync(view, is_forced), ElementsAre(HasSubstr("fdb del 02:00:00:00:00:02")));
    run_shell("bridge fdb add 02:00:00:00:00:02 dev vx7 self dynamic dst 192.0.2.3");
    EXPECT_THAT(run_sync(view, is_forced), IsEmpty());
    run_shell("bridge fdb del 02:00:00:00:00:02 dev vx7 self");
  }
}

TEST_F(UnmanagedHostTest, SyncPinsALocalVmOnlyToAPortWithItsAddress) {
  run_shell("bridge fdb replace 02:00:00:00:00:01 dev vnet0 master static sticky");
  EXPECT_THAT(build_view("").get_network(7).identify_ports(read_networks().at(0), true), IsEmpty());
  EXPECT_THAT(run_sync(build_view("")),
              ElementsAre("fdb del 02:00:00:00:00:01 dev vnet0 master static sticky"));
  run_shell("ip link set vnet0 address fe:00:00:00:00:01");
  EXPECT_THAT(run_sync(build_view("")),
              ElementsAre("fdb replace 02:00:00:00:00:01 dev vnet0 master static"));
}

TEST_F(UnmanagedHostTest, SyncKeepsTheEntryOfARunningGuestUntilItsArrivalIsReported) {
  const common::FileDescriptor guest = start_guest();
  run_shell("ip link set vnet0 address fe:00:00:00:00:01");
  const HostView file_view = build_moving_view("", "web", 0, 0);
  for (const HostView& view : {build_moving_view("", "web", kLocal, kEast), file_view}) {
    run_shell(R"(
      bridge fdb del 02:00:00:00:00:01 dev vx7 self || :
      bridge fdb del 00:00:00:00:00:00 dev vx7 self || :
      bridge fdb replace 02:00:00:00:00:01 dev vnet0 master static sticky)");
    EXPECT_THAT(run_sync(view),
                ElementsAre("fdb replace 02:00:00:00:00:01 dev vx7 self permanent dst 192.0.2.2",
                            "fdb replace 02:00:00:00:00:01 dev vnet0 master static",
                            "fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.2"));
  }
  EXPECT_THAT(run_sync(build_moving_view("", "web", kEast, 0, kLocal)),
              ElementsAre("fdb replace 02:00:00:00:00:01 dev vx7 master static"));
}

TEST_F(UnmanagedHostTest, SyncLeadsToTheOldHostOfAnArmedMoveAndFloodsToBoth) {
  const std::string database = format_vm("db", "west", 2);
  run_sync(build_view(database));
  EXPECT_THAT(run_sync(build_moving_view(database, "db", kWest, kEast)),
              ElementsAre("fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.2"));
}

TEST_F(UnmanagedHostTest, SyncRemovesLearnedEntriesThatLeadToNoUserOfTheirAddress) {
  run_shell(R"(
    bridge fdb add 00:00:5e:00:01:01 dev vx7 self dynamic dst 192.0.2.2
    bridge fdb add 00:00:5e:00:01:02 dev vx7 self dynamic dst 192.0.2.3
    bridge fdb add 02:00:00:00:00:77 dev vx7 self dynamic dst 192.0.2.2
    bridge fdb add 02:00:00:00:00:78 dev vx7 self dynamic dst 192.0.2.3)");
  std::vector<std::string> changes = run_sync(build_view(
      format_vm("db", "east", 2,
                "is_gateway = true\nextra_macs = ['00:00:5e:00:01:01', '00:00:5e:00:01:02']")));
  std::erase_if(changes, [](const std::string& line) { return !line.starts_with("fdb del"); });
  EXPECT_THAT(changes, ElementsAre(HasSubstr("00:00:5e:00:01:02"), HasSubstr("02:00:00:00:00:78")));
}

TEST_F(UnmanagedHostTest, SyncRemovesDestinationsWithTheirOwnDevicePortOrVni) {
  run_shell(R"(
    for suffix in "2 via uplink" "3 via uplink" "2 port 8472" "2 vni 9" "77 via uplink"; do
      bridge fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.$suffix
    done)");
  EXPECT_EQ(synchronize_entries(netlink_, build_view(format_vm("db", "east", 2)), true), 6);
  run_shell(R"sh(test "$(bridge fdb show dev vx7 | grep ^00:00:00:00:00:00 | cut -d' ' -f2-5)" = \
                 "dst 192.0.2.2 via uplink")sh");
}

TEST_F(UnmanagedHostTest, VxlanDeviceOutsideABridgeStopsNeitherSyncNorHandBack) {
  run_shell("ip link add stray type vxlan id 8 dstport 4789");
  const HostView view = build_view(format_vm("db", "east", 2));
  EXPECT_EQ(synchronize_entries(netlink_, view, false), 3);
  EXPECT_THAT(list_hand_back_problems(view, read_usable_networks(netlink_, netlink_.list_links())),
              IsEmpty());
}

TEST_F(UnmanagedHostTest, TakeOverNamesAnUnfinishedMoveAndAPortAddressOfAnotherGuest) {
  EXPECT_THAT(list_take_over_problems({netlink_, build_moving_view("", "web", kLocal, kEast),
                                       netlink_.list_links(), 1600},
                                      read_networks()),
              ElementsAre(HasSubstr("move of VM web")));
  run_shell("ip link set vnet0 address fe:00:00:00:00:09");
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("fe:00:00:00:00:09")));
}

TEST_F(UnmanagedHostTest, TakeOverNamesAnUplinkThatCannotReceiveEthernetFrames) {
  run_shell("ip link add empty type bridge; ip tuntap add tunnel mode tun");
  const auto list_for_uplink = [&](const std::string& name) {
    return list_uplink_problems(build_view(""), netlink_.list_links(),
                                std::vector{netlink_.get_link(name).ifindex});
  };
  EXPECT_THAT(list_for_uplink("uplink"), IsEmpty());
  EXPECT_THAT(list_for_uplink("empty"), ElementsAre(HasSubstr("empty receives no packets")));
  EXPECT_THAT(list_for_uplink("tunnel"), ElementsAre(HasSubstr("tunnel is not an Ethernet")));
}

TEST_F(UnmanagedHostTest, PrintedChangesAreInputForBridgeBatch) {
  for (const std::string& vms : {format_vm("db", "east", 2), std::string()}) {
    std::string script = "bridge -batch - <<END\n";
    for (const FdbChange& change : plan_fdb_changes(build_view(vms), read_networks()).changes) {
      script += format_fdb_change(change) + "\n";
    }
    run_shell(script + "END");
    EXPECT_THAT(run_sync(build_view(vms)), IsEmpty());
  }
}

TEST_F(UnmanagedHostTest, EntryToUnknownHostSurvivesSyncAndBlocksTakeOver) {
  run_shell("bridge fdb append 00:00:00:00:00:00 dev vx7 self permanent dst 192.0.2.77");
  EXPECT_THAT(run_sync(build_view("")), IsEmpty());
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("192.0.2.77, which is not a host")));
}

TEST_F(UnmanagedHostTest, TakeOverNamesTheTrafficThatItWouldCutOff) {
  EXPECT_THAT(list_problems(), IsEmpty());
  run_shell(R"(
    ip address add 10.0.0.254/24 dev br7
    bridge fdb add 02:00:00:00:00:08 dev vnet0 master static
    ip tuntap add vnet1 mode tap
    ip link set vnet1 master br7)");
  EXPECT_THAT(list_problems(),
              UnorderedElementsAre(HasSubstr("10.0.0.254"), HasSubstr("02:00:00:00:00:08"),
                                   HasSubstr("port vnet1")));
}

TEST_F(UnmanagedHostTest, TakeOverNamesEachVxlanSettingThatItWouldNotPreserve) {
  for (const std::string setting : {"tos inherit", "ttl inherit", "remcsumtx", "remcsumrx", "gbp",
                                    "rsc", "srcport 1000 2000"}) {
    run_shell("ip link delete vx7; ip link add vx7 master br7 type vxlan id 7 dstport 4789 " +
              setting);
    const std::string name = setting.starts_with("srcport") ? "srcport" : setting;
    EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("vx7 has " + name)));
  }
}

TEST_F(UnmanagedHostTest, TakeOverAcceptsTheVxlanSettingsThatItPreserves) {
  for (const std::string setting : {"tos 0x28", "ttl 8", "proxy", "group 239.0.0.7 dev uplink"}) {
    run_shell("ip link delete vx7; ip link add vx7 master br7 type vxlan id 7 dstport 4789 " +
              setting);
    EXPECT_THAT(list_problems(), IsEmpty());
  }
}

TEST_F(UnmanagedHostTest, TakeOverNamesATosThatNotAllDevicesHave) {
  run_shell(R"(
    ip link add br8 type bridge
    ip link add vx8 master br8 mtu 1450 type vxlan id 8 dstport 4789 tos 0x28)");
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("vx8 has tos 0x28")));
}

TEST_F(UnmanagedHostTest, TakeOverAcceptsTosInheritIfTheDaemonHasDscpClasses) {
  run_shell("ip link set vx7 type vxlan tos inherit");
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("dscp_classes")));
  EXPECT_THAT(list_problems({}, /*has_dscp_classes=*/true), IsEmpty());
}

TEST(VxlanSettingsTest, UnknownAttributeIsAcceptedOnlyWithValueZero) {
  EXPECT_THAT(list_unsupported_settings({{{900, std::string(4, '\0')}}}), IsEmpty());
  EXPECT_THAT(list_unsupported_settings({{{900, "\1"}, {901, ""}}}),
              ElementsAre(::testing::Field(&UnsupportedSetting::name, HasSubstr("attribute 900")),
                          ::testing::Field(&UnsupportedSetting::name, HasSubstr("attribute 901"))));
}

TEST_F(UnmanagedHostTest, TakeOverNamesWhatElseItWouldNotPreserve) {
  struct Case {
    std::string change, undo, problem;
  };
  for (const auto& [change, undo, problem] : std::vector<Case>{
           {"tc qdisc add dev vx7 root tbf rate 1mbit burst 9k limit 9k",
            "tc qdisc delete dev vx7 root", "the qdisc tbf"},
           {"tc qdisc add dev vx7 clsact; tc filter add dev vx7 egress u32 match u8 0 0 flowid :1",
            "tc qdisc delete dev vx7 clsact", "a tc filter"},
           {"bridge link set dev vx7 flood off", "bridge link set dev vx7 flood on", "flood off"},
           {"ip link set br7 type bridge stp_state 1", "ip link set br7 type bridge stp_state 0",
            "stp_state"},
           {"ip link add link br7 name upper type macvlan; ip address add 10.0.0.9/24 dev upper",
            "ip link delete upper", "upper above bridge br7"},
           {"ip address add fd00::1/64 dev br7", "ip address flush dev br7", "fd00::1"},
           {"ip link set uplink mtu 9000; ip link set vx7 mtu 8950", "ip link set vx7 mtu 1450",
            "up to 9000 bytes"},
           {"bridge fdb append 00:00:00:00:00:00 dev vx7 dst 192.0.2.2 port 8472",
            "bridge fdb delete 00:00:00:00:00:00 dev vx7", "its own UDP port"},
           {"ip link delete vx7; ip link add vx7 master br7 type vxlan id 7 dstport 8472",
            "ip link delete vx7", "dstport 8472"}}) {
    run_shell(change);
    EXPECT_THAT(list_problems(), ElementsAre(HasSubstr(problem)));
    run_shell(undo);
    EXPECT_THAT(list_problems(), IsEmpty());
  }
}

// Some kernels are built without VLAN filtering, so the attribute is set here.
TEST_F(UnmanagedHostTest, TakeOverNamesVlanFiltering) {
  std::vector<VxlanNetwork> networks = read_networks();
  networks.at(0).bridge.settings[IFLA_BR_VLAN_FILTERING] = "\1";
  EXPECT_THAT(
      list_take_over_problems({netlink_, build_view(""), netlink_.list_links(), 1600}, networks),
      ElementsAre(HasSubstr("br7 has vlan_filtering")));
}

TEST_F(UnmanagedHostTest, TakeOverNamesAnUnlistedAddressBehindAnotherHost) {
  run_shell("bridge fdb add 00:00:5e:00:01:07 dev vx7 master dynamic");
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("00:00:5e:00:01:07")));
  EXPECT_THAT(list_problems({0x00005e000107}), IsEmpty());
}

TEST_F(UnmanagedHostTest, TakeOverAcceptsTheAddressesOfOtherHostsBridges) {
  set_host_macs(netlink_, build_view(""), read_networks());
  EXPECT_EQ(netlink_.get_link("br7").mac, 0x024fc0000201);
  run_shell("bridge fdb add 02:4f:c0:00:02:02 dev vx7 master dynamic");
  EXPECT_THAT(list_problems(), IsEmpty());

  const std::string learn_address = "bridge fdb replace 3a:00:00:00:00:01 dev vx7 master dynamic";
  run_shell(learn_address);
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("3a:00:00:00:00:01")));
  // `use` refreshes the entry as a further frame from that address does.
  run_shell("sleep 0.1; " + learn_address + " use");
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(UnmanagedHostTest, ImportFollowsAVmToItsNewInterfaceAndDoesNotReuseItsEntry) {
  run_shell(R"(
    ip link set vnet0 down; ip link set vnet0 name vnet1
    ip tuntap add vnet0 mode tap
    ip link set vnet0 address 3a:00:00:00:00:02 master br7 up
    bridge fdb add 02:00:00:00:00:05 dev vnet0 master static)");
  const schema::InventorySpec spec = run_import(parse_fleet(local_vm_));
  std::vector<std::string> vms;
  for (const schema::VmSpec& entry : spec.vms()) {
    const schema::Vm& vm = entry.vm();
    vms.push_back(fmt::format("{} {} {} tags", vm.name(), vm.interface(), vm.tags_size()));
  }
  EXPECT_THAT(vms, UnorderedElementsAre("web vnet1 1 tags", "local-vnet0 vnet0 0 tags"));
}

TEST_F(UnmanagedHostTest, HandBackNamesTheTrafficThatItWouldCutOff) {
  EXPECT_THAT(list_hand_back_problems(build_view(""), read_networks()), IsEmpty());
  run_shell("ip link delete vx7");
  EXPECT_THAT(list_hand_back_problems(build_view(format_vm("native", "local", 3)), read_networks()),
              UnorderedElementsAre(HasSubstr("VNI 7 of VM web"), HasSubstr("VM native")));
}

}  // namespace
}  // namespace overlay::adopt
