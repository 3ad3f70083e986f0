// The headers of a pcap file of Ethernet frames with nanosecond timestamps, in host byte order.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace overlay::wire {

struct PcapFileHeader {
  uint32_t nanosecond_magic = 0xA1B23C4D;
  std::array<uint16_t, 2> version = {2, 4};
  std::array<uint32_t, 2> reserved = {};
  uint32_t snapshot_length = 65535;
  uint32_t link_type_ethernet = 1;
};

struct PcapRecordHeader {
  PcapRecordHeader(std::chrono::nanoseconds time, uint32_t captured_size, uint32_t frame_size)
      : seconds(time / std::chrono::seconds(1)),
        nanoseconds((time % std::chrono::seconds(1)).count()),
        captured_size(captured_size),
        frame_size(frame_size) {}

  uint32_t seconds;
  uint32_t nanoseconds;
  uint32_t captured_size;
  uint32_t frame_size;
};

}  // namespace overlay::wire
