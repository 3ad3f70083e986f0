#include "datapath/adopted/packet_ring_reader.h"

#include <atomic>
#include <utility>

#include "common/cpu_hints.h"
#include "common/prefetch.h"
#include "datapath/adopted/transmit_admission.h"
#include "wire/frame_sample.h"
#include "wire/segmenter.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
namespace offload = wire::offload;

static_assert(PacketRing::kHeadersSize == wire::kRecordedHeadersSize);

constexpr protocol::Duration kIdleInterval = 40ms;
constexpr protocol::Duration kMaxBusyInterval = 10ms;
constexpr protocol::Duration kMinBusyInterval = 1ms;
/// The records of all lanes. Reading these takes about a tenth of a core.
constexpr double kMaxBytesPerSecond = 200e6;
/// A record takes up to about 20 us, and an interrupt can come in between.
constexpr protocol::Duration kCommitTimeout = 500us;
constexpr uint64_t kRingPrefetchDistance = 2048;
constexpr int64_t kMaxByteCostNs = 64 * PacketRing::kMinByteCostNs;

std::optional<offload::Segmenter> parse_aggregate(wire::Bytes frame, uint16_t segment_size) {
  const wire::TransportHeader transport = wire::find_transport_header(frame);
  const uint8_t tcp_type = transport.link.ether_type == wire::kEtherTypeIpv4
                               ? offload::kSegmentationTcpIpv4
                               : offload::kSegmentationTcpIpv6;
  return offload::Segmenter::parse_packet(
      {.flags = offload::kNeedsChecksum,
       .segmentation_type =
           transport.protocol == wire::kProtocolUdp ? offload::kSegmentationUdp : tcp_type,
       .segment_size = segment_size,
       .checksum_start = static_cast<uint16_t>(transport.offset)},
      frame);
}

const PacketRecord& get_record(const PacketRing& ring, uint64_t position) {
  return *reinterpret_cast<const PacketRecord*>(&ring.bytes[position % PacketRing::kSize]);
}

bool is_committed(const PacketRing& ring, uint64_t position) {
  return load_shared(get_record(ring, position).tag) == (position ^ ring.key);
}

}  // namespace

void PacketRingReader::skip_records(const PacketRing& ring) {
  position_ = measured_position_ = load_shared(ring.end_position);
}

uint64_t PacketRingReader::prefetch_records(const PacketRing& ring, uint16_t source_port_base,
                                            uint64_t end_position,
                                            const Prefetcher& prefetch) const {
  std::array<RecordLane, kPrefetchedRecordCount> lanes;
  size_t count = 0;
  uint64_t position = position_;
  while (count < lanes.size() && position < end_position && is_committed(ring, position)) {
    const PacketRecord& record = get_record(ring, position);
    // Each record's address depends on the size of the one before.
    if (const uint64_t later = position + kRingPrefetchDistance; later < end_position) {
      common::prefetch_range(&get_record(ring, later), 2 * PacketRing::kAlignment);
    }
    lanes[count] = {load_shared(record.peer), load_shared(record.lane)};
    count += load_shared(record.source_port_base) == source_port_base ? 1 : 0;
    position += PacketRing::get_record_size(load_shared(record.byte_count));
  }
  prefetch(std::span(lanes).first(count));
  return position;
}

bool PacketRingReader::wait_for_commit(const PacketRing& ring) {
  if (std::exchange(awaited_position_, position_) == position_) {
    return false;
  }
  const auto deadline = std::chrono::steady_clock::now() + kCommitTimeout;
  while (!is_committed(ring, position_)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    common::pause_cpu();
  }
  return true;
}

void PacketRingReader::read_records(const PacketRing& ring, uint16_t source_port_base,
                                    const Visitor& visit, const Prefetcher& prefetch) {
  const uint64_t end_position = load_shared(ring.end_position);
  if (end_position - position_ > PacketRing::kSize / 2) {
    // The rest would be overwritten during the read.
    position_ = end_position - PacketRing::kSize / 2;
    while (position_ != end_position && !is_committed(ring, position_)) {
      position_ += PacketRing::kAlignment;
    }
  }
  uint64_t prefetched_position = position_;
  while (position_ < end_position && (is_committed(ring, position_) || wait_for_commit(ring))) {
    if (prefetch && position_ >= prefetched_position) {
      prefetched_position = prefetch_records(ring, source_port_base, end_position, prefetch);
    }
    order_accesses();
    const PacketRecord record = get_record(ring, position_);
    const size_t byte_count = std::min<size_t>(record.byte_count, PacketRing::kMaxByteCount);
    const bool is_own = record.source_port_base == source_port_base;
    if (is_own) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(&get_record(ring, position_) + 1);
      buffer_.assign(bytes, bytes + byte_count);
    }
    order_accesses();
    if (load_shared(ring.end_position) - position_ > PacketRing::kSize) {
      break;
    }
    position_ += PacketRing::get_record_size(byte_count);
    if (is_own) {
      visit_record(record, visit);
    }
  }
}

void PacketRingReader::visit_record(const PacketRecord& record, const Visitor& visit) {
  OffloadedPacket packet = {.lane = record.lane,
                            .number = record.number,
                            .sent_at = protocol::Time(protocol::Duration(record.sent_at_ns)),
                            .vni = record.vni,
                            .frame_size = record.frame_size,
                            .segment_count = record.segment_count,
                            .outer_size = record.outer_size,
                            .bytes = buffer_};
  const std::optional<offload::Segmenter> segmenter =
      record.segment_count > 1 && record.byte_count == record.frame_size
          ? parse_aggregate(buffer_, record.segment_size)
          : std::nullopt;
  if (!segmenter || segmenter->get_segment_count() != record.segment_count) {
    packet.bytes = record.segment_count > 1 ? wire::get_recorded_headers(buffer_) : packet.bytes;
    visit(record.peer, packet);
    return;
  }
  segment_buffer_.resize(buffer_.size());
  packet.segment_count = 1;
  size_t max_frame_size = 0;
  for (size_t index = 0; index < record.segment_count; ++index, ++packet.number) {
    packet.frame_size = segmenter->write_segment(index, segment_buffer_.data());
    max_frame_size = std::max<size_t>(max_frame_size, packet.frame_size);
    packet.outer_size = record.outer_size - (max_frame_size - packet.frame_size);
    packet.bytes = wire::Bytes(segment_buffer_).first(packet.frame_size);
    visit(record.peer, packet);
  }
}

protocol::Duration PacketRingReader::adapt_to_rate(PacketRing& ring, protocol::Time now) {
  const uint64_t end_position = load_shared(ring.end_position);
  const uint64_t byte_count = end_position - std::exchange(measured_position_, end_position);
  const std::chrono::duration<double> elapsed =
      std::clamp(now - std::exchange(measured_at_, now), kMinBusyInterval, protocol::Duration(1s));
  const double rate = static_cast<double>(byte_count) / elapsed.count();
  const std::atomic_ref byte_cost_ns(ring.byte_cost_ns);
  if (const int64_t cost_ns = byte_cost_ns; rate > kMaxBytesPerSecond) {
    byte_cost_ns = std::min(cost_ns + cost_ns / 4, kMaxByteCostNs);
  } else if (rate < kMaxBytesPerSecond / 2 && cost_ns != PacketRing::kMinByteCostNs) {
    byte_cost_ns = std::max(cost_ns - cost_ns / 8, PacketRing::kMinByteCostNs);
  }
  if (byte_count == 0) {
    return kIdleInterval;
  }
  const std::chrono::duration<double> quarter_time(PacketRing::kSize / 4.0 / rate);
  return std::clamp(std::chrono::duration_cast<protocol::Duration>(quarter_time), kMinBusyInterval,
                    kMaxBusyInterval);
}

}  // namespace overlay::datapath
