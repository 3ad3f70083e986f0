#include "lab/check/max_delay.h"

#include "lab/check/findings.h"
#include "lab/check/tolerances.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

constexpr size_t kMaxDetailCount = 10;

/// The part of `transit` after the last fault that concerned the frame, less the time that slow
/// paths account for. It is negative if a fault lasted beyond the arrival.
Nanoseconds get_fault_free_time(const History& history, const Channel& channel,
                                const Interval& transit) {
  Nanoseconds start = transit.start;
  const auto skip_fault = [&](const Interval& fault) {
    start = fault.overlaps(transit) ? std::max(start, fault.end) : start;
  };
  HostList hosts;
  for (const uint32_t vm : {channel.source_vm, channel.destination_vm}) {
    std::ranges::for_each(history.vms[vm].moves, skip_fault);
    std::ranges::for_each(history.vms[vm].presences, skip_fault, &Presence::addition);
    std::ranges::copy(history.find_hosts(vm, transit), std::back_inserter(hosts));
  }
  std::ranges::for_each(history.vms[channel.destination_vm].stalls, skip_fault);
  Nanoseconds path_time = 0;
  for (const uint32_t first : hosts) {
    std::ranges::for_each(history.hosts[first].outages, skip_fault, &Outage::interval);
    for (const uint32_t second : hosts) {
      for (const PairFault& fault : history.pair_faults) {
        if (fault.type != PairFault::kDelay && fault.type != PairFault::kDuplication &&
            fault.type != PairFault::kBlackHole && fault.affects_pair(first, second)) {
          skip_fault(fault.interval);
        }
      }
      path_time =
          std::max(path_time, history.get_in_flight_time(first, second, transit) - kInFlightTime);
    }
  }
  return transit.end - start - path_time;
}

struct SlowFrame {
  Nanoseconds delay = 0;
  const Channel* channel;
  uint32_t sequence = 0;
};

SlowFrame find_slowest_frame(const Run& run, const Channel& channel) {
  SlowFrame slowest = {.channel = &channel};
  const std::vector<uint16_t>& codes = run.evidence.channels[channel.index].latency_codes;
  for (uint32_t sequence = 0; sequence < codes.size(); ++sequence) {
    const Nanoseconds latency = traffic::decode_latency(codes[sequence]);
    if (codes[sequence] == 0 || latency <= slowest.delay) {
      continue;
    }
    // The send time is known only to within the generator's lag, so either end may show the fault.
    const Interval send_time = run.evidence.get_send_time(channel, sequence);
    const Nanoseconds delay =
        get_fault_free_time(run.history, channel, send_time.widen(0, latency)) -
        (send_time.end - send_time.start);
    if (delay > slowest.delay) {
      slowest = {delay, &channel, sequence};
    }
  }
  return slowest;
}

}  // namespace

void add_max_delay(const Run& run, Json& report) {
  std::vector<SlowFrame> frames;
  for (const Channel& channel : run.plan.channels) {
    if (const SlowFrame frame = find_slowest_frame(run, channel); frame.delay > 0) {
      frames.push_back(frame);
    }
  }
  std::ranges::stable_sort(frames, std::greater(), &SlowFrame::delay);
  frames.resize(std::min(frames.size(), kMaxDetailCount));
  report["fault_free_delay_ms"] =
      frames.empty() ? 0 : static_cast<double>(frames[0].delay) / kMillisecond;
  Json& details = report["fault_free_delay_details"] = Json::array();
  for (const auto& [delay, channel, sequence] : frames) {
    SequenceSet sequences;
    sequences.insert(sequence);
    details.push_back(describe_frames(run, *channel, channel->destination_vm, sequences,
                                      fmt::format("{} ms without a fault", delay / kMillisecond)));
  }
}

}  // namespace overlay::check
