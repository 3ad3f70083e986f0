// Judges a run's channels on all CPUs.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "lab/check/fault_log.h"

namespace overlay::check {

/// Returns `judge(fault_log, channel)` by channel. Each thread has its own FaultLog, and a call may
/// read only its own channel's evidence, because both keep caches.
template <typename Judge>
auto judge_channels(const Run& run, const FaultLog& fault_log, Judge judge) {
  const std::vector<Channel>& channels = run.plan.channels;
  std::vector<decltype(judge(fault_log, channels[0]))> results(channels.size());
  std::atomic<size_t> next_index = 0;
  const auto judge_remaining = [&, fault_log] {
    for (size_t index = next_index++; index < channels.size(); index = next_index++) {
      results[index] = judge(fault_log, channels[index]);
    }
  };
  constexpr unsigned kMaxThreadCount = 16;
  std::vector<std::future<void>> tasks(std::min<size_t>(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount), channels.size()));
  std::ranges::generate(tasks, [&] { return std::async(std::launch::async, judge_remaining); });
  std::ranges::for_each(tasks, &std::future<void>::get);
  return results;
}

}  // namespace overlay::check
