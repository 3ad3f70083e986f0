// What the agent tells the libvirt hook, which has no credentials. The file exists only on a host
// that reports its ports.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace overlay::adopt {

inline constexpr const char* kDefaultAgentDirectory = "/run/overlay-agent";

struct AgentRecord {
  /// For each domain that is migrating to this host: why it must still wait, or "".
  std::map<std::string, std::string> obstacle_by_domain;

  bool operator==(const AgentRecord&) const = default;
};

/// Removes the file if `record` is absent.
void save_agent_record(const std::filesystem::path& directory,
                       const std::optional<AgentRecord>& record);
std::optional<AgentRecord> load_agent_record(const std::filesystem::path& directory);

}  // namespace overlay::adopt
