// Runs a controller's probe, trace and rule commands on the workers.
#pragma once

#include <list>

#include "daemon/admin_server.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"
#include "daemon/leases/reachability_check.h"
#include "daemon/policy/drop_log.h"

namespace overlay::daemon {

class CommandRunner {
 public:
  using ResultCallback = std::function<void(schema::CommandResult)>;

  CommandRunner(EventLoop& loop, const HostResources& host, DropLog& drop_log,
                ResultCallback on_result);

  /// Every command gets one result.
  void start_command(const schema::Command& command);
  /// Answers on `connection` once every peer has replied or is given up.
  void start_echoes(const admin::EchoRequest& request, const AdminConnection& connection);
  /// Forgets the commands of a stream that has ended, because the next one may reuse their IDs.
  void cancel_commands() {
    probes_.clear();
    checks_.clear();
  }

 private:
  struct Probe {
    schema::Command command;
    protocol::Time deadline;
    int started_peer_count = 0;
  };

  void start_check(const schema::Command& command);
  void advance_checks();
  void start_probe(const schema::Command& command);
  /// Returns false if every peer had already been started.
  bool start_next_peers(Probe& probe);
  void finish_probes();
  bool is_probing(const schema::ProbeCommand& probe) const;
  schema::CommandResult describe_peers(const schema::Command& command) const;
  schema::CommandResult trace_frame(const schema::Command& command) const;
  schema::CommandResult report_rules(const schema::Command& command) const;

  const HostResources& host_;
  DropLog& drop_log_;
  ResultCallback on_result_;
  std::list<Probe> probes_;
  /// By command ID.
  std::map<uint64_t, ReachabilityCheck> checks_;
  std::list<std::pair<AdminConnection, ReachabilityCheck>> admin_checks_;
  EventLoop::Timer timer_;
  EventLoop::Timer check_timer_;
};

}  // namespace overlay::daemon
