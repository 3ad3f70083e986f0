// Tells whether a guest has sent a frame while another host had the VM of its address. Neither the
// bridge nor the classifier announces that, so it polls the ports' packet counters.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

class SenderWatch {
 public:
  using Clock = std::chrono::steady_clock;

  /// Forgets the ports that update_port() has not had since the previous call.
  void begin_scan();
  /// Returns true if `port` claims its VM. With `has_sent`, the earlier frames of a new port count.
  bool update_port(const Link& port, bool has_vm, bool has_sent);

  /// The time for the next call of has_new_sender().
  Clock::time_point get_poll_time() const;
  bool has_new_sender();

 private:
  struct Port {
    std::string name;
    bool has_vm = false;
    /// The port's counter when it was first without its VM.
    uint64_t packet_count = 0;
    /// No claim precedes this time.
    Clock::time_point earliest_claim_time = {};
    bool is_sending = false;

    bool needs_polling() const { return !has_vm && !is_sending; }
  };

  uint64_t get_packet_count(const std::string& name);
  bool is_claim_due(const Port& port);

  /// By ifindex.
  std::map<int, Port> ports_;
  std::map<int, Port> previous_ports_;
  /// By device name. Read at most once for each scan or poll.
  std::map<std::string, uint64_t> packet_counts_;
  Clock::time_point poll_time_;
};

}  // namespace overlay::adopt
