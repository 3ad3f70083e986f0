#include "lab/fabric/counters.h"

#include <algorithm>
#include <numeric>

#include "lab/fabric/clock.h"

namespace overlay::fabric {
namespace {

void add_counts(std::span<uint64_t> totals, std::span<const uint64_t> counts) {
  std::ranges::transform(totals, counts, totals.begin(), std::plus());
}

size_t find_quantile(const std::vector<uint64_t>& histogram, double quantile) {
  std::vector<uint64_t> cumulative(histogram.size());
  std::partial_sum(histogram.begin(), histogram.end(), cumulative.begin());
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * cumulative.back()));
  return std::ranges::lower_bound(cumulative, rank) - cumulative.begin();
}

}  // namespace

void Counters::count_sent_packet(const ParsedPacket& packet) {
  if (packet.packet_class == PacketClass::kTenant) {
    ++frames_by_format[packet.format];
  } else if (packet.packet_class == PacketClass::kControl) {
    ++control_packets[packet.message_index];
  } else {
    ++other_packets;
  }
}

void Counters::count_lateness(int64_t lateness_ns) {
  ++lateness_histogram[std::min<size_t>(lateness_ns / kMicrosecond, lateness_histogram.size() - 1)];
  max_lateness_ns = std::max(max_lateness_ns, lateness_ns);
}

void Counters::merge(const Counters& other) {
  add_counts(frames_by_format, other.frames_by_format);
  add_counts(control_packets, other.control_packets);
  add_counts(lateness_histogram, other.lateness_histogram);
  other_packets += other.other_packets;
  delivered_packets += other.delivered_packets;
  dropped_by_rule += other.dropped_by_rule;
  dropped_too_big += other.dropped_too_big;
  dropped_undeliverable += other.dropped_undeliverable;
  overflow += other.overflow;
  max_lateness_ns = std::max(max_lateness_ns, other.max_lateness_ns);
}

nlohmann::json Counters::to_json() const {
  nlohmann::json result = {
      {"control_packets", std::reduce(control_packets.begin(), control_packets.end())},
      {"other_packets", other_packets},
      {"delivered_packets", delivered_packets},
      {"dropped",
       {{"rule", dropped_by_rule},
        {"too_big", dropped_too_big},
        {"undeliverable", dropped_undeliverable}}},
      {"overflow", overflow},
      {"lateness_us",
       {{"p50", find_quantile(lateness_histogram, 0.5)},
        {"p999", find_quantile(lateness_histogram, 0.999)},
        {"max", max_lateness_ns / kMicrosecond}}},
  };
  for (const wire::Format format : wire::kFormats) {
    result["frames_by_format"][wire::kFormatInfo[format].name] = frames_by_format[format];
  }
  for (size_t index = 0; index < kMessageNames.size(); ++index) {
    result["control_packets_by_message"][kMessageNames[index]] = control_packets[index];
  }
  return result;
}

}  // namespace overlay::fabric
