#include "io/udp/unfinished_packets.h"

#include "io/queue_shares.h"
#include "wire/copy.h"
#include "wire/frame_sample.h"
#include "wire/segmenter.h"

namespace overlay::io::udp {
namespace {

using namespace wire::offload;

/// A TCP packet up to this size is delivered whole, because every Ethernet guest receives it.
constexpr size_t kMaxWholePacketSize = 1500;
/// The socket does not report a TCP aggregate's segment size. Packets of IPv6's minimum MTU also
/// pass a guest that routes them on.
constexpr size_t kTcpSegmentPacketSize = 1280;
/// Linux's UDP_MAX_SEGMENTS.
constexpr size_t kMaxSegmentCount = 128;

bool has_options(wire::Format format) {
  return wire::kFormatInfo[format].tag_option_header_size != 0;
}

/// Empty if `datagram` is too short for an Ethernet header.
wire::MutableBytes find_inner_frame(wire::MutableBytes datagram, wire::Format format) {
  const size_t options_size =
      has_options(format) && !datagram.empty() ? (datagram[0] & 0x3F) * 4 : 0;
  const size_t header_size = kMinTunnelHeaderSize + options_size;
  return datagram.size() >= header_size + wire::kEthernetHeaderSize ? datagram.subspan(header_size)
                                                                    : wire::MutableBytes();
}

/// False only for an aggregate, because a kernel's tunnel headers agree in these bits.
bool has_second_tunnel_header(const DatagramRun& run, wire::Format format) {
  const uint64_t constant_bits = has_options(format) ? 0xC000FFFF'000000FF : 0x7F000000'000000FF;
  return run.bytes.size() >= run.segment_size + kMinTunnelHeaderSize &&
         ((wire::load_big_endian<uint64_t>(run.bytes.data()) ^
           wire::load_big_endian<uint64_t>(&run.bytes[run.segment_size])) &
          constant_bits) == 0;
}

/// Empty unless all of `run` is one tunnel packet whose `frame` is an aggregate.
std::optional<Segmenter> parse_aggregate(const DatagramRun& run, wire::Bytes frame) {
  const wire::Bytes segment = wire::find_partial_checksum_range(frame);
  if (segment.empty() || segment.end() != frame.end()) {
    return std::nullopt;
  }
  const wire::TransportHeader transport = wire::find_transport_header(frame);
  OffloadHeader header = {.flags = kNeedsChecksum,
                          .checksum_start = static_cast<uint16_t>(transport.offset)};
  if (run.segment_size < run.bytes.size()) {
    if (transport.protocol != wire::kProtocolUdp) {
      return std::nullopt;
    }
    header.segmentation_type = kSegmentationUdp;
    header.segment_size = run.segment_size;
  } else if (transport.protocol == wire::kProtocolTcp &&
             frame.size() - transport.link.size > kMaxWholePacketSize &&
             // A complete checksum can have the value of a partial one.
             wire::compute_checksum(segment) !=
                 wire::load_big_endian<uint16_t>(&segment[kTcpChecksumOffset])) {
    header.segmentation_type = transport.link.ether_type == wire::kEtherTypeIpv4
                                   ? kSegmentationTcpIpv4
                                   : kSegmentationTcpIpv6;
    header.segment_size = kTcpSegmentPacketSize - (transport.offset - transport.link.size) -
                          (segment[kTcpDataOffsetOffset] >> 4) * 4;
  }
  return Segmenter::parse_packet(header, frame);
}

DatagramRun split_aggregate(wire::Bytes tunnel_header, const Segmenter& segmenter,
                            std::vector<uint8_t>& output) {
  const size_t datagram_size =
      tunnel_header.size() + segmenter.get_headers_size() + segmenter.get_payload_size(0);
  output.resize(segmenter.get_segment_count() * datagram_size);
  uint8_t* end = output.data();
  for (size_t index = 0; index < segmenter.get_segment_count(); ++index) {
    end = wire::copy_bytes(end, tunnel_header);
    end += segmenter.write_segment(index, end);
  }
  return {{output.data(), end}, datagram_size};
}

}  // namespace

DatagramRun finish_packets(DatagramRun run, wire::Format format, Framing framing,
                           std::vector<std::vector<uint8_t>>& storage) {
  const bool is_segmented = run.segment_size < run.bytes.size();
  const bool is_udp_aggregate =
      is_segmented && (framing == Framing::kOnePacket ||
                       (framing == Framing::kUnknown && !has_second_tunnel_header(run, format)));
  if (const wire::Bytes frame = find_inner_frame(run.bytes, format);
      !frame.empty() && (is_udp_aggregate || (!is_segmented && framing != Framing::kWirePackets &&
                                              frame.size() > kMaxWholePacketSize))) {
    if (const std::optional<Segmenter> segmenter = parse_aggregate(run, frame);
        segmenter && segmenter->get_segment_count() <= kMaxSegmentCount) {
      return split_aggregate(run.bytes.first(run.bytes.size() - frame.size()), *segmenter,
                             storage.emplace_back());
    }
  }
  if (is_udp_aggregate) {
    return {run.bytes.first(1), 1};
  }
  for (wire::MutableBytes rest = run.bytes; !rest.empty();) {
    const wire::MutableBytes datagram = rest.first(std::min(run.segment_size, rest.size()));
    if (const wire::MutableBytes frame = find_inner_frame(datagram, format); !frame.empty()) {
      wire::complete_partial_checksum(frame);
    }
    rest = rest.subspan(datagram.size());
  }
  return run;
}

}  // namespace overlay::io::udp
