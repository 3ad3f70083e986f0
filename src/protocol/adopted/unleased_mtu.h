#pragma once

#include "protocol/transport/path_mtu.h"

namespace overlay::protocol {

/// The MTU toward an unmanaged host, which answers no probe: its configured one, or for a while a
/// lower one from a router's ICMP error.
class UnleasedMtu {
 public:
  /// `mtu` is that of the host's entry, or 0 if that has none.
  void configure(uint32_t mtu, uint16_t link_mtu) {
    configured_mtu_ = mtu == 0 ? link_mtu : std::clamp<uint32_t>(mtu, kMinPathMtu, link_mtu);
  }
  uint16_t get_configured_mtu() const { return configured_mtu_; }
  /// `mtu` is that of the kernel's route to the host, or 0 if that has none.
  void set_route_mtu(uint32_t mtu) {
    route_mtu_ = mtu == 0 ? UINT16_MAX : std::clamp<uint32_t>(mtu, kMinPathMtu, UINT16_MAX);
  }
  uint16_t get_limit(Time now) const { return std::min(get_fragmented_limit(now), route_mtu_); }
  /// Linux fragments a packet that exceeds only the MTU of the route.
  uint16_t get_fragmented_limit(Time now) const {
    return now < reported_until_ ? std::min(configured_mtu_, reported_mtu_) : configured_mtu_;
  }
  /// Returns false if `mtu` is ignored.
  bool on_reported_mtu(uint16_t mtu, Time now) {
    if (mtu < kMinPathMtu || mtu >= configured_mtu_) {
      return false;
    }
    reported_mtu_ = std::min(mtu, get_fragmented_limit(now));
    reported_until_ = now + kReportLifetime;
    return true;
  }

 private:
  /// RFC 1191 section 6.3.
  static constexpr Duration kReportLifetime = std::chrono::minutes(10);

  uint16_t configured_mtu_ = 0;
  uint16_t route_mtu_ = UINT16_MAX;
  uint16_t reported_mtu_ = 0;
  Time reported_until_ = kDistantPast;
};

}  // namespace overlay::protocol
