#include "adopt/agent_record.h"

#include <nlohmann/json.hpp>

#include "common/file.h"

namespace overlay::adopt {
namespace {

constexpr const char* kFileName = "incoming.json";

}  // namespace

void save_agent_record(const std::filesystem::path& directory,
                       const std::optional<AgentRecord>& record) {
  if (!record) {
    std::filesystem::remove(directory / kFileName);
    return;
  }
  std::filesystem::create_directories(directory);
  const std::string text = nlohmann::json(record->obstacle_by_domain)
                               .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  common::write_file_atomically(directory / kFileName, text + "\n", 0644,
                                common::Durability::kPageCache);
}

std::optional<AgentRecord> load_agent_record(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kFileName)) {
    return std::nullopt;
  }
  return AgentRecord{nlohmann::json::parse(common::read_file(directory / kFileName))};
}

}  // namespace overlay::adopt
