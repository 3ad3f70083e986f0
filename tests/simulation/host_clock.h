#pragma once

#include "datapath/engine.h"
#include "tests/simulation/scheduler.h"

namespace overlay::simulation {

/// A machine's monotonic clock. It drifts, and it starts again at each boot.
class HostClock final : public datapath::Clock {
 public:
  HostClock(const Scheduler& scheduler, double rate) : scheduler_(scheduler), rate_(rate) {}

  /// Time also passes between the readings within one engine call.
  protocol::Time now() override {
    return last_reading_ = std::max(get_time(), last_reading_ + 200ns);
  }
  protocol::Time get_time() const {
    return protocol::Time(
        Duration(static_cast<int64_t>((scheduler_.now() - boot_time_).count() * rate_)));
  }
  /// The first instant at which now() is at least `time`.
  Instant to_instant(protocol::Time time) {
    const Duration remaining =
        std::clamp<protocol::Time>(time, get_time(), get_time() + 1h) - get_time();
    return scheduler_.now() + Duration(static_cast<int64_t>(remaining.count() / rate_) + 2);
  }
  void reboot() {
    boot_time_ = scheduler_.now();
    last_reading_ = {};
  }

 private:
  const Scheduler& scheduler_;
  double rate_;
  Instant boot_time_ = kLongAgo;
  protocol::Time last_reading_;
};

}  // namespace overlay::simulation
