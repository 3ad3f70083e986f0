// Two kernel guests, each behind a TAP port, with the test as the wire between the ports.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <netdb.h>

#include <random>

#include "io/arp.h"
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

  void expect_isolation(const std::string& interface) {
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
    host_.run_shell(prelude + R"sh(
      test "$(get IpInReceives) $(get Udp6IgnoredMulti)" = "0 0"
      test -z "$(ip -4 neighbor)")sh");
    guest.run_shell("ip link delete eth0");
    host_.enter();
  }

  NetworkNamespace host_;
  io::Poller poller_;
  std::unique_ptr<io::Port> port_ = io::create_tap_port("port");
};

TEST_F(StackIsolationTest, FramesReachTheGuestAndNotTheHost) { expect_isolation("port"); }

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

TEST(TapDeviceTest, RefusesInvalidNames) {
  const NetworkNamespace network;
  for (const char* name : {"", "sixteen-letters-", "tap%d", "a/b"}) {
    EXPECT_THROW(io::create_tap_port(name), std::runtime_error) << name;
  }
}

}  // namespace
}  // namespace overlay::testing
