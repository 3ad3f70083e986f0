// The test's guest is the network.
#include <gmock/gmock.h>

#include "io/arp.h"
#include "io/tap/fragment_buffer.h"
#include "tests/io/test_guest.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr wire::Ipv4Address kHost = 0x0A000002;
constexpr wire::Ipv4Address kPeer = 0x0A000001;
constexpr wire::Ipv4Address kGateway = 0x0A0000FE;
constexpr wire::MacAddress kHostMac = 0x02000A000002;
constexpr wire::MacAddress kPeerMac = 0x020000000077;

wire::Bytes get_ip_packet(const Buffer& frame) {
  return wire::Bytes(frame).subspan(wire::kEthernetHeaderSize);
}

Buffer make_datagram(const Buffer& payload, uint16_t source_port = wire::kFirstLanePort,
                     uint16_t destination_port = 4789) {
  return PacketBuilder(0)
      .add_bytes(payload)
      .add_udp(source_port, destination_port)
      .add_ipv4({.source = kPeer, .destination = kHost, .traffic_class = 0xFE})
      .add_ethernet(kHostMac, kPeerMac)
      .build();
}

std::vector<Buffer> make_fragments(const Buffer& payload, uint16_t identification) {
  Buffer frame = make_datagram(payload);
  wire::Ipv4Header header = wire::parse_ipv4_header(get_ip_packet(frame)).value();
  header.identification = identification;
  header.fragment_field = 0;
  wire::write_ipv4_header(&frame[wire::kEthernetHeaderSize], header);
  std::vector<Buffer> fragments;
  wire::fragment_ipv4(frame, 1514,
                      [&](wire::Bytes bytes) { fragments.push_back(to_buffer(bytes)); });
  return fragments;
}

Buffer make_arp(const io::ArpPacket& packet, wire::MacAddress destination) {
  Buffer frame = PacketBuilder(0).add_ethernet(destination, packet.sender_mac).resize(60).build();
  io::write_arp_packet(&frame[wire::kEthernetHeaderSize], packet);
  return frame;
}

Buffer make_icmp_error(uint8_t code, const Buffer& quoted_frame) {
  Buffer icmp = PacketBuilder(0)
                    .add_bytes(to_buffer(get_ip_packet(quoted_frame)))
                    .add_bytes({wire::kIcmpUnreachable, code, 0, 0, 0, 0, 0, 0})
                    .build();
  wire::store_big_endian(&icmp[2], wire::compute_checksum(icmp));
  return PacketBuilder(0)
      .add_bytes(icmp)
      .add_ipv4({.source = kGateway, .destination = kHost, .protocol = wire::kProtocolIcmp})
      .add_ethernet(kHostMac, kPeerMac)
      .build();
}

class VhostUplinkTest : public ::testing::Test {
 protected:
  void start_host(const io::EthernetConfig& ethernet = {.next_hop_mac = kPeerMac}) {
    config_.device = io::VhostUserUplinkConfig{{directory_ / "uplink.sock"}, {}, ethernet};
    uplinks_ = start_uplinks(io::create_uplinks(config_), poller_);
    network_.attach_device(directory_ / "uplink.sock");
  }

  /// Polls every worker twice, and returns what `worker_index` has received so far.
  const std::vector<ReceivedPacket>& poll_workers(size_t worker_index = 0) {
    for (size_t index = 0; index < 2 * uplinks_.size(); ++index) {
      receive_batch(*uplinks_[index % uplinks_.size()], received_[index % uplinks_.size()]);
    }
    return received_[worker_index];
  }

  std::vector<Buffer> take_sent_payloads() {
    std::vector<Buffer> payloads;
    for (const Buffer& frame : network_.take_received_frames()) {
      payloads.push_back(to_buffer(wire::parse_ipv4_udp(get_ip_packet(frame)).value().payload));
    }
    return payloads;
  }

  const Buffer payload_ = make_frame(101);
  TemporaryDirectory directory_;
  io::Poller poller_;
  io::UplinkConfig config_ = {.address = kHost};
  Uplinks uplinks_;
  TestGuest network_{poller_};
  std::array<std::vector<ReceivedPacket>, 3> received_;
};

TEST_F(VhostUplinkTest, WritesOuterHeadersForEverySize) {
  start_host();
  for (size_t size = 20; size < 1600; ++size) {
    const wire::Format format = size % 4 < 2 ? wire::kVxlan : wire::kGeneve;
    const Buffer payload = make_frame(size, size);
    network_.post_buffers(1);
    ASSERT_EQ(send_packet(*uplinks_[0], make_outbound(payload, kPeer, format, 5, wire::kEct0)), 0);
    const Buffer frame = network_.take_received_frames().at(0);
    ASSERT_EQ(to_buffer(wire::Bytes(frame).first(14)),
              (Buffer{2, 0, 0, 0, 0, 0x77, 2, 0, 10, 0, 0, 2, 8, 0}));
    const wire::UdpDatagram datagram = wire::parse_ipv4_udp(get_ip_packet(frame)).value();
    ASSERT_EQ(datagram.ip.source, kHost);
    ASSERT_EQ(datagram.ip.destination, kPeer);
    ASSERT_EQ(datagram.ip.traffic_class, wire::kEct0);
    ASSERT_EQ(datagram.ip.fragment_field, wire::kDontFragment);
    ASSERT_EQ(datagram.ip.total_size, frame.size() - 14);
    ASSERT_EQ(datagram.source_port, wire::kFirstLanePort + 5);
    ASSERT_EQ(datagram.destination_port, wire::kFormatInfo[format].udp_port);
    ASSERT_EQ(to_buffer(datagram.payload), payload);
    ASSERT_EQ(wire::load_big_endian<uint16_t>(&frame[40]) != 0, format == wire::kGeneve);
  }
}

TEST_F(VhostUplinkTest, ReceivesValidDatagramsAndCountsCorruptOnes) {
  start_host();
  Buffer padded = make_datagram(payload_, 1234, 6081);
  padded.resize(padded.size() + 9);
  network_.transmit_frame(padded);
  for (const size_t offset : {24, 38, 40}) {  // IP checksum, UDP length, UDP checksum.
    Buffer corrupt = make_datagram(payload_);
    corrupt[offset] ^= 1;
    network_.transmit_frame(corrupt);
  }
  network_.transmit_frame(make_datagram(payload_, 1234, 53));
  EXPECT_THAT(poll_workers(),
              ElementsAre(ReceivedPacket{payload_, kPeer, 1234, wire::kGeneve, wire::kEct0}));
  EXPECT_EQ(get_counter(*uplinks_[0], "drop_invalid_packet"), 3);
}

TEST_F(VhostUplinkTest, ReassemblesOuterFragmentsInTheOrderOfCompletion) {
  start_host();
  const std::array payloads = {make_frame(1500, 1), make_frame(4000, 2), payload_};
  const std::vector<Buffer> first = make_fragments(payloads[0], 1);
  const std::vector<Buffer> second = make_fragments(payloads[1], 2);
  std::vector<Buffer> corrupt = make_fragments(payloads[0], 3);
  corrupt.at(0)[40] ^= 1;  // UDP checksum.
  for (const Buffer& frame :
       {second.at(2), first.at(0), first.at(0), second.at(0), first.at(1), corrupt.at(0),
        corrupt.at(1), second.at(1), make_datagram(payload_)}) {
    network_.transmit_frame(frame);
  }
  const std::vector<ReceivedPacket>& packets = poll_workers();
  ASSERT_THAT(packets, SizeIs(payloads.size()));
  for (size_t index = 0; index < payloads.size(); ++index) {
    EXPECT_EQ(packets[index].payload, payloads[index]);
  }
  EXPECT_EQ(get_counter(*uplinks_[0], "drop_invalid_packet"), 1);
  EXPECT_EQ(get_counter(*uplinks_[0], "drop_incomplete_datagram"), 1);
}

TEST_F(VhostUplinkTest, StaleOuterFragmentCompletesNoLaterDatagramWithItsIdentification) {
  start_host();
  network_.transmit_frame(make_fragments(make_frame(1500, 1), 1).at(1));
  for (uint64_t count = 0; count <= io::tap::FragmentBuffer::kMaxFrameDistance; count += 64) {
    for (int index = 0; index < 64; ++index) {
      network_.transmit_frame(make_datagram(payload_));
    }
    poll_workers();
  }
  const Buffer payload = make_frame(1500, 2);
  for (const Buffer& frame : make_fragments(payload, 1)) {
    network_.transmit_frame(frame);
  }
  EXPECT_EQ(poll_workers().back().payload, payload);
  EXPECT_EQ(get_counter(*uplinks_[0], "drop_incomplete_datagram"), 1);
}

TEST_F(VhostUplinkTest, HandoverKeepsOuterFragmentsForAnotherWorker) {
  config_.worker_count = 2;
  start_host();
  const Buffer payload = make_frame(1500);
  const std::vector<Buffer> fragments = make_fragments(payload, 1);
  network_.transmit_frame(fragments.at(0));
  poll_workers();
  hand_over(uplinks_, config_, poller_);
  network_.transmit_frame(fragments.at(1));
  EXPECT_THAT(poll_workers(1), ElementsAre(ReceivedPacket{payload, kPeer, wire::kFirstLanePort,
                                                          wire::kVxlan, wire::kEct0}));
}

TEST_F(VhostUplinkTest, QueuesInOrderWhileTheRingIsFull) {
  start_host();
  io::Uplink& uplink = *uplinks_[0];
  network_.post_buffers(1);
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(send_packet(uplink, make_outbound(make_frame(60, index), kPeer)), 0);
  }
  EXPECT_TRUE(uplink.is_congested());
  poller_.dispatch_events({});
  EXPECT_TRUE(uplink.enable_notifications());
  network_.post_buffers(3);
  EXPECT_GE(poller_.dispatch_events({}), 1);
  send_packet(uplink, make_outbound(make_frame(60, 3), kPeer));
  EXPECT_FALSE(uplink.is_congested());
  EXPECT_THAT(take_sent_payloads(), ElementsAre(make_frame(60, 0), make_frame(60, 1),
                                                make_frame(60, 2), make_frame(60, 3)));
}

TEST_F(VhostUplinkTest, QueuesAFullSizePacketForEveryLaneOfAThousandPeers) {
  start_host();
  const Buffer payload = make_frame(1572);
  EXPECT_EQ(uplinks_[0]->send(std::vector(1000 * wire::kLaneCount, make_outbound(payload, kPeer))),
            0);
}

TEST_F(VhostUplinkTest, AsksToBePolledWhenASendLeavesItCongested) {
  start_host();
  int readable_count = 0;
  uplinks_[0]->stop();
  uplinks_[0]->start(poller_, {[&] { ++readable_count; }});
  send_packet(*uplinks_[0], make_outbound(payload_, kPeer));
  ASSERT_TRUE(uplinks_[0]->enable_notifications());
  // The next send takes this buffer, which withdraws the request for a kick.
  network_.post_buffers(1);
  readable_count = 0;
  send_packet(*uplinks_[0], make_outbound(payload_, kPeer));
  EXPECT_EQ(readable_count, 1);
}

TEST_F(VhostUplinkTest, DeadLinkExpiresItsQueueAndStopsBlockingPorts) {
  start_host();
  send_packet(*uplinks_[0], make_outbound(payload_, kPeer));
  ASSERT_TRUE(wait_until(poller_, [&] { return !uplinks_[0]->is_congested(); }));
  EXPECT_EQ(get_counter(*uplinks_[0], "drop_link_timeout"), 1);
  send_packet(*uplinks_[0], make_outbound(payload_, kPeer));
  EXPECT_FALSE(uplinks_[0]->is_congested());
}

TEST_F(VhostUplinkTest, ResolvesPeersAndTheGatewayIndependently) {
  start_host({.prefix_length = 24, .gateway = kGateway});
  network_.post_buffers(100);
  send_packet(*uplinks_[0], make_outbound(payload_, kPeer));
  send_packet(*uplinks_[0], make_outbound(make_frame(60, 1), 0x0B000001));
  send_packet(*uplinks_[0], make_outbound(make_frame(60, 2), 0x0C000001));
  EXPECT_THAT(
      network_.take_received_frames(),
      ElementsAre(make_arp({io::kArpRequest, kHostMac, kHost, 0, kPeer}, wire::kBroadcastMac),
                  make_arp({io::kArpRequest, kHostMac, kHost, 0, kGateway}, wire::kBroadcastMac)));
  network_.transmit_frame(make_arp({io::kArpReply, kPeerMac, kGateway, kHostMac, kHost}, kHostMac));
  poll_workers();
  EXPECT_THAT(take_sent_payloads(), ElementsAre(make_frame(60, 1), make_frame(60, 2)));

  // The peer never answers: its request is repeated, and its packet expires.
  EXPECT_TRUE(wait_until(
      poller_, [&] { return get_counter(*uplinks_[0], "drop_unresolved_neighbor") == 1; }));
  EXPECT_GT(get_counter(*uplinks_[0], "arp_requests"), 2);
}

TEST_F(VhostUplinkTest, AnswersArpOnceAndTeachesEveryWorker) {
  config_.worker_count = 3;
  start_host({});
  network_.post_buffers(10);
  network_.transmit_frame(make_arp({io::kArpRequest, kPeerMac, kPeer, 0, kGateway}, kHostMac));
  network_.transmit_frame(make_arp({io::kArpRequest, kPeerMac, kPeer, 0, kHost}, kHostMac));
  poll_workers();
  EXPECT_THAT(network_.take_received_frames(),
              ElementsAre(make_arp({io::kArpReply, kHostMac, kHost, kPeerMac, kPeer}, kPeerMac)));
  send_packet(*uplinks_[2], make_outbound(payload_, kPeer));
  EXPECT_EQ(wire::load_mac(network_.take_received_frames().at(0).data()), kPeerMac);
}

TEST_F(VhostUplinkTest, ReportsAnIcmpErrorToTheWorkerThatSent) {
  config_.worker_count = 3;
  start_host();
  network_.post_buffers(1);
  send_packet(*uplinks_[2], make_outbound(payload_, kPeer, wire::kGeneve, 7));
  network_.transmit_frame(
      make_icmp_error(wire::kIcmpCodeFragmentationNeeded, network_.take_received_frames().at(0)));
  poll_workers();
  EXPECT_THAT(uplinks_[0]->receive_errors(), IsEmpty());
  const auto errors = uplinks_[2]->receive_errors();
  ASSERT_THAT(errors, SizeIs(1));
  EXPECT_EQ(errors[0].kind, datapath::UplinkError::Kind::kTooBig);
  EXPECT_EQ(errors[0].destination, kPeer);
  EXPECT_EQ(errors[0].lane, 7);
  EXPECT_EQ(errors[0].format, wire::kGeneve);
  EXPECT_EQ(to_buffer(errors[0].quoted_payload), payload_);
}

TEST_F(VhostUplinkTest, AnswersAFormatOutsideTheBuildWithPortUnreachable) {
  config_.formats = wire::to_set(wire::kVxlan);
  start_host();
  network_.post_buffers(1);
  const Buffer datagram = make_datagram(payload_, 1234, 6081);
  network_.transmit_frame(datagram);
  EXPECT_THAT(poll_workers(), IsEmpty());
  const Buffer reply = network_.take_received_frames().at(0);
  const Buffer expected = make_icmp_error(wire::kIcmpCodePortUnreachable, datagram);
  EXPECT_EQ(wire::parse_ipv4_header(get_ip_packet(reply)).value().destination, kPeer);
  EXPECT_EQ(Buffer(reply.begin() + 34, reply.end()), Buffer(expected.begin() + 34, expected.end()));
}

TEST_F(VhostUplinkTest, EveryWorkerSeesANearlyFullRingAsAnOverflow) {
  config_.worker_count = 2;
  start_host();
  for (const auto& [frame_count, is_overflow] : {std::pair(150, false), std::pair(250, true)}) {
    for (int index = 0; index < frame_count; ++index) {
      network_.transmit_frame(make_datagram(payload_));
    }
    const uint64_t token = uplinks_[0]->mark_backlog();
    EXPECT_EQ(uplinks_[1]->get_overflow_count() != 0, is_overflow);
    for (int round = 0; !uplinks_[0]->is_backlog_read(token); ++round) {
      ASSERT_LT(round, 10);
      poll_workers();
    }
  }
}

TEST_F(VhostUplinkTest, BacklogTokenCoversPacketsOnAnotherWorkersLink) {
  config_.worker_count = 2;
  start_host();
  ASSERT_EQ(wire::select_receive_worker(kPeer, wire::kFirstLanePort, 2), 1);
  for (uint32_t index = 0; index < 150; ++index) {
    network_.transmit_frame(make_datagram(make_frame(60, index)));
  }
  const uint64_t token = uplinks_[1]->mark_backlog();
  for (int round = 0; !uplinks_[1]->is_backlog_read(token); ++round) {
    ASSERT_LT(round, 10);
    poll_workers();
    network_.transmit_frame(make_datagram(payload_));
  }
  ASSERT_GE(received_[1].size(), 150);
  for (uint32_t index = 0; index < 150; ++index) {
    ASSERT_EQ(received_[1][index].payload, make_frame(60, index));
  }
  EXPECT_THAT(received_[0], IsEmpty());
}

TEST_F(VhostUplinkTest, AWorkerSleepsWhileItsBacklogTokenNeedsAnotherWorker) {
  config_.worker_count = 3;
  start_host();
  poll_workers();
  ASSERT_TRUE(uplinks_[2]->enable_notifications());
  const uint64_t token = uplinks_[1]->mark_backlog();
  EXPECT_TRUE(uplinks_[1]->is_waiting_for_workers(token));
  EXPECT_TRUE(uplinks_[1]->enable_notifications());

  receive_batch(*uplinks_[0], received_[0]);
  EXPECT_FALSE(uplinks_[1]->enable_notifications());
  EXPECT_TRUE(uplinks_[2]->enable_notifications()) << "a worker without links has no part in it";
  receive_batch(*uplinks_[1], received_[1]);
  EXPECT_TRUE(uplinks_[1]->is_backlog_read(token));
}

TEST_F(VhostUplinkTest, BacklogTokenSurvivesAStopAndAControlMessage) {
  start_host();
  network_.transmit_frame(make_datagram(payload_));
  uplinks_[0]->stop();
  const uint64_t token = uplinks_[0]->mark_backlog();
  uplinks_[0]->start(poller_, {});
  uplinks_[0]->mark_backlog();
  network_.synchronize_backend();
  uplinks_[0]->mark_backlog();
  EXPECT_FALSE(uplinks_[0]->is_backlog_read(token));
  EXPECT_THAT(poll_workers(), SizeIs(1));
  EXPECT_TRUE(uplinks_[0]->is_backlog_read(token));
}

TEST_F(VhostUplinkTest, HandoverKeepsNeighborsAndQueuedFrames) {
  config_.worker_count = 2;
  start_host({});
  network_.transmit_frame(make_arp({io::kArpReply, kPeerMac, kPeer, kHostMac, kHost}, kHostMac));
  poll_workers();
  send_packet(*uplinks_[0], make_outbound(make_frame(60, 1), kPeer));
  network_.transmit_frame(make_datagram(payload_));
  receive_batch(*uplinks_[0], received_[0]);

  hand_over(uplinks_, config_, poller_);
  network_.post_buffers(2);
  send_packet(*uplinks_[0], make_outbound(make_frame(60, 2), kPeer));
  EXPECT_THAT(take_sent_payloads(), ElementsAre(make_frame(60, 1), make_frame(60, 2)));
  EXPECT_THAT(poll_workers(1), SizeIs(1));
}

TEST_F(VhostUplinkTest, ImportRefusesAnotherAddressOrDeviceType) {
  start_host();
  io::UplinkConfig changed = config_;
  changed.address = kPeer;
  EXPECT_THROW(hand_over(uplinks_, changed, poller_), std::runtime_error);
  EXPECT_THROW(hand_over(uplinks_, {.address = kHost}, poller_), std::runtime_error);
}

}  // namespace
}  // namespace overlay::testing
