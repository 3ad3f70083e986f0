// What overlayctl does through the fleet API.
#pragma once

#include "ctl/command_context.h"
#include "ctl/fleet_client.h"

namespace overlay::ctl {

/// Adds `token` to the group `host`.
void add_token_commands(CLI::App& group, CommandContext& context);

/// Asks the hosts that a rollout would adopt what would keep `take-over` with `options` from
/// succeeding, and adds the answers to `report`.
void add_adoption_obstacles(CommandContext& context, const std::vector<std::string>& options,
                            api::PreflightReport& report);

/// Throws WaitError if a host fails.
void hand_back_hosts(CommandContext& context);

}  // namespace overlay::ctl
