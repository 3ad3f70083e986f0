// How large a frame could be, from the MTUs that packets met in the fabric.
#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

class MtuModel {
 public:
  /// Sizes of the largest inner IP packet.
  using Limits = absl::InlinedVector<uint32_t, 8>;

  explicit MtuModel(const Run& run);

  /// Every limit that may have applied to the frame on its way to `receiver` during `interval`. It
  /// has several while the format, the tags or the path's MTU change, and none within one host.
  Limits find_limits(const Channel& channel, uint32_t sequence, uint32_t receiver,
                     const Interval& interval) const;
  /// Every MTU that the channel's path in `format` may have had during `interval`.
  Limits find_path_mtus(const Channel& channel, uint32_t source_host, uint32_t destination_host,
                        Format format, const Interval& interval) const;

 private:
  std::array<bool, 2> find_formats(const Channel& channel, uint32_t sequence, uint32_t source_host,
                                   uint32_t destination_host, const Interval& interval) const;
  void extend_spans(std::vector<PathSpan>& spans) const;
  void collect_nominal_intervals();
  bool has_nominal_path(uint32_t source_host, uint32_t destination_host, Format format,
                        const Interval& interval) const;

  const Run& run_;
  /// As Evidence::path_spans, but each interval is all the time that the MTU may have applied.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, std::vector<PathSpan>> spans_;
  /// By source host, destination host and format, for the pairs in `spans_`: when a path without
  /// spans is known to have had the nominal MTU.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, Format>, absl::InlinedVector<Interval, 1>>
      nominal_intervals_;
};

/// The bytes that the tunnel adds to an inner IP packet of `channel`, with its link header.
inline uint32_t get_tunnel_overhead(const Channel& channel, Format format, size_t tag_count) {
  constexpr uint32_t kBaseOverhead = 20 + 8 + 8;
  return kBaseOverhead + channel.get_link_header_size() +
         (format == kGeneve && tag_count > 0 ? 4 + 4 * tag_count : 0) +
         (format == kGeneve && channel.has_loss_repair ? 12 : 0);
}

inline uint32_t get_ip_size(const Channel& channel, uint32_t sequence) {
  return channel.get_shape(sequence).size - channel.get_link_header_size();
}

}  // namespace overlay::check
