#include "bridge/adoption_record.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bridge/vxlan_network.h"
#include "common/address.h"
#include "common/file.h"

namespace overlay::bridge {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "adoption.json";

}  // namespace

std::vector<int> AdoptionRecord::find_uplinks(std::span<const Link> links, uint32_t host_address,
                                              std::vector<std::string>& problems) const {
  if (uplink_names.empty()) {
    const Link* holder = find_address_holder(links, host_address);
    if (holder == nullptr || holder->name == "lo") {
      problems.push_back(
          common::format_ipv4(host_address) +
          " is on lo or on no device; name each device that receives VXLAN with --uplink");
      return {};
    }
    return {holder->ifindex};
  }
  std::vector<int> ifindexes;
  for (const std::string& name : uplink_names) {
    if (const Link* link = find_link(links, name)) {
      ifindexes.push_back(link->ifindex);
    } else {
      problems.push_back(fmt::format("--uplink {}: no such device", name));
    }
  }
  return ifindexes;
}

void link_adoption_record(const fs::path& runtime_directory, const fs::path& state_directory) {
  const fs::path link = runtime_directory / kFileName;
  const fs::path target = fs::absolute(state_directory) / kFileName;
  if (!fs::is_symlink(link) || fs::read_symlink(link) != target) {
    fs::remove(link);
    fs::create_symlink(target, link);
  }
}

std::optional<fs::path> find_linked_state_directory(const fs::path& runtime_directory) {
  const fs::path link = runtime_directory / kFileName;
  return fs::is_symlink(link) ? std::optional(fs::read_symlink(link).parent_path()) : std::nullopt;
}

std::optional<AdoptionRecord> load_adoption_record(const fs::path& directory) {
  const fs::path path = directory / kFileName;
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  try {
    const auto document = nlohmann::json::parse(common::read_file(path));
    return AdoptionRecord{document.at("uplinks"),
                          document.at("uses_clsact") ? HookType::kClsact : HookType::kTcx};
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void save_adoption_record(const fs::path& state_directory, const AdoptionRecord& record) {
  const nlohmann::json document{{"uplinks", record.uplink_names},
                                {"uses_clsact", record.hook_type == HookType::kClsact}};
  common::write_file_atomically(state_directory / kFileName, document.dump());
}

void remove_adoption_record(const fs::path& state_directory) {
  if (fs::remove(state_directory / kFileName)) {
    common::sync_directory(state_directory);
  }
}

}  // namespace overlay::bridge
