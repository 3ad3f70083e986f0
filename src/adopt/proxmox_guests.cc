#include "adopt/proxmox_guests.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/address.h"

namespace overlay::adopt {
namespace {

namespace fs = std::filesystem;

/// Proxmox takes longer than this from locking a guest to starting its QEMU on the destination.
constexpr auto kPollInterval = std::chrono::milliseconds(100);

/// Returns an empty object while the file system is not mounted.
nlohmann::json read_json_object(const fs::path& path) {
  nlohmann::json value =
      nlohmann::json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
  return value.is_object() ? value : nlohmann::json::object();
}

/// Leaves out the sections of pending changes and of snapshots.
std::map<std::string, std::string> read_configuration(const fs::path& path) {
  std::map<std::string, std::string> settings;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line) && !line.starts_with('[');) {
    settings.insert(absl::StrSplit(line, absl::MaxSplits(": ", 1)));
  }
  return settings;
}

/// A VM has `MODEL=MAC`, and a container `hwaddr=MAC`.
uint64_t parse_interface_mac(const std::string& setting) {
  for (const absl::string_view option : absl::StrSplit(setting, ',')) {
    if (const auto mac = common::parse_mac(std::string(option.substr(option.find('=') + 1)))) {
      return *mac;
    }
  }
  return 0;
}

}  // namespace

ProxmoxGuests::ProxmoxGuests(fs::path directory) : directory_(std::move(directory)) {
  if (std::error_code error; !fs::exists(directory_, error) && !error) {
    poll_time_ = Clock::time_point::max();
  }
}

void ProxmoxGuests::add_interfaces(std::span<const Link> links, DomainInterfaces& interfaces) {
  // A VM's device, a container's, and the port behind which either has its firewall bridge.
  static const std::regex kNamePattern("(?:tap|veth|fwpr)([0-9]+)[ip]([0-9]+)");
  const nlohmann::json guests =
      read_json_object(directory_ / ".vmlist").value("ids", nlohmann::json::object());
  if (guests.empty()) {
    return;
  }
  std::error_code error;
  const fs::path local_node = fs::read_symlink(directory_ / "local", error).filename();
  const std::set<std::string> previous_ids = std::exchange(leaving_ids_, {});
  for (const Link& link : links) {
    std::smatch match;
    if (!std::regex_match(link.name, match, kNamePattern) || !guests.contains(match.str(1))) {
      continue;
    }
    const std::string id = match[1];
    const std::string node = guests[id].value("node", "");
    std::map<std::string, std::string> settings = read_configuration(
        directory_ / "nodes" / node /
        (guests[id].value("type", "") == "lxc" ? "lxc" : "qemu-server") / (id + ".conf"));
    // The file may have moved since `guests` was read.
    const bool may_be_locked = settings.empty() || settings["lock"] == "migrate";
    const bool is_leaving = (settings["lock"] == "migrate" && node == local_node) ||
                            (previous_ids.contains(id) && may_be_locked);
    if (is_leaving) {
      leaving_ids_.insert(id);
    }
    MigrationRole role = MigrationRole::kSource;
    if (!is_leaving) {
      role = node == local_node ? MigrationRole::kNone : MigrationRole::kDestination;
    }
    interfaces[link.name] = {.domain_name = id,
                             .mac = parse_interface_mac(settings["net" + match.str(2)]),
                             .migration_role = role,
                             .tags = DomainTags(),
                             .is_from_libvirt = false,
                             .is_leftover = role == MigrationRole::kDestination && !may_be_locked};
  }
}

bool ProxmoxGuests::consume_changes() {
  if (Clock::now() < poll_time_) {
    return false;
  }
  poll_time_ = Clock::now() + kPollInterval;
  nlohmann::json versions = read_json_object(directory_ / ".version");
  const std::string version =
      fmt::format("{} {}", versions["starttime"].dump(), versions["vmlist"].dump());
  return std::exchange(version_, version) != version;
}

}  // namespace overlay::adopt
