// Finds the changes of a device that Linux does not announce: a tcx program that was attached or
// detached, a lost forwarding entry, a number of queues, and a setting of a device that is down.
#pragma once

#include "bridge/steering.h"

namespace overlay::bridge {

struct ExpectedDevice {
  Link link;
  /// Where it has the classifier.
  std::vector<ProgramSite> sites;
  /// Set if it matters. See count_tcx_programs().
  std::optional<TcxProgramCounts> tcx_program_counts;
  /// Likewise. See get_transmit_queue_count().
  std::optional<uint32_t> transmit_queue_count;
  /// The addresses that have a static forwarding entry on it.
  std::vector<uint64_t> static_macs;
};

struct DeviceCheckResult {
  /// The devices that differ from the expected state, or that could not be read.
  std::vector<int> changed_ifindexes;
  /// Link::transmit_drop_count of the segmenter, if that was among the devices.
  std::optional<uint64_t> segmenter_drop_count;
};

/// Only reads, so any thread may call it. It waits for the RTNL lock several times for each device.
DeviceCheckResult check_devices(Netlink& netlink, std::span<const ExpectedDevice> devices);

}  // namespace overlay::bridge
