#pragma once

#include <algorithm>

#include "datapath/local_ports.h"
#include "datapath/tables.h"

namespace overlay::datapath {

/// Charges its lifetime to the network of `receivers`, if there are several and one is local. A
/// lifetime with a flush is left out, because that serves other networks and has its own charges.
class FanOutMeter {
 public:
  FanOutMeter(const EngineTime& time, LocalPorts& ports, std::span<Vm* const> receivers)
      : clock_(time.clock), ports_(ports), flush_count_(ports.get_flush_count()) {
    if (receivers.size() > 1 && ports.get_scheduler().is_metering_fan_out()) {
      start_time_ = clock_.now();
      const auto local = std::ranges::find_if(receivers, &Vm::port);
      network_ = local != receivers.end() ? (*local)->port->load.network : nullptr;
    }
  }
  FanOutMeter(const FanOutMeter&) = delete;
  FanOutMeter& operator=(const FanOutMeter&) = delete;
  ~FanOutMeter() {
    if (network_ != nullptr && ports_.get_flush_count() == flush_count_) {
      ports_.get_scheduler().charge_fan_out(*network_, clock_.now() - start_time_);
    }
  }

 private:
  Clock& clock_;
  LocalPorts& ports_;
  uint64_t flush_count_;
  NetworkLoad* network_ = nullptr;
  protocol::Time start_time_;
};

}  // namespace overlay::datapath
