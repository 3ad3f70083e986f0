// The classifier and the gate on a real bridge. The test holds the descriptors of the guest, of the
// underlay and of overlayd, and reads afterwards which owner got each numbered packet.
#include "bridge/owner_change.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <atomic>
#include <future>
#include <numeric>
#include <thread>

#include "adopt/adoption.h"
#include "bridge/device_identity.h"
#include "bridge/hold_device.h"
#include "bridge/port_binder.h"
#include "bridge/socket_redirect.h"
#include "io/factory.h"
#include "tests/adopt/private_network.h"
#include "tests/wire/packet_builder.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using namespace bridge;
using common::FileDescriptor;
using overlay::testing::Buffer;
using overlay::testing::PacketBuilder;
using ::testing::IsEmpty;
using Sequences = std::vector<uint32_t>;

constexpr uint32_t kHostAddress = 0xC0000201;
constexpr uint32_t kPeerAddress = 0xC0000202;
constexpr uint32_t kOtherPeerAddress = 0xC0000203;
constexpr uint64_t kOtherRemoteMac = 0x02000000000C;
constexpr size_t kCapacityBytes = size_t{256} << 20;
constexpr uint64_t kUplinkMac = 0x020000000099;
constexpr uint64_t kGuestMac = 0x02000000000A;
constexpr uint64_t kRemoteMac = 0x02000000000B;
constexpr uint16_t kReceivePort = 14789;
constexpr uint16_t kKernelSourcePort = 50000;
constexpr uint32_t kMarker = 0x5EC0FFEE;
constexpr uint32_t kMaxPacketCount = 32000;

/// virtio_net_hdr, whose Linux header does not compile as C++.
struct OffloadHeader {
  uint8_t flags, gso_type;
  uint16_t header_size, segment_size, checksum_start, checksum_offset;
};

FileDescriptor create_tap(std::string_view name) {
  auto tap = common::check_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  common::check_system_call(ioctl(tap.get(), TUNSETIFF, &request), "TUNSETIFF");
  return tap;
}

void write_frame(const FileDescriptor& tap, const Buffer& frame, OffloadHeader header = {}) {
  std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<uint8_t*>(frame.data()), frame.size()}}};
  ASSERT_GT(writev(tap.get(), parts.data(), parts.size()), 0);
}

std::vector<Buffer> read_packets(const FileDescriptor& source) {
  std::vector<Buffer> packets;
  Buffer buffer(1 << 17);
  for (ssize_t size = 0; (size = read(source.get(), buffer.data(), buffer.size())) > 0;) {
    packets.emplace_back(buffer.begin(), buffer.begin() + size);
  }
  return packets;
}

/// A payload that ends with kMarker and `sequence`, at whatever depth it is encapsulated.
PacketBuilder make_payload(uint32_t sequence) {
  Buffer payload(8);
  wire::store_big_endian(payload.data(), kMarker);
  wire::store_big_endian(payload.data() + 4, sequence);
  return PacketBuilder(0).add_bytes(payload).add_udp().add_ipv4();
}

Buffer make_vxlan_packet(uint32_t sequence, Buffer vni = {0, 0, 7},
                         uint16_t source_port = kKernelSourcePort) {
  return make_payload(sequence)
      .add_ethernet(kGuestMac, kRemoteMac)
      .add_bytes({8, 0, 0, 0, vni[0], vni[1], vni[2], 0})
      .add_udp(source_port, wire::get_vxlan_port())
      .add_ipv4({.source = kPeerAddress, .destination = kHostAddress})
      .add_ethernet(kUplinkMac)
      .build();
}

Sequences read_sequences(const FileDescriptor& source) {
  Sequences sequences;
  for (const Buffer& packet : read_packets(source)) {
    const uint8_t* trailer = packet.data() + packet.size() - 8;
    if (wire::load_big_endian<uint32_t>(trailer) == kMarker) {
      sequences.push_back(wire::load_big_endian<uint32_t>(trailer + 4));
    }
  }
  return sequences;
}

const PeersByNetwork kNetworks = {
    {7, {.hosts_by_mac = {{kRemoteMac, {kPeerAddress}}, {kOtherRemoteMac, {kOtherPeerAddress}}}}}};

/// Stands in for overlayd's part in an owner change.
class RunningChange {
 public:
  explicit RunningChange(size_t capacity_bytes = kCapacityBytes)
      : change_(Steering::find_classifier().value(), kNetworks, capacity_bytes) {}

  /// Returns the error, once the owner has changed. The paths to `unmeasured_peer` have no spread.
  std::string start_change(SteeringOwner new_owner, uint32_t unmeasured_peer = 0) {
    OwnerChange::Plan plan = {.new_owner = new_owner};
    for (const uint32_t peer : {kPeerAddress, kOtherPeerAddress}) {
      plan.peers[peer].spread = 2ms;
    }
    plan.peers.erase(unmeasured_peer);
    change_.start(plan, {.start_flush =
                             [this](const PeerSet&) {
                               flush_->report_received_packets();
                               return flush_;
                             },
                         .on_owner_changed = [this](const auto& error) { error_.set_value(error); },
                         .on_finished = [this](const auto& result) { result_.set_value(result); }});
    return error_.get_future().get();
  }

  void report_flush(uint32_t peer) { flush_->report_peer(peer, std::chrono::steady_clock::now()); }
  OwnerChange::Result wait_for_result() { return result_.get_future().get(); }
  OwnerChange& get_change() { return change_; }

 private:
  std::shared_ptr<FlushProgress> flush_ = std::make_shared<FlushProgress>(1);
  std::promise<std::string> error_;
  std::promise<OwnerChange::Result> result_;
  OwnerChange change_;
};

class OwnerChangeTest : public PrivateNetworkTest, public ::testing::WithParamInterface<HookType> {
 protected:
  void SetUp() override {
    // These TAP queues are the test's recorders: nothing reads them until the traffic has ended.
    run_shell(R"(
      ip link set uplink address 02:00:00:00:00:99 mtu 1600 txqueuelen 32767 up
      ip address add 192.0.2.1/24 dev uplink
      ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:98 dev uplink
      ip link add br7 up type bridge
      ip link add vx7 master br7 up type vxlan id 7 dstport 4789 local 192.0.2.1 remote 192.0.2.2
      ip link set guest address fe:00:00:00:00:0a master br7 txqueuelen 32767 up)");
    run_shell("ip link set " + get_relay_name(7, kGuestMac) + " txqueuelen 32767 up");
    const int buffer_size = 256 << 20;
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof buffer_size);
    const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kReceivePort)};
    ASSERT_EQ(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    redirect_.emplace(steering_, socket_.get());
    attach_devices();
  }

  void attach_devices() {
    steering_.attach_uplink(if_nametoindex("uplink"));
    AdoptedNetworks networks;
    networks[7].vms_by_mac[kGuestMac] = {.interface = "guest"};
    EXPECT_THAT(PortBinder(netlink_, steering_).bind_ports(netlink_.list_links(), networks),
                IsEmpty());
  }

  static void run_change(SteeringOwner new_owner) {
    RunningChange change;
    ASSERT_EQ(change.start_change(new_owner), "");
    change.report_flush(kPeerAddress);
    change.report_flush(kOtherPeerAddress);
    change.wait_for_result();
  }

  void add_other_peer() {
    run_shell(R"(
      ip neighbour add 192.0.2.3 lladdr 02:00:00:00:00:97 dev uplink
      bridge fdb append 00:00:00:00:00:00 dev vx7 dst 192.0.2.3
      bridge fdb add 02:00:00:00:00:0b dev vx7 dst 192.0.2.2
      bridge fdb add 02:00:00:00:00:0c dev vx7 dst 192.0.2.3)");
  }

  void send_guest_frame(uint64_t destination, uint32_t sequence) {
    write_frame(guest_, make_payload(sequence).add_ethernet(destination, kGuestMac).build());
  }

  /// Waits until the uplink has sent `count` numbered packets, and returns them by peer.
  std::map<uint32_t, Sequences> wait_for_uplink_packets(size_t count) {
    std::map<uint32_t, Sequences> sequences;
    for (const auto deadline = std::chrono::steady_clock::now() + 10s;
         count != 0 && std::chrono::steady_clock::now() < deadline; std::this_thread::yield()) {
      for (const Buffer& packet : read_packets(uplink_)) {
        const uint8_t* trailer = packet.data() + packet.size() - 8;
        if (wire::load_big_endian<uint32_t>(trailer) == kMarker) {
          sequences[wire::load_big_endian<uint32_t>(&packet[sizeof(OffloadHeader) + 30])].push_back(
              wire::load_big_endian<uint32_t>(trailer + 4));
          count -= count != 0;
        }
      }
    }
    return sequences;
  }

  /// Holds the received packets.
  std::unique_ptr<PacketHold> close_host_gate() {
    auto hold = std::make_unique<PacketHold>(netlink_, steering_, destinations_, kCapacityBytes);
    hold->close_gate(kHostHoldIndex);
    return hold;
  }

  /// Runs `action` while numbered packets flow in both directions, and returns their sequence.
  Sequences run_under_traffic(const std::function<void()>& action) {
    std::atomic<uint32_t> sent_count = 0;
    std::jthread sender([&](const std::stop_token& stop) {
      for (; !stop.stop_requested() && sent_count < kMaxPacketCount; ++sent_count) {
        write_frame(guest_, make_payload(sent_count).add_ethernet(kRemoteMac, kGuestMac).build());
        write_frame(uplink_, make_vxlan_packet(sent_count));
        std::this_thread::sleep_for(100us);
      }
    });
    const auto wait_for_packets = [&] {
      for (const uint32_t goal = std::min(sent_count + 100, kMaxPacketCount); sent_count < goal;) {
        std::this_thread::sleep_for(1ms);
      }
    };
    wait_for_packets();
    action();
    wait_for_packets();
    sender.request_stop();
    sender.join();
    Sequences sequences(sent_count);
    std::iota(sequences.begin(), sequences.end(), 0);
    return sequences;
  }

  static void expect_split(const Sequences& expected, const FileDescriptor& old_owner,
                           const FileDescriptor& new_owner) {
    Sequences actual = read_sequences(old_owner);
    const Sequences remainder = read_sequences(new_owner);
    EXPECT_THAT(actual, ::testing::Not(IsEmpty()));
    EXPECT_THAT(remainder, ::testing::Not(IsEmpty()));
    actual.insert(actual.end(), remainder.begin(), remainder.end());
    EXPECT_EQ(actual, expected);
  }

  FileDescriptor guest_ = create_tap("guest");
  FileDescriptor relay_ = create_tap(get_relay_name(7, kGuestMac));
  FileDescriptor uplink_ = create_tap("uplink");
  FileDescriptor socket_{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  Steering steering_ = Steering::install_classifier(
      netlink_, {GetParam(), kHostAddress, kReceivePort, kOwnerKernel});
  Destinations destinations_{steering_};
  std::optional<SocketRedirect> redirect_;
};

TEST_P(OwnerChangeTest, TakeOverSplitsEachDirectionAtOnePacket) {
  const Sequences sent = run_under_traffic([&] { run_change(kOwnerDaemon); });
  expect_split(sent, uplink_, relay_);
  expect_split(sent, guest_, socket_);
}

TEST_P(OwnerChangeTest, WorkersKeepTheOrderOfAPeerThatChangesItsOwnerWhileTheyAreStalled) {
  ASSERT_NE(wire::select_receive_worker(kPeerAddress, kKernelSourcePort, 2),
            wire::select_receive_worker(kPeerAddress, wire::kFirstLanePort, 2));
  socket_ = {};
  const auto uplinks =
      io::create_uplinks({.address = kHostAddress,
                          .worker_count = 2,
                          .device = io::UdpUplinkConfig{.vxlan_receive_port = kReceivePort}});
  redirect_.emplace(steering_, uplinks.front()->get_vxlan_socket());
  steering_.set_owner(kOwnerDaemon);
  constexpr uint32_t kPacketsPerOwner = 100;
  Sequences sent(5 * size_t{kPacketsPerOwner});
  std::iota(sent.begin(), sent.end(), 0);
  for (const bool is_held : {false, true}) {
    std::unique_ptr<PacketHold> hold = is_held ? close_host_gate() : nullptr;
    for (const uint32_t sequence : sent) {
      const bool is_from_kernel = sequence / kPacketsPerOwner % 2 == 0;
      write_frame(uplink_,
                  make_vxlan_packet(sequence, {0, 0, 7},
                                    is_from_kernel ? kKernelSourcePort : wire::kFirstLanePort));
    }
    hold.reset();
    Sequences received;
    for (size_t poll_count = 0; poll_count < sent.size(); ++poll_count) {
      io::Uplink& uplink = *uplinks[poll_count % uplinks.size()];
      std::array<datapath::InboundPacket, 48> packets{};
      for (const auto& packet : std::span(packets).first(uplink.receive(packets))) {
        received.push_back(wire::load_big_endian<uint32_t>(packet.payload.last(4).data()));
      }
      uplink.release();
    }
    EXPECT_EQ(received, sent) << "is_held = " << is_held;
  }
}

TEST_P(OwnerChangeTest, FramesThatLeaveAShaperDuringTheHoldAreHeld) {
  steering_.set_owner(kOwnerDaemon);
  run_shell(R"(
    ip link add shaper up type ifb
    tc qdisc add dev shaper root tbf rate 100kbit burst 100 limit 100000
    tc qdisc replace dev guest clsact
    tc filter add dev guest ingress pref 9 u32 match u8 0 0 action mirred egress redirect dev shaper)");
  RunningChange change;
  Sequences sent(50);
  std::iota(sent.begin(), sent.end(), 0);
  for (const uint32_t sequence : sent) {
    write_frame(guest_, make_payload(sequence).add_ethernet(kRemoteMac, kGuestMac).build());
  }
  ASSERT_EQ(change.start_change(kOwnerKernel), "");
  Sequences received = read_sequences(relay_);
  run_shell("until tc -s qdisc show dev shaper | grep -q 'backlog 0b'; do sleep 0.05; done");
  EXPECT_THAT(read_sequences(relay_), IsEmpty());
  EXPECT_THAT(read_sequences(uplink_), IsEmpty());
  change.report_flush(kPeerAddress);
  change.report_flush(kOtherPeerAddress);
  EXPECT_GT(change.wait_for_result().held_count, 0);
  std::ranges::copy(read_sequences(uplink_), std::back_inserter(received));
  EXPECT_EQ(received, sent);
}

TEST_P(OwnerChangeTest, GuestSendsOnlyFromItsListedAddressesAndAGatewayFromUnlistedOnes) {
  constexpr uint64_t kVirtualMac = 0x00005E000107;
  constexpr uint64_t kUnlistedMac = 0x020000000077;
  steering_.set_owner(kOwnerDaemon);
  const auto list_passed_sources = [&](const AdoptedVm& vm) {
    AdoptedNetworks networks;
    networks[7] = {.vms_by_mac = {{kGuestMac, vm}}, .listed_macs = {kRemoteMac, kVirtualMac}};
    PortBinder(netlink_, steering_).bind_ports(netlink_.list_links(), networks);
    uint32_t index = 0;
    for (const uint64_t source : {kGuestMac, kVirtualMac, kUnlistedMac, kRemoteMac}) {
      write_frame(guest_, make_payload(index++).add_ethernet(wire::kBroadcastMac, source).build());
    }
    return read_sequences(relay_);
  };
  EXPECT_EQ(list_passed_sources({.extra_macs = {kVirtualMac}}), (Sequences{0, 1}));
  EXPECT_EQ(list_passed_sources({.is_gateway = true}), (Sequences{0, 2}));
  EXPECT_EQ(list_passed_sources({}), Sequences{0});
}

TEST_P(OwnerChangeTest, FurtherAddressHasAStaticEntryOnlyWhileOneVmOfAnAdoptedHostListsIt) {
  constexpr uint64_t kFurtherMac = 0x020000000077;
  steering_.set_owner(kOwnerDaemon);
  const auto bind_ports = [&](const std::vector<uint64_t>& extra_macs,
                              const std::multiset<uint64_t>& listed_macs) {
    AdoptedNetworks networks;
    networks[7] = {.vms_by_mac = {{kGuestMac, {.extra_macs = extra_macs}}},
                   .listed_macs = listed_macs};
    PortBinder(netlink_, steering_).bind_ports(netlink_.list_links(), networks);
  };
  const auto count_entries = [&] {
    return std::ranges::count(netlink_.list_fdb_entries(), kFurtherMac, &FdbEntry::mac);
  };
  for (const std::function<void()>& end_exclusive_use : std::vector<std::function<void()>>{
           [&] {
             bind_ports({kFurtherMac}, {kFurtherMac, kFurtherMac});
           },
           [&] { bind_ports({}, {}); }, [&] { remove_further_entries(netlink_, steering_); }}) {
    bind_ports({kFurtherMac}, {kFurtherMac});
    EXPECT_EQ(count_entries(), 1);
    end_exclusive_use();
    EXPECT_EQ(count_entries(), 0);
  }
}

TEST_P(OwnerChangeTest, HandBackSplitsEachDirectionAtOnePacket) {
  steering_.set_owner(kOwnerDaemon);
  const Sequences sent = run_under_traffic([&] { run_change(kOwnerKernel); });
  expect_split(sent, relay_, uplink_);
  expect_split(sent, socket_, guest_);
}

TEST_P(OwnerChangeTest, HandBackHoldsOnlyTheFramesAndBroadcastCopiesForAnUnflushedPeer) {
  add_other_peer();
  steering_.set_owner(kOwnerDaemon);
  RunningChange change;
  ASSERT_EQ(change.start_change(kOwnerKernel), "");
  const auto send_frames = [&](uint32_t sequence) {
    for (const uint64_t destination : {kRemoteMac, kOtherRemoteMac, wire::kBroadcastMac}) {
      send_guest_frame(destination, sequence++);
    }
  };
  send_frames(0);
  EXPECT_THAT(read_sequences(uplink_), IsEmpty());
  change.report_flush(kOtherPeerAddress);
  send_frames(3);
  using ByPeer = std::map<uint32_t, Sequences>;
  EXPECT_EQ(wait_for_uplink_packets(4), (ByPeer{{kOtherPeerAddress, {1, 2, 4, 5}}}));
  change.report_flush(kPeerAddress);
  EXPECT_EQ(wait_for_uplink_packets(4), (ByPeer{{kPeerAddress, {0, 2, 3, 5}}}));
}

TEST_P(OwnerChangeTest, TakeOverDrainsAnUnmeasuredPeerForAPacketsLifetimeAndNoOtherPeer) {
  RunningChange change;
  const auto schedule = change.get_change().get_schedule();
  const protocol::Time send_time = std::chrono::steady_clock::now();
  send_guest_frame(wire::kBroadcastMac, 0);
  ASSERT_EQ(change.start_change(kOwnerDaemon, /*unmeasured_peer=*/kPeerAddress), "");
  const protocol::Time change_time = std::chrono::steady_clock::now();
  change.wait_for_result();
  EXPECT_GE(schedule->get_release_time(kPeerAddress, change_time), send_time + 2s);
  EXPECT_LT(schedule->get_release_time(kOtherPeerAddress, change_time), send_time + 2s);
}

TEST_P(OwnerChangeTest, ChangeThatWouldFillTheHoldLeavesEveryPacketToOldOwner) {
  const Sequences sent = run_under_traffic([&] {
    RunningChange change(/*capacity_bytes=*/10'000);
    EXPECT_THAT(change.start_change(kOwnerDaemon, /*unmeasured_peer=*/kPeerAddress),
                ::testing::HasSubstr("the frames for 192.0.2.2 must wait 2000 ms"));
  });
  EXPECT_EQ(steering_.get_owner(), kOwnerKernel);
  EXPECT_EQ(read_sequences(uplink_), sent);
  EXPECT_EQ(read_sequences(guest_), sent);
}

TEST_P(OwnerChangeTest, ChangeOfAClassifierThatIsBeingRemovedFails) {
  steering_.get_state().is_being_removed = true;
  EXPECT_NE(RunningChange().start_change(kOwnerDaemon), "");
  EXPECT_EQ(steering_.get_owner(), kOwnerKernel);
}

// Receive packet steering cannot be stalled at will, so the test counts a packet as in a backlog.
TEST_P(OwnerChangeTest, GateStaysClosedWhileAReleasedPacketIsInABacklog) {
  const auto hold = close_host_gate();
  write_frame(uplink_, make_vxlan_packet(1));
  hold->open_gate(kHostHoldIndex);
  EXPECT_EQ(steering_.get_state().gate, 0);

  hold->close_gate(kHostHoldIndex);
  steering_.get_state().gate += kHoldBacklogIncrement;
  const auto start_time = std::chrono::steady_clock::now();
  hold->open_gate(kHostHoldIndex);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 200ms);
  EXPECT_EQ(steering_.get_state().gate, 0);
}

TEST_P(OwnerChangeTest, ClosedGateOfAnEndedProcessPassesPackets) {
  close_host_gate();
  steering_.get_state().gate = kHoldActive;
  write_frame(uplink_, make_vxlan_packet(5));
  EXPECT_EQ(read_sequences(guest_), Sequences{5});
}

TEST_P(OwnerChangeTest, ClosedGateHoldsTenantPacketsAndPassesControlMessages) {
  const auto hold = close_host_gate();
  write_frame(uplink_, make_vxlan_packet(1));
  write_frame(uplink_, make_vxlan_packet(2, {0xFF, 0xFF, 0xFF}));
  EXPECT_EQ(read_sequences(socket_), Sequences{2});
  EXPECT_THAT(read_sequences(guest_), IsEmpty());
  hold->open_gate(kHostHoldIndex);
  EXPECT_EQ(read_sequences(guest_), Sequences{1});
}

TEST_P(OwnerChangeTest, HeldOffloadPacketsAndVlanFramesEqualThoseThatPassDirectly) {
  const auto exchange_frames = [&](const std::function<void()>& release_frames) {
    Buffer tcp_header(20);
    tcp_header[12] = 5 << 4;
    PacketBuilder tcp = PacketBuilder(10000).add_bytes(tcp_header).add_ipv4({.protocol = 6});
    write_frame(guest_, PacketBuilder(tcp).add_ethernet(kRemoteMac, kGuestMac).build(),
                {1, 1, 54, 1000, 34, 16});
    write_frame(guest_, tcp.add_vlan(9).add_ethernet(kRemoteMac, kGuestMac).build(),
                {1, 1, 58, 1000, 38, 16});
    write_frame(guest_, make_payload(1).add_vlan(9).add_ethernet(kRemoteMac, kGuestMac).build());
    release_frames();
    constexpr size_t kInnerFrameOffset = sizeof(OffloadHeader) + 50;
    std::vector<Buffer> frames;
    for (const Buffer& packet : read_packets(uplink_)) {
      if (packet.size() > kInnerFrameOffset + 6 &&
          wire::load_mac(&packet[kInnerFrameOffset]) == kRemoteMac) {
        frames.emplace_back(packet.begin() + kInnerFrameOffset, packet.end());
      }
    }
    return frames;
  };
  const std::vector<Buffer> expected = exchange_frames([] {});
  EXPECT_EQ(expected.size(), 21);
  steering_.set_owner(kOwnerDaemon);
  RunningChange change;
  ASSERT_EQ(change.start_change(kOwnerKernel), "");
  EXPECT_EQ(exchange_frames([&] {
              change.report_flush(kPeerAddress);
              change.report_flush(kOtherPeerAddress);
              EXPECT_GE(change.wait_for_result().held_count, 3);
            }),
            expected);
}

TEST_P(OwnerChangeTest, LaterProcessFindsTheStateThroughTheAttachments) {
  steering_.set_owner(kOwnerDaemon);
  const std::optional<Steering> found = Steering::find_classifier();
  EXPECT_TRUE(found && found->get_owner() == kOwnerDaemon);
  Steering::remove_classifier(netlink_);
  EXPECT_FALSE(Steering::find_classifier());
}

TEST_P(OwnerChangeTest, ClassifierOfRelease020IsRefusedByName) {
  EXPECT_FALSE(is_daemon_owner());
  const std::array<bpf_insn, 2> instructions{
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = -1}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "overlay_steer", "MIT",
                                             instructions.data(), instructions.size(), nullptr));
  attach_program(program.get(), if_nametoindex("guest"), {"overlay_steer", false, 0x4f56},
                 GetParam());
  EXPECT_THAT(is_daemon_owner, ::testing::ThrowsMessage<RefusalError>(
                                   ::testing::ContainsRegex("release 0.2.0.*release 0.4.0")));
}

TEST_P(OwnerChangeTest, AttachingAnUnchangedDeviceDoesNotReplaceItsMapElement) {
  const int ifindex = static_cast<int>(if_nametoindex("guest"));
  SteeringDevice device = steering_.list_devices().at(ifindex);
  const FileDescriptor map = open_map(find_program(ifindex, kIngressSite).get(), "device_map");
  ASSERT_EQ(bpf_map_freeze(map.get()), 0);
  EXPECT_NO_THROW(steering_.attach_device(ifindex, device));
  ++device.vni;
  EXPECT_THROW(steering_.attach_device(ifindex, device), std::runtime_error);
}

TEST_P(OwnerChangeTest, AHoldDeviceEndsWithItsDescriptor) {
  const std::shared_ptr<PortHold> hold = steering_.map_port_hold();
  *hold = {.gate = kHoldActive, .port_ifindex = if_nametoindex("guest")};
  {
    HoldDevice device(netlink_, steering_, "hold", /*has_offloads=*/false);
    steering_.set_hold_device(kPortHoldDevice, device.get_ifindex());
    write_frame(uplink_, make_vxlan_packet(0));
    EXPECT_THAT(read_sequences(guest_), IsEmpty());
  }
  write_frame(uplink_, make_vxlan_packet(1));
  EXPECT_EQ(read_sequences(guest_), Sequences{1});
}

TEST_P(OwnerChangeTest, AHeldFrameReturnsOnlyToItsOwnPort) {
  const std::shared_ptr<PortHold> hold = steering_.map_port_hold();
  HoldDevice device(netlink_, steering_, "hold", /*has_offloads=*/false);
  steering_.set_hold_device(kPortHoldDevice, device.get_ifindex());
  *hold = {.gate = kHoldActive, .port_ifindex = if_nametoindex("guest")};
  write_frame(uplink_, make_vxlan_packet(0));
  *hold = {};
  Buffer buffer(HoldDevice::kMaxPacketSize);
  const std::span<uint8_t> packet = device.read_packet(buffer);
  ASSERT_FALSE(packet.empty());
  for (const char* port_name : {"uplink", "guest"}) {
    steering_.attach_device(device.get_ifindex(),
                            {.role = kRolePortHold, .tunnel_ifindex = if_nametoindex(port_name)});
    device.write_packet(packet);
  }
  EXPECT_THAT(read_sequences(uplink_), IsEmpty());
  EXPECT_EQ(read_sequences(guest_), Sequences{0});
}

// SetUp() has added the clsact qdiscs, so this holds for both hooks.
TEST_P(OwnerChangeTest, DetachingAndAttachingUnderTrafficLosesNothing) {
  const Sequences sent = run_under_traffic([&] {
    for (int round = 0; round < 3; ++round) {
      for (const char* name : {"uplink", "guest", "vx7"}) {
        detach_program(if_nametoindex(name), kIngressSite);
        detach_program(if_nametoindex(name), kEgressSite);
      }
      attach_devices();
    }
  });
  EXPECT_EQ(read_sequences(uplink_), sent);
  EXPECT_EQ(read_sequences(guest_), sent);
}

class ClsactQdiscTest : public OwnerChangeTest {
 protected:
  void SetUp() override {
    OwnerChangeTest::SetUp();
    run_shell("for name in uplink guest vx7; do tc qdisc delete dev $name clsact; done");
  }

  void add_qdiscs(const std::vector<const char*>& names) {
    std::vector<int> ifindexes;
    std::ranges::transform(names, std::back_inserter(ifindexes), if_nametoindex);
    RunningChange change;
    for (const int ifindex : ifindexes) {
      change.get_change().add_clsact_qdisc(ifindex);
      EXPECT_THAT(netlink_.list_qdiscs(ifindex), ::testing::Contains("clsact"));
    }
  }
};

TEST_P(ClsactQdiscTest, AddingThemUnderTrafficKeepsEveryPacketInOrder) {
  const Sequences sent = run_under_traffic([&] { add_qdiscs({"uplink", "vx7", "guest"}); });
  EXPECT_EQ(read_sequences(uplink_), sent);
  EXPECT_EQ(read_sequences(guest_), sent);
}

TEST_P(ClsactQdiscTest, BacklogOfAShaperIsDeliveredFirst) {
  run_shell("tc qdisc add dev guest root tbf rate 200kbit burst 1600 limit 1mb");
  Sequences sent(200);
  std::iota(sent.begin(), sent.end(), 0);
  for (const uint32_t sequence : sent) {
    write_frame(uplink_, make_vxlan_packet(sequence));
  }
  add_qdiscs({"guest"});
  EXPECT_EQ(read_sequences(guest_), sent);
}

TEST_P(ClsactQdiscTest, DeviceWhoseBacklogWouldBeDroppedGetsNone) {
  run_shell("tc qdisc add dev guest root tbf rate 8kbit burst 1600 limit 1mb");
  for (uint32_t sequence = 0; sequence < 2000; ++sequence) {
    write_frame(uplink_, make_vxlan_packet(sequence));
  }
  const int ifindex = static_cast<int>(if_nametoindex("guest"));
  EXPECT_THAT(
      [&] { RunningChange().get_change().add_clsact_qdisc(ifindex); },
      ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("guest would lose")));
  EXPECT_THAT(netlink_.list_qdiscs(ifindex), ::testing::Not(::testing::Contains("clsact")));
}

INSTANTIATE_TEST_SUITE_P(Clsact, ClsactQdiscTest, ::testing::Values(HookType::kClsact));
INSTANTIATE_TEST_SUITE_P(BothHooks, OwnerChangeTest,
                         ::testing::Values(HookType::kTcx, HookType::kClsact));

}  // namespace
}  // namespace overlay::adopt
