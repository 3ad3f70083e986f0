#pragma once

#include <optional>

#include "wire/bytes.h"
#include "wire/offload_header.h"

namespace overlay::wire::offload {

/// Finishes the checksum that `header` asks for, if any. Returns false if it is outside `frame`.
bool complete_checksum(const OffloadHeader& header, MutableBytes frame);

/// Splits a TCP or UDP packet into checksummed frames, as a NIC with segmentation offload does.
class Segmenter {
 public:
  /// Empty unless `frame` is a TCP or UDP packet that agrees with `header`.
  static std::optional<Segmenter> parse_packet(const OffloadHeader& header, Bytes frame);

  size_t get_segment_count() const { return (payload_.size() + segment_size_ - 1) / segment_size_; }
  /// Returns the size of the frame.
  size_t write_segment(size_t segment_index, uint8_t* output) const;

 private:
  Segmenter() = default;

  Bytes headers_;
  Bytes payload_;
  size_t ip_offset_ = 0;
  /// Of the TCP or UDP header.
  size_t tcp_offset_ = 0;
  size_t segment_size_ = 0;
  bool is_ipv4_ = false;
  bool is_udp_ = false;
};

}  // namespace overlay::wire::offload
