#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/credentials.h"
#include "io/factory.h"
#include "wire/control_message.h"
#include "wire/dscp_classes.h"

namespace overlay::daemon {

inline constexpr const char* kDefaultConfigFile = "/etc/overlay/overlayd.toml";
inline constexpr const char* kDefaultRuntimeDirectory = "/run/overlayd";
inline constexpr const char* kDefaultStateDirectory = "/var/lib/overlayd";

struct ControllerConfig {
  std::vector<std::string> endpoints;
  common::TlsFiles tls_files;
  std::string server_name;
};

/// The keys are described in docs/overlayd.md.
struct Config {
  std::string name;
  /// 0 if the file does not set it, until the start takes it from the device.
  uint32_t underlay_mtu = 0;
  /// The devices from which `underlay_mtu` was read. Empty if the file sets it.
  std::set<std::string> underlay_mtu_devices;
  std::filesystem::path control_key_file;
  std::filesystem::path state_directory;
  std::filesystem::path runtime_directory;
  std::vector<uint16_t> worker_cpus;
  std::chrono::microseconds busy_poll_duration{};
  std::chrono::microseconds coalesce_interval{};
  size_t hold_capacity_bytes = 0;
  bool uses_fast_path = true;
  wire::DscpClasses dscp_classes;
  std::optional<common::Endpoint> metrics_address;
  ControllerConfig controller;
  /// Also holds the host's address, the worker count and the build's formats.
  io::UplinkConfig uplink;
};

/// Both throw common::InputError.
Config load_config(const std::filesystem::path& path, wire::FormatSet build_formats);
std::vector<wire::ControlKey> load_control_keys(const std::filesystem::path& path);

/// The present MTU of `underlay_mtu_devices`. Without a usable one, `underlay_mtu`.
uint32_t read_current_mtu(const Config& config);

}  // namespace overlay::daemon
