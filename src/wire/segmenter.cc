#include "wire/segmenter.h"

#include <cstring>

#include "wire/headers.h"
#include "wire/ip_size.h"

namespace overlay::wire::offload {

bool complete_checksum(const OffloadHeader& header, MutableBytes frame) {
  if ((header.flags & kNeedsChecksum) == 0) {
    return true;
  }
  const size_t field_offset = size_t{header.checksum_start} + header.checksum_offset;
  if (field_offset + sizeof(uint16_t) > frame.size()) {
    return false;
  }
  // 0xFFFF in place of 0 is required for UDP and equivalent for TCP.
  store_big_endian(frame.data() + field_offset,
                   finish_udp_checksum(Checksum().add_bytes(frame.subspan(header.checksum_start))));
  return true;
}

std::optional<Segmenter> Segmenter::parse_headers(const OffloadHeader& header, Bytes head,
                                                  size_t packet_size) {
  const uint8_t type = header.segmentation_type & ~kSegmentationEcn;
  const bool is_udp = type == kSegmentationUdp;
  const size_t min_transport_size = is_udp ? kUdpHeaderSize : kTcpHeaderSize;
  if ((type != kSegmentationTcpIpv4 && type != kSegmentationTcpIpv6 && !is_udp) ||
      (header.flags & kNeedsChecksum) == 0 || header.segment_size == 0 ||
      header.checksum_start + min_transport_size > head.size()) {
    return std::nullopt;
  }
  const LinkHeader link = parse_link_header(head);
  Segmenter segmenter;
  segmenter.is_udp_ = is_udp;
  segmenter.is_ipv4_ = is_udp ? link.ether_type == kEtherTypeIpv4 : type == kSegmentationTcpIpv4;
  segmenter.ip_offset_ = link.size;
  segmenter.tcp_offset_ = header.checksum_start;
  segmenter.segment_size_ = header.segment_size;
  const size_t min_ip_size = segmenter.is_ipv4_ ? kIpv4HeaderSize : kIpv6HeaderSize;
  const size_t tcp_size =
      is_udp
          ? kUdpHeaderSize
          : (load_big_endian_once<uint8_t>(&head[header.checksum_start + kTcpDataOffsetOffset]) >>
             4) *
                4;
  const size_t headers_size = header.checksum_start + tcp_size;
  if (link.ether_type != (segmenter.is_ipv4_ ? kEtherTypeIpv4 : kEtherTypeIpv6) ||
      link.size + min_ip_size > header.checksum_start || tcp_size < min_transport_size ||
      headers_size > head.size() || headers_size >= packet_size) {
    return std::nullopt;
  }
  segmenter.headers_ = head.first(headers_size);
  segmenter.payload_size_ = packet_size - headers_size;
  return segmenter;
}

size_t Segmenter::write_segment(size_t segment_index, uint8_t* output) const {
  std::memcpy(output + headers_.size(), headers_.data() + get_payload_offset(segment_index),
              get_payload_size(segment_index));
  return finish_segment(segment_index, output);
}

size_t Segmenter::finish_segment(size_t segment_index, uint8_t* output) const {
  const size_t offset = segment_index * segment_size_;
  const Bytes payload(output + headers_.size(), get_payload_size(segment_index));
  std::memcpy(output, headers_.data(), headers_.size());
  const size_t frame_size = headers_.size() + payload.size();

  uint8_t* ip = output + ip_offset_;
  if (is_ipv4_) {
    uint8_t* identification = ip + kIpv4IdentificationOffset;
    store_big_endian<uint16_t>(identification,
                               load_big_endian<uint16_t>(identification) + segment_index);
  }
  store_ip_size({ip, output + tcp_offset_}, is_ipv4_, frame_size - ip_offset_);

  uint8_t* tcp = output + tcp_offset_;
  const uint32_t tcp_header_size = headers_.size() - tcp_offset_;
  if (is_udp_) {
    store_big_endian<uint16_t>(tcp + kUdpSizeOffset, tcp_header_size + payload.size());
  } else {
    store_big_endian<uint32_t>(tcp + kTcpSequenceOffset,
                               load_big_endian<uint32_t>(tcp + kTcpSequenceOffset) + offset);
    if (segment_index > 0) {
      tcp[kTcpFlagsOffset] &= ~kTcpWindowReduced;
    }
    if (offset + payload.size() < payload_size_) {
      tcp[kTcpFlagsOffset] &= ~(kTcpFin | kTcpPush);
    }
  }
  // The checksum field holds the pseudo-header's sum with the whole packet's length. Adding the
  // complement of that length removes it.
  const Checksum checksum = Checksum()
                                .add_word(~static_cast<uint32_t>(tcp_header_size + payload_size_))
                                .add_word(tcp_header_size + payload.size())
                                .add_bytes({tcp, tcp_header_size})
                                .add_bytes(payload);
  store_big_endian(tcp + (is_udp_ ? kUdpChecksumOffset : kTcpChecksumOffset),
                   is_udp_ ? finish_udp_checksum(checksum) : checksum.finish());
  return frame_size;
}

}  // namespace overlay::wire::offload
