#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "datapath/uplink.h"
#include "io/copy.h"
#include "wire/headers.h"
#include "wire/udp_port.h"

namespace overlay::io {

inline std::optional<wire::Format> find_format(uint16_t udp_port) {
  // No branch depends on which format matches, which is unpredictable in a mixed fleet.
  uint32_t matches = 0;
  for (const wire::Format format : wire::kFormats) {
    matches |= uint32_t{wire::get_udp_port(format) == udp_port} << format;
  }
  return matches == 0 ? std::nullopt : std::optional(wire::Format(std::countr_zero(matches)));
}

/// ICMP errors that wait for Uplink::receive_errors(). Routers limit their rate anyway, so
/// those beyond the capacity are discarded.
class ErrorList {
 public:
  static constexpr size_t kCapacity = 64;
  /// What fits into a 576-byte ICMP packet.
  static constexpr size_t kMaxQuoteSize = 520;

  struct Report {
    uint8_t icmp_type;
    uint8_t icmp_code;
    wire::Ipv4Address destination;
    uint16_t destination_port;
    uint8_t lane;
    wire::Bytes quoted_payload;
    uint16_t mtu;
  };

  /// Ignores other errors than port-unreachable and fragmentation-needed for a tunnel port.
  void add_error(const Report& report) {
    using Kind = datapath::UplinkError::Kind;
    const std::optional<wire::Format> format = find_format(report.destination_port);
    const bool is_too_big = report.icmp_code == wire::kIcmpCodeFragmentationNeeded;
    if (is_full() || !format || report.icmp_type != wire::kIcmpUnreachable ||
        (!is_too_big && report.icmp_code != wire::kIcmpCodePortUnreachable)) {
      return;
    }
    Batch& batch = batches_[open_batch_];
    const size_t size = std::min(report.quoted_payload.size(), kMaxQuoteSize);
    uint8_t* quote = batch.quotes[count_].data();
    copy_bytes(quote, report.quoted_payload.first(size));
    batch.errors[count_++] = {is_too_big ? Kind::kTooBig : Kind::kPortUnreachable,
                              report.destination,
                              report.lane,
                              *format,
                              wire::Bytes(quote, size),
                              report.mtu};
  }

  bool is_empty() const { return count_ == 0; }
  bool is_full() const { return count_ == kCapacity; }

  /// The errors stay readable until the next call.
  std::span<const datapath::UplinkError> take_errors() {
    if (is_empty()) {
      return {};
    }
    open_batch_ ^= 1;
    return std::span(batches_[open_batch_ ^ 1].errors).first(std::exchange(count_, 0));
  }

 private:
  struct Batch {
    std::array<datapath::UplinkError, kCapacity> errors;
    std::array<std::array<uint8_t, kMaxQuoteSize>, kCapacity> quotes;
  };

  std::array<Batch, 2> batches_;
  size_t open_batch_ = 0;
  size_t count_ = 0;
};

}  // namespace overlay::io
