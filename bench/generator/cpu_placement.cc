#include "bench/generator/cpu_placement.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <map>
#include <thread>

namespace overlay::bench {
namespace {

constexpr int kRoundCount = 10;
constexpr int kExchangesPerRound = 100;

/// Increments `counter` whenever it has `parity`. Returns the time per step of the fastest round.
double exchange_cache_line(uint16_t cpu, std::atomic<int>& counter, int parity) {
  pin_thread(cpu);
  const sched_param priority = {.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &priority);
  auto shortest = std::chrono::nanoseconds::max();
  for (int round = 0; round < kRoundCount; ++round) {
    const auto start_time = std::chrono::steady_clock::now();
    for (int exchange = 0; exchange < kExchangesPerRound; ++exchange) {
      while (counter % 2 != parity) {
      }
      ++counter;
    }
    shortest = std::min(shortest, std::chrono::steady_clock::now() - start_time);
  }
  return static_cast<double>(shortest.count()) / (2 * kExchangesPerRound);
}

}  // namespace

void pin_thread(uint16_t cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

double measure_latency_ns(uint16_t first_cpu, uint16_t second_cpu) {
  alignas(128) std::atomic<int> counter = 0;
  double latency_ns = 0;
  const std::jthread first([&] { exchange_cache_line(first_cpu, counter, 0); });
  std::thread([&] { latency_ns = exchange_cache_line(second_cpu, counter, 1); }).join();
  return latency_ns;
}

void sort_by_latency(std::vector<uint16_t>& cpus, uint16_t switch_cpu) {
  // A sibling hardware thread is nearer still, but would take execution units from the switch.
  constexpr double kSiblingLatencyNs = 20;
  std::map<uint16_t, double> costs;
  for (const uint16_t cpu : cpus) {
    const double latency_ns = measure_latency_ns(switch_cpu, cpu);
    costs[cpu] = latency_ns < kSiblingLatencyNs ? 1e9 : latency_ns;
  }
  std::ranges::sort(cpus, {}, [&](uint16_t cpu) { return costs[cpu]; });
}

}  // namespace overlay::bench
