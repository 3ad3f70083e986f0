#include "controller/telemetry_summary.h"

#include "controller/membership/host_directory.h"
#include "inventory/validation.h"
#include "wire/format.h"

namespace overlay::controller {
namespace {

constexpr size_t kMaxCounterCount = 128;
constexpr int kMaxListedBadPathCount = 64;

schema::HostCounters summarize_counters(const schema::Hello& hello,
                                        const schema::HostTelemetry& telemetry) {
  schema::HostCounters summary;
  summary.set_incarnation(hello.incarnation());
  for (const auto& [name, value] : telemetry.counters()) {
    if (value != 0 && inventory::is_valid_name(name) &&
        summary.counters().size() < kMaxCounterCount) {
      (*summary.mutable_counters())[name] = value;
    }
  }
  for (const schema::PeerReport& peer : telemetry.peers()) {
    if (peer.is_unreachable()) {
      summary.set_unreachable_count(summary.unreachable_count() + 1);
    } else if (peer.is_fallback()) {
      summary.set_fallback_count(summary.fallback_count() + 1);
    }
    summary.set_bad_path_count(summary.bad_path_count() + peer.bad_paths_size());
  }
  return summary;
}

schema::HostPeers summarize_peers(schema::HostTelemetry& telemetry) {
  auto& peers = *telemetry.mutable_peers();
  std::sort(peers.pointer_begin(), peers.pointer_end(),
            [](const auto* left, const auto* right) { return left->address() < right->address(); });
  schema::HostPeers summary;
  for (int index = 0; index < std::min<int>(peers.size(), inventory::kMaxHostCount); ++index) {
    const schema::PeerReport& peer = peers[index];
    summary.add_addresses(peer.address());
    if (peer.is_unreachable()) {
      summary.add_formats((peer.answering_formats() & wire::kAllFormats) | kUnreachableFlag);
    } else {
      summary.add_formats((peer.active_formats() & wire::kAllFormats) |
                          (peer.is_fallback() ? kFallbackFlag : 0));
    }
    summary.add_path_mtus(peer.min_path_mtu());
    for (const schema::BadPath& path : peer.bad_paths()) {
      if (summary.bad_paths_size() < kMaxListedBadPathCount) {
        summary.add_bad_path_addresses(peer.address());
        *summary.add_bad_paths() = path;
      }
    }
  }
  return summary;
}

}  // namespace

TelemetrySummary summarize_telemetry(const schema::Hello& hello, schema::HostTelemetry& telemetry) {
  const schema::HostCounters counters = summarize_counters(hello, telemetry);
  return {counters.SerializeAsString(), summarize_peers(telemetry).SerializeAsString(),
          counters.fallback_count() + counters.unreachable_count() != 0};
}

}  // namespace overlay::controller
