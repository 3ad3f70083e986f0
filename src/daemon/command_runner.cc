#include "daemon/command_runner.h"

#include <algorithm>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Duration kProbeCheckInterval = 50ms;
/// The result then holds the paths measured so far. A controller waits 10 s.
constexpr protocol::Duration kProbeTimeout = 8s;
constexpr size_t kMaxProbeCount = 16;

schema::CommandResult make_result(const schema::Command& command, const std::string& error = {}) {
  schema::CommandResult result;
  result.set_id(command.id());
  result.set_error(error);
  return result;
}

}  // namespace

CommandRunner::CommandRunner(EventLoop& loop, const HostResources& host, DropLog& drop_log,
                             ResultCallback on_result)
    : host_(host),
      drop_log_(drop_log),
      on_result_(std::move(on_result)),
      timer_(loop, [this] { finish_probes(); }),
      check_timer_(loop, [this] { advance_checks(); }) {}

void CommandRunner::start_command(const schema::Command& command) {
  if (!host_.data_plane) {
    on_result_(make_result(command, "the host is not live yet"));
  } else if (command.has_trace()) {
    on_result_(trace_frame(command));
  } else if (command.has_rules()) {
    on_result_(report_rules(command));
  } else if (!command.has_probe() && !command.has_reachability()) {
    on_result_(make_result(command, "overlayd " OVERLAY_VERSION " does not know this command"));
  } else if (probes_.size() + checks_.size() == kMaxProbeCount) {
    on_result_(make_result(command, fmt::format("{} probes are in progress", kMaxProbeCount)));
  } else if (command.has_reachability()) {
    start_check(command);
  } else {
    start_probe(command);
  }
}

void CommandRunner::start_check(const schema::Command& command) {
  if (command.reachability().format() >= wire::kFormatCount) {
    return on_result_(make_result(command, "the format is unknown"));
  }
  std::set<wire::Ipv4Address> active_peers;
  for (const schema::PeerReport& peer : host_.data_plane->summarize_peers()) {
    active_peers.insert(peer.address());
  }
  checks_.try_emplace(command.id(), command.reachability(),
                      select_echo_peers(command.reachability(), host_.state.get_tables(),
                                        host_.state.get_address(), active_peers),
                      get_monotonic_time());
  advance_checks();
}

void CommandRunner::start_echoes(const admin::EchoRequest& request,
                                 const AdminConnection& connection) {
  if (!host_.data_plane) {
    throw std::runtime_error("the host is not live yet");
  }
  schema::ReachabilityCommand command;
  command.set_format(wire::kOldFormat);
  const std::vector peers(request.peer_addresses().begin(), request.peer_addresses().end());
  admin_checks_.emplace_back(connection, ReachabilityCheck(command, peers, get_monotonic_time()));
  advance_checks();
}

// A filter acts on the destination port, so the source ports of one worker are enough.
void CommandRunner::advance_checks() {
  host_.data_plane->run_on_worker(0, [this](Worker& worker) {
    datapath::Engine& engine = worker.get_engine();
    const datapath::EchoHandler::Replies replies = engine.get_echo_handler().take_replies();
    const auto run_step = [&](auto& entry) {
      entry.second.run_step(replies, get_monotonic_time(),
                            std::bind_front(&datapath::Engine::send_echo_request, &engine));
    };
    std::ranges::for_each(checks_, run_step);
    std::ranges::for_each(admin_checks_, run_step);
  });
  std::erase_if(admin_checks_, [](const auto& entry) {
    if (entry.second.is_finished()) {
      admin::Response response;
      *response.mutable_answering_formats() = entry.second.get_result().answering_formats();
      send_response(entry.first, response);
    }
    return entry.second.is_finished();
  });
  std::erase_if(checks_, [this](const auto& entry) {
    if (!entry.second.is_finished()) {
      return false;
    }
    schema::CommandResult result;
    result.set_id(entry.first);
    *result.mutable_reachability() = entry.second.get_result();
    on_result_(std::move(result));
    return true;
  });
  if (!checks_.empty() || !admin_checks_.empty()) {
    check_timer_.start(ReachabilityCheck::kStepInterval);
  }
}

void CommandRunner::start_probe(const schema::Command& command) {
  start_next_peers(probes_.emplace_back(Probe{command, get_monotonic_time() + kProbeTimeout}));
  timer_.start(kProbeCheckInterval);
}

// Tenant frames wait behind probes, so each interval starts only as many lanes as one peer has.
bool CommandRunner::start_next_peers(Probe& probe) {
  const schema::ProbeCommand& command = probe.command.probe();
  const uint32_t lane_count = command.lane_count() == 0
                                  ? wire::kLaneCount
                                  : std::min<uint32_t>(command.lane_count(), wire::kLaneCount);
  const int first_index = probe.started_peer_count;
  probe.started_peer_count = std::min(first_index + static_cast<int>(wire::kLaneCount / lane_count),
                                      command.peer_addresses_size());
  for (int index = first_index; index < probe.started_peer_count; ++index) {
    host_.data_plane->run_on_workers([&](Worker& worker) {
      worker.get_engine().start_probe(command.peer_addresses(index), lane_count);
    });
  }
  return probe.started_peer_count > first_index;
}

void CommandRunner::finish_probes() {
  std::erase_if(probes_, [this](Probe& probe) {
    if (get_monotonic_time() < probe.deadline &&
        (start_next_peers(probe) || is_probing(probe.command.probe()))) {
      return false;
    }
    on_result_(describe_peers(probe.command));
    return true;
  });
  if (!probes_.empty()) {
    timer_.start(kProbeCheckInterval);
  }
}

bool CommandRunner::is_probing(const schema::ProbeCommand& probe) const {
  std::atomic<bool> is_any_probing = false;
  host_.data_plane->run_on_workers([&](Worker& worker) {
    if (std::ranges::any_of(probe.peer_addresses(), [&](wire::Ipv4Address peer) {
          return worker.get_engine().is_probing(peer);
        })) {
      is_any_probing = true;
    }
  });
  return is_any_probing;
}

// The paths of all workers are listed together, numbered by the offset of their source port.
schema::CommandResult CommandRunner::describe_peers(const schema::Command& command) const {
  schema::CommandResult result = make_result(command);
  for (const wire::Ipv4Address peer : command.probe().peer_addresses()) {
    const auto reports = host_.data_plane->collect_from_workers(
        [&](Worker& worker) { return worker.get_engine().describe_peer(peer); });
    if (!reports.front()) {
      continue;
    }
    schema::PeerReport& total = *result.add_peers() = *reports.front();
    for (size_t index = 1; index < reports.size(); ++index) {
      merge_peer_summary(total, reports[index].value());
      for (schema::PathReport path : reports[index]->paths()) {
        path.set_lane(path.lane() + index * wire::kLaneCount);
        *total.add_paths() = std::move(path);
      }
    }
  }
  return result;
}

schema::CommandResult CommandRunner::trace_frame(const schema::Command& command) const {
  const schema::TraceCommand& trace = command.trace();
  const datapath::VmKey source = {trace.source().vni(), trace.source().mac()};
  const auto& ports = host_.data_plane->get_ports().get_entries();
  const auto port = ports.find(source);
  if (port == ports.end()) {
    return make_result(command, "the source VM has no port on this host");
  }
  const wire::Bytes frame(reinterpret_cast<const uint8_t*>(trace.frame().data()),
                          trace.frame().size());
  schema::CommandResult result = make_result(command);
  host_.data_plane->run_on_worker(port->second.worker_index, [&](Worker& worker) {
    *result.mutable_trace() = worker.get_engine().trace_frame(source, frame);
  });
  return result;
}

schema::CommandResult CommandRunner::report_rules(const schema::Command& command) const {
  schema::CommandResult result = make_result(command);
  *result.mutable_rules() = drop_log_.make_report(command.rules());
  return result;
}

}  // namespace overlay::daemon
