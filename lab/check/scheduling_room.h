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
  /// By host, in groups whose delays add up: the kernel's, the fabrics' and the generators'. Each
  /// series has the length of its longest sample.
  using SeriesByHost = std::vector<std::vector<std::pair<const DelaySeries*, Nanoseconds>>>;
  std::array<SeriesByHost, 3> groups_;
  /// The frames of a burst ask the same.
  mutable std::tuple<HostList, Nanoseconds, Nanoseconds> last_query_;
  mutable Nanoseconds last_room_ = 0;
};

}  // namespace overlay::check
