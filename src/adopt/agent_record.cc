#include "adopt/agent_record.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/file.h"

namespace overlay::adopt {
namespace {

constexpr const char* kFileName = "incoming.json";

}  // namespace

std::string make_run_key(const DomainInterfaces& interfaces, const std::string& name,
                         std::span<const Link> links) {
  std::string key = name;
  for (const auto& [device_name, interface] : interfaces) {
    if (interface.is_from_libvirt && interface.domain_name == name) {
      const Link* device = bridge::find_link(links, device_name);
      key += fmt::format("/{}:{}", interface.run_id, device != nullptr ? device->ifindex : 0);
    }
  }
  return key;
}

void save_agent_record(const std::filesystem::path& directory,
                       const std::optional<AgentRecord>& record) {
  if (!record) {
    std::filesystem::remove(directory / kFileName);
    return;
  }
  std::filesystem::create_directories(directory);
  const std::string text = nlohmann::json({{"domains", record->obstacle_by_domain},
                                           {"has_controller", record->has_controller}})
                               .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  common::write_file_atomically(directory / kFileName, text + "\n", 0644,
                                common::Durability::kPageCache);
}

std::optional<AgentRecord> load_agent_record(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kFileName)) {
    return std::nullopt;
  }
  const auto record = nlohmann::json::parse(common::read_file(directory / kFileName));
  return AgentRecord{record.value("domains", nlohmann::json::object()),
                     record.value("has_controller", false)};
}

}  // namespace overlay::adopt
