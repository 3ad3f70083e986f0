// Makes the inventory follow the ports that the agents of this replica report. An agent repeats its
// report after each change of its tables, so nothing here has to outlive a stream.
#pragma once

#include "controller/discovery/port_step.h"
#include "controller/fleet_state.h"
#include "controller/membership/host_stream.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

class PortDriver {
 public:
  struct Report {
    std::shared_ptr<HostStream> stream;
    schema::PortReport report;
  };

  void add_reports(std::vector<Report> reports);
  /// True if decide() may have work: a report is new, or `state` may now permit what it refused.
  bool has_work(const FleetState& state, bool is_tick) const;
  /// Drafts the steps of as many ports as are independent of each other, in one revision.
  void decide(Decision& decision, const Presence& presence, Clock::time_point now);
  /// Tells each agent what has changed about its pending ports.
  void send_answers(const FleetState& state, const Presence& presence);

 private:
  struct PendingPort {
    schema::ReportedPort port;
    /// Empty unless the last decision refused the port.
    std::string refusal;
    PortStep::Outcome outcome = PortStep::kPending;
  };
  struct Agent {
    std::shared_ptr<HostStream> stream;
    /// Those that the inventory does not reflect yet, and those of the moves to the host.
    std::vector<PendingPort> ports;
    std::string sent_answer;
  };

  bool is_host_lost(const std::string& name, const Presence& presence, Clock::time_point now);

  /// By host name. Only those with pending ports, or with an answer to withdraw.
  std::map<std::string, Agent> agents_;
  /// When a claim first found each of these hosts disconnected, and when one last did.
  std::map<std::string, std::pair<Clock::time_point, Clock::time_point>> absences_;
  bool has_new_report_ = false;
  uint64_t decided_revision_ = 0;
};

}  // namespace overlay::controller
