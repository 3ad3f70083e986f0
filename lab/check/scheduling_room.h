// How much of a frame's delay the lab's machines may have caused, from what was measured of them.
#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

class SchedulingRoom {
 public:
  explicit SchedulingRoom(const Run& run);

  /// For a frame that was on `hosts` during `interval`.
  Nanoseconds get_room(const HostList& hosts, const Interval& interval) const;

 private:
  /// By host, in groups whose delays add up: the kernel's, the fabrics' and the generators'.
  using SeriesByHost = std::vector<std::vector<const DelaySeries*>>;
  std::array<SeriesByHost, 3> groups_;
};

}  // namespace overlay::check
