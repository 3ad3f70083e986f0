#include "lab/fabric/counters.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "lab/fabric/clock.h"

namespace overlay::fabric {
namespace {

void add_counts(std::span<uint64_t> totals, std::span<const uint64_t> counts) {
  std::ranges::transform(totals, counts, totals.begin(), std::plus());
}

}  // namespace

void DelayHistogram::add_delay(int64_t delay_ns) {
  const uint32_t delay_us = std::clamp<int64_t>(delay_ns / kMicrosecond, 0, UINT32_MAX);
  const uint32_t shift = std::bit_width(delay_us >> kPrecisionBits);
  ++counts_[shift << kPrecisionBits | delay_us >> shift];
}

void DelayHistogram::merge(const DelayHistogram& other) { add_counts(counts_, other.counts_); }

nlohmann::json DelayHistogram::to_json() const {
  return {{"p50", find_quantile_us(0.5)},
          {"p999", find_quantile_us(0.999)},
          {"max", find_quantile_us(1)}};
}

uint64_t DelayHistogram::find_quantile_us(double quantile) const {
  std::vector<uint64_t> cumulative(counts_.size());
  std::partial_sum(counts_.begin(), counts_.end(), cumulative.begin());
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * cumulative.back()));
  const uint64_t index = std::ranges::lower_bound(cumulative, rank) - cumulative.begin();
  return index % (1 << kPrecisionBits) << (index >> kPrecisionBits);
}

void Counters::count_sent_packet(const ParsedPacket& packet) {
  if (packet.packet_class == PacketClass::kTenant) {
    ++frames_by_format[packet.format];
  } else if (packet.packet_class == PacketClass::kControl) {
    ++control_packets[packet.message_index];
  } else {
    ++other_packets;
  }
}

void Counters::merge(const Counters& other) {
  add_counts(frames_by_format, other.frames_by_format);
  add_counts(control_packets, other.control_packets);
  lateness.merge(other.lateness);
  link_delay.merge(other.link_delay);
  other_packets += other.other_packets;
  delivered_packets += other.delivered_packets;
  dropped_by_rule += other.dropped_by_rule;
  dropped_too_big += other.dropped_too_big;
  dropped_undeliverable += other.dropped_undeliverable;
  overflow += other.overflow;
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
      {"lateness_us", lateness.to_json()},
      {"link_delay_us", link_delay.to_json()},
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
