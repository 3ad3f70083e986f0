#include "lab/fabric/config.h"

#include <bit>

#include "common/address.h"
#include "lab/fabric/clock.h"
#include "lab/fabric/json_reader.h"

namespace overlay::fabric {
namespace {

wire::Ipv4Address require_address(JsonReader& reader) {
  const auto text = reader.require<std::string>("address");
  const auto address = common::parse_ipv4(text);
  if (!address) {
    reader.throw_invalid("address", fmt::format("is \"{}\", expected an IPv4 address", text));
  }
  return *address;
}

void add_path(const nlohmann::json& object, Config& config) {
  JsonReader reader(object, fmt::format("paths[{}]", config.paths.size()));
  PathConfig& path = config.paths.emplace_back();
  path.delay_ns = reader.find_duration_ns("delay_us", kMicrosecond).value_or(0);
  path.mtu = reader.find_number("mtu", kMinMtu, kMaxMtu).value_or(config.mtu);
  path.sends_icmp = reader.find<bool>("icmp").value_or(true);
  reader.reject_unknown_keys();
}

void add_machine(const nlohmann::json& object, Config& config) {
  JsonReader reader(object, fmt::format("machines[{}]", config.machines.size()));
  MachineConfig& machine = config.machines.emplace_back();
  machine.address = require_address(reader);
  machine.port = reader.find_number("port", 1, 65535).value_or(7100);
  reader.reject_unknown_keys();
}

uint32_t read_machine_index(JsonReader& reader, const Config& config) {
  const auto last_index = static_cast<double>(config.machines.size() - 1);
  return reader.find_number("machine_index", 0, last_index).value_or(0);
}

void add_endpoint(const nlohmann::json& object, Config& config) {
  const EndpointIndex index = config.endpoints.size();
  JsonReader reader(object, fmt::format("endpoints[{}]", index));
  EndpointConfig& endpoint = config.endpoints.emplace_back();
  endpoint.name = reader.require<std::string>("name");
  endpoint.address = require_address(reader);
  endpoint.machine_index = read_machine_index(reader, config);
  endpoint.prefix_length = reader.find_number("prefix_length", 1, 32).value_or(32);
  endpoint.namespace_path = reader.find<std::string>("namespace").value_or("");
  endpoint.vhost_user_socket = reader.find<std::string>("vhost_user_socket").value_or("");
  reader.reject_unknown_keys();
  if (!config.endpoints_by_name.emplace(endpoint.name, index).second) {
    reader.throw_invalid("name", fmt::format("\"{}\" is a duplicate", endpoint.name));
  }
  if (!config.endpoints_by_address.emplace(endpoint.address, index).second) {
    reader.throw_invalid("address", common::format_ipv4(endpoint.address) + " is a duplicate");
  }
  if (config.is_local(index) && endpoint.namespace_path.empty() &&
      endpoint.vhost_user_socket.empty()) {
    reader.throw_invalid("namespace", "or vhost_user_socket is required for a local endpoint");
  }
}

}  // namespace

Config parse_config(const nlohmann::json& document) {
  JsonReader reader(document, "configuration");
  if (const int version = reader.require<int>("version"); version != 1) {
    reader.throw_invalid("version", fmt::format("is {}, expected 1", version));
  }
  Config config;
  config.seed = reader.find<uint64_t>("seed").value_or(0);
  config.control_socket = reader.require<std::string>("control_socket");
  config.output_directory = reader.require<std::string>("output_directory");
  config.pcap_file = reader.find<std::string>("pcap_file").value_or("");
  config.thread_count = reader.find_number("thread_count", 1, 64).value_or(1);
  config.mtu = reader.find_number("mtu", kMinMtu, kMaxMtu).value_or(1600);
  config.tap_queue_length = reader.find_number("tap_queue_length", 1, 32767).value_or(32767);
  config.ring_size = reader.find_number("ring_size", 16, 32768).value_or(512);
  if (!std::has_single_bit(config.ring_size)) {
    reader.throw_invalid("ring_size", "must be a power of two");
  }
  config.spin_ns = reader.find_duration_ns("spin_us", kMicrosecond).value_or(0);
  config.poll_interval_ns = reader.find_duration_ns("poll_interval_us", kMicrosecond).value_or(0);
  config.link_batch_ns =
      reader.find_duration_ns("link_batch_us", kMicrosecond).value_or(500 * kMicrosecond);
  config.ring_wait_ns = reader.find_duration_ns("ring_wait_ms", kMillisecond).value_or(kSecond);
  config.clock_offset_ns = reader.find<int64_t>("clock_offset_ns").value_or(0);
  config.queue_limit_bytes =
      reader.find_number("queue_limit_mib", 0, 1 << 20).value_or(512) * (1 << 20);
  config.rules = reader.find<JsonArray>("rules").value_or(JsonArray());

  for (const auto& object :
       reader.find<JsonArray>("paths").value_or(JsonArray(1, nlohmann::json::object()))) {
    add_path(object, config);
  }
  if (config.paths.empty() || config.paths.size() > kMaxPathCount) {
    reader.throw_invalid("paths", fmt::format("has {} entries, expected 1 to {}",
                                              config.paths.size(), kMaxPathCount));
  }
  for (const auto& object : reader.find<JsonArray>("machines").value_or(JsonArray())) {
    add_machine(object, config);
  }
  config.machines.resize(std::max<size_t>(config.machines.size(), 1));
  config.machine_index = read_machine_index(reader, config);
  const auto endpoints = reader.require<JsonArray>("endpoints");
  if (endpoints.size() > std::numeric_limits<EndpointIndex>::max()) {
    reader.throw_invalid("endpoints",
                         fmt::format("has {} entries, expected at most 65535", endpoints.size()));
  }
  for (const auto& object : endpoints) {
    add_endpoint(object, config);
  }
  reader.reject_unknown_keys();
  return config;
}

}  // namespace overlay::fabric
