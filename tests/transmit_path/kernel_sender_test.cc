// Real engines beside a model of the classifier, in virtual time.
#include <random>

#include "datapath/adopted/packet_ring_reader.h"
#include "tests/transmit_path/adopted_pair.h"
#include "tests/transmit_path/classifier_model.h"

namespace overlay::testing {
namespace {

using Phase = ClassifierModel::Phase;

class KernelSenderTest : public ::testing::Test {
 protected:
  explicit KernelSenderTest(schema::Stage stage = STAGE_SWITCHED) : fleet(3, stage) {
    share_tables(fleet, 0, tables);
  }

  /// The payload has the frame's number.
  Buffer make_frame(uint16_t flow = 0, size_t payload_size = 64, const Ipv4Fields& fields = {}) {
    Buffer number(sizeof(uint32_t));
    wire::store_big_endian<uint32_t>(number.data(), sent_frames.size());
    return sent_frames.emplace_back(PacketBuilder(payload_size)
                                        .add_bytes(number)
                                        .add_udp(1000 + flow)
                                        .add_ipv4(fields)
                                        .add_ethernet(receiver.mac, sender.mac)
                                        .build());
  }
  /// The classifier punts it.
  Buffer make_fragment(uint16_t flow = 0) {
    return make_frame(flow, 64, {.fragment_field = wire::kMoreFragments});
  }

  void send_stream(Duration duration, Duration interval = 2ms, size_t payload_size = 64) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(interval)) {
      classifier.send_frame(make_frame(0, payload_size));
      poll_relay(fleet, sender);
    }
  }

  /// Also expects that the classifier sends the flow afterwards.
  void open_route(size_t payload_size = 64) {
    send_stream(50ms, 2ms, payload_size);
    const size_t punted_count = classifier.punted_count;
    send_stream(10ms, 2ms, payload_size);
    ASSERT_EQ(classifier.punted_count, punted_count);
  }

  void update_vm(const TestVm& vm, const std::function<void(schema::Vm&)>& edit) {
    schema::TableUpdate update;
    schema::Vm& entry = *update.add_vms();
    entry.set_vni(vm.vni);
    entry.set_mac(vm.mac);
    entry.set_host_address(get_address(vm.host));
    edit(entry);
    fleet.apply_tables(update);
  }

  static std::map<uint16_t, std::vector<uint32_t>> group_by_flow(
      const std::vector<Buffer>& frames) {
    constexpr size_t kUdpOffset = wire::kEthernetHeaderSize + wire::kIpv4HeaderSize;
    std::map<uint16_t, std::vector<uint32_t>> numbers;
    for (const Buffer& frame : frames) {
      numbers[wire::load_big_endian<uint16_t>(&frame[kUdpOffset])].push_back(
          wire::load_big_endian<uint32_t>(&frame[kUdpOffset + wire::kUdpHeaderSize]));
    }
    return numbers;
  }

  /// Each flow's frames have arrived once and in order.
  void expect_all_delivered() {
    classifier.finish_frame();
    poll_relay(fleet, sender);
    fleet.advance(3s);
    EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
    EXPECT_TRUE(group_by_flow(receiver.received_frames) == group_by_flow(sent_frames));
  }

  std::shared_ptr<datapath::TransmitTables> tables = std::make_shared<datapath::TransmitTables>();
  TestFleet fleet;
  TestVm& sender = add_adopted_vm(fleet, 0, {7, 9});
  TestVm& receiver = fleet.add_vm(1);
  ClassifierModel classifier{fleet, *tables, sender};
  std::vector<Buffer> sent_frames;
};

TEST_F(KernelSenderTest, StreamRenewsItsLeaseWithoutAPunt) {
  open_route();
  const size_t punted_count = classifier.punted_count;
  send_stream(10s, 20ms);
  EXPECT_EQ(classifier.punted_count, punted_count);
  expect_all_delivered();
  datapath::Engine& engine = fleet.get_engine(0);
  engine.collect_kernel_counts();
  EXPECT_EQ(engine.get_counters()[datapath::kSentGeneve], sent_frames.size());
  EXPECT_EQ(engine.get_vm_counters(sender.port_id)[datapath::kVmSentFrames], sent_frames.size());
  EXPECT_EQ(engine.get_vm_counters(sender.port_id)[datapath::kVmSentBytes],
            sent_frames.size() * sent_frames[0].size());
}

TEST_F(KernelSenderTest, FramesFollowAPuntUntilTheRelayIsEmpty) {
  open_route();
  const size_t sent_count = classifier.sent_count;
  classifier.send_frame(make_fragment());
  classifier.send_frame(make_frame());
  EXPECT_EQ(classifier.sent_count, sent_count);
  poll_relay(fleet, sender);
  classifier.send_frame(make_frame());
  EXPECT_EQ(classifier.sent_count, sent_count + 1);
  expect_all_delivered();
}

TEST_F(KernelSenderTest, PuntThatHasNotReachedTheRelayKeepsItsRouteBlocked) {
  open_route();
  classifier.send_frame(make_fragment());
  classifier.start_frame(make_fragment());
  poll_relay(fleet, sender);
  classifier.finish_frame();
  classifier.send_frame(make_frame());
  expect_all_delivered();
}

TEST_F(KernelSenderTest, PuntAfterTheEmptyReadKeepsItsRouteBlocked) {
  open_route();
  classifier.send_frame(make_fragment());
  fleet.get_engine(0).poll_port(sender.port_id);
  sender.on_read = [&] { classifier.send_frame(make_fragment()); };
  fleet.get_engine(0).poll_port(sender.port_id);
  sender.on_read = nullptr;
  classifier.send_frame(make_frame());
  expect_all_delivered();
}

TEST_F(KernelSenderTest, RouteReopensAfterTheRelayHasDroppedFrames) {
  open_route();
  classifier.send_frame(make_fragment());
  sender.queued_frames.clear();
  open_route();
}

TEST_F(KernelSenderTest, PuntsDelayNoOtherGuest) {
  TestVm& neighbor = add_adopted_vm(fleet, 0);
  ClassifierModel other_cpu(fleet, *tables, neighbor);
  open_route();
  other_cpu.send_frame(neighbor.make_frame(receiver.mac));
  poll_relay(fleet, neighbor);
  classifier.send_frame(make_fragment());
  other_cpu.send_frame(neighbor.make_frame(receiver.mac));
  EXPECT_EQ(other_cpu.sent_count, 1);
}

TEST_F(KernelSenderTest, HeldFrameKeepsOnlyItsOwnGuestFromTheLane) {
  TestVm& neighbor = add_adopted_vm(fleet, 0);
  ClassifierModel other_cpu(fleet, *tables, neighbor);
  const auto send_from_neighbor = [&] {
    Buffer frame = sent_frames[0];
    wire::store_mac(&frame[6], neighbor.mac);
    other_cpu.send_frame(frame);
    poll_relay(fleet, neighbor);
  };
  open_route();
  send_from_neighbor();
  // It waits for a measurement of the path.
  classifier.send_frame(make_frame(0, 1560));
  poll_relay(fleet, sender);
  ASSERT_TRUE(fleet.get_engine(0).has_held_frames());
  send_from_neighbor();
  EXPECT_EQ(other_cpu.sent_count, 1);
  classifier.start_frame(make_frame());
  EXPECT_EQ(classifier.get_phase(), Phase::kPunting);
}

TEST_F(KernelSenderTest, RouteStaysBlockedWhileTheUplinkQueuesItsFrames) {
  open_route();
  fleet.get_host(0).congestion_threshold = 0;
  classifier.send_frame(make_fragment());
  poll_relay(fleet, sender);
  classifier.start_frame(make_frame());
  EXPECT_EQ(classifier.get_phase(), Phase::kPunting);
}

TEST_F(KernelSenderTest, FrameInTheClassifierFollowsItsDestinationToAnotherHost) {
  TestVm& other = fleet.add_vm(1);
  open_route();
  classifier.send_frame(sender.make_frame(other.mac));
  poll_relay(fleet, sender);
  classifier.start_frame(make_frame());
  ASSERT_EQ(classifier.get_phase(), Phase::kSelected);
  update_vm(receiver, [](schema::Vm& entry) { entry.set_host_address(get_address(2)); });
  classifier.run_step();
  EXPECT_EQ(classifier.get_phase(), Phase::kPunting);
}

TEST_F(KernelSenderTest, NewTagsApplyToTheNextFrame) {
  open_route();
  update_vm(sender, [](schema::Vm& entry) { entry.add_tags(11); });
  fleet.sent_datagrams.clear();
  open_route();
  for (const Datagram& datagram : fleet.sent_datagrams) {
    if (datagram.is_tenant_frame()) {
      EXPECT_THAT(to_buffer(datagram.decode_header().tags), ElementsAre(0, 0, 0, 11));
    }
  }
  expect_all_delivered();
}

TEST_F(KernelSenderTest, UnrelatedChangesKeepTheRouteOpen) {
  open_route();
  const size_t punted_count = classifier.punted_count;
  fleet.add_vm(2);
  update_vm(receiver, [](schema::Vm& entry) { entry.add_tags(3); });
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/false));
  send_stream(10ms);
  EXPECT_EQ(classifier.punted_count, punted_count);
}

TEST_F(KernelSenderTest, LossRepairKeepsFramesWithTheWorker) {
  open_route();
  schema::Network network;
  network.set_loss_repair(true);
  fleet.set_network(kVni, network);
  const size_t sent_count = classifier.sent_count;
  send_stream(100ms);
  EXPECT_EQ(classifier.sent_count, sent_count);
}

TEST_F(KernelSenderTest, LaneOutlivesItsProcessUntilTheLeaseEnds) {
  open_route();
  fleet.restart_host(0);
  fleet.get_host(0).is_paused = true;
  fleet.advance(1s);
  const size_t sent_count = classifier.sent_count;
  classifier.send_frame(make_frame());
  EXPECT_EQ(classifier.sent_count, sent_count + 1);
  fleet.advance(2s);
  classifier.send_frame(make_frame());
  EXPECT_EQ(classifier.sent_count, sent_count + 1);
  fleet.get_host(0).is_paused = false;
  share_tables(fleet, 0, tables);
  fleet.set_stage(0, STAGE_SWITCHED);
  open_route();
  expect_all_delivered();
}

TEST_F(KernelSenderTest, HandoverKeepsTheOrder) {
  open_route();
  fleet.hand_over(0);
  classifier.send_frame(make_frame());
  share_tables(fleet, 0, tables);
  open_route();
  expect_all_delivered();
}

TEST_F(KernelSenderTest, IdleRouteIsRemovedAndLeavesNoTimer) {
  open_route();
  fleet.advance(30s);
  EXPECT_EQ(tables->peers[0].address, 0);
  EXPECT_EQ(tables->sources[0].first_source_port, 0);
  EXPECT_EQ(fleet.get_engine(0).get_next_deadline(), protocol::kNever);
  open_route();
}

TEST_F(KernelSenderTest, BothSidesShareOneRateLimit) {
  constexpr size_t kLimitBytes = 1'000'000;
  update_vm(sender, [](schema::Vm& entry) { entry.set_rate_limit_mbit(8); });
  open_route(1000);
  receiver.received_frames.clear();
  const size_t sent_count = classifier.sent_count;
  for (int count = 0; count < 20'000; ++count, fleet.advance(200us)) {
    classifier.send_frame(count % 2 == 0
                              ? make_frame(0, 1000)
                              : make_frame(0, 1000, {.fragment_field = wire::kMoreFragments}));
    poll_relay(fleet, sender);
  }
  const size_t byte_count = receiver.received_frames.size() * sent_frames.back().size();
  EXPECT_GT(classifier.sent_count, sent_count);
  EXPECT_GE(byte_count, 4 * kLimitBytes);
  EXPECT_LE(byte_count, 4 * kLimitBytes + 2 * datapath::kMaxGuestFrameSize + 10'000);
  fleet.get_engine(0).collect_kernel_counts();
  EXPECT_EQ(
      fleet.get_counter(0, datapath::kDropLimit) + fleet.get_counter(0, datapath::kSentGeneve),
      sent_frames.size());
}

TEST_F(KernelSenderTest, DeadPathLosesNoFrame) {
  open_route();
  const uint16_t port = fleet.sent_datagrams.back().source_port;
  fleet.get_link(0, 1).filter = [&](Datagram& datagram) { return datagram.source_port != port; };
  const size_t received_count = receiver.received_frames.size();
  send_stream(400ms);
  EXPECT_GT(receiver.received_frames.size(), received_count + 100);
  open_route();
  expect_all_delivered();
}

TEST_F(KernelSenderTest, TcpWithoutCopiesDoesNotPostponeTheFenceOfADeadPath) {
  open_route();
  const uint16_t port = fleet.sent_datagrams.back().source_port;
  fleet.get_link(0, 1).filter = [&](Datagram& datagram) { return datagram.source_port != port; };
  const size_t received_count = receiver.received_frames.size();
  for (const Time end = fleet.now() + 400ms; fleet.now() < end; fleet.advance(2ms)) {
    for (datapath::TransmitLane& lane : tables->peers[0].lanes) {
      lane.tcp_copy_time_ns = (fleet.now() + 1s).time_since_epoch().count();
    }
    classifier.send_frame(make_frame(0, 500, {.protocol = wire::kProtocolTcp}));
    poll_relay(fleet, sender);
  }
  EXPECT_GT(receiver.received_frames.size(), received_count + 100);
  EXPECT_LT(receiver.received_frames.size(), sent_frames.size());
  EXPECT_TRUE(std::ranges::is_sorted(group_by_flow(receiver.received_frames).at(1000)));
}

TEST_F(KernelSenderTest, SilentMtuFallSignalsEveryLostFrame) {
  open_route(1400);
  fleet.get_link(0, 1).mtu = 1400;
  const size_t fitting_count = sent_frames.size();
  send_stream(1s, 10ms, 1400);
  fleet.advance(3s);
  EXPECT_EQ(receiver.received_frames.size(), fitting_count);
  EXPECT_EQ(sender.received_frames.size(), sent_frames.size() - fitting_count);
}

/// The guest sends `arrival_count` frames for each batch that the worker reads.
class Backlog : public KernelSenderTest {
 protected:
  void run_batches(size_t batch_count, size_t arrival_count) {
    for (; batch_count != 0; --batch_count, fleet.advance(100us)) {
      for (size_t count = 0; count < arrival_count; ++count) {
        classifier.send_frame(make_frame());
      }
      fleet.get_engine(0).poll_port(sender.port_id);
    }
  }

  void fill_relay(size_t frame_count) {
    send_stream(1s, 200us);
    open_route();
    classifier.send_frame(make_fragment());
    for (; frame_count != 0; --frame_count) {
      classifier.send_frame(make_frame());
    }
  }
};

TEST_F(Backlog, ThatShrinksIsNeitherDelayedNorDropped) {
  fill_relay(16'000);
  run_batches(490, datapath::kBatchSize / 2);
  EXPECT_EQ(classifier.dropped_count, 0);
  EXPECT_EQ(classifier.delayed_count, 0);
  expect_all_delivered();
}

TEST_F(Backlog, ThatStaysSlowsTheGuestBeforeAnyDrop) {
  fill_relay(100);
  run_batches(100, datapath::kBatchSize);
  EXPECT_GT(classifier.delayed_count, 0);
  EXPECT_EQ(classifier.dropped_count, 0);
}

TEST_F(Backlog, ThatOutrunsTheWorkerReturnsToTheClassifier) {
  fill_relay(100);
  run_batches(700, datapath::kBatchSize + 8);
  EXPECT_THAT(sender.queued_frames, IsEmpty());
  const size_t sent_count = classifier.sent_count;
  run_batches(1, 100);
  EXPECT_EQ(classifier.sent_count, sent_count + 100);
  fleet.advance(1s);
  EXPECT_EQ(fleet.get_counter(0, datapath::kDropOverload), classifier.dropped_count);
  EXPECT_EQ(receiver.received_frames.size() + classifier.dropped_count, sent_frames.size());
}

class UnmanagedPeer : public KernelSenderTest {
 protected:
  UnmanagedPeer() : KernelSenderTest(STAGE_LEGACY) {
    fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
    fleet.advance(10s);
  }
};

TEST_F(UnmanagedPeer, StreamStaysInTheClassifierAndLeavesNoRecords) {
  open_route();
  const size_t punted_count = classifier.punted_count;
  send_stream(10s, 20ms);
  EXPECT_EQ(classifier.punted_count, punted_count);
  EXPECT_EQ(tables->ring.end_position, 0);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, LaneEndsWithoutItsWorker) {
  open_route();
  fleet.get_host(0).is_paused = true;
  fleet.advance(6s);
  classifier.start_frame(make_frame());
  EXPECT_EQ(classifier.get_phase(), Phase::kPunting);
}

/// The worker, the classifier and the network take random turns, while the format changes between
/// paths of different delays. An admitted frame can be stalled for several round trips.
class Races : public KernelSenderTest, public ::testing::WithParamInterface<int> {
 protected:
  Races() : KernelSenderTest(STAGE_EXPANDED) {}
};

TEST_P(Races, KeepEachFlowInOrder) {
  std::mt19937 random(GetParam());
  TestLink& link = fleet.get_link(0, 1);
  link.delays = {GetParam() % 2 == 0 ? 50us : 2ms, GetParam() % 2 == 0 ? 2ms : 50us};
  for (auto& delays : link.extra_lane_delays) {
    std::ranges::generate(delays, [&] { return random() % 1000 * 1us; });
  }
  const auto run_classifier = [&] {
    if (classifier.get_phase() != Phase::kIdle) {
      classifier.run_step();
    } else {
      const uint16_t flow = random() % 4;
      classifier.start_frame(random() % 40 == 0 ? make_fragment(flow) : make_frame(flow));
    }
  };
  sender.on_read = [&] {
    while (random() % 3 == 0) {
      run_classifier();
    }
  };
  bool is_switched = false;
  for (int turn = 0; turn < 30'000; ++turn) {
    const unsigned choice = random() % 1000;
    if (choice < 500) {
      run_classifier();
    } else if (choice < 750) {
      fleet.get_engine(0).poll_port(sender.port_id);
    } else if (choice < 990) {
      fleet.advance(random() % 200 * 1us);
    } else if (choice < 996) {
      fleet.advance(random() % 8 * 1ms);
    } else if (choice < 998) {
      update_vm(sender, [&](schema::Vm& entry) { entry.add_tags(1 + random() % 9); });
    } else {
      is_switched = !is_switched;
      fleet.set_stage(0, is_switched ? STAGE_SWITCHED : STAGE_EXPANDED);
    }
  }
  sender.on_read = nullptr;
  expect_all_delivered();
  EXPECT_GT(classifier.sent_count, sent_frames.size() / 3);
  EXPECT_GT(fleet.get_counter(0, datapath::kLaneSwitches), 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Races, ::testing::Range(0, 16));

class RingTest : public ::testing::Test {
 protected:
  RingTest() { ring.key = 0x5eed5eed5eed5eed; }

  uint64_t add_record(uint32_t number, uint16_t source_port_base = wire::kFirstLanePort) {
    uint64_t position = 0;
    datapath::PacketRecord& record = reserve_record(ring, kByteCount, position);
    record = {.number = number, .byte_count = kByteCount, .source_port_base = source_port_base};
    std::memset(&record + 1, static_cast<uint8_t>(number), kByteCount);
    commit_record(ring, record, position);
    return position;
  }

  std::vector<uint32_t> read_numbers() {
    std::vector<uint32_t> numbers;
    reader.read_records(ring, wire::kFirstLanePort, [&](auto, const auto& record) {
      EXPECT_EQ(to_buffer(record.bytes), Buffer(kByteCount, static_cast<uint8_t>(record.number)));
      numbers.push_back(record.number);
    });
    return numbers;
  }

  static constexpr uint16_t kByteCount = 1500;
  std::unique_ptr<datapath::PacketRing> storage = std::make_unique<datapath::PacketRing>();
  datapath::PacketRing& ring = *storage;
  datapath::PacketRingReader reader;
};

TEST_F(RingTest, ReaderSkipsOtherWorkersAndWaitsForAnUnfinishedRecord) {
  add_record(1);
  add_record(2, wire::kFirstLanePort + wire::kLaneCount);
  const uint64_t position = add_record(3);
  auto& record = *reinterpret_cast<datapath::PacketRecord*>(&ring.bytes[position]);
  record.tag = 0;
  add_record(4);
  EXPECT_THAT(read_numbers(), ElementsAre(1));
  commit_record(ring, record, position);
  EXPECT_THAT(read_numbers(), ElementsAre(3, 4));
}

TEST_F(RingTest, OnlyLanesBelowTheRateKeepCopies) {
  ring.byte_cost_ns = datapath::PacketRing::kMinByteCostNs;
  datapath::TransmitLane lane = {};
  int64_t now_ns = 0;
  const auto count_copies = [&](int64_t interval_ns, bool is_tcp = true) {
    int copy_count = 0;
    for (int count = 0; count < 1000; ++count, now_ns += interval_ns) {
      copy_count += select_record_size(ring, lane, 64'000, is_tcp, now_ns) == 64'000 ? 1 : 0;
    }
    return copy_count;
  };
  EXPECT_EQ(count_copies(4'000'000), 1000);
  EXPECT_LT(count_copies(50'000), 5);
  EXPECT_EQ(count_copies(400'000, /*is_tcp=*/false), 1000);
  EXPECT_LT(count_copies(50'000, /*is_tcp=*/false), 50);
  EXPECT_GT(count_copies(4'000'000), 980);
}

TEST_F(RingTest, HighTotalRateLowersEachLanesRateForAWhile) {
  ring.byte_cost_ns = datapath::PacketRing::kMinByteCostNs;
  Time now = Time(1h);
  for (int count = 0; count < 10; ++count, now += 1ms) {
    ring.end_position += 1'000'000;
    reader.adapt_to_rate(ring, now);
  }
  EXPECT_GT(ring.byte_cost_ns, 4 * datapath::PacketRing::kMinByteCostNs);
  for (int count = 0; count < 30; ++count) {
    now += reader.adapt_to_rate(ring, now);
  }
  EXPECT_EQ(ring.byte_cost_ns, datapath::PacketRing::kMinByteCostNs);
}

TEST_F(RingTest, LateReaderGetsTheNewestRecords) {
  for (uint32_t number = 0; number < 5000; ++number) {
    add_record(number);
  }
  const std::vector<uint32_t> numbers = read_numbers();
  ASSERT_GT(numbers.size(), 600);
  EXPECT_EQ(numbers.back(), 4999);
  EXPECT_EQ(numbers.front(), 5000 - numbers.size());
}

}  // namespace
}  // namespace overlay::testing
