// What the agent tells the libvirt hook, which has no credentials. The file exists only on a host
// that reports its ports.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "adopt/bridge_types.h"
#include "adopt/libvirt_domains.h"

namespace overlay::adopt {

inline constexpr const char* kDefaultAgentDirectory = "/run/overlay-agent";

struct AgentRecord {
  /// By make_run_key() of each domain: why it must still wait, or "".
  std::map<std::string, std::string> obstacle_by_domain;
  bool has_controller = false;

  bool operator==(const AgentRecord&) const = default;
};

/// Identifies one run of the domain `name`, by its ID and its devices. What the agent has recorded
/// for a failed migration thus does not apply to the next attempt.
std::string make_run_key(const DomainInterfaces& interfaces, const std::string& name,
                         std::span<const Link> links);

/// Removes the file if `record` is absent.
void save_agent_record(const std::filesystem::path& directory,
                       const std::optional<AgentRecord>& record);
std::optional<AgentRecord> load_agent_record(const std::filesystem::path& directory);

}  // namespace overlay::adopt
