#include "bridge/path_survey.h"

#include <fmt/format.h>

#include "common/address.h"
#include "wire/udp_port.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxSmallPeerCount = 32;
/// Reading every peer's counts delays the timing of the replies, so it is not done at each step.
constexpr protocol::Duration kScanInterval = 20ms;
/// One broadcast reaches every host of a network. The survey waits this long for a pause between
/// two, before it probes them all.
constexpr protocol::Duration kFloodPauseTimeout = 3 * protocol::kMaxPacketLifetime;
constexpr size_t kMaxNamedCount = 8;

std::string describe_unmeasured_peers(const io::SpreadMeter& meter) {
  std::vector<std::string> names;
  for (const auto& [peer, paths] : meter.get_results()) {
    if (!paths.spread) {
      names.push_back(common::format_ipv4(peer));
    }
  }
  return names.empty()
             ? std::string()
             : fmt::format(
                   "{} of {} peers, such as {}, leave TCP probes to port {} unanswered; the frames "
                   "for them wait up to 2 s, which --path-delay-spread-us replaces",
                   names.size(), meter.get_results().size(),
                   fmt::join(std::span(names).first(std::min(names.size(), kMaxNamedCount)), ", "),
                   wire::get_vxlan_port());
}

void run_survey(const Destinations& destinations, protocol::Time observed_since,
                io::SpreadMeter& meter, const std::stop_token& stop) {
  PeerSet idle_peers = destinations.list_peers();
  const bool is_small_fleet = idle_peers.size() <= kMaxSmallPeerCount;
  for (protocol::Time scan_time = protocol::kDistantPast; !stop.stop_requested();) {
    if (meter.is_idle() || Clock::now() >= scan_time + kScanInterval) {
      scan_time = Clock::now();
      bool has_packets_in_flight = false;
      std::erase_if(idle_peers, [&](wire::Ipv4Address peer) {
        const protocol::Time last_frame_time =
            std::max(observed_since, destinations.get_traffic(peer).last_frame_time);
        const bool is_recent = scan_time < last_frame_time + protocol::kMaxPacketLifetime;
        if (is_small_fleet || destinations.has_unicast_traffic(peer) ||
            (is_recent && scan_time >= observed_since + kFloodPauseTimeout)) {
          meter.add_peer(peer);
          return true;
        }
        has_packets_in_flight |= is_recent;
        return false;
      });
      if (meter.is_idle() && !has_packets_in_flight) {
        return;
      }
    }
    meter.run_step(meter.is_idle() ? kScanInterval : 1ms);
  }
}

}  // namespace

PathSurvey::PathSurvey(const Destinations& destinations, protocol::Time observed_since,
                       std::shared_ptr<io::SpreadMeter> meter,
                       std::function<void(const std::string&)> on_finished)
    : thread_([&destinations, observed_since, meter = std::move(meter),
               on_finished = std::move(on_finished)](const std::stop_token& stop) {
        run_survey(destinations, observed_since, *meter, stop);
        if (!stop.stop_requested()) {
          on_finished(describe_unmeasured_peers(*meter));
        }
      }) {}

}  // namespace overlay::bridge
