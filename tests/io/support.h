#pragma once

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <functional>

#include "common/system_error.h"
#include "io/factory.h"
#include "tests/wire/packet_builder.h"

namespace overlay::testing {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = "/tmp/overlay-io-XXXXXX";
    if (::mkdtemp(pattern.data()) == nullptr) {
      common::throw_system_error("create temporary directory");
    }
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

inline void pin_thread(int cpu) {
  cpu_set_t cpus = {};
  CPU_SET(cpu, &cpus);
  common::check_system_call(::sched_setaffinity(0, sizeof(cpus), &cpus), "set CPU affinity");
}

/// Dispatches events until `condition` holds. Returns false after 20 seconds.
inline bool wait_until(io::Poller& poller, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    poller.dispatch_events(std::chrono::milliseconds(1));
  }
  return true;
}

inline uint64_t get_counter(const io::Device& device, std::string_view name) {
  for (const io::DeviceCounter& counter : device.get_counters()) {
    if (counter.name == name) {
      return counter.value;
    }
  }
  throw std::out_of_range("no counter is called " + std::string(name));
}

/// Bytes that differ for each `sequence_number`. `size` is at least 4.
inline Buffer make_frame(size_t size, uint32_t sequence_number = 0) {
  Buffer frame = PacketBuilder(size, sequence_number).build();
  wire::store_big_endian(frame.data(), sequence_number);
  return frame;
}

inline std::vector<Buffer> receive_batch(io::Port& port, size_t limit = datapath::kBatchSize) {
  std::vector<wire::Bytes> frames(limit);
  frames.resize(port.receive(frames));
  std::vector<Buffer> copies;
  std::ranges::transform(frames, std::back_inserter(copies), to_buffer);
  if (!frames.empty()) {
    port.release();
  }
  return copies;
}

inline size_t send_batch(io::Port& port, const std::vector<Buffer>& frames) {
  return port.send(std::vector<wire::Bytes>(frames.begin(), frames.end()));
}

struct ReceivedPacket {
  Buffer payload;
  wire::Ipv4Address source;
  uint16_t source_port;
  wire::Format format;
  uint8_t ecn;
  bool operator==(const ReceivedPacket&) const = default;
};

/// Appends one batch to `received`.
inline void receive_batch(io::Uplink& uplink, std::vector<ReceivedPacket>& received,
                          size_t limit = datapath::kBatchSize) {
  std::vector<datapath::InboundPacket> packets(limit);
  packets.resize(uplink.receive(packets));
  for (const datapath::InboundPacket& packet : packets) {
    received.push_back(
        {to_buffer(packet.payload), packet.source, packet.source_port, packet.format, packet.ecn});
  }
  if (!packets.empty()) {
    uplink.release();
  }
}

/// The first 20 bytes of `payload` become the header, and the body refers to the rest.
inline datapath::OutboundPacket make_outbound(const Buffer& payload, wire::Ipv4Address destination,
                                              wire::Format format = wire::kVxlan, uint8_t lane = 0,
                                              uint8_t ecn = 0) {
  constexpr uint8_t kHeaderSize = 20;
  datapath::OutboundPacket packet = {.body = wire::Bytes(payload).subspan(kHeaderSize),
                                     .destination = destination,
                                     .lane = lane,
                                     .format = format,
                                     .traffic_class = ecn,
                                     .header_size = kHeaderSize};
  std::copy_n(payload.begin(), kHeaderSize, packet.header.begin());
  return packet;
}

inline size_t send_packet(io::Uplink& uplink, const datapath::OutboundPacket& packet) {
  return uplink.send({&packet, 1});
}

using Uplinks = std::vector<std::unique_ptr<io::Uplink>>;

inline Uplinks start_uplinks(Uplinks uplinks, io::Poller& poller) {
  for (const auto& uplink : uplinks) {
    uplink->start(poller, {});
  }
  return uplinks;
}

/// Replaces running uplinks as a new process would.
inline void hand_over(Uplinks& uplinks, const io::UplinkConfig& config, io::Poller& poller) {
  std::vector<io::ExportedDevice> exported;
  for (const auto& uplink : uplinks) {
    exported.push_back(uplink->export_device());
  }
  Uplinks successors = io::import_uplinks(config, std::move(exported));
  for (size_t index = 0; index < uplinks.size(); ++index) {
    uplinks[index]->stop();
    successors[index]->import_position(uplinks[index]->export_position());
  }
  uplinks = start_uplinks(std::move(successors), poller);
}

}  // namespace overlay::testing
