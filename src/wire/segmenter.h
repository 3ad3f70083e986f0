#pragma once

#include <algorithm>
#include <optional>

#include "wire/bytes.h"
#include "wire/checksum.h"
#include "wire/offload_header.h"

namespace overlay::wire::offload {

/// Finishes the checksum that `header` asks for, if any. Returns false if it is outside `frame`.
bool complete_checksum(const OffloadHeader& header, MutableBytes frame);

/// Splits a TCP or UDP packet into checksummed frames, as a NIC with segmentation offload does. The
/// packet's headers must not change while it does.
class Segmenter {
 public:
  /// Empty unless `frame` is a TCP or UDP packet that agrees with `header`.
  static std::optional<Segmenter> parse_packet(const OffloadHeader& header, Bytes frame) {
    return parse_headers(header, frame, frame.size());
  }
  /// The same for a packet that is not contiguous. `head` is its start, and must contain all its
  /// headers. Only finish_segment() can write its segments.
  static std::optional<Segmenter> parse_headers(const OffloadHeader& header, Bytes head,
                                                size_t packet_size);

  size_t get_segment_count() const { return (payload_size_ + segment_size_ - 1) / segment_size_; }
  size_t get_headers_size() const { return headers_.size(); }
  /// The offset of the segment's payload in the packet.
  size_t get_payload_offset(size_t segment_index) const {
    return headers_.size() + segment_index * segment_size_;
  }
  size_t get_payload_size(size_t segment_index) const {
    return std::min(segment_size_, payload_size_ - segment_index * segment_size_);
  }

  /// Returns the size of the frame.
  size_t write_segment(size_t segment_index, uint8_t* output) const;
  /// The same, if `output` has the segment's payload at get_headers_size() already.
  size_t finish_segment(size_t segment_index, uint8_t* output) const;

 private:
  Segmenter() = default;
  void sum_common_fields();

  Bytes headers_;
  size_t payload_size_ = 0;
  size_t ip_offset_ = 0;
  /// Of the TCP or UDP header.
  size_t tcp_offset_ = 0;
  size_t segment_size_ = 0;
  /// The sums of the fields that all segments have in common.
  Checksum ip_sum_;
  Checksum transport_sum_;
  bool is_ipv4_ = false;
  bool is_udp_ = false;
};

}  // namespace overlay::wire::offload
