#include "daemon/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sched.h>

#include <algorithm>
#include <set>

#include "common/file.h"
#include "io/underlay_mtu.h"

namespace overlay::daemon {
namespace {

using common::TomlReader;

/// Every key is tried on each forged control message.
constexpr size_t kMaxControlKeyCount = 8;
constexpr size_t kMaxKeyFileSize = 65536;

common::Endpoint parse_endpoint_key(const TomlReader& table, std::string_view key,
                                    const std::string& text) {
  const auto endpoint = common::parse_endpoint(text);
  if (!endpoint || endpoint->port == 0) {
    table.fail(key, fmt::format("'{}' must be HOST:PORT, not '{}'", key, text));
  }
  return *endpoint;
}

ControllerConfig read_controller(TomlReader table) {
  ControllerConfig config;
  config.endpoints = table.get_array<std::string>("endpoints");
  if (config.endpoints.empty()) {
    table.fail("endpoints", "'controller.endpoints' must list at least one HOST:PORT");
  }
  std::set<std::string> seen_endpoints;
  for (const std::string& endpoint : config.endpoints) {
    parse_endpoint_key(table, "endpoints", endpoint);
    if (!seen_endpoints.insert(endpoint).second) {
      table.fail("endpoints", fmt::format("endpoint '{}' is listed twice", endpoint));
    }
  }
  config.tls_files = common::read_tls_files(table);
  config.server_name = table.get<std::string>("server_name", "overlay-controller");
  table.reject_unknown_keys();
  return config;
}

std::optional<wire::MacAddress> find_mac(TomlReader& table, std::string_view key) {
  return table.find_node(key) != nullptr ? std::optional(table.get_mac(key)) : std::nullopt;
}

io::EthernetConfig read_ethernet(TomlReader& table) {
  io::EthernetConfig config;
  config.prefix_length = table.get_integer<uint8_t>("prefix_length", 0, 32, 0);
  config.gateway = table.find_node("gateway") != nullptr ? table.get_ipv4("gateway") : 0;
  config.next_hop_mac = find_mac(table, "next_hop_mac");
  config.geneve_checksum = table.get<bool>("geneve_checksum", config.geneve_checksum);
  return config;
}

io::UdpUplinkConfig read_udp_uplink(TomlReader& table) {
  io::UdpUplinkConfig config;
  config.segmentation_offload =
      table.get<bool>("segmentation_offload", config.segmentation_offload);
  config.vxlan_receive_port =
      table.get_integer<uint16_t>("vxlan_receive_port", 1, 65535, config.vxlan_receive_port);
  return config;
}

io::VhostUserUplinkConfig read_vhost_user_uplink(TomlReader& table,
                                                 const std::filesystem::path& base_directory) {
  io::VhostUserUplinkConfig config;
  for (const std::string& path : table.get_array<std::string>("socket_paths")) {
    config.socket_paths.push_back(base_directory / path);
  }
  if (config.socket_paths.empty()) {
    table.fail("socket_paths", "'uplink.socket_paths' must list at least one path");
  }
  config.mac = find_mac(table, "mac");
  config.ethernet = read_ethernet(table);
  return config;
}

void read_uplink_device(TomlReader table, const std::filesystem::path& base_directory,
                        io::UplinkConfig& config) {
  enum UplinkType { kUdp, kVhostUser, kXdp };
  switch (table.get_choice("type", {"udp", "vhost-user", "af-xdp"}, kUdp)) {
    case kUdp:
      config.device = read_udp_uplink(table);
      break;
    case kVhostUser:
      config.device = read_vhost_user_uplink(table, base_directory);
      break;
    default:
      config.device = io::XdpUplinkConfig{.interface = table.get<std::string>("interface"),
                                          .ethernet = read_ethernet(table)};
  }
  table.reject_unknown_keys();
}

void read_worker_settings(TomlReader& root, Config& config) {
  using std::chrono::microseconds;
  config.uplink.worker_count = root.get_integer<uint32_t>("workers", 1, wire::kMaxWorkerCount, 1);
  config.worker_cpus = root.get_array<uint16_t>("worker_cpus");
  if (!config.worker_cpus.empty() && (config.worker_cpus.size() != config.uplink.worker_count ||
                                      std::ranges::max(config.worker_cpus) >= CPU_SETSIZE)) {
    root.fail("worker_cpus",
              fmt::format("'worker_cpus' must list one CPU below {} for each of the {} workers",
                          CPU_SETSIZE, config.uplink.worker_count));
  }
  config.busy_poll_duration = microseconds(root.get_integer("busy_poll_us", 0, 1'000'000, {50}));
  config.coalesce_interval = microseconds(root.get_integer("coalesce_us", 0, 10'000, {0}));
  config.hold_capacity_bytes = root.get_integer<size_t>("hold_capacity_mib", 1, 4096, 16) << 20;
  config.uses_fast_path = root.get<bool>("fast_path", true);
}

}  // namespace

Config load_config(const std::filesystem::path& path, wire::FormatSet build_formats) {
  const toml::table document = common::parse_toml_file(path);
  TomlReader root(document);
  Config config;
  config.name = root.get<std::string>("name");
  if (config.name.empty()) {
    root.fail("name", "'name' must not be empty");
  }
  config.uplink.address = root.get_ipv4("address");
  if (config.uplink.address >> 24 == 0 || config.uplink.address >> 24 >= 224) {
    root.fail("address", "'address' must be a unicast address of this host");
  }
  config.uplink.formats = build_formats;
  config.control_key_file = root.get_path("control_key_file");
  config.underlay_mtu =
      root.get_integer<uint32_t>("underlay_mtu", io::kMinUnderlayMtu, io::kMaxUnderlayMtu, 0);
  config.state_directory = root.get_path("state_directory", kDefaultStateDirectory);
  config.runtime_directory = root.get_path("runtime_directory", kDefaultRuntimeDirectory);
  read_worker_settings(root, config);
  const std::vector<uint32_t> dscp_values = root.get_array<uint32_t>("dscp_classes");
  try {
    config.dscp_classes = wire::DscpClasses(dscp_values);
  } catch (const std::invalid_argument& error) {
    root.fail("dscp_classes", fmt::format("'dscp_classes': {}", error.what()));
  }
  if (const auto text = root.find<std::string>("metrics_address")) {
    config.metrics_address = parse_endpoint_key(root, "metrics_address", *text);
  }
  root.get_node("controller");
  config.controller = read_controller(root.get_table("controller"));
  read_uplink_device(root.get_table("uplink"), std::filesystem::absolute(path).parent_path(),
                     config.uplink);
  if (auto* device = std::get_if<io::UdpUplinkConfig>(&config.uplink.device)) {
    device->uses_fast_path = config.uses_fast_path;
  }
  root.reject_unknown_keys();
  return config;
}

std::vector<wire::ControlKey> load_control_keys(const std::filesystem::path& path) {
  std::string content;
  try {
    content = common::read_file(path, kMaxKeyFileSize);
  } catch (const std::system_error& error) {
    throw common::InputError(error.what());
  }
  std::vector<wire::ControlKey> keys;
  size_t line_number = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(content, "\xEF\xBB\xBF"), '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') {
      continue;
    }
    wire::ControlKey& key = keys.emplace_back();
    if (line.size() != 2 * key.size() || !std::ranges::all_of(line, absl::ascii_isxdigit)) {
      throw common::InputError(fmt::format("{}:{}: a control key must be {} hexadecimal digits",
                                           path.string(), line_number, 2 * key.size()));
    }
    std::ranges::copy(absl::HexStringToBytes(line), key.begin());
  }
  if (keys.empty() || keys.size() > kMaxControlKeyCount) {
    throw common::InputError(fmt::format("{}: the file must hold 1 to {} control keys, not {}",
                                         path.string(), kMaxControlKeyCount, keys.size()));
  }
  return keys;
}

uint32_t read_current_mtu(const Config& config) {
  try {
    return config.underlay_mtu_devices.empty() ? config.underlay_mtu
                                               : io::read_underlay_mtu(config.underlay_mtu_devices);
  } catch (const std::runtime_error&) {
    return config.underlay_mtu;
  }
}

}  // namespace overlay::daemon
