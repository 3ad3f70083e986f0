// An operator sets the MTU of a new VXLAN device while overlayd raises it.
#include <thread>

#include "bridge/port_binder.h"
#include "tests/adopt/private_network.h"

namespace overlay::adopt {
namespace {

class TunnelMtuTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    run_shell(R"(
      ip link add br7 up type bridge
      ip link add vx7 master br7 mtu 1500 type vxlan id 7 dstport 4789)");
  }

  void bind_ports(const std::vector<Link>& links) { binder_.bind_ports(links, {}); }
  uint32_t get_mtu(const std::string& name) { return netlink_.get_link(name).mtu; }

  void expect_operator_mtu(uint32_t mtu) {
    bind_ports(netlink_.list_links());
    EXPECT_EQ(get_mtu("br7"), mtu);
    EXPECT_EQ(get_mtu("vx7"), 65535);
    bridge::restore_tunnel_mtus(netlink_, steering_);
    EXPECT_EQ(get_mtu("vx7"), mtu);
  }

  Steering steering_ = Steering::install_classifier(
      netlink_, {bridge::HookType::kClsact, 0xC0000201, 14789, bridge::kOwnerDaemon});
  bridge::PortBinder binder_{netlink_, steering_};
};

TEST_F(TunnelMtuTest, BridgeFollowsADeviceThatIsDownWithoutTheBinder) {
  bind_ports(netlink_.list_links());
  run_shell("ip link set vx7 mtu 1550; ip link set vx7 up");
  EXPECT_EQ(get_mtu("br7"), 1550);
  expect_operator_mtu(1550);
}

TEST_F(TunnelMtuTest, MtuThatIsSetAfterTheListingIsKept) {
  run_shell("ip link set vx7 up");
  const std::vector<Link> links = netlink_.list_links();
  run_shell("ip link set vx7 mtu 1550");
  bind_ports(links);
  expect_operator_mtu(1550);
}

TEST_F(TunnelMtuTest, RunningDeviceWithALowerDeviceKeepsOnlyTheOperatorsMtu) {
  run_shell(R"(
    ip link add eth0 mtu 2000 type veth
    ip link delete vx7
    ip link add vx7 up master br7 mtu 1500 type vxlan id 7 dstport 4789 dev eth0)");
  for (const char* command : {"true", "ip link set vx7 mtu 1600", "ip link set eth0 mtu 3000"}) {
    run_shell(command);
    bind_ports(netlink_.list_links());
  }
  EXPECT_EQ(get_mtu("br7"), 1600);
  EXPECT_EQ(get_mtu("vx7"), 2950);
  bridge::restore_tunnel_mtus(netlink_, steering_);
  EXPECT_EQ(get_mtu("vx7"), 1600);
}

TEST_F(TunnelMtuTest, ExchangeNeverHidesAConcurrentChange) {
  const Link tunnel = netlink_.get_link("vx7");
  Netlink operator_netlink;
  for (uint32_t mtu = 1501; mtu <= 1550; ++mtu) {
    std::jthread change([&] {
      std::this_thread::sleep_for(std::chrono::microseconds(4 * (mtu - 1501)));
      operator_netlink.set_mtu(tunnel.ifindex, mtu);
    });
    const uint32_t replaced_mtu = netlink_.exchange_mtu(tunnel, 9000);
    change.join();
    EXPECT_TRUE(replaced_mtu == mtu || get_mtu("vx7") == mtu) << mtu;
  }
}

}  // namespace
}  // namespace overlay::adopt
