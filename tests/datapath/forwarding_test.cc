#include "tests/datapath/pair_test.h"
#include "wire/directed_copy.h"

namespace overlay::testing {
namespace {

using Isolation = PairTest<STAGE_SWITCHED>;

TEST_F(Isolation, TenantsWithTheSameAddressesNeverMeet) {
  fleet.set_network(kVni + 1);
  TestVm& local_twin = fleet.add_vm(0, {}, kVni + 1, receiver.mac);
  TestVm& remote_twin = fleet.add_vm(1, {}, kVni + 1, sender.mac);
  send_frame();
  sent_frames.push_back(sender.make_frame(wire::kBroadcastMac));
  fleet.send_frame(sender, sent_frames.back());
  expect_all_delivered();
  EXPECT_THAT(local_twin.received_frames, IsEmpty());
  EXPECT_THAT(remote_twin.received_frames, IsEmpty());
}

TEST_F(Isolation, AGuestCannotUseAnotherSourceAddress) {
  const TestVm& neighbor = fleet.add_vm(0);
  fleet.send_frame(sender, neighbor.make_frame(receiver.mac));
  fleet.send_frame(
      sender, PacketBuilder(46).add_ethernet(receiver.mac, sender.mac | wire::kGroupBit).build());
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropSpoofedSource), 2);
  expect_all_delivered();
}

TEST_F(Isolation, AHostCannotSendAsAnotherHostsVm) {
  for (int source_host : {2, 9}) {
    fleet.inject_datagram(
        encapsulate_frame(source_host, 1, kVxlan, kVni, sender.make_frame(receiver.mac)));
  }
  fleet.advance(3s);
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropUnknownSource), 2);
  EXPECT_THAT(receiver.received_frames, IsEmpty());
}

TEST_F(Isolation, AControlPacketIsNeverDeliveredToAGuest) {
  Datagram datagram = encapsulate_frame(0, 1, kGeneve, kVni, sender.make_frame(receiver.mac));
  datagram.payload[1] = 0x80;
  fleet.inject_datagram(datagram);
  EXPECT_THAT(receiver.received_frames, IsEmpty());
}

TEST_F(Isolation, ABatchOfBothFormatsKeepsItsOrderAroundMalformedPackets) {
  constexpr size_t kPacketCount = 2 * datapath::kBatchSize;
  for (size_t index = 0; index < kPacketCount; ++index) {
    const Buffer frame = sender.make_frame(receiver.mac, 100, index);
    Datagram datagram = encapsulate_frame(0, 1, index % 3 == 0 ? kGeneve : kVxlan, kVni, frame);
    // Only the second batch is damaged, so that it meets the results of a valid one.
    if (index >= datapath::kBatchSize && index % 7 == 1) {
      datagram.payload.resize(4);
    } else {
      sent_frames.push_back(frame);
    }
    fleet.get_host(1).inbox.push_back(datagram);
  }
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropMalformed), kPacketCount - sent_frames.size());
}

TEST_F(Isolation, ATenantsOwnTunnelPacketIsOnlyPayload) {
  send_frame();
  fleet.advance(1ms);
  const Buffer request = find_messages(MessageType::kLeaseRequest).at(0).payload;
  sent_frames.push_back(PacketBuilder(0)
                            .add_bytes(request)
                            .add_udp(wire::kFirstLanePort, 6081)
                            .add_ipv4({get_address(0), get_address(1)})
                            .add_ethernet(receiver.mac, sender.mac)
                            .build());
  fleet.send_frame(sender, sent_frames.back());
  expect_all_delivered();
  EXPECT_THAT(find_messages(MessageType::kLeaseReply),
              SizeIs(find_messages(MessageType::kLeaseRequest).size()));
}

TEST_F(Isolation, HeldFramesOfADeletedNetworkNeverReachTheNextUserOfItsVni) {
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame();
  schema::Network successor;
  successor.set_name("another tenant");
  fleet.get_engine(0).detach_port(sender.port_id);
  fleet.get_engine(1).detach_port(receiver.port_id);
  fleet.set_network(kVni, successor);
  fleet.add_vm(0, {}, kVni, sender.mac);
  const TestVm& new_receiver = fleet.add_vm(1, {}, kVni, receiver.mac);
  forward_link.blocked_formats = 0;
  fleet.advance(3s);
  EXPECT_THAT(new_receiver.received_frames, IsEmpty());
}

TEST(Policy, TheFirstMatchingRuleDecidesInEveryFormatAndLocally) {
  schema::Network network;
  network.set_default_deny(true);
  schema::Rule& denial = *network.add_rules();
  denial.set_source_tag(1);
  denial.set_destination_tag(9);
  schema::Rule& permission = *network.add_rules();
  permission.set_source_tag(2);
  permission.set_allow(true);
  const struct {
    std::vector<uint32_t> source_tags;
    std::vector<uint32_t> destination_tags;
    bool expects_delivery;
  } cases[] = {{{2}, {9}, true},
               {{2, 1}, {8, 9}, false},
               {{1, 2}, {8}, true},
               {{3}, {}, false},
               {{}, {2}, false}};
  for (const auto& [stage, destination_host] :
       {std::pair(STAGE_LEGACY, 1), {STAGE_CONTRACTED, 1}, {STAGE_LEGACY, 0}}) {
    TestFleet fleet(2, stage);
    fleet.set_network(kVni, network);
    for (const auto& test_case : cases) {
      TestVm& source = fleet.add_vm(0, test_case.source_tags);
      const TestVm& destination = fleet.add_vm(destination_host, test_case.destination_tags);
      fleet.send_frame(source, source.make_frame(destination.mac));
      fleet.advance(10ms);
      EXPECT_EQ(destination.received_frames.size(), test_case.expects_delivery)
          << "stage " << stage << ", host " << destination_host << ", case " << &test_case - cases;
    }
    EXPECT_EQ(fleet.get_counter(destination_host, Counter::kDropPolicy), 3);
  }
}

using Broadcast = PairTest<STAGE_SWITCHED>;

TEST_F(Broadcast, EachHostGetsOneCopyInItsOwnFormat) {
  fleet.set_stage(2, STAGE_LEGACY);
  const std::vector<const TestVm*> members = {&receiver, &fleet.add_vm(0), &fleet.add_vm(1),
                                              &fleet.add_vm(2)};
  const Buffer frame = sender.make_frame(wire::kBroadcastMac);
  fleet.send_frame(sender, frame);
  fleet.advance(100ms);
  for (const TestVm* member : members) {
    EXPECT_THAT(member->received_frames, ElementsAre(frame));
  }
  EXPECT_THAT(sender.received_frames, IsEmpty());
  EXPECT_THAT(find_tenant_frames(kGeneve),
              ElementsAre(::testing::Field(&Datagram::destination, 1)));
  EXPECT_THAT(find_tenant_frames(kVxlan), ElementsAre(::testing::Field(&Datagram::destination, 2)));
}

class WideBroadcast : public ::testing::Test {
 protected:
  WideBroadcast() {
    for (int host = 1; host < 21; ++host) {
      members.push_back(&fleet.add_vm(host));
    }
  }

  size_t count_receivers() {
    fleet.advance(100ms);
    return std::ranges::count_if(members, [](auto* vm) { return !vm->received_frames.empty(); });
  }

  TestFleet fleet{21, STAGE_SWITCHED};
  TestVm& sender = fleet.add_vm(0);
  std::vector<TestVm*> members;
  datapath::Engine& engine = fleet.get_engine(0);
};

TEST_F(WideBroadcast, TakesSeveralPollsAndPrecedesItsPortsLaterFrames) {
  const Buffer first = sender.make_frame(wire::kBroadcastMac, 100, 1);
  const Buffer second = sender.make_frame(wire::kBroadcastMac, 100, 2);
  sender.queued_frames.push_back(first);
  fleet.send_frame(sender, second);
  EXPECT_EQ(count_receivers(), 8);
  while (engine.has_unsent_frames(sender.port_id)) {
    EXPECT_NE(engine.poll_port(sender.port_id), 0);
  }
  fleet.advance(100ms);
  for (const TestVm* member : members) {
    EXPECT_THAT(member->received_frames, ElementsAre(first, second));
  }
}

TEST_F(WideBroadcast, ATableChangeSendsOnlyTheCopyForTheChangedHost) {
  const Buffer frame = sender.make_frame(wire::kBroadcastMac);
  fleet.send_frame(sender, frame);
  fleet.add_vm(1);
  EXPECT_EQ(count_receivers(), 9);
  EXPECT_THAT(members.front()->received_frames, ElementsAre(frame));
  while (engine.has_unsent_frames(sender.port_id)) {
    engine.poll_port(sender.port_id);
  }
  fleet.advance(100ms);
  for (const TestVm* member : members) {
    EXPECT_THAT(member->received_frames, ElementsAre(frame));
  }
}

TEST_F(WideBroadcast, ContinuesAfterTheRemovalOfAHost) {
  fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
  schema::TableUpdate update;
  update.add_removed_hosts(get_address(2));
  schema::VmKey& vm = *update.add_removed_vms();
  vm.set_vni(kVni);
  vm.set_mac(members[1]->mac);
  engine.apply_tables(update);
  while (engine.has_unsent_frames(sender.port_id)) {
    engine.poll_port(sender.port_id);
  }
  members.erase(members.begin() + 1);
  EXPECT_EQ(count_receivers(), members.size());
}

TEST_F(WideBroadcast, IsFinishedBeforeItsNetworkChanges) {
  fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
  fleet.set_network(kVni);
  EXPECT_FALSE(engine.has_unsent_frames(sender.port_id));
  EXPECT_EQ(count_receivers(), members.size());
}

TEST_F(WideBroadcast, IsFinishedBeforeItsSenderIsRemoved) {
  fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac));
  schema::TableUpdate update;
  schema::VmKey& vm = *update.add_removed_vms();
  vm.set_vni(kVni);
  vm.set_mac(sender.mac);
  engine.apply_tables(update);
  EXPECT_FALSE(engine.has_unsent_frames(sender.port_id));
  EXPECT_EQ(count_receivers(), members.size());
}

using Ecn = PairTest<STAGE_SWITCHED>;

TEST_F(Ecn, TheInnerFieldIsCopiedOutAndACongestionMarkIsCopiedIn) {
  forward_link.filter = [](Datagram& datagram) {
    datagram.ecn = datagram.is_tenant_frame() ? wire::kCongestionExperienced : wire::kNotEct;
    return true;
  };
  send_frame(100, {.traffic_class = wire::kEct0});
  send_frame(100, {.traffic_class = wire::kNotEct});
  fleet.advance(10ms);
  EXPECT_THAT(find_tenant_frames(kGeneve),
              ElementsAre(::testing::Field(&Datagram::ecn, wire::kEct0),
                          ::testing::Field(&Datagram::ecn, wire::kNotEct)));
  EXPECT_THAT(receiver.received_frames,
              ElementsAre(sender.make_frame(receiver.mac, 100, 0,
                                            {.traffic_class = wire::kCongestionExperienced})));
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropEcn), 1);
}

TEST_F(Ecn, OnlyTheUnusedCombinationsOfRfc6040AreCounted) {
  std::vector<std::pair<int, int>> counted_pairs;
  for (uint8_t inner = 0; inner <= wire::kEcnMask; ++inner) {
    for (uint8_t outer = 0; outer <= wire::kEcnMask; ++outer) {
      forward_link.filter = [outer](Datagram& datagram) {
        datagram.ecn = outer;
        return true;
      };
      send_frame(100, {.traffic_class = inner});
      fleet.advance(10ms);
      if (fleet.get_counter(1, Counter::kEcnUnused) > counted_pairs.size()) {
        counted_pairs.emplace_back(inner, outer);
      }
    }
  }
  using ::testing::Pair;
  EXPECT_THAT(
      counted_pairs,
      ElementsAre(Pair(wire::kNotEct, wire::kEct1), Pair(wire::kNotEct, wire::kEct0),
                  Pair(wire::kNotEct, wire::kCongestionExperienced), Pair(wire::kEct1, wire::kEct0),
                  Pair(wire::kCongestionExperienced, wire::kEct1)));
}

using HoldFairness = PairTest<STAGE_SWITCHED>;

TEST_F(HoldFairness, AFloodTowardADeadPeerEvictsNoOtherVmsFrames) {
  TestVm& flooder = fleet.add_vm(0);
  const TestVm& unreachable = fleet.add_vm(2);
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  for (int index = 0; index < 5000; ++index) {
    fleet.send_frame(flooder, flooder.make_frame(unreachable.mac, 1000));
    if (index % 50 == 0) {
      send_frame(1000);
    }
  }
  EXPECT_GT(fleet.get_counter(0, Counter::kDropHoldOverflow), 3900);
  expect_all_delivered();
}

TEST_F(HoldFairness, AStalledGuestDelaysNoOtherPortAndKeepsItsNewestFrames) {
  TestVm& stalled = fleet.add_vm(1);
  stalled.is_stalled = true;
  // The lanes spread over the source ports, which holds a frame for a round trip.
  send_stream(200ms, 100us);
  fleet.advance(1ms);
  Buffer last_frame;
  for (int index = 0; index < 3000; ++index) {
    last_frame = sender.make_frame(stalled.mac, 1000, index);
    fleet.send_frame(sender, last_frame);
    send_frame();
    fleet.advance(101us);
    ASSERT_EQ(receiver.received_frames.size(), sent_frames.size());
  }
  stalled.is_stalled = false;
  fleet.advance(100ms);
  EXPECT_EQ(stalled.received_frames.size() + fleet.get_counter(1, Counter::kDropPortOverflow),
            3000);
  ASSERT_GT(stalled.received_frames.size(), 500);
  EXPECT_EQ(stalled.received_frames.back(), last_frame);
}

class SlowGuest : public HoldFairness {
 protected:
  /// Each millisecond, `sent_count` frames of 1,000 bytes are sent, and the guest accepts 10.
  void send_to_slow_guest(Duration duration, int sent_count) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(1ms)) {
      receiver.free_buffer_count = 10;
      for (int index = 0; index < sent_count; ++index) {
        send_frame(1000);
      }
    }
  }
};

TEST_F(SlowGuest, LosesNoFrameOfABurstBeyondTheHoldCapacity) {
  send_to_slow_guest(3s, 1);
  send_to_slow_guest(30ms, 100);
  send_to_slow_guest(400ms, 0);
  expect_all_delivered();
}

TEST_F(SlowGuest, HasABoundedQueueUnderALastingFlood) {
  send_to_slow_guest(3s, 1);
  send_to_slow_guest(2s, 12);
  send_to_slow_guest(1s, 50);
  send_to_slow_guest(900ms, 0);
  EXPECT_EQ(receiver.received_frames.back(), sent_frames.back());
  EXPECT_GT(fleet.get_counter(1, Counter::kDropPortOverflow), 0);
}

}  // namespace
}  // namespace overlay::testing
