#include "adopt/incus_instances.h"

#include <spdlog/spdlog.h>
#include <yaml-cpp/yaml.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "common/address.h"

namespace overlay::adopt {
namespace {

using Settings = std::map<std::string, std::string>;
using Devices = std::map<std::string, Settings>;

/// The instance's snapshots have another section than `container`.
DomainInterfaces parse_interfaces(const std::string& name, const std::string& text) {
  constexpr std::string_view kPrefix = "volatile.";
  constexpr std::string_view kSuffix = ".host_name";
  YAML::Node instance = YAML::Load(text)["container"];
  auto config = instance["config"].as<Settings>(Settings());
  auto devices = instance["expanded_devices"].as<Devices>(Devices());
  devices.merge(instance["devices"].as<Devices>(Devices()));
  DomainInterfaces interfaces;
  for (const auto& [key, port_name] : Settings(config)) {
    if (!key.starts_with(kPrefix) || !key.ends_with(kSuffix)) {
      continue;
    }
    const std::string stem = key.substr(0, key.size() - kSuffix.size());
    Settings& device = devices[stem.substr(std::min(stem.size(), kPrefix.size()))];
    // A device's own address overrides the generated one, and its own name may be reused.
    const auto mac =
        common::parse_mac(device.try_emplace("hwaddr", config[stem + ".hwaddr"]).first->second);
    if (mac && !device.contains("host_name")) {
      interfaces[port_name] = {.domain_name = name,
                               .mac = *mac,
                               .tags = DomainTags(),
                               .is_from_libvirt = false,
                               .uuid = config["volatile.uuid"],
                               .shows_arrivals = false};
    }
  }
  return interfaces;
}

}  // namespace

void IncusInstances::add_interfaces(DomainInterfaces& interfaces) {
  auto previous_instances = std::exchange(instances_, {});
  for (const char* type : {"virtual-machines", "containers"}) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ / type, error)) {
      const std::filesystem::path path = entry.path() / "backup.yaml";
      std::ostringstream text;
      text << std::ifstream(path).rdbuf();
      Instance& instance = instances_[path] = std::move(previous_instances[path]);
      if (instance.text != text.view()) {
        instance.text = text.str();
        try {
          instance.interfaces = parse_interfaces(entry.path().filename(), instance.text);
        } catch (const YAML::Exception& exception) {
          spdlog::warn("cannot parse {}: {}", path.string(), exception.what());
        }
      }
      interfaces.insert(instance.interfaces.begin(), instance.interfaces.end());
    }
  }
}

}  // namespace overlay::adopt
