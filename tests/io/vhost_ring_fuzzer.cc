// Arbitrary descriptor rings. Guest memory is one page, so a stray access leaves the mapping.
#include <fuzzer/FuzzedDataProvider.h>

#include "io/vhost/receive_queue.h"
#include "io/vhost/transmit_queue.h"
#include "tests/fuzz/check.h"
#include "tests/io/tcp_packet.h"
#include "tests/io/test_guest.h"

using namespace overlay;
using namespace overlay::testing;

namespace {

/// The region is the middle of the page. The bytes around it must never change.
constexpr size_t kPageSize = 4096;
constexpr size_t kMargin = 1024;
constexpr size_t kRegionSize = kPageSize - 2 * kMargin;
constexpr uint8_t kMarginByte = 0xA5;

const TcpPacket kPacket(/*is_ipv4=*/true, 700, 100);

/// Random bytes hardly ever form a valid ring. This one has `kPacket` in two descriptors, or
/// receive buffers.
void write_valid_ring(const vhost::QueueConfig& config, bool is_transmit, uint8_t* region) {
  constexpr uint32_t kPacketAddress = 256;
  constexpr uint32_t kBufferSize = 200;
  auto* available = reinterpret_cast<uint16_t*>(region + config.available_address);
  auto* descriptors = reinterpret_cast<vhost::Descriptor*>(region + config.descriptor_address);
  available[1] = config.size;
  for (uint16_t index = 0; index < config.size; ++index) {
    available[2 + index] = is_transmit ? 0 : index;
    descriptors[index] = {kPacketAddress + index * kBufferSize, kBufferSize,
                          vhost::kDescriptorWrite, 0};
  }
  if (is_transmit) {
    const uint32_t size = vhost::kNetHeaderSize + kPacket.frame.size();
    descriptors[0] = {kPacketAddress, kBufferSize, vhost::kDescriptorNext, 1};
    descriptors[1] = {kPacketAddress + kBufferSize, size - kBufferSize, 0, 0};
    std::memcpy(region + kPacketAddress, &kPacket.header, sizeof(kPacket.header));
    std::ranges::copy(kPacket.frame, region + kPacketAddress + vhost::kNetHeaderSize);
  }
}

/// Changes the rings or the packet's headers.
void change_bytes(FuzzedDataProvider& input, uint8_t* region) {
  while (input.ConsumeBool()) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, 400);
    region[offset] = input.ConsumeIntegral<uint8_t>();
  }
}

void exercise_transmit_queue(vhost::TransmitQueue queue, vhost::TransmitBatch& batch,
                             wire::MutableBytes region, FuzzedDataProvider& input) {
  for (int round = 0; round < 3; ++round) {
    change_bytes(input, region.data());
    batch.clear();
    std::array<wire::Bytes, 5> frames;
    for (const wire::Bytes frame : std::span(frames).first(queue.read_frames(frames))) {
      FUZZ_CHECK(frame.size() >= wire::kEthernetHeaderSize && frame.size() <= wire::kMaxFrameSize);
      const size_t offset = reinterpret_cast<uintptr_t>(frame.data()) -
                            reinterpret_cast<uintptr_t>(region.data()) + kMargin;
      FUZZ_CHECK(offset >= kPageSize ||
                 (offset >= kMargin && offset + frame.size() <= kMargin + kRegionSize));
      FUZZ_CHECK(to_buffer(frame).size() == frame.size());  // ASan checks a copied frame.
    }
    queue.publish_used();
    queue.enable_kicks();
  }
}

void exercise_receive_queue(vhost::ReceiveQueue queue, std::span<const uint32_t> sizes,
                            uint8_t* region, FuzzedDataProvider& input) {
  for (int round = 0; round < 3; ++round) {
    change_bytes(input, region);
    std::vector<uint8_t*> buffers(sizes.size());
    const size_t count = queue.reserve_frames(sizes, buffers.data());
    FUZZ_CHECK(count <= sizes.size());
    for (size_t index = 0; index < count; ++index) {
      std::memset(buffers[index], round, sizes[index]);
    }
    queue.commit_frames();
    static const std::vector<Buffer> segments = segment_packet(kPacket.header, kPacket.frame);
    FUZZ_CHECK(queue.send_frames(std::vector<wire::Bytes>(segments.begin(), segments.end())) <=
               segments.size());
    queue.publish_used();
    queue.get_read_progress();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const common::FileDescriptor file = create_memory_file(kPageSize);
  static const common::FileDescriptor log_file = create_memory_file(1);
  static const vhost::GuestMemory memory = [] {
    vhost::GuestMemory created;
    created.add_region({0, kRegionSize, 0, kMargin}, common::duplicate_descriptor(file.get()));
    created.set_log({1, 0}, common::duplicate_descriptor(log_file.get()));
    return created;
  }();
  uint8_t* region = memory.find_range(0).data;
  std::memset(region - kMargin, kMarginByte, kPageSize);
  std::memset(region, 0, kRegionSize);

  FuzzedDataProvider input(data, size);
  const auto features = input.ConsumeIntegral<uint64_t>();
  const bool is_transmit = input.ConsumeBool();
  std::array<uint32_t, 4> sizes;
  for (uint32_t& frame_size : sizes) {
    frame_size = input.ConsumeIntegralInRange<uint32_t>(14, io::kMaxLinkFrameSize);
  }
  const vhost::QueueConfig config = {.size = 1U << input.ConsumeIntegralInRange(0, 3),
                                     .descriptor_address = 32,
                                     .available_address = 0,
                                     .used_address = 160,
                                     .log_address = input.ConsumeIntegral<uint64_t>()};
  if (input.ConsumeBool()) {
    write_valid_ring(config, is_transmit, region);
  } else {
    input.ConsumeData(region, kRegionSize);
  }

  vhost::QueueCounters counters;
  if (is_transmit) {
    vhost::TransmitBatch batch;
    exercise_transmit_queue({memory, config, features, counters, wire::kMaxFrameSize, batch}, batch,
                            {region, kRegionSize}, input);
  } else {
    exercise_receive_queue({memory, config, features, counters}, sizes, region, input);
  }
  FUZZ_CHECK(std::count(region - kMargin, region, kMarginByte) == kMargin);
  FUZZ_CHECK(std::count(region + kRegionSize, region + kRegionSize + kMargin, kMarginByte) ==
             kMargin);
  return 0;
}
