#include "controller/adoption/wave_adoption.h"

#include "controller/rollout/waves.h"

namespace overlay::controller {
namespace {

constexpr auto kCommandInterval = std::chrono::milliseconds(500);

}  // namespace

bool is_adoptable(const schema::Host& host) {
  return host.unmanaged() && host.reports_ports() && !host.exempt();
}

std::vector<std::string> list_adoptable_hosts(const FleetState& state) {
  std::vector<std::string> names;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    if (is_adoptable(entry.host)) {
      names.push_back(name);
    }
  }
  return names;
}

std::vector<std::string> list_hosts_to_adopt(const FleetState& state,
                                             const schema::WaveOptions& options) {
  return options.adopts_hosts() ? list_adoptable_hosts(state) : std::vector<std::string>();
}

std::vector<std::string> list_due_hosts(const schema::WavePlan& plan) {
  std::vector<std::string> names;
  if (plan.unadopted_hosts().empty() || !is_active(plan)) {
    return names;
  }
  for (int index = 0; index <= static_cast<int>(plan.wave_index()); ++index) {
    const schema::Wave& wave = plan.waves(index);
    if (wave.hosts().empty()) {
      return {plan.unadopted_hosts().begin(), plan.unadopted_hosts().end()};
    }
    std::ranges::copy_if(wave.hosts(), std::back_inserter(names), [&](const std::string& name) {
      return std::ranges::binary_search(plan.unadopted_hosts(), name);
    });
  }
  return names;
}

void remove_adopted_hosts(const FleetState& state, schema::WavePlan& plan) {
  auto& names = *plan.mutable_unadopted_hosts();
  const auto is_done = [&](const std::string& name) {
    const inventory::HostEntry* entry = state.inventory.find_host(name);
    return entry == nullptr || !is_adoptable(entry->host);
  };
  names.erase(std::remove_if(names.begin(), names.end(), is_done), names.end());
}

std::vector<api::Blocker> find_adoption_blockers(const FleetState& state,
                                                 const Presence& presence) {
  std::vector<api::Blocker> blockers;
  if (state.plan.state() != schema::WavePlan::STATE_RUNNING) {
    return blockers;
  }
  for (const std::string& name : list_due_hosts(state.plan)) {
    const auto agent = presence.find(get_agent_key(name));
    if (!agent) {
      blockers.push_back(make_blocker(name, "absent", "its agent is not connected to adopt it"));
    } else if (agent->second.error.empty()) {
      blockers.push_back(make_blocker(name, "adopting", "its agent is running take-over"));
    } else {
      blockers.push_back(make_blocker(name, "error", agent->second.error));
    }
  }
  return blockers;
}

void TakeOverSender::send_commands(const FleetState& state, const HostSessions& sessions,
                                   Clock::time_point now) {
  if (state.plan.state() != schema::WavePlan::STATE_RUNNING || now < next_time_) {
    return;
  }
  next_time_ = now + kCommandInterval;
  schema::ControllerMessage message;
  schema::AdoptionCommand& command = *message.mutable_command()->mutable_adoption();
  command.set_action(schema::AdoptionCommand::ACTION_TAKE_OVER);
  *command.mutable_options() = state.plan.options().take_over_options();
  for (const std::string& name : list_due_hosts(state.plan)) {
    if (const auto stream = sessions.find_stream(get_agent_key(name))) {
      stream->send(message);
    }
  }
}

}  // namespace overlay::controller
