#include "bench/generator/guest_group.h"

#include <algorithm>
#include <random>
#include <utility>

#include "bench/generator/addressing.h"
#include "wire/headers.h"

namespace overlay::bench {
namespace {

using wire::load_big_endian;

constexpr size_t kScheduleSize = 1 << 20;
constexpr size_t kPatternOffsetCount = 256;
constexpr size_t kFlowIndexOffset = 42;
constexpr size_t kSequenceOffset = kFlowIndexOffset + 2;
constexpr size_t kHeaderSize = kSequenceOffset + 4;
/// A timed frame has its time, and the complement of that, in place of the payload's first bytes.
constexpr size_t kTimeSize = 8;

struct FrameHeader {
  wire::MacAddress destination;
  wire::MacAddress source;
  uint16_t flow_index;
  uint32_t sequence;
  uint16_t frame_size;
  bool has_replies;
};

/// Every flow has its own address pair and source port.
[[gnu::always_inline]] inline void write_header(uint8_t* output, const FrameHeader& header) {
  const uint16_t ip_size = header.frame_size - wire::kEthernetHeaderSize;
  output =
      wire::write_ethernet_header(output, header.destination, header.source, wire::kEtherTypeIpv4);
  const uint32_t index = header.flow_index / (header.has_replies ? 2 : 1);
  wire::Ipv4Address source = 0xAC100000U + index % 251;
  wire::Ipv4Address destination = 0xAC110000U + index;
  uint16_t source_port = 10000 + index % 50000;
  uint16_t destination_port = header.has_replies ? get_service_port(index * 97 % kServiceCount) : 9;
  if (header.has_replies && header.flow_index % 2 != 0) {
    std::swap(source, destination);
    std::swap(source_port, destination_port);
  }
  output = wire::write_ipv4_header(
      output, {.source = source, .destination = destination, .total_size = ip_size});
  output = wire::write_udp_header(output, source_port, destination_port,
                                  ip_size - wire::kIpv4HeaderSize - wire::kUdpHeaderSize);
  wire::store_big_endian(output, header.flow_index);
  wire::store_big_endian(output + 2, header.sequence);
}

size_t get_pattern_offset(uint32_t flow_index, uint32_t sequence) {
  return (flow_index + sequence) % kPatternOffsetCount;
}

}  // namespace

GuestGroup::GuestGroup(std::vector<Guest> guests, const WorkloadOptions& options)
    : guests_(std::move(guests)),
      window_(options.window),
      has_replies_(options.has_replies),
      flows_(options.flow_count),
      pattern_(kMaxFrameSize + kPatternOffsetCount) {
  std::mt19937_64 random(options.seed);
  std::ranges::generate(pattern_, std::ref(random));

  // Each flow goes to the parity of peers that has less traffic so far, which halves the traffic
  // between the formats of a mixed fleet.
  std::vector<double> weights;
  std::array<double, 2> parity_weights = {};
  for (Flow& flow : flows_) {
    const double weight = weights.emplace_back(1.0 / static_cast<double>(weights.size() + 1));
    const uint32_t parity = options.peer_count > 1 && parity_weights[1] < parity_weights[0];
    parity_weights[parity] += weight;
    flow.peer_index = random() % ((options.peer_count + 1 - parity) / 2) * 2 + parity;
    flow.guest_index = random() % guests_.size();
  }
  std::discrete_distribution<uint16_t> draw_flow(weights.begin(), weights.end());
  for (size_t index = 0; index < kScheduleSize; ++index) {
    schedule_.push_back({index < flows_.size() ? static_cast<uint16_t>(index) : draw_flow(random),
                         options.frame_sizes[random() % options.frame_sizes.size()]});
  }
  std::ranges::shuffle(schedule_, random);
  if (!has_replies_) {
    return;
  }
  if (flows_.size() > (UINT16_MAX + 1) / 2) {
    throw std::invalid_argument("--replies allows at most 32768 flows for each guest thread");
  }
  std::vector<uint32_t> frame_counts(flows_.size());
  for (ScheduleEntry& entry : schedule_) {
    entry.flow_index = 2 * entry.flow_index + frame_counts[entry.flow_index]++ % 2;
  }
  for (const Flow& flow : std::exchange(flows_, {})) {
    flows_.insert(flows_.end(), 2, flow);
  }
}

void GuestGroup::send_frames() {
  if (in_flight_count_ + kBatchSize <= window_) {
    send_batch(kBatchSize);
  }
}

void GuestGroup::send_due_frames(uint64_t due_count) {
  if (const size_t count = std::min(due_count - offered_count_, kBatchSize); count > 0) {
    refused_count.add(count - send_batch(count));
    offered_count_ += count;
  }
}

void GuestGroup::start_timing(double fps) { interval_us_ = 1e6 / fps; }

void GuestGroup::send_scheduled_frames(std::chrono::nanoseconds time) {
  const auto due_count = static_cast<uint64_t>(
      static_cast<double>(std::max<int64_t>(time.count(), 0)) / 1e3 / interval_us_);
  const size_t count =
      std::min({due_count - offered_count_, kBatchSize, size_t{window_ - in_flight_count_}});
  offered_count_ += count > 0 ? send_batch(count) : 0;
}

size_t GuestGroup::send_batch(size_t limit) {
  size_t count = 0;
  for (; count < limit; ++count) {
    const auto [flow_index, frame_size] = schedule_[schedule_position_];
    Flow& flow = flows_[flow_index];
    const Guest& guest = guests_[flow.guest_index];
    uint8_t* frame = guest.device->reserve_frame();
    if (frame == nullptr) {
      break;
    }
    const uint32_t sequence = flow.next_sent_sequence++;
    write_header(frame, {get_remote_mac(flow.peer_index), get_local_mac(guest.vm_index), flow_index,
                         sequence, frame_size, has_replies_});
    std::memcpy(frame + kHeaderSize, &pattern_[get_pattern_offset(flow_index, sequence)],
                frame_size - kHeaderSize);
    if (interval_us_ != 0) {
      const auto time_us =
          static_cast<uint32_t>(static_cast<double>(offered_count_ + count) * interval_us_);
      wire::store_big_endian(frame + kHeaderSize, uint64_t{time_us} << 32 | ~time_us);
    }
    guest.device->commit_frame(frame_size);
    schedule_position_ = (schedule_position_ + 1) % kScheduleSize;
  }
  for (const Guest& guest : guests_) {
    guest.device->flush();
  }
  in_flight_count_ += count;
  sent_count.add(count);
  return count;
}

void GuestGroup::receive_frames(const std::function<std::chrono::nanoseconds()>& read_time) {
  std::array<wire::Bytes, kBatchSize> frames;
  for (size_t guest_index = 0; guest_index < guests_.size(); ++guest_index) {
    FrameDevice& device = *guests_[guest_index].device;
    const size_t count = device.receive(frames);
    if (count == 0) {
      continue;
    }
    const uint32_t time_us = interval_us_ != 0 ? read_time().count() / 1000 : 0;
    invalid_count.add(std::ranges::count_if(std::span(frames).first(count), [&](wire::Bytes frame) {
      return !check_frame(guest_index, frame, time_us);
    }));
    device.release();
    in_flight_count_ -= std::min<size_t>(count, in_flight_count_);
    received_count.add(count);
  }
}

void GuestGroup::reset_window() {
  in_flight_count_ = 0;
  offered_count_ = 0;
  delays = {};
  for (Flow& flow : flows_) {
    flow.next_received_sequence = flow.next_sent_sequence;
  }
}

bool GuestGroup::check_frame(size_t guest_index, wire::Bytes frame, uint32_t time_us) {
  if (frame.size() < kHeaderSize + kTimeSize) {
    return false;
  }
  const auto flow_index = load_big_endian<uint16_t>(&frame[kFlowIndexOffset]);
  if (flow_index >= flows_.size() || flows_[flow_index].guest_index != guest_index) {
    return false;
  }
  Flow& flow = flows_[flow_index];
  const uint32_t sequence = std::exchange(flow.next_received_sequence,
                                          load_big_endian<uint32_t>(&frame[kSequenceOffset]) + 1);
  std::array<uint8_t, kHeaderSize> expected;
  write_header(expected.data(),
               {get_local_mac(guests_[guest_index].vm_index), get_remote_mac(flow.peer_index),
                flow_index, sequence, static_cast<uint16_t>(frame.size()), has_replies_});
  size_t time_size = 0;
  if (interval_us_ != 0) {
    const auto scheduled_us = load_big_endian<uint32_t>(&frame[kHeaderSize]);
    if (load_big_endian<uint32_t>(&frame[kHeaderSize + 4]) != ~scheduled_us) {
      return false;
    }
    delays.add_delay(time_us - scheduled_us);
    time_size = kTimeSize;
  }
  return std::memcmp(frame.data(), expected.data(), kHeaderSize) == 0 &&
         std::memcmp(frame.data() + kHeaderSize + time_size,
                     &pattern_[get_pattern_offset(flow_index, sequence) + time_size],
                     frame.size() - kHeaderSize - time_size) == 0;
}

}  // namespace overlay::bench
