// One receiving engine in virtual time, in which reading and delivering take as long as they do
// with a UDP uplink and TAP ports.
#include <set>

#include "datapath/delivery_scheduler.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using datapath::DeliveryScheduler;

constexpr Duration kReadCost = 800ns;
constexpr Duration kWriteCost = 3us;
constexpr Duration kCopyCost = 100ns;
constexpr size_t kSocketCapacity = 80'000;
constexpr uint32_t kQuietVni = 1;
constexpr uint32_t kNoisyVni = 2;
constexpr uint32_t kFirstDenyingVni = 100;
constexpr size_t kStampOffset = 34;

struct VirtualClock final : datapath::Clock {
  Time now() override {
    if (counters != nullptr) {
      const uint64_t count = (*counters)[datapath::kDropPolicy] + (*counters)[datapath::kHeld];
      time += kCopyCost * static_cast<int64_t>(count - std::exchange(copy_count, count));
    }
    return time;
  }
  Time time = Time(1h);
  /// If set, each copy that the engine denies or holds takes kCopyCost.
  const datapath::Counters* counters = nullptr;
  uint64_t copy_count = 0;
};

struct Flow {
  Datagram datagram;
  Duration interval;
  Time next_time;
  uint64_t sent_count = 0;
};

struct FlowResult {
  uint64_t received_count = 0;
  Time last_sent_time;
  Duration last_delay{};
  Duration max_delay{};
};

struct CostlyPort final : datapath::Port {
  explicit CostlyPort(VirtualClock& clock) : clock(clock) {}

  size_t receive(std::span<wire::Bytes> frames) override {
    const size_t count = std::min(frames.size(), unread_frames.size() - read_count);
    std::copy_n(unread_frames.begin() + static_cast<ptrdiff_t>(read_count), count, frames.begin());
    read_count += count;
    return count;
  }
  size_t send_with_timeout(std::span<const wire::Bytes> frames, Duration timeout) override {
    return send(frames.first(std::min<size_t>(frames.size(), timeout / write_cost + 1)));
  }
  void release() override {}
  size_t send(std::span<const wire::Bytes> frames) override {
    for (const wire::Bytes frame : is_stalled ? frames.first(0) : frames) {
      clock.time += write_cost;
      const Time sent_time(Duration(wire::load_big_endian<uint64_t>(&frame[kStampOffset])));
      FlowResult& result = results[wire::load_mac(&frame[6])];
      EXPECT_GT(sent_time, std::exchange(result.last_sent_time, sent_time)) << "out of order";
      ++result.received_count;
      result.last_delay = clock.time - sent_time;
      result.max_delay = std::max(result.max_delay, result.last_delay);
    }
    return is_stalled ? 0 : frames.size();
  }
  datapath::GuestState get_guest_state() const override { return datapath::GuestState::kUnknown; }

  VirtualClock& clock;
  wire::MacAddress mac = 0;
  datapath::Engine::PortId id = 0;
  bool is_stalled = false;
  Duration write_cost = kWriteCost;
  std::vector<Buffer> unread_frames;
  size_t read_count = 0;
  /// By source.
  std::map<wire::MacAddress, FlowResult> results;
};

class Overload : public ::testing::Test, datapath::Uplink, datapath::EngineObserver {
 protected:
  Overload() {
    schema::TableUpdate update;
    update.add_hosts()->set_address(get_address(1));
    engine.apply_tables(update);
    engine.set_assignment({});
    clock.time += 10s;
  }

  wire::MacAddress add_vm(uint32_t vni, int host) {
    schema::TableUpdate update;
    update.add_networks()->set_vni(vni);
    update.mutable_networks(0)->set_default_deny(vni >= kFirstDenyingVni);
    schema::Vm& vm = *update.add_vms();
    vm.set_vni(vni);
    vm.set_mac(++last_mac_);
    vm.set_host_address(get_address(host));
    vm.set_port_type(schema::PORT_TYPE_TAP);
    engine.apply_tables(update);
    return vm.mac();
  }

  CostlyPort& add_port(uint32_t vni) {
    CostlyPort& port = ports_.emplace_back(clock);
    port.mac = add_vm(vni, 0);
    port.id = engine.attach_port({vni, port.mac}, port);
    return port;
  }

  /// Starts a flow from a new VM on another host, and returns that VM's MAC address.
  wire::MacAddress start_flow(uint32_t vni, wire::MacAddress destination, int frames_per_second,
                              size_t payload_size = 30) {
    const wire::MacAddress source = add_vm(vni, 1);
    const Buffer frame =
        PacketBuilder(payload_size).add_ipv4().add_ethernet(destination, source).build();
    flows[source] = {encapsulate_frame(1, 0, kVxlan, vni, frame), Duration(1s) / frames_per_second,
                     clock.time};
    return source;
  }

  /// Reads until a batch is short and then runs the timers, as a worker does.
  void run_for(Duration duration) {
    for (const Time end_time = clock.time + duration; clock.time < end_time; clock.time += 1us) {
      const Time start_time = clock.time;
      while (engine.poll_uplink() == datapath::kBatchSize && clock.time - start_time < 400us) {
      }
      if (engine.get_next_deadline() <= clock.time) {
        engine.run_timers();
      }
    }
  }

  /// Ends all flows, and delivers what is queued.
  void drain() {
    receive({});
    for (auto& [source, flow] : flows) {
      flow.next_time = protocol::kNever;
    }
    while (!socket_.empty() || engine.get_next_deadline() <= clock.time) {
      run_for(1ms);
    }
  }

  void expect_complete(CostlyPort& port, wire::MacAddress source, Duration max_delay) {
    EXPECT_EQ(port.results[source].received_count, flows[source].sent_count);
    EXPECT_LT(port.results[source].max_delay, max_delay);
  }

  uint64_t get_shed_count() const { return engine.get_counters()[datapath::kDropOverload]; }

  VirtualClock clock;
  std::map<wire::MacAddress, Flow> flows;

 private:
  size_t receive(std::span<datapath::InboundPacket> packets) override {
    fill_socket();
    const size_t count = std::min(packets.size(), socket_.size());
    for (size_t index = 0; index < count; ++index, socket_.pop_front()) {
      const auto [time, flow] = socket_.front();
      Buffer& payload = payloads_[index] = flow->datagram.payload;
      wire::store_big_endian<uint64_t>(&payload[8 + kStampOffset], time.time_since_epoch().count());
      packets[index] = {payload, get_address(1), wire::kFirstLanePort, kVxlan, 0};
    }
    read_count_ += count;
    clock.time += kReadCost * static_cast<int64_t>(count);
    return count;
  }

  void fill_socket() {
    const auto get_time = [](const auto& entry) { return entry.second.next_time; };
    for (;;) {
      Flow& flow = std::ranges::min_element(flows, {}, get_time)->second;
      if (flow.next_time > clock.time) {
        return;
      }
      if (socket_.size() < kSocketCapacity) {
        socket_.emplace_back(flow.next_time, &flow);
      }
      ++flow.sent_count;
      flow.next_time += flow.interval;
    }
  }

  void release() override {}
  size_t send(std::span<const datapath::OutboundPacket> /*packets*/) override { return 0; }
  std::span<const datapath::UplinkError> receive_errors() override { return {}; }
  uint64_t mark_backlog() override { return read_count_ + socket_.size(); }
  bool is_backlog_read(uint64_t token) const override { return read_count_ >= token; }
  void on_too_big(datapath::VmKey /*vm*/, wire::Bytes /*headers*/, uint32_t /*frame_size*/,
                  uint32_t /*ip_mtu*/) override {}
  void on_suspected_too_big(datapath::VmKey /*vm*/, wire::Bytes /*headers*/,
                            uint32_t /*frame_size*/, uint32_t /*ip_mtu*/) override {}
  void on_move_progress() override {}
  void wake_worker(uint32_t /*worker_index*/) override {}
  void on_redirect(uint32_t /*worker_index*/, const datapath::InboundPacket& /*packet*/) override {}

  std::deque<std::pair<Time, const Flow*>> socket_;
  std::array<Buffer, datapath::kBatchSize> payloads_;
  uint64_t read_count_ = 0;
  wire::MacAddress last_mac_ = 0x020000000000;
  std::deque<CostlyPort> ports_;

 protected:
  datapath::Engine make_engine() { return {config, clock, *this, *this}; }

  const datapath::EngineConfig config = {
      .address = get_address(0), .codecs = kAllCodecs, .control_keys = {kKey}};
  datapath::Engine engine = make_engine();
};

TEST_F(Overload, ABroadcastStormCostsAnotherNetworkNoFrameAndUnderAMillisecond) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  CostlyPort& member = add_port(kNoisyVni);
  for (int index = 1; index < 30; ++index) {
    add_port(kNoisyVni);
  }
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  const auto storm = start_flow(kNoisyVni, wire::kBroadcastMac, 60'000);
  run_for(1s);
  EXPECT_LT(member.results[storm].last_delay, 2 * DeliveryScheduler::kShedQueueWork);
  drain();
  expect_complete(quiet_port, quiet, 1ms);
  EXPECT_EQ(member.results[storm].received_count + get_shed_count(), flows[storm].sent_count);
  // The storm still gets most of the time that nobody else needs.
  EXPECT_GT(member.results[storm].received_count * 30 * kWriteCost, 900ms);
}

TEST_F(Overload, OnlyTheHeavySourceOfAFloodedPortLosesFrames) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  CostlyPort& flooded_port = add_port(kNoisyVni);
  CostlyPort& other_port = add_port(kNoisyVni);
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  const auto light = start_flow(kNoisyVni, flooded_port.mac, 1000);
  const auto bystander = start_flow(kNoisyVni, other_port.mac, 1000);
  start_flow(kNoisyVni, flooded_port.mac, 700'000);
  run_for(600ms);
  drain();
  EXPECT_GT(get_shed_count(), 0);
  expect_complete(quiet_port, quiet, 1ms);
  expect_complete(other_port, bystander, 1ms);
  expect_complete(flooded_port, light, 2s);
}

TEST_F(Overload, ManyFloodingNetworksDoNotDelayAQuietOne) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  for (uint32_t vni = 10; vni < 26; ++vni) {
    start_flow(vni, add_port(vni).mac, 40'000);
  }
  run_for(600ms);
  drain();
  EXPECT_GT(get_shed_count(), 0);
  expect_complete(quiet_port, quiet, 1ms);
}

TEST_F(Overload, ANetworkWithinItsShareLosesNothingBesideAFlood) {
  CostlyPort& busy_port = add_port(kQuietVni);
  const auto busy = start_flow(kQuietVni, busy_port.mac, 60'000);
  start_flow(kNoisyVni, add_port(kNoisyVni).mac, 600'000);
  run_for(600ms);
  drain();
  EXPECT_GT(get_shed_count(), 0);
  expect_complete(busy_port, busy, 1ms);
}

TEST_F(Overload, TheBacklogOfAPauseIsNotShedEvenWithAFanOut) {
  CostlyPort& member = add_port(kNoisyVni);
  for (int index = 1; index < 30; ++index) {
    add_port(kNoisyVni);
  }
  // Delivering the backlog takes 0.9 s, and copying it for every member would take 300 MB.
  const auto source = start_flow(kNoisyVni, wire::kBroadcastMac, 2500, 1000);
  run_for(10ms);
  clock.time += 4s;
  run_for(1500ms);
  drain();
  expect_complete(member, source, 5s);
}

TEST_F(Overload, AStormThatPiledUpInAPauseDoesNotProlongIt) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  for (int index = 0; index < 30; ++index) {
    add_port(kNoisyVni);
  }
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  start_flow(kNoisyVni, wire::kBroadcastMac, 30'000);
  clock.time += 2s;
  // Reading the backlog takes 49 ms, and delivering it would take 5.4 s.
  run_for(100ms);
  EXPECT_LT(quiet_port.results[quiet].last_delay, 1ms);
  drain();
  expect_complete(quiet_port, quiet, 2s + 1ms);
}

TEST_F(Overload, DeferredFramesAreNotEvictedForAStalledGuest) {
  CostlyPort& stalled_port = add_port(kQuietVni);
  stalled_port.is_stalled = true;
  start_flow(kQuietVni, stalled_port.mac, 50'000, 1400);
  CostlyPort& port = add_port(kNoisyVni);
  const auto burst = start_flow(kNoisyVni, port.mac, 400'000, 1400);
  run_for(300ms);
  drain();
  EXPECT_GT(engine.get_counters()[datapath::kDropPortOverflow], 0);
  expect_complete(port, burst, 1s);
}

TEST_F(Overload, DeniedBroadcastsAreShed) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  // Together they need four times the worker's time.
  for (uint32_t vni = kFirstDenyingVni; vni < kFirstDenyingVni + 8; ++vni) {
    for (int index = 0; index < 100; ++index) {
      add_port(vni);
    }
    start_flow(vni, wire::kBroadcastMac, 50'000);
  }
  clock.counters = &engine.get_counters();
  run_for(300ms);
  drain();
  expect_complete(quiet_port, quiet, 10ms);
  EXPECT_GT(get_shed_count(), 0);
}

TEST_F(Overload, DeniedBroadcastsThatTheWorkerKeepsUpWithAreNotShed) {
  for (int index = 0; index < 100; ++index) {
    add_port(kFirstDenyingVni);
  }
  start_flow(kFirstDenyingVni, wire::kBroadcastMac, 50'000);
  clock.counters = &engine.get_counters();
  run_for(300ms);
  EXPECT_EQ(get_shed_count(), 0);
}

TEST_F(Overload, BroadcastsToStalledGuestsCostAnotherNetworkNoFrame) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  for (int index = 0; index < 200; ++index) {
    add_port(kNoisyVni).is_stalled = true;
  }
  clock.time += 10s;
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  start_flow(kNoisyVni, wire::kBroadcastMac, 200'000);
  clock.counters = &engine.get_counters();
  run_for(200ms);
  EXPECT_LT(quiet_port.results[quiet].last_delay, 2ms);
  drain();
  // Filling the queues once takes 14 ms.
  expect_complete(quiet_port, quiet, 20ms);
}

TEST_F(Overload, BroadcastsToStalledGuestsAreShedBeforeTheyFillTheCapacityOfAStart) {
  std::destroy_at(&engine);
  new (&engine) datapath::Engine(make_engine());
  schema::TableUpdate update;
  update.add_hosts()->set_address(get_address(1));
  engine.apply_tables(update);
  engine.set_assignment({});
  CostlyPort& quiet_port = add_port(kQuietVni);
  for (int index = 0; index < 200; ++index) {
    add_port(kNoisyVni).is_stalled = true;
  }
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  start_flow(kNoisyVni, wire::kBroadcastMac, 200'000);
  clock.counters = &engine.get_counters();
  run_for(300ms);
  drain();
  // Filling all of it would take 200 ms.
  expect_complete(quiet_port, quiet, 70ms);
}

TEST_F(Overload, TheQueuedCopiesOfABroadcastShareTheirBytes) {
  for (int index = 0; index < 30; ++index) {
    add_port(kNoisyVni);
  }
  start_flow(kNoisyVni, wire::kBroadcastMac, 200'000, 1400);
  run_for(10ms);
  std::set<const uint8_t*> buffers;
  size_t copy_count = 0;
  for (const auto& [vm, queue] : config.shared_state->receive_queues.list_queues()) {
    queue->visit_uncopied_frames([&](const datapath::ReceiveQueue::Frame& frame) {
      buffers.insert(frame.bytes.data());
      ++copy_count;
    });
  }
  EXPECT_GT(copy_count, 20 * buffers.size());
}

TEST_F(Overload, ABurstForASlowGuestDelaysAnotherNetworkByOneTimeout) {
  CostlyPort& quiet_port = add_port(kQuietVni);
  CostlyPort& slow_port = add_port(kNoisyVni);
  slow_port.write_cost = 400us;
  const auto quiet = start_flow(kQuietVni, quiet_port.mac, 1000);
  const auto burst = start_flow(kNoisyVni, slow_port.mac, 500'000);
  clock.time += 1ms;
  run_for(1us);
  flows[burst].next_time = protocol::kNever;
  run_for(300ms);
  drain();
  expect_complete(quiet_port, quiet, 4ms);
  expect_complete(slow_port, burst, 1s);
}

TEST_F(Overload, ALocalSenderIsReadNoFasterThanASlowGuestAccepts) {
  CostlyPort& sender = add_port(kNoisyVni);
  CostlyPort& slow_port = add_port(kNoisyVni);
  slow_port.write_cost = 400us;
  for (uint64_t stamp = 1; stamp <= 500; ++stamp) {
    Buffer& frame = sender.unread_frames.emplace_back(
        PacketBuilder(30).add_ipv4().add_ethernet(slow_port.mac, sender.mac).build());
    wire::store_big_endian(&frame[kStampOffset], stamp);
  }
  const uint64_t& received_count = slow_port.results[sender.mac].received_count;
  for (int round = 0; round < 500; ++round) {
    const Time start_time = clock.time;
    engine.poll_port(sender.id);
    engine.run_timers();
    ASSERT_LT(clock.time - start_time, 3ms);
    ASSERT_LE(sender.read_count, received_count + datapath::kBatchSize);
  }
  EXPECT_EQ(received_count, 500);
}

TEST_F(Overload, ALocalBroadcastToManySlowGuestsIsSpreadOverTurns) {
  CostlyPort& sender = add_port(kNoisyVni);
  std::vector<CostlyPort*> receivers;
  for (int index = 0; index < 100; ++index) {
    receivers.emplace_back(&add_port(kNoisyVni))->write_cost = 1500us;
  }
  constexpr uint64_t kFrameCount = 3;
  for (uint64_t stamp = 1; stamp <= kFrameCount; ++stamp) {
    Buffer& frame = sender.unread_frames.emplace_back(
        PacketBuilder(30).add_ipv4().add_ethernet(wire::kBroadcastMac, sender.mac).build());
    wire::store_big_endian(&frame[kStampOffset], stamp);
  }
  for (int round = 0; round < 400; ++round) {
    const Time start_time = clock.time;
    engine.poll_port(sender.id);
    engine.run_timers();
    ASSERT_LT(clock.time - start_time, 10ms);
  }
  for (CostlyPort* receiver : receivers) {
    EXPECT_EQ(receiver->results[sender.mac].received_count, kFrameCount);
  }
}

TEST_F(Overload, AFloodOccupiesOnlyTheWorkerThatReceivesIt) {
  CostlyPort& port = add_port(kNoisyVni);
  datapath::Engine other_worker = make_engine();
  const auto port_id = other_worker.attach_port({kNoisyVni, port.mac}, port, /*is_polled=*/false);
  const auto flood = start_flow(kNoisyVni, port.mac, 900'000);
  run_for(10ms);
  other_worker.update_guest_state(port_id);
  for (int round = 0; round < 10; ++round) {
    run_for(1ms);
    other_worker.run_timers();
    EXPECT_GT(other_worker.get_next_deadline(), clock.time);
  }
  EXPECT_EQ(other_worker.get_counters()[datapath::kDelivered], 0);
  drain();
  expect_complete(port, flood, 1s);
}

TEST_F(Overload, ANetworkMayBurstAgainAfterItsFlood) {
  CostlyPort& port = add_port(kNoisyVni);
  start_flow(kNoisyVni, port.mac, 900'000);
  run_for(300ms);
  drain();
  EXPECT_GT(get_shed_count(), 0);
  clock.time += 200ms;
  const auto burst = start_flow(kNoisyVni, port.mac, 900'000);
  run_for(50ms);
  drain();
  expect_complete(port, burst, 1s);
}

}  // namespace
}  // namespace overlay::testing
