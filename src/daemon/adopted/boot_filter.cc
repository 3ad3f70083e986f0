#include "daemon/adopted/boot_filter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "bridge/adoption_record.h"
#include "common/toml_reader.h"
#include "daemon/membership/state_file.h"
#include "io/bridge_port_filter.h"
#include "policy/policy.h"

namespace overlay::daemon {
namespace {

struct BootConfig {
  /// Has only what StateFile reads.
  Config config;
  bool has_vxlan_receive_port = false;
};

/// An error in another key is a likely reason why overlayd will not start.
BootConfig read_boot_config(const std::filesystem::path& path) {
  BootConfig result;
  result.config.state_directory = kDefaultStateDirectory;
  try {
    const toml::table document = common::parse_toml_file(path);
    result.has_vxlan_receive_port = document["uplink"]["vxlan_receive_port"].is_value();
    common::TomlReader root(document);
    result.config.state_directory = root.get_path("state_directory", kDefaultStateDirectory);
    result.config.name = root.get<std::string>("name");
    result.config.uplink.address = root.get_ipv4("address");
  } catch (const common::InputError& error) {
    spdlog::info("cannot read the saved rules: {}", error.what());
  }
  return result;
}

/// A record that cannot be read shows an adoption, but names no bridge.
std::optional<bridge::AdoptionRecord> load_record(const std::filesystem::path& state_directory) {
  try {
    return bridge::load_adoption_record(state_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the adoption record: {}", error.what());
    return bridge::AdoptionRecord();
  }
}

}  // namespace

void install_boot_filter(const std::filesystem::path& config_file,
                         const std::filesystem::path& runtime_directory) {
  if (bridge::find_linked_state_directory(runtime_directory)) {
    return;
  }
  const BootConfig boot = read_boot_config(config_file);
  const std::optional<bridge::AdoptionRecord> record = load_record(boot.config.state_directory);
  const std::optional<SavedState> state = StateFile(boot.config).load_state();
  // A host that has lost its state directory may be adopted if its configuration permits that.
  if (!record && (state || !boot.has_vxlan_receive_port)) {
    return;
  }
  std::map<uint32_t, bool> is_enforced_by_vni;
  if (state) {
    for (const schema::Network& network : state->tables.networks()) {
      is_enforced_by_vni[network.vni()] = policy::Policy(network).is_enforced();
    }
  }
  io::BridgePortFilter::Contents contents;
  // Several networks can share a bridge. A name that only a former network had may now be that of
  // one of the host's own bridges, so its ports decide.
  std::set<std::string> closed_names;
  for (const auto& [vni, name] : record.value_or(bridge::AdoptionRecord()).bridge_names) {
    const auto network = is_enforced_by_vni.find(vni);
    const bool is_known = network != is_enforced_by_vni.end();
    (is_known && !network->second ? contents.open_bridge_names : closed_names).insert(name);
    if (is_known ? network->second : !state) {
      contents.adopted_bridge_names.insert(name);
    }
  }
  std::erase_if(contents.open_bridge_names,
                [&](const std::string& name) { return closed_names.contains(name); });
  io::BridgePortFilter().write_boot_table(
      contents, !state || std::ranges::any_of(is_enforced_by_vni,
                                              [](const auto& entry) { return entry.second; }));
  spdlog::info(
      "until overlayd starts or the host is handed back, the nftables table `bridge overlayd` "
      "blocks the bridges with a VXLAN device, except {} whose networks have no rules",
      contents.open_bridge_names.size());
}

}  // namespace overlay::daemon
