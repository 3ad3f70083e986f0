// Shows that the benchmark's frame checks can fail.
#include <gtest/gtest.h>

#include <functional>

#include "bench/generator/addressing.h"
#include "bench/generator/guest_group.h"
#include "bench/generator/mirror.h"
#include "tests/wire/packet_builder.h"

namespace overlay::bench {
namespace {

using testing::Buffer;

class MemoryDevice : public FrameDevice {
 public:
  size_t receive(std::span<wire::Bytes> frames) override {
    received_count_ = std::min(frames.size(), input.size());
    std::copy_n(input.begin(), received_count_, frames.begin());
    return received_count_;
  }
  void release() override { input.erase(input.begin(), input.begin() + received_count_); }
  uint8_t* reserve_frame() override { return buffer_.data(); }
  void commit_frame(size_t size) override {
    output.emplace_back(buffer_.begin(), buffer_.begin() + size);
  }

  std::vector<Buffer> input;
  std::vector<Buffer> output;

 private:
  std::array<uint8_t, kMaxFrameSize> buffer_{};
  size_t received_count_ = 0;
};

/// Sends one batch of a single flow, lets `alter` change it and returns the invalid count.
uint64_t count_invalid_frames(const std::function<void(std::vector<Buffer>&)>& alter) {
  MemoryDevice device;
  GuestGroup group({{0, &device}},
                   {.flow_count = 1, .peer_count = 1, .window = kBatchSize, .frame_sizes = {100}});
  group.send_frames();
  group.send_frames();
  EXPECT_EQ(device.output.size(), kBatchSize);
  device.input = device.output;
  for (Buffer& frame : device.input) {
    std::swap_ranges(&frame[0], &frame[6], &frame[6]);
  }
  alter(device.input);
  group.receive_frames();
  return group.invalid_count.get();
}

TEST(GuestGroupTest, OnlyIntactFramesInOrderAreValid) {
  EXPECT_EQ(count_invalid_frames([](auto&) {}), 0);
  EXPECT_GT(count_invalid_frames([](auto& frames) { std::swap(frames[3], frames[4]); }), 0);
  EXPECT_GT(count_invalid_frames([](auto& frames) { frames[4] = frames[3]; }), 0);
  EXPECT_GT(count_invalid_frames([](auto& frames) { frames.erase(frames.begin()); }), 0);
  EXPECT_GT(count_invalid_frames([](auto& frames) { frames[3].pop_back(); }), 0);
  for (const size_t offset : {0, 11, 13, 27, 35, 43, 47, 48, 99}) {
    EXPECT_GT(count_invalid_frames([&](auto& frames) { frames[3][offset] ^= 1; }), 0) << offset;
  }
}

TEST(GuestGroupTest, DelayCountsFromTheScheduledTimeOfAFrameThatTheWindowHeldBack) {
  using namespace std::chrono_literals;
  MemoryDevice device;
  GuestGroup group({{0, &device}},
                   {.flow_count = 1, .peer_count = 1, .window = 1, .frame_sizes = {64}});
  group.start_timing(/*fps=*/1000);
  for (const auto time : {10ms, 20ms}) {
    group.send_scheduled_frames(time);
    ASSERT_EQ(device.output.size(), 1);
    device.input = std::exchange(device.output, {});
    std::swap_ranges(&device.input[0][0], &device.input[0][6], &device.input[0][6]);
    group.receive_frames([&] { return time + 1ms; });
  }
  EXPECT_EQ(group.invalid_count.get(), 0);
  EXPECT_EQ(group.delays.get_quantile_us(0.5), 11000);
  EXPECT_EQ(group.delays.get_quantile_us(1), 20000);
}

uint64_t count_invalid_packets(const Buffer& tunnel_header, wire::Format format,
                               uint32_t peer_index) {
  std::array<UplinkQueue, 1> queues;
  auto device = std::make_unique<MemoryDevice>();
  device->input = {testing::PacketBuilder(60)
                       .add_ethernet(get_remote_mac(1), get_local_mac(0))
                       .add_bytes(tunnel_header)
                       .add_udp(wire::kFirstLanePort, wire::kFormatInfo[format].udp_port)
                       .add_ipv4({kHostAddress, kFirstPeerAddress + peer_index})
                       .add_ethernet()
                       .build()};
  queues[0].device = std::move(device);
  Mirror mirror(queues, 0, {});
  mirror.reflect_packets();
  return mirror.invalid_count.get();
}

TEST(MirrorTest, OnlyTheRightPeerVniAndTagsAreValid) {
  const Buffer vxlan = {8, 0, 0, 0, 0, 0, kFirstVni, 0};
  EXPECT_EQ(count_invalid_packets(vxlan, wire::kVxlan, 1), 0);
  EXPECT_EQ(count_invalid_packets(vxlan, wire::kVxlan, 0), 1);
  EXPECT_EQ(count_invalid_packets({8, 0, 0, 0, 0, 0, kFirstVni + 1, 0}, wire::kVxlan, 1), 1);
  Buffer geneve = {3, 0, 0x65, 0x58, 0, 0, kFirstVni, 0};
  EXPECT_EQ(count_invalid_packets(geneve, wire::kGeneve, 1), 1);
  geneve.insert(geneve.end(), kTagOption.begin(), kTagOption.end());
  EXPECT_EQ(count_invalid_packets(geneve, wire::kGeneve, 1), 0);
  geneve.back() ^= 1;
  EXPECT_EQ(count_invalid_packets(geneve, wire::kGeneve, 1), 1);
}

}  // namespace
}  // namespace overlay::bench
