#include "adopt/libvirt_hook.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <thread>

#include "adopt/bridge_types.h"
#include "adopt/daemon_client.h"
#include "adopt/refusal_error.h"
#include "bridge/adoption_record.h"
#include "bridge/steering.h"
#include "common/address.h"
#include "common/toml_reader.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);

bool is_adopted(const DaemonPaths& paths) {
  const auto state_directory = find_state_directory(paths);
  return state_directory && bridge::load_adoption_record(*state_directory);
}

/// Returns the fields of an entry of overlayd's list of ports, or null if the interface is not on
/// the overlay.
nlohmann::json describe_expected_port(pugi::xml_node interface, const DaemonPaths& paths,
                                      std::span<const VxlanNetwork> networks) {
  const std::string mac_text = interface.child("mac").attribute("address").value();
  const auto mac = common::parse_mac(mac_text);
  if (!mac) {
    throw common::InputError(fmt::format("the domain has an invalid MAC address '{}'", mac_text));
  }
  const pugi::xml_node source = interface.child("source");
  const std::filesystem::path path = source.attribute("path").value();
  if (path.parent_path() == paths.runtime_directory / "ports") {
    return {{"type", "vhost-user"}, {"mac", common::format_mac(*mac)}, {"vm", path.stem()}};
  }
  for (const VxlanNetwork& network : networks) {
    if (network.bridge.name == source.attribute("bridge").value() && is_adopted(paths)) {
      nlohmann::json port = {{"type", "adopted"}, {"mac", common::format_mac(*mac)}};
      // The name of a bridge with several VLANs does not tell the network.
      if (network.vlan == 0) {
        port["vni"] = network.vni;
      }
      return port;
    }
  }
  return nullptr;
}

/// Returns why the domain cannot start yet, or nothing.
std::string find_missing_port(const std::vector<nlohmann::json>& expected_ports,
                              const std::filesystem::path& runtime_directory) {
  nlohmann::json ports;
  try {
    ports = read_daemon_status(runtime_directory).at("ports");
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  for (const nlohmann::json& expected : expected_ports) {
    const auto has_expected_fields = [&](nlohmann::json port) {
      const nlohmann::json original = port;
      port.update(expected);
      return port == original;
    };
    if (std::none_of(ports.begin(), ports.end(), has_expected_fields)) {
      return fmt::format(
          "overlayd has no port {}; run `overlayctl vm add` or `overlayctl vm move` first",
          expected.dump());
    }
  }
  return {};
}

pugi::xml_document parse_domain(const std::string& domain_xml) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result result = document.load_string(domain_xml.c_str()); !result) {
    throw common::InputError(fmt::format("the domain's XML is invalid: {}", result.description()));
  }
  return document;
}

/// `find_obstacle` returns why the domain must still wait, or "".
void wait_until_ready(std::chrono::duration<double> timeout, const auto& find_obstacle) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (std::string obstacle = find_obstacle(); !obstacle.empty(); obstacle = find_obstacle()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw RefusalError(obstacle);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void wait_for_armed_moves(const std::string& domain_xml, const PortWatchOptions& options,
                          std::chrono::duration<double> timeout) {
  const std::string name = parse_domain(domain_xml).child("domain").child_value("name");
  const DomainInterfaces interfaces = read_domain_interfaces(options.hypervisors.libvirt);
  const auto interface = std::ranges::find_if(
      interfaces, [&](const auto& entry) { return entry.second.domain_name == name; });
  if (interface == interfaces.end() || !load_agent_record(options.agent_directory)) {
    return;
  }
  const bool is_migration = interface->second.migration_role == MigrationRole::kDestination;
  const std::string run_key = make_run_key(interfaces, name, Netlink().list_links());
  // A guest that starts without its entry gets its network later, so nothing cancels a start.
  const auto start_deadline = std::chrono::steady_clock::now() + timeout / 2;
  wait_until_ready(timeout, [&]() -> std::string {
    const std::optional<AgentRecord> record = load_agent_record(options.agent_directory);
    if (!record || (!is_migration && (!record->has_controller ||
                                      std::chrono::steady_clock::now() > start_deadline))) {
      return {};
    }
    const auto obstacle = record->obstacle_by_domain.find(run_key);
    return obstacle != record->obstacle_by_domain.end()
               ? obstacle->second
               : "`overlay-adopt agent` has not reported the domain; it is down, or has no tables";
  });
}

void wait_for_domain_ports(const std::string& domain_xml, const DaemonPaths& paths,
                           bool reports_ports, std::chrono::duration<double> timeout) {
  const pugi::xml_document document = parse_domain(domain_xml);
  if (const std::optional<Steering> steering = Steering::find_classifier()) {
    wire::set_vxlan_port(steering->get_state().vxlan_port);
  }
  const std::vector<VxlanNetwork> networks =
      reports_ports ? std::vector<VxlanNetwork>()
                    : bridge::find_vxlan_networks(Netlink().list_links(), {});
  std::vector<nlohmann::json> expected_ports;
  for (const pugi::xml_node interface :
       document.child("domain").child("devices").children("interface")) {
    if (auto port = describe_expected_port(interface, paths, networks); !port.is_null()) {
      expected_ports.push_back(std::move(port));
    }
  }
  if (!expected_ports.empty()) {
    wait_until_ready(timeout,
                     [&] { return find_missing_port(expected_ports, paths.runtime_directory); });
  }
}

}  // namespace overlay::adopt
