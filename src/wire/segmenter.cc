#include "wire/segmenter.h"

#include <cstring>

#include "wire/copy.h"
#include "wire/headers.h"
#include "wire/wide_checksum.h"

namespace overlay::wire::offload {
namespace {

/// Adding the result to a Checksum removes `word` from it.
constexpr uint32_t negate_word(uint32_t word) { return ~word; }

}  // namespace

bool complete_checksum(const OffloadHeader& header, MutableBytes frame) {
  if ((header.flags & kNeedsChecksum) == 0) {
    return true;
  }
  const size_t field_offset = size_t{header.checksum_start} + header.checksum_offset;
  if (field_offset + sizeof(uint16_t) > frame.size()) {
    return false;
  }
  // 0xFFFF in place of 0 is required for UDP and equivalent for TCP.
  store_big_endian(
      frame.data() + field_offset,
      finish_udp_checksum(Checksum().add_word(sum_bytes(frame.subspan(header.checksum_start)))));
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
  segmenter.sum_common_fields();
  return segmenter;
}

void Segmenter::sum_common_fields() {
  const uint8_t* ip = &headers_[ip_offset_];
  const uint8_t* tcp = &headers_[tcp_offset_];
  if (is_ipv4_) {
    ip_sum_.add_bytes({ip, tcp})
        .add_word(negate_word(load_big_endian<uint16_t>(ip + kIpv4SizeOffset)))
        .add_word(negate_word(load_big_endian<uint16_t>(ip + kIpv4IdentificationOffset)))
        .add_word(negate_word(load_big_endian<uint16_t>(ip + kIpv4ChecksumOffset)));
  }
  // The checksum field holds the pseudo-header's sum with the whole packet's length.
  transport_sum_.add_bytes(headers_.subspan(tcp_offset_))
      .add_word(negate_word(headers_.size() - tcp_offset_ + payload_size_));
  if (is_udp_) {
    transport_sum_.add_word(negate_word(load_big_endian<uint16_t>(tcp + kUdpSizeOffset)));
  } else {
    transport_sum_.add_word(negate_word(load_big_endian<uint32_t>(tcp + kTcpSequenceOffset)))
        .add_word(negate_word(tcp[kTcpFlagsOffset]));
  }
}

size_t Segmenter::write_segment(size_t segment_index, uint8_t* output) const {
  std::memcpy(output + headers_.size(), headers_.data() + get_payload_offset(segment_index),
              get_payload_size(segment_index));
  return finish_segment(segment_index, output);
}

// No field is loaded from `output`, because that would wait for the stores before it.
size_t Segmenter::finish_segment(size_t segment_index, uint8_t* output) const {
  const size_t offset = segment_index * segment_size_;
  const Bytes payload(output + headers_.size(), get_payload_size(segment_index));
  const size_t frame_size = headers_.size() + payload.size();
  copy_bytes(output, headers_);

  uint8_t* ip = output + ip_offset_;
  if (is_ipv4_) {
    const uint16_t ip_size = frame_size - ip_offset_;
    const uint16_t identification =
        load_big_endian<uint16_t>(&headers_[ip_offset_ + kIpv4IdentificationOffset]) +
        segment_index;
    store_big_endian(ip + kIpv4SizeOffset, ip_size);
    store_big_endian(ip + kIpv4IdentificationOffset, identification);
    store_big_endian(ip + kIpv4ChecksumOffset,
                     Checksum(ip_sum_).add_word(ip_size).add_word(identification).finish());
  } else {
    store_big_endian<uint16_t>(ip + kIpv6SizeOffset, frame_size - ip_offset_ - kIpv6HeaderSize);
  }

  uint8_t* tcp = output + tcp_offset_;
  const uint32_t tcp_size = frame_size - tcp_offset_;
  Checksum checksum = Checksum(transport_sum_).add_word(tcp_size).add_word(sum_bytes(payload));
  if (is_udp_) {
    store_big_endian<uint16_t>(tcp + kUdpSizeOffset, tcp_size);
    store_big_endian(tcp + kUdpChecksumOffset, finish_udp_checksum(checksum.add_word(tcp_size)));
    return frame_size;
  }
  const uint32_t sequence_number =
      load_big_endian<uint32_t>(&headers_[tcp_offset_ + kTcpSequenceOffset]) + offset;
  const bool is_last = offset + payload.size() == payload_size_;
  const uint8_t flags = headers_[tcp_offset_ + kTcpFlagsOffset] &
                        ~(segment_index == 0 ? 0 : kTcpWindowReduced) &
                        ~(is_last ? 0 : kTcpFin | kTcpPush);
  store_big_endian(tcp + kTcpSequenceOffset, sequence_number);
  tcp[kTcpFlagsOffset] = flags;
  store_big_endian(tcp + kTcpChecksumOffset,
                   checksum.add_word(sequence_number).add_word(flags).finish());
  return frame_size;
}

}  // namespace overlay::wire::offload
