// Crashes, races and wakeups, with the device and its driver running at the same time.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "tests/io/test_guest.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

using namespace std::chrono_literals;

/// Queues numbered frames until the transmit ring is full.
void fill_ring(TestGuest& guest, uint32_t& sent_count, uint32_t limit,
               const std::function<Buffer(uint32_t)>& get_frame) {
  const uint16_t used_index =
      std::atomic_ref(guest.get_queue(vhost::kTransmitQueue).used_header.index).load();
  while (sent_count < limit &&
         static_cast<uint16_t>(sent_count - used_index) < TestGuest::kQueueSize) {
    guest.transmit_frame(get_frame(sent_count++));
  }
}

/// What the forwarding processes have put on the wire.
struct WireRecord {
  std::atomic<uint32_t> next_number;
  std::atomic<uint32_t> frame_count;
  std::atomic<uint32_t> replay_count;
};

[[noreturn]] void forward_frames(io::Port& port, WireRecord& record) {
  io::Poller poller;
  port.start(poller, {});
  while (true) {
    poller.dispatch_events(10us);
    std::array<wire::Bytes, datapath::kBatchSize> frames;
    const size_t count = port.receive(frames);
    for (const wire::Bytes frame : std::span(frames).first(count)) {
      const auto number = wire::load_big_endian<uint32_t>(frame.data());
      record.replay_count += record.next_number.exchange(number + 1) > number ? 1 : 0;
      ++record.frame_count;
    }
    if (count > 0) {
      std::this_thread::sleep_for(100us);  // Most kills should find a batch unreleased.
      port.release();
    }
  }
}

TEST(LoadTest, KilledProcessesReplayNoFrameAndLeakNoBuffer) {
  constexpr uint32_t kProcessCount = 20;
  const TemporaryDirectory directory;
  const common::FileDescriptor file = create_memory_file(sizeof(WireRecord));
  const io::Mapping mapping = io::map_shared_file(file.get(), sizeof(WireRecord));
  auto& record = *reinterpret_cast<WireRecord*>(mapping.get());
  io::Poller poller;
  TestGuest guest(poller);
  const auto get_frame = [](uint32_t number) { return make_frame(60, number); };
  uint32_t sent_count = 0;
  for (uint32_t round = 1; round <= kProcessCount; ++round) {
    const auto port = io::create_vhost_user_port(directory / "port.sock", kSourceMac);
    const pid_t child = common::check_system_call(::fork(), "fork");
    if (child == 0) {
      forward_frames(*port, record);
    }
    const std::shared_ptr<void> killer(nullptr, [child](void*) {
      ::kill(child, SIGKILL);
      ::waitpid(child, nullptr, 0);
    });
    guest.attach_device(directory / "port.sock");
    ASSERT_TRUE(wait_until(poller, [&] {
      fill_ring(guest, sent_count, UINT32_MAX, get_frame);
      return record.next_number > round * 1000 && record.next_number + 100 < sent_count;
    }));
    if (round == kProcessCount) {
      std::atomic_ref used_index(guest.get_queue(vhost::kTransmitQueue).used_header.index);
      ASSERT_TRUE(wait_until(poller, [&] { return used_index == uint16_t(sent_count); }));
    }
  }
  EXPECT_EQ(record.replay_count, 0);
  EXPECT_EQ(record.next_number, sent_count);
  EXPECT_LE(sent_count - record.frame_count, kProcessCount * datapath::kBatchSize);
}

TEST(LoadTest, GuestThatRewritesItsDescriptorsYieldsOnlyValidFrames) {
  const TemporaryDirectory directory;
  io::Poller poller;
  const auto port = io::create_vhost_user_port(directory / "port.sock", kSourceMac);
  port->start(poller, {});
  TestGuest guest(poller);
  guest.attach_device(directory / "port.sock");
  TestGuest::Queue& queue = guest.get_queue(vhost::kTransmitQueue);
  const std::jthread writer([&](const std::stop_token& stop) {
    // Each field alternates between a valid value and one far outside the guest's memory.
    for (std::minstd_rand random; !stop.stop_requested();) {
      vhost::Descriptor& descriptor = queue.descriptors[random() % 4];
      std::atomic_ref(descriptor.address) = random() % 2 == 0 ? 0x10000 : uint64_t{1} << 46;
      std::atomic_ref(descriptor.size) = random() % 2 == 0 ? 112 : UINT32_MAX;
      std::atomic_ref(descriptor.flags) = random() % 2 == 0 ? 0 : random() % 8;
      std::atomic_ref(descriptor.next) = random() % 2 == 0 ? 1 : UINT16_MAX;
    }
  });
  size_t frame_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (frame_count < 100'000 || get_counter(*port, "drop_invalid_buffer") < 100'000) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    for (uint16_t head = 0; head < 4; ++head) {
      guest.publish_head(vhost::kTransmitQueue, head);
    }
    for (const Buffer& frame : receive_batch(*port)) {
      // The longest valid chain is as long as the queue, and each descriptor has 112 bytes.
      ASSERT_LE(frame.size(), TestGuest::kQueueSize * 112);
      ASSERT_EQ(frame, Buffer(frame.size()));
      ++frame_count;
    }
  }
}

TEST(LoadTest, WorkersThatSleepWheneverIdleEchoEveryPacketInOrder) {
  constexpr uint32_t kWorkerCount = 3;
  constexpr uint32_t kPacketCount = 60'000;
  const TemporaryDirectory directory;
  const Uplinks uplinks = io::create_uplinks(
      {kDestinationIpv4, wire::kAllFormats, kWorkerCount,
       io::VhostUserUplinkConfig{{directory / "uplink.sock"}, {}, {.next_hop_mac = kSourceMac}}});
  std::atomic<uint32_t> read_token_count = 0;
  const auto run_worker = [&](const std::stop_token& stop, io::Uplink* uplink) {
    io::Poller poller;
    bool is_polled = true;
    uplink->start(poller, {[&] { is_polled = true; }});
    uint64_t token = 0;
    while (!stop.stop_requested()) {
      // A timeout does not poll, so a lost wakeup stalls the test.
      poller.dispatch_events(is_polled ? 0ms : 10ms);
      std::vector<ReceivedPacket> packets;
      if (is_polled) {
        uplink->disable_notifications();
        receive_batch(*uplink, packets);
        is_polled = !packets.empty() || !uplink->enable_notifications();
      }
      for (const ReceivedPacket& packet : packets) {
        send_packet(*uplink, make_outbound(packet.payload, packet.source));
      }
      if (!packets.empty() && uplink->is_backlog_read(token)) {
        ++read_token_count;
        token = uplink->mark_backlog();
      }
    }
    uplink->stop();
  };
  std::vector<std::jthread> workers;
  for (const auto& uplink : uplinks) {
    workers.emplace_back(run_worker, uplink.get());
  }

  io::Poller poller;
  TestGuest network(poller);
  network.attach_device(directory / "uplink.sock");
  network.post_buffers(TestGuest::kQueueSize, {256});
  const auto get_packet = [](uint32_t number) {
    return PacketBuilder(0)
        .add_bytes(make_frame(60, number))
        .add_udp(wire::kFirstLanePort + number % kWorkerCount * wire::kLaneCount, 4789)
        .add_ipv4()
        .add_ethernet()
        .build();
  };
  uint32_t sent_count = 0;
  uint32_t received_count = 0;
  std::array<uint32_t, kWorkerCount> path_counts = {};
  EXPECT_TRUE(wait_until(poller, [&] {
    fill_ring(network, sent_count, std::min(kPacketCount, received_count + 600), get_packet);
    for (const Buffer& frame : network.take_received_frames()) {
      const auto number = wire::load_big_endian<uint32_t>(&frame[42]);
      EXPECT_EQ(number / kWorkerCount, path_counts[number % kWorkerCount]++);
      ++received_count;
      network.post_buffers(1, {256});
    }
    return received_count == kPacketCount || HasFailure();
  }));
  EXPECT_GT(read_token_count, kWorkerCount);
}

}  // namespace
}  // namespace overlay::testing
