// The fabric's configuration file. README.md describes each key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "wire/bytes.h"

namespace overlay::fabric {

/// An index into Config::endpoints. It is the same on every machine.
using EndpointIndex = uint16_t;

inline constexpr size_t kMaxPathCount = 16;
inline constexpr uint32_t kMinMtu = 576;
inline constexpr uint32_t kMaxMtu = 9500;
/// 169.254.0.1.
inline constexpr wire::Ipv4Address kGatewayAddress = 0xA9FE0001;

constexpr wire::MacAddress derive_mac(wire::Ipv4Address address) {
  return (wire::MacAddress{0x0200} << 32) | address;
}

struct PathConfig {
  int64_t delay_ns = 0;
  uint32_t mtu = 0;
  bool sends_icmp = true;
};

struct EndpointConfig {
  std::string name;
  wire::Ipv4Address address = 0;
  uint32_t machine_index = 0;
  uint32_t prefix_length = 32;
  std::filesystem::path namespace_path;
  std::filesystem::path vhost_user_socket;
};

struct MachineConfig {
  wire::Ipv4Address address = 0;
  uint16_t port = 0;
};

struct Config {
  uint64_t seed = 0;
  std::filesystem::path control_socket;
  std::filesystem::path output_directory;
  std::filesystem::path pcap_file;
  uint32_t thread_count = 1;
  uint32_t mtu = 0;
  uint32_t tap_queue_length = 0;
  uint32_t ring_size = 0;
  /// Off by default because it costs a core per thread. Turn it on to measure delays below 100 us,
  /// where a timer's wakeup latency matters: see journal/fabric.md.
  int64_t spin_ns = 0;
  /// Off by default because it adds up to twice its value to a path's delay. It saves most wakeups,
  /// so turn it on for large fleets and high rates: see journal/fabric.md.
  int64_t poll_interval_ns = 0;
  int64_t link_batch_ns = 0;
  int64_t ring_wait_ns = 0;
  int64_t clock_offset_ns = 0;
  size_t queue_limit_bytes = 0;
  std::vector<PathConfig> paths;
  std::vector<EndpointConfig> endpoints;
  std::vector<MachineConfig> machines;
  uint32_t machine_index = 0;
  std::vector<nlohmann::json> rules;

  absl::flat_hash_map<std::string, EndpointIndex> endpoints_by_name;
  absl::flat_hash_map<wire::Ipv4Address, EndpointIndex> endpoints_by_address;

  bool is_local(EndpointIndex index) const {
    return endpoints[index].machine_index == machine_index;
  }
};

/// Throws std::invalid_argument, naming the key.
Config parse_config(const nlohmann::json& document);

}  // namespace overlay::fabric
