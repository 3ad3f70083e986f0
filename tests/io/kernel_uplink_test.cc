// Two hosts on a veth pair. The peer always has the UDP uplink, so the kernel checks what the
// AF_XDP uplink sends.
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/syscall.h>

#include <future>
#include <map>
#include <thread>

#include "common/file.h"
#include "io/udp/share_filter.h"
#include "io/udp/socket.h"
#include "tests/io/network_namespace.h"
#include "tests/io/support.h"

namespace overlay::testing {
namespace {

constexpr wire::Ipv4Address kHost = 0x0A000002;
constexpr wire::Ipv4Address kPeer = 0x0A000001;

enum class UplinkType : uint8_t { kUdp, kUdpWithoutOffload, kXdp };
constexpr std::array kTypeNames = {"Udp", "UdpWithoutOffload", "Xdp"};

/// The devices of one host, from the veth pairs up to the one named "wire".
struct Stack {
  std::vector<std::string> veth_names;
  std::string script;
};

/// OVERLAY_TEST_BOND has the options of a bond, and OVERLAY_TEST_VLAN the ID of a VLAN above it.
Stack get_stack() {
  const char* bond_options = std::getenv("OVERLAY_TEST_BOND");
  const char* vlan_id = std::getenv("OVERLAY_TEST_VLAN");
  if (bond_options == nullptr) {
    return {{"wire"}, ""};
  }
  std::string script = fmt::format(
      "ip link add {0} mtu 1600 type bond {1}; ip link set first master {0}; "
      "ip link set second master {0}; ip link set {0} up\n",
      vlan_id == nullptr ? "wire" : "bond", bond_options);
  if (vlan_id != nullptr) {
    script += fmt::format("ip link add wire link bond type vlan id {}", vlan_id);
  }
  return {{"first", "second"}, script};
}

class KernelUplinkTest : public ::testing::TestWithParam<UplinkType> {
 protected:
  KernelUplinkTest() {
    // veth queues a packet on the sending CPU, so only one CPU makes it a FIFO path.
    pin_thread(::sched_getcpu());
    create_wire();
    if (GetParam() == UplinkType::kXdp) {
      config_.device = io::XdpUplinkConfig{"wire"};
    } else {
      config_.device = io::UdpUplinkConfig{GetParam() == UplinkType::kUdp};
    }
  }

  void create_wire() {
    const Stack stack = get_stack();
    for (const std::string& name : stack.veth_names) {
      peer_namespace_.run_shell(fmt::format(
          "ip link add {0} mtu 1600 numtxqueues 2 numrxqueues 2 type veth peer name {0} mtu 1600 "
          "numtxqueues 2 numrxqueues 2 netns {1}",
          name, host_namespace_.get_path()));
    }
    const auto configure_interface = [&](const char* address) {
      return fmt::format(
          "{}\nip link set lo up; ip address add {}/16 dev wire; ip link set wire up\n",
          stack.script, address);
    };
    peer_namespace_.run_shell(configure_interface("10.0.0.1"));
    host_namespace_.run_shell(configure_interface("10.0.0.2"));
    if (GetParam() == UplinkType::kXdp) {
      // With checksum offload, veth would hand XDP packets whose checksum is unfinished.
      for (const std::string& name : stack.veth_names) {
        peer_namespace_.run_shell(fmt::format("ethtool -K {} tx off >/dev/null", name));
      }
    }
  }

  void start_hosts() {
    if (get_stack().veth_names.size() > 1) {
      wait_for_bonds(2);
    }
    peer_namespace_.enter();
    peer_ = start_uplinks(io::create_uplinks(peer_config_), poller_);
    host_namespace_.enter();
    host_ = start_uplinks(io::create_uplinks(config_), poller_);
    exchange_first_packets();
  }

  void reopen_if_needed() {
    if (host_[0]->check_health().needs_reopen) {
      std::ranges::for_each(host_, &io::Uplink::stop);
      std::ranges::for_each(host_, &io::Uplink::reopen_device);
      host_ = start_uplinks(std::move(host_), poller_);
    }
  }

  /// Returns once both bonds have `count` members whose link is up and whose LACP is done.
  void wait_for_bonds(int count) {
    const std::string command = fmt::format(
        "[ $(ip -d link | awk '/mii_status UP/ && (!/port_state/ || /state 63 .*state 63 /)' | "
        "wc -l) = {} ]",
        count);
    for (const NetworkNamespace* network : {&peer_namespace_, &host_namespace_}) {
      network->enter();
      ASSERT_TRUE(wait_until(poller_, [&] { return std::system(command.c_str()) == 0; }));
    }
  }

  void exchange_first_packets() {
    // The links come up asynchronously, and the first exchange resolves the neighbors.
    std::vector<ReceivedPacket> received;
    send_packet(*host_[0], make_outbound(payload_, kPeer));
    ASSERT_TRUE(wait_until(poller_, [&] {
      poll_workers(host_, received);
      poll_workers(peer_, received);
      return !received.empty();
    }));
    send_packet(*peer_[0], make_outbound(payload_, kHost));
    receive_packets(host_, 1);
  }

  static void poll_workers(const Uplinks& uplinks, std::vector<ReceivedPacket>& received) {
    for (uint32_t index = 0; index < uplinks.size(); ++index) {
      const size_t first = received.size();
      receive_batch(*uplinks[index], received);
      for (const ReceivedPacket& packet : std::span(received).subspan(first)) {
        EXPECT_EQ(wire::select_receive_worker(packet.source, packet.source_port, uplinks.size()),
                  index);
      }
    }
  }

  std::vector<ReceivedPacket> receive_packets(const Uplinks& uplinks, size_t count) {
    std::vector<ReceivedPacket> received;
    EXPECT_TRUE(wait_until(poller_, [&] {
      poll_workers(uplinks, received);
      return received.size() >= count;
    })) << received.size();
    return received;
  }

  /// Sends runs of equal and unequal sizes on all lanes, and checks each path's packets.
  void expect_delivery(const Uplinks& senders, const Uplinks& receivers, wire::Ipv4Address source,
                       wire::Ipv4Address destination) {
    constexpr uint32_t kCount = 700;
    std::map<std::pair<uint16_t, wire::Format>, std::vector<ReceivedPacket>> expected;
    for (size_t worker = 0; worker < senders.size(); ++worker) {
      std::vector<Buffer> payloads(kCount);
      std::vector<datapath::OutboundPacket> packets;
      for (uint32_t index = 0; index < kCount; ++index) {
        const uint8_t lane = index < 300 ? 3 : index % wire::kLaneCount;
        const wire::Format format = wire::kFormats[index / 110 % 2];
        const uint8_t ecn = index / 90 % 4;
        const uint16_t port = wire::kFirstLanePort + worker * wire::kLaneCount + lane;
        payloads[index] = make_frame(index < 80 || index % 7 != 0 ? 1572 : 21 + index, index);
        packets.push_back(make_outbound(payloads[index], destination, format, lane, ecn));
        expected[{port, format}].push_back({payloads[index], source, port, format, ecn});
      }
      ASSERT_EQ(senders[worker]->send(packets), 0);
    }
    decltype(expected) actual;
    for (const ReceivedPacket& packet : receive_packets(receivers, kCount * senders.size())) {
      actual[{packet.source_port, packet.format}].push_back(packet);
    }
    EXPECT_TRUE(actual == expected);
  }

  /// Sends `count` numbered packets of one size from the peer, and returns their payloads.
  std::vector<Buffer> send_run(uint32_t count, wire::Format format = wire::kVxlan) {
    std::vector<Buffer> payloads(count);
    std::vector<datapath::OutboundPacket> packets;
    for (uint32_t index = 0; index < count; ++index) {
      payloads[index] = make_frame(100, index);
      packets.push_back(make_outbound(payloads[index], kHost, format));
    }
    EXPECT_EQ(peer_[0]->send(packets), 0);
    return payloads;
  }

  datapath::UplinkError receive_error(io::Uplink& uplink) {
    std::span<const datapath::UplinkError> errors;
    std::vector<ReceivedPacket> received;
    if (!wait_until(poller_, [&] {
          receive_batch(uplink, received);
          return !(errors = uplink.receive_errors()).empty();
        })) {
      throw std::runtime_error("no ICMP error arrived");
    }
    return errors[0];
  }

  const Buffer payload_ = make_frame(100);
  NetworkNamespace peer_namespace_;
  NetworkNamespace host_namespace_;
  io::Poller poller_;
  io::UplinkConfig config_ = {.address = kHost};
  io::UplinkConfig peer_config_ = {.address = kPeer};
  Uplinks peer_;
  Uplinks host_;
};

TEST_P(KernelUplinkTest, KeepsPayloadEcnAndOrderOfEachPath) {
  start_hosts();
  expect_delivery(host_, peer_, kHost, kPeer);
  expect_delivery(peer_, host_, kPeer, kHost);
}

TEST_P(KernelUplinkTest, SteersEachPacketToItsWorker) {
  config_.worker_count = 3;
  peer_config_.worker_count = 4;
  start_hosts();
  expect_delivery(peer_, host_, kPeer, kHost);
}

TEST(UdpReceiveGroupTest, IncompleteGroupAcceptsOnlyItsOwnPathsAndCannotBeJoined) {
  constexpr wire::Ipv4Address kLoopback = 0x7F000001;
  constexpr uint16_t kPort = 4789;
  NetworkNamespace network;
  network.run_shell("ip link set lo up");
  network.enter();
  const auto receiver = io::udp::open_receive_socket(kLoopback, kPort, 0, 2, true);
  EXPECT_THROW(io::udp::open_receive_socket(kLoopback, kPort, 0, 2, true), std::system_error);

  const sockaddr_in destination = io::udp::make_socket_address(kLoopback, kPort);
  for (const uint16_t port : {wire::kFirstLanePort + 0, wire::kFirstLanePort + 16}) {
    const uint8_t worker_index = wire::select_receive_worker(kLoopback, port, 2);
    const common::FileDescriptor sender = io::udp::create_socket();
    io::udp::bind_socket(sender.get(), kLoopback, port);
    ASSERT_EQ(::sendto(sender.get(), &worker_index, 1, 0,
                       reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)),
              1);
  }
  pollfd entry = {.fd = receiver.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&entry, 1, 10'000), 1);
  uint8_t worker_index = 0xFF;
  ASSERT_EQ(::recv(receiver.get(), &worker_index, 1, 0), 1);
  EXPECT_EQ(worker_index, 0);
  EXPECT_EQ(::recv(receiver.get(), &worker_index, 1, 0), -1);
}

TEST_P(KernelUplinkTest, DeadNeighborsDelayNoOtherPeer) {
  start_hosts();
  const Buffer large = make_frame(1500);
  for (wire::Ipv4Address dead = kHost + 1; dead < kHost + 50; ++dead) {
    host_[0]->send(std::vector(200, make_outbound(large, dead)));
  }
  EXPECT_EQ(send_packet(*host_[0], make_outbound(payload_, kPeer)), 0);
  EXPECT_EQ(receive_packets(peer_, 1).at(0).payload, payload_);
}

TEST_P(KernelUplinkTest, PacketDoesNotWaitForArpBeyondItsLifetime) {
  constexpr wire::Ipv4Address kLatePeer = 0x0A000003;
  start_hosts();
  const Buffer expired = make_frame(100, 1);
  send_packet(*host_[0], make_outbound(expired, kLatePeer));
  // The uplink is not polled meanwhile, as in a paused process.
  std::this_thread::sleep_for(protocol::kMaxPacketLifetime);

  peer_namespace_.run_shell("ip address add 10.0.0.3/16 dev wire");
  peer_config_.address = kLatePeer;
  const Uplinks late_peer = start_uplinks(io::create_uplinks(peer_config_), poller_);
  // Its ARP request resolves the host's entry.
  peer_namespace_.run_shell("ip neighbor flush dev wire");
  send_packet(*late_peer[0], make_outbound(payload_, kHost));
  receive_packets(host_, 1);
  send_packet(*host_[0], make_outbound(payload_, kLatePeer));
  std::vector<ReceivedPacket> received;
  ASSERT_TRUE(wait_until(poller_, [&] {
    poll_workers(host_, received);
    poll_workers(late_peer, received);
    return !received.empty();
  }));
  EXPECT_EQ(received.front().payload, payload_);
}

TEST_P(KernelUplinkTest, DeletedInterfaceIsReportedAndWorksAgainOnceRecreated) {
  config_.worker_count = 2;
  start_hosts();
  EXPECT_EQ(host_[0]->check_health().error, "");
  host_namespace_.run_shell("ip link delete wire");
  const io::DeviceHealth deleted = host_[0]->check_health();
  EXPECT_THAT(deleted.error, ::testing::ContainsRegex("wire was deleted|address 10.0.0.2"));
  EXPECT_FALSE(deleted.needs_reopen);

  create_wire();
  host_namespace_.enter();
  reopen_if_needed();
  EXPECT_EQ(host_[0]->check_health().error, "");
  if (GetParam() != UplinkType::kXdp) {
    EXPECT_EQ(common::read_file("/proc/sys/net/ipv4/neigh/wire/retrans_time_ms"), "300\n");
  }
  exchange_first_packets();
  expect_delivery(peer_, host_, kPeer, kHost);
}

TEST_P(KernelUplinkTest, PacketDoesNotWaitForTheLinkBeyondItsLifetime) {
  start_hosts();
  host_namespace_.run_shell("ip link set wire down");
  const Buffer expired = make_frame(100, 1);
  for (int index = 0; index < 3; ++index) {
    send_packet(*host_[0], make_outbound(expired, kPeer));
  }
  std::this_thread::sleep_for(protocol::kMaxPacketLifetime);

  host_namespace_.run_shell("ip link set wire up");
  std::vector<ReceivedPacket> received;
  ASSERT_TRUE(wait_until(poller_, [&] {
    send_packet(*host_[0], make_outbound(payload_, kPeer));
    poll_workers(peer_, received);
    return !received.empty();
  }));
  EXPECT_EQ(received.front().payload, payload_);
}

TEST_P(KernelUplinkTest, FollowsAChangeOfTheMacAddress) {
  start_hosts();
  host_namespace_.run_shell("ip link set wire address 02:00:00:00:00:77");
  reopen_if_needed();
  peer_namespace_.run_shell(R"sh(
    ip neighbor flush dev wire
    nft 'add table netdev filter
      add chain netdev filter ingress { type filter hook ingress device wire priority 0; }
      add rule netdev filter ingress ether saddr != 02:00:00:00:00:77 drop')sh");
  exchange_first_packets();
}

TEST_P(KernelUplinkTest, FragmentedPacketsSurviveAHandoverAndAreCoveredByAToken) {
  config_.worker_count = 2;
  start_hosts();
  peer_namespace_.enter();
  const common::FileDescriptor sender = io::udp::create_socket();
  const sockaddr_in destination =
      io::udp::make_socket_address(kHost, wire::kFormatInfo[wire::kVxlan].udp_port);
  std::vector<Buffer> expected;
  for (uint32_t index = 0; index < 20; ++index) {
    expected.push_back(make_frame(4000, index));
    ASSERT_EQ(::sendto(sender.get(), expected.back().data(), expected.back().size(), 0,
                       reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)),
              4000);
  }
  // The reply follows the fragments.
  host_namespace_.run_shell("ping -q -c 1 10.0.0.1 >/dev/null");
  hand_over(host_, config_, poller_);
  const std::array tokens = {host_[0]->mark_backlog(), host_[1]->mark_backlog()};
  std::vector<ReceivedPacket> received;
  ASSERT_TRUE(wait_until(poller_, [&] {
    poll_workers(host_, received);
    return host_[0]->is_backlog_read(tokens[0]) && host_[1]->is_backlog_read(tokens[1]);
  }));
  std::vector<Buffer> payloads;
  std::ranges::transform(received, std::back_inserter(payloads), &ReceivedPacket::payload);
  EXPECT_EQ(payloads, expected);
}

TEST_P(KernelUplinkTest, BondCarriesEachPathOnceAfterTheLossOfEitherMember) {
  const Stack stack = get_stack();
  if (stack.veth_names.size() == 1) {
    GTEST_SKIP() << "OVERLAY_TEST_BOND is not set";
  }
  config_.worker_count = 2;
  start_hosts();
  for (const std::string& name : stack.veth_names) {
    peer_namespace_.run_shell(fmt::format("ip link set {} down", name));
    wait_for_bonds(1);
    reopen_if_needed();
    EXPECT_EQ(host_[0]->check_health().error, "");
    expect_delivery(host_, peer_, kHost, kPeer);
    expect_delivery(peer_, host_, kPeer, kHost);
    peer_namespace_.run_shell(fmt::format("ip link set {} up", name));
    wait_for_bonds(2);
    reopen_if_needed();
  }
}

TEST(XdpUplinkTest, RefusesStackedInterfacesAndTheirMembersByName) {
  const NetworkNamespace network;
  network.run_shell(
      "ip link add upper type bridge; ip link add member master upper type veth peer name other");
  for (const auto& [interface, cause] : {std::pair{"upper", "upper is a bridge device"},
                                         {"member", "member is a member of upper"}}) {
    const io::UplinkConfig config = {.address = kHost, .device = io::XdpUplinkConfig{interface}};
    EXPECT_THAT([&] { io::create_uplinks(config); },
                ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr(cause)));
  }
}

TEST(XdpUplinkTest, RefusesToBypassAnIpsecPolicy) {
  const NetworkNamespace network;
  network.run_shell(
      "ip link add wire type veth peer name other\n"
      "ip xfrm policy add dst 10.0.0.0/16 proto udp dport 4789 dir out tmpl proto esp");
  const io::UplinkConfig config = {.address = kHost, .device = io::XdpUplinkConfig{"wire"}};
  EXPECT_THAT([&] { io::create_uplinks(config); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("IPsec")));
}

TEST_P(KernelUplinkTest, PortUnreachableIsReportedAndFailsNoOtherPacket) {
  peer_config_.formats = wire::to_set(wire::kVxlan);
  start_hosts();
  for (int index = 0; index < 5; ++index) {
    const std::array packets = {make_outbound(payload_, kPeer, wire::kGeneve, 9),
                                make_outbound(payload_, kPeer, wire::kVxlan, 9),
                                make_outbound(payload_, kPeer, wire::kGeneve, 9)};
    EXPECT_EQ(host_[0]->send(packets), 0);
  }
  EXPECT_EQ(receive_packets(peer_, 5).size(), 5);
  const datapath::UplinkError error = receive_error(*host_[0]);
  EXPECT_EQ(error.kind, datapath::UplinkError::Kind::kPortUnreachable);
  EXPECT_EQ(error.destination, kPeer);
  EXPECT_EQ(error.lane, 9);
  EXPECT_EQ(error.format, wire::kGeneve);
  EXPECT_EQ(to_buffer(error.quoted_payload), payload_);
}

TEST_P(KernelUplinkTest, ReportsErrorsUnderSustainedLoadAndNotifiesAgainAfterIt) {
  start_hosts();
  int notification_count = 0;
  host_[0]->stop();
  host_[0]->start(poller_, {.on_readable = [&] { ++notification_count; }});
  host_[0]->disable_notifications();
  for (int round = 0; round < 2; ++round) {
    expect_delivery(host_, peer_, kHost, kPeer);
    expect_delivery(peer_, host_, kPeer, kHost);
  }
  peer_config_.formats = wire::to_set(wire::kVxlan);
  peer_namespace_.enter();
  hand_over(peer_, peer_config_, poller_);
  send_packet(*host_[0], make_outbound(payload_, kPeer, wire::kGeneve, 9));
  EXPECT_EQ(receive_error(*host_[0]).lane, 9);

  // A timer or an ARP packet can cause a spurious notification, but not in every round.
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(wait_until(poller_, [&] {
      std::vector<ReceivedPacket> received;
      receive_batch(*host_[0], received);
      return host_[0]->enable_notifications();
    }));
    notification_count = 0;
    send_run(1);
    ASSERT_TRUE(wait_until(poller_, [&] { return notification_count > 0; }));
    receive_packets(host_, 1);
  }
  notification_count = 0;
  send_packet(*host_[0], make_outbound(payload_, kPeer, wire::kGeneve));
  EXPECT_TRUE(wait_until(poller_, [&] { return notification_count > 0; }));
}

TEST_P(KernelUplinkTest, DropsOnlyThePacketsAboveTheMtu) {
  start_hosts();
  const Buffer large = make_frame(1700);
  const std::array packets = {make_outbound(large, kPeer), make_outbound(large, kPeer),
                              make_outbound(payload_, kPeer)};
  host_[0]->send(packets);
  EXPECT_EQ(receive_packets(peer_, 1).at(0).payload, payload_);
  EXPECT_EQ(get_counter(*host_[0], "drop_send_failed"), 2);
}

TEST_P(KernelUplinkTest, BacklogTokenIsReachedLateEnoughAndUnderOverload) {
  start_hosts();
  send_run(300);
  send_run(300, wire::kGeneve);
  const uint64_t token = host_[0]->mark_backlog();
  std::vector<ReceivedPacket> received;
  for (int round = 0; !host_[0]->is_backlog_read(token); ++round) {
    ASSERT_LT(round, 2000);
    send_run(17);
    receive_batch(*host_[0], received, 16);
  }
  EXPECT_EQ(std::ranges::count(received, wire::kGeneve, &ReceivedPacket::format), 300);
  EXPECT_GE(std::ranges::count(received, wire::kVxlan, &ReceivedPacket::format), 300);
}

TEST_P(KernelUplinkTest, HandoverLosesNothingAndFollowsTheNewBuildsFormats) {
  config_.formats = wire::to_set(wire::kVxlan);
  start_hosts();
  send_packet(*peer_[0], make_outbound(payload_, kHost, wire::kGeneve));
  EXPECT_EQ(receive_error(*peer_[0]).format, wire::kGeneve);
  const std::vector<Buffer> expected = send_run(200);
  std::vector<ReceivedPacket> received;
  ASSERT_TRUE(wait_until(poller_, [&] {
    receive_batch(*host_[0], received, 7);
    return !received.empty();
  }));

  config_.formats = wire::kAllFormats;
  hand_over(host_, config_, poller_);
  std::ranges::copy(receive_packets(host_, 200 - received.size()), std::back_inserter(received));
  std::vector<Buffer> payloads;
  std::ranges::transform(received, std::back_inserter(payloads), &ReceivedPacket::payload);
  EXPECT_EQ(payloads, expected);
  expect_delivery(host_, peer_, kHost, kPeer);
  expect_delivery(peer_, host_, kPeer, kHost);

  config_.formats = wire::to_set(wire::kGeneve);
  hand_over(host_, config_, poller_);
  send_packet(*peer_[0], make_outbound(payload_, kHost, wire::kVxlan));
  EXPECT_EQ(receive_error(*peer_[0]).format, wire::kVxlan);
}

TEST_P(KernelUplinkTest, RestartsOnTheSameAddressButNotTwice) {
  start_hosts();
  EXPECT_THROW(io::create_uplinks(config_), std::system_error);
  host_.clear();
  host_ = start_uplinks(io::create_uplinks(config_), poller_);
  expect_delivery(peer_, host_, kPeer, kHost);
}

class QueueShareTest : public KernelUplinkTest {
 protected:
  static constexpr uint32_t kFloodVni = 7;
  static constexpr uint32_t kQuietVni = 8;
  static constexpr uint32_t kRunLength = 40;

  /// Sends one batch on one path. Each packet starts with its number.
  void send_numbered_packets(const std::vector<uint32_t>& vnis) {
    std::vector<Buffer> payloads(vnis.size(), Buffer(1400));
    std::vector<datapath::OutboundPacket> packets;
    for (size_t index = 0; index < vnis.size(); ++index) {
      wire::store_big_endian(payloads[index].data(), sent_count_++);
      wire::store_big_endian(&payloads[index][4], vnis[index] << 8);
      packets.push_back(make_outbound(payloads[index], kHost));
    }
    ASSERT_EQ(peer_[0]->send(packets), 0);
  }

  /// Exceeds a network's share.
  void send_flood() {
    for (int run = 0; run < (GetParam() == UplinkType::kXdp ? 200 : 1500); ++run) {
      send_numbered_packets(std::vector(kRunLength, kFloodVni));
    }
  }

  /// Empties the queue, checks the order, and returns the number of packets of each VNI.
  std::map<uint32_t, uint32_t> count_queued_packets() {
    std::map<uint32_t, uint32_t> counts;
    int64_t last_number = -1;
    const uint64_t token = host_[0]->mark_backlog();
    for (bool is_empty = false; !is_empty || !host_[0]->is_backlog_read(token);) {
      std::vector<ReceivedPacket> received;
      receive_batch(*host_[0], received);
      is_empty = received.empty();
      for (const ReceivedPacket& packet : received) {
        const int64_t number = wire::load_big_endian<uint32_t>(packet.payload.data());
        EXPECT_LT(std::exchange(last_number, number), number);
        ++counts[wire::load_big_endian<uint32_t>(&packet.payload[4]) >> 8];
      }
    }
    return counts;
  }

  uint32_t sent_count_ = 0;
};

TEST_P(QueueShareTest, FloodOfAnUnreadQueueCostsOnlyItsOwnNetwork) {
  start_hosts();
  std::optional<uint32_t> first_flood_count;
  for (int round = 0; round < 2; ++round) {
    sent_count_ = 0;
    const uint64_t earlier_drop_count = get_counter(*host_[0], "frames_over_share");
    send_flood();
    for (int index = 0; index < 100; ++index) {
      for (const uint32_t vni : {kQuietVni, kFloodVni, wire::kManagementVni}) {
        send_numbered_packets({vni});
      }
    }
    std::map<uint32_t, uint32_t> counts = count_queued_packets();
    EXPECT_EQ(counts[kQuietVni], 100);
    EXPECT_EQ(counts[wire::kManagementVni], 100);
    const uint64_t drop_count = get_counter(*host_[0], "frames_over_share") - earlier_drop_count;
    EXPECT_GT(drop_count, 0);
    EXPECT_EQ(counts[kFloodVni] + drop_count + 200, sent_count_);
    // Reading has returned the whole share.
    first_flood_count = first_flood_count.value_or(counts[kFloodVni]);
    EXPECT_EQ(counts[kFloodVni], first_flood_count);
  }
}

TEST_P(QueueShareTest, PacketThatIsCoalescedWithAFloodArrives) {
  start_hosts();
  send_flood();
  std::vector vnis(kRunLength, kFloodVni);
  vnis.back() = kQuietVni;
  for (int run = 0; run < 100; ++run) {
    send_numbered_packets(vnis);
  }
  EXPECT_EQ(count_queued_packets()[kQuietVni], 100);
}

TEST_P(QueueShareTest, FloodDuringAHandoverCostsOnlyItsOwnNetwork) {
  start_hosts();
  std::vector<io::ExportedDevice> exported;
  exported.push_back(host_[0]->export_device());
  Uplinks successors = io::import_uplinks(config_, std::move(exported));
  successors[0]->import_position(host_[0]->export_position());
  send_flood();
  send_numbered_packets({kQuietVni});
  host_ = start_uplinks(std::move(successors), poller_);
  send_flood();
  send_numbered_packets({kQuietVni});
  EXPECT_GT(get_counter(*host_[0], "frames_over_share"), 0);
  EXPECT_EQ(count_queued_packets()[kQuietVni], 2);
}

// Release 0.4.0 inherits the program, and credits nothing.
TEST_P(QueueShareTest, ProgramDropsNothingForASuccessorThatDoesNotKnowIt) {
  start_hosts();
  host_[0]->export_device();
  host_[0]->export_position();
  send_flood();
  EXPECT_EQ(get_counter(*host_[0], "frames_over_share"), 0);

  // The handover is aborted. An AF_XDP ring has overflowed with charged packets, which the empty
  // queue corrects.
  count_queued_packets();
  count_queued_packets();
  for (int run = 0; run < 80; ++run) {
    send_numbered_packets(std::vector(kRunLength, kFloodVni));
  }
  EXPECT_EQ(count_queued_packets()[kFloodVni], 80 * kRunLength);
  send_flood();
  EXPECT_GT(get_counter(*host_[0], "frames_over_share"), 0);
}

// The verifier is stricter without CAP_PERFMON.
TEST(ShareFilterTest, LoadsWithOnlyCapBpf) {
  const auto load_filter = [] {
    __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    std::array<__user_cap_data_struct, 2> sets = {};
    sets[CAP_TO_INDEX(CAP_BPF)] = {CAP_TO_MASK(CAP_BPF), CAP_TO_MASK(CAP_BPF), 0};
    common::check_system_call(::syscall(SYS_capset, &header, sets.data()), "drop capabilities");
    return io::udp::ShareFilter::load_filter().has_value();
  };
  EXPECT_TRUE(std::async(std::launch::async, load_filter).get());
}

INSTANTIATE_TEST_SUITE_P(Types, QueueShareTest,
                         ::testing::Values(UplinkType::kUdp, UplinkType::kUdpWithoutOffload,
                                           UplinkType::kXdp),
                         [](const auto& info) { return kTypeNames[info.index]; });

INSTANTIATE_TEST_SUITE_P(Types, KernelUplinkTest,
                         ::testing::Values(UplinkType::kUdp, UplinkType::kUdpWithoutOffload,
                                           UplinkType::kXdp),
                         [](const auto& info) { return kTypeNames[info.index]; });

}  // namespace
}  // namespace overlay::testing
