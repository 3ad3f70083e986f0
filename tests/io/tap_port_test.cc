// Two kernel guests, each behind a TAP port, with the test as the wire between the ports.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <netdb.h>

#include <random>

#include "io/arp.h"
#include "io/tap/fragment_buffer.h"
#include "tests/io/network_namespace.h"
#include "tests/io/support.h"

namespace overlay::testing {
namespace {

struct Guest {
  Guest(int number, io::Poller& poller) : port(io::create_tap_port("guest")) {
    host.run_shell("ip link set guest netns " + network.get_path());
    port->check_health();
    network.run_shell(fmt::format(
        "ip link set guest up\n"
        "ip address add 10.0.0.{0}/24 dev guest; ip address add fd00::{0}/64 dev guest nodad",
        number));
    port->start(poller, {});
  }

  NetworkNamespace network;
  NetworkNamespace host;
  std::unique_ptr<io::Port> port;
};

class TapPortTest : public ::testing::TestWithParam<const char*> {
 protected:
  void forward_batch(Guest& source, Guest& destination) {
    // An odd limit makes batches end within a segmented packet.
    const std::vector<Buffer> frames = receive_batch(*source.port, 29);
    for (const Buffer& frame : frames) {
      ASSERT_LE(frame.size(), 1514);
    }
    ASSERT_EQ(send_batch(*destination.port, frames), frames.size());
  }

  /// Transfers 8 MB from the client to the server, and calls `on_round` after each batch.
  void expect_transfer(const std::function<void()>& on_round) {
    addrinfo* address = nullptr;
    const addrinfo hints = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
    ASSERT_EQ(::getaddrinfo(GetParam(), "5001", &hints, &address), 0);
    const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(address, ::freeaddrinfo);
    const auto open_socket = [&](const Guest& guest) {
      guest.network.enter();
      return common::FileDescriptor(::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK, 0));
    };
    const common::FileDescriptor listener = open_socket(server_);
    ASSERT_TRUE(wait_until(poller_, [&] {
      return ::bind(listener.get(), address->ai_addr, address->ai_addrlen) == 0;
    }));
    ASSERT_EQ(::listen(listener.get(), 1), 0);
    const common::FileDescriptor sender = open_socket(client_);
    ASSERT_EQ(::connect(sender.get(), address->ai_addr, address->ai_addrlen), -1);

    Buffer expected(8'000'000);
    std::ranges::generate(expected, std::minstd_rand());
    Buffer actual(expected.size());
    common::FileDescriptor receiver;
    size_t sent_size = 0;
    size_t received_size = 0;
    ASSERT_TRUE(wait_until(poller_, [&] {
      forward_batch(client_, server_);
      forward_batch(server_, client_);
      on_round();
      if (!receiver) {
        receiver.reset(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
      }
      sent_size += std::max<ssize_t>(
          0, ::send(sender.get(), expected.data() + sent_size, expected.size() - sent_size, 0));
      received_size += std::max<ssize_t>(0, ::recv(receiver.get(), actual.data() + received_size,
                                                   actual.size() - received_size, 0));
      return received_size == expected.size();
    }));
    EXPECT_TRUE(actual == expected);
    server_.network.run_shell(R"sh(
      get() { nstat -asz "$1" | awk 'NR == 2 { print $2 }'; }
      test "$(get TcpInCsumErrors)" = 0
      test "$(get TcpExtTCPOFOQueue)" = 0
      # Without coalescing, the transfer takes over 5,500 packets.
      test "$(awk '$1 == "guest:" { print $3 }' /proc/net/dev)" -lt 2000)sh");
  }

  io::Poller poller_;
  Guest client_{1, poller_};
  Guest server_{2, poller_};
};

TEST_P(TapPortTest, CarriesTcpWithOffloads) {
  expect_transfer([] {});
}

TEST_P(TapPortTest, NotifiesAgainAfterSustainedLoad) {
  client_.port->disable_notifications();
  expect_transfer([] {});
  // Closing the sockets has queued a FIN on each port. Only the client's port stays started.
  server_.port->stop();
  EXPECT_EQ(poller_.dispatch_events({}), 0);
  ASSERT_TRUE(client_.port->enable_notifications());
  EXPECT_TRUE(wait_until(poller_, [&] { return poller_.dispatch_events({}) > 0; }));
}

TEST_P(TapPortTest, HandoverWithinASegmentedPacketLosesNothing) {
  int partial_count = 0;
  expect_transfer([&] {
    client_.host.enter();
    auto successor = io::import_tap_port(client_.port->export_device());
    client_.port->stop();
    const std::string position = client_.port->export_position();
    partial_count += position.empty() ? 0 : 1;
    successor->import_position(position);
    client_.port = std::move(successor);
    client_.port->start(poller_, {});
  });
  EXPECT_GT(partial_count, 0);
}

INSTANTIATE_TEST_SUITE_P(IpVersions, TapPortTest, ::testing::Values("10.0.0.2", "fd00::2"),
                         [](const auto& info) { return info.index == 0 ? "Ipv4" : "Ipv6"; });

TEST(TapDeviceTest, SurvivesACrashAndIsRemovedOnlyIfThePortCreatedIt) {
  const NetworkNamespace network;
  network.run_shell("ip tuntap add mode tap name foreign");
  io::create_tap_port("foreign")->remove_endpoint();
  EXPECT_NE(::if_nametoindex("foreign"), 0);
  io::create_tap_port("own");
  EXPECT_NE(::if_nametoindex("own"), 0);
  io::create_tap_port("own")->remove_endpoint();
  EXPECT_EQ(::if_nametoindex("own"), 0);
}

TEST(TapDeviceTest, RaisesTheDefaultQueueLengthOfAnExistingDeviceAndKeepsALargerOne) {
  const NetworkNamespace network;
  network.run_shell(
      "ip tuntap add mode tap name short; ip tuntap add mode tap name long\n"
      "ip link set long txqueuelen 20000");
  io::create_tap_port("short");
  io::create_tap_port("long");
  network.run_shell("ip link show short | grep -qw 'qlen 8192'");
  network.run_shell("ip link show long | grep -qw 'qlen 20000'");
}

TEST(TapDeviceTest, HoldsFramesWhileDownAndGoesQuietOnceDeleted) {
  io::Poller poller;
  const Guest guest(1, poller);
  guest.network.run_shell("ip link set guest down");
  EXPECT_EQ(send_batch(*guest.port, {make_frame(60)}), 0);
  guest.network.run_shell("ip link delete guest");
  EXPECT_THAT(receive_batch(*guest.port), ::testing::IsEmpty());
  EXPECT_EQ(poller.dispatch_events({}), 0);
}

TEST(TapDeviceTest, DeletedDeviceIsReportedUntilItCanBeOpenedAgain) {
  const NetworkNamespace network;
  network.run_shell("ip tuntap add mode tap name foreign");
  const auto own = io::create_tap_port("own");
  auto foreign = io::create_tap_port("foreign");
  EXPECT_EQ(foreign->check_health().error, "");
  network.run_shell("ip link delete own; ip link delete foreign");
  EXPECT_TRUE(own->check_health().needs_reopen);
  foreign = io::import_tap_port(foreign->export_device());
  EXPECT_EQ(foreign->check_health().error, "TAP device foreign was deleted");
  EXPECT_FALSE(foreign->check_health().needs_reopen);
  network.run_shell("ip tuntap add mode tap name foreign");
  EXPECT_TRUE(foreign->check_health().needs_reopen);
}

/// A host with the kernel's defaults, and a guest on a macvlan device above the port.
class StackIsolationTest : public ::testing::Test {
 protected:
  StackIsolationTest() {
    host_.run_shell("ip link set lo up; ip address add 10.0.0.2/32 dev lo");
    port_->start(poller_, {});
  }

  void expect_isolation(const std::string& interface,
                        const std::string& host_counter = "IpInReceives") {
    const NetworkNamespace guest;
    host_.run_shell(fmt::format("ip link add link {} name eth0 netns {} type macvlan", interface,
                                guest.get_path()));
    guest.run_shell("ip link set eth0 up");
    host_.enter();
    constexpr wire::Ipv6Address kAllNodes = {0xFF, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
    Buffer arp_request(io::kArpPacketSize);
    io::write_arp_packet(arp_request.data(),
                         {io::kArpRequest, kSourceMac, kSourceIpv4, 0, kDestinationIpv4});
    const std::vector frames = {
        PacketBuilder(0).add_bytes(arp_request).add_ethernet(wire::kBroadcastMac).build(),
        PacketBuilder(40).add_udp().add_ipv4().add_ethernet(wire::kBroadcastMac).build(),
        PacketBuilder(40)
            .add_udp()
            .add_ipv4()
            .add_vlan(0)
            .add_ethernet(wire::kBroadcastMac)
            .build(),
        PacketBuilder(40)
            .add_udp()
            .add_ipv6({.destination = kAllNodes})
            .add_ethernet(0x333300000001)
            .build()};
    ASSERT_EQ(send_batch(*port_, frames), frames.size());
    const std::string prelude = "get() { nstat -asz \"$1\" | awk 'NR == 2 { print $2 }'; }\n";
    guest.run_shell(prelude + R"sh(
      for attempt in $(seq 300); do
        test "$(get IpInReceives) $(get Udp6IgnoredMulti)" = "2 1" && exit
        sleep 0.01
      done
      false)sh");
    host_.run_shell(prelude + "counter=" + host_counter + R"sh(
      test "$(get $counter) $(get Udp6IgnoredMulti)" = "0 0"
      test -z "$(ip -4 neighbor)")sh");
    guest.run_shell("ip link delete eth0");
    host_.enter();
  }

  NetworkNamespace host_;
  io::Poller poller_;
  std::unique_ptr<io::Port> port_ = io::create_tap_port("port");
};

TEST_F(StackIsolationTest, FramesReachTheGuestAndNotTheHost) { expect_isolation("port"); }

// Its rule follows the count of received packets, and precedes that of delivered ones.
TEST_F(StackIsolationTest, CoversARelayWithoutNamingIt) {
  port_->stop();
  port_ = io::create_tap_port("ovr123456789012");
  port_->start(poller_, {});
  host_.run_shell("nft list ruleset | awk '/ovr123456789012/ { exit 1 }'");
  expect_isolation("ovr123456789012", "IpInDelivers");
}

TEST_F(StackIsolationTest, LastsThroughAHandoverAndAFirewallReload) {
  auto successor = io::import_tap_port(port_->export_device());
  port_->stop();
  port_ = std::move(successor);
  port_->start(poller_, {});
  host_.run_shell("nft flush ruleset");
  expect_isolation("port");
}

TEST_F(StackIsolationTest, FollowsARenameAndCoversABridge) {
  host_.run_shell(
      "ip link set port down; ip link set port name renamed up\n"
      "ip link add bridge up type bridge mcast_snooping 0");
  EXPECT_EQ(port_->check_health().error, "");
  expect_isolation("renamed");
  host_.run_shell(
      "ip link set renamed master bridge\n"
      "until bridge link | grep -q forwarding; do sleep 0.01; done");
  expect_isolation("bridge");
}

TEST_F(StackIsolationTest, CoversABridgeBeforeTheNextCheck) {
  host_.run_shell(
      "ip link add bridge up address 02:00:00:00:00:99 type bridge; ip link set port master "
      "bridge\n"
      "until bridge link | grep -q forwarding; do sleep 0.01; done");
  ASSERT_EQ(
      send_batch(*port_,
                 {PacketBuilder(40).add_udp().add_ipv4().add_ethernet(0x020000000099).build()}),
      1);
  host_.run_shell("test $(nstat -asz IpInReceives | awk 'NR == 2 { print $2 }') = 0");
}

/// Two ports of one host, whose guests have the same address.
class FragmentIsolationTest : public ::testing::Test {
 protected:
  static constexpr size_t kFragmentSize = 1000;
  static constexpr uint16_t kPort = 9000;

  struct Tenant {
    NetworkNamespace guest;
    std::unique_ptr<io::Port> port;
    common::FileDescriptor receiver;
  };

  /// `script` gives the namespace {1} an eth0 that is connected to port{0}.
  void attach_guests(const std::string& script) {
    for (size_t index = 0; index < tenants_.size(); ++index) {
      Tenant& tenant = tenants_[index];
      host_.enter();
      tenant.port = io::create_tap_port(fmt::format("port{}", index));
      tenant.port->start(poller_, {});
      host_.run_shell(fmt::format(fmt::runtime(script), index, tenant.guest.get_path()));
      tenant.guest.run_shell(
          "ip link set eth0 address 02:00:00:00:00:02 up; ip address add 10.0.0.2/24 dev eth0\n"
          "ip address add fd00::2/64 dev eth0 nodad");
      tenant.receiver.reset(::socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK, 0));
      const sockaddr_in6 address = {.sin6_family = AF_INET6, .sin6_port = htons(kPort)};
      ASSERT_EQ(::bind(tenant.receiver.get(), reinterpret_cast<const sockaddr*>(&address),
                       sizeof(address)),
                0);
      host_.enter();
      ASSERT_EQ(tenant.port->check_health().error, "");
    }
  }

  void attach_macvlan_guests() {
    attach_guests("ip link add link port{0} name eth0 netns {1} type macvlan");
  }

  /// One of the two fragments of a UDP broadcast whose payload consists of `fill_byte`.
  static Buffer make_fragment(size_t index, uint8_t fill_byte, uint16_t identification = 1) {
    Buffer frame(wire::kEthernetHeaderSize + wire::kIpv4HeaderSize + kFragmentSize, fill_byte);
    uint8_t* payload = wire::write_ipv4_header(
        wire::write_ethernet_header(frame.data(), wire::kBroadcastMac, kSourceMac,
                                    wire::kEtherTypeIpv4),
        {.source = 0x0A000001,
         .destination = 0x0A0000FF,
         .total_size = wire::kIpv4HeaderSize + kFragmentSize,
         .identification = identification,
         .fragment_field = index == 0 ? wire::kMoreFragments : uint16_t{kFragmentSize / 8}});
    if (index == 0) {
      wire::write_udp_header(payload, kPort, kPort, 2 * kFragmentSize - wire::kUdpHeaderSize);
    }
    return frame;
  }

  void send_frame(size_t tenant, const Buffer& frame) {
    ASSERT_EQ(send_batch(*tenants_[tenant].port, {frame}), 1);
  }

  void expect_datagram(size_t tenant, uint8_t fill_byte) {
    Buffer payload(4 * kFragmentSize);
    ssize_t size = 0;
    ASSERT_TRUE(wait_until(poller_, [&] {
      return (size = ::recv(tenants_[tenant].receiver.get(), payload.data(), payload.size(), 0)) >
             0;
    }));
    payload.resize(size);
    EXPECT_EQ(payload, Buffer(2 * kFragmentSize - wire::kUdpHeaderSize, fill_byte));
  }

  NetworkNamespace host_;
  io::Poller poller_;
  std::array<Tenant, 2> tenants_;
};

TEST_F(FragmentIsolationTest, MacvlanGuestsGetTheirOwnFragmentsInAnyOrderAndAcrossAHandover) {
  attach_macvlan_guests();
  std::unique_ptr<io::Port>& port = tenants_[0].port;
  const uint64_t generation = port->get_generation();
  send_frame(0, make_fragment(1, 'a'));
  send_frame(0, make_fragment(1, 'a'));
  send_frame(1, make_fragment(0, 'b'));
  EXPECT_NE(port->get_generation(), generation);
  port->stop();
  port = io::import_tap_port(port->export_device());
  port->start(poller_, {});
  send_frame(1, make_fragment(1, 'b'));
  host_.run_shell("ip link set port0 down");
  EXPECT_EQ(send_batch(*port, {make_fragment(0, 'a')}), 0);
  host_.run_shell("ip link set port0 up");
  send_frame(0, make_fragment(0, 'a'));
  expect_datagram(0, 'a');
  expect_datagram(1, 'b');
}

TEST_F(FragmentIsolationTest, IncompleteDatagramsTakeNoMemoryOfTheHost) {
  attach_macvlan_guests();
  for (uint16_t identification = 0; identification < 5000; ++identification) {
    send_frame(1, make_fragment(0, 'b', identification));
  }
  host_.run_shell("grep -q 'FRAG: inuse 0 memory 0' /proc/net/sockstat");
  EXPECT_EQ(get_counter(*tenants_[1].port, "drop_incomplete_datagram"),
            5000 - io::tap::FragmentBuffer::kMaxDatagramCount);
  send_frame(0, make_fragment(0, 'a'));
  send_frame(0, make_fragment(1, 'a'));
  expect_datagram(0, 'a');
}

TEST_F(FragmentIsolationTest, ExportOmitsAbandonedDatagrams) {
  const auto count_exported_fragments = [](protocol::Duration interval) {
    io::tap::FragmentBuffer buffer;
    for (uint16_t identification = 0; identification < 256; ++identification) {
      Buffer fragment = make_fragment(0, 'a', identification);
      // The first datagram is the only one of its sender.
      fragment[wire::kEthernetHeaderSize + 15] = identification == 0 ? 9 : 1;
      buffer.add_fragment(fragment, protocol::Time() + identification * interval,
                          [](wire::Bytes) { return false; });
    }
    io::state::TapPort state;
    buffer.export_fragments(state);
    return state.held_fragments_size();
  };
  EXPECT_EQ(count_exported_fragments(std::chrono::milliseconds(15)), 3);
  EXPECT_EQ(count_exported_fragments({}), 256);
}

TEST_F(FragmentIsolationTest, BridgesWithConnectionTrackingReassembleNothing) {
  host_.run_shell(
      "echo 1 | tee /proc/sys/net/bridge/bridge-nf-call-ip*tables >/dev/null\n"
      "nft 'add table inet firewall; add chain inet firewall forward "
      "{ type filter hook forward priority 0; }; add rule inet firewall forward ct state new "
      "accept'");
  attach_guests(
      "ip link add bridge{0} up type bridge mcast_snooping 0; ip link set port{0} master "
      "bridge{0}\n"
      "ip link add veth{0} up master bridge{0} type veth peer name eth0 netns {1}");
  host_.run_shell("until [ $(bridge link | grep -c forwarding) = 4 ]; do sleep 0.01; done");
  // The guests' fragments pass the bridges first, and the ports then send them back.
  for (Tenant& tenant : tenants_) {
    tenant.guest.run_shell(R"sh(
      for address in 10.0.0.1 fd00::1; do
        ip neighbor add $address lladdr 02:00:00:00:00:01 dev eth0
        ping -q -c 1 -W 0.01 -s 2000 $address >/dev/null || true
      done)sh");
    std::vector<Buffer> fragments;
    ASSERT_TRUE(wait_until(poller_, [&] {
      std::ranges::copy_if(receive_batch(*tenant.port), std::back_inserter(fragments),
                           [](const Buffer& frame) { return frame.size() > 500; });
      return fragments.size() == 4;
    }));
    for (Buffer& frame : fragments) {
      std::swap_ranges(frame.begin(), frame.begin() + 6, frame.begin() + 6);
    }
    ASSERT_EQ(send_batch(*tenant.port, fragments), fragments.size());
    tenant.guest.run_shell(R"sh(
      for attempt in $(seq 1000); do
        test "$(awk '$1 == "eth0:" { print $2 }' /proc/net/dev)" -gt 4000 && exit
        sleep 0.01
      done
      false)sh");
  }
  host_.run_shell(
      "test \"$(nstat -asz IpReasmReqds Ip6ReasmReqds | awk 'NR > 1 { n += $2 } END { print n "
      "}')\" = 0");
}

TEST_F(FragmentIsolationTest, BridgeReassemblesNothingBeforeTheNextCheck) {
  attach_guests("ip link add veth{0} up type veth peer name eth0 netns {1}");
  host_.run_shell(
      "nft 'add table inet firewall; add chain inet firewall forward "
      "{ type filter hook forward priority 0; }; add rule inet firewall forward ct state new'\n"
      "ip link add bridge up type bridge nf_call_iptables 1; ip link set port0 master bridge\n"
      "until bridge link | grep -q forwarding; do sleep 0.01; done");
  Buffer fragment = make_fragment(0, 'a');
  wire::store_mac(fragment.data(), 0x020000000002);
  send_frame(0, fragment);
  host_.run_shell("grep -q 'FRAG: inuse 0 memory 0' /proc/net/sockstat");
}

TEST(TapDeviceTest, RefusesInvalidNames) {
  const NetworkNamespace network;
  for (const char* name : {"", "sixteen-letters-", "tap%d", "a/b"}) {
    EXPECT_THROW(io::create_tap_port(name), std::runtime_error) << name;
  }
}

}  // namespace
}  // namespace overlay::testing
