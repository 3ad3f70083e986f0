#include "adopt/incus_instances.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <fstream>

#include "common/address.h"

namespace overlay::adopt {
namespace {

/// Returns the scalar values below `container`, at any depth. Its snapshots have another section.
std::map<std::string, std::string> read_instance_settings(const std::filesystem::path& path) {
  std::map<std::string, std::string> settings;
  std::ifstream file(path);
  bool is_in_instance = false;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty() && !line.starts_with(' ')) {
      is_in_instance = line == "container:";
    } else if (is_in_instance) {
      std::erase_if(line, [](char character) { return character == '"' || character == '\''; });
      settings.insert(absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits(": ", 1)));
    }
  }
  return settings;
}

}  // namespace

void add_incus_interfaces(const std::filesystem::path& directory, DomainInterfaces& interfaces) {
  constexpr std::string_view kNameSuffix = ".host_name";
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory / "virtual-machines", error)) {
    const std::map<std::string, std::string> settings =
        read_instance_settings(entry.path() / "backup.yaml");
    // A device's own address overrides the generated one, and its own name may be reused.
    if (settings.contains("hwaddr") || settings.contains("host_name")) {
      continue;
    }
    const auto uuid = settings.find("volatile.uuid");
    for (const auto& [key, name] : settings) {
      if (!key.starts_with("volatile.") || !key.ends_with(kNameSuffix)) {
        continue;
      }
      const auto text = settings.find(key.substr(0, key.size() - kNameSuffix.size()) + ".hwaddr");
      if (const auto mac =
              text != settings.end() ? common::parse_mac(text->second) : std::nullopt) {
        interfaces[name] = {.domain_name = entry.path().filename(),
                            .mac = *mac,
                            .tags = DomainTags(),
                            .is_from_libvirt = false,
                            .uuid = uuid != settings.end() ? uuid->second : ""};
      }
    }
  }
}

}  // namespace overlay::adopt
