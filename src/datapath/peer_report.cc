// Peer's diagnostics.
#include "datapath/peer.h"

namespace overlay::datapath {

using std::chrono::duration_cast;

bool Peer::is_probing() const {
  for (uint8_t lane = 0; lane < probed_lane_count_; ++lane) {
    for (wire::Format format : wire::kFormats) {
      if (session_.can_mark(format) && lanes_[lane].lane.get_mtu(format).needs_round()) {
        return true;
      }
    }
  }
  return false;
}

schema::PeerReport Peer::summarize() const {
  schema::PeerReport report;
  report.set_address(address_);
  report.set_is_fallback(session_.is_fallback());
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const protocol::Lane& state = lanes_[lane].lane;
    if (!state.is_active(context_.now)) {
      continue;
    }
    report.set_active_formats(report.active_formats() | wire::to_set(state.get_format()));
    const bool is_measured = session_.is_stock() || state.get_mtu(state.get_format()).is_measured();
    if (is_measured &&
        (report.min_path_mtu() == 0 || get_size_limit(lane) < report.min_path_mtu())) {
      report.set_min_path_mtu(get_size_limit(lane));
    }
  }
  return report;
}

schema::PeerReport Peer::describe() const {
  schema::PeerReport report = summarize();
  report.set_round_trip_us(
      duration_cast<std::chrono::microseconds>(session_.get_round_trip().get_smoothed()).count());
  report.set_build_formats(session_.is_stock() ? wire::to_set(wire::kVxlan)
                                               : session_.get_peer_build_formats());
  for (wire::Format format : wire::kFormats) {
    schema::LeaseReport& lease = *report.add_leases();
    lease.set_format(format);
    lease.set_is_unreachable(session_.is_unreachable(format));
    const protocol::Time expiry = std::clamp(session_.get_expiry(format), context_.now,
                                             context_.now + protocol::kLeaseDuration);
    lease.set_remaining_ms(duration_cast<std::chrono::milliseconds>(expiry - context_.now).count());

    for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
      const protocol::Lane& state = lanes_[lane].lane;
      const protocol::PathMtu& mtu = state.get_mtu(format);
      schema::PathReport& path = *report.add_paths();
      path.set_lane(lane);
      path.set_format(format);
      path.set_is_current(state.get_format() == format);
      if (session_.is_stock()) {
        path.set_path_mtu(format == wire::kVxlan ? stock_mtu_ : 0);
      } else if (mtu.is_measured() &&
                 (!mtu.needs_round() || mtu.get_measured_at() >= probe_started_at_)) {
        path.set_path_mtu(mtu.get_limit());
      }
    }
  }
  return report;
}

}  // namespace overlay::datapath
