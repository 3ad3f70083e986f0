// Passing a cache line between two cores takes several times longer if they share no last-level
// cache, and a virtual machine does not show which do. That changes a ring's rate more than most
// code changes, so the generator measures the latency, uses the nearest CPUs and reports it.
#pragma once

#include <cstdint>
#include <vector>

namespace overlay::bench {

void pin_thread(uint16_t cpu);

/// The one-way latency of a cache line. It briefly preempts whatever runs on the two CPUs.
double measure_latency_ns(uint16_t first_cpu, uint16_t second_cpu);

/// Sorts `cpus` by their latency to `switch_cpu`, lowest first.
void sort_by_latency(std::vector<uint16_t>& cpus, uint16_t switch_cpu);

}  // namespace overlay::bench
