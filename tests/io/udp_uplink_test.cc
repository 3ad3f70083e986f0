// The UDP uplink's dependence on the kernel: its transmit queues, its ARP table and its ports.
#include <gmock/gmock.h>

#include <thread>

#include "common/file.h"
#include "io/udp/socket.h"
#include "tests/io/network_namespace.h"
#include "tests/io/support.h"

namespace overlay::testing {
namespace {

using namespace std::chrono_literals;

constexpr wire::Ipv4Address kHost = 0x0A000002;
constexpr wire::Ipv4Address kPeer = 0x0A000001;

std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed = {};
  common::check_system_call(::sched_getaffinity(::getppid(), sizeof(allowed), &allowed),
                            "get CPU affinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

/// The format of a CPU mask in sysfs.
std::string format_cpu_mask(int cpu) {
  std::string mask = fmt::format("{:x}", 1U << cpu % 32);
  for (int group = 0; group < cpu / 32; ++group) {
    mask += ",00000000";
  }
  return mask;
}

void run_with_sysfs(const NetworkNamespace& network, const std::string& script) {
  network.run_shell(fmt::format(
      "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cd /sys/class/net/wire/queues; {}'",
      script));
}

class UdpUplinkTest : public ::testing::Test {
 protected:
  UdpUplinkTest() {
    pin_thread(cpus_[0]);
    peer_namespace_.run_shell(
        fmt::format("ip link add wire numtxqueues 2 numrxqueues 2 type veth "
                    "peer name wire numtxqueues 2 numrxqueues 2 netns {}\n"
                    "ip link set lo up; ip address add 10.0.0.1/16 dev wire; ip link set wire up",
                    host_namespace_.get_path()));
    peer_ = start_uplinks(io::create_uplinks({.address = kPeer}), poller_);
    host_namespace_.run_shell(
        "ip link set lo up; ip address add 10.0.0.2/16 dev wire; ip link set wire up");
  }

  void start_host() {
    host_namespace_.enter();
    host_ = start_uplinks(io::create_uplinks(config_), poller_);
    send_numbered_packet();
    expect_all_in_order();
  }

  void send_numbered_packet(uint8_t lane = 0, bool is_unleased = false) {
    sent_.push_back({make_frame(500, sent_.size()), kHost,
                     static_cast<uint16_t>(wire::kFirstLanePort + lane), wire::kVxlan, 1});
    auto packet = make_outbound(sent_.back().payload, kPeer, wire::kVxlan, lane, 1);
    packet.is_unleased = is_unleased;
    EXPECT_EQ(send_packet(*host_[0], packet), 0);
  }

  void set_arp_replies(bool is_enabled) {
    peer_namespace_.run_shell(
        fmt::format("echo {} >/proc/sys/net/ipv4/conf/wire/arp_ignore", is_enabled ? 0 : 8));
  }

  /// Deletes the host's neighbor entry, and keeps it from being resolved again.
  void interrupt_arp() {
    set_arp_replies(false);
    peer_namespace_.run_shell("ip neighbor flush dev wire");
    host_namespace_.run_shell("ip neighbor flush dev wire");
    poller_.dispatch_events({});
  }

  void dispatch_events_for(std::chrono::milliseconds duration) {
    const auto deadline = std::chrono::steady_clock::now() + duration;
    wait_until(poller_, [&] { return std::chrono::steady_clock::now() > deadline; });
  }

  void expect_all_in_order() {
    EXPECT_TRUE(wait_until(poller_, [&] {
      receive_batch(*host_[0], received_);
      receive_batch(*peer_[0], received_);
      // Those are the probes of NeighborHold.
      std::erase_if(received_, [](const ReceivedPacket& packet) { return packet.payload.empty(); });
      return received_.size() >= sent_.size();
    }));
    std::string jumps;
    for (uint32_t expected = 0; const ReceivedPacket& packet : received_) {
      const auto number = wire::load_big_endian<uint32_t>(packet.payload.data());
      jumps += number == expected ? "" : fmt::format(" {} instead of {};", number, expected);
      expected = number + 1;
    }
    EXPECT_TRUE(received_ == sent_) << received_.size() << " of " << sent_.size() << ":" << jumps;
  }

  /// Sends while `partition_script` is in effect, then once after `heal_script`. A packet can
  /// die in a failing resolution only if the next hop has lost its MAC address meanwhile.
  void expect_delivery_after_partition(const std::string& partition_script,
                                       const std::string& heal_script) {
    peer_namespace_.run_shell(partition_script);
    const Buffer lost = make_frame(100);
    // This outlasts the three unicast requests after which the kernel gives up by default.
    for (int count = 0; count < 16; ++count) {
      send_packet(*host_[0], make_outbound(lost, kPeer, wire::kGeneve));
      std::this_thread::sleep_for(100ms);
    }
    host_namespace_.run_shell("ip neighbor show 10.0.0.1 | grep -q lladdr");
    peer_namespace_.run_shell(heal_script);
    host_namespace_.run_shell("until ip link show wire | grep -q 'state UP'; do sleep 0.01; done");
    send_numbered_packet();
    expect_all_in_order();
  }

  const std::vector<int> cpus_ = list_allowed_cpus();
  NetworkNamespace peer_namespace_;
  NetworkNamespace host_namespace_;
  io::Poller poller_;
  io::UplinkConfig config_ = {.address = kHost};
  Uplinks peer_;
  Uplinks host_;
  std::vector<ReceivedPacket> sent_;
  std::vector<ReceivedPacket> received_;
};

class TransmitQueueTest : public UdpUplinkTest,
                          public ::testing::WithParamInterface<std::string> {};

TEST_P(TransmitQueueTest, LaneKeepsItsQueueAcrossCpusRouteChangesAndHandovers) {
  if (cpus_.size() < 2) {
    GTEST_SKIP() << "XPS needs two CPUs to choose different queues";
  }
  // One CPU runs the peer's receive path, which makes the veth pair a FIFO.
  run_with_sysfs(peer_namespace_,
                 fmt::format("echo {} | tee rx-*/rps_cpus >/dev/null", format_cpu_mask(cpus_[0])));
  host_namespace_.run_shell(
      "tc qdisc add dev wire root handle 1: mq\n"
      "tc qdisc add dev wire parent 1:1 tbf rate 8mbit burst 2k limit 10m\n"
      "tc qdisc add dev wire parent 1:2 tbf rate 80mbit burst 2k limit 10m");
  run_with_sysfs(host_namespace_,
                 fmt::format("echo {} >tx-0/xps_cpus; echo {} >tx-1/xps_cpus",
                             format_cpu_mask(cpus_[0]), format_cpu_mask(cpus_[1])));
  const common::FileDescriptor other_socket = io::udp::create_socket();
  if (GetParam() == "Raw") {
    io::udp::bind_socket(other_socket.get(), 0, wire::kFirstLanePort);
  } else if (GetParam() == "Xdp") {
    config_.device = io::XdpUplinkConfig{"wire"};
  }
  start_host();
  // Longer than net.core.txq_reselection_ms.
  for (int round = 0; round < 24; ++round) {
    for (const int cpu : {cpus_[0], cpus_[1]}) {
      pin_thread(cpu);
      if (round % 8 == 3 && cpu == cpus_[1]) {
        host_namespace_.run_shell(fmt::format("ip route add 10.{}.0.0/16 dev wire", round));
      }
      for (int count = 0; count < 50; ++count) {
        send_numbered_packet();
      }
    }
    if (round % 8 == 7) {
      hand_over(host_, config_, poller_);
      send_numbered_packet();
    }
    std::this_thread::sleep_for(50ms);
    send_numbered_packet();
  }
  expect_all_in_order();
}

INSTANTIATE_TEST_SUITE_P(Sockets, TransmitQueueTest, ::testing::Values("Udp", "Raw", "Xdp"),
                         [](const auto& info) { return info.param; });

TEST_F(UdpUplinkTest, SendsOnEveryLaneAlthoughOtherSocketsHaveTheirPorts) {
  std::vector<common::FileDescriptor> other_sockets;
  for (const uint16_t lane : {0, 5}) {
    other_sockets.push_back(io::udp::create_socket());
    io::udp::bind_socket(other_sockets.back().get(), lane == 0 ? kHost : 0,
                         wire::kFirstLanePort + lane);
  }
  start_host();
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    send_numbered_packet(lane);
  }
  expect_all_in_order();
}

TEST_F(UdpUplinkTest, NoOtherSocketCanJoinALanePort) {
  start_host();
  const common::FileDescriptor other_socket = io::udp::create_socket();
  const int is_enabled = 1;
  ::setsockopt(other_socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  EXPECT_THROW(io::udp::bind_socket(other_socket.get(), kHost, wire::kFirstLanePort),
               std::system_error);
}

TEST_F(UdpUplinkTest, NextHopSurvivesAPartition) {
  start_host();
  host_namespace_.run_shell(
      "echo 0 >/proc/sys/net/ipv4/neigh/wire/delay_first_probe_time\n"
      "ip neighbor change 10.0.0.1 dev wire nud stale");
  expect_delivery_after_partition("ip address delete 10.0.0.1/16 dev wire",
                                  "ip address add 10.0.0.1/16 dev wire");
}

TEST_F(UdpUplinkTest, OnlyUnleasedPacketsSurviveAnArpReplyThatTakesSeconds) {
  start_host();
  send_numbered_packet(0, /*is_unleased=*/true);
  expect_all_in_order();
  interrupt_arp();
  send_numbered_packet(0, /*is_unleased=*/true);
  const Buffer expired = make_frame(100);
  send_packet(*host_[0], make_outbound(expired, kPeer));
  dispatch_events_for(1500ms);
  send_numbered_packet(0, /*is_unleased=*/true);
  send_numbered_packet();
  set_arp_replies(true);
  expect_all_in_order();
  EXPECT_EQ(get_counter(*host_[0], "drop_unresolved_neighbor"), 1);
}

TEST_F(UdpUplinkTest, HandoverGivesThePacketsThatWaitForArpToTheKernel) {
  start_host();
  interrupt_arp();
  send_numbered_packet(0, /*is_unleased=*/true);
  hand_over(host_, config_, poller_);
  send_numbered_packet(0, /*is_unleased=*/true);
  set_arp_replies(true);
  expect_all_in_order();
}

TEST_F(UdpUplinkTest, OnlyLeasedPacketsHaveDfInOneBatchAndAfterAHandover) {
  peer_namespace_.enter();
  const common::FileDescriptor capture(::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK, IPPROTO_UDP));
  start_host();
  const Buffer frame = make_frame(100);
  std::vector batch(4, make_outbound(frame, kPeer));
  batch[1].is_unleased = batch[3].is_unleased = true;
  EXPECT_EQ(host_[0]->send(batch), 0);
  hand_over(host_, config_, poller_);
  EXPECT_EQ(send_packet(*host_[0], batch[0]), 0);
  std::vector<bool> df_flags;
  wait_until(poller_, [&] {
    std::array<uint8_t, 2048> packet{};
    if (::recv(capture.get(), packet.data(), packet.size(), 0) ==
        ssize_t{wire::kOuterHeaderSize} + std::ssize(frame)) {
      df_flags.push_back((wire::load_big_endian<uint16_t>(&packet[6]) & wire::kDontFragment) != 0);
    }
    return df_flags.size() == 5;
  });
  EXPECT_THAT(df_flags, ::testing::ElementsAre(true, false, true, false, true));
}

TEST_F(UdpUplinkTest, NextHopSurvivesALossOfCarrier) {
  start_host();
  expect_delivery_after_partition("ip link set wire down", "ip link set wire up");
}

TEST_F(UdpUplinkTest, NextHopIsFoundAtANewMacAddress) {
  start_host();
  peer_namespace_.run_shell("ip link set wire address 02:00:00:00:00:99");
  host_namespace_.run_shell(
      "ip neighbor change 10.0.0.1 dev wire nud probe\n"
      "timeout 20 sh -c 'until ip neighbor | grep -q 02:00:00:00:00:99; do sleep 0.05; done'");
  send_numbered_packet();
  expect_all_in_order();
}

TEST(ArpQueueTest, IsLimitedOnlyOnTheInterfacesThatCanSend) {
  const NetworkNamespace host_namespace;
  host_namespace.run_shell(
      "ip link add first type veth peer name second; ip link set lo up\n"
      "ip address add 10.0.0.1/22 dev first; ip address add 10.1.0.1/22 dev second\n"
      "ip address add 10.0.2.1/32 dev lo; echo 9 >/proc/sys/net/ipv4/neigh/second/mcast_solicit");
  const auto read_intervals = [](wire::Ipv4Address address) {
    io::create_uplinks({.address = address});
    return common::read_file("/proc/sys/net/ipv4/neigh/first/retrans_time_ms") +
           common::read_file("/proc/sys/net/ipv4/neigh/second/retrans_time_ms");
  };
  EXPECT_EQ(read_intervals(0x7F000001), "1000\n1000\n");
  EXPECT_EQ(read_intervals(0x0A000001), "300\n1000\n");
  EXPECT_EQ(read_intervals(0x0A000201), "300\n100\n");
}

TEST(ArpQueueTest, SmallSubnetGetsMoreRequestsWithinTheSameTime) {
  const NetworkNamespace host_namespace;
  host_namespace.run_shell(
      "ip link add first type veth peer name second\n"
      "ip address add 10.0.0.1/24 dev first; ip address add 10.1.0.1/16 dev second");
  const auto read_settings = [](wire::Ipv4Address address, const std::string& interface) {
    io::create_uplinks({.address = address});
    const std::string directory = "/proc/sys/net/ipv4/neigh/" + interface;
    return common::read_file(directory + "/mcast_solicit") +
           common::read_file(directory + "/retrans_time_ms");
  };
  EXPECT_EQ(read_settings(0x0A000001, "first"), "9\n100\n");
  EXPECT_EQ(read_settings(0x0A010001, "second"), "3\n300\n");
}

TEST(ArpQueueTest, SubnetOfAnotherAddressGetsNoMoreRequests) {
  const NetworkNamespace host_namespace;
  host_namespace.run_shell(
      "ip link add first type veth peer name second; ip link set lo up; ip link set first up\n"
      "ip address add 10.0.0.1/32 dev lo; ip address add 10.1.0.1/31 dev first\n"
      "ip route add 10.0.0.0/16 dev first");
  io::create_uplinks({.address = 0x0A000001});
  EXPECT_EQ(common::read_file("/proc/sys/net/ipv4/neigh/first/mcast_solicit"), "3\n");
  EXPECT_EQ(common::read_file("/proc/sys/net/ipv4/neigh/first/retrans_time_ms"), "300\n");
}

}  // namespace
}  // namespace overlay::testing
